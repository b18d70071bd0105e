//! What the coordinator makes of a worker's notices, and of its leaving.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_catalog::sessions::SessionId;
use weir_health::timeouts::unanswered_polls;
use weir_runtime::{Moment, faults};

use super::epochs::barrier_period;
use super::{Coordinator, Fault, Link, Phase, Setback, tell_all};
use crate::coordinator::run::Step;
use crate::protocol::{Failure, Notice, Order, Progress, WorkerIndex};

/// However long the interval and the backlog are, commits must resume within a minute.
const LONGEST_CATCHING_UP: Duration = Duration::from_secs(10);

impl Coordinator {
    pub(super) fn handle_left(&mut self, now: Moment, session: SessionId, why: String) {
        let node = self.roster.members().find(|member| member.session == session).map(|member| member.node.clone());
        let was_at_work = matches!(&self.phase, Phase::Running(run) if run.place_of(session).is_some());
        self.roster.leave(now, session);
        self.note_sign_of(now, session);
        self.note_loss(now, session, was_at_work);
        if let Some(node) = node.filter(|_| was_at_work) {
            self.strike(now, node.machine.clone());
            self.fail(now, Setback { cause: format!("lost {node}: {why}"), fault: Fault::Cluster });
        }
    }

    /// A worker that speaks, or has gone, hangs no longer.
    fn note_sign_of(&mut self, now: Moment, session: SessionId) {
        if self.stalls.hung.remove(&session) {
            self.busy.forget(session);
            self.update_suspects(now);
        }
    }

    pub(super) fn handle_notice(&mut self, now: Moment, session: SessionId, notice: Notice) {
        self.note_sign_of(now, session);
        // Notices outlive their generations, so stale ones are routine.
        let Phase::Running(run) = &mut self.phase else { return };
        let Some(worker) = run.place_of(session) else { return };
        match notice {
            Notice::Pong(activity) => run.note_answer(now, worker, activity),
            Notice::About(generation, progress) if generation == run.generation => {
                self.handle_progress(now, worker, progress);
            }
            Notice::About(..) => faults::reached("coordinator-ignores-stale-notice"),
        }
    }

    fn handle_progress(&mut self, now: Moment, worker: WorkerIndex, progress: Progress) {
        let Phase::Running(run) = &mut self.phase else { return };
        match (progress, &mut run.step) {
            (Progress::Running, Step::Restoring { waiting }) => {
                if waiting.remove(&worker) && waiting.is_empty() {
                    // What is replayed has already waited, so it is committed as soon as it has been read.
                    let longest = (self.settings.interval / 2).min(LONGEST_CATCHING_UP);
                    let wait = if run.catching_up.is_empty() { Duration::ZERO } else { longest };
                    run.step = Step::Open { barrier_at: now + wait };
                    self.note_running(now);
                }
            }
            (Progress::CaughtUp, _) => {
                if run.catching_up.remove(&worker) && run.catching_up.is_empty() {
                    run.hurry(now);
                }
            }
            (Progress::Crowded(epoch), step) => {
                if epoch > run.epoch || matches!(step, Step::Open { .. }) && epoch == run.epoch {
                    run.hurry(now);
                }
            }
            (Progress::Flooded(epoch), Step::Collecting(collection)) if epoch == run.epoch => {
                if !std::mem::replace(&mut collection.is_curtailed, true) {
                    tell_all(&mut self.effects, run, Order::Curtail(run.generation, epoch));
                }
            }
            (Progress::Prepared(epoch, snapshot, cost), _) if epoch == run.epoch => {
                let interval = self.settings.interval;
                let period =
                    if self.freshness.is_idle { interval } else { barrier_period(interval, &self.report.checkpoints) };
                run.collect(now, period, worker, *snapshot, cost);
                self.savepoint.iter_mut().for_each(|savepoint| savepoint.judge(now, run));
                self.complete_next();
            }
            (Progress::PeerSilent(peer), _) => {
                // One that misses the polls too is about to be left out, and a new generation with it would only fail.
                let is_going = run.silence_of(now, peer) > unanswered_polls(self.roster.expected()) / 2;
                if !is_going && !run.members.get(peer.0).is_some_and(|peer| self.busy.contains(now, peer.session)) {
                    let others = self.silent_links(now);
                    self.handle_lost_touch(now, [worker, peer], others, "it does not answer");
                }
            }
            (Progress::Failed(Failure::PeerLost(peer, why)), _) => {
                self.handle_lost_touch(now, [worker, peer], BTreeSet::new(), &why)
            }
            (Progress::Failed(failure), _) => {
                let cause = format!("on {}, {failure}", run.name(worker));
                let machine = run.members[worker.0].node.machine.clone();
                self.strike(now, machine);
                self.fail(now, Setback { cause, fault: Fault::Job });
            }
            (Progress::Running | Progress::Flooded(_) | Progress::Prepared(..), _) => {}
        }
    }

    /// All pairs of machines whose workers wait for each other in vain. Together they show which end is at fault.
    fn silent_links(&self, now: Moment) -> BTreeSet<Link> {
        let Phase::Running(run) = &self.phase else { return BTreeSet::new() };
        let links = (0..).map(WorkerIndex).zip(&run.activities);
        let links =
            links.flat_map(|(worker, activity)| activity.headway.silent_peers.iter().map(move |peer| [worker, *peer]));
        let is_free = |end: &WorkerIndex| run.members.get(end.0).is_some_and(|it| !self.busy.contains(now, it.session));
        links.filter(|ends| ends.iter().all(is_free)).map(|ends| run.link(ends)).collect()
    }

    fn handle_lost_touch(&mut self, now: Moment, ends: [WorkerIndex; 2], mut others: BTreeSet<Link>, why: &str) {
        let Phase::Running(run) = &self.phase else { return };
        others.insert(run.link(ends));
        let cause = format!("{} lost touch with {}: {why}", run.name(ends[0]), run.name(ends[1]));
        // Many may complain of one failure while a checkpoint completes.
        if run.failure.is_none() {
            self.note_broken_links(now, others);
        }
        self.fail(now, Setback { cause, fault: Fault::Cluster });
    }
}
