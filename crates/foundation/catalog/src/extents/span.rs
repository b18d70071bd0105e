use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The data that one disk block holds beside its checksum.
///
/// Every append starts at a multiple of this, and a read costs one block for each that it touches.
pub const BLOCK_BYTES: u64 = 4092;

/// An append-only run of bytes with one writer and several copies. Never reused, not even by another history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExtentId(pub u64);

/// One placement of an extent on a store, and the name of its file there.
///
/// Never reused, so a late order to delete one copy cannot harm a later copy of the same extent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CopyId(pub u64);

/// Some bytes of an extent. They never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    /// Where they are.
    pub extent: ExtentId,
    /// Where in the extent they start, not counting checksums.
    pub offset: u64,
    /// How many there are.
    pub length: u64,
}

impl Span {
    /// The offset of the first byte after these.
    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.length)
    }

    /// One span for each extent, which covers all of `spans` in it.
    pub fn cover_by_extent(spans: impl IntoIterator<Item = Span>) -> Vec<Span> {
        let mut covers = BTreeMap::new();
        for span in spans {
            let cover: &mut Span = covers.entry(span.extent).or_insert(span);
            let end = cover.end().max(span.end());
            cover.offset = cover.offset.min(span.offset);
            cover.length = end - cover.offset;
        }
        covers.into_values().collect()
    }

    /// A part of these bytes, counted from their start.
    ///
    /// # Panics
    /// If `range` passes their end.
    pub fn slice(self, range: Range<u64>) -> Span {
        self.try_slice(range.clone()).unwrap_or_else(|| panic!("{range:?} is not within {self}"))
    }

    /// As [`Span::slice`], for a range that may be wrong.
    pub fn try_slice(self, range: Range<u64>) -> Option<Span> {
        let (offset, length) = (self.offset.checked_add(range.start)?, range.end.checked_sub(range.start)?);
        (range.end <= self.length).then_some(Span { extent: self.extent, offset, length })
    }

    /// The numbers of the blocks that hold these bytes.
    pub fn blocks(self) -> Range<u64> {
        let first = self.offset / BLOCK_BYTES;
        first..if self.length == 0 { first } else { self.end().div_ceil(BLOCK_BYTES) }
    }
}

impl fmt::Display for ExtentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "extent {}", self.0)
    }
}

impl fmt::Display for CopyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "copy {}", self.0)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "bytes {}..{} of {}", self.offset, self.end(), self.extent)
    }
}
