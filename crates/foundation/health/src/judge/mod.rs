//! Reports in, changes of the catalog out.

mod evidence;
mod naps;
#[cfg(test)]
mod tests;
mod trial;
mod verdicts;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use weir_catalog::Catalog;
use weir_catalog::changes::Change;
use weir_catalog::sessions::{Role, SessionId};

use self::evidence::{Gauge, Peak};
use self::naps::Naps;
use self::trial::Trial;
use crate::lateness::{Lateness, MachineId};
use crate::presence::{ConnectionId, Presence};
use crate::timeouts::{SILENT_MACHINE, SLOT, SLOW_MACHINE, TICK, ticks};
use crate::{FACTOR, Orders, Report, Resource};

/// Lives as long as one leader of the voters does. All that must outlast that is in the catalog.
pub struct Judge {
    presence: Presence,
    /// Only machines that have a prober are judged.
    ids: BTreeMap<String, MachineId>,
    machines: Vec<Machine>,
    own_machine: String,
    /// How many have a session.
    workers: usize,
    network: Comparison,
    disk: Comparison,
    /// Until this tick, harm counts as being done.
    hurried_until: u64,
    /// Until this tick, all probers ping many machines.
    alert_until: u64,
    /// For how long the present slot has lasted.
    slot_age: Duration,
    /// The time since one of the leader's own naps last counted.
    own_nap_age: Duration,
    /// For how long most machines have lately been kept from the processor.
    usual_stall: Duration,
    /// By how much most probers' reports have lately been overdue.
    usual_gap: Duration,
}

/// How the machines compare on one resource.
#[derive(Default)]
struct Comparison {
    lateness: Lateness,
    /// What a wait takes on most machines.
    usual: Duration,
    /// What a piece of trial traffic takes them, if they have lately been asked.
    usual_transfer: Option<Duration>,
    /// For how long a burst of ordinary work may keep any of them waiting.
    burst: Duration,
    /// Whether any of them was kept from the processor meanwhile.
    is_starved: bool,
    /// The machines that would explain what is late. They are no measure for anybody.
    culprits: BTreeSet<MachineId>,
    /// For how many slots a verdict on them has waited for others.
    held_slots: u32,
    /// Until this tick, sound machines are asked what they can carry.
    curious_until: u64,
    /// For how many slots in a row they have been, with no answer.
    unanswered_slots: u32,
    /// The ticks at which the last few were.
    asked: BTreeMap<MachineId, u64>,
}

#[derive(Default)]
struct Machine {
    name: String,
    standing: Standing,
    /// For how many ticks none of its processes has been heard. `None` while it has no prober.
    silence: Option<u64>,
    network: Gauge,
    disk: Gauge,
    /// The latest wait of its pings to each machine that is no suspect.
    pings: BTreeMap<MachineId, Duration>,
    /// For how long it has been kept from the processor.
    longest_stall: Peak,
    naps: Naps,
    /// The tick of its prober's last report to this judge.
    reported_at: Option<u64>,
    /// By how much those reports have been overdue.
    longest_gap: Peak,
    /// The ticks for which it counts as reaching most voters, but not this one.
    leaderless: Range<u64>,
    trial: Option<Trial>,
    /// A verdict on it is on its way to the catalog until this tick.
    pending_until: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Standing {
    /// It is not heard, so others' waits for it say nothing new.
    #[default]
    Absent,
    /// Its network is under suspicion.
    Suspect,
    /// Only its disk is.
    SlowDisk,
    Sound,
}

impl Judge {
    /// The judge of a voter on `own_machine` that has just become the leader.
    pub fn new(catalog: &Catalog, own_machine: &str) -> Judge {
        let (ids, machines, network, disk, hurried_until, slot_age, usual_stall, usual_gap) = Default::default();
        let (presence, own_machine) = (Presence::taking_over(&catalog.sessions), own_machine.to_owned());
        Judge {
            presence,
            workers: 0,
            ids,
            machines,
            own_machine,
            network,
            disk,
            hurried_until,
            alert_until: 0,
            slot_age,
            own_nap_age: Duration::ZERO,
            usual_stall,
            usual_gap,
        }
    }

    /// Notes a sign of life.
    pub fn heard(&mut self, session: SessionId, connection: ConnectionId) {
        self.presence.heard(session, connection);
    }

    /// Notes that a connection has closed.
    pub fn disconnected(&mut self, connection: ConnectionId) {
        self.presence.disconnected(connection);
    }

    /// Takes in the `report` of `session`, and says what it is to do next if it is a prober.
    pub fn take_report(&mut self, catalog: &Catalog, session: SessionId, report: &Report) -> Orders {
        self.presence.allow(session, report.longest_silence);
        let machine = self.machine_of(catalog, session);
        machine.inspect(|&machine| self.weigh(catalog, machine, session, report));
        let is_prober = catalog.sessions.get(session).is_some_and(|session| session.node.role == Role::Prober);
        let probed = machine.filter(|_| is_prober);
        if let Some(machine) = probed.map(|id| &mut self.machines[id.0]) {
            let gap = machine.reported_at.replace(self.presence.now).map_or(0, |before| self.presence.now - before);
            machine.longest_gap.note((TICK * gap as u32).saturating_sub(SLOT));
        }
        let transfer = probed.and_then(|machine| self.transfer_wanted_of(machine));
        let (late_after, is_alert) = (self.late_after(Resource::Network), self.presence.now < self.alert_until);
        Orders { revision: catalog.health.revision(), late_after, is_alert, transfer }
    }

