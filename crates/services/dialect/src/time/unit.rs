//! Units of time, and the two functions that take one by name: `extract` and `date_trunc`.

use jiff::civil;

use super::{DAY, DAYS_PER_MONTH, HOUR, MINUTE, SECOND};
use crate::error::{Result, SqlError, SqlState};
use crate::numeric::Numeric;
use crate::types::{Date, Interval, Time, Timestamp, TimestampTz};

/// The lengths of time come first, shortest to longest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Epoch,
}

/// What `extract` gives, exactly: `units` divided by ten to the power of `scale`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Field {
    units: i128,
    scale: u32,
    /// What `date_part` gives, which is not always the nearest float.
    pub float: f64,
}

impl Unit {
    pub fn parse(name: &str) -> Result<Unit> {
        Unit::find(name).ok_or_else(|| {
            let advice = "use one such as second, hour, day, week, month, year, dow or epoch";
            SqlState::NOT_SUPPORTED.error(format!("\"{name:.40}\" is not a supported unit of time; {advice}"))
        })
    }

    pub fn find(name: &str) -> Option<Unit> {
        let mut buffer = [0; "microseconds".len()];
        let lower = buffer.get_mut(..name.len())?;
        lower.copy_from_slice(name.as_bytes());
        lower.make_ascii_lowercase();
        Some(match &*lower {
            b"microsecond" | b"microseconds" | b"usec" | b"usecs" | b"us" => Unit::Microsecond,
            b"millisecond" | b"milliseconds" | b"msec" | b"msecs" | b"ms" => Unit::Millisecond,
            b"second" | b"seconds" | b"sec" | b"secs" | b"s" => Unit::Second,
            b"minute" | b"minutes" | b"min" | b"mins" | b"m" => Unit::Minute,
            b"hour" | b"hours" | b"hr" | b"hrs" | b"h" => Unit::Hour,
            b"day" | b"days" | b"d" => Unit::Day,
            b"week" | b"weeks" | b"w" => Unit::Week,
            b"month" | b"months" | b"mon" | b"mons" => Unit::Month,
            b"quarter" | b"qtr" => Unit::Quarter,
            b"year" | b"years" | b"yr" | b"yrs" | b"y" => Unit::Year,
            b"decade" | b"decades" => Unit::Decade,
            b"century" | b"centuries" => Unit::Century,
            b"millennium" | b"millennia" => Unit::Millennium,
            b"dow" => Unit::DayOfWeek,
            b"isodow" => Unit::IsoDayOfWeek,
            b"doy" => Unit::DayOfYear,
            b"isoyear" => Unit::IsoYear,
            b"epoch" => Unit::Epoch,
            _ => return None,
        })
    }

    /// Its length, if it is a day or less.
    pub fn micros(self) -> Option<i64> {
        [1, 1000, SECOND, MINUTE, HOUR, DAY].get(self as usize).copied()
    }

    /// Its length, if it is a month or more.
    pub fn months(self) -> Option<i32> {
        [1, 3, 12, 120, 1200, 12_000].get((self as usize).checked_sub(Unit::Month as usize)?).copied()
    }

    fn not_for(self, subject: &str) -> SqlError {
        SqlState::NOT_SUPPORTED.error(format!("the unit {self:?} is not supported for {subject}"))
    }

    pub fn of_moment(self, moment: TimestampTz) -> Result<Field> {
        self.of_timestamp(moment.clock())
    }

    pub fn of_timestamp(self, timestamp: Timestamp) -> Result<Field> {
        match (self, timestamp.time()?) {
            (Unit::Epoch, _) => Ok(Field::seconds(timestamp.0)),
            (unit, time) if unit < Unit::Day => unit.of_time(time),
            _ => self.of_date(timestamp.date()?),
        }
    }

    pub fn of_date(self, date: Date) -> Result<Field> {
        let number = self.of_civil(date.civil()?).map(i64::from);
        let number = if self == Unit::Epoch { Some(i64::from(date.0) * 86_400) } else { number };
        number.map(Field::whole).ok_or_else(|| self.not_for("a date"))
    }

