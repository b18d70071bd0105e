//! Progress is the last judge: the job goes on without a machine that alone holds it up, whatever is wrong there.
//!
//! Nobody is left out for being busy or behind, since that is progress. Nor is anybody if most machines are stuck.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::health::LeaveOut;
use weir_catalog::sessions::SessionId;
use weir_health::timeouts::{BLOCKED_OPERATOR, SETTLING, STALL};
use weir_runtime::{Moment, faults};

use super::wait::{GRACE, Wait};
use super::{Coordinator, Effect, Fault, Phase, Setback};
use crate::coordinator::blame::{Blame, Parties};
use crate::coordinator::brokers::{Brokers, Server};
use crate::coordinator::loads;
use crate::coordinator::roster::Member;
use crate::coordinator::run::{Run, Step};
use crate::protocol::WorkerIndex;

/// How often it looks. Time is counted in looks, so that a coordinator that was paused blames nobody.
const LOOK: Duration = Duration::from_secs(1);
/// A wait may be longer in a cluster that is slow all over, but by no more than this.
const LONGEST_ALLOWANCE: Duration = Duration::from_secs(30);

/// What is remembered across generations.
#[derive(Debug, Default)]
pub(super) struct Stalls {
    pub own_machine: String,
    pub brokers: Brokers,
    /// The workers whose machines have a verdict, or are left out.
    pub suspects: BTreeSet<SessionId>,
    blame: Blame,
    /// The workers whose threads hang.
    hung: BTreeSet<SessionId>,
    /// Who is left out once the recovery that is under way has shown that the stores and the sinks work, and since when.
    pending: Option<(LeaveOut, Moment)>,
    /// How often the limits have doubled: for the workers, and for the coordinator's own steps.
    doublings: u32,
    pub own_doublings: u32,
    /// For how long its own step has lasted, along with all since the first that failed after the last commit.
    own_wait: Wait,
    has_own_step_failed: bool,
    /// How many generations in a row have ended while a partition was stuck at an offset.
    stuck_offsets: BTreeMap<(String, u32, i64), u32>,
    looked_at: Moment,
}

/// How one generation gets on.
#[derive(Debug, Default)]
pub(in crate::coordinator) struct Standstill {
    /// The steps of each worker that is awaited.
    steps: BTreeMap<WorkerIndex, u64>,
    /// For how long those have been awaited, and for how long they have all stood still.
    pub awaited_for: Duration,
    still: Wait,
    /// Whether the workers of most machines wait for storage, and for how long they did before the latest step.
    do_most_wait: bool,
    most_waited: Duration,
    /// For how long each partition has been stuck at an offset, and between which machines.
    starved: BTreeMap<(String, u32, i64, Parties), Duration>,
}

impl Standstill {
    pub fn begin_checkpoint(&mut self) {
        (self.steps, self.awaited_for, self.still, self.do_most_wait, self.most_waited) = Default::default();
    }
}

impl Coordinator {
    /// Starts all waits anew, because the catalog fails the coordinator too, and all work needs it.
    pub fn excuse_everyone(&mut self) {
        self.progress.own_wait = Wait::default();
        if let Phase::Running(run) = &mut self.phase {
            run.standstill = Standstill::default();
        }
    }

    /// The workers' answers keep this coming.
    pub(super) fn look_at_progress(&mut self, now: Moment) {
        if now < self.progress.looked_at + LOOK {
            return;
        }
        let passed = (now - std::mem::replace(&mut self.progress.looked_at, now)).min(2 * LOOK);
        self.update_suspects(now);
        self.look_for_hung_threads(now);
        self.look_at_own_step(now, passed);
        self.look_at_checkpoint(now, passed);
        self.look_at_partitions(now, passed);
        self.look_for_starved_workers(now);
    }

    pub(super) fn note_probe(&mut self, has_passed: bool) {
        self.progress.own_wait.note_probe(has_passed);
        if let Phase::Running(run) = &mut self.phase {
            run.standstill.still.note_probe(has_passed);
        }
    }

    pub(super) fn note_own_probe(&mut self) {
        self.progress.own_wait.passes_here = true;
    }

