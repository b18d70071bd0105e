//! Puts and deletes that are in no run yet.

use std::collections::VecDeque;

use weir_catalog::Token;

use super::position::Position;
use super::rows::Rows;
use crate::index::{Hash32, Index};

/// How many puts go by before one is indexed, by when its bucket has come into the cache.
const UNINDEXED: usize = 8;
/// How far ahead of their turn entries are brought into the cache.
const LOOK_AHEAD: usize = 8;
/// Entries are sorted as numbers, whose low bits are their places, and whose others are those of their tokens.
const PLACE_BITS: u32 = 24;
/// They are sorted one pile at a time, so that the worker is never held up for long.
const PILE_BITS: u32 = 10;
const LONGEST_LEAF: usize = 128;

/// The newest value of each position that was put.
pub struct Buffer {
    /// One that has been replaced stays, unused.
    pub rows: Rows,
    index: Index,
    /// The hashes of the latest rows, which are not in the index yet.
    unindexed: VecDeque<u64>,
    /// If ranges are read: the rows that count, in order, cut into short lists so that inserting moves little.
    leaves: Option<Vec<Leaf>>,
}

struct Leaf {
    /// A copy of its first, so that a search among the leaves stays in the cache.
    first: Listed,
    listed: Vec<Listed>,
}

/// A row's token and place.
pub type Listed = (Token, usize);

impl Buffer {
    pub fn new(is_ordered: bool) -> Buffer {
        let (rows, index, unindexed) = Default::default();
        Buffer { rows, index, unindexed, leaves: is_ordered.then(Vec::new) }
    }

    /// Hands over what it holds, and starts again.
    pub fn take(&mut self) -> Buffer {
        self.index_all_but(0);
        std::mem::replace(self, Buffer::new(self.leaves.is_some()))
    }

    pub fn is_empty(&self) -> bool {
        self.rows.len() == 0
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        let leaves = self.leaves.as_ref().map_or(0, |_| self.rows.len() * 2 * size_of::<Listed>());
        self.rows.memory_bytes() + self.index.memory_bytes() + leaves
    }

    /// `hash` is the position's own.
    #[inline]
    pub fn get(&self, position: Position<'_>, hash: u64) -> Option<&[u8]> {
        let latest = (0..self.rows.len()).rev().zip(self.unindexed.iter().rev());
        let mut places = latest.filter(|&(place, &its)| its == hash && self.rows.position(place) == position);
        Some(self.rows.value(places.next().map(|(place, _)| place).or_else(|| self.find(position, hash))?))
    }

    /// `hash` is the position's own.
    #[inline]
    pub fn put(&mut self, position: Position<'_>, hash: u64, value: &[u8]) {
        if self.leaves.is_some() {
            return self.put_in_order(position, hash, value);
        }
        self.index.prefetch(Hash32::of(hash));
        self.rows.push(position, value);
        self.unindexed.push_back(hash);
        self.index_all_but(UNINDEXED);
    }

    #[inline]
    fn index_all_but(&mut self, latest: usize) {
        while self.unindexed.len() > latest {
            let place = self.rows.len() - self.unindexed.len();
            let hash = self.unindexed.pop_front().expect("it is not empty");
            self.point_to(place, self.find(self.rows.position(place), hash), hash);
        }
    }

    #[inline]
    fn point_to(&mut self, place: usize, replaced: Option<usize>, hash: u64) {
        match replaced {
            Some(replaced) => self.index.relocate(Hash32::of(hash), replaced, place),
            None => self.index.insert(Hash32::of(hash), place),
        }
    }

    fn put_in_order(&mut self, position: Position<'_>, hash: u64, value: &[u8]) {
        let replaced = self.find(position, hash);
        if let Some(place) = replaced.filter(|&place| self.rows.value(place).len() == value.len()) {
            return self.rows.value_mut(place).copy_from_slice(value);
        }
        let (new, (leaf, after)) = ((position.token, self.rows.len()), self.seek(position, true));
        self.rows.push(position, value);
        self.point_to(new.1, replaced, hash);
        let leaves = self.leaves.as_mut().expect("the buffer is ordered");
        let Some(Leaf { first, listed }) = leaves.get_mut(leaf) else {
            return leaves.push(Leaf { first: new, listed: vec![new] });
        };
        match replaced {
            Some(_) => listed[after - 1] = new,
            None => listed.insert(after, new),
        }
        *first = listed[0];
        if listed.len() == LONGEST_LEAF {
            let listed = listed.split_off(LONGEST_LEAF / 2);
            leaves.insert(leaf + 1, Leaf { first: listed[0], listed });
        }
    }

