//! What holds for stretches of time that must not overlap: a meter's contracts, or a tariff's prices.

use std::collections::BTreeMap;

use weir::{Data, HeapSize};

use crate::units::Interval;

/// How many periods one insertion may shift along a vector.
const MOST_SHIFTED: usize = 256;

/// `terms` hold from one interval until just before another.
#[derive(Clone, Copy, Debug, PartialEq, Data)]
pub struct Period<T> {
    pub from: Interval,
    pub until: Interval,
    pub terms: T,
}

/// Periods in order of time. Most look-ups want the last, which therefore lies in place and not on the heap.
#[derive(Clone, Debug, Default, Data)]
pub struct Periods<T: Copy + PartialEq> {
    earlier: Earlier<T>,
    last: Option<Period<T>>,
}

/// Many meters have no earlier period, and all take less memory and fewer cache misses if these lie apart.
#[derive(Clone, Debug, Data)]
#[weir(saved_as = "Vec<Period<T>>")]
struct Earlier<T>(Option<Box<Several<T>>>);

/// A vector is smallest, and quickest to read. But filling one from the back takes quadratic time, and the order is the
/// producer's choice. Both forms are saved as a list.
#[derive(Clone, Debug)]
enum Several<T> {
    List(Vec<Period<T>>),
    Tree(BTreeMap<Interval, Period<T>>),
}

impl<T: Copy + PartialEq> Periods<T> {
    /// The terms that hold in `interval`.
    #[inline]
    pub fn at(&self, interval: Interval) -> Option<T> {
        self.last_beginning_by(interval).filter(|period| interval < period.until).map(|period| period.terms)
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

    #[inline]
    fn last_beginning_by(&self, interval: Interval) -> Option<&Period<T>> {
        let last = self.last.as_ref().filter(|last| last.from <= interval);
        last.or_else(|| self.earlier.0.as_ref()?.last_beginning_by(interval))
    }
}

impl<T: Copy + PartialEq> HeapSize for Periods<T> {
    fn heap_bytes(&self) -> usize {
        match self.earlier.0.as_deref() {
            None => 0,
            Some(Several::List(list)) => size_of::<Several<T>>() + list.capacity() * size_of::<Period<T>>(),
            Some(Several::Tree(tree)) => size_of::<Several<T>>() + tree_bytes(tree),
        }
    }
}

/// A node has room for eleven entries, and is seldom less than half full.
pub fn tree_bytes<K, V>(tree: &BTreeMap<K, V>) -> usize {
    tree.len().div_ceil(6) * 11 * size_of::<(K, V)>()
}

impl<T> Several<T> {
    fn last_beginning_by(&self, interval: Interval) -> Option<&Period<T>> {
        match self {
            Several::List(list) => {
                // Prices tend to change at a steady pace, and a search of them all would miss the cache at every step.
                let (first, last) = (list.first()?.from.0, list.last()?.from.0);
                let share = f64::from(interval.0.checked_sub(first)?) / f64::from((last - first).max(1));
                let likely = (share.min(1.0) * (list.len() - 1) as f64) as usize;
                let near = &list[likely.saturating_sub(2)..list.len().min(likely + 3)];
                let covering = near.iter().find(|period| (period.from..period.until).contains(&interval));
                covering.or_else(|| list[..list.partition_point(|period| period.from <= interval)].last())
            }
            Several::Tree(tree) => tree.range(..=interval).next_back().map(|(_, period)| period),
        }
    }
}

impl<T> Earlier<T> {
    fn periods(&self) -> impl Iterator<Item = &Period<T>> {
        let (list, tree) = match self.0.as_deref() {
            None => (&[][..], None),
            Some(Several::List(list)) => (&list[..], None),
            Some(Several::Tree(tree)) => (&[][..], Some(tree)),
        };
        list.iter().chain(tree.into_iter().flat_map(BTreeMap::values))
    }

    fn insert(&mut self, period: Period<T>) {
        let several = &mut **self.0.get_or_insert_with(|| Box::new(Several::List(Vec::new())));
        match several {
            Several::List(list) => {
                let place = list.partition_point(|other| other.from < period.from);
                list.insert(place, period);
                if list.len() - place > MOST_SHIFTED {
                    *several = Several::Tree(list.drain(..).map(|period| (period.from, period)).collect());
                }
            }
            Several::Tree(tree) => _ = tree.insert(period.from, period),
        }
    }
}

impl<T> Default for Earlier<T> {
    fn default() -> Self {
        Earlier(None)
    }
}

impl<T> From<Vec<Period<T>>> for Earlier<T> {
    fn from(list: Vec<Period<T>>) -> Self {
        Earlier((!list.is_empty()).then(|| Box::new(Several::List(list))))
    }
}

impl<T: Copy> From<&Earlier<T>> for Vec<Period<T>> {
    fn from(earlier: &Earlier<T>) -> Self {
        earlier.periods().copied().collect()
    }
}

impl<T: PartialEq> PartialEq for Earlier<T> {
    fn eq(&self, other: &Self) -> bool {
        self.periods().eq(other.periods())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn period(from: u32, length: u32) -> Period<u32> {
        Period { from: Interval(from), until: Interval(from + length), terms: from }
    }

    #[test]
    fn earlier_periods_cost_a_meter_one_word() {
        assert_eq!(size_of::<Earlier<u32>>(), size_of::<usize>());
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
                periods.earlier = Vec::from(&periods.earlier).into();
            }
            let asked = step * 31 % INTERVALS;
            assert_eq!(periods.at(Interval(asked)), calendar[asked as usize]);
        }
        assert!((0..).zip(calendar).all(|(interval, terms)| periods.at(Interval(interval)) == terms));
    }
}
