use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{JOB_HOLD, PartitionId, Sharers, UserId};
use crate::catalog::{Catalog, Command, Context};

pub const HOLD_PREFIX: &str = "hold:";

const EMPTY_LIFETIME_MS: u64 = 3 * 3_600_000;
const NO_CONNECTION: u64 = u64::MAX;
const MOST_BYTES: usize = 16 << 20;
const SURE_BYTES: usize = 256 << 10;
const GROUP_BYTES: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Groups {
    pub by_id: BTreeMap<String, Group>,
    pub used_bytes: BTreeMap<Payer, usize>,
    pub removals: BTreeMap<UserId, Write>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub founder: Payer,
    pub last_commit_ms: u64,
    pub offsets: BTreeMap<PartitionId, Offset>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offset {
    pub committed: Committed,
    pub payer: Payer,
    pub write: Write,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Write {
    pub connection: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Origin {
    pub user: UserId,
    pub sharers: Sharers,
    pub is_administrator: bool,
    pub connection: u64,
    pub sent_after: u64,
    pub is_unanswered: bool,
}

impl Origin {
    fn check_newer_than(&self, last: Option<&Write>) -> Result<(), GroupRefusal> {
        let may_be_older = last.is_some_and(|last| last.connection != self.connection && last.index > self.sent_after);
        if may_be_older { Err(GroupRefusal::Overtaken) } else { Ok(()) }
    }

    fn check_may_set_back(&self) -> Result<(), GroupRefusal> {
        if self.is_unanswered { Err(GroupRefusal::MayBeLate) } else { Ok(()) }
    }

    fn check_owns(&self, group: Option<&Group>) -> Result<(), GroupRefusal> {
        let is_anothers = group.is_some_and(|group| group.founder.user != self.user);
        if is_anothers && !self.is_administrator { Err(GroupRefusal::NotOwn) } else { Ok(()) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Payer {
    pub user: UserId,
    pub for_holds: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    pub offset: i64,
    pub note: String,
}

impl Committed {
    pub fn bytes(&self) -> usize {
        64 + self.note.len()
    }
}

impl Groups {
    pub fn hold_back(&self, starts: &[i64]) -> bool {
        let holds = self.by_id.range(HOLD_PREFIX.to_owned()..).take_while(|(id, _)| id.starts_with(HOLD_PREFIX));
        let mut offsets = holds.flat_map(|(_, group)| &group.offsets);
        let is_passed = |partition: &PartitionId, held| starts.get(partition.0 as usize).is_some_and(|&it| held < it);
        offsets.any(|(partition, held)| is_passed(partition, held.committed.offset))
    }

    pub fn has_offset(&self, group: &str, partition: PartitionId) -> bool {
        self.by_id.get(group).is_some_and(|group| group.offsets.contains_key(&partition))
    }

    pub fn keep_only(&mut self, group: &str, partitions: &BTreeSet<PartitionId>) {
        if let Some(group) = self.by_id.get_mut(group) {
            let others = group.offsets.extract_if(.., |partition, _| !partitions.contains(partition));
            others.for_each(|(_, offset)| refund(&mut self.used_bytes, offset.payer, offset.committed.bytes()));
        }
    }

    pub fn expire(&mut self, clock_ms: u64, idle_ms: u64) {
        let is_idle = |group: &Group| match group.offsets.is_empty() {
            true => clock_ms - group.last_commit_ms >= EMPTY_LIFETIME_MS,
            false => !group.founder.for_holds && clock_ms - group.last_commit_ms >= idle_ms,
        };
        let idle = Vec::from_iter(self.by_id.iter().filter(|(_, group)| is_idle(group)).map(|(id, _)| id.clone()));
        idle.iter().for_each(|id| _ = self.remove(id));
    }

    fn has_room_for(&self, payer: Payer, CommitOffsets { origin, group, offsets }: &CommitOffsets) -> bool {
        // The job must never be refused. Without notes, the number of partitions bounds its hold.
        if group == JOB_HOLD && offsets.iter().all(|(_, committed)| committed.note.is_empty()) {
            return true;
        }
        let known = self.by_id.get(group);
        let paid =
            |partition| known?.offsets.get(partition).filter(|it| it.payer == payer).map(|it| it.committed.bytes());
        let kept = offsets.iter().filter(|(_, committed)| committed.offset >= 0);
        let added = kept.map(|(partition, after)| after.bytes().saturating_sub(paid(partition).unwrap_or(0)));
        let growth = added.sum::<usize>() + if known.is_some() { 0 } else { GROUP_BYTES };
        // Only administrators make holds, so the number of readers is nothing to them.
        let share = if payer.for_holds { MOST_BYTES } else { origin.sharers.share(MOST_BYTES, SURE_BYTES) };
        growth == 0 || self.used_bytes.get(&payer).unwrap_or(&0) + growth <= share
    }

    fn check_order(&self, CommitOffsets { origin, group, offsets }: &CommitOffsets) -> Result<(), GroupRefusal> {
        // An administrator's commit may be for a group that was anybody's. Only administrators have holds, and no reader
        // is to keep the job's from growing.
        let may_be_anybodys = origin.is_administrator && !group.starts_with(HOLD_PREFIX);
        let group = self.by_id.get(group);
        let mut is_any_absent = false;
        for (partition, new) in offsets {
            let last = group.and_then(|group| group.offsets.get(partition));
            origin.check_newer_than(last.map(|last| &last.write))?;
            if last.is_some_and(|last| new.offset < last.committed.offset) {
                origin.check_may_set_back()?;
            }
            is_any_absent |= last.is_none();
        }
        let founder = group.map_or(origin.user, |group| group.founder.user);
        match (is_any_absent, may_be_anybodys) {
            (false, _) => Ok(()),
            (true, false) => origin.check_newer_than(self.removals.get(&founder)),
            (true, true) => self.removals.values().try_for_each(|removal| origin.check_newer_than(Some(removal))),
        }
    }

    fn commit(
        &mut self,
        payer: Payer,
        write: Write,
        CommitOffsets { origin, group, offsets }: CommitOffsets,
        clock_ms: u64,
    ) {
        let Groups { by_id, used_bytes, removals } = self;
        let group = by_id.entry(group).or_insert_with(|| {
            *used_bytes.entry(payer).or_default() += GROUP_BYTES;
            Group { founder: payer, last_commit_ms: clock_ms, offsets: BTreeMap::new() }
        });
        group.last_commit_ms = clock_ms;
        for (partition, committed) in offsets {
            let replaced = if committed.offset < 0 {
                note_removal(removals, group.founder.user, origin, write.index);
                group.offsets.remove(&partition)
            } else {
                *used_bytes.entry(payer).or_default() += committed.bytes();
                group.offsets.insert(partition, Offset { committed, payer, write })
            };
            if let Some(offset) = replaced {
                refund(used_bytes, offset.payer, offset.committed.bytes());
            }
        }
    }

    fn remove(&mut self, id: &str) -> bool {
        let Some(group) = self.by_id.remove(id) else { return false };
        refund(&mut self.used_bytes, group.founder, GROUP_BYTES);
        group.offsets.values().for_each(|it| refund(&mut self.used_bytes, it.payer, it.committed.bytes()));
        true
    }
}

fn note_removal(removals: &mut BTreeMap<UserId, Write>, founder: UserId, origin: Origin, index: u64) {
    let has_seen_all = origin.check_newer_than(removals.get(&founder)).is_ok();
    removals.insert(founder, Write { connection: if has_seen_all { origin.connection } else { NO_CONNECTION }, index });
}

fn refund(used_bytes: &mut BTreeMap<Payer, usize>, payer: Payer, bytes: usize) {
    let used = used_bytes.entry(payer).or_default();
    *used = used.saturating_sub(bytes);
    if *used == 0 {
        used_bytes.remove(&payer);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitOffsets {
    pub origin: Origin,
    pub group: String,
    pub offsets: Vec<(PartitionId, Committed)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum GroupRefusal {
    #[error("this user has committed offsets for too many groups in the last week; delete some, or reuse their ids")]
    TooManyGroups,
    #[error("the group is another user's; choose another id")]
    NotOwn,
    #[error("the request may be older than a change that was made since; send it again on a new connection")]
    Overtaken,
    #[error("the request may have been held up along with its connection; send it again on that")]
    MayBeLate,
}

impl Command for CommitOffsets {
    type Reply = Result<(), GroupRefusal>;

    fn apply(self, Catalog { log, .. }: &mut Catalog, context: &Context) -> Self::Reply {
        let payer = Payer { user: self.origin.user, for_holds: self.group.starts_with(HOLD_PREFIX) };
        if !log.groups.has_room_for(payer, &self) {
            return Err(GroupRefusal::TooManyGroups);
        }
        self.origin.check_owns(log.groups.by_id.get(&self.group))?;
        log.groups.check_order(&self)?;
        let write = Write { connection: self.origin.connection, index: context.index };
        log.groups.commit(payer, write, self, log.clock_ms);
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteGroup {
    pub origin: Origin,
    pub group: String,
}

impl Command for DeleteGroup {
    type Reply = Result<bool, GroupRefusal>;

    fn apply(self, Catalog { log, .. }: &mut Catalog, context: &Context) -> Self::Reply {
        let DeleteGroup { origin, group: id } = self;
        let group = log.groups.by_id.get(&id);
        origin.check_owns(group)?;
        let mut offsets = group.iter().flat_map(|group| group.offsets.values());
        offsets.try_for_each(|offset| origin.check_newer_than(Some(&offset.write)).and(origin.check_may_set_back()))?;
        let founder = group.map_or(origin.user, |group| group.founder.user);
        note_removal(&mut log.groups.removals, founder, origin, context.index);
        if id == JOB_HOLD {
            log.promised_topics.clear();
        }
        Ok(log.groups.remove(&id))
    }
}
