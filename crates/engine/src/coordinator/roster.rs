use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::sessions::{NodeId, SessionId};
use weir_runtime::{Address, Moment};

/// Workers come and go a machine at a time, so a change is given this long to be followed by more.
const SETTLING: Duration = Duration::from_millis(400);
/// When a cluster starts, its processes take longer to appear.
const FIRST_SETTLING: Duration = Duration::from_millis(1500);
/// How long a worker is left out for being unreachable to its peers.
const BENCH_TIME: Duration = Duration::from_secs(40);

/// The workers that the coordinator is in touch with.
#[derive(Debug)]
pub(super) struct Roster {
    expected: usize,
    workers: BTreeMap<SessionId, Member>,
    benched_until: BTreeMap<SessionId, Moment>,
    settled_at: Moment,
    has_deployed: bool,
}

/// A worker's process.
#[derive(Clone, Debug)]
pub(super) struct Member {
    pub session: SessionId,
    pub node: NodeId,
    pub address: Address,
}

impl Roster {
    pub fn new(expected: usize, is_first_start: bool) -> Roster {
        let (workers, benched_until) = Default::default();
        Roster { expected, workers, benched_until, settled_at: Moment::default(), has_deployed: !is_first_start }
    }

    pub fn join(&mut self, now: Moment, member: Member) {
        self.workers.insert(member.session, member);
        self.settled_at = now + if self.has_deployed { SETTLING } else { FIRST_SETTLING };
    }

    pub fn leave(&mut self, now: Moment, session: SessionId) {
        self.workers.remove(&session);
        self.settled_at = now + SETTLING;
    }

    /// Leaves a worker out for a while, though it still answers the coordinator.
    pub fn bench(&mut self, now: Moment, session: SessionId) {
        self.benched_until.retain(|_, until| *until > now);
        self.benched_until.insert(session, now + BENCH_TIME);
    }

    /// When a generation may start without waiting for more workers. `None` while there are none.
    pub fn ready_at(&self) -> Option<Moment> {
        match self.workers.len() {
            0 => None,
            count if count >= self.expected => Some(Moment::default()),
            _ => Some(self.settled_at),
        }
    }

    /// The workers to run on. Those of one machine are neighbours, so that first hops tend to stay on it.
    pub fn choose(&mut self, now: Moment) -> Vec<Member> {
        self.has_deployed = true;
        let is_free = |member: &&Member| self.benched_until.get(&member.session).is_none_or(|until| *until <= now);
        let mut members: Vec<Member> = self.workers.values().filter(is_free).cloned().collect();
        if members.is_empty() {
            members.extend(self.workers.values().cloned());
        }
        members.sort_by(|one, other| one.node.cmp(&other.node));
        members
    }
}
