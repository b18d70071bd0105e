//! The only kind of state that operators have: an ordered map for each key.
//!
//! A key is what rows are partitioned by, such as a group or a join's key. No operator reads another key's entries for a
//! row, so keys can lie on different workers.

use std::ops::Bound;

/// A range of one key's entries.
pub type Names<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// One operator's state on one worker. A read may block.
pub trait Entries {
    /// The value that `key` has under `name`.
    fn get(&mut self, key: &[u8], name: &[u8]) -> Option<Vec<u8>>;

    /// `None` deletes the entry.
    fn set(&mut self, key: &[u8], name: &[u8], value: Option<&[u8]>);

    /// The first `most` names and values in the range, or the last ones, highest first. Fewer means that there are no more.
    fn scan(&mut self, key: &[u8], names: Names<'_>, backward: bool, most: usize) -> Vec<(Vec<u8>, Vec<u8>)>;

    /// Announces a [`get`](Self::get), so that many can share a round trip. The first announcement after a read or a
    /// write replaces the earlier ones.
    fn will_get(&mut self, _key: &[u8], _name: &[u8]) {}

    /// The same for a [`scan`](Self::scan).
    fn will_scan(&mut self, _key: &[u8], _names: Names<'_>, _backward: bool, _most: usize) {}

    /// Whether `key` lies on this worker.
    fn owns(&mut self, _key: &[u8]) -> bool {
        true
    }

    /// How many rows an operator works on at a time.
    fn batch_rows(&self) -> usize {
        2048
    }

    /// Up to this size, all rows of a key share one entry.
    fn inline_bytes(&self) -> usize {
        256
    }
}
