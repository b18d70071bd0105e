//! The membership of one consumer group, under Kafka's classic protocol. No I/O.
//!
//! It lives in the coordinating broker's memory. The catalog has its offsets, and a [roster] from which the next
//! coordinator carries on: see [`handover`].

pub(crate) mod handover;
mod roster;

use std::collections::{BTreeMap, BTreeSet};
use std::{rc::Rc, time::Duration};

use bytes::Bytes;
use tokio::sync::Notify;
use weir_catalog::log::{Applicant, Layout, Sharers, UserId};
use weir_kafka::ErrorCode;
use weir_runtime::Moment;

use crate::consumer_protocol::{self, Subscription};

/// How long a new group waits for more members, as in Apache Kafka.
const FIRST_WAIT: Duration = Duration::from_secs(3);
pub(crate) const MOST_MEMBERS: usize = 1000;
/// What a member takes besides its subscriptions, even if it has a group to itself.
const MEMBER_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Group {
    generation: i32,
    phase: Phase,
    /// The way of sharing partitions that this generation has agreed on, and the member that shares them.
    protocol: String,
    leader: String,
    members: BTreeMap<String, Member>,
    /// Tells members that wait for others to look again.
    pub news: Rc<Notify>,
    /// How far the catalog had got before any member learned of this generation.
    pub welcomed_after: u64,
    /// When the catalog was last told that the group has members.
    pub renewed_at: Moment,
    /// Whether it is a hold whose members joined before the catalog could note their topics.
    pub has_unnoted_topics: bool,
    /// Counts the changes to its roster. No member is told of one before it is stored.
    pub revision: u64,
    pub stored_revision: u64,
    /// The users who could have groups when a member last joined.
    pub sharers: Sharers,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    /// Waits for every member to join again.
    Joining { earliest_end: Moment, latest_end: Moment },
    /// Waits for the leader to share out the partitions.
    Assigning { latest_end: Moment },
    #[default]
    Stable,
}

struct Member {
    applicant: Applicant,
    last_heard: Moment,
    is_joining: bool,
    /// Whether it has ever been welcomed.
    knows_its_id: bool,
    welcome: Option<Welcome>,
    assignment: Bytes,
    /// The size of all members' assignments, if this one made them.
    assigned_bytes: usize,
}

/// The end of a round of joining, for one member.
pub(crate) struct Welcome {
    pub generation: i32,
    pub protocol: String,
    pub leader: String,
    /// Every member's subscription, for the leader alone.
    pub subscribers: Vec<Subscriber>,
}

/// What the leader learns of a member.
pub(crate) struct Subscriber {
    pub id: String,
    pub instance: Option<String>,
    pub subscription: Bytes,
}

impl Group {
    pub const EMPTY: &str = "Empty";
    pub const JOINING: &str = "PreparingRebalance";

