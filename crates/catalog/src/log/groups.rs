//! The offsets that groups of consumers have committed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::PartitionId;
use crate::{Catalog, Command, Context, Query};

/// A group whose id starts with this never expires, and retention never passes its offsets.
pub const HOLD_PREFIX: &str = "hold:";

const IDLE_LIFETIME_MS: u64 = 7 * 86_400_000;
const MOST_GROUPS: usize = 10_000;
/// For all offsets and their notes. Any reader can commit them, and every voter keeps them in memory.
const MOST_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Groups(BTreeMap<String, Group>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Group {
    last_commit_ms: u64,
    offsets: BTreeMap<PartitionId, Committed>,
}

/// How far a group has read one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// The next offset to read.
    pub offset: i64,
    /// Whatever the consumer wanted kept with it.
    pub note: String,
}

impl Committed {
    /// About what it takes in memory.
    fn bytes(&self) -> usize {
        32 + self.note.len()
    }
}

impl Groups {
    /// Whether a hold is in the way of making `starts` the partitions' oldest offsets.
    pub fn hold_back(&self, starts: &[i64]) -> bool {
        let holds = self.0.range(HOLD_PREFIX.to_owned()..).take_while(|(id, _)| id.starts_with(HOLD_PREFIX));
        let mut offsets = holds.flat_map(|(_, group)| &group.offsets);
        offsets.any(|(partition, held)| starts.get(partition.0 as usize).is_some_and(|&start| held.offset < start))
    }

    /// Forgets a group's offsets for all other `partitions`.
    pub fn keep_only(&mut self, group: &str, partitions: &BTreeSet<PartitionId>) {
        if let Some(group) = self.0.get_mut(group) {
            group.offsets.retain(|partition, _| partitions.contains(partition));
        }
    }

    pub fn expire(&mut self, clock_ms: u64) {
        self.0.retain(|id, group| id.starts_with(HOLD_PREFIX) || clock_ms - group.last_commit_ms < IDLE_LIFETIME_MS);
    }

    /// Holds have room of their own, so that a flood of consumers cannot stop a job.
    fn have_room_for(&self, CommitOffsets { group, offsets }: &CommitOffsets) -> bool {
        let known = self.0.get(group);
        if group.starts_with(HOLD_PREFIX) {
            return known.is_some() || self.0.len() < 2 * MOST_GROUPS;
        }
        let before = |partition| known.and_then(|group| group.offsets.get(partition)).map_or(0, Committed::bytes);
        let kept = offsets.iter().filter(|(_, committed)| committed.offset >= 0);
        let growth: usize = kept.map(|(partition, after)| after.bytes().saturating_sub(before(partition))).sum();
        let used = || self.0.values().flat_map(|group| group.offsets.values()).map(Committed::bytes).sum::<usize>();
        (known.is_some() || self.0.len() < MOST_GROUPS) && (growth == 0 || used() + growth <= MOST_BYTES)
    }
}

/// Sets some of a group's offsets. A negative one is removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitOffsets {
    /// The group's id.
    pub group: String,
    /// Its new offsets.
    pub offsets: Vec<(PartitionId, Committed)>,
}

/// There is no room for another group, or for more offsets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("too many groups have committed offsets in the last week; delete some, or reuse their ids")]
pub struct TooManyGroups;

impl Command for CommitOffsets {
    type Reply = Result<(), TooManyGroups>;

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) -> Self::Reply {
        if !log.groups.have_room_for(&self) {
            return Err(TooManyGroups);
        }
        let group = log.groups.0.entry(self.group).or_default();
        group.last_commit_ms = log.clock_ms;
        group.offsets.extend(self.offsets);
        group.offsets.retain(|_, committed| committed.offset >= 0);
        Ok(())
    }
}

/// Forgets the group with this id, and so lifts its hold. Replies whether there was one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteGroup(pub String);

impl Command for DeleteGroup {
    type Reply = bool;

    fn apply(self, catalog: &mut Catalog, _: &Context) -> bool {
        catalog.log.groups.0.remove(&self.0).is_some()
    }
}

/// Asks for all offsets of the group with this id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommittedOffsets(pub String);

impl Query for CommittedOffsets {
    type Reply = BTreeMap<PartitionId, Committed>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        catalog.log.groups.0.get(&self.0).map(|group| group.offsets.clone()).unwrap_or_default()
    }
}
