//! Reports in, changes of the catalog out.

mod harm;
mod peers;
mod probation;
mod silence;
#[cfg(test)]
mod tests;
mod verdicts;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use weir_catalog::Catalog;
use weir_catalog::changes::Change;
use weir_catalog::job::Epoch;
use weir_catalog::sessions::{Role, SessionId};

use self::probation::Probation;
use self::silence::Absence;
use self::waits::{Gauge, Transfer};
use crate::Resource::{Disk, Network, Processor};
use crate::presence::{ConnectionId, Presence};
use crate::timeouts::{MEMORY, MISSING_MACHINE, SILENT_MACHINE, SLOT, SLOW_MACHINE, TICK, slots, ticks};
use crate::{FACTOR, Orders, Report, Resource};

/// A machine's place in the judge's own list.
type MachineId = usize;
type Evidence = crate::Evidence<MachineId, { slots(MEMORY) as usize }>;

/// Lives as long as one leader of the voters does. All that must outlast that is in the catalog.
#[derive(Default)]
pub struct Judge {
    presence: Presence,
    /// Only machines that have a prober are judged.
    ids: BTreeMap<String, MachineId>,
    machines: Vec<Machine>,
    own_machine: String,
    /// How many have a session, and how many of those were heard in the last two slots.
    workers: usize,
    calling_workers: usize,
    comparisons: [Comparison; 3],
    /// Until this tick, harm counts as being done.
    hurried_until: u64,
    /// Until this tick, all probers ping many machines.
    alert_until: u64,
    /// For how long the present slot has lasted.
    slot_age: Duration,
    /// The job's latest checkpoint when the last slot ended.
    epoch: Option<Epoch>,
    /// For how long most machines have lately been kept from the processor.
    usual_stall: Duration,
    /// The same for their timers alone.
    usual_timer: Duration,
    /// By how much most probers' reports have lately been overdue.
    usual_gap: Duration,
}

/// How the machines compare on one resource.
#[derive(Default)]
struct Comparison {
    /// The waits among the machines that are not in quarantine.
    evidence: Evidence,
    /// The latest wait of each machine for each of those.
    latest: BTreeMap<[MachineId; 2], Duration>,
    /// What a wait takes on most machines.
    usual: Duration,
    /// The pieces of trial traffic that they have lately been asked for, and what one takes most of them.
    transfers: Vec<Transfer>,
    usual_transfer: Option<Duration>,
    /// For how long a burst of ordinary work may keep any of them waiting.
    burst: Duration,
    /// Whether they are all short of processor time.
    is_crowded: bool,
    /// The machines that would explain what is late. They are no measure for anybody.
    culprits: BTreeSet<MachineId>,
    /// For how many slots a verdict on them has waited for others.
    held_slots: u32,
    /// Until this tick, sound machines are asked what they can carry.
    curious_until: u64,
    /// Until these ticks, those have been asked or have just shown it.
    asked_until: BTreeMap<MachineId, u64>,
    /// For how many slots in a row they have been, with no answer.
    unanswered_slots: u32,
}

#[derive(Default)]
struct Machine {
    name: String,
    zone: String,
    /// Its prober, while that is fit.
    fit_prober: Option<SessionId>,
    /// The machines that it pings: for good, and until some tick since the job has waited for them.
    peers: BTreeSet<MachineId>,
    doubts: BTreeMap<MachineId, u64>,
    /// For how many ticks none of its processes has been heard. `None` while it has no prober.
    silence: Option<u64>,
    absence: Absence,
    /// While it is not heard, others' waits for it say nothing new.
    is_heard: bool,
    gauges: [Gauge; 3],
    /// The longest that it has lately been kept from the processor, and the same without its trial traffic.
    stall: Duration,
    timer: Duration,
    /// The tick of its prober's last report to this judge, and the most by which those have lately been overdue.
    reported_at: Option<u64>,
    gap: Duration,
    /// The ticks for which it counts as reaching most voters, but not this one.
    leaderless: Range<u64>,
    probation: Option<Probation>,
    /// A verdict on it is on its way to the catalog until this tick.
    pending_until: u64,
}

