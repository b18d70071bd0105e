//! A worker's part of a checkpoint: taking it, making it durable in the background, and restoring it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{FutureExt, LocalBoxFuture, try_join_all};
use weir_catalog::job::Epoch;
use weir_runtime::{Host, Moment, Task, faults};
use weir_state::{AddedFields, Holds};
use weir_store::{Rider, piggyback};

use super::Reporter;
use crate::Environment;
use crate::checkpoint::{Fingerprints, Offsets, Transaction, WorkerSnapshot};
use crate::dataflow::{Context, Dataflow, Saved, States, save};
use crate::layout::added_fields_part;
use crate::protocol::{Deployment, Failure, Progress, SnapshotCost};
use crate::report::{Counts, Holdup, StoppedView};
use crate::time::Position;

/// The least and the most for which a checkpoint waits for the bucket, before it writes to the stores instead.
const LEAST_BUCKET_PATIENCE: Duration = Duration::from_millis(200);
const MOST_BUCKET_PATIENCE: Duration = Duration::from_secs(2);
/// For how long at a time the job stands still, so that a snapshot is encoded at full speed.
const LONGEST_GIVING_WAY: Duration = Duration::from_millis(20);

/// Loads this worker's keys of every piece of state.
pub(super) async fn restore(context: &Context, states: &States, deployment: &Deployment) -> Result<(), Failure> {
    context.clock.restore(deployment.clock.clone());
    // The other half of the budget is for output that waits for its barrier.
    let archives = states.values().filter(|state| state.is_archive()).count();
    let memory = context.environment.settings.memory_budget as usize / 2 / archives.max(1);
    let descriptions = |name: &str| {
        Vec::from_iter(deployment.state.iter().filter(|part| part.name == name).map(|part| part.description.clone()))
    };
    let is_inherited = |name: &str| {
        deployment.saved_by != context.environment.settings.program.digest
            && deployment.state.iter().any(|part| part.name == name)
    };
    let unrestorable = |name: &String, error: anyhow::Error| Failure::Unrestorable {
        state: name.clone(),
        epoch: deployment.epoch,
        cause: format!("{error:#}"),
    };
    let restore = async |(name, state): (&String, &Rc<dyn Saved>)| {
        let restored = async {
            let added: Option<AddedFields> =
                crate::dataflow::decode_all(&descriptions(&added_fields_part(name)))?.pop();
            let descriptions = descriptions(name);
            // Made-up keys and values cannot show every change, and after a checkpoint there would be no way back.
            if is_inherited(name) {
                tracing::info!("another program has saved `{name}`, so this one checks it first");
                added.clone().unwrap_or_default().without_during(state.contents().check_saved(&descriptions)).await?;
            }
            match added {
                Some(added) => {
                    tracing::info!("the values of `{name}` have gained fields, so they are saved anew");
                    state.restore_with_added_fields(descriptions, memory, &added).await
                }
                None => state.restore(descriptions, memory).await,
            }
        };
        restored.await.map_err(|error| unrestorable(name, error))
    };
    // Tables may share their pages, so one that is filled anew comes after those that take theirs over.
    let has_grown = |(name, _): &(&String, _)| !descriptions(&added_fields_part(name)).is_empty();
    try_join_all(states.iter().filter(|state| !has_grown(state)).map(&restore)).await?;
    for state in states.iter().filter(has_grown) {
        restore(state).await?;
    }
    for (name, state) in states.iter().filter(|(name, _)| is_inherited(name)) {
        state.add_seals().await.map_err(|error| unrestorable(name, error))?;
    }
    Ok(())
}

pub(super) struct Snapshots {
    uploader: Rc<Uploader>,
    uploading: RefCell<Option<Task>>,
    last_taken: Cell<Option<Moment>>,
}

struct Uploader {
    context: Rc<Context>,
    reporter: Reporter,
    is_busy: Cell<bool>,
    /// For how many of the job's turns the upload has not run.
    idle_turns: Cell<u32>,
    /// How many writes the sinks have made since the state was saved, while they are all that is awaited.
    writes_of_sinks: Cell<Option<u64>>,
    /// Keep each snapshot's files alive until the catalog does.
    holds: RefCell<BTreeMap<Epoch, Holds>>,
}

/// All that was fixed at a barrier.
struct Taken {
    offsets: Offsets,
    fingerprints: Fingerprints,
    states: States,
    clock: Position,
    counts: Counts,
    holdups: Vec<Holdup>,
    stopped_views: Vec<StoppedView>,
    marks: Offsets,
    transaction: Transaction,
    pre_commits: Vec<PreCommit>,
    rider: Rider,
}

