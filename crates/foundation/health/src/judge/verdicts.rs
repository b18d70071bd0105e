//! From evidence to verdicts.

use std::collections::BTreeSet;

use weir_catalog::Catalog;
use weir_catalog::health::{Ailment, Verdict};
use weir_catalog::sessions::Role;
use weir_runtime::version::ClusterVersion;

use super::probation::Probation;
use super::{Judge, Machine, MachineId};
use crate::Resource::{Disk, Network, Processor};
use crate::evidence::Count;
use crate::presence::REPEAT_TICKS;
use crate::timeouts::{HARMLESS_WAIT, SLOW_MACHINE, STALL, slots, ticks};
use crate::{Account, FACTOR, Resource};

/// Each machine with its new verdict, or with none if it is released.
pub(super) type Verdicts = Vec<(MachineId, Option<Verdict>)>;

/// How the machines that are heard stand, on one resource.
struct Census {
    peers: usize,
    /// The suspects that are slow now.
    slow: usize,
    /// Those that were, and now keep up.
    mended: usize,
    /// Those that were silent.
    returning: usize,
    /// If more than these are slow, that is how this cluster is.
    quota: usize,
}

impl Judge {
    pub(super) fn judge_waits(&mut self, resource: Resource) -> Verdicts {
        let Census { peers, slow, mended, quota, .. } = self.census(resource);
        // One machine that is slow beside sound ones is never how the cluster is. It takes two others to show that.
        let room = if slow == quota && quota > 0 { 1 } else { quota.saturating_sub(slow) };
        let room = room.min((peers + mended).saturating_sub(2));
        let (comparison, late_after) = (&self.comparisons[resource], self.late_after(resource));
        let mut complaints = vec![0; self.machines.len()];
        for suspect in (0..self.machines.len()).filter(|id| !self.machines[*id].is_peer(resource)) {
            for (&[_, id], waited) in comparison.latest.range([suspect, 0]..[suspect + 1, 0]) {
                complaints[id] += usize::from(*waited > late_after);
            }
        }
        let rank = |&id: &MachineId, account: Account| {
            let rank = (account.late_waits, complaints[id], self.machines[id].name != self.own_machine);
            account.is_suspicious().then_some(rank)
        };
        // Those that there is no room for are worked out too, or suspects would fail their probation for waiting for them.
        let mut culprits = comparison.evidence.culprits(room.max(quota).min(peers.saturating_sub(1)), rank);
        comparison.evidence.narrow_down(&mut culprits, Account::is_suspicious);
        if !culprits.is_empty() {
            let [others, theirs] = self.count_waits(resource, culprits.keys());
            culprits.retain(|_, _| theirs.stands_out_from(others));
        }
        // What makes the judge lenient must be kept up to date.
        if !culprits.is_empty() || self.chance_wait(resource) > HARMLESS_WAIT {
            self.be_curious(if resource == Disk { Disk } else { Network });
        }
        // One that has been late for long enough takes the others with it, so that a zone costs one recovery.
        let does_harm = |id: MachineId| self.machines[id].gauges[resource].harm.is_proven(self.presence.now);
        let is_proven = culprits.len() <= room && culprits.iter().any(|(id, it)| it.is_proof() && does_harm(*id));
        let comparison = &mut self.comparisons[resource];
        comparison.culprits = culprits.keys().copied().collect();
        // A machine that came upon the same cut a little later would cost a recovery of its own.
        comparison.held_slots = if is_proven { comparison.held_slots.saturating_add(1) } else { 0 };
        let may_wait = resource == Network && comparison.held_slots <= slots(SLOW_MACHINE / 2);
        let is_due = is_proven && !(may_wait && comparison.evidence.is_late_without(|it| culprits.contains_key(it)));
        let slow = BTreeSet::from_iter(culprits.into_keys().filter(|id| is_due && !self.is_busy(*id, resource)));
        if slow.is_empty() {
            return Vec::new();
        }
        let cut_off = self.comparisons[resource].evidence.cut_off(&slow);
        slow.into_iter().map(|id| (id, Some(self.diagnose(id, resource, cut_off.contains(&id))))).collect()
    }

