//! The keys of one worker.

use std::rc::Rc;

use weir_catalog::{Token, TokenRange};

/// A few ranges of tokens, in order, of which no two touch. Clones are cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenSet(Rc<[TokenRange]>);

impl TokenSet {
    /// The tokens in `ranges`, which are in order.
    ///
    /// # Panics
    /// If there are none, or two overlap.
    pub fn of(ranges: impl IntoIterator<Item = TokenRange>) -> TokenSet {
        let mut ranges = Vec::from_iter(ranges);
        assert!(!ranges.is_empty() && ranges.is_sorted_by(|one, next| one.last < next.first), "{ranges:?} is no set");
        ranges.dedup_by(|next, range| {
            let do_touch = range.last.0 + 1 == next.first.0;
            if do_touch {
                range.last = next.last;
            }
            do_touch
        });
        TokenSet(ranges.into())
    }

    /// Its ranges.
    pub fn ranges(&self) -> impl ExactSizeIterator<Item = TokenRange> + Clone {
        self.0.iter().copied()
    }

    /// Whether it has `token`.
    #[inline]
    pub fn contains(&self, token: Token) -> bool {
        self.0.iter().any(|range| range.contains(token))
    }

    /// From its lowest token to its highest.
    pub fn hull(&self) -> TokenRange {
        TokenRange { first: self.0[0].first, last: self.0[self.0.len() - 1].last }
    }

    /// How many of its tokens lie `within` a range.
    pub(crate) fn count(&self, within: TokenRange) -> u128 {
        let common = self.ranges().filter_map(|range| range.intersection(within));
        common.map(|range| u128::from(range.last.0 - range.first.0) + 1).sum()
    }
}

impl From<TokenRange> for TokenSet {
    fn from(range: TokenRange) -> TokenSet {
        TokenSet::of([range])
    }
}
