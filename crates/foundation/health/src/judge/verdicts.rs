//! From evidence to verdicts.

use std::time::Duration;

use weir_catalog::Catalog;
use weir_catalog::health::{Ailment, Verdict};

use super::naps::Naps;
use super::trial::Trial;
use super::{Judge, Machine, Standing, quantile};
use crate::Resource;
use crate::lateness::MachineId;
use crate::presence::REPEAT_TICKS;
use crate::timeouts::{HARMLESS_WAIT, SILENT_MACHINE, SLOW_MACHINE, STALL, TICK, slots, ticks};

/// Each machine with its new verdict, or with none if it is cleared.
type Verdicts = Vec<(String, Option<Verdict>)>;

/// How the machines that are heard stand, on one resource.
#[derive(Clone, Copy)]
struct Census {
    peers: usize,
    /// The suspects that are slow now.
    slow: usize,
    /// Those that were, and now keep up.
    mended: usize,
    /// On trial after a silence.
    returning: usize,
    /// If more than these are slow, that is how this cluster is.
    quota: usize,
}

impl Census {
    /// How many more may become suspects.
    fn room(self) -> usize {
        let Census { peers, slow, mended, quota, .. } = self;
        // One machine that is slow beside sound ones is never how the cluster is.
        let room = if slow == quota && quota > 0 { 1 } else { quota.saturating_sub(slow) };
        // It takes two others to show which of three is the slow one.
        room.min((peers + mended).saturating_sub(2))
    }
}

impl Judge {
    /// Takes the catalog's word for how `id` stands.
    pub(super) fn follow_verdict(&mut self, catalog: &Catalog, id: MachineId) {
        let machine = &mut self.machines[id.0];
        let suspect = catalog.health.suspect(&machine.name);
        if machine.trial.as_ref().map(|trial| &trial.suspect) != suspect {
            (machine.trial, machine.pending_until) = (suspect.cloned().map(Trial::new), 0);
        }
        let standing = match machine.trial.as_ref().map(Trial::resource) {
            _ if machine.silence.is_none_or(|silence| silence >= ticks(SILENT_MACHINE)) => Standing::Absent,
            Some(Resource::Network) => Standing::Suspect,
            Some(Resource::Disk) => Standing::SlowDisk,
            None => Standing::Sound,
        };
        if std::mem::replace(&mut machine.standing, standing) == standing {
            return;
        }
        // What it made others wait is explained now, and must count against nobody.
        self.disk.lateness.forget(id);
        if standing == Standing::Absent {
            machine.naps = Naps::default();
        }
        if !machine.is_peer(Resource::Network) {
            machine.pings.clear();
            self.network.lateness.forget(id);
            self.machines.iter_mut().for_each(|other| _ = other.pings.remove(&id));
        }
    }

    pub(super) fn judge_silence(&mut self, catalog: &Catalog, silent: Vec<MachineId>) -> Verdicts {
        let mut verdicts = Verdicts::new();
        for id in silent {
            let machine = &self.machines[id.0];
            if catalog.health.suspect(&machine.name).is_none_or(|it| it.verdict.ailment == Ailment::Disk) {
                let waited = TICK * machine.silence.unwrap_or(0) as u32;
                let verdict =
                    Verdict { ailment: Ailment::Silent, waited, usual: Duration::ZERO, harmless: HARMLESS_WAIT };
                verdicts.extend(self.pronounce(id, Some(verdict)));
            }
        }
        verdicts
    }

    pub(super) fn judge_lateness(&mut self, resource: Resource) -> Verdicts {
        let census @ Census { peers, quota, .. } = self.census(resource);
        let most = census.room();
        // Those that there is no room for are worked out too, or suspects would fail their trials for waiting for them.
        let considered = most.max(quota).min(peers.saturating_sub(1));
        let suspicion =
            |id: MachineId| (self.complaints_of_suspects(id, resource), self.machines[id.0].name != self.own_machine);
        let mut culprits = self.comparison(resource).lateness.culprits(considered, suspicion);
        culprits.is_proven &= culprits.machines.len() <= most;
        // What makes the judge lenient must be kept up to date.
        if !culprits.machines.is_empty() || self.chance_wait(resource) > HARMLESS_WAIT {
            self.be_curious(resource);
        }
        let comparison = self.comparison_mut(resource);
        comparison.culprits = culprits.machines.clone();
        // A machine that came upon the same cut a little later would cost a recovery of its own.
        comparison.held_slots = if culprits.is_proven { comparison.held_slots.saturating_add(1) } else { 0 };
        let may_wait = resource == Resource::Network && comparison.held_slots <= slots(SLOW_MACHINE / 2);
        culprits.is_proven &= !(may_wait && comparison.lateness.is_late_without(&culprits.machines));
        let is_slow = |id: &MachineId| !self.is_busy(*id, resource);
        let slow = Vec::from_iter(culprits.machines.iter().copied().filter(|id| culprits.is_proven && is_slow(id)));
        slow.into_iter().filter_map(|id| self.pronounce(id, Some(self.diagnose(id, resource)))).collect()
    }

    pub(super) fn judge_naps(&mut self) -> Verdicts {
        let usual = self.usual_oversleeping();
        let peers = self.each().filter(|(_, machine)| machine.is_peer(Resource::Network));
        let stopped = Vec::from_iter(peers.filter_map(|(id, machine)| Some((id, machine.naps.excess(usual)?))));
        if stopped.len() > self.census(Resource::Network).room() {
            return Verdicts::new();
        }
        let verdict = |waited| Verdict { ailment: Ailment::Processor, waited, usual, harmless: HARMLESS_WAIT };
        stopped.into_iter().filter_map(|(id, waited)| self.pronounce(id, Some(verdict(waited)))).collect()
    }