/// With the name of its sink.
type PreCommit = (String, LocalBoxFuture<'static, anyhow::Result<()>>);

impl Snapshots {
    pub fn new(context: &Rc<Context>, reporter: Reporter) -> Snapshots {
        let (is_busy, idle_turns, writes_of_sinks, holds) = Default::default();
        let uploader = Uploader { context: context.clone(), reporter, is_busy, idle_turns, writes_of_sinks, holds };
        Snapshots { uploader: Rc::new(uploader), uploading: RefCell::new(None), last_taken: Cell::new(None) }
    }

    /// Fixes the offsets, the state and the output of `epoch`, and starts to make them durable.
    pub fn take(&self, dataflow: &Dataflow, epoch: Epoch, alignment: Duration, busy: Duration) {
        let uploader = self.uploader.clone();
        assert!(!uploader.is_busy.replace(true), "{epoch} closed before the checkpoint before it was prepared");
        let host = uploader.context.environment.host.clone();
        let began = host.now();
        self.limit_wait_for_bucket(began);
        let taken = uploader.fix(dataflow, epoch);
        let fixed = host.now();

        let task = self.uploader.context.environment.host.spawn(async move {
            let (outcome, steps) = time_steps(&host, &uploader.idle_turns, uploader.make_durable(taken)).await;
            match outcome {
                Ok((snapshot, state_bytes)) => {
                    let pause = steps.longest.max(fixed - began);
                    let cost = SnapshotCost { alignment, busy, pause, upload: host.now() - fixed, state_bytes };
                    log_cost(epoch, cost, steps.total);
                    uploader.is_busy.set(false);
                    uploader.reporter.report(Progress::Prepared(epoch, Box::new(snapshot), cost));
                }
                Err(failure) => uploader.context.fail(failure),
            }
        });
        self.uploading.replace(Some(task));
    }

    /// Output may lag by two intervals, and a record waits one of them for its barrier. The bucket gets half of the other.
    fn limit_wait_for_bucket(&self, now: Moment) {
        let Environment { bucket: Some(bucket), settings, .. } = &self.uploader.context.environment else { return };
        let period = self.last_taken.replace(Some(now)).map_or(settings.interval, |last| now - last);
        // The interval may have been changed since this process started. But barriers also come up to twice as often.
        let interval = if period > settings.interval / 2 { period.max(settings.interval) } else { period };
        bucket.set_patience((interval / 2).clamp(LEAST_BUCKET_PATIENCE, MOST_BUCKET_PATIENCE));
    }

    /// Lets other tasks have their turn, and an upload as many as it can use.
    ///
    /// An epoch shows only once its last worker has uploaded, and that is as a rule one that is behind with its records
    /// too. Those cannot show before the next checkpoint, so they wait.
    pub async fn give_way(&self) {
        let (Uploader { context, idle_turns, .. }, mut began) = (&*self.uploader, None);
        let host = &context.environment.host;
        loop {
            host.yield_now().await;
            idle_turns.update(|turns| turns.saturating_add(1));
            // Two tasks that yield need not take turns strictly, so one turn without a step shows nothing.
            let is_running = self.is_uploading() && idle_turns.get() <= 2;
            if !is_running || host.now() >= *began.get_or_insert_with(|| host.now()) + LONGEST_GIVING_WAY {
                return;
            }
        }
    }

    pub fn is_uploading(&self) -> bool {
        self.uploader.is_busy.get()
    }

    /// Counts the writes that may help the checkpoint. Those that archives make for the next epoch must not hide a
    /// sink that is stuck.
    pub fn writes(&self) -> u64 {
        self.uploader.writes_of_sinks.get().unwrap_or(self.uploader.context.environment.store.tally().writes.get())
    }

    /// Lets go of the files of `epoch`, which its complete checkpoint now references.
    pub fn release(&self, epoch: Epoch) {
        let keeps_later = !faults::planted("worker-releases-later-snapshot");
        self.uploader.holds.borrow_mut().retain(|&held, _| held > epoch && keeps_later);
    }
}

impl Uploader {
    fn fix(&self, dataflow: &Dataflow, epoch: Epoch) -> Taken {
        dataflow.states.values().for_each(|state| state.freeze());
        let mut offsets: Offsets = dataflow.inputs.iter().map(|(name, it)| (name.to_string(), it.offsets())).collect();
        if faults::planted("source-offset-off-by-one") {
            offsets.values_mut().flat_map(BTreeMap::values_mut).for_each(|offset| *offset = (*offset - 1).max(0));
        }
        let fingerprints = dataflow.inputs.iter().map(|(name, it)| (name.to_string(), it.fingerprints())).collect();
        let transaction =
            Transaction { generation: self.reporter.generation, epoch, writer: self.context.here.0 as u32 };
        let (pre_commits, rider) = self.begin_pre_commits(dataflow, transaction);
        let (states, counts) = (dataflow.states.clone(), dataflow.outline.chart.take_counts());
        let clock = self.context.clock.position();
        let holdups = dataflow.timed_sources.iter().flat_map(|source| source.take_holdups()).collect();
        let stopped_views = dataflow.outline.chart.stopped_views.borrow().clone();
        let marks = dataflow.outline.chart.marks.take();
        Taken {
            offsets,
            fingerprints,
            states,
            clock,
            counts,
            holdups,
            stopped_views,
            marks,
            transaction,
            pre_commits,
            rider,
        }
    }

    /// The state goes with the ledger's rows, unless only one of the two belongs in the bucket.
    fn begin_pre_commits(&self, dataflow: &Dataflow, transaction: Transaction) -> (Vec<PreCommit>, Rider) {
        let (environment, (rider, carrier)) = (&self.context.environment, piggyback());
        environment.carrier.set((environment.bucket.is_none() || environment.has_rows_in_bucket()).then_some(carrier));
        let begun = dataflow.outline.sinks.iter().map(|(name, sink)| (name.clone(), sink.pre_commit(transaction)));
        let begun = begun.collect();
        environment.carrier.take();
        (begun, rider)
    }

    /// Also says how many bytes of tables that wrote.
    async fn make_durable(&self, taken: Taken) -> Result<(WorkerSnapshot, u64), Failure> {
        let Taken {
            offsets,
            fingerprints,
            states,
            clock,
            counts,
            holdups,
            stopped_views,
            marks,
            transaction,
            pre_commits,
            rider,
        } = taken;
        faults::crash_point("worker-before-snapshot");
        let pre_commits =
            try_join_all(pre_commits.into_iter().map(async |(sink, pre_commit)| match pre_commit.await {
                Ok(()) => Ok((sink, transaction)),
                Err(error) => {
                    Err(Failure::Other(format!("the sink `{sink}` cannot pre-commit {}: {error:#}", transaction.epoch)))
                }
            }));
        let (mut pre_commits, writes) = (pin!(pre_commits), &self.context.environment.store.tally().writes);
        let pre_commits = poll_fn(|task| {
            let before = writes.get();
            let outcome = pre_commits.as_mut().poll(task);
            self.writes_of_sinks.update(|count| Some(count? + writes.get() - before));
            outcome
        });
        let saving = save(&self.context, &states, Some(rider)).inspect(|_| self.writes_of_sinks.set(Some(0)));
        let (saved, transactions) = futures::try_join!(saving, pre_commits)?;
        self.writes_of_sinks.take();
        self.hold(transaction.epoch, &saved.holds);
        faults::crash_point("worker-after-snapshot");
        let (state, seen) = (saved.parts, self.context.environment.meta.seen());
        Ok((
            WorkerSnapshot {
                offsets,
                fingerprints,
                transactions,
                state,
                clock,
                counts,
                sample: None,
                holdups,
                seen,
                stopped_views,
                marks,
            },
            saved.table_bytes,
        ))
    }

    fn hold(&self, epoch: Epoch, holds: &Holds) {
        self.holds.borrow_mut().entry(epoch).or_default().add(holds);
    }
}

/// Logs where the time of this worker's part went, for `scripts/time-table`. `encoding` is a part of the upload.
fn log_cost(epoch: Epoch, cost: SnapshotCost, encoding: Duration) {
    let [alignment_us, busy_us, encoding_us, upload_us] =
        [cost.alignment, cost.busy, encoding, cost.upload].map(|time| time.as_micros() as u64);
    let (epoch, bytes) = (epoch.0, cost.state_bytes);
    tracing::debug!(target: "phases", epoch, alignment_us, busy_us, encoding_us, upload_us, bytes, "a part is durable");
}

/// For how long some work has kept the thread, and so the job, from anything else.
#[derive(Default)]
struct Steps {
    longest: Duration,
    total: Duration,
}

async fn time_steps<T>(host: &Host, idle_turns: &Cell<u32>, work: impl Future<Output = T>) -> (T, Steps) {
    let (mut work, mut steps) = (pin!(work), Steps::default());
    let timed = poll_fn(|task| {
        idle_turns.set(0);
        let began = host.now();
        let outcome = work.as_mut().poll(task);
        let took = host.now() - began;
        steps = Steps { longest: steps.longest.max(took), total: steps.total + took };
        outcome
    });
    (timed.await, steps)
}
