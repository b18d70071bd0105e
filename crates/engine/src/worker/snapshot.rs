//! A worker's part of a checkpoint: taking it, making it durable in the background, and restoring it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Context as _;
use bytes::Bytes;
use futures::future::{LocalBoxFuture, try_join_all};
use weir_catalog::job::Epoch;
use weir_runtime::{Task, faults};
use weir_state::Holds;
use weir_store::{Appender, AppenderOptions};

use super::Reporter;
use crate::checkpoint::{Offsets, StatePart, Transaction, WorkerSnapshot};
use crate::dataflow::{Context, Dataflow, Saved, Snapshot, save};
use crate::protocol::{Deployment, Failure, Progress, SnapshotCost};

/// An extent lives as long as its newest snapshot, so small ones keep few dead snapshots on disk.
const EXTENTS: AppenderOptions = AppenderOptions { roll_bytes: 16 << 20, roll_age: Duration::from_secs(120) };

/// Loads this worker's keys of every piece of state.
pub(super) async fn restore(
    context: &Context,
    states: &BTreeMap<String, Rc<dyn Saved>>,
    deployment: &Deployment,
) -> Result<(), Failure> {
    // The other half of the budget is for output that waits for its barrier.
    let archives = states.values().filter(|state| state.is_archive()).count();
    let memory = context.environment.settings.memory_budget as usize / 2 / archives.max(1);
    let restore = async |(name, state): (&String, &Rc<dyn Saved>)| {
        let parts = deployment.state.iter().filter(|part| part.name == *name);
        let restored = state.restore(parts.map(|part| part.description.clone()).collect(), memory).await;
        let unrestorable = |cause| Failure::Unrestorable { state: name.clone(), epoch: deployment.epoch, cause };
        restored.map_err(|error| unrestorable(format!("{error:#}")))
    };
    try_join_all(states.iter().map(restore)).await.map(|_| ())
}

pub(super) struct Snapshots {
    uploader: Rc<Uploader>,
    uploading: RefCell<Option<Task>>,
    in_flight: Cell<Option<tokio::sync::oneshot::Sender<Bytes>>>,
}

struct Uploader {
    context: Rc<Context>,
    reporter: Reporter,
    appender: Appender,
    is_busy: Cell<bool>,
    /// Keeps the latest snapshot's files alive until the catalog does.
    holds: RefCell<Holds>,
}

/// All that was fixed at a barrier.
struct Taken {
    offsets: Offsets,
    bytes: Vec<Bytes>,
    states: Vec<(String, Snapshot)>,
    transaction: Transaction,
    pre_commits: Vec<(String, LocalBoxFuture<'static, anyhow::Result<()>>)>,
}

impl Snapshots {
    pub fn new(context: &Rc<Context>, reporter: Reporter) -> Snapshots {
        let appender = context.environment.store.appender(EXTENTS);
        let (is_busy, holds) = Default::default();
        let uploader = Uploader { context: context.clone(), reporter, appender, is_busy, holds };
        Snapshots { uploader: Rc::new(uploader), uploading: RefCell::new(None), in_flight: Cell::new(None) }
    }

    /// Fixes the offsets, the state and the output of `epoch`, and starts to make them durable.
    pub fn take(&self, dataflow: &Dataflow, epoch: Epoch, alignment: Duration) {
        let uploader = self.uploader.clone();
        assert!(!uploader.is_busy.replace(true), "{epoch} closed before the checkpoint before it was prepared");
        let host = uploader.context.environment.host.clone();
        let began = host.now();
        let taken = uploader.fix(dataflow, epoch);
        let (fixed, state_bytes) = (host.now(), taken.bytes.iter().map(|part| part.len() as u64).sum::<u64>());
        let (sender, in_flight) = tokio::sync::oneshot::channel();
        self.in_flight.set(Some(sender));

        let task = self.uploader.context.environment.host.spawn(async move {
            let saving_in_flight = async {
                let bytes = match uploader.context.environment.settings.is_unaligned {
                    true => in_flight.await.unwrap_or_default(),
                    false => Bytes::new(),
                };
                if !bytes.is_empty() {
                    let written = uploader.appender.write(bytes.clone()).await;
                    uploader.holds.borrow_mut().add(&Holds::of(written));
                }
                Ok(bytes.len() as u64)
            };
            match futures::try_join!(uploader.make_durable(taken), saving_in_flight) {
                Ok((snapshot, in_flight_bytes)) => {
                    let state_bytes = in_flight_bytes + state_bytes;
                    let cost =
                        SnapshotCost { alignment, pause: fixed - began, upload: host.now() - fixed, state_bytes };
                    uploader.is_busy.set(false);
                    uploader.reporter.report(Progress::Prepared(epoch, Box::new(snapshot), cost));
                }
                Err(error) => uploader.context.fail(Failure::Other(format!("{error:#}"))),
            }
        });
        self.uploading.replace(Some(task));
    }

    /// Adds the records that an unaligned barrier overtook.
    pub fn add_in_flight(&self, records: Bytes) {
        let _ = self.in_flight.take().expect("a snapshot waits for them").send(records);
    }

    pub fn is_uploading(&self) -> bool {
        self.uploader.is_busy.get()
    }

    /// Lets go of the latest snapshot's files, which its complete checkpoint now references.
    pub fn release(&self) {
        self.uploader.holds.take();
    }
}

impl Uploader {
    fn fix(&self, dataflow: &Dataflow, epoch: Epoch) -> Taken {
        let mut bytes = Vec::new();
        let states =
            dataflow.states.iter().filter_map(|(name, state)| Some((name.clone(), state.snapshot(&mut bytes)?)));
        let states = states.collect();

        let mut offsets: Offsets = dataflow.inputs.iter().map(|(name, it)| (name.to_string(), it.offsets())).collect();
        if faults::planted("source-offset-off-by-one") {
            offsets.values_mut().flat_map(BTreeMap::values_mut).for_each(|offset| *offset = (*offset - 1).max(0));
        }
        let transaction =
            Transaction { generation: self.reporter.generation, epoch, writer: self.context.here.0 as u32 };
        let pre_commits =
            dataflow.outline.sinks.iter().map(|(name, sink)| (name.clone(), sink.pre_commit(transaction)));
        Taken { offsets, bytes, states, transaction, pre_commits: pre_commits.collect() }
    }

    async fn make_durable(&self, taken: Taken) -> anyhow::Result<WorkerSnapshot> {
        let Taken { offsets, bytes, states, transaction, pre_commits } = taken;
        faults::crash_point("worker-before-snapshot");
        let pre_commits = try_join_all(pre_commits.into_iter().map(async |(sink, pre_commit)| {
            pre_commit.await.with_context(|| format!("the sink `{sink}` cannot pre-commit {}", transaction.epoch))?;
            anyhow::Ok((sink, transaction))
        }));
        let (state, transactions) = futures::try_join!(async { Ok(self.save(bytes, states).await) }, pre_commits)?;
        faults::crash_point("worker-after-snapshot");
        Ok(WorkerSnapshot { offsets, transactions, state })
    }

    async fn save(&self, bytes: Vec<Bytes>, states: Vec<(String, Snapshot)>) -> Vec<StatePart> {
        let (parts, holds) = save(&self.appender, bytes, states).await;
        self.holds.borrow_mut().add(&holds);
        parts
    }
}