    /// Gives way if its recoveries or commits hang or keep failing, and nothing shows that another's would too.
    fn look_at_own_step(&mut self, now: Moment, passed: Duration) {
        let Stalls { own_machine, own_wait, own_doublings, has_own_step_failed, .. } = &mut self.progress;
        match self.phase {
            Phase::Preparing { recovered: None, .. } | Phase::Running(Run { step: Step::Completing { .. }, .. }) => {}
            Phase::Preparing { .. } if *has_own_step_failed => {}
            _ => return,
        }
        own_wait.lasted += passed;
        let limit = doubled(STALL, *own_doublings);
        if own_wait.is_overdue(limit, &[own_machine.clone()].into(), true, &mut self.effects) {
            tracing::warn!("this coordinator has got nowhere for {:?}, so another may try", own_wait.lasted);
            *own_doublings += 1;
            let (own, wait) = (BTreeSet::from([[own_machine.clone()].into()]), std::mem::take(own_wait));
            // The workers beside it are stuck too then, which its successor would take as long again to find.
            if let Some(leave_out) = self.culprits_among(now, &own, BTreeSet::new()).filter(|_| !wait.passes_here) {
                self.progress.blame.note(now, own);
                self.leave_out(leave_out);
            }
            self.effects.push_back(Effect::GiveWay);
        }
    }

    fn stretch(&self, limit: Duration) -> Duration {
        doubled(limit, self.progress.doublings)
    }

    /// Of the last few.
    fn slowest_checkpoint(&self) -> Duration {
        self.report.checkpoints.iter().rev().take(4).map(|it| it.total).max().unwrap_or_default()
    }

    fn look_for_hung_threads(&mut self, now: Moment) {
        let Phase::Running(run) = &self.phase else { return };
        let idle = Vec::from_iter(run.members.iter().filter_map(|it| Some((it, self.busy.idleness(now, it.session)?))));
        let is_hung = |&(idle, is_in_operator): &(Duration, bool)| {
            idle >= self.stretch(if is_in_operator { BLOCKED_OPERATOR } else { STALL })
        };
        let hung = Vec::from_iter(
            idle.iter().filter(|(it, idleness)| is_hung(idleness) && !self.progress.hung.contains(&it.session)),
        );
        let stuck = Vec::from_iter(idle.iter().filter(|(_, (idle, _))| *idle >= STALL / 2).map(|(member, _)| *member));
        let machines = |members: &[&Member]| BTreeSet::from_iter(members.iter().map(|it| &it.node.machine)).len();
        // If most machines' workers hang, they wait for something that others would wait for too.
        let are_few = machines(&stuck) <= (machines(&Vec::from_iter(&run.members)) / 2).max(1);
        let has_others = self.roster.members().count() > stuck.len();
        let Some((first, (idle, _))) = hung.first().filter(|_| are_few && has_others) else { return };
        faults::reached("job-leaves-a-hung-worker");
        let cause = format!("{} hangs: its thread has used no processor time for {} s", first.node, idle.as_secs());
        self.progress.hung.extend(hung.iter().map(|(member, _)| member.session));
        self.progress.doublings += 1;
        self.update_suspects(now);
        self.fail(now, Setback { cause, fault: Fault::Cluster });
    }

    /// Such a worker takes steps, but the job falls behind for it.
    fn look_for_starved_workers(&mut self, now: Moment) {
        let Phase::Running(run @ Run { step: Step::Open { .. } | Step::Collecting(_), .. }) = &self.phase else {
            return;
        };
        let starved = loads::starved(&run.histories);
        let Some(&first) = starved.first() else { return };
        let failures = starved.into_iter().map(|worker| run.parties([worker])).collect();
        let is_late = self.freshness.lag(self.wall_clock_ms(now)).now > 2 * self.settings.interval;
        if is_late && self.find_culprits(now, &failures).is_some() {
            faults::reached("job-leaves-a-starved-worker");
            let cause = format!("{} holds the job back: it gets little processor time", run.name(first));
            self.fail_between(now, failures, 1, cause);
        }
    }

    /// A worker that speaks, or has gone, hangs no longer.
    pub(super) fn note_sign_of(&mut self, now: Moment, session: SessionId) {
        if self.progress.hung.remove(&session) {
            self.busy.forget(session);
            self.update_suspects(now);
        }
    }