impl Judge {
    /// The judge of a voter on `own_machine` that has just become the leader.
    pub fn new(catalog: &Catalog, own_machine: &str) -> Judge {
        let (presence, epoch) = (Presence::taking_over(&catalog.sessions), catalog.latest_epoch());
        let mut judge = Judge { presence, epoch, own_machine: own_machine.to_owned(), ..Judge::default() };
        judge.call_roll(catalog);
        judge
    }

    /// Notes a sign of life.
    pub fn heard(&mut self, session: SessionId, connection: ConnectionId) {
        self.presence.heard(session, connection);
    }

    /// Notes that a connection has closed.
    pub fn disconnected(&mut self, connection: ConnectionId) {
        self.presence.disconnected(connection);
    }

    /// Whether another voter should lead, since this one may take no new connections.
    pub fn is_out_of_reach(&self, catalog: &Catalog) -> bool {
        self.presence.is_out_of_reach(&catalog.sessions)
    }

    /// Takes in the `report` of `session`, and says what it is to do next if it is a prober.
    pub fn take_report(&mut self, catalog: &Catalog, session: SessionId, report: &Report) -> Orders {
        self.presence.allow(session, report.longest_silence);
        let machine = self.machine_of(catalog, session);
        machine.inspect(|&id| self.weigh(catalog, id, session, report));
        let is_prober = catalog.sessions.get(session).is_some_and(|session| session.node.role == Role::Prober);
        let transfer = machine.filter(|_| is_prober).and_then(|id| self.hear_prober(id));
        let (late_after, is_alert) = (self.late_after(Network), self.presence.now < self.alert_until);
        let peers = machine.zip(report.peers).and_then(|(id, holds)| self.peers_of(catalog, id, holds));
        let overdue = machine.filter(|_| is_prober).map(|id| self.overdue_peers(id)).unwrap_or_default();
        let revision = catalog.health.revision();
        Orders { revision, late_after, is_alert, transfer, gives_peers: is_prober, peers, overdue }
    }

    /// Takes in how late the leader woke for a tick, and for how long its write has been under way. It has no session.
    pub fn take_own_waits(&mut self, stall: Duration, disk_wait: Duration) {
        let Some(&id) = self.ids.get(&self.own_machine) else { return };
        // Where all machines are short of processor time, it hears of its write only after much other work.
        let disk_wait = (!disk_wait.is_zero()).then(|| disk_wait.saturating_sub(self.usual_stall * 2 * FACTOR));
        self.weigh_own_waits(id, None, stall, disk_wait);
    }

    /// Lets one [`TICK`] pass, which `took` so long, and gives the changes that would bring `catalog` up to date.
    pub fn tick(&mut self, catalog: &Catalog, took: Duration) -> Vec<Change> {
        // Where most machines are heard only fitfully, one that is quiet for a little longer is no worse.
        let slack = ticks(self.usual_gap * FACTOR);
        let silent_after = self.call_roll(catalog) + slack;
        self.find_silent(silent_after);
        let is_silent = |name: &str| self.ids.get(name).is_some_and(|id| self.machines[*id].absence.is_silent);
        let mut changes = self.presence.tick(&catalog.sessions, slack, is_silent);
        let mut verdicts = self.judge_silence();
        // A leader that is slow itself ticks slowly, and must find that out as soon as another would. One pause is no proof.
        self.slot_age += took.clamp(TICK, SLOW_MACHINE / 2);
        if let count @ 1.. = self.slot_age.div_duration_f64(SLOT) as u32 {
            self.slot_age = self.slot_age.saturating_sub(SLOT * count);
            self.end_slots(count);
            self.end_doubts();
            verdicts.extend([Network, Processor, Disk].into_iter().flat_map(|resource| self.judge_waits(resource)));
            verdicts.extend(self.judge_probations(count, catalog));
            verdicts.extend(self.judge_own_hearing());
        }
        for (id, verdict) in verdicts.iter_mut().filter_map(|(id, verdict)| Some((*id, verdict.as_mut()?))) {
            verdict.worker = self.starved_worker(id, verdict.ailment, catalog);
        }
        let verdicts = Vec::from_iter(verdicts.into_iter().filter_map(|(id, verdict)| self.pronounce(id, verdict)));
        changes.extend((!verdicts.is_empty()).then_some(Change::Judge(verdicts)));
        changes
    }

