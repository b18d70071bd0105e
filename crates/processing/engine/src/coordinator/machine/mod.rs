//! The coordinator's decisions: events in, effects out, and no I/O.
//!
//! A barrier is never cancelled. Whatever goes wrong, the answer is the same: a new generation, which fences
//! the old one and starts from the latest complete checkpoint. It does not judge who is slow or
//! gone: it follows the workers' sessions, and their machines' verdicts. Where that is not enough, [`stalls`] decides.

mod blame;
mod epochs;
mod notices;
mod recovery;
mod reporting;
mod savepoints;
mod sidelining;
mod stalls;
mod suspects;
mod switch;
#[cfg(test)]
mod tests;
mod timeliness;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use weir_catalog::health::Quarantine;
use weir_catalog::job::Generation;
use weir_catalog::log::PlaceReaders;
use weir_catalog::plan::{Assignment, Enact, Revision};
use weir_catalog::sessions::SessionId;
use weir_runtime::{Moment, faults};

use self::blame::Blame;
pub(super) use self::blame::Link;
use self::savepoints::Pursuit;
pub(super) use self::savepoints::Wish;
use self::stalls::{LOOK, Stalls};
pub(super) use self::suspects::Slow;
use self::switch::Switch;
use self::timeliness::Timeliness;
use super::brokers::Brokers;
use super::busy::Busy;
use super::freshness::Freshness;
use super::placement;
use super::probe::Probe;
use super::roster::{Member, Roster};
use super::run::{Run, Step};
use crate::Settings;
use crate::checkpoint::Manifest;
use crate::exchange::Routes;
use crate::protocol::{Notice, Order};
use crate::report::JobReport;

const KEPT_RECOVERIES: usize = 64;

#[derive(Debug)]
pub(super) struct Coordinator {
    settings: Settings,
    /// What the job consists of.
    parts: BTreeSet<String>,
    /// Whether all of its sinks [can overlap](crate::Sink::can_overlap).
    pub can_overlap: bool,
    /// Whether the cluster's version lets a worker own several ranges.
    pub can_lend_keys: bool,
    /// Whether a new generation would wait for the bucket. None is then begun by choice.
    pub lacks_bucket: bool,
    roster: Roster,
    phase: Phase,
    /// That of the plan.
    revision: Revision,
    /// What the plan asks, and has not got yet.
    switch: Option<Switch>,
    /// While a savepoint waits.
    savepoint: Option<Pursuit>,
    /// How many workers there should be, once the plan says.
    crowd: Option<usize>,
    /// Generations that have failed since the last commit.
    failures: u32,
    pub stalls: Stalls,
    blame: Blame,
    slow: Slow,
    /// That of the running generation.
    timeliness: Timeliness,
    /// What the wall clock read when the steady clock started, for reports.
    clock_start_ms: i64,
    report: JobReport,
    pub freshness: Freshness,
    pub busy: Busy,
    /// Where the latest generation reads, until the log has been told.
    pub readers: Option<PlaceReaders>,
    effects: VecDeque<Effect>,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a coordinator has only one")]
enum Phase {
    /// Waits for [`Effect::Recover`], for `not_before`, and for workers.
    Preparing {
        recovered: Option<(Generation, Manifest)>,
        not_before: Moment,
    },
    Running(Run),
    /// Has stopped the job, and waits to be replaced.
    Resigned,
}

#[derive(Debug)]
pub(super) enum Event {
    Joined(Member),
    Left(SessionId, String),
    /// These are now the workers whose machines have a verdict against them.
    Suspects(BTreeSet<SessionId>),
    /// These are now only slow. A machine is named here before its workers are named as suspects.
    Slow(Slow),
    Heard(SessionId, Notice),
    /// The log's partitions have these leaders now.
    Brokers(Box<Brokers>),
    /// The outcome of [`Effect::Recover`].
    Recovered(Generation, Box<Manifest>),
    /// The outcome of [`Effect::Complete`].
    Committed {
        decision: Duration,
        commit: Duration,
    },
    /// Either effect, or a source, met an error that a new generation may cure.
    Obstructed(String),
    /// The outcome of [`Effect::Probe`]: whether it passed.
    Probed(bool),
    /// The source of this name has new partitions. It never comes while an effect is under way.
    InputGrew(String),
    /// An upgrade waits for a checkpoint.
    CheckpointWanted,
    /// Savepoints wait for such a checkpoint, or none does any more.
    SavepointWanted(Option<Wish>),
    /// The plan has changed.
    Planned(Assignment),
    /// [`Coordinator::deadline`] has come.
    Timer,
}

/// `Recover` and `Complete` are never under way together.
#[derive(Debug)]
pub(super) enum Effect {
    Send(SessionId, Order),
    /// Begin a generation, finish the latest checkpoint's commits, and abort all other transactions.
    Recover {
        after: Duration,
    },
    /// Make the checkpoint the truth, and then commit its transactions.
    Complete(Generation, Box<Manifest>),
    /// Tell the catalog that the plan is in force. It replaces one that is under way.
    Enact(Enact),
    /// Have all roles do without some machines, or take them back.
    Quarantine(Quarantine),
    /// Have two machines ping each other, which in a large cluster most pairs do not.
    Doubt(Link),
    /// Let another coordinator take over, if there is one.
    GiveWay,
    /// Ask whether a machine apart from these fares better. It replaces one that is under way.
    Probe(Probe, BTreeSet<String>),
}

/// Why a generation ends.
#[derive(Debug)]
pub(super) struct Setback {
    cause: String,
    fault: Fault,
}

/// Where a setback comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// A machine or a link. Trying again at once is the cure.
    Cluster,
    /// A source or a sink would not do as the coordinator asked.
    OutsideSystem,
    /// The job's own code or data, so that trying again at once would not help.
    Job,
}