    /// Takes in for how long the leader's own write has been under way. Its machine may have no store to tell.
    pub fn note_own_disk(&mut self, waited: Duration) {
        if let Some(&machine) = self.ids.get(&self.own_machine).filter(|_| !waited.is_zero()) {
            // Where all machines are short of processor time, it hears of its write only after much other work.
            self.weigh_disk(machine, waited.saturating_sub(self.usual_stall * 2 * FACTOR));
        }
    }

    /// Takes in how late the leader woke for a tick. It has no session to tell.
    pub fn note_own_nap(&mut self, overslept: Duration) {
        // The others tell less often than it ticks, and it must not be the first to stand out once all are stopped alike.
        self.own_nap_age += TICK + overslept;
        if let Some(&machine) = self.ids.get(&self.own_machine).filter(|_| self.own_nap_age > SLOT) {
            self.own_nap_age = Duration::ZERO;
            self.machines[machine.0].naps.note(None, overslept);
        }
    }

    /// Lets one [`TICK`] pass, which `took` so long, and gives the changes that would bring `catalog` up to date.
    pub fn tick(&mut self, catalog: &Catalog, took: Duration) -> Vec<Change> {
        // Where most machines are heard only fitfully, one that is quiet for a little longer is no worse.
        let slack = ticks(self.usual_gap * FACTOR);
        let silent_after = self.call_roll(catalog) + slack;
        let is_silent = |machine: &Machine| machine.silence.is_some_and(|silence| silence >= silent_after);
        let (ids, machines) = (&self.ids, &self.machines);
        let is_named_silent = |name: &str| ids.get(name).is_some_and(|id| is_silent(&machines[id.0]));
        let mut changes = self.presence.tick(&catalog.sessions, slack, is_named_silent);

        let silent = self.each().filter(|(_, machine)| is_silent(machine)).map(|(id, _)| id).collect();
        let mut verdicts = self.judge_silence(catalog, silent);
        // A leader that is slow itself ticks slowly, and must find that out as soon as another would. One pause is no proof.
        self.slot_age += took.clamp(TICK, SLOW_MACHINE / 2);
        if let count @ 1.. = self.slot_age.div_duration_f64(SLOT) as u32 {
            self.slot_age = self.slot_age.saturating_sub(SLOT * count);
            self.end_slots(count);
            verdicts.extend(self.judge_lateness(Resource::Network));
            verdicts.extend(self.judge_lateness(Resource::Disk));
            verdicts.extend(self.judge_naps());
            verdicts.extend(self.judge_trials(count));
            verdicts.extend(self.judge_own_hearing());
        }
        changes.extend((!verdicts.is_empty()).then_some(Change::Judge(verdicts)));
        changes
    }

    /// Brings each machine's silence and standing up to date, and says after how many ticks one is silent.
    fn call_roll(&mut self, catalog: &Catalog) -> u64 {
        self.workers = catalog.sessions.iter().filter(|session| session.node.role == Role::Worker).count();
        for machine in &mut self.machines {
            machine.silence = None;
            machine.naps.forget_ended(&catalog.sessions);
        }
        for prober in catalog.sessions.iter().filter(|session| session.node.role == Role::Prober) {
            let name = &prober.node.machine;
            if !self.ids.contains_key(name) {
                self.ids.insert(name.clone(), MachineId(self.machines.len()));
                self.machines.push(Machine { name: name.clone(), ..Machine::default() });
            }
            self.machines[self.ids[name].0].silence = Some(u64::MAX);
        }
        for session in catalog.sessions.iter() {
            if let Some(silence) =
                self.ids.get(&session.node.machine).and_then(|id| self.machines[id.0].silence.as_mut())
            {
                *silence = self.presence.silence(session.id).min(*silence);
            }
        }
        for id in (0..self.machines.len()).map(MachineId) {
            self.follow_verdict(catalog, id);
        }
        // A leader that is swamped hears from everybody less often.
        let usual = quantile(self.machines.iter().filter_map(|machine| machine.silence), 2).unwrap_or(0);
        ticks(SILENT_MACHINE).max(usual * u64::from(FACTOR))
    }

    fn machine_of(&self, catalog: &Catalog, session: SessionId) -> Option<MachineId> {
        self.ids.get(&catalog.sessions.get(session)?.node.machine).copied()
    }

    fn each(&self) -> impl Iterator<Item = (MachineId, &Machine)> {
        (0..).map(MachineId).zip(&self.machines)
    }

    fn comparison(&self, resource: Resource) -> &Comparison {
        if resource == Resource::Disk { &self.disk } else { &self.network }
    }

    fn comparison_mut(&mut self, resource: Resource) -> &mut Comparison {
        if resource == Resource::Disk { &mut self.disk } else { &mut self.network }
    }
}

impl Machine {
    /// Whether it is compared with the others on `resource`.
    fn is_peer(&self, resource: Resource) -> bool {
        self.standing == Standing::Sound || self.standing == Standing::SlowDisk && resource == Resource::Network
    }

    fn gauge(&self, resource: Resource) -> &Gauge {
        if resource == Resource::Disk { &self.disk } else { &self.network }
    }

    fn gauge_mut(&mut self, resource: Resource) -> &mut Gauge {
        if resource == Resource::Disk { &mut self.disk } else { &mut self.network }
    }
}

/// The value that one in `parts` of `values` lie below: with 2, the median, or the lower of the two.
fn quantile<T: Ord + Copy>(values: impl Iterator<Item = T>, parts: usize) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    let place = values.len().checked_sub(1)? / parts;
    Some(*values.select_nth_unstable(place).1)
}
