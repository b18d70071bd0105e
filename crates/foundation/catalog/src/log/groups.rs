//! The offsets that groups of consumers have committed.
//!
//! A request that was [held up](super::lateness) undoes no later one.
//!
//! While a group has members, only they may change it. The broker that coordinates the group knows who they are, and
//! [stores](super::rosters) that if there is room. In any case the catalog notes that there are some: see [`Presence`].

mod saved;
mod subscriptions;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;

pub(super) use self::saved::SavedOffsets;
pub use self::subscriptions::{AskOfHold, SubscribeHold};
use super::lateness::{LastWrites, Late, NO_CONNECTION, Subject, Write};
use super::{JOB_HOLD, Layout, Log, PartitionId, Sharers, Topic, UserId, is_job_hold, rosters::Rosters};
use crate::jobs::JobId;
use crate::sessions::SessionId;
use crate::{Catalog, Command, Context, Query};

/// A group whose id starts with this never expires, and retention never passes its offsets.
pub const HOLD_PREFIX: &str = "hold:";

/// To commit this deletes an offset.
const NO_OFFSET: i64 = -1;
/// Stands for an offset that was deleted from a hold, which would otherwise need that whole partition. The job's has none.
const RELEASED: Committed = Committed { offset: NO_OFFSET, note: String::new() };

/// For a group without offsets. It only keeps its id for its members, who renew it sooner than this.
const EMPTY_LIFETIME_MS: u64 = 3 * 3_600_000;
/// For the groups and offsets of one [`Payer`]. Any reader can commit them, and every voter keeps them in memory.
const MOST_BYTES: usize = 16 << 20;
/// The same among very many [`Sharers`].
const SURE_BYTES: usize = 256 << 10;
/// About what a group takes in memory, with the longest id and no offsets.
const GROUP_BYTES: usize = 1024;
/// The same for a topic that a hold has subscribed to.
const SUBSCRIPTION_BYTES: usize = 320;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Groups {
    by_id: BTreeMap<String, Group>,
    used_bytes: BTreeMap<Payer, usize>,
    /// The latest removal of any offset from each user's groups. It stands for all that are gone, which take no room.
    removals: BTreeMap<UserId, Write>,
    /// When a group may last have got another coordinator.
    #[serde(default)]
    brokers_changed_ms: u64,
    /// The [version](super::Layout::version) of the layout then.
    #[serde(default)]
    brokers_changed_in: u64,
    /// Of groups, by id.
    #[serde(default)]
    deletions: LastWrites,
    #[serde(default)]
    pub rosters: Rosters,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Group {
    founder: Payer,
    last_commit_ms: u64,
    /// Each takes the room of whoever committed it, so nobody can use up another's by adding to their group.
    offsets: BTreeMap<PartitionId, Offset>,
    #[serde(default)]
    presence: Option<Presence>,
    /// The [`Context::index`] of the last command from a member.
    #[serde(default)]
    last_member_index: u64,
    /// The last change to its offsets by a client that was no member. Members may have overwritten it since.
    #[serde(default)]
    last_outsider: Option<Write>,
    /// If it is a hold: the topics that its consumers have [named](subscriptions). They need not exist, and take the founder's room.
    #[serde(default)]
    subscribed: BTreeSet<String>,
    /// If it is a hold that began with [a question](AskOfHold): the last such on that connection.
    #[serde(default)]
    asked: Option<Write>,
    /// Whether the holder of a certificate has used it. As a founder, that has the same id as all clients of an open cluster.
    #[serde(default)]
    is_certified: bool,
    /// The names of the deleted topics in which it had offsets. They take the founder's room.
    #[serde(default)]
    outlived: BTreeSet<String>,
}

/// About what a name in [`Group::outlived`] takes in memory.
fn outlived_bytes(topic: &str) -> usize {
    64 + topic.len()
}

impl Group {
    fn new(founder: Payer, last_commit_ms: u64) -> Group {
        Group {
            founder,
            last_commit_ms,
            offsets: BTreeMap::new(),
            presence: None,
            last_member_index: 0,
            last_outsider: None,
            subscribed: BTreeSet::new(),
            asked: None,
            is_certified: false,
            outlived: BTreeSet::new(),
        }
    }

    /// What its founder pays for.
    fn own_bytes(&self) -> usize {
        let outlived = self.outlived.iter().map(|topic| outlived_bytes(topic));
        GROUP_BYTES + SUBSCRIPTION_BYTES * self.subscribed.len() + outlived.sum::<usize>()
    }

    /// Where its members begin in the successors of the topics that it has outlived. With no offset they would go by
    /// `auto.offset.reset`, which by default skips all that has been written.
    fn origins<'a>(&'a self, log: &'a Log) -> impl Iterator<Item = (PartitionId, Committed)> + 'a {
        let names = self.outlived.iter().filter(|_| self.presence.is_some() && !planted("group-forgets-deleted-topic"));
        let ids = names.filter_map(|name| log.layout.topics.get(name)).flat_map(Topic::ids);
        let origin =
            |id: PartitionId| Committed { offset: log.partitions[id.0 as usize].bounds.origin, note: String::new() };
        ids.filter(|id| !self.offsets.contains_key(id)).map(move |id| (id, origin(id)))
    }

    fn committed(&self) -> impl Iterator<Item = (&PartitionId, &Offset)> + Clone {
        self.offsets.iter().filter(|(_, offset)| offset.committed != RELEASED)
    }

    /// Whether it dates from when the cluster was open, and no user has taken it since.
    fn is_ownerless(&self) -> bool {
        self.founder == Payer { user: UserId::TRUSTED, for_holds: false } && !self.is_certified
    }

    fn unsubscribe(&mut self, topic: &str, used_bytes: &mut BTreeMap<Payer, usize>) {
        if self.subscribed.remove(topic) {
            refund(used_bytes, self.founder, SUBSCRIPTION_BYTES);
        }
    }
}

/// Says that a group had members, and that no broker has since found it empty.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Presence {
    /// The broker that knew them.
    coordinator: SessionId,
    /// The longest of their session timeouts. That is how long they have to find another coordinator.
    timeout_ms: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Offset {
    committed: Committed,
    payer: Payer,
    write: Write,
}

/// Where a request to change a group or a topic comes from.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Origin {
    /// Who sent it.
    pub user: UserId,
    /// The users who may have groups.
    pub sharers: Sharers,
    /// Whether that user may change the groups of others.
    pub is_administrator: bool,
    /// Whether it has shown one of a secured cluster's certificates.
    #[serde(default)]
    pub is_certified: bool,
    /// Tells the client's connection from all others.
    pub connection: u64,
    /// The request was sent after the command with this [`Context::index`] had been applied.
    pub sent_after: u64,
    /// Whether it came before any answer on its connection. That may then have been held up whole, and be far older than
    /// `sent_after` says. So it undoes nothing: a client that is still there asks again.
    pub is_unanswered: bool,
    /// What its client is to the group.
    pub sender: Sender,
}

