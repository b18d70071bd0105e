//! The job's own waits as evidence: it goes on without a machine that alone holds it up, whatever is wrong there.
//!
//! Nobody is blamed for being busy or behind, since that is progress. Nor is anybody if most machines are stuck.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::health::Quarantine;
use weir_catalog::job::Epoch;
use weir_catalog::sessions::SessionId;
use weir_health::timeouts::{BLOCKED_OPERATOR, STALL, STALL_FACTOR};
use weir_runtime::{Moment, faults};

use super::blame::Link;
use super::{Coordinator, Effect, Fault, Phase, Setback};
use crate::coordinator::brokers::{Brokers, Server};
use crate::coordinator::loads;
use crate::coordinator::probe::Probe;
use crate::coordinator::roster::{Member, machines};
use crate::protocol::WorkerIndex;

/// How often it looks. Time is counted in looks, so that a coordinator that was paused blames nobody.
pub(super) const LOOK: Duration = Duration::from_secs(1);
/// A wait may be longer in a cluster that is slow all over, but by no more than this.
const LONGEST_ALLOWANCE: Duration = Duration::from_secs(30);
/// The probe passes at least so long before. An outage for all may just have ended, and retries have their pauses.
const GRACE: Duration = STALL.checked_div(2).unwrap();

/// What the job waits for, across generations.
#[derive(Debug, Default)]
pub(in crate::coordinator) struct Stalls {
    pub own_machine: String,
    pub brokers: Brokers,
    /// Whether there are workers, and none of them answers.
    pub reaches_no_worker: bool,
    /// Whether a recovery or a commit has failed since the last commit. All waits for those then add up.
    pub has_own_step_failed: bool,
    pub looked_at: Moment,
    /// The workers whose threads hang.
    pub hung: BTreeSet<SessionId>,
    waits: BTreeMap<(Work, Link), Wait>,
    /// The steps of each worker that a checkpoint or a restore awaits. In another epoch, the same count is progress.
    steps: BTreeMap<WorkerIndex, (Epoch, u64)>,
    /// How often the limits have doubled: for the workers, for the coordinator's own steps, and for single reads.
    doublings: u32,
    pub own_doublings: u32,
    tries: BTreeMap<Work, u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    /// The coordinator's recovery or commit, or its calls to the workers.
    Own,
    /// A worker's reads and writes for a checkpoint or a restore.
    Storage,
    /// A worker's share of the job, for which it gets little processor time.
    Computing,
    /// A source's partition, at an offset.
    Read(String, u32, i64),
}

#[derive(Clone, Copy, Debug, Default)]
struct Wait {
    lasted: Duration,
    limit: Duration,
    /// Whether other machines are being probed, and how long it had lasted when one passed.
    is_probing: bool,
    passed_after: Option<Duration>,
}

impl Coordinator {
    /// Starts all waits anew, because the catalog fails the coordinator too, and all work needs it.
    pub fn excuse_everyone(&mut self) {
        self.stalls.waits.clear();
    }

    pub(super) fn look_at_progress(&mut self, now: Moment) {
        if now < self.stalls.looked_at + LOOK {
            return;
        }
        let passed = (now - std::mem::replace(&mut self.stalls.looked_at, now)).min(2 * LOOK);
        self.look_for_hung_threads(now);
        let (waits, mut before) = (self.present_waits(now, passed), std::mem::take(&mut self.stalls.waits));
        let own = (Work::Own, [(); 2].map(|()| self.stalls.own_machine.clone()));
        self.stalls.waits.extend(before.get(&own).filter(|_| self.stalls.has_own_step_failed).map(|it| (own, *it)));
        let links = BTreeSet::from_iter(waits.keys().map(|(_, link)| link).filter(|[one, other]| one != other));
        self.effects.extend(links.into_iter().cloned().map(Effect::Doubt));
        for (stall, (limit, was_busy)) in waits {
            // That time does not count. But if it began the wait anew, a worker that is often busy would never be found.
            let passed = if was_busy { Duration::ZERO } else { passed };
            let wait = before.remove(&stall).map(|wait| Wait { lasted: wait.lasted + passed, ..wait });
            self.stalls.waits.insert(stall, Wait { limit, ..wait.unwrap_or_default() });
        }
        // Of each kind of work, the wait that is nearest its limit speaks for all.
        let mut due = Vec::from_iter(self.stalls.waits.iter().filter(|(_, wait)| wait.lasted + GRACE >= wait.limit));
        due.sort_by_key(|((work, _), wait)| (work.kind(), wait.limit.saturating_sub(wait.lasted)));
        due.dedup_by_key(|((work, _), _)| work.kind());
        Vec::from_iter(due.into_iter().map(|(stall, _)| stall.clone())).iter().for_each(|it| self.weigh(now, it));
    }

