//! What the coordinator makes of a worker's notices, of its leaving, and of a verdict on its machine.

use std::time::Duration;

use weir_catalog::sessions::SessionId;
use weir_runtime::{Moment, faults};

use super::{Coordinator, Effect, Fault, Phase, Setback, tell_all};
use crate::coordinator::roster::Member;
use crate::coordinator::run::Step;
use crate::protocol::{Failure, Notice, Order, Progress, WorkerIndex};

impl Coordinator {
    pub(super) fn handle_left(&mut self, now: Moment, session: SessionId, why: String) {
        self.roster.leave(now, session);
        if let Phase::Running(run) = &self.phase
            && let Some(worker) = run.place_of(session)
        {
            self.fail(now, Setback { cause: format!("lost {}: {why}", run.name(worker)), fault: Fault::Cluster });
        }
    }

    /// Ends a generation that runs on a suspect. Waiting for one more commit could take any time.
    pub(super) fn leave_suspects(&mut self, now: Moment) {
        if let Phase::Running(run) = &self.phase
            && let Some(Member { node, .. }) = self.roster.needless_suspect(&run.members)
        {
            faults::reached("job-leaves-a-suspect");
            let cause = format!("lost {node}: its machine is silent or slow");
            self.fail(now, Setback { cause, fault: Fault::Cluster });
        }
    }

    pub(super) fn handle_notice(&mut self, now: Moment, session: SessionId, notice: Notice) {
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
                    let wait = if run.catching_up.is_empty() { Duration::ZERO } else { self.settings.interval / 2 };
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
                let Some(manifest) = run.collect(worker, *snapshot, cost) else { return };
                self.freshness.completing = manifest.offsets.clone();
                self.effects.push_back(Effect::Complete(run.generation, Box::new(manifest)));
            }
            (Progress::PeerSilent(peer), _) => {
                if !run.members.get(peer.0).is_some_and(|peer| self.busy.contains(now, peer.session)) {
                    self.handle_lost_touch(now, [worker, peer], "it does not answer");
                }
            }
            (Progress::Failed(Failure::PeerLost(peer, why)), _) => self.handle_lost_touch(now, [worker, peer], &why),
            (Progress::Failed(failure), _) => {
                let cause = format!("on {}, {failure}", run.name(worker));
                self.fail(now, Setback { cause, fault: Fault::Job });
            }
            (Progress::Running | Progress::Flooded(_) | Progress::Prepared(..), _) => {}
        }
    }

    /// The first time, a new connection is the likely cure. The second, it is something that the probers do not see.
    fn handle_lost_touch(&mut self, now: Moment, [worker, peer]: [WorkerIndex; 2], why: &str) {
        let Phase::Running(run) = &self.phase else { return };
        // Many may complain of one failure while a checkpoint completes.
        if !matches!(run.step, Step::Completing { .. })
            && std::mem::replace(&mut self.has_lost_link, true)
            && let Some(peer) = run.members.get(peer.0)
        {
            faults::reached("coordinator-reports-link");
            self.effects
                .push_back(Effect::ReportLink([&run.members[worker.0], peer].map(|it| it.node.machine.clone())));
        }
        let cause = format!("{} lost touch with {}: {why}", run.name(worker), run.name(peer));
        self.fail(now, Setback { cause, fault: Fault::Cluster });
    }
}