    pub fn of_civil(self, date: civil::Date) -> Option<i16> {
        Some(match self {
            Unit::Day => date.day().into(),
            Unit::Week => date.iso_week_date().week().into(),
            Unit::Month => date.month().into(),
            Unit::Quarter => ((date.month() + 2) / 3).into(),
            Unit::Year => date.year(),
            Unit::Decade => date.year() / 10,
            Unit::Century => (date.year() + 99) / 100,
            Unit::Millennium => (date.year() + 999) / 1000,
            Unit::DayOfWeek => date.weekday().to_sunday_zero_offset().into(),
            Unit::IsoDayOfWeek => date.weekday().to_monday_one_offset().into(),
            Unit::DayOfYear => date.day_of_year(),
            Unit::IsoYear => date.iso_week_date().year(),
            _ => return None,
        })
    }

    pub fn of_time(self, Time(micros): Time) -> Result<Field> {
        let (seconds, fraction) = ((micros % MINUTE / SECOND) as f64, (micros % SECOND) as f64);
        let within_minute = |scale, float| Field { units: (micros % MINUTE).into(), scale, float };
        Ok(match self {
            Unit::Microsecond => Field::whole(micros % MINUTE),
            Unit::Millisecond => within_minute(3, seconds * 1e3 + fraction / 1e3),
            Unit::Second => within_minute(6, seconds + fraction / 1e6),
            Unit::Minute => Field::whole(micros % HOUR / MINUTE),
            Unit::Hour => Field::whole(micros / HOUR),
            Unit::Epoch => Field::seconds(micros),
            _ => return Err(self.not_for("a time of day")),
        })
    }

    pub fn of_interval(self, Interval { months, days, micros }: Interval) -> Result<Field> {
        Ok(match (self, self.months()) {
            (Unit::Epoch, _) => {
                // Here a year has 365.25 days.
                let (years, months) = (i64::from(months / 12), i64::from(months % 12));
                let seconds = [years * 31_557_600, months * DAYS_PER_MONTH * 86_400, i64::from(days) * 86_400];
                let units = i128::from(seconds.iter().sum::<i64>()) * i128::from(SECOND) + i128::from(micros);
                let float = seconds.iter().fold(micros as f64 / 1e6, |sum, seconds| sum + *seconds as f64);
                Field { units, scale: 6, float }
            }
            (Unit::Day, _) => Field::whole(days.into()),
            (Unit::Month, _) => Field::whole((months % 12).into()),
            (Unit::Quarter, _) => Field::whole((months % 12 / 3 + 1).into()),
            (_, Some(length)) => Field::whole((months / length).into()),
            _ => self.of_time(Time(micros)).map_err(|_| self.not_for("an interval"))?,
        })
    }

    pub fn truncate(self, timestamp: Timestamp) -> Result<Timestamp> {
        if let Some(length) = self.micros() {
            return timestamp.add_micros(-(timestamp.time()?.0 % length));
        }
        let date = timestamp.date()?.civil()?;
        let (year, month) = (i64::from(date.year()), i64::from(date.month()));
        let first = match self {
            Unit::Week => timestamp.date()?.add_days(-i64::from(date.weekday().to_monday_zero_offset())),
            Unit::Month => Date::new(year, month, 1),
            Unit::Quarter => Date::new(year, month - (month - 1) % 3, 1),
            Unit::Year => Date::new(year, 1, 1),
            Unit::Decade => Date::new(year - year % 10, 1, 1),
            Unit::Century => Date::new(year - (year - 1) % 100, 1, 1),
            Unit::Millennium => Date::new(year - (year - 1) % 1000, 1, 1),
            _ => Err(self.not_for("date_trunc")),
        };
        first?.midnight()
    }

    pub fn truncate_interval(self, interval: Interval) -> Result<Interval> {
        match (self.micros(), self.months()) {
            (Some(DAY), _) => Ok(Interval { micros: 0, ..interval }),
            (Some(length), _) => Ok(Interval { micros: interval.micros / length * length, ..interval }),
            (_, Some(length)) => Ok(Interval { months: interval.months / length * length, days: 0, micros: 0 }),
            _ => Err(self.not_for("date_trunc of an interval")),
        }
    }
}

impl Field {
    pub fn numeric(self) -> Numeric {
        Numeric::new(self.units, self.scale)
    }

    fn whole(number: i64) -> Field {
        Field { units: number.into(), scale: 0, float: number as f64 }
    }

    fn seconds(micros: i64) -> Field {
        Field { units: micros.into(), scale: 6, float: micros as f64 / 1e6 }
    }
}