    /// Each with its limit, and whether a busy worker explains the time that has `passed`.
    fn present_waits(&mut self, now: Moment, passed: Duration) -> BTreeMap<(Work, Link), (Duration, bool)> {
        let slowest = self.report.checkpoints.iter().rev().take(4).map(|it| it.total).max().unwrap_or_default();
        let (lag, interval) = (self.freshness.lag(self.wall_clock_ms(now)), self.settings.interval);
        let (stalls, mut waits) = (&mut self.stalls, BTreeMap::new());
        let is_own_step = match &self.phase {
            Phase::Preparing { recovered, .. } => {
                recovered.is_none() || stalls.has_own_step_failed || stalls.reaches_no_worker
            }
            phase => matches!(phase, Phase::Running(run) if run.is_completing()),
        };
        let own = (Work::Own, [(); 2].map(|()| stalls.own_machine.clone()));
        waits.extend(is_own_step.then_some((own, (doubled(STALL, stalls.own_doublings), false))));
        let Phase::Running(run) = &self.phase else { return waits };
        // The workers may well wait for the one that has failed.
        if run.failure.is_some() {
            return waits;
        }
        let was_busy =
            |it: &WorkerIndex| self.busy.heard_at(run.members[it.0].session).is_some_and(|at| now - at < passed);

        // One that finishes does not excuse the others.
        let steps = BTreeMap::from_iter(
            run.awaited().into_iter().map(|it| (it, (run.epoch, run.activities[it.0].headway.steps))),
        );
        let has_moved = steps.iter().any(|(worker, steps)| stalls.steps.get(worker) != Some(steps));
        // A neighbour of one that was just blamed is likelier to share its fault than to show that the limit was too short.
        let is_blamed = |member: &&Member| self.blame.blamed.contains_key(&member.node.machine);
        let blamed_zones = BTreeSet::from_iter(self.roster.members().filter(is_blamed).map(|it| &it.zone));
        let limit = |worker: WorkerIndex| {
            let member = &run.members[worker.0];
            let is_neighbour = !is_blamed(&member) && blamed_zones.contains(&member.zone);
            doubled(STALL, stalls.doublings.saturating_sub(is_neighbour.into()))
                .max((2 * slowest).min(LONGEST_ALLOWANCE))
        };
        let stuck = steps.keys().filter(|it| !has_moved && run.activities[it.0].headway.waits_for_storage);
        let was_any_busy = steps.keys().any(was_busy);
        waits.extend(
            stuck.map(|&worker| ((Work::Storage, run.link([worker; 2])), (limit(worker) - LOOK, was_any_busy))),
        );
        stalls.steps = steps;

        // A worker may be as slow as it likes while output is on time, or no other could restore its keys.
        let is_late = lag.now > interval * 3 / 2 + LOOK && !self.lacks_bucket;
        let limit = if is_late { doubled(GRACE, stalls.doublings) } else { Duration::MAX };
        let starved =
            loads::starved(&run.histories).filter(|it| it.is_machines_fault || !self.blame.sidelining.excuses(now));
        waits.extend(starved.map(|it| ((Work::Computing, run.link([it.worker; 2])), (limit, false))));

        for worker in (0..run.members.len()).map(WorkerIndex) {
            if was_busy(&worker) && faults::planted("busy-reader-waits-anew") {
                continue;
            }
            for (source, partition, offset) in &run.activities[worker.0].headway.unanswered {
                let [reader, own] = run.link([worker; 2]);
                let (server, limit) = match stalls.brokers.server_of(source, *partition) {
                    // Where checkpoints are slow, so may brokers be.
                    Server::Broker(machine) => (machine.to_owned(), STALL + (8 * slowest).min(LONGEST_ALLOWANCE)),
                    // An outside system that answers the coordinator is not down for all.
                    Server::Outside if lag.sources_silent_for < STALL => (own, STALL),
                    Server::Outside | Server::Nobody => continue,
                };
                // Once both ends have been tried, the read may just take long.
                let work = Work::Read(source.clone(), *partition, *offset);
                let limit = doubled(limit, stalls.tries.get(&work).map_or(0, |tries| tries - 1));
                waits.insert((work, [reader, server]), (limit, was_busy(&worker)));
            }
        }
        waits
    }

