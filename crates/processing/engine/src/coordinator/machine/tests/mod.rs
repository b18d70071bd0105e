//! The state machine by itself: events in, and its effects as short sentences.

mod epochs;
mod failures;
mod suspects;
mod switches;

use weir_catalog::job::Epoch;
use weir_catalog::sessions::{NodeId, Role};
use weir_runtime::Address;

use super::*;
use crate::checkpoint::WorkerSnapshot;
use crate::protocol::{Progress, SnapshotCost};

const NOTHING: [&str; 0] = [];
const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
const INTERVAL: Duration = Duration::from_secs(10);

/// A coordinator, and what the catalog would know. Worker N has session N, and is alone on machine mN.
struct Harness {
    coordinator: Coordinator,
    now: Moment,
    generation: Generation,
    committed: Epoch,
}

impl Harness {
    /// It has just taken over a job that should have so many `workers`.
    fn new(workers: usize) -> Harness {
        let settings = Settings { workers, interval: INTERVAL, ..Settings::default() };
        let (now, generation) = (Moment::default(), Generation(2));
        let coordinator = Coordinator::new(now, 0, settings, BTreeSet::new(), generation, Assignment::default());
        let mut harness = Harness { coordinator, now, generation, committed: Epoch(0) };
        assert_eq!(harness.effects(), ["recover"]);
        harness
    }

    /// All of its `workers` have been told to restore.
    fn restoring(workers: u64) -> Harness {
        let mut harness = Harness::new(workers as usize);
        (0..workers).for_each(|worker| assert_eq!(harness.join(worker), NOTHING));
        assert_eq!(harness.recover().len(), 1);
        harness
    }

    /// It has just committed epoch 1.
    fn running(workers: u64) -> Harness {
        let mut harness = Harness::restoring(workers);
        assert_eq!(harness.commit_first_epoch().len(), 1);
        harness
    }

    fn handle(&mut self, event: Event) -> Vec<String> {
        self.coordinator.handle(self.now, event);
        self.effects()
    }

    /// One order to several workers is one sentence, such as "inject 2 to 0 1".
    fn effects(&mut self) -> Vec<String> {
        let mut sentences: Vec<String> = Vec::new();
        while let Some(effect) = self.coordinator.poll_effect() {
            let sentence = match &effect {
                Effect::Send(_, Order::Deploy(deployment)) => format!("deploy {} to", deployment.epoch.0),
                Effect::Send(_, Order::Stop(_)) => "stop".to_owned(),
                Effect::Send(_, Order::Inject(_, epoch)) => format!("inject {} to", epoch.0),
                Effect::Send(_, Order::Completed(_, epoch)) => format!("completed {} to", epoch.0),
                Effect::Send(_, Order::Curtail(_, epoch)) => format!("curtail {} to", epoch.0),
                Effect::Send(_, Order::Ping(_) | Order::Follow(_)) => unreachable!("only the shell says that"),
                Effect::Recover { after } if after.is_zero() => "recover".to_owned(),
                Effect::Recover { after } => format!("recover after {after:?}"),
                Effect::Complete(_, manifest) => format!("complete {}", manifest.epoch.0),
                Effect::Enact(Enact { hands_over, .. }) => if *hands_over { "hand over" } else { "enact" }.to_owned(),
                Effect::Quarantine(Quarantine { machines, instead_of, .. }) => {
                    let [machines, others] = [machines, instead_of].map(|it| Vec::from_iter(it.clone()).join(" "));
                    format!("leave out {machines}{}{others}", if others.is_empty() { "" } else { " instead of " })
                }
                Effect::Probe(..) => "probe".to_owned(),
                // It is only a hint to the judge.
                Effect::Doubt(_) => continue,
                Effect::GiveWay => "give way".to_owned(),
            };
            match (effect, sentences.last_mut().filter(|last| last.starts_with(&sentence))) {
                (Effect::Send(worker, _), Some(last)) => *last += &format!(" {}", worker.0),
                (Effect::Send(worker, _), None) => sentences.push(format!("{sentence} {}", worker.0)),
                _ => sentences.push(sentence),
            }
        }
        sentences
    }

