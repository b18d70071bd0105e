//! What holds for stretches of time that must not overlap: a meter's contracts, or a tariff's prices.

use std::cell::Cell;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};
use weir::HeapSize;

use crate::units::Interval;

/// How many periods one insertion may shift along a vector.
const MOST_SHIFTED: usize = 256;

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
    earlier: Earlier<T>,
    last: Option<Period<T>>,
    /// Where the last look-up ended, which is where the next is likely to.
    #[serde(skip)]
    hint: Cell<u32>,
}

/// A vector is smallest, and quickest to read. But filling one from the back takes quadratic time, and the order is the
/// producer's choice. Both forms are saved as a list.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "Vec<Period<T>>")]
enum Earlier<T> {
    List(Vec<Period<T>>),
    #[expect(clippy::box_collection, reason = "in place, it would make every meter's state larger")]
    Tree(Box<BTreeMap<Interval, Period<T>>>),
}

impl<T: Copy> Periods<T> {
    /// The terms that hold in `interval`.
    #[inline]
    pub fn at(&self, interval: Interval) -> Option<T> {
        let covers = |period: &&Period<T>| period.from <= interval && interval < period.until;
        let likely = self.earlier.listed().get(self.hint.get() as usize).or(self.last.as_ref());
        likely.filter(covers).or_else(|| self.last_beginning_by(interval).filter(covers)).map(|period| period.terms)
    }

    /// Adds `period`, unless it overlaps another. Says whether it did.
    #[must_use]
    pub fn insert(&mut self, period: Period<T>) -> bool {
        if self.last_beginning_by(Interval(period.until.0 - 1)).is_some_and(|other| other.until > period.from) {
            return false;
        }
        if self.last.is_some_and(|last| last.from > period.from) {
            self.earlier.insert(period);
        } else if let Some(displaced) = self.last.replace(period) {
            self.earlier.insert(displaced);
        }
        true
    }

    fn last_beginning_by(&self, interval: Interval) -> Option<&Period<T>> {
        let place = match (self.last, &self.earlier) {
            (Some(last), earlier) if last.from <= interval => earlier.listed().len(),
            (_, Earlier::List(list)) => list.partition_point(|period| period.from <= interval).checked_sub(1)?,
            (_, Earlier::Tree(tree)) => return tree.range(..=interval).next_back().map(|(_, period)| period),
        };
        self.hint.set(place as u32);
        self.earlier.listed().get(place).or(self.last.as_ref())
    }
}

impl<T> HeapSize for Periods<T> {
    fn heap_bytes(&self) -> usize {
        match &self.earlier {
            Earlier::List(list) => list.capacity() * size_of::<Period<T>>(),
            Earlier::Tree(tree) => tree_bytes(tree),
        }
    }
}

/// A node has room for eleven entries, and is seldom less than half full.
pub fn tree_bytes<K, V>(tree: &BTreeMap<K, V>) -> usize {
    tree.len().div_ceil(6) * 11 * size_of::<(K, V)>()
}

impl<T> Earlier<T> {
    /// Those that a hint can point to.
    #[inline]
    fn listed(&self) -> &[Period<T>] {
        match self {
            Earlier::List(list) => list,
            Earlier::Tree(_) => &[],
        }
    }

    fn insert(&mut self, period: Period<T>) {
        match self {
            Earlier::List(list) => {
                let place = list.partition_point(|other| other.from < period.from);
                list.insert(place, period);
                if list.len() - place > MOST_SHIFTED {
                    *self = Earlier::Tree(Box::new(list.drain(..).map(|period| (period.from, period)).collect()));
                }
            }
            Earlier::Tree(tree) => _ = tree.insert(period.from, period),
        }
    }
}

impl<T> Default for Earlier<T> {
    fn default() -> Self {
        Earlier::List(Vec::new())
    }
}

impl<T> From<Vec<Period<T>>> for Earlier<T> {
    fn from(list: Vec<Period<T>>) -> Self {
        Earlier::List(list)
    }
}

impl<T: Serialize> Serialize for Earlier<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Earlier::List(list) => list.serialize(serializer),
            Earlier::Tree(tree) => serializer.collect_seq(tree.values()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn period(from: u32, length: u32) -> Period<u32> {
        Period { from: Interval(from), until: Interval(from + length), terms: from }
    }

    #[test]
    fn the_tree_costs_a_meter_no_memory() {
        assert_eq!(size_of::<Earlier<u32>>(), size_of::<Vec<Period<u32>>>());
    }

    /// In a sorted vector this moves over a hundred terabytes.
    #[test]
    fn one_key_can_be_given_every_interval_there_is_from_the_last_to_the_first() {
        let (mut periods, count) = (Periods::default(), u32::MAX / Interval::SECONDS);
        assert!((0..count).rev().all(|from| periods.insert(period(from, 1))));
        assert!((0..count).step_by(997).all(|from| periods.at(Interval(from)) == Some(from)));
    }

    #[test]
    fn periods_in_any_order_agree_with_a_calendar_also_once_saved() {
        const INTERVALS: u32 = 50_021;
        let (mut periods, mut calendar) = (Periods::default(), vec![None; INTERVALS as usize + 3]);
        for step in 0..INTERVALS {
            let (from, length) = (step * 7919 % INTERVALS, 1 + step % 3);
            let covered = &mut calendar[from as usize..(from + length) as usize];
            let is_free = covered.iter().all(Option::is_none);
            if is_free {
                covered.fill(Some(from));
            }
            assert_eq!(periods.insert(period(from, length)), is_free);
            if step % 10_000 == 0 {
                periods = postcard::from_bytes(&postcard::to_allocvec(&periods).unwrap()).unwrap();
            }
            let asked = step * 31 % INTERVALS;
            assert_eq!(periods.at(Interval(asked)), calendar[asked as usize]);
        }
        assert!((0..).zip(calendar).all(|(interval, terms)| periods.at(Interval(interval)) == terms));
    }
}