    /// Holds a wait against its machine once it has lasted too long, while another machine would not have waited.
    fn weigh(&mut self, now: Moment, stall @ (work, link): &(Work, Link)) {
        // Another wait may just have ended the generation. And a broker may wait for the same stores as a worker.
        let is_storage_stuck = self.stalls.waits.iter().any(|(it, wait)| it.0 == Work::Storage && wait.lasted >= GRACE);
        if *work != Work::Own && !matches!(self.phase, Phase::Running(_)) || work.kind().is_none() && is_storage_stuck {
            return;
        }
        let alike =
            self.stalls.waits.iter().filter(|(it, wait)| it.0.kind() == work.kind() && wait.lasted + LOOK >= GRACE);
        let (works, links): (BTreeSet<_>, BTreeSet<_>) = alike.map(|(stall, _)| stall.clone()).unzip();
        let quarantine = self.find_culprits(now, &links).filter(|_| *work != Work::Own);
        // If all workers are on its own machine, the same fault may be why it hears of no others.
        let is_own = matches!(work, Work::Own | Work::Storage)
            && links.iter().flatten().all(|it| *it == self.stalls.own_machine);
        let Some(wait) = self.stalls.waits.get_mut(stall) else { return };
        if *work != Work::Computing && (quarantine.is_some() || is_own) {
            if wait.passed_after.is_none() && !std::mem::replace(&mut wait.is_probing, true) {
                let suspects = quarantine.as_ref().map_or_else(|| link.clone().into(), |it| it.machines.clone());
                self.effects.push_back(Effect::Probe(Probe { limit: (wait.lasted + GRACE) / STALL_FACTOR }, suspects));
            }
            wait.limit = wait.passed_after.map_or(Duration::MAX, |after| wait.limit.max(after + GRACE));
        }
        if wait.lasted < wait.limit {
            return;
        }
        let cause = work.describe(link, wait.lasted);
        self.stalls.waits.retain(|(other, _), _| other.kind() != work.kind());
        if let Some(mut quarantine) = quarantine {
            if *work == Work::Computing && !self.is_any_kept_from_running(&links) {
                return self.try_without(now, links.into_iter().flatten().collect(), cause);
            }
            if let Work::Read(..) = work {
                faults::reached("partition-is-starved");
                // If several brokers are silent, their readers are likelier to be at fault.
                let servers = BTreeSet::from_iter(links.iter().map(|[_, server]| server));
                let is_silent = |it: &&&String| servers.len() == 1 || quarantine.machines.contains(**it);
                quarantine.silent_broker = servers.iter().find(is_silent).map(|&it| it.clone());
                let tries = |work: Work| (work.clone(), self.stalls.tries.get(&work).unwrap_or(&0) + 1);
                self.stalls.tries = works.into_iter().map(tries).collect();
            } else {
                self.stalls.doublings += 1;
            }
            self.stalls.waits.retain(|(other, _), _| *other == Work::Own);
            self.impose(now, &links, quarantine);
            return self.fail(now, Setback { cause, fault: Fault::Cluster });
        }
        if is_own {
            tracing::warn!("{cause}, so another coordinator may try");
            self.stalls.own_doublings += 1;
            self.effects.push_back(Effect::GiveWay);
        }
        if *work == Work::Storage {
            self.try_with_everyone(now);
        }
    }

    fn is_any_kept_from_running(&self, links: &BTreeSet<Link>) -> bool {
        let Phase::Running(run) = &self.phase else { return false };
        loads::starved(&run.histories).any(|it| it.is_machines_fault && links.contains(&run.link([it.worker; 2])))
    }

    /// Passes over the workers of `slow`, whose machines keep all their other roles. Or ends a try that has not helped.
    fn try_without(&mut self, now: Moment, slow: BTreeSet<String>, cause: String) {
        let is_tried = self.blame.sidelining.should_try_without(now, slow);
        self.update_suspects(now);
        if is_tried {
            faults::reached("job-tries-without-a-slow-worker");
            self.fail(now, Setback { cause, fault: Fault::Cluster });
        } else {
            tracing::warn!("workers are slow wherever the job runs: an operator blocks, or all hosts are crowded");
        }
    }

