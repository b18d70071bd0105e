//! Compaction, in the background of every ledger process.
//!
//! Each process looks for work now and then, claims it in the catalog, and installs the result. Old epochs need no
//! process: the catalog drops what has expired whenever an epoch becomes visible. Rows below a table's floor leave in merges.

mod added;
mod bounds;
mod cutter;
mod expiry;
mod locality;
mod policy;
mod readback;
mod rewrite;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use weir_catalog::jobs::JobId;
use weir_catalog::ledger::{Abandon, Claim, ClaimRun, Claims, EPOCH_OFFSETS, EPOCHS, Refusal, RunId};
use weir_catalog::settings::{LedgerFiles, ReadSettings};
use weir_meta::Meta;
use weir_runtime::Host;
use weir_runtime::faults::reached;
use weir_store::{Appender, AppenderOptions, Haste, Store};

use crate::DIRECTORY;
use crate::read::{Reader, Snapshot};
use crate::write::EXTENTS;
use bounds::{Setbacks, Watch};
use policy::{Work, due};
use rewrite::Failure;

/// More than one, so that a merge of a month's rows does not hold up those of the last minute.
const MOST_AT_ONCE: usize = 3;
/// How long work that failed stays claimed, so that a lost file does not keep the nodes busy.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);

/// Runs a closure on another thread.
pub type Offload = Arc<dyn Fn(Box<dyn FnOnce() + Send>) + Send + Sync>;

/// How the ledger is maintained.
#[derive(Clone)]
pub struct Settings {
    /// The mean time between two looks for work.
    pub period: Duration,
    /// Where to decode and encode. Without it that is done on the host's thread, some milliseconds at a time.
    pub offload: Option<Offload>,
}

impl Default for Settings {
    fn default() -> Self {
        Self { period: Duration::from_secs(3), offload: None }
    }
}

/// Does this process's share of the ledger's maintenance, for as long as the process lives.
///
/// It keeps `reader` up to date, so queries that share it need not wait for a first view, nor for new files in the bucket.
pub async fn maintain(reader: Reader, settings: Settings) {
    futures::join!(
        keep_merging(&reader, &settings),
        keep_merging_added_jobs(&reader, &settings),
        readback::keep_reading_back(&reader),
        reader.keep_warm()
    );
}

async fn keep_merging(reader: &Reader, settings: &Settings) {
    let (host, meta, _) = reader.handles();
    let (maintainer, slots) = (Maintainer::new(reader, meta, settings), Arc::new(Semaphore::new(MOST_AT_ONCE)));
    loop {
        pause(&host, settings).await;
        maintainer.look_for_work(reader.snapshot().await, &slots).await;
    }
}

/// The added jobs take turns at one merge, so that none of the first job's waits for them.
async fn keep_merging_added_jobs(reader: &Reader, settings: &Settings) {
    let (host, slot) = (reader.handles().0, Arc::new(Semaphore::new(1)));
    let mut maintainers = BTreeMap::<JobId, Rc<Maintainer>>::new();
    loop {
        // The other loop keeps the reader up to date.
        while maintainers.is_empty() && !reader.knows_added_jobs() {
            host.sleep(settings.period).await;
        }
        pause(&host, settings).await;
        let first = reader.snapshot().await;
        let mut schemas = first.schemas().to_vec();
        maintainers.retain(|id, _| schemas.iter().any(|schema| schema.id == *id));
        schemas.sort_by_cached_key(|_| host.random());
        for schema in schemas {
            let Ok(Some(snapshot)) = first.of_job(&schema).await else { continue };
            let new = || Maintainer::new(reader, snapshot.meta().clone(), settings);
            let maintainer = maintainers.entry(schema.id).or_insert_with(new);
            _ = maintainer.meta.while_job_exists(maintainer.look_for_work(snapshot, &slot)).await;
        }
    }
}

/// It is random, so that the nodes take turns.
async fn pause(host: &Host, settings: &Settings) {
    host.sleep(settings.period.mul_f64(0.5 + (host.random() % 1024) as f64 / 1024.0)).await;
}

/// For the tables of one job.
struct Maintainer {
    host: Host,
    meta: Meta,
    store: Store,
    settings: Settings,
    /// One for each table, so that a small file that stays does not keep an extent of large ones that have gone.
    appenders: RefCell<BTreeMap<AppenderKey, Rc<Appender>>>,
    /// The merges that it has left to nearer nodes at its last look, and at the one before. It waits no longer than that.
    left: RefCell<[Merges; 2]>,
    /// A table that has just got a floor may have hours of work, which must not hold up the usual merges.
    floor_slot: Arc<Semaphore>,
    setbacks: Setbacks,
}

/// A table, whether its files go to the bucket first, and for how long its merges share an extent.
type AppenderKey = (String, bool, Duration);
/// Each by its table and its first input.
type Merges = BTreeSet<(String, Option<RunId>)>;

impl Maintainer {
    fn new(reader: &Reader, meta: Meta, settings: &Settings) -> Rc<Maintainer> {
        let ((host, _, store), (appenders, left)) = (reader.handles(), Default::default());
        Rc::new(Maintainer {
            host,
            meta,
            store,
            settings: settings.clone(),
            appenders,
            left,
            floor_slot: Arc::new(Semaphore::new(1)),
            setbacks: Setbacks::default(),
        })
    }

