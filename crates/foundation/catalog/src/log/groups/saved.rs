//! The offsets that groups had in a topic which is in the [trash](crate::log::trash).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::{Committed, GROUP_BYTES, Group, Groups, RELEASED, refund};
use crate::log::{PartitionId, Topic, is_job_hold};

/// Each group that had any, with no other offsets, and without its members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::log) struct SavedOffsets(BTreeMap<String, Group>);

impl Groups {
    pub(in crate::log) fn save(&self, topic: &Topic, version: ClusterVersion) -> SavedOffsets {
        let (ids, keeps_releases) = (Vec::from_iter(topic.ids()), version >= ClusterVersion::FOURTH);
        let saved = self.by_id.iter().filter(|(id, _)| !is_job_hold(id)).filter_map(|(id, group)| {
            let own = group.offsets.iter().filter(|(partition, _)| ids.binary_search(partition).is_ok());
            let own = own.filter(|(_, offset)| keeps_releases || offset.committed != RELEASED);
            let offsets = BTreeMap::from_iter(own.map(|(&partition, offset)| (partition, offset.clone())));
            let blank = Group { is_certified: group.is_certified, ..Group::new(group.founder, group.last_commit_ms) };
            (!offsets.is_empty()).then(|| (id.clone(), Group { offsets, ..blank }))
        });
        SavedOffsets(saved.collect())
    }

    /// A group that has no other offsets is soon forgotten, so it comes back too. A hold is only ever deleted on purpose.
    fn comes_back(&self, id: &str, saved: &Group) -> bool {
        !saved.founder.for_holds || self.by_id.contains_key(id)
    }

    /// The offsets that the group `id` would get back.
    pub(in crate::log) fn saved_for<'a>(
        &self,
        id: &str,
        SavedOffsets(saved): &'a SavedOffsets,
    ) -> impl Iterator<Item = (PartitionId, &'a Committed)> + use<'a> {
        let offsets = saved.get(id).filter(|saved| self.comes_back(id, saved)).into_iter().flat_map(Group::committed);
        offsets.map(|(&partition, offset)| (partition, &offset.committed))
    }

    pub(in crate::log) fn put_back(&mut self, SavedOffsets(mut saved): SavedOffsets, clock_ms: u64) {
        saved.retain(|id, saved| self.comes_back(id, saved));
        let Groups { by_id, used_bytes, .. } = self;
        for (id, mut saved) in saved {
            let offsets = std::mem::take(&mut saved.offsets);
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