    pub(super) fn update_suspects(&mut self, now: Moment) {
        let mut suspects = &self.progress.suspects | &self.progress.hung;
        suspects.extend(self.roster.members().filter(|it| self.strikes.is_out(&it.node.machine)).map(|it| it.session));
        suspects.extend(self.absences.on_trial(now));
        self.roster.set_suspects(now, suspects);
    }

    fn look_at_checkpoint(&mut self, now: Moment, passed: Duration) {
        let limit = self.stretch(STALL).max((2 * self.slowest_checkpoint()).min(LONGEST_ALLOWANCE));
        let Phase::Running(run) = &mut self.phase else { return };
        let awaited = run.awaited();
        let steps = BTreeMap::from_iter(awaited.iter().map(|&worker| (worker, run.activities[worker.0].headway.steps)));
        let is_any_busy = awaited.iter().any(|worker| self.busy.contains(now, run.members[worker.0].session));
        let stuck = Vec::from_iter(awaited.into_iter().filter(|it| run.activities[it.0].headway.waits_for_storage));
        let machines = run.parties((0..run.members.len()).map(WorkerIndex)).len();
        let do_most_wait = run.parties(stuck.iter().copied()).len() > (machines / 2).max(1);
        let standstill = &mut run.standstill;
        let did_most_wait = std::mem::replace(&mut standstill.do_most_wait, do_most_wait);
        let (before, steps) = (std::mem::replace(&mut standstill.steps, steps), &standstill.steps);
        // Among a few that wait, one that finishes does not excuse the others.
        let has_moved = is_any_busy
            || steps.iter().any(|(worker, steps)| before.get(worker) != Some(steps))
            || (did_most_wait && steps.len() < before.len());
        standstill.awaited_for = if steps.is_empty() { Duration::ZERO } else { standstill.awaited_for + passed };
        standstill.still.lasted += passed;
        if has_moved || steps.is_empty() {
            let lasted = std::mem::take(&mut standstill.still).lasted;
            standstill.most_waited += if did_most_wait { lasted } else { Duration::ZERO };
        }
        let still_for = standstill.still.lasted;
        // If most waited seconds, all stores are slow, and one write may time out and start over a few times.
        let limit = limit.max((STALL + 4 * standstill.most_waited).min(LONGEST_ALLOWANCE));
        if still_for < GRACE {
            return;
        }
        let Some(&first) = stuck.first() else { return };
        let (name, seconds) = (run.name(first), still_for.as_secs());
        let cause = format!("{name} alone has waited {seconds} s for the stores, the bucket or a sink");
        let failures = stuck.into_iter().map(|worker| run.parties([worker])).collect();
        let Some(leave_out) = self.find_culprits(now, &failures) else {
            let own = Parties::from([self.progress.own_machine.clone()]);
            let Phase::Running(run) = &mut self.phase else { return };
            if failures != BTreeSet::from([own.clone()]) {
                return if still_for >= limit {
                    self.try_with_everyone(now)
                };
            }
            // All workers are on its own machine, whose fault may also be why it hears of no others.
            if run.standstill.still.is_overdue(limit, &own, true, &mut self.effects) {
                self.effects.push_back(Effect::GiveWay);
                self.try_with_everyone(now);
            }
            return;
        };
        if still_for < limit && !self.progress.suspects.is_empty() {
            // Those that are out already have not had their try until this wait is over, so their terms begin anew.
            self.effects.push_back(Effect::LeaveOut(LeaveOut::default()));
        }
        let Phase::Running(run) = &mut self.phase else { return };
        // Its own recovery would not show whether the sinks work for others, so the probe must.
        let is_own = leave_out.machines.contains(&self.progress.own_machine);
        if !run.standstill.still.is_overdue(limit, &leave_out.machines, is_own, &mut self.effects) {
            return;
        }
        self.progress.blame.note(now, failures);
        self.progress.doublings += 1;
        if is_own {
            // That ends its lead. If it only gave way, its successor would have to find them all anew.
            self.leave_out(leave_out);
        } else {
            self.progress.pending = Some((leave_out, now));
        }
        self.fail(now, Setback { cause, fault: Fault::Cluster });
    }