    async fn look_for_work(self: &Rc<Self>, snapshot: Snapshot, slots: &Arc<Semaphore>) {
        let (snapshot, [last, earlier], mut left) = (snapshot.for_background(), self.left.take(), Merges::new());
        if due(snapshot.view(), &[]).is_empty() {
            return;
        }
        let mut claims = self.setbacks.spared_runs(&self.meta, self.host.now()).await;
        claims.extend(self.meta.query(Claims).await);
        let mut all = due(snapshot.view(), &claims);
        all.retain(|work| !self.setbacks.resting.borrow().contains(&work.claim.table));
        for work in all {
            let key = (work.claim.table.clone(), work.inputs.first().map(|run| run.id));
            if !earlier.contains(&key) && locality::is_nearer_to_others(&self.meta, &work).await {
                left.insert(key);
            } else if let Ok(slot) =
                Arc::clone(if work.is_for_floor { &self.floor_slot } else { slots }).try_acquire_owned()
            {
                let (meta, performing) = (self.meta.clone(), Rc::clone(self).perform(snapshot.clone(), work, slot));
                self.host.spawn(async move { _ = meta.while_job_exists(performing).await }).detach();
            }
        }
        self.left.replace([left, last]);
    }

    async fn perform(self: Rc<Self>, snapshot: Snapshot, work: Work, slot: OwnedSemaphorePermit) {
        let claimed = match work.replaces() {
            Some(changed) => self.meta.execute(ClaimRun { claim: work.claim.clone(), changed }).await,
            None => self.meta.execute(work.claim.clone()).await,
        };
        if claimed.is_err() {
            return;
        }
        let (table, watch) = (work.claim.table.clone(), Watch::new(&self.host, &self.meta));
        let patience = self.setbacks.patience(&table, self.host.now());
        let outcome = tokio::select! {
            biased;
            outcome = self.archive(&snapshot, &work, &watch), if work.inputs.is_empty() => outcome,
            outcome = self.merge(&snapshot, &work, &watch), if !work.inputs.is_empty() => outcome,
            () = watch.until_stalled(patience) => Err(Failure::Stalled),
        };
        drop(snapshot);
        let Err(failure) = outcome else { return reached("ledger-compacted") };
        if let Failure::Refused(Refusal::Overtaken) = failure {
            reached("ledger-compaction-overtaken");
            return self.meta.execute(Abandon(work.claim)).await;
        }
        tracing::warn!(table, error = %failure, "compaction failed, and will be tried again");
        // Their open extents would keep what it has written.
        self.appenders.borrow_mut().retain(|(other, ..), _| *other != table);
        match failure {
            Failure::NoRoom(bytes) => {
                reached("merge-lacks-room");
                let oldest = Claim { table, epochs: work.inputs[0].id.epochs };
                self.setbacks.note_too_large(oldest, bytes, self.host.now());
                self.meta.execute(Abandon(work.claim)).await;
            }
            Failure::Stalled => {
                reached("merge-stalls");
                self.setbacks.note_stall(&table, patience, self.host.now());
                self.setbacks.resting.borrow_mut().insert(table.clone());
                self.meta.execute(Abandon(work.claim)).await;
                drop(slot);
                // This waits for room or for the stores, and holds nothing meanwhile.
                self.store.probe().await;
                self.setbacks.resting.borrow_mut().remove(&table);
            }
            Failure::Read(_) | Failure::Refused(_) => {
                self.host.sleep(PAUSE_AFTER_FAILURE).await;
                self.meta.execute(Abandon(work.claim)).await;
            }
        }
    }

    /// Its extents are shared with the table's other merges for `shared_for`, if at all.
    async fn appender(&self, table: &str, shared_for: Option<Duration>) -> Rc<Appender> {
        let uses_bucket = self.uses_bucket(table).await;
        if uses_bucket {
            self.store
                .set_object_reader(readback::other_nodes(self.host.clone(), self.meta.of_job(JobId::FIRST)))
                .await;
        }
        let options = AppenderOptions { roll_age: shared_for.unwrap_or(EXTENTS.roll_age), ..EXTENTS };
        let new = || match self.store.appender(options).for_ledger() {
            appender if uses_bucket => Rc::new(appender.bucket_first(Haste::Background)),
            appender => Rc::new(appender.yielding()),
        };
        let Some(age) = shared_for else { return new() };
        Rc::clone(self.appenders.borrow_mut().entry((table.into(), uses_bucket, age)).or_insert_with(new))
    }

    /// The ledger's own tables are small, and tell clients how far the job has got even while the bucket is away.
    async fn uses_bucket(&self, table: &str) -> bool {
        self.store.can_open_bucket()
            && ![EPOCHS, EPOCH_OFFSETS, DIRECTORY].contains(&table)
            && self.meta.query(ReadSettings).await.is_some_and(|it| it.ledger_files != LedgerFiles::Stores)
    }
}