    /// Counts the waits that none of the `culprits` was an end of, and then the others.
    fn count_waits<'a>(&self, resource: Resource, culprits: impl IntoIterator<Item = &'a MachineId>) -> [Count; 2] {
        let mut is_culprit = vec![false; self.machines.len()];
        culprits.into_iter().for_each(|id| is_culprit[*id] = true);
        self.comparisons[resource].evidence.count(|id| is_culprit[*id])
    }

    /// Several machines that reach the other voters, but not this one, are explained by one machine: this one.
    pub(super) fn judge_own_hearing(&self) -> Option<(MachineId, Option<Verdict>)> {
        let own = *self.ids.get(&self.own_machine).filter(|id| self.machines[**id].probation.is_none())?;
        // From far away it hears them too fitfully to judge pings. But any leader is as late that lacks processor time.
        let (now, is_starved) = (self.presence.now, self.machines[own].stall > HARMLESS_WAIT / 4);
        let is_unheard = |Machine { leaderless, silence, .. }: &&Machine| {
            let is_fitful = !is_starved && now >= leaderless.start + ticks(STALL);
            leaderless.contains(&now) && (*silence >= Some(ticks(SLOW_MACHINE)) || is_fitful)
        };
        let unheard = Some(self.machines.iter().filter(is_unheard).count()).filter(|count| *count > 1)?;
        // A machine tells only its peers, so nothing is known of one whose peers are all unheard too.
        let is_known = |it: &&Machine| it.is_heard || it.peers.iter().any(|peer| self.machines[*peer].is_heard);
        // The cluster does without a fifth of its machines, as without a zone. So few may as well have lost this zone.
        (unheard > self.machines.iter().filter(is_known).count() / 5).then_some(())?;
        let usual = self.comparisons[Network].usual;
        Some((
            own,
            Some(Verdict { ailment: Ailment::Cut, waited: SLOW_MACHINE, usual, harmless: HARMLESS_WAIT, worker: None }),
        ))
    }

    fn census(&self, resource: Resource) -> Census {
        let heard = self.machines.iter().filter(|machine| machine.is_heard);
        let suspects = heard.clone().filter(|it| !it.is_peer(resource)).filter_map(|it| it.probation.as_ref());
        let (heard, count) = (heard.count(), suspects.clone().count());
        let returning = suspects.clone().filter(|it| it.ailment() == Ailment::Silent).count();
        let mended = suspects.filter(|it| it.seems_mended() && it.ailment() != Ailment::Silent).count();
        Census { peers: heard - count, slow: count - returning - mended, mended, returning, quota: heard * 2 / 5 }
    }

    fn diagnose(&self, id: MachineId, resource: Resource, is_cut_off: bool) -> Verdict {
        let (machine, waited) = (&self.machines[id], self.machines[id].gauges[resource].late);
        let ailment = match resource {
            Disk => Ailment::Disk,
            Processor => Ailment::Processor,
            // Its stalls explain a good part of the wait.
            Network if machine.stall > (self.late_after(Network) / 2).max(waited / (2 * FACTOR)) => Ailment::Processor,
            Network if is_cut_off => Ailment::Cut,
            Network => Ailment::Network,
        };
        Verdict {
            ailment,
            waited,
            usual: self.comparisons[resource].usual,
            harmless: self.harmless(resource),
            worker: None,
        }
    }

    /// See [`Verdict::worker`].
    pub(super) fn starved_worker(&self, id: MachineId, ailment: Ailment, catalog: &Catalog) -> Option<u32> {
        (ailment == Ailment::Processor && catalog.plan.version >= ClusterVersion::FOURTH).then_some(())?;
        let waiter = self.machines[id].gauges[Processor].harm.lone_waiter(self.presence.now)?;
        catalog.sessions.get(waiter).filter(|it| it.node.role == Role::Worker).map(|it| it.node.index)
    }

    pub(super) fn judge_probations(&mut self, slots: u32, catalog: &Catalog) -> Verdicts {
        let (epoch, running_ms) = (catalog.latest_epoch(), catalog.history.running_ms());
        let has_committed = std::mem::replace(&mut self.epoch, epoch) != epoch || epoch.is_none();
        let suspects = (0..).zip(&self.machines).filter(|(_, machine)| machine.is_heard);
        let suspects = Vec::from_iter(suspects.filter_map(|(id, it)| Some((id, it.probation.as_ref()?.resource()))));
        if suspects.is_empty() {
            return Vec::new();
        }
        let sound = [Network, Processor, Disk].map(|it| self.count_waits(it, &self.comparisons[it].culprits)[0]);
        let late_on = |&(id, _): &(MachineId, _)| self.machines[id].probation.as_mut()?.end_slots(slots, id, sound);
        let late_on = Vec::from_iter(suspects.iter().map(late_on));
        let censuses = [Network, Processor, Disk].map(|resource| self.census(resource));
        let judge = |((id, resource), late_on): ((MachineId, Resource), Option<Resource>)| {
            let Census { peers, slow, mended, returning, quota } = censuses[resource];
            if self.machines[id].probation.as_ref()?.transfer_wanted().is_some() {
                self.be_curious(resource);
            }
            let probation: &Probation = self.machines[id].probation.as_ref()?;
            // One sound machine has nobody to show what a transfer should take. And a few that try many may be the slow ones.
            let is_beyond_compare = match probation.ailment() {
                Ailment::Stalls => false,
                Ailment::Silent if slow + returning > quota => true,
                _ => peers < 2 && (mended == 0 || probation.seems_mended()),
            };
            if is_beyond_compare || probation.has_passed(slow + mended > quota, has_committed, running_ms) {
                return Some((id, None));
            }
            // A verdict that came early may have taken slowness for silence, or a cut for slowness.
            let is_cut_off = |resource: Resource| !probation.evidence[resource].cut_off(&[id].into()).is_empty();
            let verdict = late_on.map(|resource| self.diagnose(id, resource, is_cut_off(resource)))?;
            matches!((probation.ailment(), verdict.ailment), (Ailment::Silent, _) | (Ailment::Network, Ailment::Cut))
                .then_some((id, Some(verdict)))
        };
        suspects.into_iter().zip(late_on).filter_map(judge).collect()
    }

    fn be_curious(&mut self, resource: Resource) {
        self.comparisons[resource].curious_until = self.presence.now + ticks(SLOW_MACHINE);
    }

    /// Gives nothing while an earlier verdict on `id` is on its way.
    pub(super) fn pronounce(&mut self, id: MachineId, verdict: Option<Verdict>) -> Option<(String, Option<Verdict>)> {
        let (machine, now) = (&mut self.machines[id], self.presence.now);
        (machine.pending_until <= now).then(|| {
            machine.pending_until = now + REPEAT_TICKS;
            (machine.name.clone(), verdict)
        })
    }
}
