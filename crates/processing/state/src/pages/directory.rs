//! Which page a key is in.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_catalog::{TokenRange, Tokenizer};

use crate::index::Hash32;
use crate::{Key, TokenSet};

/// A worker's ranges may lie far apart, and the list of pages by top bits covers what is between them too.
const MOST_TOP_BITS: u32 = 17;

/// A key's token, and then the hash of all of it. So even keys that share a token can be in different pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Address(#[serde(with = "postcard::fixint::le")] u128);

impl Address {
    #[inline(always)]
    pub fn of<K: Key>(key: &K, tokenizer: &Tokenizer) -> Address {
        let token = key.token(tokenizer);
        Address(u128::from(token.0) << 64 | u128::from(key.whole_hash(token, tokenizer)))
    }

    #[inline(always)]
    pub fn hash(self) -> Hash32 {
        Hash32::of(self.0 as u64)
    }

    /// Its part of a sum that shows whether keys are still placed as they were.
    #[inline]
    pub fn checksum(self) -> u32 {
        ((self.0 >> 96) as u32 ^ (self.0 >> 64) as u32).wrapping_add(self.0 as u32)
    }

    /// The roundest address above `self` and up to `higher`, which must differ from it.
    pub fn roundest_up_to(self, higher: Address) -> Address {
        let bits = (self.0 ^ higher.0).ilog2();
        Address(higher.0 >> bits << bits)
    }

    #[inline(always)]
    pub fn token(self) -> u64 {
        (self.0 >> 64) as u64
    }
}

/// The addresses from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Addresses {
    pub first: Address,
    pub last: Address,
}

impl From<TokenRange> for Addresses {
    fn from(tokens: TokenRange) -> Addresses {
        let [first, last] = [tokens.first, tokens.last].map(|token| u128::from(token.0) << 64);
        Addresses { first: Address(first), last: Address(last | u128::from(u64::MAX)) }
    }
}

impl Addresses {
    #[inline]
    pub fn contains(self, address: Address) -> bool {
        self.first <= address && address <= self.last
    }

    pub fn intersection(self, other: Addresses) -> Option<Addresses> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Addresses { first, last })
    }

    /// Those that come after all of `other`.
    pub fn after(self, other: Addresses) -> Option<Addresses> {
        (other.last < self.last).then(|| Addresses { first: Address(other.last.0 + 1), last: self.last })
    }

    /// How far it begins after the end of `previous`, and how wide it is. From page to page, these hardly change.
    pub fn steps_from(self, previous: Option<Addresses>) -> (u128, u128) {
        (self.first.0.wrapping_sub(previous.map_or(0, |it| it.last.0)), self.last.0.wrapping_sub(self.first.0))
    }

    /// The reverse of [`Addresses::steps_from`].
    pub fn with_steps(previous: Option<Addresses>, (gap, width): (u128, u128)) -> Addresses {
        let first = gap.wrapping_add(previous.map_or(0, |it| it.last.0));
        Addresses { first: Address(first), last: Address(first.wrapping_add(width)) }
    }

    /// Its part of `amount`, which is spread evenly over `whole`.
    pub fn share_of(self, whole: Addresses, amount: usize) -> usize {
        let width = |range: Addresses| (range.last.0 - range.first.0) as f64 + 1.0;
        (amount as f64 * (width(self) / width(whole))).ceil() as usize
    }
}

/// Names one of an operator's pages. A page that is split keeps its id for its lower part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PageId(pub(crate) u32);

impl PageId {
    const SEVERAL: PageId = PageId(u32::MAX);

    #[inline(always)]
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

pub(super) struct Directory {
    all: Addresses,
    /// How many of those tokens have keys here, less one.
    width: u64,
    by_first: BTreeMap<Address, PageId>,
    ranges: Vec<Addresses>,
    /// The page for each value of a token's top bits. Pages are split at round addresses, so few have several.
    by_top_bits: Vec<PageId>,
    shift: u32,
    lowest_top_bits: u64,
}

impl Directory {
    /// A single page for all of `tokens`, and for what lies between them.
    pub fn new(tokens: &TokenSet) -> Directory {
        let (all, width) = (Addresses::from(tokens.hull()), (tokens.count(TokenRange::ALL) - 1) as u64);
        let (by_first, ranges) = (BTreeMap::from([(all.first, PageId(0))]), vec![all]);
        let mut directory =
            Directory { all, width, by_first, ranges, by_top_bits: Vec::new(), shift: 0, lowest_top_bits: 0 };
        directory.grow();
        directory
    }

    /// The page of `address`, or the nearest if it has none.
    #[inline(always)]
    pub fn page_of(&self, address: Address) -> PageId {
        match self.by_top_bits.get(self.top_bits(address)) {
            Some(&page) if page != PageId::SEVERAL => page,
            _ => self.search(address),
        }
    }

    #[inline]
    pub fn range(&self, page: PageId) -> Addresses {
        self.ranges[page.index()]
    }

    pub fn in_order(&self) -> impl Iterator<Item = PageId> {
        self.by_first.values().copied()
    }

    /// Gives what `page` has from `at` on to a new page.
    pub fn split(&mut self, page: PageId, at: Address) -> PageId {
        let (upper, range) = (PageId(self.ranges.len() as u32), Addresses { first: at, ..self.range(page) });
        self.ranges[page.index()].last = Address(at.0 - 1);
        self.ranges.push(range);
        self.by_first.insert(at, upper);
        if self.fitting_shift() + 1 < self.shift {
            self.grow()
        } else {
            self.note(upper)
        }
        upper
    }

    #[cold]
    fn search(&self, address: Address) -> PageId {
        self.by_first.range(..=address).next_back().map_or(PageId(0), |(_, &page)| page)
    }

    #[inline(always)]
    fn top_bits(&self, address: Address) -> usize {
        address.token().wrapping_shr(self.shift).wrapping_sub(self.lowest_top_bits) as usize
    }

    fn fitting_shift(&self) -> u32 {
        let finest = (self.all.last.token() - self.all.first.token()) >> MOST_TOP_BITS;
        (self.width / (4 * self.ranges.len() as u64)).max(finest).checked_ilog2().unwrap_or(0)
    }

    fn grow(&mut self) {
        self.shift = self.fitting_shift();
        self.lowest_top_bits = self.all.first.token() >> self.shift;
        self.by_top_bits = vec![PageId::SEVERAL; self.top_bits(self.all.last) + 1];
        (0..self.ranges.len() as u32).for_each(|page| self.note(PageId(page)));
    }

    fn note(&mut self, page: PageId) {
        let range = self.range(page);
        let (first, last) = (self.top_bits(range.first), self.top_bits(range.last));
        self.by_top_bits[first..=last].fill(page);
        if range.first > self.all.first && self.top_bits(Address(range.first.0 - 1)) == first {
            self.by_top_bits[first] = PageId::SEVERAL;
        }
        if self.all.after(range).is_some_and(|rest| self.top_bits(rest.first) == last) {
            self.by_top_bits[last] = PageId::SEVERAL;
        }
    }
}
