//! What records can be keyed by. Files outlive builds, so the tokens of these keys must never change.

use std::hash::Hash;

use weir_catalog::{Token, Tokenizer};

use super::Data;

/// What records can be keyed by: an integer, a string, bytes, or a pair of keys.
pub trait Key: Clone + Ord + Hash + std::fmt::Debug + Data {
    /// Where the key belongs. A pair is placed by its first part alone, as the ledger places its rows.
    fn token(&self, tokenizer: &Tokenizer) -> Token;

    /// A hash of the whole key, for tables in memory, given the key's own `token`.
    #[inline]
    fn whole_hash(&self, token: Token, _tokenizer: &Tokenizer) -> u64 {
        token.0
    }
}

macro_rules! integer_keys {
    ($($integer:ty),*) => {$(
        impl Key for $integer {
            #[inline]
            fn token(&self, tokenizer: &Tokenizer) -> Token {
                tokenizer.integer(*self as u64)
            }
        }
    )*};
}

integer_keys!(u8, u16, u32, u64, i8, i16, i32, i64);

impl Key for String {
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        tokenizer.bytes(self.as_bytes())
    }
}

impl Key for Vec<u8> {
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        tokenizer.bytes(self)
    }
}

impl<First: Key, Second: Key> Key for (First, Second) {
    #[inline]
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        self.0.token(tokenizer)
    }

    #[inline]
    fn whole_hash(&self, token: Token, tokenizer: &Tokenizer) -> u64 {
        let second = self.1.whole_hash(self.1.token(tokenizer), tokenizer);
        // Only the first is mixed, or equal parts of nested pairs would cancel.
        self.0.whole_hash(token, tokenizer).rotate_left(23).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_parts_of_a_key_do_not_cancel_in_its_hash() {
        fn distinct<K: Key>(key: impl Fn(u64) -> K) -> usize {
            let tokenizer = Tokenizer::new(7);
            let hashes = (0..1000).map(key).map(|key| key.whole_hash(key.token(&tokenizer), &tokenizer) >> 32);
            hashes.collect::<std::collections::BTreeSet<_>>().len()
        }
        let counts = [distinct(|it| ((7, it), it)), distinct(|it| (it, (it, 7))), distinct(|it| ((7, it), (it, 7)))];
        assert_eq!(counts, [1000; 3]);
    }
}
