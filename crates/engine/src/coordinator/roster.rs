use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::sessions::{NodeId, SessionId};
use weir_runtime::{Address, Moment};

/// Workers come and go a machine at a time, so a change is given this long to be followed by more.
const SETTLING: Duration = Duration::from_millis(400);
/// When a cluster starts, its processes take longer to appear.
const FIRST_SETTLING: Duration = Duration::from_millis(1500);
/// How long a machine's workers are left out for being unreachable to their peers.
const BENCH_TIME: Duration = Duration::from_secs(40);

/// The workers that the coordinator is in touch with.
#[derive(Debug)]
pub(super) struct Roster {
    expected: usize,
    workers: BTreeMap<SessionId, Member>,
    benched_until: BTreeMap<String, Moment>,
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

    /// Two workers answer the coordinator, but not each other. Links fail between machines, there is no telling at
    /// which end, and each wrong guess would cost a timeout. So both machines are left out for a while.
    pub fn bench(&mut self, now: Moment, accuser: &Member, accused: &Member) {
        self.benched_until.retain(|_, until| *until > now);
        self.benched_until.insert(accuser.node.machine.clone(), now + (BENCH_TIME - SETTLING));
        self.benched_until.insert(accused.node.machine.clone(), now + BENCH_TIME);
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
        let free_at =
            |member: &Member| self.benched_until.get(&member.node.machine).map_or(now, |until| now.max(*until));
        // If all are benched, the machine that would be back first runs alone.
        let soonest = self.workers.values().map(free_at).min();
        let mut members: Vec<_> = self.workers.values().filter(|it| Some(free_at(it)) == soonest).cloned().collect();
        members.sort_by(|one, other| one.node.cmp(&other.node));
        members
    }
}