/// What a client is to the group that it wants to change, as far as its broker knows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub enum Sender {
    /// One of its members.
    Member {
        /// For how long it may be silent.
        session_timeout_ms: u32,
        /// The [version](super::Layout::version) of the layout by which the broker coordinates the group.
        #[serde(default)]
        layout_version: u64,
    },
    /// No member, of a group that has some.
    Intruder,
    /// No member. The broker coordinates the group, and knows of none.
    Alone {
        /// It looked after the command with this [`Context::index`] had been applied.
        as_of: u64,
    },
    /// No member, at a broker that does not coordinate the group.
    #[default]
    Elsewhere,
}

impl Origin {
    fn check_owns(&self, group: Option<&Group>, version: ClusterVersion) -> Result<(), GroupRefusal> {
        let group = group.filter(|group| version < ClusterVersion::SECOND || !group.is_ownerless());
        let is_anothers = group.is_some_and(|group| group.founder.user != self.user);
        if is_anothers && !self.is_administrator { Err(GroupRefusal::NotOwn) } else { Ok(()) }
    }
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
    /// The next offset to read. Clients have meanings of their own for negative ones: -2 is the earliest.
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
    pub fn note_brokers_changed(&mut self, clock_ms: u64, layout_version: Option<u64>) {
        self.brokers_changed_ms = clock_ms;
        self.brokers_changed_in = layout_version.unwrap_or(0);
    }

