//! Which records compaction keeps.
//!
//! A tombstone goes only in a pass that has itself seen that no record with its key is left before it. An earlier pass may
//! have been unable to read either of them.

use std::collections::BTreeMap;

use weir_catalog::log::Compaction;
use weir_kafka::Record;
use weir_runtime::faults::planted;

/// What a key takes in memory besides its bytes.
const KEY_OVERHEAD_BYTES: usize = 64;

/// The last offset of each key. Keys are compared whole, so no record goes because of a hash.
#[derive(Default)]
pub(super) struct Latest {
    offsets: BTreeMap<Box<[u8]>, Last>,
    pub bytes: usize,
    /// The size of those records.
    pub record_bytes: u64,
    has_kept_tombstone: bool,
    has_dropped_tombstone: bool,
    /// Whether one that is due to go was not noted.
    has_put_off_tombstone: bool,
    /// Records that could not be read may yet come back, so the tombstones after them stay.
    pub has_passed_loss: bool,
}

#[derive(Clone, Copy)]
struct Last {
    offset: i64,
    bytes: u32,
    /// Whether it has replaced a record in this pass.
    has_replaced: bool,
}

impl Latest {
    /// Of the records that have been compacted before, only the tombstones that are due to go count.
    pub fn note(&mut self, record: &Record<'_>, compaction: Compaction) {
        let counts = record.offset >= compaction.clean_end || is_stale(record, compaction);
        let Some(key) = record.key.filter(|_| counts && record.offset < compaction.end) else { return };
        let bytes = (key.len() + record.value.map_or(0, <[u8]>::len)) as u32;
        self.record_bytes += u64::from(bytes);
        match self.offsets.insert(key.into(), Last { offset: record.offset, bytes, has_replaced: false }) {
            Some(earlier) => self.record_bytes -= u64::from(earlier.bytes),
            None => self.bytes += key.len() + KEY_OVERHEAD_BYTES,
        }
    }

    /// Nothing can replace a record without a key, so it stays.
    pub fn keeps(&mut self, record: &Record<'_>, compaction: Compaction) -> bool {
        let Some(key) = record.key.filter(|_| record.offset < compaction.end) else { return true };
        let is_due = is_stale(record, compaction) && !self.has_passed_loss;
        match self.offsets.get_mut(key) {
            Some(last) if last.offset > record.offset => {
                last.has_replaced = true;
                return false;
            }
            _ if record.value.is_some() => return true,
            _ if planted("log-drops-tombstones-early") => return false,
            Some(last) if last.offset == record.offset && !last.has_replaced && is_due => {
                self.has_dropped_tombstone = true;
                return false;
            }
            noted => self.has_put_off_tombstone |= is_due && noted.is_none(),
        }
        self.has_kept_tombstone = true;
        true
    }

    /// Whether the pass may have left any tombstone. Nothing if too many were due for one pass, so that another is to follow.
    pub fn leaves_tombstones(&self) -> Option<bool> {
        (!self.has_put_off_tombstone || !self.has_dropped_tombstone)
            .then_some(self.has_kept_tombstone || self.has_passed_loss)
    }
}

fn is_stale(record: &Record<'_>, compaction: Compaction) -> bool {
    record.value.is_none() && record.offset < compaction.tombstones_end
}