    /// Some of the rows that come next after `from`, or before it if `is_backward`, in ascending order. With none, there are none.
    pub fn beyond(&self, from: Position<'_>, is_backward: bool) -> &[Listed] {
        let (leaves, (leaf, place)) = (self.leaves.as_deref().unwrap_or(&[]), self.seek(from, !is_backward));
        let listed = |leaf: usize| leaves.get(leaf).map_or(&[][..], |leaf| &leaf.listed);
        match listed(leaf).split_at(place) {
            (before, _) if is_backward => before,
            (_, []) => listed(leaf + 1),
            (_, after) => after,
        }
    }

    /// The leaf with the last row before `position`, and how many such it has. `or_at` counts one at `position` too.
    fn seek(&self, position: Position<'_>, or_at: bool) -> (usize, usize) {
        let is_before = |&(token, place): &Listed| {
            let order = token.cmp(&position.token).then_with(|| self.rows.position(place).cmp(&position));
            order.is_lt() || or_at && order.is_eq()
        };
        let leaves = self.leaves.as_deref().unwrap_or(&[]);
        let leaf = leaves.partition_point(|leaf| is_before(&leaf.first)).saturating_sub(1);
        (leaf, leaves.get(leaf).map_or(0, |leaf| leaf.listed.partition_point(is_before)))
    }

    /// The rows in piles, each of which comes wholly before the next in a run.
    pub fn piles(&self) -> Vec<Vec<u64>> {
        assert!(self.rows.len() >> PLACE_BITS == 0, "a buffer is frozen long before it has so many entries");
        let tokens = || (0..self.rows.len()).map(|place| self.rows.token(place).0);
        let (lowest, highest) = tokens().fold((u64::MAX, 0), |(low, high), token| (low.min(token), high.max(token)));
        let unused_bits = (highest.saturating_sub(lowest) | 1).leading_zeros();
        let pile_bits = (self.rows.len() >> 8).max(2).ilog2().min(PILE_BITS);
        let room = (self.rows.len() >> pile_bits) * 2;
        let mut piles = Vec::from_iter((0..1 << pile_bits).map(|_| Vec::with_capacity(room)));
        for (place, token) in tokens().enumerate() {
            let scaled = (token - lowest) << unused_bits;
            piles[(scaled >> (64 - pile_bits)) as usize].push(scaled >> PLACE_BITS << PLACE_BITS | place as u64);
        }
        piles
    }

    /// The entries of a pile that have not been replaced, in order.
    pub fn sorted<'a>(&'a self, pile: &'a mut [u64]) -> impl Iterator<Item = (Position<'a>, &'a [u8])> {
        let place = |number: u64| number as usize % (1 << PLACE_BITS);
        let are_close = |left: &u64, right: &u64| left >> PLACE_BITS == right >> PLACE_BITS;
        // Tokens alone settle nearly everything, and sorting by them touches no row.
        pile.sort_unstable();
        for close in pile.chunk_by_mut(are_close).filter(|close| close.len() > 1) {
            close.sort_unstable_by_key(|&number| (self.rows.position(place(number)), number));
        }
        let pile = &*pile;
        pile.iter().enumerate().filter_map(move |(turn, number)| {
            if let Some(&later) = pile.get(turn + 2 * LOOK_AHEAD) {
                self.rows.prefetch(place(later), place(pile[turn + LOOK_AHEAD]));
            }
            let position = self.rows.position(place(*number));
            let replaces = |next: &u64| are_close(next, number) && self.rows.position(place(*next)) == position;
            (!pile.get(turn + 1).is_some_and(replaces)).then(|| (position, self.rows.value(place(*number))))
        })
    }

    #[inline]
    fn find(&self, position: Position<'_>, hash: u64) -> Option<usize> {
        self.index.find(Hash32::of(hash), |place| self.rows.position(place) == position)
    }
}