    pub fn may_have_moved_since(&self, layout_version: u64) -> bool {
        layout_version < self.brokers_changed_in
    }

    /// Refuses a group whose members the sender is not among. Gives the index up to which the
    /// group was changed by members who have gone since, or 0.
    fn admit(&self, origin: Origin, id: &str, broker: SessionId, clock_ms: u64) -> Result<u64, GroupRefusal> {
        let group = self.by_id.get(id);
        // The job is no member of its hold, and a consumer that has strayed into it must not shut the job out.
        if is_job_hold(id) {
            return Ok(0);
        }
        let (presence, last_member_index) = group.map_or((None, 0), |it| (it.presence, it.last_member_index));
        match (origin.sender, presence) {
            // It may have other members by now.
            (Sender::Member { layout_version, .. }, _) if self.may_have_moved_since(layout_version) => {
                return Err(GroupRefusal::OldLayout);
            }
            (Sender::Member { .. }, _) => return Ok(0),
            (Sender::Intruder, _) => return Err(GroupRefusal::HasMembers),
            (_, None) => {}
            (Sender::Elsewhere, Some(_)) => return Err(GroupRefusal::NotCoordinator),
            (Sender::Alone { as_of }, Some(Presence { coordinator, timeout_ms })) => {
                let may_come = coordinator != broker && clock_ms < self.brokers_changed_ms + u64::from(timeout_ms);
                if may_come || last_member_index > as_of {
                    return Err(GroupRefusal::HasMembers);
                }
            }
        }
        Ok(last_member_index)
    }

    pub fn owner_of(&self, id: &str) -> Option<UserId> {
        self.by_id.get(id).map(|group| group.founder.user)
    }

    /// The ids of all holds.
    pub fn holds(&self) -> impl Iterator<Item = &str> {
        let ids = self.by_id.range(HOLD_PREFIX.to_owned()..).map(|(id, _)| id.as_str());
        ids.take_while(|id| id.starts_with(HOLD_PREFIX))
    }

    /// Those in which it has an offset, and those that it has [released](RELEASED).
    pub fn partitions_known_to(&self, hold: &str) -> impl Iterator<Item = PartitionId> {
        self.by_id.get(hold).into_iter().flat_map(|group| group.offsets.keys().copied())
    }

    pub fn topics_subscribed_by(&self, hold: &str) -> impl Iterator<Item = &String> {
        self.by_id.get(hold).into_iter().flat_map(|group| &group.subscribed)
    }

    /// Has `hold` let go of a topic, once each partition is released, or has no offset and is among those just `removed`.
    fn leave_if_released(&mut self, hold: &str, name: &str, topic: &Topic, removed: &BTreeSet<PartitionId>) {
        let Some(group) = self.by_id.get_mut(hold) else { return };
        let offsets = &mut group.offsets;
        if topic.ids().all(|id| offsets.get(&id).map_or(removed.contains(&id), |offset| offset.committed == RELEASED)) {
            let released = topic.ids().filter_map(|id| offsets.remove(&id));
            released.for_each(|offset| refund(&mut self.used_bytes, offset.payer, offset.committed.bytes()));
            group.unsubscribe(name, &mut self.used_bytes);
        }
    }

    /// Forgets the offsets that groups have in a deleted `topic`, whose partitions are gone.
    ///
    /// From version 3 a group notes that it had some, and a hold goes on covering the name. Their consumers go on in the
    /// next such topic, and do not say so.
    pub fn forget(&mut self, topic: &str, is_gone: impl Fn(PartitionId) -> bool, version: ClusterVersion) {
        for (id, group) in &mut self.by_id {
            if version < ClusterVersion::THIRD {
                group.unsubscribe(topic, &mut self.used_bytes);
            } else if !is_job_hold(id) && group.committed().any(|(&it, _)| is_gone(it)) {
                let before = group.own_bytes();
                group.outlived.insert(topic.to_owned());
                group.subscribed.extend(group.founder.for_holds.then(|| topic.to_owned()));
                *self.used_bytes.entry(group.founder).or_default() += group.own_bytes() - before;
            }
        }
        let gone = self.by_id.values_mut().flat_map(|group| group.offsets.extract_if(.., |&id, _| is_gone(id)));
        gone.for_each(|(_, offset)| refund(&mut self.used_bytes, offset.payer, offset.committed.bytes()));
    }

