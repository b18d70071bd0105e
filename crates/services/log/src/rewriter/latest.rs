//! Which records compaction keeps.

use std::collections::BTreeMap;

use weir_catalog::log::Compaction;
use weir_kafka::Record;
use weir_runtime::faults::planted;

/// What a key takes in memory besides its bytes.
const KEY_OVERHEAD_BYTES: usize = 64;

/// The last offset of each key. Keys are compared whole, so no record goes because of a hash.
#[derive(Default)]
pub(super) struct Latest {
    offsets: BTreeMap<Box<[u8]>, i64>,
    pub bytes: usize,
    pub has_kept_tombstone: bool,
    /// Records that could not be read may yet come back, so the tombstones after them stay.
    pub has_passed_loss: bool,
}

impl Latest {
    pub fn note(&mut self, record: &Record<'_>, compaction: Compaction) {
        if let Some(key) = record.key.filter(|_| record.offset < compaction.end)
            && self.offsets.insert(key.into(), record.offset).is_none()
        {
            self.bytes += key.len() + KEY_OVERHEAD_BYTES;
        }
    }

    /// Nothing can replace a record without a key, so it stays.
    pub fn keeps(&mut self, record: &Record<'_>, compaction: Compaction) -> bool {
        let Some(key) = record.key.filter(|_| record.offset < compaction.end) else { return true };
        let is_replaced = self.offsets.get(key).is_some_and(|&last| last > record.offset);
        let is_stale = record.offset < compaction.tombstones_end || planted("log-drops-tombstones-early");
        let is_kept = !is_replaced && (record.value.is_some() || !is_stale || self.has_passed_loss);
        self.has_kept_tombstone |= is_kept && record.value.is_none();
        is_kept
    }
}