    /// Those that were left out may be the ones that work by now.
    fn try_with_everyone(&mut self, now: Moment) {
        let Phase::Running(run) = &mut self.phase else { return };
        // What has been waited so far must not pass for the time that other workers took.
        run.standstill.begin_checkpoint();
        // With twice the machines, those that are stuck would no longer be most of them.
        let machines = |members: &[Member]| BTreeSet::from_iter(members.iter().map(|it| &it.node.machine)).len();
        if machines(&self.roster.choice()) >= 2 * machines(&run.members) {
            self.restart(now, "no worker gets on, and others are available".to_owned(), Duration::ZERO);
        } else if !self.progress.suspects.is_empty() {
            self.effects.push_back(Effect::TakeAllBack);
        }
    }

    fn look_at_partitions(&mut self, now: Moment, passed: Duration) {
        // An outside system that answers the coordinator is not down for all.
        let does_input_answer = self.freshness.sources_silent_for(self.wall_clock_ms(now)) < STALL;
        let Phase::Running(run) = &mut self.phase else { return };
        let (before, progress) = (std::mem::take(&mut run.standstill.starved), &self.progress);
        for (member, activity) in run.members.iter().zip(&run.activities) {
            let own = &member.node.machine;
            for (source, partition, offset) in
                activity.headway.unanswered.iter().filter(|_| !self.busy.contains(now, member.session))
            {
                let parties = match progress.brokers.server_of(source, *partition) {
                    Server::Broker(machine) => Parties::from([own.clone(), machine.to_owned()]),
                    Server::Outside if does_input_answer => Parties::from([own.clone()]),
                    Server::Outside | Server::Nobody => continue,
                };
                let key = (source.clone(), *partition, *offset, parties);
                let waited = before.get(&key).map_or(Duration::ZERO, |waited| *waited + passed);
                run.standstill.starved.insert(key, waited);
            }
        }
        if self.starvation(now).is_some()
            && let Phase::Running(run @ Run { step: Step::Open { .. }, .. }) = &mut self.phase
        {
            run.hurry(now);
        }
    }

    /// The failures that keep a partition from being read, and one of them in words, if somebody is to blame.
    fn starvation(&self, now: Moment) -> Option<(BTreeSet<Parties>, String)> {
        let Phase::Running(Run { standstill: Standstill { starved, .. }, .. }) = &self.phase else { return None };
        // Where checkpoints are slow, so may brokers be.
        let slowest = self.slowest_checkpoint();
        let limit = (STALL + (8 * slowest).min(LONGEST_ALLOWANCE)).max(2 * slowest);
        let ((source, partition, _, parties), _) =
            starved.iter().find(|((source, partition, offset, _), waited)| {
                // Once both ends have been tried, the read may just take long.
                let tries = self.progress.stuck_offsets.get(&(source.clone(), *partition, *offset));
                **waited >= doubled(limit, tries.map_or(0, |tries| tries - 1))
            })?;
        let failures =
            starved.iter().filter(|(_, waited)| **waited >= STALL / 2).map(|(key, _)| key.3.clone()).collect();
        self.find_culprits(now, &failures)?;
        let parties = Vec::from_iter(parties.iter().cloned()).join(" and ");
        Some((
            failures,
            format!("partition {partition} of `{source}` is not being read, for want of an answer on {parties}"),
        ))
    }

    /// Ends the generation if a partition is starved, though a checkpoint that `took` so long shows that all else works.
    pub(super) fn note_progress(&mut self, now: Moment, took: Duration) {
        self.progress.blame.note_commit();
        (self.progress.own_wait, self.progress.has_own_step_failed) = Default::default();
        for doublings in [&mut self.progress.doublings, &mut self.progress.own_doublings] {
            while *doublings > 0 && 4 * took < doubled(STALL, *doublings) {
                *doublings -= 1;
            }
        }
        self.settle_strikes(now);
        if let (Some((failures, cause)), Phase::Running(run)) = (self.starvation(now), &self.phase) {
            let before = std::mem::take(&mut self.progress.stuck_offsets);
            for (source, partition, offset, _) in run.standstill.starved.keys().cloned() {
                let place = (source, partition, offset);
                self.progress.stuck_offsets.insert(place.clone(), before.get(&place).unwrap_or(&0) + 1);
            }
            faults::reached("partition-is-starved");
            self.fail_between(now, failures, 1, cause);
        }
    }