impl Coordinator {
    pub fn new(
        now: Moment,
        wall_clock_ms: i64,
        settings: Settings,
        parts: BTreeSet<String>,
        claimed: Generation,
        assignment: Assignment,
    ) -> Coordinator {
        let is_first_start = claimed == Generation(1);
        let is_planned = assignment.handed_over_at.is_some_and(|last| last.0 + 1 == claimed.0);
        let mut coordinator = Coordinator {
            roster: Roster::new(settings.workers, is_first_start || is_planned),
            settings,
            parts,
            can_overlap: false,
            can_lend_keys: false,
            lacks_bucket: false,
            phase: Phase::Preparing { recovered: None, not_before: now },
            revision: assignment.revision,
            switch: None,
            savepoint: None,
            crowd: None,
            failures: 0,
            stalls: Stalls::default(),
            blame: Blame::default(),
            slow: Slow::default(),
            timeliness: Timeliness::new(now),
            clock_start_ms: wall_clock_ms - now.since_start().as_millis() as i64,
            report: JobReport::default(),
            freshness: Freshness::new(wall_clock_ms),
            busy: Busy::default(),
            readers: None,
            effects: VecDeque::new(),
        };
        if is_planned {
            coordinator.change(now, assignment.reason.clone());
        } else if is_first_start {
            coordinator.restart(now, "the job is starting".to_owned(), Duration::ZERO);
        } else {
            // Its predecessor died or was cut off, and so could not note that itself.
            coordinator.restart(now, "a new coordinator has taken over".to_owned(), Duration::ZERO);
            coordinator.note_failure(Fault::Cluster);
        }
        coordinator.handle(now, Event::Planned(assignment));
        coordinator
    }

    /// Says which machine it runs on, and how many before it have led `in_vain`. Each of them doubles its patience.
    pub fn on(mut self, machine: &str, in_vain: u32) -> Coordinator {
        (self.stalls.own_machine, self.stalls.own_doublings) = (machine.to_owned(), in_vain);
        self
    }