    /// Most machines are stuck, and those in quarantine may be the ones that work by now.
    fn try_with_everyone(&mut self, now: Moment) {
        let Phase::Running(run) = &self.phase else { return };
        // With twice the machines, those that are stuck would no longer be most of them.
        if machines(&self.roster.choice()).len() >= 2 * machines(&run.members).len() {
            let cause = "no worker gets on, and others are available".to_owned();
            match run.is_completing() {
                true => self.fail(now, Setback { cause, fault: Fault::Cluster }),
                false => self.restart(now, cause, Duration::ZERO),
            }
        } else if !self.blame.suspects.is_empty() {
            let instead_of = machines(self.roster.members());
            self.effects.push_back(Effect::Quarantine(Quarantine { instead_of, ..Quarantine::default() }));
        }
    }

    /// A worker whose thread hangs is passed over like one that is down, until it speaks again.
    fn look_for_hung_threads(&mut self, now: Moment) {
        let Phase::Running(run) = &self.phase else { return };
        let idle = run.members.iter().filter_map(|it| Some((it, self.busy.idleness(now, it.session)?)));
        let stuck = Vec::from_iter(idle.clone().filter(|(_, (idle, _))| *idle >= GRACE).map(|(member, _)| member));
        // If most machines' workers hang, they wait for something that others would wait for too.
        let are_few = machines(stuck.clone()).len() <= (machines(&run.members).len() / 2).max(1);
        let hung = Vec::from_iter(idle.filter(|(member, (idle, is_in_operator))| {
            let limit = doubled(if *is_in_operator { BLOCKED_OPERATOR } else { STALL }, self.stalls.doublings);
            *idle >= limit && !self.stalls.hung.contains(&member.session)
        }));
        let has_others = self.roster.members().count() > stuck.len();
        let Some((first, (idle, _))) = hung.first().filter(|_| are_few && has_others) else { return };
        faults::reached("job-leaves-a-hung-worker");
        let cause = format!("{} hangs: its thread has used no processor time for {} s", first.node, idle.as_secs());
        self.stalls.hung.extend(hung.iter().map(|(member, _)| member.session));
        self.stalls.doublings += 1;
        self.update_suspects(now);
        self.fail(now, Setback { cause, fault: Fault::Cluster });
    }
}

impl Stalls {
    pub(super) fn note_probe(&mut self, has_passed: bool) {
        for wait in self.waits.values_mut().filter(|wait| wait.is_probing) {
            (wait.is_probing, wait.passed_after) = (false, has_passed.then_some(wait.lasted));
        }
    }

    /// Whether a worker of `machine` has waited for seconds.
    pub(super) fn has_waited_long(&self, machine: &str) -> bool {
        self.waits
            .iter()
            .any(|((work, [waiter, _]), wait)| *work != Work::Own && waiter == machine && wait.lasted >= GRACE)
    }

    /// For a recovery that has succeeded, or a commit.
    pub(super) fn note_own_step(&mut self) {
        self.waits.retain(|(work, _), _| *work != Work::Own || self.has_own_step_failed);
    }

    /// The limits shrink again once a checkpoint `took` far less.
    pub(super) fn note_commit(&mut self, took: Duration) {
        self.has_own_step_failed = false;
        self.note_own_step();
        for doublings in [&mut self.doublings, &mut self.own_doublings] {
            while *doublings > 0 && 4 * took < doubled(STALL, *doublings) {
                *doublings -= 1;
            }
        }
    }
}

impl Work {
    /// The same for all reads.
    fn kind(&self) -> Option<Work> {
        Some(self.clone()).filter(|work| !matches!(work, Work::Read(..)))
    }

    fn describe(&self, [waiter, server]: &Link, lasted: Duration) -> String {
        let seconds = lasted.as_secs();
        match self {
            Work::Own => format!("this coordinator has got nowhere for {seconds} s"),
            Work::Storage => format!("{waiter} alone has waited {seconds} s for the stores, the bucket or a sink"),
            Work::Computing => format!("a worker of {waiter} holds the job back: it gets little processor time"),
            Work::Read(source, partition, _) => {
                let ends = Vec::from_iter(BTreeSet::from([waiter.as_str(), server])).join(" and ");
                format!("partition {partition} of `{source}` is not being read, for want of an answer on {ends}")
            }
        }
    }
}

fn doubled(limit: Duration, times: u32) -> Duration {
    limit * (1 << times.min(16))
}
