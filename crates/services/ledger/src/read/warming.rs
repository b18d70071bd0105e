//! Fetching new files from the bucket before a query needs them.
//!
//! A look-up reads a file of every run, so it would otherwise wait for the bucket after each epoch and each merge. That costs
//! a request for each object, so a node does it only for the tables that its clients have lately read.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::Notify;
use weir_catalog::extents::Span;
use weir_catalog::ledger::{Head, Run, RunId};
use weir_runtime::Moment;

use super::{Reader, Snapshot};
use crate::file::Listed;

/// A table is kept warm for this long after a query.
const INTEREST: Duration = Duration::from_secs(10 * 60);
/// A table's files are asked for at least this often, or the cache would drop those that no query has read.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// Only the newest runs are kept warm, up to so many rows.
const MOST_ROWS: u64 = 64 << 20;

/// When each table was last queried.
#[derive(Default)]
pub(super) struct Interests {
    queried_at: RefCell<BTreeMap<String, Moment>>,
    noted: Notify,
}

impl Interests {
    pub fn note(&self, table: &str, now: Moment) {
        self.queried_at.borrow_mut().insert(table.to_owned(), now);
        self.noted.notify_waiters();
    }
}

/// For each run of a table, what it takes of each object.
type Covers = BTreeMap<RunId, Vec<Span>>;

impl Reader {
    /// The tables of which queries have lately needed files in the bucket.
    pub(crate) fn queried_tables(&self) -> Vec<String> {
        let mut queried_at = self.0.interests.queried_at.borrow_mut();
        queried_at.retain(|_, at| self.0.host.now() - *at < INTEREST);
        queried_at.keys().cloned().collect()
    }

    /// Keeps the files of those in the cache.
    pub(crate) async fn keep_warm(&self) {
        let (host, meta, _) = self.handles();
        let mut known = BTreeMap::<String, Covers>::new();
        loop {
            let tables = self.queried_tables();
            known.retain(|table, _| tables.contains(table));
            if tables.is_empty() {
                self.0.interests.noted.notified().await;
                continue;
            }
            let snapshot = self.snapshot().await.for_background();
            tables.into_iter().for_each(|table| _ = known.entry(table).or_default());
            let warming = known.iter_mut().map(|(table, covers)| snapshot.warm(table, covers));
            _ = host.timeout(LONGEST_PAUSE, futures::future::join_all(warming)).await;
            let head = snapshot.epoch();
            drop(snapshot);
            _ = host.timeout(LONGEST_PAUSE, meta.watch(Head, &head)).await;
        }
    }
}

impl Snapshot {
    async fn warm(&self, table: &str, covers: &mut Covers) {
        let Some(table) = self.view().tables.get(table) else { return };
        let mut rows = 0;
        let fits = |run: &&Run| {
            rows += run.rows;
            rows <= MOST_ROWS
        };
        let runs = Vec::from_iter(table.current().iter().rev().map(AsRef::as_ref).take_while(fits));
        covers.retain(|id, _| runs.iter().any(|run| run.id == *id));
        let new = Vec::from_iter(runs.iter().copied().filter(|run| !covers.contains_key(&run.id)));
        let Ok(files) = self.files(&table.schema, &new, |_| true).await else { return };
        covers.extend(new.iter().zip(files).map(|(run, files)| (run.id, objects_of(&files))));
        self.store().prefetch(covers.values().rev().flatten().copied()).await;
    }
}

/// One span for each object that it takes to read `files`.
fn objects_of(files: &[Listed]) -> Vec<Span> {
    Span::cover_by_extent(files.iter().flat_map(Listed::chain).filter(|span| span.extent.is_object()))
}
