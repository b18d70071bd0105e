//! Which waits are late, and whether a machine has the excuse of being busy.

use std::time::Duration;

use weir_catalog::Catalog;
use weir_catalog::sessions::{Role, SessionId};

use super::harm::{Harm, Waiter};
use super::{Comparison, Judge, Machine, MachineId, quantile};
use crate::Resource::{Disk, Network, Processor};
use crate::timeouts::{
    HARMLESS_IN_A_HURRY, HARMLESS_WAIT, MEMORY, ROUND, SLOT, SLOW_MACHINE, TICK, TRANSFER, UNANSWERED, beat,
    leaders_allowance, slots, ticks,
};
use crate::{FACTOR, Orders, Report, Resource};

/// The weight of one slot in a rate. A sudden load thus shows before its machine can be found slow.
const SMOOTHING: f64 = 3.0 / 8.0;
/// What is left of a peak after one slot. So it halves in about three seconds.
const FADING: f64 = 15.0 / 16.0;
/// A single prompt machine shows that a load can be borne only if it carries this many times as much. Counts are rough.
const MARGIN: f64 = 1.5;
/// How many sound machines are asked to show what they can carry.
const WITNESSES: usize = 3;

/// One machine's use of one resource.
#[derive(Default)]
pub(super) struct Gauge {
    /// Its latest wait that was late, and the tick until which that counts.
    pub late: Duration,
    late_until: u64,
    pub harm: Harm,
    /// Its bytes in this slot, its bytes a second, and the peak of those. A full link counts its bytes in rare lumps.
    bytes: u64,
    rate: f64,
    peak_rate: f64,
}

#[derive(Clone, Copy)]
pub(super) struct Transfer {
    by: MachineId,
    took: Duration,
    /// For how long the machine was kept from the processor meanwhile.
    stall: Duration,
    tick: u64,
}

impl Judge {
    pub(super) fn weigh(&mut self, catalog: &Catalog, id: MachineId, session: SessionId, report: &Report) {
        let now = self.presence.now;
        if report.is_hurried {
            self.hurried_until = now + ticks(SLOW_MACHINE);
        }
        self.machines[id].gauges[Network].bytes += report.network_bytes;
        self.machines[id].gauges[Disk].bytes += report.disk_bytes;
        self.weigh_own_waits(id, Some(session), report.stall, report.disk_wait);
        let quickest = report.pings.iter().map(|ping| ping.waited).min().unwrap_or_default();
        for ping in &report.pings {
            let peer = self.machine_of(catalog, ping.to).filter(|peer| self.machines[*peer].is_peer(Network));
            peer.inspect(|&peer| self.weigh_wait(Network, [id, peer], None, ping.waited, quickest));
        }
        if let Some((resource, took, stall)) = report.transfer {
            self.weigh_transfer(id, resource, Transfer { by: id, took, stall, tick: now });
        }
        for peer in Vec::from_iter(report.unanswered.iter().filter_map(|&peer| self.machine_of(catalog, peer))) {
            self.machines[peer].absence.note_witness(id, now);
        }
        report.doubts.iter().for_each(|link| self.doubt(link));
        for other in Vec::from_iter(report.leaderless.iter().filter_map(|&other| self.machine_of(catalog, other))) {
            let known = &mut self.machines[other].leaderless;
            *known = if known.contains(&now) { known.start } else { now }..now + ticks(UNANSWERED);
        }
    }

    pub(super) fn weigh_own_waits(
        &mut self,
        id: MachineId,
        waiter: Waiter,
        stall: Duration,
        disk_wait: Option<Duration>,
    ) {
        // One long pause of the whole cluster must not blind the judge for long.
        let machine = &mut self.machines[id];
        machine.timer = machine.timer.max(stall.min(TRANSFER));
        machine.stall = machine.stall.max(machine.timer);
        (stall > HARMLESS_WAIT).then(|| machine.absence.note_delay(self.presence.now));
        self.weigh_wait(Processor, [id, id], waiter, stall, stall);
        if let Some(waited) = disk_wait.filter(|_| self.machines[id].is_peer(Disk)) {
            self.weigh_wait(Disk, [id, id], None, waited, waited);
        }
    }

