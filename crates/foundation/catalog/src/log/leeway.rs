//! How much of the copying to [segments](super::segments) the disks have room for.
//!
//! A copy only takes room, until the shared extents go. If all that is due does not fit, the log is copied just as far as
//! retention needs in order to free its oldest extent, and each such stage makes room for the next.

use weir_runtime::faults::planted;

use super::{Log, PartitionId, holds::HeldOffsets, retention::Mark};
use crate::{Catalog, extents::Extents};

/// How far records may be copied now.
#[derive(Clone, Copy)]
pub(super) enum Leeway<'a> {
    All,
    UpTo(&'a Mark),
    /// With the size of the stage that does not fit, or 0 if retention waits for none.
    None(u64),
}

impl Log {
    pub(super) fn leeway(&self, extents: &Extents, held: &HeldOffsets) -> Leeway<'_> {
        let room = extents.room_for_copies();
        if self.bytes_to_copy(|_| i64::MAX, u64::MAX) <= room || planted("log-copies-without-room") {
            return Leeway::All;
        }
        let Some((mark, stored_bytes)) = self.next_mark_to_free_room(extents, held) else { return Leeway::None(0) };
        match self.bytes_to_copy(|id| mark.end_of(id), stored_bytes) {
            bytes if bytes <= room => Leeway::UpTo(mark),
            bytes => Leeway::None(bytes),
        }
    }

    /// The offset beyond which `partition` is to copy nothing now.
    pub(super) fn copy_limit(&self, id: PartitionId, leeway: Leeway<'_>) -> i64 {
        let partition = &self.partitions[id.0 as usize];
        // Room for these has been found with the goal, and their flushes go as soon as that is reached.
        let goal = self.history.goal_of(id).filter(|_| !self.history.awaits_room && !partition.has_recoded_records());
        let limit = match leeway {
            Leeway::All => i64::MAX,
            Leeway::UpTo(mark) => mark.end_of(id),
            Leeway::None(_) => 0,
        };
        limit.max(goal.unwrap_or(0)).max(partition.start_of_shared())
    }

    /// The index has the size of recoded records only as they were before, so they count as `most_recoded` at most.
    fn bytes_to_copy(&self, limit: impl Fn(PartitionId) -> i64, most_recoded: u64) -> u64 {
        let (mut recoded, mut flushed) = (0, 0);
        for (name, config, id) in self.configured_partitions() {
            let partition = &self.partitions[id.0 as usize];
            let compacted = self.may_compact(name).then_some(partition.segments.ripe_end);
            let to = self.end_to_copy(id, config).max(compacted).unwrap_or(0).min(limit(id));
            recoded += partition.bytes_between(partition.start_of_shared(), to.min(partition.recoded.end));
            flushed += partition.bytes_between(partition.start_of_flushes(), to);
        }
        recoded.min(most_recoded) + flushed
    }
}

impl Catalog {
    /// How much room the copy takes for which retention waits, if the disks lack that. Otherwise 0.
    pub(crate) fn bytes_of_stuck_copy(&self) -> u64 {
        match self.log.leeway(&self.extents, &self.held_offsets()) {
            Leeway::None(bytes) => bytes,
            Leeway::All | Leeway::UpTo(_) => 0,
        }
    }
}
