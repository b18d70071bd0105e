//! Dates, times of day and timestamps: their arithmetic, and how they are shown.

use std::fmt::{self, Display};
use std::ops::RangeInclusive;

use jiff::{SignedDuration, civil};

use super::{DAY, HOUR, MINUTE, SECOND, out_of_range};
use crate::error::{Result, SqlError, SqlState};
use crate::types::{Date, Interval, Time, Timestamp, TimestampTz};

const EPOCH: civil::Date = civil::date(1970, 1, 1);
/// From 0001-01-01 to 9999-12-31.
const SUPPORTED_DAYS: RangeInclusive<i64> = -719_162..=2_932_896;
/// The calendar repeats itself after this many days.
const DAYS_IN_400_YEARS: i64 = 146_097;
/// PostgreSQL counts from 2000-01-01, which shows in how it rounds.
const SECONDS_FROM_1970_TO_2000: i64 = 946_684_800;

impl Date {
    pub(super) fn new(year: i64, month: i64, day: i64) -> Result<Date> {
        let year = i16::try_from(year).ok().filter(|year| (1..=9999).contains(year)).ok_or_else(unsupported_year)?;
        let date = || civil::Date::new(year, month.try_into().ok()?, day.try_into().ok()?).ok();
        let date = date().ok_or_else(|| out_of_range(format_args!("date {year}-{month:02}-{day:02}")))?;
        Date::from_days(date.duration_since(EPOCH).as_hours() / 24)
    }

    fn from_days(days: i64) -> Result<Date> {
        if SUPPORTED_DAYS.contains(&days) { Ok(Date(days as i32)) } else { Err(unsupported_year()) }
    }

    pub(super) fn civil(self) -> Result<civil::Date> {
        Date::from_days(self.0.into()).map(|date| after_epoch(date.0.into()))
    }

    pub(super) fn add_days(self, days: i64) -> Result<Date> {
        Date::from_days(i64::from(self.0) + days)
    }

    /// The day of the month stays, unless the new month is too short for it.
    fn add_months(self, months: i32) -> Result<Date> {
        let date = self.civil()?;
        let months = i64::from(date.year()) * 12 + i64::from(date.month() - 1) + i64::from(months);
        let first = Date::new(months.div_euclid(12), months.rem_euclid(12) + 1, 1)?;
        first.add_days(i64::from(date.day().min(first.civil()?.days_in_month())) - 1)
    }

    pub(super) fn days_since(self, earlier: Date) -> Result<i32> {
        self.0.checked_sub(earlier.0).ok_or_else(unsupported_year)
    }

    pub(super) fn at(self, time: Time) -> Result<Timestamp> {
        Timestamp::from_micros(i128::from(self.0) * i128::from(DAY) + i128::from(time.0))
    }

    pub(super) fn midnight(self) -> Result<Timestamp> {
        self.at(Time(0))
    }
}

impl Time {
    /// `micros` are those of the minute. There may be a leap second, which runs into the next minute.
    pub(super) fn new(hour: i64, minute: i64, micros: i64) -> Result<Time> {
        let valid = (0..=24).contains(&hour) && (0..60).contains(&minute) && (0..=MINUTE + SECOND).contains(&micros);
        let time = valid.then(|| hour * HOUR + minute * MINUTE + micros).filter(|time| *time <= DAY);
        time.map(Time).ok_or_else(|| out_of_range("time of day"))
    }

    /// The clock goes round, so only the interval's part below a day counts.
    pub(super) fn add_micros(self, micros: i64) -> Time {
        Time((self.0 + micros % DAY).rem_euclid(DAY))
    }
}

impl Timestamp {
    pub(super) fn from_micros(micros: i128) -> Result<Timestamp> {
        let timestamp = Timestamp(micros.try_into().map_err(|_| unsupported_year())?);
        timestamp.date().map(|_| timestamp)
    }

    pub(super) fn from_seconds(seconds: f64) -> Result<Timestamp> {
        if seconds.is_nan() {
            return Err(out_of_range("timestamp"));
        }
        let micros = ((seconds - SECONDS_FROM_1970_TO_2000 as f64) * 1e6).round_ties_even() as i64;
        Timestamp(SECONDS_FROM_1970_TO_2000 * SECOND).add_micros(micros)
    }

    pub(super) fn in_utc(self) -> TimestampTz {
        TimestampTz(self.0)
    }

    pub(super) fn date(self) -> Result<Date> {
        Date::from_days(self.0.div_euclid(DAY))
    }

    pub(super) fn time(self) -> Result<Time> {
        self.date().map(|_| Time(self.0.rem_euclid(DAY)))
    }