    /// Lets `time` pass. As in the shell, only deadlines wake the coordinator.
    fn wait(&mut self, time: Duration) -> Vec<String> {
        let end = self.now + time;
        while let Some(deadline) = self.coordinator.deadline().filter(|deadline| *deadline <= end) {
            self.now = self.now.max(deadline);
            self.coordinator.handle(self.now, Event::Timer);
        }
        self.now = end;
        self.effects()
    }

    /// Waits for `time`, at the very end of which alone something may happen.
    fn after(&mut self, time: Duration) -> Vec<String> {
        assert_eq!(self.wait(time - MILLISECOND), NOTHING);
        self.wait(MILLISECOND)
    }

    fn join(&mut self, worker: u64) -> Vec<String> {
        let node = NodeId { machine: format!("m{worker}"), role: Role::Worker, index: 0, job: Default::default() };
        let address = Address::new(&node.machine, 1);
        self.handle(Event::Joined(Member { session: SessionId(worker), zone: format!("z{worker}"), node, address }))
    }

    fn leave(&mut self, worker: u64) -> Vec<String> {
        self.handle(Event::Left(SessionId(worker), "it is gone".to_owned()))
    }

    fn suspect(&mut self, workers: &[u64]) -> Vec<String> {
        self.handle(Event::Suspects(workers.iter().copied().map(SessionId).collect()))
    }

    /// Their machines are only slow.
    fn find_slow(&mut self, workers: &[u64], has_own: bool) -> Vec<String> {
        let machines = workers.iter().map(|worker| format!("m{worker}")).collect();
        [self.handle(Event::Slow(Slow { machines, has_own })), self.suspect(workers)].concat()
    }

    fn recover(&mut self) -> Vec<String> {
        self.generation.0 += 1;
        let checkpoint = Manifest { epoch: self.committed, ..Manifest::default() };
        self.handle(Event::Recovered(self.generation, Box::new(checkpoint)))
    }

    fn hear(&mut self, worker: u64, progress: Progress) -> Vec<String> {
        self.handle(Event::Heard(SessionId(worker), Notice::About(self.generation, progress)))
    }

    fn hear_all(&mut self, progress: impl Fn() -> Progress) -> Vec<String> {
        let Phase::Running(run) = &self.coordinator.phase else { panic!("no generation runs") };
        run.members.clone().iter().flat_map(|member| self.hear(member.session.0, progress())).collect()
    }

    fn prepare_all(&mut self) -> Vec<String> {
        let epoch = self.committed.next();
        self.hear_all(|| prepared(epoch))
    }

    fn finish_commit(&mut self) -> Vec<String> {
        self.committed = self.committed.next();
        self.handle(Event::Committed { decision: Duration::ZERO, commit: Duration::ZERO })
    }

    /// Takes the epoch whose barrier has been injected to its commit, and gives what follows that.
    fn commit(&mut self) -> Vec<String> {
        assert_eq!(self.prepare_all(), [format!("complete {}", self.committed.next().0)]);
        self.finish_commit()
    }

    /// The same for a generation that has just been deployed.
    fn commit_first_epoch(&mut self) -> Vec<String> {
        assert_eq!(self.hear_all(|| Progress::Running), NOTHING);
        assert_eq!(self.hear_all(|| Progress::CaughtUp).len(), 1);
        self.commit()
    }

    /// The same for an epoch that is brought forward.
    fn commit_now(&mut self) -> Vec<String> {
        assert_eq!(self.handle(Event::CheckpointWanted).len(), 1);
        self.commit()
    }

    fn last_recovery(&self) -> &crate::report::RecoveryReport {
        self.coordinator.report.recoveries.back().expect("taking over is one")
    }
}

fn prepared(epoch: Epoch) -> Progress {
    Progress::Prepared(epoch, Box::<WorkerSnapshot>::default(), SnapshotCost::default())
}
