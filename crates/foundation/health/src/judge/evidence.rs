//! Which waits are late, and whether a machine has the excuse of being busy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::Catalog;
use weir_catalog::sessions::{Role, SessionId};

use super::{Judge, Machine, quantile};
use crate::FACTOR;
use crate::lateness::MachineId;
use crate::timeouts::{
    HARMLESS_IN_A_HURRY, HARMLESS_WAIT, MEMORY, ROUND, SLOW_MACHINE, TRANSFER, UNANSWERED, beat, leaders_allowance,
    slots, ticks,
};
use crate::{Orders, Ping, Report, Resource};

/// A rate is averaged over about this long, so that a sudden load shows before its machine can be found slow.
const SMOOTHING: Duration = Duration::from_millis(800);
/// What is left of a peak after one slot. So it halves in about three seconds.
const FADING: f64 = 15.0 / 16.0;
/// A single prompt machine shows that a load can be borne only if it carries this many times as much. Counts are rough.
const MARGIN: f64 = 1.5;
/// How many sound machines are asked to show what they can carry.
const WITNESSES: usize = 3;

/// The worst of some recent waits.
#[derive(Clone, Copy, Default)]
pub(super) struct Peak(Duration);

impl Peak {
    pub fn note(&mut self, waited: Duration) {
        // One long pause of the whole cluster must not blind the judge for long.
        self.0 = self.0.max(waited.min(TRANSFER));
    }

    pub fn is_over(self, limit: Duration) -> bool {
        self.0 > limit
    }

    fn fade(&mut self) {
        self.0 = self.0.mul_f64(FADING);
    }
}

/// One machine's use of one resource.
#[derive(Default)]
pub(super) struct Gauge {
    /// Its latest wait, and the tick of that.
    pub latest: Option<(Duration, u64)>,
    /// Its latest wait that was late.
    pub late: Duration,
    /// The tick until which that counts.
    late_until: u64,
    /// The bytes a second of each of its processes, and the tick at which that said so.
    rates: BTreeMap<SessionId, (f64, u64)>,
    /// The most that they have lately made together. On a full link, bytes are counted in rare, large lumps.
    peak_rate: f64,
    /// Its latest trial transfer while it was sound.
    transfer: Option<Transfer>,
}

#[derive(Clone, Copy)]
struct Transfer {
    took: Duration,
    /// For how long the machine was kept from the processor meanwhile.
    stall: Duration,
    tick: u64,
}

impl Gauge {
    fn carry(&mut self, now: u64, session: SessionId, bytes: u64, period: Duration) {
        self.rates.retain(|_, (_, at)| now - *at <= ticks(SLOW_MACHINE));
        if bytes > 0 && !period.is_zero() {
            let rate = bytes as f64 / period.as_secs_f64();
            let before = self.rates.get(&session).map_or(rate, |(before, _)| *before);
            self.rates.insert(session, (before + (rate - before) * period.div_duration_f64(SMOOTHING).min(1.0), now));
        }
    }

    fn end_slot(&mut self) {
        self.peak_rate = (self.peak_rate * FADING).max(self.rates.values().map(|(rate, _)| rate).sum());
    }
}

impl Judge {
    pub(super) fn weigh(&mut self, catalog: &Catalog, id: MachineId, session: SessionId, report: &Report) {
        let now = self.presence.now;
        if report.is_hurried {
            self.hurried_until = now + ticks(SLOW_MACHINE);
        }
        let machine = &mut self.machines[id.0];
        machine.network.carry(now, session, report.network_bytes, report.period);
        machine.disk.carry(now, session, report.disk_bytes, report.period);
        machine.longest_stall.note(report.stall);
        report.overslept.inspect(|&overslept| machine.naps.note(Some(session), overslept));
        if let Some(waited) = report.disk_wait {
            self.weigh_disk(id, waited);
        }
        for &Ping { to, waited } in &report.pings {
            self.machine_of(catalog, to).inspect(|&peer| self.weigh_ping([id, peer], waited));
        }
        if let Some((resource, took)) = report.transfer {
            self.weigh_transfer(id, resource, Transfer { took, stall: report.stall, tick: now });
        }
        for other in Vec::from_iter(report.leaderless.iter().filter_map(|&other| self.machine_of(catalog, other))) {
            let known = &mut self.machines[other.0].leaderless;
            *known = if known.contains(&now) { known.start } else { now }..now + ticks(UNANSWERED);
        }
    }

