//! Puts and deletes that are in no run yet.

use std::cell::RefCell;
use std::cmp::Reverse;

use weir_catalog::{Token, TokenRange};

use super::finder::Finder;
use super::position::Position;
use super::rows::Rows;

/// Entries are sorted as numbers, whose low bits are their places in a pile, and whose others are those of their tokens.
const PLACE_BITS: u32 = 24;
/// A pile of this size is sorted and written within the processor's cache.
const PILE_BYTES: usize = 512 << 10;
const LONGEST_LEAF: usize = 128;

/// The newest value of each position that was put.
pub struct Buffer {
    /// Each has an equal share of the tokens. An entry that has been replaced stays, unused.
    pub piles: Vec<Rows>,
    first_token: Token,
    /// Turns a token less the first into the number of its pile.
    shift: u32,
    /// One for each pile.
    finders: Vec<RefCell<Finder>>,
    pile_bytes: usize,
    /// If ranges are read, there is one pile. These are its rows that count, in order, in short lists.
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
    /// A buffer for `tokens`, which will hold up to about `bytes`.
    pub fn new(tokens: TokenRange, bytes: usize, is_ordered: bool) -> Buffer {
        let (width, pile_bits) = (tokens.last.0 - tokens.first.0, (bytes / PILE_BYTES).max(1).ilog2());
        let shift = (u64::BITS - width.leading_zeros()).saturating_sub(if is_ordered { 0 } else { pile_bits });
        Buffer::empty(width.unbounded_shr(shift) as usize + 1, tokens.first, shift, is_ordered)
    }

    fn empty(count: usize, first_token: Token, shift: u32, is_ordered: bool) -> Buffer {
        let (piles, finders) = (0..count).map(|_| (Rows::default(), RefCell::default())).unzip();
        Buffer { piles, first_token, shift, finders, pile_bytes: 0, leaves: is_ordered.then(Vec::new) }
    }

    /// Hands over what it holds, and starts again.
    pub fn take(&mut self) -> Buffer {
        std::mem::replace(self, Buffer::empty(self.piles.len(), self.first_token, self.shift, self.leaves.is_some()))
    }

    pub fn is_empty(&self) -> bool {
        self.pile_bytes == 0
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        let leaves = self.leaves.as_ref().map_or(0, |_| self.piles[0].len() * 2 * size_of::<Listed>());
        self.pile_bytes + leaves
    }

    /// `hash` is the position's own.
    #[inline]
    pub fn get(&self, position: Position<'_>, hash: u64) -> Option<&[u8]> {
        let number = self.pile_of(position)?;
        let pile = &self.piles[number];
        Some(pile.value(self.finders[number].borrow_mut().find(pile, position, hash)?))
    }

    /// `hash` is the position's own.
    #[inline]
    pub fn put(&mut self, position: Position<'_>, hash: u64, value: &[u8]) {
        if self.leaves.is_some() {
            return self.put_in_order(position, hash, value);
        }
        self.push(position, hash, value);
    }

    #[inline]
    fn pile_of(&self, position: Position<'_>) -> Option<usize> {
        let number = position.token.0.checked_sub(self.first_token.0)?.unbounded_shr(self.shift) as usize;
        (number < self.piles.len()).then_some(number)
    }

    /// Adds an entry to its pile, and gives its place there.
    #[inline]
    fn push(&mut self, position: Position<'_>, hash: u64, value: &[u8]) -> usize {
        let number = self.pile_of(position).expect("only the archive's own keys are put");
        self.finders[number].get_mut().push(hash);
        let pile = &mut self.piles[number];
        let (place, bytes_before) = (pile.len(), pile.memory_bytes());
        assert!(place >> PLACE_BITS == 0, "a buffer is frozen long before it has so many entries");
        pile.push(position, value);
        pile.prefetch_growth();
        self.pile_bytes += pile.memory_bytes() - bytes_before + Finder::ENTRY_BYTES;
        place
    }

    fn put_in_order(&mut self, position: Position<'_>, hash: u64, value: &[u8]) {
        let replaced = self.finders[0].get_mut().find(&self.piles[0], position, hash);
        if let Some(place) = replaced.filter(|&place| self.piles[0].value(place).len() == value.len()) {
            return self.piles[0].value_mut(place).copy_from_slice(value);
        }
        let ((leaf, after), new) = (self.seek(position, true), (position.token, self.push(position, hash, value)));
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

    /// The entries that have not been replaced, in the order of a run. It sorts one pile at a time.
    pub fn in_order(&self) -> impl Iterator<Item = (Position<'_>, &[u8])> {
        self.piles.iter().flat_map(|pile| {
            let listed = |leaves: &Vec<Leaf>| leaves.iter().flat_map(|leaf| &leaf.listed).map(|it| it.1).collect();
            let places = self.leaves.as_ref().map_or_else(|| sorted(pile), listed);
            places.into_iter().map(|place| (pile.position(place), pile.value(place)))
        })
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
            let order = token.cmp(&position.token).then_with(|| self.piles[0].position(place).cmp(&position));
            order.is_lt() || or_at && order.is_eq()
        };
        let leaves = self.leaves.as_deref().unwrap_or(&[]);
        let leaf = leaves.partition_point(|leaf| is_before(&leaf.first)).saturating_sub(1);
        (leaf, leaves.get(leaf).map_or(0, |leaf| leaf.listed.partition_point(is_before)))
    }
}

/// The places of the entries that have not been replaced, in order.
fn sorted(pile: &Rows) -> Vec<usize> {
    let place = |number: u64| number as usize % (1 << PLACE_BITS);
    let are_close = |left: &u64, right: &u64| left >> PLACE_BITS == right >> PLACE_BITS;
    let number = |place: usize| pile.token(place).0 >> PLACE_BITS << PLACE_BITS | place as u64;
    let mut order = Vec::from_iter((0..pile.len()).map(number));
    // Tokens alone settle nearly everything.
    order.sort_unstable();
    pile.prefetch_all();
    let mut by_slot = Vec::new();
    for close in order.chunk_by_mut(are_close).filter(|close| close.len() > 1) {
        let position = |number: u64| pile.position(place(number));
        if close.iter().all(|&number| position(number).has_key_of(position(close[0]))) {
            // A busy key has thousands of slots, which are sorted without looking at the key again.
            by_slot.extend(close.iter().map(|&number| u128::from(position(number).slot()) << 64 | u128::from(number)));
            by_slot.sort_unstable();
            close.iter_mut().zip(by_slot.drain(..).rev()).for_each(|(number, sorted)| *number = sorted as u64);
        } else {
            close.sort_unstable_by_key(|&number| (position(number), Reverse(number)));
        }
    }
    order.dedup_by(|old, new| {
        let is_same = |old: Position<'_>, new: Position<'_>| old.slot() == new.slot() && old.has_key_of(new);
        are_close(old, new) && is_same(pile.position(place(*old)), pile.position(place(*new)))
    });
    order.into_iter().map(place).collect()
}
