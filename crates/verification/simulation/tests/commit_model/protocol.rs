//! The coordinators and the sinks, step by step, as in the engine's `coordinator/commit.rs`.

use std::collections::BTreeSet;

use weir_catalog::job::{Epoch, Generation};
use weir_catalog::ledger::{Abort, Fence, ListPrepared, TransactionId};

use crate::commit_model::Protocol;
use crate::commit_model::durable::{Durable, Manifest, plant};

/// A way to get the protocol wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    None,
    /// Recovery does not commit what was decided.
    AbortsBeforeFinishing,
    /// A coordinator that hears nothing of its decision takes it for refused.
    AbortsOnUnknown,
    /// Recovery aborts all that it finds prepared, whatever the generation.
    AbortsNewerTransactions,
    /// Recovery reads the latest checkpoint in one step, and begins its generation in the next.
    ReadsBeforeFencing,
    CommitsBeforeDeciding,
    LeavesOutATransaction,
    /// The later of two checkpoints is decided before the earlier is committed.
    DecidesAhead,
    /// The later of two checkpoints is decided as soon as the earlier is committed, whichever writers are done.
    ForgetsWritersAhead,
    /// Recovery takes it that only the epoch after the latest checkpoint can be prepared.
    AbortsOneEpoch,
    OverlapsForEverySink,
    /// A bug in the catalog itself.
    Planted(&'static str),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub durable: Durable,
    /// In order, since it does not matter which is which.
    pub coordinators: [Coordinator; 2],
    /// Coordinators that are gone, each with one command still on its way.
    strays: BTreeSet<Coordinator>,
    /// Writers that have seen a barrier, and will prepare sooner or later.
    writers: BTreeSet<(Manifest, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Step(usize),
    /// The next barrier is injected while a checkpoint is being decided or committed.
    InjectAhead(usize),
    GiveUp(usize),
    StrayLands(usize),
    Prepare(Manifest, u32),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Coordinator {
    generation: Generation,
    /// The checkpoint that it is finishing or making.
    manifest: Manifest,
    next: Step,
    /// If the barrier after `manifest` has been injected, how many writers have yet to prepare that epoch.
    ahead: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Step {
    #[default]
    Begin,
    BeginAfterReading,
    Fence,
    /// Commits this writer's transaction of the checkpoint that recovery found.
    Finish(u32),
    List,
    Abort(Vec<TransactionId>),
    Inject,
    /// Waits for this many more writers.
    Collect(u32),
    Decide,
    Commit(u32),
}

impl State {
    pub fn actions(&self, model: &Protocol, actions: &mut Vec<Action>) {
        // Claiming the job used up generation 1.
        let may_begin = self.durable.generation().0 <= model.generations;
        for (index, coordinator) in self.coordinators.iter().enumerate() {
            let may_step = match coordinator.next {
                Step::Begin | Step::BeginAfterReading => may_begin,
                Step::Inject => coordinator.manifest.epoch.0 < model.epochs,
                Step::Collect(_) => false,
                _ => true,
            };
            actions.extend(may_step.then_some(Action::Step(index)));
            let may_overlap = (model.overlaps || model.flaw == Flaw::OverlapsForEverySink)
                && matches!(coordinator.next, Step::Decide | Step::Commit(_))
                && coordinator.ahead.is_none()
                && coordinator.manifest.epoch.0 < model.epochs;
            actions.extend(may_overlap.then_some(Action::InjectAhead(index)));
            actions.extend((may_begin && coordinator.next != Step::Begin).then_some(Action::GiveUp(index)));
        }
        actions.extend((0..self.strays.len()).map(Action::StrayLands));
        actions.extend(self.writers.iter().map(|(manifest, writer)| Action::Prepare(*manifest, *writer)));
    }

    pub fn after(mut self, model: &Protocol, action: Action) -> State {
        plant(model.flaw);
        match action {
            Action::Step(index) => self.coordinators[index] = self.step(model, self.coordinators[index].clone()),
            Action::InjectAhead(index) => {
                let Coordinator { generation, manifest, ahead, .. } = &mut self.coordinators[index];
                self.writers.extend((0..model.writers).map(|writer| (manifest.next(*generation), writer)));
                *ahead = Some(model.writers);
            }
            Action::GiveUp(index) => self.give_up(model, index),
            Action::StrayLands(index) => {
                let stray = self.strays.iter().nth(index).expect("the action names a stray").clone();
                self.strays.remove(&stray);
                self.step(model, stray);
            }
            Action::Prepare(manifest, writer) => self.prepare(model, manifest, writer),
        }
        self.coordinators.sort();
        self
    }

    fn give_up(&mut self, model: &Protocol, index: usize) {
        let gone = std::mem::take(&mut self.coordinators[index]);
        if model.flaw == Flaw::AbortsOnUnknown && gone.next == Step::Decide {
            let _ = self.durable.execute(Abort(gone.manifest.transactions(model).collect()));
        }
        if matches!(gone.next, Step::Fence | Step::Finish(_) | Step::Abort(_) | Step::Decide | Step::Commit(_)) {
            self.strays.insert(Coordinator { ahead: None, ..gone });
        }
    }

    fn prepare(&mut self, model: &Protocol, manifest: Manifest, writer: u32) {
        self.writers.remove(&(manifest, writer));
        let is_prepared = self.durable.prepare(manifest, writer);
        for coordinator in self.coordinators.iter_mut().filter(|it| is_prepared && it.manifest == manifest) {
            coordinator.next = match coordinator.next.clone() {
                Step::Collect(1) if model.flaw == Flaw::CommitsBeforeDeciding => Step::Commit(0),
                Step::Collect(1) => Step::Decide,
                Step::Collect(awaited) => Step::Collect(awaited - 1),
                other => other,
            };
        }
        for Coordinator { generation, manifest: before, ahead, .. } in &mut self.coordinators {
            if let Some(awaited) = ahead.as_mut().filter(|_| is_prepared && before.next(*generation) == manifest) {
                *awaited -= 1;
            }
        }
    }

    /// Takes the coordinator's next step. Any refusal sends it back to the start.
    fn step(&mut self, model: &Protocol, mut coordinator: Coordinator) -> Coordinator {
        match self.try_step(model, &mut coordinator) {
            Some(next) => Coordinator { next, ..coordinator },
            None => Coordinator::default(),
        }
    }

    fn try_step(&mut self, model: &Protocol, coordinator: &mut Coordinator) -> Option<Step> {
        let Coordinator { generation, manifest, next, ahead } = coordinator;
        let (durable, batches) = (&mut self.durable, manifest.transactions(model).count() as u32);
        Some(match next.clone() {
            Step::Begin if model.flaw == Flaw::ReadsBeforeFencing => {
                *manifest = durable.decided();
                Step::BeginAfterReading
            }
            Step::Begin => {
                (*generation, *manifest) = durable.begin_generation();
                Step::Fence
            }
            Step::BeginAfterReading => {
                *generation = durable.begin_generation().0;
                Step::Fence
            }
            Step::Fence => {
                durable.execute(Fence(*generation)).ok()?;
                let is_done = manifest.epoch == Epoch(0) || model.flaw == Flaw::AbortsBeforeFinishing;
                if is_done { Step::List } else { Step::Finish(0) }
            }
            Step::Finish(batch) => {
                durable.commit(model, *manifest, batch)?;
                if batch + 1 < batches { Step::Finish(batch + 1) } else { Step::List }
            }
            Step::List => {
                let is_doomed = |id: &TransactionId| match model.flaw {
                    Flaw::AbortsNewerTransactions => true,
                    Flaw::AbortsOneEpoch if id.epoch > manifest.epoch.next() => false,
                    _ => id.generation < *generation,
                };
                Step::Abort(durable.query(ListPrepared).into_iter().filter(is_doomed).collect())
            }
            Step::Abort(doomed) => durable.execute(Abort(doomed)).ok().map(|()| Step::Inject)?,
            Step::Inject => {
                *manifest = manifest.next(*generation);
                self.writers.extend((0..model.writers).map(|writer| (*manifest, writer)));
                Step::Collect(model.writers)
            }
            Step::Collect(_) => unreachable!("only writers end the wait"),
            Step::Decide => durable.decide(*manifest).map(|()| Step::Commit(0))?,
            Step::Commit(batch) => {
                if model.flaw == Flaw::DecidesAhead && *ahead == Some(0) {
                    durable.decide(manifest.next(*generation));
                }
                durable.commit(model, *manifest, batch)?;
                if batch + 1 < batches {
                    return Some(Step::Commit(batch + 1));
                }
                let Some(awaited) = ahead.take() else { return Some(Step::Inject) };
                *manifest = manifest.next(*generation);
                if awaited == 0 || model.flaw == Flaw::ForgetsWritersAhead {
                    Step::Decide
                } else {
                    Step::Collect(awaited)
                }
            }
        })
    }

    /// Whether a third coordinator, starting now and left in peace, would get as far as running the job.
    pub fn can_be_recovered(&self, model: &Protocol) -> bool {
        // The rescuer is sound, so that a failure shows harm that is already done.
        let (sound, mut state) = (Protocol { flaw: Flaw::None, ..*model }, self.clone());
        plant(Flaw::None);
        let mut rescuer = state.step(&sound, Coordinator::default());
        while !matches!(rescuer.next, Step::Begin | Step::Inject) {
            rescuer = state.step(&sound, rescuer);
        }
        rescuer.next == Step::Inject
            && state.durable.head() == rescuer.manifest.epoch
            && state.durable.query(ListPrepared).is_empty()
    }

    /// By how many epochs the newest pre-committed transaction is ahead of what readers see.
    pub fn lead(&self) -> u64 {
        let newest = self.durable.query(ListPrepared).iter().map(|id| id.epoch).max().unwrap_or_default();
        newest.0.saturating_sub(self.durable.head().0)
    }

    pub fn has_leaked(&self) -> bool {
        let newest = self.durable.generation();
        self.coordinators.iter().any(|it| it.generation == newest && it.next >= Step::Inject)
            && self.durable.query(ListPrepared).iter().any(|id| id.generation < newest)
    }
}

impl Coordinator {
    pub fn is_committing(&self) -> bool {
        matches!(self.next, Step::Finish(1..) | Step::Commit(1..))
    }
}
