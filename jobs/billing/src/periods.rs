//! What holds for stretches of time that must not overlap: a meter's contracts, or a tariff's prices.

use std::cell::Cell;

use serde::{Deserialize, Serialize};

use crate::units::Interval;

/// `terms` hold from one interval until just before another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Period<T> {
    pub from: Interval,
    pub until: Interval,
    pub terms: T,
}

/// Periods in order of time. Most look-ups want the last, which therefore lies in place and not on the heap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Periods<T> {
    earlier: Vec<Period<T>>,
    last: Option<Period<T>>,
    /// Where the last look-up ended, which is where the next is likely to.
    #[serde(skip)]
    hint: Cell<u32>,
}

impl<T: Copy> Periods<T> {
    /// The terms that hold in `interval`.
    #[inline]
    pub fn at(&self, interval: Interval) -> Option<T> {
        let covers = |period: &&Period<T>| period.from <= interval && interval < period.until;
        let likely = self.earlier.get(self.hint.get() as usize).or(self.last.as_ref());
        likely.filter(covers).or_else(|| self.last_beginning_by(interval).filter(covers)).map(|period| period.terms)
    }

    /// Adds `period`, unless it overlaps another. Says whether it did.
    #[must_use]
    pub fn insert(&mut self, period: Period<T>) -> bool {
        if self.last_beginning_by(Interval(period.until.0 - 1)).is_some_and(|other| other.until > period.from) {
            return false;
        }
        if self.last.is_none_or(|last| last.from < period.from) {
            self.earlier.extend(self.last.replace(period));
        } else {
            self.earlier.insert(self.earlier.partition_point(|other| other.from < period.from), period);
        }
        true
    }

    fn last_beginning_by(&self, interval: Interval) -> Option<&Period<T>> {
        let place = match self.last {
            Some(last) if last.from <= interval => self.earlier.len(),
            _ => self.earlier.partition_point(|period| period.from <= interval).checked_sub(1)?,
        };
        self.hint.set(place as u32);
        self.earlier.get(place).or(self.last.as_ref())
    }
}