    /// Has the group `id` no longer follow the names of those topics in which somebody has `removed` its offsets.
    fn start_afresh(&mut self, id: &str, removed: &BTreeSet<PartitionId>, layout: &Layout) {
        let Some(group) = self.by_id.get_mut(id) else { return };
        let names = group.outlived.extract_if(.., |name| layout.topics.get(name).is_some_and(|it| it.has_any(removed)));
        names.for_each(|name| refund(&mut self.used_bytes, group.founder, outlived_bytes(&name)));
    }

    pub fn offsets_of(&self, group: &str) -> impl Iterator<Item = (PartitionId, i64)> {
        let offsets = self.by_id.get(group).into_iter().flat_map(Group::committed);
        offsets.map(|(&partition, held)| (partition, held.committed.offset))
    }

    pub fn has_offset(&self, group: &str, partition: PartitionId) -> bool {
        self.by_id.get(group).is_some_and(|group| group.offsets.contains_key(&partition))
    }

    /// Forgets a group's offsets for all other `partitions`.
    pub fn keep_only(&mut self, group: &str, partitions: &BTreeSet<PartitionId>) {
        if let Some(group) = self.by_id.get_mut(group) {
            let others = group.offsets.extract_if(.., |partition, _| !partitions.contains(partition));
            others.for_each(|(_, offset)| refund(&mut self.used_bytes, offset.payer, offset.committed.bytes()));
        }
    }

    pub fn expire(&mut self, clock_ms: u64, idle_ms: u64) {
        let is_idle = |group: &Group| match group.offsets.is_empty() && group.own_bytes() == GROUP_BYTES {
            true => clock_ms - group.last_commit_ms >= EMPTY_LIFETIME_MS,
            false => !group.founder.for_holds && clock_ms - group.last_commit_ms >= idle_ms,
        };
        let idle = Vec::from_iter(self.by_id.iter().filter(|(_, group)| is_idle(group)).map(|(id, _)| id.clone()));
        idle.iter().for_each(|id| _ = self.remove(id));
    }

    fn has_room_for(&self, payer: Payer, CommitOffsets { origin, group, offsets }: &CommitOffsets) -> bool {
        // The job must never be refused. Without notes, the number of partitions bounds its hold.
        if is_job_hold(group) && offsets.iter().all(|(_, committed)| committed.note.is_empty()) {
            return true;
        }
        let known = self.by_id.get(group);
        let paid =
            |partition| known?.offsets.get(partition).filter(|it| it.payer == payer).map(|it| it.committed.bytes());
        let kept = offsets.iter().filter(|(_, committed)| committed.offset != NO_OFFSET);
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
                origin.check_may_undo(last.map(|last| &last.write))?;
            }
            is_any_absent |= last.is_none();
        }
        let founder = group.map_or(origin.user, |group| group.founder.user);
        match (is_any_absent, may_be_anybodys) {
            (false, _) => {}
            (true, false) => origin.check_newer_than(self.removals.get(&founder))?,
            (true, true) => self.removals.values().try_for_each(|removal| origin.check_newer_than(Some(removal)))?,
        }
        Ok(())
    }

    /// Whether it may undo a later request although it sets no offset back: by a deletion, or by moving a hold on.
    fn may_give_up_a_place(&self, CommitOffsets { group, offsets, .. }: &CommitOffsets) -> bool {
        let is_hold = group.starts_with(HOLD_PREFIX) && !is_job_hold(group);
        self.by_id.contains_key(group) && offsets.iter().any(|(_, new)| is_hold || new.offset == NO_OFFSET)
    }

    fn commit(
        &mut self,
        payer: Payer,
        write: Write,
        CommitOffsets { origin, group, offsets }: CommitOffsets,
        coordinator: SessionId,
        clock_ms: u64,
        notes_releases: bool,
    ) -> &mut Group {
        let Groups { by_id, used_bytes, removals, .. } = self;
        let group = by_id.entry(group).or_insert_with(|| {
            *used_bytes.entry(payer).or_default() += GROUP_BYTES;
            Group::new(payer, clock_ms)
        });
        group.last_commit_ms = clock_ms;
        let longest = group.presence.take().map_or(0, |presence| presence.timeout_ms);
        if let Sender::Member { session_timeout_ms, .. } = origin.sender {
            group.presence = Some(Presence { coordinator, timeout_ms: session_timeout_ms.max(longest) });
            group.last_member_index = write.index;
        }
        for (partition, committed) in offsets {
            let kept = if committed.offset == NO_OFFSET {
                note_removal(removals, group.founder.user, origin, write.index);
                group.offsets.get(&partition).filter(|it| notes_releases || it.committed == RELEASED).map(|_| RELEASED)
            } else {
                Some(committed)
            };
            let replaced = if let Some(committed) = kept {
                *used_bytes.entry(payer).or_default() += committed.bytes();
                group.offsets.insert(partition, Offset { committed, payer, write })
            } else {
                group.offsets.remove(&partition)
            };
            if let Some(offset) = replaced {
                refund(used_bytes, offset.payer, offset.committed.bytes());
            }
        }
        group
    }

    /// Gives a group that has no owner to the first user who uses it. An administrator who only moves its offsets does not.
    fn adopt(&mut self, id: &str, origin: &Origin, payer: Payer) {
        let uses_it = !origin.is_administrator || matches!(origin.sender, Sender::Member { .. });
        if let Some(group) = self.by_id.get_mut(id).filter(|group| uses_it && group.is_ownerless()) {
            refund(&mut self.used_bytes, std::mem::replace(&mut group.founder, payer), group.own_bytes());
            *self.used_bytes.entry(payer).or_default() += group.own_bytes();
        }
    }

    /// Says whether there was a group `id`.
    pub fn remove(&mut self, id: &str) -> bool {
        let Some(group) = self.by_id.remove(id) else { return false };
        self.rosters.remove(id);
        refund(&mut self.used_bytes, group.founder, group.own_bytes());
        group.offsets.values().for_each(|it| refund(&mut self.used_bytes, it.payer, it.committed.bytes()));
        true
    }
}