    /// The first of the `ends` has `waited` for the second. `quickest` is the shortest such wait in its report.
    fn weigh_wait(
        &mut self,
        resource: Resource,
        ends @ [id, peer]: [MachineId; 2],
        waiter: Waiter,
        waited: Duration,
        quickest: Duration,
    ) {
        let (now, machine) = (self.presence.now, &self.machines[id]);
        let is_of_leader = resource != Disk && ends.iter().any(|end| self.machines[*end].name == self.own_machine);
        // Where others are short of processor time too, whoever leads has the least to spare.
        let leaders = leaders_allowance(self.workers, self.calling_workers)
            .max(1 + u32::from(self.comparisons[Network].is_crowded));
        let allowance = if is_of_leader { leaders } else { 1 };
        // A process that is kept from running starts its write late, and hears of it late.
        let excused = if resource == Disk { machine.stall * 2 } else { Duration::ZERO };
        // One that was too slow for a job in a hurry still is, though the job has caught up without it.
        let was_hurried =
            machine.probation.as_ref().is_some_and(|it| it.suspect.verdict.harmless == HARMLESS_IN_A_HURRY);
        let is_late = waited > self.late_after(resource) * allowance + excused
            || was_hurried && quickest > HARMLESS_IN_A_HURRY.max(self.ordinary_wait(resource) * allowance);
        let is_peer = machine.is_peer(resource);
        self.comparisons[resource].latest.insert(ends, waited);
        self.machines[id].gauges[resource].harm.note(now, waiter, waited);
        if is_peer && peer != id {
            self.machines[peer].gauges[resource].harm.note(now, waiter, waited);
        }
        // What only the leader is allowed is not prompt either.
        (is_late || waited <= self.late_after(resource) + excused).then(|| self.note(resource, ends, is_late));
        if is_late {
            // Processes report less often than slots end, and a long wait has filled all the time between.
            let lasts = if id == peer { ticks(waited.min(beat(Role::Store))) } else { 0 };
            for end in [id, if is_peer { peer } else { id }] {
                let gauge = &mut self.machines[end].gauges[resource];
                (gauge.late, gauge.late_until) = (waited, gauge.late_until.max(now + lasts));
            }
            if is_peer && resource == Network && waited >= ROUND {
                self.alert_until = now + ticks(SLOW_MACHINE);
            }
        }
    }

    /// A suspect's waits count only in its own probation, and not if they were for a machine that is about to join it.
    fn note(&mut self, resource: Resource, ends @ [id, peer]: [MachineId; 2], is_late: bool) {
        let (machine, comparison) = (&mut self.machines[id], &mut self.comparisons[resource]);
        if machine.is_peer(resource) {
            comparison.evidence.note(ends, is_late);
        } else if let Some(probation) = machine.probation.as_mut().filter(|_| !comparison.culprits.contains(&peer)) {
            probation.evidence[resource].note(ends, is_late);
        }
    }

    fn weigh_transfer(&mut self, id: MachineId, resource: Resource, transfer: Transfer) {
        // As for a ping, a stall at each end could befall any machine.
        let (took, comparison) = (transfer.took.saturating_sub(self.usual_stall * 2), &self.comparisons[resource]);
        // The last two sound machines may fail each other, and so show nothing. What is harmless needs no comparison.
        let stands_alone = comparison.unanswered_slots >= slots(TRANSFER) && took <= HARMLESS_IN_A_HURRY;
        let usual = comparison.usual_transfer.or(stands_alone.then_some(took));
        let longest = self.transfers(resource).map(|it| it.took).max().unwrap_or_default();
        let machine = &mut self.machines[id];
        machine.stall = machine.stall.max(transfer.stall.min(TRANSFER));
        if machine.is_peer(resource) {
            self.comparisons[resource].asked_until.insert(id, transfer.tick + ticks(MEMORY / 2));
            self.comparisons[resource].transfers.push(transfer);
        } else if let (Some(probation), Some(usual)) = (&mut machine.probation, usual) {
            probation.note_transfer(resource, took, usual, longest);
        }
    }

    pub(super) fn end_slots(&mut self, count: u32) {
        let now = self.presence.now;
        for machine in &mut self.machines {
            [&mut machine.stall, &mut machine.timer, &mut machine.gap]
                .into_iter()
                .for_each(|it| *it = it.mul_f64(FADING));
            for Gauge { bytes, rate, peak_rate, .. } in &mut machine.gauges {
                *rate += (std::mem::take(bytes) as f64 / (SLOT * count).as_secs_f64() - *rate) * SMOOTHING;
                *peak_rate = rate.max(*peak_rate * FADING);
            }
        }
        let peers = || self.machines.iter().filter(|machine| machine.is_peer(Network));
        let median = |peak: fn(&Machine) -> Duration| quantile(peers().map(peak), 2).unwrap_or_default();
        (self.usual_stall, self.usual_timer, self.usual_gap) =
            (median(|it| it.stall), median(|it| it.timer), median(|it| it.gap));
        for resource in [Network, Processor, Disk] {
            for id in 0..self.machines.len() {
                (now < self.machines[id].gauges[resource].late_until).then(|| self.note(resource, [id, id], true));
            }
            self.comparisons[resource].transfers.retain(|it| now - it.tick < ticks(MEMORY));
            let usual = quantile(self.transfers(resource).map(|it| it.took), 2);
            // A machine that is short of processor time keeps a ping waiting behind all of its work.
            let is_starved = self.transfers(resource).any(|it| it.stall > HARMLESS_WAIT / 2);
            // Most are worked out from a small piece, which makes much of any queue that it met. The quickest met least.
            let quickest = self.transfers(resource).map(|it| it.took).min();
            let it = &mut self.comparisons[resource];
            it.burst = if is_starved { usual } else { quickest.map(|took| took / FACTOR) }.unwrap_or_default();
            (it.usual_transfer, it.is_crowded) = (usual, is_starved || usual > Some(HARMLESS_WAIT * 2));
            it.unanswered_slots =
                if usual.is_none() && now < it.curious_until { it.unanswered_slots + count } else { 0 };
            // Of three machines' links, one slow machine has two.
            it.usual = quantile(it.latest.values().copied(), if resource == Disk { 2 } else { 4 }).unwrap_or_default();
            it.evidence.end_rounds(count);
            it.asked_until.retain(|_, until| now < *until);
        }
    }

