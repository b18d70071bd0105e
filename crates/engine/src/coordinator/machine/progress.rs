//! Progress is the last judge: the job goes on without a machine that alone holds it up, whatever is wrong there.
//!
//! Nobody is left out for being busy or behind, since that is progress. Nor is anybody if most machines are stuck.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::health::LeaveOut;
use weir_catalog::sessions::SessionId;
use weir_health::timeouts::{BLOCKED_OPERATOR, SETTLING, STALL};
use weir_runtime::{Moment, faults};

use super::{Coordinator, Effect, Fault, Phase, Setback};
use crate::coordinator::blame::{Blame, Parties};
use crate::coordinator::brokers::{Brokers, Server};
use crate::coordinator::roster::Member;
use crate::coordinator::run::{Run, Step};

/// How often it looks. Time is counted in looks, so that a coordinator that was paused blames nobody.
const LOOK: Duration = Duration::from_secs(1);
/// A wait may be longer in a cluster that is slow all over, but by no more than this.
const LONGEST_ALLOWANCE: Duration = Duration::from_secs(30);
/// Sound stores take a small write in this time. It has doubled at least once by the time it is used.
const PROMPT_WRITE: Duration = Duration::from_millis(250);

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
    /// Whether those are blamed for a slow write, which means nothing unless the coordinator's own is prompt.
    is_for_storage: bool,
    /// How often the limits have doubled.
    doublings: u32,
    looked_at: Moment,
}

/// How one generation gets on.
#[derive(Debug, Default)]
pub(in crate::coordinator) struct Standstill {
    /// The steps of each worker that is awaited.
    steps: Vec<u64>,
    /// For how long those have been awaited, and for how long they have all stood still.
    awaited_for: Duration,
    still_for: Duration,
    /// For how long each partition has been stuck at an offset, and between which machines.
    starved: BTreeMap<(String, u32, i64, Parties), Duration>,
}

impl Standstill {
    pub fn begin_checkpoint(&mut self) {
        (self.steps, self.awaited_for, self.still_for) = Default::default();
    }
}

impl Coordinator {
    /// Starts all waits anew, because the catalog or the bucket fails the coordinator too, and all work needs them.
    pub fn excuse_everyone(&mut self) {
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
        self.look_for_hung_threads(now);
        self.look_at_checkpoint(now, passed);
        self.look_at_partitions(now, passed);
    }

    fn stretch(&self, limit: Duration) -> Duration {
        limit * (1 << self.progress.doublings.min(16))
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
        let has_others = self.roster.count() > stuck.len();
        let Some((first, (idle, _))) = hung.first().filter(|_| are_few && has_others) else { return };
        faults::reached("job-leaves-a-hung-worker");
        let cause = format!("{} hangs: its thread has used no processor time for {} s", first.node, idle.as_secs());
        self.progress.hung.extend(hung.iter().map(|(member, _)| member.session));
        self.progress.doublings += 1;
        self.update_suspects(now);
        self.fail(now, Setback { cause, fault: Fault::Cluster });
    }

    /// A worker that speaks, or has gone, hangs no longer.
    pub(super) fn note_sign_of(&mut self, now: Moment, session: SessionId) {
        if self.progress.hung.remove(&session) {
            self.busy.forget(session);
            self.update_suspects(now);
        }
    }

    pub(super) fn update_suspects(&mut self, now: Moment) {
        self.roster.set_suspects(now, &self.progress.suspects | &self.progress.hung);
    }

    fn look_at_checkpoint(&mut self, now: Moment, passed: Duration) {
        let limit = self.stretch(STALL).max((2 * self.slowest_checkpoint()).min(LONGEST_ALLOWANCE));
        let Phase::Running(run) = &mut self.phase else { return };
        let awaited = run.awaited();
        let steps = Vec::from_iter(awaited.iter().map(|worker| run.activities[worker.0].headway.steps));
        let is_any_busy = awaited.iter().any(|worker| self.busy.contains(now, run.members[worker.0].session));
        let standstill = &mut run.standstill;
        let has_moved = std::mem::replace(&mut standstill.steps, steps) != standstill.steps || is_any_busy;
        standstill.awaited_for = if awaited.is_empty() { Duration::ZERO } else { standstill.awaited_for + passed };
        standstill.still_for =
            if has_moved || awaited.is_empty() { Duration::ZERO } else { standstill.still_for + passed };
        let still_for = standstill.still_for;
        // If the others took seconds, all stores are slow, and one write may time out and start over a few times.
        let others_took = (standstill.awaited_for - still_for).saturating_sub(LOOK);
        if still_for < limit.max((STALL + 4 * others_took).min(LONGEST_ALLOWANCE)) {
            return;
        }
        let stuck = Vec::from_iter(awaited.into_iter().filter(|it| run.activities[it.0].headway.waits_for_storage));
        let Some(&first) = stuck.first() else { return };
        let (name, seconds) = (run.name(first), still_for.as_secs());
        let cause = format!("{name} alone has waited {seconds} s for the stores, the bucket or a sink");
        let failures = stuck.into_iter().map(|worker| run.parties([worker])).collect();
        let Some(leave_out) = self.find_culprits(now, &failures) else { return self.try_with_everyone(now) };
        // Its own recovery would not show whether others fare better. Another coordinator's does.
        let is_own = leave_out.machines.contains(&self.progress.own_machine);
        if is_own {
            self.effects.push_back(Effect::GiveWay);
        }
        self.progress.blame.note(now, failures);
        self.progress.doublings += 1;
        (self.progress.pending, self.progress.is_for_storage) = (Some((leave_out, now)), !is_own);
        self.fail(now, Setback { cause, fault: Fault::Cluster });
    }

    /// Those that were left out may be the ones that work by now.
    fn try_with_everyone(&mut self, now: Moment) {
        let Phase::Running(run) = &mut self.phase else { return };
        run.standstill.still_for = Duration::ZERO;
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
        let ((source, partition, _, parties), _) = starved.iter().find(|(_, waited)| **waited >= limit)?;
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
        while self.progress.doublings > 0 && 4 * took < self.stretch(STALL) {
            self.progress.doublings -= 1;
        }
        if let Some((failures, cause)) = self.starvation(now) {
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
            // From the machine that is at fault, a recovery may never end.
            if leave_out.machines.contains(&self.progress.own_machine) {
                self.leave_out(leave_out);
            } else {
                (self.progress.pending, self.progress.is_for_storage) = (Some((leave_out, now)), false);
            }
        }
        self.fail(now, Setback { cause, fault: Fault::Cluster });
    }

    fn find_culprits(&self, now: Moment, failures: &BTreeSet<Parties>) -> Option<LeaveOut> {
        let Phase::Running(run) = &self.phase else { return None };
        let at_work = run.members.iter().map(|member| member.node.machine.clone()).collect();
        self.progress.blame.find(now, failures, &at_work, &self.progress.own_machine)
    }

    /// A recovery needs all that a worker does. So if it fails or stalls too, the worker's machine was not at fault.
    pub(super) fn settle_blame(&mut self, now: Moment, has_recovered: bool) {
        let limit = self.stretch(STALL);
        let Some((leave_out, _)) = self.progress.pending.take().filter(|(_, at)| has_recovered && now - *at < limit)
        else {
            return;
        };
        if self.progress.is_for_storage {
            self.progress.blame.note_left_out(&leave_out.machines);
            self.effects.push_back(Effect::LeaveOutIfStoresArePrompt(leave_out, self.stretch(PROMPT_WRITE)));
        } else {
            self.leave_out(leave_out);
        }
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