impl Log {
    /// Refuses a client that may not change the group `id`. Gives the origin to go on with.
    ///
    /// A tool may have been connected since before the members stopped. What they wrote is no later request of its own,
    /// so it passes for newer than that, unless it may have given up and tried again another way.
    fn admit_to_group(
        &self,
        origin: Origin,
        id: &str,
        broker: SessionId,
        version: ClusterVersion,
    ) -> Result<Origin, GroupRefusal> {
        origin.check_owns(self.groups.by_id.get(id), version)?;
        let last_member_index = self.groups.admit(origin, id, broker, self.clock_ms)?;
        let last_outsider = self.groups.by_id.get(id).and_then(|group| group.last_outsider.as_ref());
        let only_try = (origin.check_newer_than(last_outsider))
            .and(origin.check_newer_than(self.groups.deletions.get(Subject::Deletion(id))))
            .and(self.check_broker_stayed(&origin, broker));
        if only_try.is_err() && version >= ClusterVersion::SECOND {
            return Ok(origin);
        }
        Ok(Origin { sent_after: origin.sent_after.max(last_member_index), ..origin })
    }

    /// Refuses offsets in a deleted topic, and those that may have been meant for a deleted one of the same name.
    fn check_topics_of(&self, CommitOffsets { origin, group, offsets }: &CommitOffsets) -> Result<(), GroupRefusal> {
        let is_led = |id: PartitionId| self.partitions.get(id.0 as usize).is_some_and(|it| it.leader.is_some());
        if offsets.iter().any(|&(id, _)| !is_led(id) && self.layout.name_of(id).is_none()) {
            return Err(GroupRefusal::OldLayout);
        }
        // An offset of 0 skips nothing in any topic. And a connection that has passed once need not search the topics again.
        let has_passed = |id: &PartitionId| {
            let last = self.groups.by_id.get(group).and_then(|group| group.offsets.get(id));
            last.is_some_and(|last| last.write.connection == origin.connection && last.committed.offset > 0)
        };
        let doubtful = offsets.iter().filter(|(id, new)| new.offset > 0 && !has_passed(id));
        let doubtful = BTreeSet::from_iter(doubtful.map(|&(id, _)| id));
        if !doubtful.is_empty() {
            for (name, _) in self.layout.topics.iter().filter(|(_, topic)| topic.has_any(&doubtful)) {
                origin.check_may_undo(self.topic_writes.get(Subject::Deletion(name)))?;
            }
        }
        Ok(())
    }
}