    /// Kafka's name for what it is doing.
    pub fn state(&self) -> &'static str {
        match self.phase {
            _ if self.is_empty() => Group::EMPTY,
            Phase::Joining { .. } => Group::JOINING,
            Phase::Assigning { .. } => "CompletingRebalance",
            Phase::Stable => "Stable",
        }
    }

    pub fn protocol_type(&self) -> Option<&str> {
        self.members.values().next().map(|member| member.applicant.protocol_type.as_str())
    }

    pub fn protocol(&self) -> &str {
        &self.protocol
    }

    /// Each with its client's id and its assignment.
    pub fn members(&self) -> impl Iterator<Item = (Subscriber, &str, Bytes)> {
        self.members.iter().map(|(id, Member { applicant, assignment, .. })| {
            let subscription = applicant.subscription(&self.protocol).cloned().unwrap_or_default();
            let subscriber = Subscriber { id: id.clone(), instance: applicant.instance.clone(), subscription };
            (subscriber, applicant.client_id.as_str(), assignment.clone())
        })
    }

    /// The id that the static member `instance` has now.
    pub fn id_of(&self, instance: &str) -> Option<&str> {
        let found = self.members.iter().find(|(_, member)| member.applicant.instance.as_deref() == Some(instance));
        found.map(|(id, _)| id.as_str())
    }

    /// Refuses a static member whose name a later one has taken, so that the two do not push each other out for ever.
    ///
    /// A request without an id is not from such a one. librdkafka sends those once it has given up its session.
    pub fn check_not_fenced(&self, id: &str, instance: Option<&str>) -> Result<(), ErrorCode> {
        let is_fenced = !id.is_empty() && !self.has_member(id) && instance.and_then(|it| self.id_of(it)).is_some();
        if is_fenced { Err(ErrorCode::FencedInstanceId) } else { Ok(()) }
    }

    /// Whether it is the group that had these `news`, and has not been forgotten and loaded again since.
    pub fn is_same_as(&self, news: &Rc<Notify>) -> bool {
        Rc::ptr_eq(&self.news, news)
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn has_member(&self, id: &str) -> bool {
        self.members.contains_key(id)
    }

    pub fn session_timeout_of(&self, id: &str) -> Duration {
        self.members.get(id).map_or(Duration::ZERO, Member::session_timeout)
    }

    pub fn longest_session_timeout(&self) -> Option<Duration> {
        self.members.values().map(Member::session_timeout).max()
    }

    /// Whether its members have yet to learn which partitions are theirs.
    pub fn is_assigning(&self) -> bool {
        matches!(self.phase, Phase::Assigning { .. })
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// The members that `user` brought: the id of each, the memory that it takes, and when it was last heard from.
    pub fn members_of(&self, user: UserId) -> impl Iterator<Item = (&str, usize, Moment)> {
        let own = self.members.iter().filter(move |(_, member)| member.applicant.user == user);
        own.map(|(id, member)| (id.as_str(), member.bytes(), member.last_heard))
    }

    /// The users who have brought members, apart from administrators.
    pub fn ordinary_users(&self) -> BTreeSet<UserId> {
        let applicants = self.members.values().map(|member| &member.applicant);
        applicants.filter(|it| !it.is_administrator).map(|it| it.user).collect()
    }

    /// Drops all members that `user` brought.
    pub fn expel(&mut self, user: UserId, now: Moment) {
        self.members.retain(|_, member| member.applicant.user != user);
        self.revision += 1;
        self.start_joining(now);
    }

    /// Starts a round of joining, unless one is under way. [`Group::take_welcome`] gives the outcome.
    pub fn join(&mut self, id: &str, applicant: Applicant, layout: &Layout, now: Moment) -> Result<(), ErrorCode> {
        let former = applicant.instance.as_deref().and_then(|instance| self.id_of(instance)).unwrap_or(id).to_owned();
        let others = || {
            let others = self.members.iter().filter(|(other, _)| ![id, &former].contains(&other.as_str()));
            others.map(|(_, member)| &member.applicant)
        };
        if !applicant.protocols.iter().any(|(name, _)| others().all(|other| other.subscription(name).is_some())) {
            return Err(ErrorCode::InconsistentGroupProtocol);
        } else if others().count() >= MOST_MEMBERS {
            return Err(ErrorCode::GroupMaxSizeReached);
        }
        let wait = if self.is_empty() { FIRST_WAIT } else { Duration::ZERO };
        let mut member = Member { is_joining: true, knows_its_id: self.has_member(id), ..Member::new(applicant, now) };
        let former = self.members.remove_entry(&former).filter(|(former, _)| former != id && !self.has_member(id));
        let may_skip_round = self.phase == Phase::Stable && !self.is_empty();
        let changes_nothing =
            |former: &Member| self.wants_same(former, &member) && self.covers_all_with(former, layout);
        let Some((former_id, former)) = former.filter(|(_, it)| may_skip_round && changes_nothing(it)) else {
            self.members.insert(id.to_owned(), member);
            self.start_joining(now + wait);
            return Ok(());
        };
        // A static member has restarted. It gets its partitions back, and the others notice nothing.
        (member.is_joining, member.assigned_bytes) = (false, former.assigned_bytes);
        member.assignment = former.assignment;
        self.members.insert(id.to_owned(), member);
        if self.leader == former_id {
            id.clone_into(&mut self.leader);
        }
        self.welcome(id, now);
        Ok(())
    }

    /// Whether a member that has restarted can have no other partitions to read than before.
    fn wants_same(&self, former: &Member, new: &Member) -> bool {
        let [former, new] = [former, new].map(|Member { applicant, .. }| {
            let topics = applicant.subscription(&self.protocol);
            let topics = topics.map(|bytes| consumer_protocol::subscription(bytes).map(|it| it.topics).ok_or(bytes));
            (topics, applicant.partition_ids)
        });
        former == new
    }

    /// Whether the members and `former` have all partitions of their topics between them.
    ///
    /// If not, `former` may have been about to start a round: to hand over what it had given up, or as the leader who had yet
    /// to hear of new partitions. Its successor knows of neither.
    fn covers_all_with(&self, former: &Member, layout: &Layout) -> bool {
        let wanted = subscriptions(&former.applicant).flat_map(|it| it.topics);
        let mut assigned = BTreeMap::from_iter(wanted.map(|topic| (topic, 0)));
        let assignments = self.members.values().chain([former]).map(|it| consumer_protocol::assignment(&it.assignment));
        for (topic, numbers) in assignments.flatten().flatten() {
            *assigned.entry(topic).or_default() += numbers.len();
        }
        assigned
            .into_iter()
            .all(|(name, count)| layout.topics.get(name).is_none_or(|it| count >= it.partitions as usize))
    }

    /// `known_index` says how far the catalog has got.
    pub fn take_welcome(&mut self, id: &str, known_index: u64) -> Result<Option<Welcome>, ErrorCode> {
        if self.members.values().all(|member| member.welcome.is_some()) {
            self.welcomed_after = known_index;
        }
        Ok(self.members.get_mut(id).ok_or(ErrorCode::UnknownMemberId)?.welcome.take())
    }

    /// Takes the leader's assignments, and gives member `id` its own once there is one.
    pub fn sync(
        &mut self,
        id: &str,
        generation: i32,
        assignments: &[(String, Bytes)],
        now: Moment,
    ) -> Result<Option<Bytes>, ErrorCode> {
        self.heartbeat(id, generation, now)?;
        if self.is_assigning() && self.leader == id {
            self.phase = Phase::Stable;
            self.revision += 1;
            for (id, assignment) in assignments {
                self.members.get_mut(id).into_iter().for_each(|member| member.assignment = assignment.clone());
            }
            self.members.get_mut(id).expect("it was heard from").assigned_bytes = size(assignments);
        }
        Ok((self.phase == Phase::Stable).then(|| self.members[id].assignment.clone()))
    }

    pub fn heartbeat(&mut self, id: &str, generation: i32, now: Moment) -> Result<(), ErrorCode> {
        self.hear_from(id, generation, now)?;
        if let Phase::Joining { .. } = self.phase { Err(ErrorCode::RebalanceInProgress) } else { Ok(()) }
    }

    /// Refuses a member that has been replaced. One that is about to join again may still commit what it has read.
    pub fn hear_from(&mut self, id: &str, generation: i32, now: Moment) -> Result<(), ErrorCode> {
        self.members.get_mut(id).ok_or(ErrorCode::UnknownMemberId)?.last_heard = now;
        if generation == self.generation { Ok(()) } else { Err(ErrorCode::IllegalGeneration) }
    }

    pub fn leave(&mut self, id: &str, now: Moment) -> Result<(), ErrorCode> {
        self.members.remove(id).ok_or(ErrorCode::UnknownMemberId)?;
        self.revision += 1;
        self.start_joining(now);
        Ok(())
    }

    /// Drops the members that are silent or late, and ends a round of joining if it is complete.
    pub fn advance(&mut self, now: Moment) {
        if matches!(self.phase, Phase::Assigning { latest_end } if now >= latest_end) {
            _ = self.leave(&self.leader.clone(), now);
        }
        let is_late = matches!(self.phase, Phase::Joining { latest_end, .. } if now >= latest_end);
        let is_alive = |member: &Member| !is_late && now - member.last_heard < member.session_timeout();
        if self.members.extract_if(.., |_, member| !member.is_joining && !is_alive(member)).count() > 0 {
            self.revision += 1;
            self.start_joining(now);
        }
        let may_end = matches!(self.phase, Phase::Joining { earliest_end, .. } if now >= earliest_end);
        if may_end && self.members.values().all(|member| member.is_joining) {
            self.end_joining(now);
        }
    }

    fn start_joining(&mut self, earliest_end: Moment) {
        if !matches!(self.phase, Phase::Joining { .. }) {
            self.phase = Phase::Joining { earliest_end, latest_end: earliest_end + self.rebalance_timeout() };
            for member in self.members.values_mut() {
                (member.assignment, member.assigned_bytes) = (Bytes::new(), 0);
            }
        }
    }

    fn start_assigning(&mut self, now: Moment) {
        self.phase = Phase::Assigning { latest_end: now + self.rebalance_timeout() };
    }

    /// For how long its members may hold up a round of joining, and its leader the assignment.
    fn rebalance_timeout(&self) -> Duration {
        let longest = self.members.values().map(|member| member.applicant.rebalance_timeout_ms).max();
        Duration::from_millis(longest.unwrap_or(0).into())
    }

    fn end_joining(&mut self, now: Moment) {
        self.generation = self.generation.wrapping_add(1) & i32::MAX;
        self.start_assigning(now);
        let Some((leader, first)) = self.members.first_key_value() else { return };
        let is_shared = |name: &&String| self.members.values().all(|it| it.applicant.subscription(name).is_some());
        let shared = first.applicant.protocols.iter().map(|(name, _)| name).find(is_shared);
        (self.protocol, self.leader) = (shared.expect("joining checks that one is shared").clone(), leader.clone());
        Vec::from_iter(self.members.keys().cloned()).iter().for_each(|id| self.welcome(id, now));
    }

    fn welcome(&mut self, id: &str, now: Moment) {
        let (generation, protocol, leader) = (self.generation, self.protocol.clone(), self.leader.clone());
        let subscribers = if leader == id { self.members().map(|(it, ..)| it).collect() } else { Vec::new() };
        let member = self.members.get_mut(id).expect("only members are welcomed");
        member.welcome = Some(Welcome { generation, protocol, leader, subscribers });
        (member.is_joining, member.knows_its_id, member.last_heard) = (false, true, now);
        self.revision += 1;
    }
}

impl Member {
    fn new(applicant: Applicant, now: Moment) -> Member {
        Member {
            applicant,
            last_heard: now,
            is_joining: false,
            knows_its_id: false,
            welcome: None,
            assignment: Bytes::new(),
            assigned_bytes: 0,
        }
    }

    fn session_timeout(&self) -> Duration {
        Duration::from_millis(self.applicant.session_timeout_ms.into())
    }

    fn bytes(&self) -> usize {
        let subscribers = self.welcome.iter().flat_map(|welcome| &welcome.subscribers);
        let welcome_bytes: usize = subscribers.map(|it| size_of::<Subscriber>() + it.subscription.len()).sum();
        MEMBER_BYTES + size(&self.applicant.protocols) + welcome_bytes + self.assigned_bytes
    }
}

/// One for each of its protocols, if it is a consumer.
pub(crate) fn subscriptions(applicant: &Applicant) -> impl Iterator<Item = Subscription<'_>> {
    applicant.protocols.iter().filter_map(|(_, bytes)| consumer_protocol::subscription(bytes))
}

pub(crate) fn size(entries: &[(String, Bytes)]) -> usize {
    entries.iter().map(|(name, bytes)| size_of::<(String, Bytes)>() + name.len() + bytes.len()).sum()
}
