use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::sessions::{NodeId, SessionId};
use weir_runtime::{Address, Moment};

use super::cuts::{Cuts, Probes};

/// Workers come and go a machine at a time, so a change is given this long to be followed by more.
const SETTLING: Duration = Duration::from_millis(400);
/// When a cluster starts, its processes take longer to appear.
const FIRST_SETTLING: Duration = Duration::from_millis(1500);
/// How long workers have to answer a roll call. It is as long as a small cluster's heartbeats allow them.
const ROLL_CALL: Duration = Duration::from_millis(1600);
/// How long a machine's workers are left out for being unreachable to their peers, at first and at most.
const SHORTEST_BENCH: Duration = Duration::from_secs(40);
const LONGEST_BENCH: Duration = Duration::from_secs(320);

/// The workers that the coordinator is in touch with.
#[derive(Debug)]
pub(super) struct Roster {
    expected: usize,
    /// How many workers of each machine the plan wants the job on. Of a machine that it does not list, all.
    places: BTreeMap<String, u16>,
    workers: BTreeMap<SessionId, Member>,
    /// By machine.
    benches: BTreeMap<String, Bench>,
    cuts: Cuts,
    /// Two workers that lost touch with each other, and so ended the last generation.
    estranged: Option<[SessionId; 2]>,
    /// Those that have said nothing since they were called.
    silent: BTreeSet<SessionId>,
    roll_call_ends: Moment,
    settled_at: Moment,
    has_deployed: bool,
}

#[derive(Clone, Copy, Debug)]
struct Bench {
    until: Moment,
    length: Duration,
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
        let (workers, benches, cuts, estranged, silent, roll_call_ends, settled_at) = Default::default();
        let has_deployed = !is_first_start;
        let places = BTreeMap::new();
        Roster { expected, places, workers, benches, cuts, estranged, silent, roll_call_ends, settled_at, has_deployed }
    }

    /// Takes the plan's word for which workers there should be, unless it has none.
    pub fn replan(&mut self, places: &BTreeMap<String, u16>) {
        if !places.is_empty() {
            self.expected = places.values().map(|&count| usize::from(count)).sum();
            self.places = places.clone();
        }
    }

    pub fn expected(&self) -> usize {
        self.expected
    }

    /// Whether every worker that should be there is.
    pub fn is_complete(&self) -> bool {
        present(&self.workers, &self.silent).filter(|member| self.wants(member)).count() >= self.expected
    }

    pub fn wants(&self, member: &Member) -> bool {
        self.places.get(&member.node.machine).is_none_or(|&count| member.node.index < count.into())
    }

    pub fn join(&mut self, now: Moment, member: Member) {
        self.workers.insert(member.session, member);
        self.settled_at = now + if self.has_deployed { SETTLING } else { FIRST_SETTLING };
    }

    pub fn leave(&mut self, now: Moment, session: SessionId) {
        self.workers.remove(&session);
        if !self.silent.remove(&session) || now < self.roll_call_ends {
            self.settled_at = now + SETTLING;
        }
    }

    /// Leaves `members` out until they are [heard](Roster::hear), and waits a little for that.
    ///
    /// A failure is often the first sign of a larger one. Among many workers heartbeats are slow, and without this
    /// the next generation would begin on machines that are already gone.
    pub fn call_roll(&mut self, now: Moment, members: &[Member], patience: u32) {
        self.silent.extend(members.iter().map(|member| member.session).filter(|it| self.workers.contains_key(it)));
        self.roll_call_ends = now + ROLL_CALL * patience;
    }

    pub fn hear(&mut self, session: SessionId) {
        self.silent.remove(&session);
    }

    pub fn suspect_link(&mut self, accuser: &Member, accused: &Member) {
        self.estranged = Some([accuser.session, accused.session]);
    }

    /// Begins a survey if both ends of a suspected link have answered the roll call. Otherwise one of them has failed,
    /// and that is explanation enough.
    pub fn survey(&mut self, now: Moment, patience: u32) -> Probes {
        let is_present = |session| self.workers.contains_key(session) && !self.silent.contains(session);
        match &self.estranged.take() {
            Some(ends) if ends.iter().all(is_present) => {
                self.cuts.survey(now, present(&self.workers, &self.silent), patience)
            }
            _ => Vec::new(),
        }
    }

    pub fn retry_links(&mut self, now: Moment) -> Probes {
        self.cuts.retry(now, present(&self.workers, &self.silent))
    }

    pub fn note_links(&mut self, caller: SessionId, outcomes: Vec<(String, bool)>) {
        if let Some(caller) = self.workers.get(&caller) {
            self.cuts.note(caller, outcomes);
        }
    }

    /// The last resort, for two workers that keep losing each other whatever surveys say. There is no telling at which
    /// end the link fails, and each wrong guess would cost a timeout. So both machines are left out for a while.
    ///
    /// Taking them back too soon holds up commits again, so the while doubles each time that happens.
    pub fn bench(&mut self, now: Moment, accuser: &Member, accused: &Member) {
        self.benches.retain(|_, bench| bench.until + SHORTEST_BENCH > now);
        let machines = [&accuser.node.machine, &accused.node.machine];
        let served = machines.iter().filter_map(|it| self.benches.get(*it)).filter(|bench| bench.until <= now);
        let length = served.map(|bench| LONGEST_BENCH.min(bench.length * 2)).max().unwrap_or(SHORTEST_BENCH);
        self.benches.insert(machines[0].clone(), Bench { until: now + (length - SETTLING), length });
        self.benches.insert(machines[1].clone(), Bench { until: now + length, length });
    }

    /// When a generation may start without waiting for more workers. `None` while there are none.
    pub fn ready_at(&self) -> Option<Moment> {
        let gathered_at = match self.workers.len() - self.silent.len() {
            0 => return None,
            _ if !self.silent.is_empty() => self.settled_at.max(self.roll_call_ends),
            _ if self.is_complete() => Moment::default(),
            _ => self.settled_at,
        };
        Some(gathered_at.max(self.cuts.known_at()))
    }

    /// The workers to run on. Those of one machine are neighbours, so that first hops tend to stay on it.
    pub fn choose(&mut self, now: Moment) -> Vec<Member> {
        self.has_deployed = true;
        let free_at =
            |member: &Member| self.benches.get(&member.node.machine).map_or(now, |bench| now.max(bench.until));
        // Workers that are about to be stopped are better than none.
        let has_wanted = present(&self.workers, &self.silent).any(|member| self.wants(member));
        // If all are benched, the machine that would be back first runs alone.
        let present = || present(&self.workers, &self.silent).filter(|it| self.wants(it) || !has_wanted);
        let soonest = present().map(free_at).min();
        let mut members: Vec<_> = present().filter(|it| Some(free_at(it)) == soonest).cloned().collect();
        self.cuts.keep_connected(&mut members);
        members.sort_by(|one, other| one.node.cmp(&other.node));
        members
    }
}

fn present<'a>(
    workers: &'a BTreeMap<SessionId, Member>,
    silent: &'a BTreeSet<SessionId>,
) -> impl Iterator<Item = &'a Member> {
    workers.values().filter(|member| !silent.contains(&member.session))
}
