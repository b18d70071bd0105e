//! Ids, times and amounts.

use weir::{Data, Key, Token, Tokenizer};

macro_rules! ids {
    ($($name:ident),*) => {$(
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Data)]
        pub struct $name(pub i64);

        impl Key for $name {
            #[inline]
            fn token(&self, tokenizer: &Tokenizer) -> Token {
                self.0.token(tokenizer)
            }
        }
    )*};
}

ids!(Meter, Account, Tariff);

/// A quarter of an hour, by its number since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Data)]
pub struct Interval(pub u32);

/// A UTC calendar month, like 202701.
pub type Month = u32;

impl Interval {
    pub const SECONDS: u32 = 900;

    pub fn containing(time: u32) -> Interval {
        Interval(time / Self::SECONDS)
    }

    pub fn start(self) -> i64 {
        i64::from(self.0) * i64::from(Self::SECONDS)
    }

    /// Every reading asks for this, and a calendar library takes several times as long.
    #[inline]
    pub fn month(self) -> Month {
        // Counted from 1 March of the year 0, so that a leap day is the last of its year. 400 years have 146,097 days.
        let days = u64::from(self.0) / 96 + 719_468;
        let (century, day_of_century) = ((4 * days + 3) / 146_097, (4 * days + 3) % 146_097 / 4);
        let (year, day_of_year) = ((4 * day_of_century + 3) / 1461, (4 * day_of_century + 3) % 1461 / 4);
        let months_since_january = (5 * day_of_year + 2) / 153 + 2;
        ((100 * century + year + months_since_january / 12) * 100 + months_since_january % 12 + 1) as Month
    }
}

/// Some readings, and their energy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Data)]
pub struct Usage {
    pub readings: i64,
    pub milli_wh: i64,
}

/// Usage, and what it costs in units of 10^-12 of the currency.
#[derive(Clone, Copy, Debug, Default, Data)]
pub struct Charge {
    pub usage: Usage,
    pub amount: i128,
}

const TOO_LARGE: &str = "a total no longer fits its column";

impl Usage {
    #[inline]
    pub fn add(&mut self, more: &Usage) {
        self.readings = self.readings.checked_add(more.readings).expect(TOO_LARGE);
        self.milli_wh = self.milli_wh.checked_add(more.milli_wh).expect(TOO_LARGE);
    }
}

impl Charge {
    #[inline]
    pub fn add(&mut self, more: &Charge) {
        self.usage.add(&more.usage);
        self.amount = self.amount.checked_add(more.amount).expect(TOO_LARGE);
    }
}

#[cfg(test)]
mod tests {
    use chrono::{DateTime, Datelike};

    use super::Interval;

    #[test]
    fn every_interval_lies_in_the_month_that_a_calendar_gives() {
        for interval in (0..=Interval::containing(u32::MAX).0).map(Interval) {
            let date = DateTime::from_timestamp(interval.start(), 0).unwrap();
            assert_eq!(interval.month(), date.year() as u32 * 100 + date.month());
        }
    }
}