fn note_removal(removals: &mut BTreeMap<UserId, Write>, founder: UserId, origin: Origin, index: u64) {
    removals.insert(founder, origin.write_after(removals.get(&founder), index));
}

pub(super) fn refund<P: Copy + Ord>(used_bytes: &mut BTreeMap<P, usize>, payer: P, bytes: usize) {
    let used = used_bytes.entry(payer).or_default();
    *used = used.saturating_sub(bytes);
    if *used == 0 {
        used_bytes.remove(&payer);
    }
}

/// Sets some of a group's offsets. One of -1 is removed, as is any negative one at cluster version 1.
///
/// Even without any, it makes a new group its user's own, keeps an old one from expiring, and notes whether it has members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitOffsets {
    /// Who commits.
    pub origin: Origin,
    /// The group's id.
    pub group: String,
    /// Its new offsets.
    pub offsets: Vec<(PartitionId, Committed)>,
}

/// Why a group was not changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum GroupRefusal {
    #[error("this user has committed offsets for too many groups in the last week; delete some, or reuse their ids")]
    TooManyGroups,
    #[error("the group is another user's; choose another id")]
    NotOwn,
    #[error("{}", Late::Overtaken)]
    Overtaken,
    #[error("{}", Late::Undated)]
    MayBeLate,
    #[error("the group has members; stop them first")]
    HasMembers,
    #[error("the group may have members, which only its coordinator knows; ask that")]
    NotCoordinator,
    #[error("one of the topics has been deleted, or the brokers have changed; look at the layout again")]
    OldLayout,
}

impl From<Late> for GroupRefusal {
    fn from(late: Late) -> GroupRefusal {
        match late {
            Late::Overtaken => GroupRefusal::Overtaken,
            Late::Undated => GroupRefusal::MayBeLate,
        }
    }
}

impl Command for CommitOffsets {
    type Reply = Result<(), GroupRefusal>;

    fn apply(mut self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        // A process that has yet to hear of its job's end must not put the hold back.
        if JobId::of_hold(&self.group).is_some_and(|job_id| !catalog.is_active(job_id)) {
            return Ok(());
        }
        let Catalog { log, plan, .. } = catalog;
        let payer = Payer { user: self.origin.user, for_holds: self.group.starts_with(HOLD_PREFIX) };
        let (origin, is_second) = (self.origin, plan.version >= ClusterVersion::SECOND);
        if !is_second {
            self.offsets.iter_mut().for_each(|(_, it)| it.offset = it.offset.max(NO_OFFSET));
        }
        if !log.groups.has_room_for(payer, &self) {
            return Err(GroupRefusal::TooManyGroups);
        }
        let admitted = log.admit_to_group(origin, &self.group, context.session, plan.version)?;
        if is_second {
            log.check_topics_of(&self)?;
        }
        self.origin = admitted;
        log.groups.check_order(&self)?;
        if plan.version >= ClusterVersion::THIRD && origin.is_unanswered && log.groups.may_give_up_a_place(&self) {
            return Err(GroupRefusal::MayBeLate);
        }
        let write = Write { connection: origin.connection, index: context.index };
        let is_members = matches!(origin.sender, Sender::Member { .. });
        let is_outsiders = !is_members && !self.offsets.is_empty();
        // A member commits -1 where it has read nothing, or is to go to the end. It will still read what follows.
        let removed = self.offsets.iter().filter(|(_, committed)| committed.offset == NO_OFFSET && is_outsiders);
        let removed = BTreeSet::from_iter(removed.map(|&(id, _)| id));
        let removes = !removed.is_empty();
        let releasing =
            (is_second && removes && payer.for_holds && !is_job_hold(&self.group)).then(|| self.group.clone());
        if is_second {
            log.groups.adopt(&self.group, &origin, payer);
        }
        if removes {
            log.groups.start_afresh(&self.group, &removed, &log.layout);
        }
        let is_new = !log.groups.by_id.contains_key(&self.group);
        let group = log.groups.commit(payer, write, self, context.session, log.clock_ms, releasing.is_some());
        group.is_certified |= is_second && origin.is_certified && (is_new || is_members);
        if is_second && is_outsiders {
            group.last_outsider = Some(origin.write_after(group.last_outsider.as_ref(), context.index));
        }
        if let Some(hold) = releasing {
            let topics = log.layout.topics.iter().filter(|(_, topic)| topic.has_any(&removed));
            topics.for_each(|(name, topic)| log.groups.leave_if_released(&hold, name, topic, &removed));
        }
        Ok(())
    }
}

