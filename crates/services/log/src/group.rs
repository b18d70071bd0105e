//! The membership of one consumer group, under Kafka's classic protocol. No I/O.
//!
//! It is kept only in the coordinating broker's memory. When that broker fails, the members are told that they are
//! unknown, and join again at the next. Their offsets are in the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::{rc::Rc, time::Duration};

use bytes::Bytes;
use tokio::sync::Notify;
use weir_catalog::log::UserId;
use weir_kafka::ErrorCode;
use weir_runtime::Moment;

/// How long a new group waits for more members, as in Apache Kafka.
const FIRST_WAIT: Duration = Duration::from_secs(3);
const MOST_MEMBERS: usize = 1000;
/// What a member takes besides its subscriptions, even if it has a group to itself.
const MEMBER_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Group {
    generation: i32,
    phase: Phase,
    members: BTreeMap<String, Member>,
    /// Tells members that wait for others to look again.
    pub news: Rc<Notify>,
    /// How far the catalog had got before any member learned of this generation.
    pub welcomed_after: u64,
    /// When the catalog was last told that the group has members.
    pub renewed_at: Moment,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    /// Waits for every member to join again.
    Joining { earliest_end: Moment, latest_end: Moment },
    /// Waits for the leader to share out the partitions.
    Assigning,
    #[default]
    Stable,
}

/// What a consumer says of itself when it joins.
pub(crate) struct Applicant {
    pub user: UserId,
    pub is_administrator: bool,
    /// The ways of sharing partitions that it knows, best first, each with its subscription.
    pub protocols: Vec<(String, Bytes)>,
    pub session_timeout: Duration,
    pub rebalance_timeout: Duration,
}

struct Member {
    applicant: Applicant,
    last_heard: Moment,
    is_joining: bool,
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
    pub subscriptions: Vec<(String, Bytes)>,
}

impl Group {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn has_member(&self, id: &str) -> bool {
        self.members.contains_key(id)
    }

    pub fn session_timeout_of(&self, id: &str) -> Duration {
        self.members.get(id).map_or(Duration::ZERO, |member| member.applicant.session_timeout)
    }

    /// Whether its members have yet to learn which partitions are theirs.
    pub fn is_assigning(&self) -> bool {
        self.phase == Phase::Assigning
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
        self.start_joining(now);
    }

    /// Starts a round of joining, unless one is under way. [`Group::take_welcome`] gives the outcome.
    pub fn join(&mut self, id: &str, applicant: Applicant, now: Moment) -> Result<(), ErrorCode> {
        let others = || self.members.iter().filter(|(other, _)| *other != id).map(|(_, member)| member);
        if !applicant.protocols.iter().any(|(name, _)| others().all(|member| member.subscription(name).is_some())) {
            return Err(ErrorCode::InconsistentGroupProtocol);
        } else if others().count() >= MOST_MEMBERS {
            return Err(ErrorCode::GroupMaxSizeReached);
        }
        let wait = if self.is_empty() { FIRST_WAIT } else { Duration::ZERO };
        let member = Member {
            applicant,
            last_heard: now,
            is_joining: true,
            welcome: None,
            assignment: Bytes::new(),
            assigned_bytes: 0,
        };
        self.members.insert(id.to_owned(), member);
        self.start_joining(now + wait);
        Ok(())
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
        if self.phase == Phase::Assigning && self.members.keys().next().is_some_and(|leader| leader == id) {
            self.phase = Phase::Stable;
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
        self.start_joining(now);
        Ok(())
    }

    /// Drops the members that are silent or late, and ends a round of joining if it is complete.
    pub fn advance(&mut self, now: Moment) {
        let is_late = matches!(self.phase, Phase::Joining { latest_end, .. } if now >= latest_end);
        let is_alive = |member: &Member| !is_late && now - member.last_heard < member.applicant.session_timeout;
        let before = self.members.len();
        self.members.retain(|_, member| member.is_joining || is_alive(member));
        if self.members.len() < before {
            self.start_joining(now);
        }
        let may_end = matches!(self.phase, Phase::Joining { earliest_end, .. } if now >= earliest_end);
        if may_end && self.members.values().all(|member| member.is_joining) {
            self.end_joining(now);
        }
    }

    fn start_joining(&mut self, earliest_end: Moment) {
        if !matches!(self.phase, Phase::Joining { .. }) {
            let longest = self.members.values().map(|member| member.applicant.rebalance_timeout).max();
            self.phase = Phase::Joining { earliest_end, latest_end: earliest_end + longest.unwrap_or_default() };
            for member in self.members.values_mut() {
                (member.assignment, member.assigned_bytes) = (Bytes::new(), 0);
            }
        }
    }

    fn end_joining(&mut self, now: Moment) {
        self.generation = self.generation.wrapping_add(1) & i32::MAX;
        self.phase = Phase::Assigning;
        let Some((leader, first)) = self.members.first_key_value() else { return };
        let subscriptions_to = |protocol: &str| -> Option<Vec<_>> {
            self.members.iter().map(|(id, member)| Some((id.clone(), member.subscription(protocol)?))).collect()
        };
        let mut shared =
            first.applicant.protocols.iter().filter_map(|(name, _)| Some((name.clone(), subscriptions_to(name)?)));
        let (protocol, mut subscriptions) = shared.next().expect("joining checks that a protocol is shared");
        let (generation, leader) = (self.generation, leader.clone());
        for member in self.members.values_mut() {
            // The leader is the first member.
            let subscriptions = std::mem::take(&mut subscriptions);
            member.welcome =
                Some(Welcome { generation, protocol: protocol.clone(), leader: leader.clone(), subscriptions });
            (member.is_joining, member.last_heard) = (false, now);
        }
    }
}

impl Member {
    fn bytes(&self) -> usize {
        let welcome_bytes = self.welcome.as_ref().map_or(0, |it| it.protocol.len() + size(&it.subscriptions));
        MEMBER_BYTES + size(&self.applicant.protocols) + welcome_bytes + self.assigned_bytes
    }

    fn subscription(&self, protocol: &str) -> Option<Bytes> {
        self.applicant.protocols.iter().find(|(name, _)| name == protocol).map(|(_, bytes)| bytes.clone())
    }
}

pub(crate) fn size(entries: &[(String, Bytes)]) -> usize {
    entries.iter().map(|(name, bytes)| size_of::<(String, Bytes)>() + name.len() + bytes.len()).sum()
}
