//! Stage 3's terms: contracts and prices, which may not overlap.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::interleave::{self, Claims, Memory};
use crate::validate::{Contract, Price};
use crate::{Position, Reason};

/// The accepted prices of every tariff.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tariffs(BTreeMap<i64, Periods<Price>>);

impl Tariffs {
    /// Returns whether there were any prices.
    pub fn add(
        &mut self,
        mut prices: Vec<(Position, Price)>,
        claims: &Claims,
        rejects: &mut Vec<(Position, Reason)>,
    ) -> bool {
        prices.sort_unstable_by_key(|(position, price)| (price.tariff, *position));
        for of_tariff in prices.chunk_by(|a, b| a.1.tariff == b.1.tariff) {
            interleave::judge(self.0.entry(of_tariff[0].1.tariff).or_default(), of_tariff, claims, rejects);
        }
        !prices.is_empty()
    }

    pub fn price(&self, tariff: i64, time: i64) -> Option<i64> {
        Some(self.0.get(&tariff)?.covering(time)?.price)
    }
}

pub(crate) trait Period: Copy {
    fn times(&self) -> Range<i64>;
}

impl Period for Price {
    fn times(&self) -> Range<i64> {
        self.from..self.until
    }
}

impl Period for Contract {
    fn times(&self) -> Range<i64> {
        self.from..self.until
    }
}

/// Periods that do not overlap, in order. One that comes before all others is as cheap to add as one after them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Periods<T>(VecDeque<T>);

impl<T> Default for Periods<T> {
    fn default() -> Self {
        Periods(VecDeque::new())
    }
}

impl<T: Period> Periods<T> {
    pub fn covering(&self, time: i64) -> Option<&T> {
        self.0.get(self.count_ended_by(time)).filter(|period| period.times().contains(&time))
    }

    fn count_ended_by(&self, time: i64) -> usize {
        self.0.partition_point(|period| period.times().end <= time)
    }
}

impl<T: Period> Memory<T> for Periods<T> {
    fn reason_to_reject(&self, record: &T) -> Option<Reason> {
        let next = self.0.get(self.count_ended_by(record.times().start))?;
        (next.times().start < record.times().end).then_some(Reason::Overlap)
    }

    fn accept(&mut self, record: &T) {
        // Most meters have one contract, and a queue would make room for four.
        self.0.reserve_exact(usize::from(self.0.is_empty()));
        self.0.insert(self.count_ended_by(record.times().start), *record);
    }

    fn time_of(record: &T) -> i64 {
        record.times().start
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Period for i64 {
        fn times(&self) -> Range<i64> {
            *self..self + 1
        }
    }

    /// If each moved all the others, this would take hours.
    #[test]
    fn millions_of_periods_can_come_in_reverse_order() {
        let mut periods = Periods::default();
        (0..4_000_000).rev().for_each(|start: i64| periods.accept(&(2 * start)));
        assert_eq!([periods.covering(1234), periods.covering(1235)], [Some(&1234), None]);
        assert_eq!([periods.reason_to_reject(&0), periods.reason_to_reject(&1)], [Some(Reason::Overlap), None]);
    }
}
