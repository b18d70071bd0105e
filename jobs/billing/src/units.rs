//! Ids, times and amounts.

use chrono::{DateTime, Datelike};
use serde::{Deserialize, Serialize};
use weir::{Key, Token, Tokenizer};

macro_rules! ids {
    ($($name:ident),*) => {$(
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

    pub fn month(self) -> Month {
        let date = DateTime::from_timestamp(self.start(), 0).expect("times have 32 bits").naive_utc();
        date.year() as u32 * 100 + date.month()
    }
}

/// Some readings, and their energy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub readings: i64,
    pub milli_wh: i64,
}

/// Usage, and what it costs in units of 10^-12 of the currency.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Charge {
    pub usage: Usage,
    pub amount: i128,
}

const TOO_LARGE: &str = "a total no longer fits its column";

impl Usage {
    pub fn add(&mut self, more: &Usage) {
        self.readings = self.readings.checked_add(more.readings).expect(TOO_LARGE);
        self.milli_wh = self.milli_wh.checked_add(more.milli_wh).expect(TOO_LARGE);
    }
}

impl Charge {
    pub fn add(&mut self, more: &Charge) {
        self.usage.add(&more.usage);
        self.amount = self.amount.checked_add(more.amount).expect(TOO_LARGE);
    }
}
