//! Getting the bytes of a [purged](super::PurgeTopic) topic off the disks, and out of the bucket.
//!
//! They lie in extents that all topics share, and nothing says in which. So every other partition copies its records to
//! [segments](super::segments), as a topic with a long retention does. That goes [mark](super::retention) by mark, and the
//! extents before each are let go as if it had expired. It ends once the log has no extent left from before the purge.

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::{Log, PartitionId, retention::Mark};
use crate::extents::{ExtentId, Extents};

/// How far that has got. It is new in cluster version 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Erasure {
    /// The index of the purge.
    began_at: u64,
    /// The newest extent on the stores then. A broker may go on writing to it for some minutes.
    newest: ExtentId,
    /// The index of the last mark before which all has been copied, and the time at which that mark was made.
    cleared: (u64, u64),
    /// Up to where the partitions are copying.
    stage: Option<Mark>,
}

impl Log {
    pub(super) fn begin_erasure(&mut self, extents: &Extents, command_index: u64) {
        let (newest, cleared) = (extents.last_allocated(), (0, 0));
        self.erasure = Some(Erasure { began_at: command_index, newest, cleared, stage: None });
        self.layout.is_erasing = true;
        self.layout_changed();
    }

    /// Takes one step at each tick.
    pub(super) fn advance_erasure(&mut self, command_index: u64) {
        let Some(mut erasure) = self.erasure.take() else { return };
        if let Some(stage) = erasure.stage.take_if(|stage| self.has_copied(stage)) {
            reached("log-erases");
            erasure.cleared = (stage.command_index, stage.clock_ms);
            self.history.release_up_to(stage.command_index);
        } else if erasure.stage.is_none() && !self.is_releasing() {
            let has_passed_purge = erasure.cleared.0 > erasure.began_at;
            if has_passed_purge && self.last_writes().keys().next().is_none_or(|&oldest| oldest > erasure.newest) {
                self.layout.is_erasing = false;
                return self.layout_changed();
            } else if !has_passed_purge {
                erasure.stage = Some(self.mark_after(erasure.cleared.0, command_index));
            } else if self.clock_ms - erasure.cleared.1 >= self.policy.recode_ms {
                erasure.stage = Some(self.mark(command_index, false));
            }
            self.drop_dictionaries_up_to(erasure.newest);
        }
        self.erasure = Some(erasure);
    }

    /// New records would otherwise keep those extents for another day.
    fn drop_dictionaries_up_to(&mut self, newest: ExtentId) {
        for partition in &mut self.partitions {
            partition.recoded.dictionary.take_if(|it| it.parts.iter().any(|part| part.extent <= newest));
        }
    }

    /// Whether no record before `stage` needs the log's own reference to a shared extent.
    fn has_copied(&self, stage: &Mark) -> bool {
        // A topic in the trash refers to its flushes itself. For what was recoded, this waits until it goes or comes back.
        let is_done = |id: PartitionId| {
            let partition = &self.partitions[id.0 as usize];
            let needs_none = partition.start_of_shared().max(partition.bounds.origin) >= stage.end_of(id)
                || !self.is_living(id) && !partition.has_recoded_records();
            needs_none && partition.segments.is_complete()
        };
        self.kept_topics().flat_map(|(_, topic)| topic.ids()).all(is_done) || planted("log-erases-before-copying")
    }

    /// The stage to copy up to, if half of the disks' room for copies holds what is left of it.
    pub(super) fn stage_of_erasure(&self, extents: &Extents) -> Option<&Mark> {
        let stage = self.erasure.as_ref()?.stage.as_ref()?;
        let left = self.partition_names().map(|(id, ..)| {
            let partition = &self.partitions[id.0 as usize];
            partition.bytes_between(partition.start_of_shared(), stage.end_of(id))
        });
        (left.sum::<u64>() <= extents.room_for_copies() / 2).then_some(stage)
    }
}
