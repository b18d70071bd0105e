//! Finds the newest entry of a position in a pile of [`Rows`].
//!
//! Indexing an entry costs as much as storing it, and a pile may be written out with hardly a look-up. So entries are
//! indexed only once look-ups have spent about that long in going through their hashes.

use weir_packed::prefetch_growth;

use super::position::Position;
use super::rows::Rows;
use crate::index::{Hash32, Index};

/// Indexing an entry takes as long as looking at so many hashes.
const MOST_SCANS: usize = 64;
/// With fewer puts than this for each look-up, all will be indexed in the end.
const FEWEST_PUTS_PER_SCAN: usize = 32;
/// So many cache misses overlap.
const STRIDE: usize = 32;

#[derive(Default)]
pub struct Finder {
    index: Index,
    /// Those of the pile's last entries.
    unindexed: Vec<Hash32>,
    scans: usize,
}

impl Finder {
    /// About what it takes for an entry that is indexed.
    pub const ENTRY_BYTES: usize = 16;

    /// Notes an entry that has been added to the pile.
    #[inline]
    pub fn push(&mut self, hash: u64) {
        self.unindexed.push(Hash32::of(hash));
        prefetch_growth(&self.unindexed, 64);
    }

    /// `hash` is the position's own.
    #[inline]
    pub fn find(&mut self, pile: &Rows, position: Position<'_>, hash: u64) -> Option<usize> {
        let (hash, is_match) = (Hash32::of(hash), |place| pile.position(place) == position);
        self.scans += 1;
        if self.scans > MOST_SCANS.min(self.unindexed.len() / FEWEST_PUTS_PER_SCAN) {
            self.index_all(pile);
        }
        let mut start = pile.len();
        for some in self.unindexed.rchunks(64) {
            start -= some.len();
            if some.iter().fold(false, |any, other| any | (other.0 == hash.0))
                && let Some(at) = (0..some.len()).rfind(|&at| some[at].0 == hash.0 && is_match(start + at))
            {
                return Some(start + at);
            }
        }
        self.index.find(hash, is_match)
    }

    fn index_all(&mut self, pile: &Rows) {
        let mut places = pile.len() - self.unindexed.len()..;
        for some in self.unindexed.chunks(STRIDE) {
            some.iter().for_each(|&hash| self.index.prefetch(hash));
            for (&hash, place) in some.iter().zip(&mut places) {
                match self.index.find(hash, |other| pile.position(other) == pile.position(place)) {
                    Some(replaced) => self.index.relocate(hash, replaced, place),
                    None => self.index.insert(hash, place),
                }
            }
        }
        self.unindexed.clear();
        self.scans = 0;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use weir_catalog::Token;

    use super::*;

    #[test]
    fn the_newest_entry_is_found_however_seldom_any_is_looked_for() {
        for puts_per_look_up in [1, 7, 40, 300] {
            let (mut pile, mut finder, mut newest) = (Rows::default(), Finder::default(), BTreeMap::new());
            // Several slots share each hash.
            let (position, hash) = (|slot| Position::new(Token(1), b"key", slot), |slot: u64| slot % 1500);
            for step in 0..30_000u64 {
                let (slot, wanted) = (step * step % 10_007, step * 31 % 10_007);
                newest.insert(slot, pile.len());
                pile.push(position(slot), &[]);
                finder.push(hash(slot));
                if step % puts_per_look_up == 0 {
                    assert_eq!(finder.find(&pile, position(wanted), hash(wanted)), newest.get(&wanted).copied());
                }
            }
        }
    }
}
