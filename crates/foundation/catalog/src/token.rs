//! Where a key belongs.
//!
//! Keys are hashed to tokens with a secret of the cluster, so nobody outside can choose ids that crowd one
//! worker or one slot of a table. Workers own ranges of tokens, and state and ledger files are ordered by
//! token. Files outlive builds, so these functions must never change.

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

/// The hash that places a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token(#[serde(with = "postcard::fixint::le")] pub u64);

/// The top bits of a token name its key group, the unit that moves between workers.
const GROUP_BITS: u32 = 16;

impl Token {
    /// Which of `shares` equal runs of key groups holds this token.
    #[inline]
    pub fn share(self, shares: usize) -> usize {
        (((self.0 >> (64 - GROUP_BITS)) * shares as u64) >> GROUP_BITS) as usize
    }
}

/// The tokens from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenRange {
    /// The lowest token.
    pub first: Token,
    /// The highest token.
    pub last: Token,
}

impl TokenRange {
    /// Every token.
    pub const ALL: TokenRange = TokenRange { first: Token(0), last: Token(u64::MAX) };

    /// How many key groups there are, and so the most shares.
    pub const KEY_GROUPS: usize = 1 << GROUP_BITS;

    /// The tokens for which [`Token::share`] gives `index`.
    pub fn share(index: usize, shares: usize) -> TokenRange {
        assert!(index < shares && shares <= Self::KEY_GROUPS, "there is no share {index} of {shares}");
        let start = |index: usize| ((index << GROUP_BITS).div_ceil(shares) as u128) << (64 - GROUP_BITS);
        TokenRange { first: Token(start(index) as u64), last: Token((start(index + 1) - 1) as u64) }
    }

    /// Whether `token` lies in the range.
    #[inline]
    pub fn contains(self, token: Token) -> bool {
        self.first <= token && token <= self.last
    }

    /// The tokens in both ranges, if there are any.
    pub fn intersection(self, other: TokenRange) -> Option<TokenRange> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(TokenRange { first, last })
    }
}

/// Hashes keys to tokens, under a secret.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tokenizer {
    multiplier: u128,
    addend: u128,
    secret: u128,
}

impl Tokenizer {
    /// The tokenizer for `secret`, which is the cluster's id.
    pub fn new(secret: u128) -> Tokenizer {
        let word = |index: u8| u128::from(sip(secret).hash(&[0xff, index]));
        Tokenizer { multiplier: word(0) << 64 | word(1), addend: word(2) << 64 | word(3), secret }
    }

    /// The token of an integer of any width up to 64 bits. Signed ones are sign-extended.
    #[inline]
    pub fn integer(&self, value: u64) -> Token {
        // Multiply-shift is strongly universal: without the secret, no two ids collide more often than chance.
        let universal = (self.multiplier.wrapping_mul(value.into()).wrapping_add(self.addend) >> 64) as u64;
        // It maps evenly spaced ids to evenly spaced hashes, which this bijection scatters.
        let scattered = (universal ^ universal >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
        Token(scattered ^ scattered >> 32)
    }

    /// The token of text or bytes.
    pub fn bytes(&self, value: &[u8]) -> Token {
        Token(sip(self.secret).hash(value))
    }
}

fn sip(secret: u128) -> SipHasher13 {
    SipHasher13::new_with_key(&secret.to_le_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_tile_the_tokens_and_agree_with_routing() {
        for shares in [1, 2, 7, 119, 120, 1000] {
            let mut next = Some(0);
            for index in 0..shares {
                let range = TokenRange::share(index, shares);
                assert_eq!(Some(range.first.0), next);
                assert_eq!((range.first.share(shares), range.last.share(shares)), (index, index));
                next = range.last.0.checked_add(1);
            }
            assert_eq!(next, None);
        }
    }

    #[test]
    fn ids_in_regular_steps_spread_evenly() {
        let tokenizer = Tokenizer::new(7);
        for step in [1, 120, 1 << 16, 1 << 32, 1 << 46] {
            let mut counts = [0; 120];
            (0..120_000u64).for_each(|index| counts[tokenizer.integer(index * step).share(120)] += 1);
            assert!(counts.iter().all(|count| (850..1150).contains(count)), "steps of {step}: {counts:?}");
        }
    }
}
