//! The order of an archive's entries.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use weir_catalog::Token;

/// An encoded key, followed in a map by a name, and a slot.
///
/// A key's highest slot sorts first, so a merge knows at once which slots have expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position<'a> {
    pub token: Token,
    pub key: &'a [u8],
    slot: Reverse<u64>,
}

impl<'a> Position<'a> {
    #[inline]
    pub fn new(token: Token, key: &'a [u8], slot: u64) -> Position<'a> {
        Position { token, key, slot: Reverse(slot) }
    }

    #[inline]
    pub fn slot(self) -> u64 {
        self.slot.0
    }

    #[inline]
    pub fn has_key_of(self, other: Position<'_>) -> bool {
        self.token == other.token && self.key == other.key
    }

    /// Filters in the store depend on this, so it must never change.
    #[inline]
    pub fn hash(self) -> u64 {
        let mix = |hash: u64, word: u64| {
            let product = u128::from(hash ^ word) * 0xd6e8_feb8_6659_fd93;
            (product >> 64) as u64 ^ product as u64
        };
        // The key's bytes count too, since all pairs with the same first part have the same token.
        let (words, rest) = self.key.as_chunks();
        let hash = words.iter().fold(self.token.0, |hash, &word| mix(hash, u64::from_be_bytes(word)));
        let last_word = rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
        mix(if rest.is_empty() { hash } else { mix(hash, last_word) }, self.slot())
    }

    /// A position at or before this one and after the `earlier`, with as little of the key as that takes.
    pub fn cut_after(self, earlier: Option<Position<'_>>) -> Position<'a> {
        let shared =
            |other: Position<'_>| self.key.iter().zip(other.key).take_while(|(one, other)| one == other).count();
        let length = earlier.filter(|it| it.token == self.token).map_or(0, |it| shared(it) + 1);
        Position { key: &self.key[..length.min(self.key.len())], ..self }
    }

    pub fn into_owned(self) -> OwnedPosition {
        OwnedPosition { token: self.token, key: self.key.to_vec(), slot: self.slot }
    }
}

/// A [`Position`] with its own copy of the key, in the same order.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnedPosition {
    token: Token,
    key: Vec<u8>,
    slot: Reverse<u64>,
}

impl OwnedPosition {
    #[inline]
    pub fn get(&self) -> Position<'_> {
        Position { token: self.token, key: &self.key, slot: self.slot }
    }

    /// Becomes `position`, without allocating.
    #[inline]
    pub fn set(&mut self, position: Position<'_>) {
        (self.token, self.slot) = (position.token, position.slot);
        self.key.clear();
        self.key.extend_from_slice(position.key);
    }

    pub fn into_key(self) -> Vec<u8> {
        self.key
    }

    #[inline]
    pub fn set_slot(&mut self, slot: u64) {
        self.slot = Reverse(slot);
    }
}