    fn weigh_ping(&mut self, [id, peer]: [MachineId; 2], waited: Duration) {
        if !self.machines[peer.0].is_peer(Resource::Network) {
            return;
        }
        let is_of_leader = [id, peer].iter().any(|end| self.machines[end.0].name == self.own_machine);
        // Where others are short of processor time too, whoever leads has the least to spare.
        // Their reports may miss their stalls, but the time that their trial traffic takes does not.
        let is_crowded = self.network.is_starved || self.network.usual_transfer > Some(HARMLESS_WAIT * 2);
        let leaders = leaders_allowance(self.workers).max(if is_crowded { 2 } else { 1 });
        let allowance = if is_of_leader { leaders } else { 1 };
        let is_late = waited > self.late_after(Resource::Network) * allowance;
        let ordinary = self.ordinary_wait(Resource::Network) * allowance;
        let machine = &mut self.machines[id.0];
        machine.pings.insert(peer, waited);
        // A wait for a machine that is about to be convicted says nothing against a suspect.
        if let Some(trial) = machine.trial.as_mut().filter(|_| !self.network.culprits.contains(&peer)) {
            trial.note_ping([id, peer], waited, is_late, ordinary);
            machine.network.late = if is_late { waited } else { machine.network.late };
        }
        if machine.is_peer(Resource::Network) {
            self.network.lateness.note([id, peer], is_late);
            if is_late {
                [id, peer].into_iter().for_each(|end| self.machines[end.0].network.late = waited);
            }
            if is_late && waited >= ROUND {
                self.alert_until = self.presence.now + ticks(SLOW_MACHINE);
            }
        }
    }

    pub(super) fn weigh_disk(&mut self, id: MachineId, waited: Duration) {
        // A process that is kept from running starts its write late, and hears of it late.
        let Machine { longest_stall, naps, .. } = &self.machines[id.0];
        let is_late = waited > self.late_after(Resource::Disk) + longest_stall.0.max(naps.typical()) * 2;
        let machine = &mut self.machines[id.0];
        if machine.is_peer(Resource::Disk) {
            machine.disk.latest = Some((waited, self.presence.now));
            self.disk.lateness.note([id, id], is_late);
            if is_late {
                // Stores report less often than slots end, and a long wait has filled all the time between.
                (machine.disk.late, machine.disk.late_until) =
                    (waited, self.presence.now + ticks(waited.min(beat(Role::Store))));
            }
        }
    }

    fn weigh_transfer(&mut self, id: MachineId, resource: Resource, transfer: Transfer) {
        // As for a ping, a stall at each end could befall any machine.
        let (took, comparison) = (transfer.took.saturating_sub(self.usual_stall * 2), self.comparison(resource));
        // The last two sound machines may fail each other, and so show nothing. What is harmless needs no comparison.
        let stands_alone = comparison.unanswered_slots >= slots(TRANSFER) && took <= HARMLESS_IN_A_HURRY;
        let usual = comparison.usual_transfer.or(stands_alone.then_some(took));
        let longest = self.transfers(resource, MEMORY).map(|(_, it)| it.took).max().unwrap_or_default();
        let machine = &mut self.machines[id.0];
        if machine.is_peer(resource) {
            machine.gauge_mut(resource).transfer = Some(transfer);
        } else if let (Some(trial), Some(usual)) = (&mut machine.trial, usual) {
            trial.note_transfer(resource, took, usual, longest);
        }
    }

    pub(super) fn end_slots(&mut self, count: u32) {
        let now = self.presence.now;
        for id in (0..self.machines.len()).map(MachineId) {
            let machine = &mut self.machines[id.0];
            machine.longest_stall.fade();
            machine.longest_gap.fade();
            machine.network.end_slot();
            machine.disk.end_slot();
            if now < machine.disk.late_until && machine.is_peer(Resource::Disk) {
                self.disk.lateness.note([id, id], true);
            }
        }
        // Of three machines' links, one slow machine has two.
        let peers = |resource| self.machines.iter().filter(move |machine| machine.is_peer(resource));
        let pings = peers(Resource::Network).flat_map(|machine| machine.pings.values().copied());
        let disks = peers(Resource::Disk).filter_map(|machine| machine.disk.latest);
        let disks = disks.filter(|(_, at)| now - at < ticks(MEMORY)).map(|(waited, _)| waited);
        // Where few are sound, all links among them may be one slow machine's, and only the suspects' pings show that.
        let with_suspects = self.machines.iter().flat_map(|machine| machine.pings.values().copied());
        (self.network.usual, self.disk.usual) = (
            quantile(pings, 4).min(quantile(with_suspects, 4)).unwrap_or_default(),
            quantile(disks, 2).unwrap_or_default(),
        );
        let median = |peak: fn(&Machine) -> Peak| quantile(peers(Resource::Network).map(|it| peak(it).0), 2);
        // Rounds may end just between the stops of a rhythm. The naps see those, but a prober tells only half.
        self.usual_stall =
            median(|machine| machine.longest_stall).unwrap_or_default().max(self.usual_oversleeping() * 2);
        self.usual_gap = median(|machine| machine.longest_gap).unwrap_or_default();
        for resource in [Resource::Network, Resource::Disk] {
            let usual = quantile(self.transfers(resource, MEMORY).map(|(_, it)| it.took), 2);
            // A machine that is short of processor time keeps a ping waiting behind all of its work.
            let is_starved = self.transfers(resource, MEMORY).any(|(_, it)| it.stall > HARMLESS_WAIT / 2);
            // Most are worked out from a small piece, which makes much of any queue that it met. The quickest met least.
            let quickest = self.transfers(resource, MEMORY).map(|(_, it)| it.took).min();
            let burst = if is_starved { usual } else { quickest.map(|took| took / FACTOR) }.unwrap_or_default();
            let comparison = self.comparison_mut(resource);
            (comparison.usual_transfer, comparison.burst, comparison.is_starved) = (usual, burst, is_starved);
            let is_unanswered = usual.is_none() && now < comparison.curious_until;
            comparison.unanswered_slots = if is_unanswered { comparison.unanswered_slots + count } else { 0 };
        }
        self.network.lateness.end_slots(count);
        self.disk.lateness.end_slots(count);
    }

