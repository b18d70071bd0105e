//! Intervals: their arithmetic, and how they are shown.

use std::fmt::{self, Display};

use super::calendar::write_clock;
use super::{DAY, DAYS_PER_MONTH};
use crate::error::{Result, division_by_zero, unsupported};
use crate::types::Interval;

impl Interval {
    pub(super) fn new(months: i128, days: i128, micros: i128) -> Result<Interval> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Interval { months, days, micros }),
            // Not an overflow in every version of PostgreSQL: some wrap round.
            _ => Err(unsupported("an interval this long")),
        }
    }

    pub(super) fn from_micros(micros: i64) -> Interval {
        Interval { months: 0, days: 0, micros }
    }

    /// Its microseconds, if a month has 30 days and a day 24 hours.
    pub fn span(self) -> i128 {
        let [months, days, micros] = self.parts();
        (months * i128::from(DAYS_PER_MONTH) + days) * i128::from(DAY) + micros
    }

    fn parts(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.micros.into()]
    }

    pub(crate) fn add(self, other: Interval) -> Result<Interval> {
        self.combine(other, |left, right| left + right)
    }

    pub(super) fn subtract(self, other: Interval) -> Result<Interval> {
        self.combine(other, |left, right| left - right)
    }

    pub(super) fn negate(self) -> Result<Interval> {
        Interval::default().subtract(self)
    }

    fn combine(self, other: Interval, operation: fn(i128, i128) -> i128) -> Result<Interval> {
        let part = |index: usize| operation(self.parts()[index], other.parts()[index]);
        Interval::new(part(0), part(1), part(2))
    }

    pub(super) fn multiply(self, factor: f64) -> Result<Interval> {
        self.scale(|part| part * factor)
    }

    pub(crate) fn divide(self, divisor: f64) -> Result<Interval> {
        if divisor == 0.0 {
            return Err(division_by_zero());
        }
        self.scale(|part| part / divisor)
    }

    /// Fractions of a month spill into days, and those of a day into time. The last microsecond depends on where
    /// floats are rounded, so each step is PostgreSQL's.
    fn scale(self, scale: impl Fn(f64) -> f64) -> Result<Interval> {
        let six_places = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilt_days = six_places(months.fract() * DAYS_PER_MONTH as f64);
        let spilt_seconds = six_places((days.fract() + spilt_days - spilt_days.trunc()) * 86_400.0);
        let carried_days = (spilt_seconds / 86_400.0).trunc();
        let micros = scale(self.micros as f64) + (spilt_seconds - carried_days * 86_400.0) * 1e6;
        if !(months.abs() <= i32::MAX.into() && days.abs() <= i32::MAX.into() && micros.is_finite()) {
            return Err(unsupported("an interval this long"));
        }
        let days = days.trunc() + carried_days + spilt_days.trunc();
        Interval::new(months as i128, days as i128, micros.round_ties_even() as i128)
    }

    /// Turns each 24 hours into a day.
    pub(super) fn justify_hours(self) -> Result<Interval> {
        let ([months, days, micros], day) = (self.parts(), i128::from(DAY));
        Interval::new(months, days + micros / day, 0)?;
        let micros = days * day + micros;
        Interval::new(months, micros / day, micros % day)
    }

    /// Turns each 30 days into a month.
    pub(super) fn justify_days(self) -> Result<Interval> {
        let ([months, days, micros], month) = (self.parts(), i128::from(DAYS_PER_MONTH));
        Interval::new(months + days / month, 0, 0)?;
        let days = months * month + days;
        Interval::new(days / month, days % month, micros)
    }

    /// Does both, and gives all parts one sign.
    pub(super) fn justify(self) -> Result<Interval> {
        let (span, day, month) = (self.span(), i128::from(DAY), i128::from(DAYS_PER_MONTH));
        Interval::new(span / day / month, span / day % month, span % day)
    }
}

impl Display for Interval {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        // What comes before a part that is not negative: after a negative one, its sign is spelt out.
        let mut lead = "";
        let before = |lead: &'static str, negative: bool| if negative { lead.trim_end_matches('+') } else { lead };
        for (count, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if count != 0 {
                write!(output, "{}{count} {unit}{}", before(lead, count < 0), if count == 1 { "" } else { "s" })?;
                lead = if count < 0 { " +" } else { " " };
            }
        }
        if self.micros == 0 && !lead.is_empty() {
            return Ok(());
        }
        write!(output, "{}{}", before(lead, self.micros < 0), if self.micros < 0 { "-" } else { "" })?;
        write_clock(output, self.micros.unsigned_abs())
    }
}
