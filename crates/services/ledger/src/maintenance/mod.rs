//! Compaction, in the background of every ledger process.
//!
//! Each process looks for work now and then, claims it in the catalog, and installs the result. Expiry needs no
//! process: the catalog drops what has expired whenever an epoch becomes visible.

mod added;
mod cutter;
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
use weir_catalog::ledger::{Abandon, Claims, EPOCH_OFFSETS, EPOCHS, Refusal};
use weir_catalog::settings::{LedgerFiles, ReadSettings};
use weir_meta::Meta;
use weir_runtime::Host;
use weir_runtime::faults::reached;
use weir_store::{Appender, Haste, Store};

use crate::DIRECTORY;
use crate::read::{Reader, Snapshot};
use crate::write::EXTENTS;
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
    futures::join!(keep_merging(&reader, settings), readback::keep_reading_back(&reader), reader.keep_warm());
}

async fn keep_merging(reader: &Reader, settings: Settings) {
    let (host, meta, store) = reader.handles();
    let maintainer = Rc::new(Maintainer { host, meta, store, settings, appenders: RefCell::default() });
    let slots = Arc::new(Semaphore::new(MOST_AT_ONCE));
    // The merges that it has left to nearer nodes at its last look, and at the one before. It waits no longer than that.
    let mut left = [BTreeSet::new(), BTreeSet::new()];
    loop {
        // Random, so that the nodes take turns.
        let share = 0.5 + (maintainer.host.random() % 1024) as f64 / 1024.0;
        maintainer.host.sleep(maintainer.settings.period.mul_f64(share)).await;
        let snapshot = reader.snapshot().await.for_background();
        let [last, earlier] = std::mem::take(&mut left);
        if due(snapshot.view(), &[]).is_empty() {
            continue;
        }
        for work in due(snapshot.view(), &maintainer.meta.query(Claims).await) {
            let key = (work.claim.table.clone(), work.inputs.first().map(|run| run.id));
            if !earlier.contains(&key) && locality::is_nearer_to_others(&maintainer.meta, &work).await {
                left[0].insert(key);
            } else if let Ok(slot) = Arc::clone(&slots).try_acquire_owned() {
                maintainer.host.spawn(Rc::clone(&maintainer).perform(snapshot.clone(), work, slot)).detach();
            }
        }
        left[1] = last;
    }
}

struct Maintainer {
    host: Host,
    meta: Meta,
    store: Store,
    settings: Settings,
    /// One for each table, so that a small file that stays does not keep an extent of large ones that have gone.
    /// And one more if its files go to the bucket first.
    appenders: RefCell<BTreeMap<(String, bool), Rc<Appender>>>,
}

impl Maintainer {
    async fn perform(self: Rc<Self>, snapshot: Snapshot, work: Work, _slot: OwnedSemaphorePermit) {
        if self.meta.execute(work.claim.clone()).await.is_err() {
            return;
        }
        let outcome = match work.inputs.is_empty() {
            true => self.archive(&snapshot, &work).await,
            false => self.merge(&snapshot, &work).await,
        };
        drop(snapshot);
        match outcome {
            Ok(()) => return reached("ledger-compacted"),
            Err(Failure::Refused(Refusal::Overtaken)) => reached("ledger-compaction-overtaken"),
            Err(error) => {
                tracing::warn!(table = work.claim.table, %error, "compaction failed, and will be tried again");
                self.host.sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
        self.meta.execute(Abandon(work.claim)).await;
    }

    async fn appender(&self, table: &str) -> Rc<Appender> {
        let uses_bucket = self.uses_bucket(table).await;
        if uses_bucket {
            self.store.set_object_reader(readback::other_nodes(self.host.clone(), self.meta.clone())).await;
        }
        let new = || match self.store.appender(EXTENTS) {
            appender if uses_bucket => Rc::new(appender.bucket_first(Haste::Background).for_ledger()),
            appender => Rc::new(appender.yielding()),
        };
        Rc::clone(self.appenders.borrow_mut().entry((table.into(), uses_bucket)).or_insert_with(new))
    }

    /// The ledger's own tables are small, and tell clients how far the job has got even while the bucket is away.
    async fn uses_bucket(&self, table: &str) -> bool {
        self.store.can_open_bucket()
            && ![EPOCHS, EPOCH_OFFSETS, DIRECTORY].contains(&table)
            && self.meta.query(ReadSettings).await.is_some_and(|it| it.ledger_files != LedgerFiles::Stores)
    }
}