    /// The longest wait that does no harm just now.
    pub(super) fn harmless(&self, resource: Resource) -> Duration {
        let is_hurried = resource == Resource::Network && self.presence.now < self.hurried_until;
        if is_hurried { HARMLESS_IN_A_HURRY } else { HARMLESS_WAIT }
    }

    /// A wait is late if it does harm, is far longer than most machines', and could not befall any of them.
    pub(super) fn late_after(&self, resource: Resource) -> Duration {
        self.harmless(resource).max(self.ordinary_wait(resource))
    }

    fn ordinary_wait(&self, resource: Resource) -> Duration {
        (self.comparison(resource).usual * FACTOR).max(self.chance_wait(resource))
    }

    /// What could befall any machine: a stall at each end, or a burst of traffic.
    pub(super) fn chance_wait(&self, resource: Resource) -> Duration {
        (self.usual_stall * 2).max(self.comparison(resource).burst)
    }

    /// Whether `id` is late only because it does more than the prompt machines, and over half of what any of them could.
    /// Until they have shown what they can, it may be.
    pub(super) fn is_busy(&self, id: MachineId, resource: Resource) -> bool {
        let rate = self.machines[id.0].gauge(resource).peak_rate;
        let others = self.each().filter(|(other, _)| self.can_witness(*other, resource));
        let others = Vec::from_iter(others.map(|(_, other)| other.gauge(resource).peak_rate));
        let carrying = |least: f64| others.iter().filter(|other| **other >= least).count();
        let is_matched = carrying(rate * MARGIN) > 0 || 2 * carrying(rate) >= others.len();
        let bytes = Orders::TRANSFER_BYTES as f64 * if resource == Resource::Network { 2.0 } else { 1.0 };
        let is_beyond_them = |usual: Duration| !is_matched && rate * usual.as_secs_f64() >= bytes / 2.0;
        let is_ordinary = self.machines[id.0].gauge(resource).late <= self.late_after(resource);
        // A leader that stands still for long would take too long to question the others.
        let is_unexplained = !is_matched || self.machines[id.0].longest_stall.0 <= HARMLESS_WAIT;
        // One whose links are so slow that its answers come too late can never question them.
        let is_unheard =
            self.machines[id.0].name == self.own_machine && self.comparison(resource).unanswered_slots >= slots(MEMORY);
        is_ordinary || self.comparison(resource).usual_transfer.map_or(is_unexplained && !is_unheard, is_beyond_them)
    }

    /// Whether `id` is kept from the processor for long enough to explain a good part of a late ping.
    pub(super) fn is_stalling(&self, id: MachineId) -> bool {
        let machine = &self.machines[id.0];
        machine.longest_stall.0 > (self.late_after(Resource::Network) / 2).max(machine.network.late / (2 * FACTOR))
    }

    fn can_witness(&self, id: MachineId, resource: Resource) -> bool {
        self.machines[id.0].is_peer(resource) && !self.comparison(resource).culprits.contains(&id)
    }

    fn transfers(&self, resource: Resource, life: Duration) -> impl Iterator<Item = (MachineId, Transfer)> {
        let peers = self.each().filter(move |(id, _)| self.can_witness(*id, resource));
        let known = peers.filter_map(move |(id, machine)| Some((id, machine.gauge(resource).transfer?)));
        known.filter(move |(_, it)| self.presence.now - it.tick < ticks(life))
    }

    pub(super) fn transfer_wanted_of(&mut self, id: MachineId) -> Option<Resource> {
        match &self.machines[id.0].trial {
            Some(trial) => trial.transfer_wanted(),
            None => {
                [Resource::Network, Resource::Disk].into_iter().find(|&resource| self.call_as_witness(id, resource))
            }
        }
    }

    fn call_as_witness(&mut self, id: MachineId, resource: Resource) -> bool {
        let now = self.presence.now;
        if now >= self.comparison(resource).curious_until || !self.can_witness(id, resource) {
            return false;
        }
        let mut witnesses = BTreeSet::from_iter(self.transfers(resource, MEMORY / 2).map(|(id, _)| id));
        let asked = &mut self.comparison_mut(resource).asked;
        asked.retain(|_, at| now - *at < ticks(TRANSFER));
        witnesses.extend(asked.keys());
        witnesses.len() < WITNESSES && !witnesses.contains(&id) && asked.insert(id, now).is_none()
    }
}
