//! The offsets that groups had in a topic which is in the [trash](crate::log::trash).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{GROUP_BYTES, Group, Groups, refund};
use crate::log::{Topic, is_job_hold};

/// Each group that had any, with no other offsets, and without its members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::log) struct SavedOffsets(BTreeMap<String, Group>);

impl Groups {
    pub(in crate::log) fn save(&self, topic: &Topic) -> SavedOffsets {
        let ids = Vec::from_iter(topic.ids());
        let saved = self.by_id.iter().filter(|(id, _)| !is_job_hold(id)).filter_map(|(id, group)| {
            let own = group.committed().filter(|(partition, _)| ids.binary_search(partition).is_ok());
            let offsets = BTreeMap::from_iter(own.map(|(&partition, offset)| (partition, offset.clone())));
            let blank = Group { is_certified: group.is_certified, ..Group::new(group.founder, group.last_commit_ms) };
            (!offsets.is_empty()).then(|| (id.clone(), Group { offsets, ..blank }))
        });
        SavedOffsets(saved.collect())
    }

    /// A group that has no other offsets is soon forgotten, so it comes back too. A hold is only ever deleted on purpose.
    pub(in crate::log) fn put_back(&mut self, SavedOffsets(saved): SavedOffsets, clock_ms: u64) {
        let Groups { by_id, used_bytes, .. } = self;
        for (id, mut saved) in saved {
            let offsets = std::mem::take(&mut saved.offsets);
            if saved.founder.for_holds && !by_id.contains_key(&id) {
                continue;
            }
            let group = by_id.entry(id).or_insert_with(|| {
                *used_bytes.entry(saved.founder).or_default() += GROUP_BYTES;
                saved
            });
            group.last_commit_ms = clock_ms;
            for (partition, offset) in offsets {
                *used_bytes.entry(offset.payer).or_default() += offset.committed.bytes();
                // A commit that was under way at the deletion may have come since.
                if let Some(late) = group.offsets.insert(partition, offset) {
                    refund(used_bytes, late.payer, late.committed.bytes());
                }
            }
        }
    }
}