    /// The longest wait that does no harm just now.
    pub(super) fn harmless(&self, resource: Resource) -> Duration {
        if resource != Disk && self.presence.now < self.hurried_until { HARMLESS_IN_A_HURRY } else { HARMLESS_WAIT }
    }

    /// A wait is late if it does harm, is far longer than most machines', and could not befall any of them.
    pub(super) fn late_after(&self, resource: Resource) -> Duration {
        self.harmless(resource).max(self.ordinary_wait(resource))
    }

    fn ordinary_wait(&self, resource: Resource) -> Duration {
        (self.comparisons[resource].usual * FACTOR).max(self.chance_wait(resource))
    }

    /// What could befall any machine: a stall at each end, or a burst of traffic.
    pub(super) fn chance_wait(&self, resource: Resource) -> Duration {
        let stall = if resource == Processor { self.usual_timer } else { self.usual_stall };
        (stall * 2).max(self.comparisons[resource].burst)
    }

    /// Whether `id` is late only because it does more than the prompt machines, and over half of what any of them could.
    /// Until they have shown what they can, it may be.
    pub(super) fn is_busy(&self, id: MachineId, resource: Resource) -> bool {
        let (machine, comparison) = (&self.machines[id], &self.comparisons[resource]);
        let Gauge { peak_rate: rate, late, .. } = machine.gauges[resource];
        if resource == Processor {
            // Where all have the same quota, the busiest is the first to wait out the rest of a period.
            let Comparison { usual_transfer, is_crowded, .. } = self.comparisons[Network];
            return late <= self.late_after(resource)
                || late <= HARMLESS_WAIT && (is_crowded || usual_transfer.is_none());
        }
        let carrying = |least: f64| self.witnesses(resource).filter(|other| other.peak_rate >= least).count();
        let is_matched = carrying(rate * MARGIN) > 0 || 2 * carrying(rate) >= carrying(0.0);
        let bytes = Orders::TRANSFER_BYTES as f64 * if resource == Network { 2.0 } else { 1.0 };
        let is_beyond_them = |usual: Duration| !is_matched && rate * usual.as_secs_f64() >= bytes / 2.0;
        // A leader that stands still for long would take too long to question the others.
        let is_unexplained = !is_matched || machine.stall <= HARMLESS_WAIT;
        // One whose links are so slow that its answers come too late can never question them.
        let is_unheard = machine.name == self.own_machine && comparison.unanswered_slots >= slots(MEMORY);
        late <= self.late_after(resource)
            || comparison.usual_transfer.map_or(is_unexplained && !is_unheard, is_beyond_them)
    }

    fn is_witness(&self, id: MachineId, resource: Resource) -> bool {
        self.machines[id].is_peer(resource) && !self.comparisons[resource].culprits.contains(&id)
    }

    /// The gauges of the machines that nothing stands against.
    fn witnesses(&self, resource: Resource) -> impl Iterator<Item = &Gauge> {
        let ids = (0..self.machines.len()).filter(move |id| self.is_witness(*id, resource));
        ids.map(move |id| &self.machines[id].gauges[resource])
    }

    fn transfers(&self, resource: Resource) -> impl Iterator<Item = Transfer> {
        self.comparisons[resource].transfers.iter().copied().filter(move |it| self.is_witness(it.by, resource))
    }

    /// Notes a report of the prober of `id`, and says on what it is to send a piece of trial traffic.
    pub(super) fn hear_prober(&mut self, id: MachineId) -> Option<Resource> {
        let (now, machine) = (self.presence.now, &mut self.machines[id]);
        let gap = TICK * machine.reported_at.replace(now).map_or(0, |before| now - before) as u32;
        machine.gap = machine.gap.max(gap.saturating_sub(SLOT).min(TRANSFER));
        (gap > SLOT + TICK).then(|| machine.absence.note_delay(now));
        if let Some(probation) = &machine.probation {
            return probation.transfer_wanted();
        }
        let resource = [Network, Disk].into_iter().find(|&resource| {
            let Comparison { curious_until, asked_until, .. } = &self.comparisons[resource];
            let asked = || asked_until.iter().filter(|(it, until)| now < **until && self.is_witness(**it, resource));
            now < *curious_until
                && self.is_witness(id, resource)
                && asked().all(|(it, _)| *it != id)
                && asked().count() < WITNESSES
        })?;
        self.comparisons[resource].asked_until.insert(id, now + ticks(TRANSFER));
        Some(resource)
    }
}