    pub fn handle(&mut self, now: Moment, event: Event) {
        match event {
            _ if matches!(self.phase, Phase::Resigned) => return,
            Event::Planned(assignment) => self.replan(now, assignment),
            Event::Joined(member) => {
                self.roster.join(now, member);
                self.update_suspects(now);
                self.leave_suspects(now);
            }
            Event::Suspects(suspects) => {
                self.blame.suspects = suspects;
                self.update_suspects(now);
                self.leave_suspects(now);
            }
            Event::Slow(slow) => self.slow = slow,
            Event::Left(session, why) => self.handle_left(now, session, why),
            Event::Heard(session, notice) => self.handle_notice(now, session, notice),
            Event::Brokers(brokers) => self.stalls.brokers = *brokers,
            Event::Recovered(generation, checkpoint) => {
                self.stalls.note_own_step();
                tracing::info!(
                    generation = generation.0,
                    epoch = checkpoint.epoch.0,
                    "the sinks are at the checkpoint"
                );
                let Phase::Preparing { recovered, .. } = &mut self.phase else { panic!("recovered while running") };
                (self.report.generation, self.report.committed) = (generation, checkpoint.epoch);
                self.report.counts = checkpoint.counts.clone();
                self.report.watermark_ms = checkpoint.clock.known_watermark();
                self.freshness.resume(&checkpoint.offsets);
                *recovered = Some((generation, *checkpoint));
            }
            Event::Committed { decision, commit } => self.handle_committed(now, decision, commit),
            Event::Obstructed(cause) => {
                self.stalls.has_own_step_failed = true;
                self.retreat(now, Setback { cause, fault: Fault::OutsideSystem });
            }
            Event::Probed(has_passed) => self.stalls.note_probe(has_passed),
            // Waiting for a commit would let the other partitions run further ahead of the new ones.
            Event::InputGrew(source) => self.restart(now, format!("`{source}` has new partitions"), Duration::ZERO),
            Event::CheckpointWanted => {
                if let Phase::Running(run) = &mut self.phase {
                    run.hurry(now);
                }
            }
            Event::SavepointWanted(wish) => self.savepoint = wish.map(|wish| Pursuit::new(now, wish)),
            Event::Timer => {}
        }
        if self.suspects_due().is_some_and(|deadline| deadline <= now) {
            self.leave_suspects(now);
        }
        self.look_at_progress(now);
        self.pursue_switch(now);
        if self.step_due().is_some_and(|deadline| deadline <= now) {
            self.act_on_deadline(now);
        }
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// When [`Event::Timer`] is next due.
    pub fn deadline(&self) -> Option<Moment> {
        // While a generation runs, the workers' answers keep the looks coming.
        let look = matches!(self.phase, Phase::Preparing { .. }).then(|| self.stalls.looked_at + LOOK);
        self.step_due().into_iter().chain(self.switch_due()).chain(self.suspects_due()).chain(look).min()
    }

    /// How many workers the cluster is meant to have.
    pub fn expected_workers(&self) -> usize {
        self.roster.expected()
    }

    fn step_due(&self) -> Option<Moment> {
        match &self.phase {
            Phase::Preparing { recovered: Some(_), not_before } => Some(self.roster.ready_at()?.max(*not_before)),
            Phase::Running(run @ Run { step: Step::Open { barrier_at }, .. }) => {
                let wanted_at = self.savepoint.as_ref().and_then(|savepoint| savepoint.due(run));
                Some(wanted_at.map_or(*barrier_at, |at| at.min(*barrier_at))).filter(|&at| self.may_inject(run, at))
            }
            _ => None,
        }
    }

    /// By how much to stretch the backstops, so that a cluster that is slow all over gets a commit done.
    pub fn patience(&self) -> u32 {
        self.failures.saturating_sub(1).clamp(1, 6)
    }

    fn act_on_deadline(&mut self, now: Moment) {
        let patience = self.patience();
        match &mut self.phase {
            Phase::Preparing { recovered, .. } => {
                let (generation, checkpoint) = recovered.take().expect("there is no deadline before recovery");
                let mut run = Run::new(generation, self.roster.choose(), &checkpoint);
                let routes = Routes::new(run.members.len(), self.settings.most_direct_workers);
                let owners = self.can_lend_keys.then(|| placement::owners(&self.roster.places, &run.members));
                let deployments = run.deployments(
                    (routes, owners),
                    patience,
                    self.crowd,
                    &checkpoint,
                    &self.parts,
                    &self.stalls.brokers,
                );
                self.readers = Some(run.readers());
                for (member, deployment) in run.members.iter().zip(deployments) {
                    self.effects.push_back(Effect::Send(member.session, Order::Deploy(Box::new(deployment))));
                }
                let (epoch, workers) = (checkpoint.epoch.0, run.members.len());
                tracing::info!(generation = generation.0, epoch, workers, "a generation starts from a checkpoint");
                (self.phase, self.timeliness) = (Phase::Running(run), Timeliness::new(now));
            }
            Phase::Running(run) => {
                if run.is_completing() {
                    faults::reached("checkpoints-overlap");
                }
                run.begin_checkpoint(now);
                self.savepoint.iter_mut().for_each(|savepoint| savepoint.note_barrier(run));
                tell_all(&mut self.effects, run, Order::Inject(run.generation, run.epoch));
            }
            Phase::Resigned => {}
        }
    }

    fn wall_clock_ms(&self, now: Moment) -> i64 {
        self.clock_start_ms + now.since_start().as_millis() as i64
    }
}

fn tell_all(effects: &mut VecDeque<Effect>, run: &Run, order: Order) {
    effects.extend(run.members.iter().map(|member| Effect::Send(member.session, order.clone())));
}

pub(super) fn push_bounded<T>(history: &mut VecDeque<T>, item: T, kept: usize) {
    if history.len() == kept {
        history.pop_front();
    }
    history.push_back(item);
}