    pub(super) fn add_micros(self, micros: i64) -> Result<Timestamp> {
        Timestamp::from_micros(i128::from(self.0) + i128::from(micros))
    }

    pub(super) fn add(self, interval: Interval) -> Result<Timestamp> {
        let date = self.date()?.add_months(interval.months)?.add_days(interval.days.into())?;
        date.at(self.time()?)?.add_micros(interval.micros)
    }

    /// The difference in days and less.
    pub(super) fn since(self, earlier: Timestamp) -> Result<Interval> {
        self.date().and(earlier.date())?;
        Interval::from_micros(self.0 - earlier.0).justify_hours()
    }

    /// The difference in years, months, days and less.
    pub(super) fn age(self, earlier: Timestamp) -> Result<Interval> {
        if self < earlier {
            return earlier.age(self)?.negate();
        }
        let (end, start) = (self.date()?.civil()?, earlier.date()?.civil()?);
        let mut months = i32::from(end.year() - start.year()) * 12 + i32::from(end.month() - start.month());
        let mut days = i32::from(end.day() - start.day());
        let mut micros = self.time()?.0 - earlier.time()?.0;
        if micros < 0 {
            (days, micros) = (days - 1, micros + DAY);
        }
        if days < 0 {
            (months, days) = (months - 1, days + i32::from(start.days_in_month()));
        }
        Ok(Interval { months, days, micros })
    }

    /// The start of the bin that it falls in, where bins are `stride` wide and one starts at `origin`.
    pub(super) fn bin(self, stride: Interval, origin: Timestamp) -> Result<Timestamp> {
        if stride.months != 0 {
            return Err(SqlState::NOT_SUPPORTED.error("date_bin takes no stride in months or years; use date_trunc"));
        }
        self.date().and(origin.date())?;
        let days = i64::from(stride.days).checked_mul(DAY);
        let width = days.and_then(|days| days.checked_add(stride.micros)).filter(|width| *width > 0);
        let width = width.ok_or_else(|| out_of_range("date_bin's stride, which must be greater than zero,"))?;
        self.add_micros(-(self.0 - origin.0).rem_euclid(width))
    }
}

impl TimestampTz {
    /// What the clocks in UTC show.
    pub(super) fn clock(self) -> Timestamp {
        Timestamp(self.0)
    }

    pub(super) fn add(self, interval: Interval) -> Result<TimestampTz> {
        self.clock().add(interval).map(Timestamp::in_utc)
    }
}

fn unsupported_year() -> SqlError {
    SqlState::NOT_SUPPORTED.error("dates and times must lie in the years 1 to 9999")
}

fn after_epoch(days: i64) -> civil::Date {
    EPOCH.saturating_add(SignedDuration::from_hours(days * 24))
}

impl Display for Date {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        write_date(output, self.0.into(), "")
    }
}

impl Display for Time {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        write_clock(output, self.0.unsigned_abs())
    }
}

impl Display for Timestamp {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        write_timestamp(output, *self, "")
    }
}

impl Display for TimestampTz {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        write_timestamp(output, self.clock(), "+00")
    }
}

/// Shows any timestamp that a job may have stored, also one that no function takes.
fn write_timestamp(output: &mut fmt::Formatter, Timestamp(micros): Timestamp, zone: &str) -> fmt::Result {
    match micros {
        i64::MIN => output.write_str("-infinity"),
        i64::MAX => output.write_str("infinity"),
        _ => write_date(output, micros.div_euclid(DAY), format_args!(" {}{zone}", Time(micros.rem_euclid(DAY)))),
    }
}

fn write_date(output: &mut fmt::Formatter, days: i64, rest: impl Display) -> fmt::Result {
    let date = after_epoch(days.rem_euclid(DAYS_IN_400_YEARS));
    let year = i64::from(date.year()) + days.div_euclid(DAYS_IN_400_YEARS) * 400;
    let (year, era) = if year > 0 { (year, "") } else { (1 - year, " BC") };
    write!(output, "{year:04}-{:02}-{:02}{rest}{era}", date.month(), date.day())
}

pub(super) fn write_clock(output: &mut fmt::Formatter, micros: u64) -> fmt::Result {
    let (seconds, mut fraction, mut places) = (micros / 1_000_000, micros % 1_000_000, 6);
    write!(output, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
    if fraction == 0 {
        return Ok(());
    }
    while fraction.is_multiple_of(10) {
        (fraction, places) = (fraction / 10, places - 1);
    }
    write!(output, ".{fraction:0places$}")
}