    pub(super) fn usual_oversleeping(&self) -> Duration {
        let peers = self.machines.iter().filter(|machine| machine.is_peer(Resource::Network));
        quantile(peers.map(|machine| machine.naps.typical()), 2).unwrap_or_default()
    }

    /// How many suspects' latest pings to `id` were late.
    fn complaints_of_suspects(&self, id: MachineId, resource: Resource) -> usize {
        let suspects =
            self.machines.iter().filter(|it| it.standing == Standing::Suspect && resource == Resource::Network);
        suspects.filter(|it| it.pings.get(&id).is_some_and(|waited| *waited > self.late_after(resource))).count()
    }

    /// Several machines that reach the other voters, but not this one, are explained by one machine: this one.
    pub(super) fn judge_own_hearing(&mut self) -> Option<(String, Option<Verdict>)> {
        let own = *self.ids.get(&self.own_machine).filter(|id| self.machines[id.0].trial.is_none())?;
        // From far away it hears them too fitfully to judge pings. But any leader is as late that lacks processor time.
        let (now, is_starved) = (self.presence.now, self.machines[own.0].longest_stall.is_over(HARMLESS_WAIT / 4));
        let is_unheard = |Machine { leaderless, silence, .. }: &&Machine| {
            let is_fitful = !is_starved && now >= leaderless.start + ticks(STALL);
            leaderless.contains(&now) && (*silence >= Some(ticks(SLOW_MACHINE)) || is_fitful)
        };
        // The cluster does without a fifth of its machines, as without a zone. So few may as well have lost this zone.
        (self.machines.iter().filter(is_unheard).count() > (self.machines.len() / 5).max(1)).then_some(())?;
        let verdict =
            Verdict { ailment: Ailment::Cut, waited: SLOW_MACHINE, usual: self.network.usual, harmless: HARMLESS_WAIT };
        self.pronounce(own, Some(verdict))
    }

    fn census(&self, resource: Resource) -> Census {
        let present = Vec::from_iter(self.machines.iter().filter(|machine| machine.standing != Standing::Absent));
        let peers = present.iter().filter(|machine| machine.is_peer(resource)).count();
        let returning = present.iter().filter(|machine| machine.trial.as_ref().is_some_and(Trial::is_after_silence));
        let returning = returning.count();
        let trials =
            present.iter().filter(|machine| !machine.is_peer(resource)).filter_map(|machine| machine.trial.as_ref());
        let mended = trials.filter(|trial| trial.seems_mended() && !trial.is_after_silence()).count();
        Census {
            peers,
            returning,
            mended,
            slow: present.len() - peers - returning - mended,
            quota: present.len() * 2 / 5,
        }
    }

    fn diagnose(&self, id: MachineId, resource: Resource) -> Verdict {
        let machine = &self.machines[id.0];
        let waited = machine.gauge(resource).late;
        let ailment = match resource {
            Resource::Disk => Ailment::Disk,
            _ if self.is_stalling(id) => Ailment::Processor,
            _ if self.network.lateness.is_cut(id) => Ailment::Cut,
            _ => Ailment::Network,
        };
        Verdict { ailment, waited, usual: self.comparison(resource).usual, harmless: self.harmless(resource) }
    }

    pub(super) fn judge_trials(&mut self, slots: u32) -> Verdicts {
        let mut verdicts = Verdicts::new();
        let on_trial = Vec::from_iter(self.each().filter_map(|(id, it)| Some((id, it.trial.as_ref()?.resource()))));
        let sound = (!on_trial.is_empty()).then(|| self.network.lateness.count(&self.network.culprits, false));
        let usual = self.usual_oversleeping();
        for (id, resource) in on_trial {
            let Census { peers, slow, mended, returning, quota } = self.census(resource);
            let machine = &mut self.machines[id.0];
            let (Some(trial), is_present) = (&mut machine.trial, machine.standing != Standing::Absent) else {
                continue;
            };
            let is_running = is_present && (resource == Resource::Disk || machine.naps.excess(usual).is_none());
            let has_passed = trial.end_slots(slots, id, is_running, sound.unwrap_or_default(), slow + mended > quota);
            let (needs_witnesses, is_slow_too) = (trial.transfer_wanted().is_some(), trial.is_more_than_silent());
            // One sound machine has nobody to show what a transfer should take. And a few that try many may be the slow ones.
            let is_beyond_compare = peers < 2 && (mended == 0 || trial.seems_mended())
                || trial.is_after_silence() && slow + returning > quota;
            if !is_present {
                continue;
            }
            if needs_witnesses {
                self.be_curious(resource);
            }
            if has_passed || is_beyond_compare {
                verdicts.extend(self.pronounce(id, None));
            } else if is_slow_too {
                verdicts.extend(self.pronounce(id, Some(self.diagnose(id, resource))));
            }
        }
        verdicts
    }

    fn be_curious(&mut self, resource: Resource) {
        self.comparison_mut(resource).curious_until = self.presence.now + ticks(SLOW_MACHINE);
    }

    /// Gives nothing while an earlier verdict on `id` is on its way.
    fn pronounce(&mut self, id: MachineId, verdict: Option<Verdict>) -> Option<(String, Option<Verdict>)> {
        let (machine, now) = (&mut self.machines[id.0], self.presence.now);
        (machine.pending_until <= now).then(|| {
            machine.pending_until = now + REPEAT_TICKS;
            (machine.name.clone(), verdict)
        })
    }
}