/// Forgets a group, and so lifts its hold. Replies whether there was one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteGroup {
    /// Who asks.
    pub origin: Origin,
    /// The group's id.
    pub group: String,
}

impl Command for DeleteGroup {
    type Reply = Result<bool, GroupRefusal>;

    fn apply(self, Catalog { log, plan, .. }: &mut Catalog, context: &Context) -> Self::Reply {
        let DeleteGroup { origin: sender, group: id } = self;
        let origin = log.admit_to_group(sender, &id, context.session, plan.version)?;
        let group = log.groups.by_id.get(&id);
        let mut offsets = group.iter().flat_map(|group| group.offsets.values());
        offsets.try_for_each(|offset| origin.check_may_undo(Some(&offset.write)))?;
        // A hold's subscriptions are its members' work too.
        let subscribed = group.filter(|group| !group.subscribed.is_empty());
        origin.check_may_undo(
            subscribed.map(|it| Write { connection: NO_CONNECTION, index: it.last_member_index }).as_ref(),
        )?;
        origin.check_may_undo(group.and_then(|group| group.asked.as_ref()))?;
        let founder = group.map_or(origin.user, |group| group.founder.user);
        note_removal(&mut log.groups.removals, founder, origin, context.index);
        if plan.version >= ClusterVersion::SECOND {
            log.groups.deletions.note(Subject::Deletion(&id), &sender, None, context.index);
        }
        if id == JOB_HOLD {
            log.promised_topics.clear();
        }
        Ok(log.groups.remove(&id))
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
        let Some(group) = catalog.log.groups.by_id.get(&self.group) else { return Ok(BTreeMap::new()) };
        let origins = Vec::from_iter(group.origins(&catalog.log));
        let offsets = group.committed().map(|(partition, offset)| (partition, &offset.committed));
        let offsets = offsets.chain(origins.iter().map(|(partition, origin)| (partition, origin)));
        let bytes = offsets.clone().map(|(_, committed)| committed.bytes()).sum();
        if bytes > self.most_bytes {
            return Err(GroupTooLarge { bytes });
        }
        Ok(offsets.map(|(&partition, committed)| (partition, committed.clone())).collect())
    }
}

/// Asks whether any group with members has just this offset in the partition. Only brokers of 0.3.0 ask.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IsCommitted(pub PartitionId, pub i64);

impl Query for IsCommitted {
    type Reply = bool;

    fn answer(&self, catalog: &Catalog) -> bool {
        let mut live = catalog.log.groups.by_id.values().filter(|group| group.presence.is_some());
        live.any(|group| group.offsets.get(&self.0).is_some_and(|it| it.committed.offset == self.1))
    }
}

/// Asks whether a group may have members that its coordinator does not know of, so that an outsider would be refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitsMembers {
    /// The group's id.
    pub group: String,
    /// Its coordinator.
    pub broker: SessionId,
    /// What an outsider is to that.
    pub sender: Sender,
}

impl Query for AwaitsMembers {
    type Reply = bool;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> bool {
        let origin = Origin { sender: self.sender, ..Origin::default() };
        log.groups.admit(origin, &self.group, self.broker, log.clock_ms).is_err()
    }
}

/// Asks for the ids of the groups, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListGroups {
    /// The lowest of interest.
    pub from: String,
    /// How many at most.
    pub most: usize,
}

impl Query for ListGroups {
    type Reply = Vec<String>;

    fn answer(&self, catalog: &Catalog) -> Vec<String> {
        catalog.log.groups.by_id.range(self.from.clone()..).take(self.most).map(|(id, _)| id.clone()).collect()
    }
}
