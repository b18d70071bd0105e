//! Which workers a generation runs on, and when to stop waiting for more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::sessions::{NodeId, SessionId};
use weir_health::timeouts::{FIRST_SETTLING, RETURNING, RETURNING_SUSPECTS, SETTLING};
use weir_runtime::{Address, Moment};

/// The workers that the coordinator is in touch with.
#[derive(Debug, Default)]
pub(super) struct Roster {
    expected: usize,
    /// How many workers of each machine the plan wants the job on. Of a machine that it does not list, all.
    pub places: BTreeMap<String, u16>,
    workers: BTreeMap<SessionId, Member>,
    /// The sessions whose machines have a verdict against them.
    suspects: BTreeSet<SessionId>,
    /// When a worker last came or went, or was suspected or cleared.
    changed_at: Moment,
    /// When a worker was last suspected or cleared, whether or not it had been reached.
    judged_at: Moment,
    /// Until then, a worker that was cleared may show that its fault comes and goes, at no cost to the job.
    probation_until: Moment,
    /// Whether the workers' processes may be starting: for the first time, or with a new program.
    are_starting: bool,
}

/// A worker's process.
#[derive(Clone, Debug)]
pub(super) struct Member {
    pub session: SessionId,
    pub node: NodeId,
    pub zone: String,
    pub address: Address,
}

impl Roster {
    pub fn new(expected: usize, are_starting: bool) -> Roster {
        Roster { expected, are_starting, ..Roster::default() }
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

    /// All of them, fit or not.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.workers.values()
    }

    pub fn join(&mut self, now: Moment, member: Member) {
        self.note_change(now, member.session);
        self.workers.insert(member.session, member);
    }

    pub fn leave(&mut self, now: Moment, session: SessionId) {
        self.note_change(now, session);
        self.workers.remove(&session);
    }

    pub fn set_suspects(&mut self, now: Moment, suspects: BTreeSet<SessionId>) {
        if self.suspects.symmetric_difference(&suspects).any(|session| self.workers.contains_key(session)) {
            self.changed_at = now;
        }
        if self.suspects.difference(&suspects).any(|session| self.workers.contains_key(session)) {
            self.probation_until = now + RETURNING;
        }
        if self.suspects != suspects {
            (self.suspects, self.judged_at) = (suspects, now);
        }
    }

    /// A suspect that keeps coming and going must not keep the others waiting.
    fn note_change(&mut self, now: Moment, session: SessionId) {
        if !self.suspects.contains(&session) || !self.has_fit_worker() {
            self.changed_at = now;
        }
    }

    /// Whether every worker that should be there is, and is fit.
    pub fn is_complete(&self) -> bool {
        self.count_welcome() >= self.expected
    }

    fn count_welcome(&self) -> usize {
        self.workers.values().filter(|member| self.reluctance(member) == (false, false)).count()
    }

    /// When a generation may start without waiting for more news. `None` while there are no workers.
    pub fn ready_at(&self) -> Option<Moment> {
        let settled_at = if self.count_welcome() + self.suspects.len() >= self.expected {
            // Verdicts explain all who are missing, so only more verdicts are worth waiting for. Those of silence come together.
            let is_any_heard = self.suspects.iter().any(|session| self.workers.contains_key(session));
            self.changed_at.min(self.judged_at) + if is_any_heard { SETTLING } else { Duration::ZERO }
        } else {
            self.changed_at + if self.are_starting { FIRST_SETTLING } else { SETTLING }
        };
        (!self.workers.is_empty()).then(|| if self.is_complete() { Moment::default() } else { settled_at })
    }

    /// Whether workers that return together have had the time to. A running job is in no hurry to take them.
    pub fn has_gathered(&self, now: Moment) -> bool {
        let is_any_on_probation = self.suspects.iter().any(|session| self.workers.contains_key(session));
        let longest_wait = if is_any_on_probation { RETURNING_SUSPECTS } else { RETURNING };
        now >= self.probation_until && (self.is_complete() || now >= self.changed_at + longest_wait)
    }

    /// Those of `members` that are suspects, if the job can do without suspects.
    pub fn needless_suspects<'a>(&self, members: &'a [Member]) -> impl Iterator<Item = &'a Member> {
        members.iter().filter(|member| self.suspects.contains(&member.session) && self.has_fit_worker())
    }

    /// Those that are no suspects, with or without a place in the plan.
    pub fn fit_members(&self) -> impl Iterator<Item = &Member> {
        self.workers.values().filter(|member| !self.suspects.contains(&member.session))
    }

    /// Whether a new generation would have more workers than `members`, or more welcome ones.
    pub fn has_better_than(&self, members: &[Member]) -> bool {
        let (best, worst) = (self.least_reluctance(), members.iter().map(|member| self.reluctance(member)).max());
        best.is_some() && (best < worst || best == worst && self.best().count() > members.len())
    }

    /// The workers to run on. Those of one machine or zone are neighbours, so that first hops tend to stay in it.
    pub fn choose(&mut self) -> Vec<Member> {
        self.are_starting = false;
        self.choice()
    }

    /// Those that [`Roster::choose`] would give.
    pub fn choice(&self) -> Vec<Member> {
        let mut members: Vec<_> = self.best().cloned().collect();
        members.sort_by(|one, other| (&one.zone, &one.node).cmp(&(&other.zone, &other.node)));
        members
    }

    fn best(&self) -> impl Iterator<Item = &Member> {
        let least = self.least_reluctance();
        self.workers.values().filter(move |member| Some(self.reluctance(member)) == least)
    }

    fn has_fit_worker(&self) -> bool {
        self.workers.keys().any(|session| !self.suspects.contains(session))
    }

    fn least_reluctance(&self) -> Option<(bool, bool)> {
        self.workers.values().map(|member| self.reluctance(member)).min()
    }

    /// Whether `member` is a suspect, and whether the plan is about to stop it. Even both are better than no worker.
    fn reluctance(&self, Member { session, node, .. }: &Member) -> (bool, bool) {
        let is_unwanted = self.places.get(&node.machine).is_some_and(|&count| node.index >= count.into());
        (self.suspects.contains(session), is_unwanted)
    }
}

/// The machines of `members`.
pub(super) fn machines<'a>(members: impl IntoIterator<Item = &'a Member>) -> BTreeSet<String> {
    members.into_iter().map(|member| member.node.machine.clone()).collect()
}