    /// Ends the generation. If one of the parties has now failed so many `times` without a commit, somebody is left out.
    pub(super) fn fail_between(&mut self, now: Moment, failures: BTreeSet<Parties>, times: usize, cause: String) {
        // Many may complain of one failure while a checkpoint completes.
        let is_completing = matches!(self.phase, Phase::Running(Run { step: Step::Completing { .. }, .. }));
        if !is_completing
            && self.progress.blame.note(now, failures.clone()) >= times
            && let Some(leave_out) = self.find_culprits(now, &failures)
        {
            self.leave_out_soon(now, leave_out);
        }
        self.fail(now, Setback { cause, fault: Fault::Cluster });
    }

    /// For a worker of `machine` that has failed. A reader of an outside system gives up by itself, which may be before
    /// its partition counts as starved. Strikes do not find it either, since the job commits meanwhile.
    pub(super) fn blame_starved_reader(&mut self, now: Moment, machine: &str) {
        let Phase::Running(Run { standstill: Standstill { starved, .. }, .. }) = &self.phase else { return };
        let is_starved = starved.iter().any(|((source, partition, _, parties), waited)| {
            let is_outside = matches!(self.progress.brokers.server_of(source, *partition), Server::Outside);
            is_outside && parties.contains(machine) && *waited >= STALL
        });
        if is_starved {
            let failures: BTreeSet<_> =
                starved.iter().filter(|(_, waited)| **waited >= STALL / 2).map(|(key, _)| key.3.clone()).collect();
            self.progress.blame.note(now, failures.clone());
            if let Some(leave_out) = self.find_culprits(now, &failures) {
                self.leave_out_soon(now, leave_out);
            }
        }
    }

    fn leave_out_soon(&mut self, now: Moment, leave_out: LeaveOut) {
        // From the machine that is at fault, a recovery may never end.
        if leave_out.machines.contains(&self.progress.own_machine) {
            self.leave_out(leave_out);
        } else {
            self.progress.pending = Some((leave_out, now));
        }
    }

    fn find_culprits(&self, now: Moment, failures: &BTreeSet<Parties>) -> Option<LeaveOut> {
        let Phase::Running(run) = &self.phase else { return None };
        self.culprits_among(now, failures, run.members.iter().map(|member| member.node.machine.clone()).collect())
    }

    fn culprits_among(
        &self,
        now: Moment,
        failures: &BTreeSet<Parties>,
        mut at_work: BTreeSet<String>,
    ) -> Option<LeaveOut> {
        if at_work.len() <= 1 {
            // It would always be most of them, so those that could take over count too.
            at_work.extend(self.roster.fit_members().map(|member| member.node.machine.clone()));
        }
        let zones = self.roster.members().map(|member| (&member.node.machine, &member.zone)).collect();
        self.progress.blame.find(now, failures, &at_work, &zones, &self.progress.own_machine)
    }

    /// A recovery needs all that a worker does. So if it fails or stalls too, the worker's machine was not at fault.
    pub(super) fn settle_blame(&mut self, now: Moment, has_recovered: bool) {
        self.progress.has_own_step_failed |= !has_recovered;
        if !self.progress.has_own_step_failed {
            self.progress.own_wait = Wait::default();
        }
        // It commits the last epoch again, and may first have waited for that commit. Neither is a stall.
        let usual_commit = self.report.checkpoints.back().map_or(Duration::ZERO, |it| it.commit);
        let limit = self.stretch(STALL) + 2 * usual_commit;
        let Some((leave_out, _)) = self.progress.pending.take().filter(|(_, at)| has_recovered && now - *at < limit)
        else {
            return;
        };
        self.leave_out(leave_out);
        if let Phase::Preparing { not_before, .. } = &mut self.phase {
            // By then the roster has heard of it.
            *not_before = (now + SETTLING).max(*not_before);
        }
    }

    fn leave_out(&mut self, leave_out: LeaveOut) {
        tracing::warn!("going on without {:?}, which the failures have in common", leave_out.machines);
        self.progress.blame.note_left_out(&leave_out.machines);
        self.effects.push_back(Effect::LeaveOut(leave_out));
    }
}

fn doubled(limit: Duration, times: u32) -> Duration {
    limit * (1 << times.min(16))
}