    /// Brings each machine's silence and standing up to date, and says after how many ticks one is silent.
    fn call_roll(&mut self, catalog: &Catalog) -> u64 {
        let workers = || catalog.sessions.iter().filter(|it| it.node.role == Role::Worker && it.node.job.is_first());
        self.workers = workers().count();
        self.calling_workers = workers().filter(|it| self.presence.silence(it.id) < ticks(SLOT * 2)).count();
        let had_prober = Vec::from_iter(self.machines.iter().map(|machine| machine.silence.is_some()));
        self.machines.iter_mut().for_each(|machine| (machine.silence, machine.fit_prober) = (None, None));
        for prober in catalog.sessions.iter().filter(|session| session.node.role == Role::Prober) {
            let name = &prober.node.machine;
            if !self.ids.contains_key(name) {
                self.ids.insert(name.clone(), self.machines.len());
                self.machines.push(Machine { name: name.clone(), ..Machine::default() });
            }
            let machine = &mut self.machines[self.ids[name]];
            (machine.silence, machine.fit_prober) = (Some(u64::MAX), prober.is_fit().then_some(prober.id));
            machine.zone.clone_from(&prober.zone);
        }
        if !self.machines.iter().map(|machine| machine.silence.is_some()).eq(had_prober) {
            self.choose_peers();
        }
        for session in catalog.sessions.iter() {
            if let Some(machine) = self.ids.get(&session.node.machine).map(|id| &mut self.machines[*id]) {
                machine.silence = machine.silence.min(Some(self.presence.silence(session.id)));
            }
        }
        self.follow_catalog(catalog);
        // A leader that is swamped hears from everybody less often.
        let usual = quantile(self.machines.iter().filter_map(|machine| machine.silence), 2);
        ticks(SILENT_MACHINE).max(usual.unwrap_or(0) * u64::from(FACTOR))
    }

    fn follow_catalog(&mut self, catalog: &Catalog) {
        let have_changed = Vec::from_iter(self.machines.iter_mut().map(|machine| machine.follow_catalog(catalog)));
        for resource in [Network, Processor, Disk] {
            let has_left = |id: MachineId| have_changed[id] && !self.machines[id].is_peer(resource);
            // What it made others wait is explained now, and must count against nobody.
            if (0..self.machines.len()).any(has_left) {
                let are_kept = |ends: &[MachineId; 2]| !ends.iter().copied().any(has_left);
                self.comparisons[resource].evidence.retain(are_kept);
                self.comparisons[resource].latest.retain(|ends, _| are_kept(ends));
            }
        }
    }

    /// An added job's processes get only the processor time that is left, so their waits say nothing of their machine.
    fn machine_of(&self, catalog: &Catalog, session: SessionId) -> Option<MachineId> {
        self.ids.get(&catalog.sessions.get(session).filter(|it| it.node.job.is_first())?.node.machine).copied()
    }
}

impl Machine {
    /// Says whether its standing has changed.
    fn follow_catalog(&mut self, catalog: &Catalog) -> bool {
        let suspect = catalog.health.suspect(&self.name);
        let limit = if self.absence.is_silent { MISSING_MACHINE } else { SILENT_MACHINE };
        let is_heard = self.silence.is_some_and(|silence| silence < ticks(limit));
        if self.probation.as_ref().map(|probation| &probation.suspect) != suspect {
            self.pending_until = 0;
        } else if self.is_heard == is_heard {
            return false;
        }
        (self.probation, self.is_heard) = (suspect.cloned().map(Probation::new), is_heard);
        true
    }

    /// Whether it is compared with the others on `resource`.
    fn is_peer(&self, resource: Resource) -> bool {
        self.is_heard && self.probation.as_ref().is_none_or(|it| it.resource() == Disk && resource != Disk)
    }
}

/// The value that one in `parts` of `values` lie below: with 2, the median, or the lower of the two.
fn quantile<T: Ord + Copy>(values: impl Iterator<Item = T>, parts: usize) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    let place = values.len().checked_sub(1)? / parts;
    Some(*values.select_nth_unstable(place).1)
}
