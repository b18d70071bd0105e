//! Hash tables of bytes that allocate nothing for a row, and remember the order of arrival.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::rows::{Rows, put_sized, take_sized};

/// Numbers distinct strings of bytes, from 0.
#[derive(Default)]
pub(crate) struct Distinct {
    pub rows: Rows,
    /// Each one's hash and number.
    table: HashTable<(u32, u32)>,
    hasher: RandomState,
}

impl Distinct {
    #[inline]
    pub fn number(&mut self, bytes: &[u8]) -> usize {
        let Self { rows, table, hasher } = self;
        let (hash, spread) = (hasher.hash_one(bytes) as u32, |hash: u32| u64::from(hash) << 32 | u64::from(hash));
        let is_same = |&(known, number): &(u32, u32)| known == hash && rows.get(number as usize) == bytes;
        let entry = table.entry(spread(hash), is_same, |&(hash, _)| spread(hash)).or_insert_with(|| {
            rows.push(&[bytes]);
            (hash, u32::try_from(rows.len() - 1).expect("a table is emptied long before that"))
        });
        entry.get().1 as usize
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes() + 16 * self.rows.len()
    }
}

/// Adds up the weights of equal items of equal keys.
#[derive(Default)]
pub(crate) struct Net {
    distinct: Distinct,
    weights: Vec<i64>,
    scratch: Vec<u8>,
}

/// Copies of an item that a key gains or loses.
#[derive(Clone, Copy)]
pub(crate) struct Change<'a> {
    pub key: &'a [u8],
    pub item: &'a [u8],
    pub weight: i64,
}

impl Net {
    #[inline]
    pub fn add(&mut self, key: &[u8], item: &[&[u8]], weight: i64) {
        self.scratch.clear();
        put_sized(&mut self.scratch, key);
        item.iter().for_each(|part| self.scratch.extend_from_slice(part));
        match self.weights.get_mut(self.distinct.number(&self.scratch)) {
            Some(sum) => *sum += weight,
            None => self.weights.push(weight),
        }
    }

    /// Those whose weight is not 0.
    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        let left = self.distinct.rows.iter().zip(&self.weights).filter(|(_, weight)| **weight != 0);
        left.map(|(mut rest, &weight)| Change { key: take_sized(&mut rest), item: rest, weight })
    }

    /// By key, and then by item.
    pub fn sorted(&self) -> Vec<Change<'_>> {
        let mut changes = Vec::from_iter(self.iter().map(|change| (leading_word(change.key), change)));
        changes.sort_unstable_by(|(first, a), (second, b)| {
            first.cmp(second).then_with(|| (a.key, a.item).cmp(&(b.key, b.item)))
        });
        changes.into_iter().map(|(_, change)| change).collect()
    }

    /// With what [`Net::sorted`] takes.
    pub fn bytes(&self) -> usize {
        self.distinct.bytes() + (size_of::<i64>() + size_of::<(u64, Change)>()) * self.weights.len()
    }
}

/// It decides most comparisons without a look at the bytes.
fn leading_word(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0)))
}
