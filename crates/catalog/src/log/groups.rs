//! The offsets that groups of consumers have committed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{JOB_HOLD, PartitionId, UserId};
use crate::{Catalog, Command, Context, Query};

/// A group whose id starts with this never expires, and retention never passes its offsets.
pub const HOLD_PREFIX: &str = "hold:";

const IDLE_LIFETIME_MS: u64 = 7 * 86_400_000;
/// For the groups and offsets of one [`Payer`]. Any reader can commit them, and every voter keeps them in memory.
const MOST_BYTES: usize = 16 << 20;
/// About what a group takes in memory, with the longest id and no offsets.
const GROUP_BYTES: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Groups {
    by_id: BTreeMap<String, Group>,
    used_bytes: BTreeMap<Payer, usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Group {
    founder: Payer,
    last_commit_ms: u64,
    /// Each takes the room of whoever committed it, so nobody can use up another's by adding to their group.
    offsets: BTreeMap<PartitionId, (Payer, Committed)>,
}

/// Holds have room apart from other groups, so that a flood of consumers cannot keep an administrator from making one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Payer {
    user: UserId,
    for_holds: bool,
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
    pub fn bytes(&self) -> usize {
        64 + self.note.len()
    }
}

impl Groups {
    /// Whether a hold is in the way of making `starts` the partitions' oldest offsets.
    pub fn hold_back(&self, starts: &[i64]) -> bool {
        let holds = self.by_id.range(HOLD_PREFIX.to_owned()..).take_while(|(id, _)| id.starts_with(HOLD_PREFIX));
        let mut offsets = holds.flat_map(|(_, group)| &group.offsets);
        offsets.any(|(partition, (_, held))| starts.get(partition.0 as usize).is_some_and(|&start| held.offset < start))
    }

    pub fn has_offset(&self, group: &str, partition: PartitionId) -> bool {
        self.by_id.get(group).is_some_and(|group| group.offsets.contains_key(&partition))
    }

    /// Forgets a group's offsets for all other `partitions`.
    pub fn keep_only(&mut self, group: &str, partitions: &BTreeSet<PartitionId>) {
        if let Some(group) = self.by_id.get_mut(group) {
            let others = group.offsets.extract_if(.., |partition, _| !partitions.contains(partition));
            others.for_each(|(_, (by, committed))| refund(&mut self.used_bytes, by, committed.bytes()));
        }
    }

    pub fn expire(&mut self, clock_ms: u64) {
        let is_idle = |group: &Group| !group.founder.for_holds && clock_ms - group.last_commit_ms >= IDLE_LIFETIME_MS;
        let idle = Vec::from_iter(self.by_id.iter().filter(|(_, group)| is_idle(group)).map(|(id, _)| id.clone()));
        idle.iter().for_each(|id| _ = self.remove(id));
    }

    fn has_room_for(&self, payer: Payer, CommitOffsets { group, offsets, .. }: &CommitOffsets) -> bool {
        // The job must never be refused. Without notes, the number of partitions bounds its hold.
        if group == JOB_HOLD && offsets.iter().all(|(_, committed)| committed.note.is_empty()) {
            return true;
        }
        let known = self.by_id.get(group);
        let paid = |partition| known?.offsets.get(partition).filter(|(by, _)| *by == payer).map(|(_, it)| it.bytes());
        let kept = offsets.iter().filter(|(_, committed)| committed.offset >= 0);
        let added = kept.map(|(partition, after)| after.bytes().saturating_sub(paid(partition).unwrap_or(0)));
        let growth = added.sum::<usize>() + if known.is_some() { 0 } else { GROUP_BYTES };
        growth == 0 || self.used_bytes.get(&payer).unwrap_or(&0) + growth <= MOST_BYTES
    }

    fn commit(&mut self, payer: Payer, CommitOffsets { group, offsets, .. }: CommitOffsets, clock_ms: u64) {
        let Groups { by_id, used_bytes } = self;
        let group = by_id.entry(group).or_insert_with(|| {
            *used_bytes.entry(payer).or_default() += GROUP_BYTES;
            Group { founder: payer, last_commit_ms: clock_ms, offsets: BTreeMap::new() }
        });
        group.last_commit_ms = clock_ms;
        for (partition, committed) in offsets {
            let replaced = if committed.offset < 0 {
                group.offsets.remove(&partition)
            } else {
                *used_bytes.entry(payer).or_default() += committed.bytes();
                group.offsets.insert(partition, (payer, committed))
            };
            if let Some((by, committed)) = replaced {
                refund(used_bytes, by, committed.bytes());
            }
        }
    }

    /// Says whether there was a group `id`.
    fn remove(&mut self, id: &str) -> bool {
        let Some(group) = self.by_id.remove(id) else { return false };
        refund(&mut self.used_bytes, group.founder, GROUP_BYTES);
        group.offsets.values().for_each(|(by, committed)| refund(&mut self.used_bytes, *by, committed.bytes()));
        true
    }
}

fn refund(used_bytes: &mut BTreeMap<Payer, usize>, payer: Payer, bytes: usize) {
    let used = used_bytes.entry(payer).or_default();
    *used = used.saturating_sub(bytes);
    if *used == 0 {
        used_bytes.remove(&payer);
    }
}

/// Sets some of a group's offsets. A negative one is removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitOffsets {
    /// Who commits.
    pub user: UserId,
    /// The group's id.
    pub group: String,
    /// Its new offsets.
    pub offsets: Vec<(PartitionId, Committed)>,
}

/// The user has no room for another group, or for more offsets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("this user has committed offsets for too many groups in the last week; delete some, or reuse their ids")]
pub struct TooManyGroups;

impl Command for CommitOffsets {
    type Reply = Result<(), TooManyGroups>;

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) -> Self::Reply {
        let payer = Payer { user: self.user, for_holds: self.group.starts_with(HOLD_PREFIX) };
        if !log.groups.has_room_for(payer, &self) {
            return Err(TooManyGroups);
        }
        log.groups.commit(payer, self, log.clock_ms);
        Ok(())
    }
}

/// Forgets the group with this id, and so lifts its hold. Replies whether there was one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteGroup(pub String);

impl Command for DeleteGroup {
    type Reply = bool;

    fn apply(self, catalog: &mut Catalog, _: &Context) -> bool {
        if self.0 == JOB_HOLD {
            catalog.log.promised_topics.clear();
        }
        catalog.log.groups.remove(&self.0)
    }
}

/// Asks for all offsets of a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommittedOffsets {
    /// Its id.
    pub group: String,
    /// The most that they may [take](Committed::bytes) together.
    pub most_bytes: usize,
}

/// A group's offsets take more than was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupTooLarge {
    /// What they take.
    pub bytes: usize,
}

impl Query for CommittedOffsets {
    type Reply = Result<BTreeMap<PartitionId, Committed>, GroupTooLarge>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        let offsets = catalog.log.groups.by_id.get(&self.group).into_iter().flat_map(|group| &group.offsets);
        let bytes = offsets.clone().map(|(_, (_, committed))| committed.bytes()).sum();
        if bytes > self.most_bytes {
            return Err(GroupTooLarge { bytes });
        }
        Ok(offsets.map(|(&partition, (_, committed))| (partition, committed.clone())).collect())
    }
}
