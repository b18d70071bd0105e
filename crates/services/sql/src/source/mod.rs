//! The ledger, as DataFusion's tables.
//!
//! A snapshot stays in the node. A query borrows it: it asks for plans and for bytes, and decodes them in its backend.

mod added_jobs;
pub(crate) mod columns;
mod conditions;
mod epochs;
mod expired_rows;
mod expiry;
mod filters;
mod floors;
mod log;
mod lookup;
mod outside;
mod patience;
mod resolved;
mod rights;
mod rows;
mod sharing;
pub(crate) mod shown;
mod table;
mod waiting;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use weir_catalog::extents::Span;
use weir_catalog::incarnations::EpochGap;
use weir_catalog::ledger::{Bounds, Floor};
use weir_ledger::{Epoch, Piece, ReadError, Reader, Relation, Scan, Snapshot};
use weir_meta::Meta;
use weir_runtime::{Host, Moment};
use weir_security::{Rights, Visitor};

use self::added_jobs::{AddedViews, LatestViews};
pub(crate) use self::conditions::mark_hidden_bounds;
pub(crate) use self::epochs::{EpochChoices, FIRST_SCHEMA};
pub(crate) use self::expired_rows::FloorGuard;
pub(crate) use self::log::LogSnapshot;
use self::log::{Log, LogSurvey, Stretch};
pub(crate) use self::lookup::{Arguments, Plan, Plans};
use self::outside::OutsideTopics;
use self::patience::Patience;
use self::sharing::{Latest, Rounds};
use self::shown::ViewRelation;
pub(crate) use self::table::{LedgerTables, table_of_topic};
pub(crate) use self::waiting::Record;
use self::waiting::Waiters;
use crate::error::{Result, SqlError, SqlState};
use crate::quota::Quota;
use crate::variables::{EPOCH, EXPIRED_CHANGES, Variables};
use crate::views::{DIRECTORY, Directory, HIDDEN};

/// How long a statement waits to learn the newest epoch. Enough for an election.
const HEAD_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Source {
    host: Host,
    meta: Meta,
    snapshots: Rounds<Snapshot>,
    surveys: Rounds<LogSurvey>,
    latest_added_views: LatestViews,
    /// Those of the epoch that was read last.
    latest_views: Latest<Epoch, StoredViews>,
    /// The last ones that differed. Equal ones are the same object, so that they are quick to compare.
    distinct_views: RefCell<StoredViews>,
    waiters: Waiters,
    outside: OutsideTopics,
}

/// The job's materialized views, if the cluster has ever run a job in SQL.
type StoredViews = Option<Arc<Directory>>;

/// The names of tables, as rights have them.
pub(crate) type Admitted = Rc<RefCell<BTreeSet<String>>>;

/// What one statement reads: all tables at one epoch, by the settings of that moment.
pub(crate) struct View {
    host: Host,
    visitor: Rc<Visitor>,
    /// The tables that a backend has been let read, also through the views of added jobs.
    pub admitted: Admitted,
    pub snapshot: Rc<Snapshot>,
    views: StoredViews,
    log: Log,
    skips_expired: bool,
    pub now: SystemTime,
    opened: Moment,
    patience: RefCell<Patience>,
    /// The name of its job, unless that is the first.
    job: Option<String>,
    added: AddedViews,
}

/// Views of equal versions give equal answers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Version {
    rights: Rights,
    catalog: u64,
    topics: usize,
    epoch: Epoch,
    is_chosen: bool,
    skips_expired: bool,
}

impl Source {
    pub fn new(host: Host, meta: Meta, reader: Reader, find_kafka: crate::FindKafka) -> Self {
        let (own, outside) = (meta.clone(), OutsideTopics::new(&host, &meta, find_kafka));
        let snapshots = Rounds::new(&host, HEAD_PATIENCE, async move || reader.snapshot().await);
        let surveys = Rounds::new(&host, HEAD_PATIENCE, async move || LogSurvey::take(&own).await);
        let (latest_added_views, latest_views, distinct_views, waiters) = Default::default();
        Self { host, meta, snapshots, surveys, latest_added_views, latest_views, distinct_views, waiters, outside }
    }

    /// The tables as of the first job's among `epochs`, or else as of the newest epoch that anybody has seen.
    pub async fn snapshot(&self, epochs: &EpochChoices) -> Result<Rc<Snapshot>> {
        let newest = self.snapshots.answer().await.ok_or_else(|| unavailable("confirm the newest epoch"))?;
        if let Some(job) = epochs.added_jobs().find(|job| newest.schemas().iter().all(|it| it.name != *job)) {
            return Err(SqlState::INVALID_SETTING.error(format!("{EPOCH} names the job `{job}`, and there is none")));
        }
        match epochs.of(FIRST_SCHEMA) {
            Some(choice) => choice.among(&newest).map(Rc::new),
            None => Ok(newest),
        }
    }

    /// The topics as they are now.
    pub async fn log_snapshot(&self) -> Result<LogSnapshot> {
        self.surveys.answer().await.map(LogSnapshot::of).ok_or_else(|| unavailable("reach the log"))
    }

    pub async fn view(
        &self,
        visitor: Rc<Visitor>,
        snapshot: Rc<Snapshot>,
        log: Option<Rc<LogSnapshot>>,
        variables: &Variables,
        now: SystemTime,
    ) -> Result<View> {
        let (views, skips_expired) = (self.stored_views(&snapshot).await?, variables.skips_expired());
        let added = AddedViews {
            choices: variables.epochs(),
            latest: self.latest_added_views.clone(),
            opened: RefCell::default(),
        };
        let (opened, patience) = (self.host.now(), RefCell::new(Patience::new()));
        let (log, skips_expired) =
            (Log::new(&self.host, &self.meta, log, skips_expired.records), skips_expired.changes);
        Ok(View {
            host: self.host.clone(),
            visitor,
            admitted: Admitted::default(),
            snapshot,
            views,
            log,
            skips_expired,
            now,
            opened,
            patience,
            job: None,
            added,
        })
    }

    async fn stored_views(&self, snapshot: &Snapshot) -> Result<StoredViews> {
        if snapshot.relation(DIRECTORY).is_err() {
            return Ok(None);
        } else if let Some(views) = self.latest_views.known(&snapshot.epoch()) {
            return Ok(views);
        }
        let read = async {
            let views = Box::pin(Directory::read(snapshot)).await?.map(Arc::new);
            let mut distinct = self.distinct_views.borrow_mut();
            if *distinct != views {
                *distinct = views;
            }
            Ok(distinct.clone())
        };
        let views = Box::pin(self.host.timeout(patience::MOST, self.latest_views.get(snapshot.epoch(), read))).await;
        views.map_err(|_| unavailable("reach the ledger's files"))?.map_err(read_failed)
    }
}

impl View {
    pub fn version(&self) -> Version {
        Version {
            rights: self.visitor.rights(),
            catalog: self.snapshot.version(),
            topics: self.snapshot.topics_version(),
            epoch: self.snapshot.epoch(),
            is_chosen: self.snapshot.is_chosen(),
            skips_expired: self.skips_expired,
        }
    }

    /// Whether its version alone decides what it has given. Records come and go without a new version.
    pub fn is_repeatable(&self) -> bool {
        !self.log.was_read()
    }

    pub fn contents(&self) -> Contents {
        let relations = self.snapshot.relations().clone();
        Contents {
            rights: self.visitor.rights(),
            relations,
            views: self.views.clone(),
            topics: self.snapshot.topics().clone(),
            schemas: self.snapshot.schemas().clone(),
            job: self.job.clone(),
            problem: None,
            expired: self.snapshot.latest_expired(),
            gaps: self.snapshot.epoch_gaps().to_vec(),
            floors: self.snapshot.floors().map(|(table, floor)| (table.clone(), floor)).collect(),
            skips_expired: self.skips_expired,
            now: self.now,
        }
    }

    /// Gives what the query is to be told, or else the error that ends it at once, since its data is out of reach.
    pub async fn fetch(&self, errand: Errand, quota: &Quota) -> Result<Result<Fetched>> {
        // The wait for a turn counts, since the user's other reads may be stuck as well.
        let work = async {
            let _turn = quota.read_turn().await;
            // No read may hang while others keep the statement's patience up.
            let began = self.host.now();
            let outcome = self.host.timeout(patience::MOST, self.run(errand)).await.ok()?;
            Some((outcome, self.host.now() - began))
        };
        self.patience.borrow_mut().begin_wait(self.age());
        let outcome = tokio::select! {
            biased;
            outcome = work => outcome,
            () = self.lose_patience() => None,
        };
        let (outcome, took) = outcome.ok_or_else(|| unavailable("reach the ledger's files"))?;
        let bytes = match &outcome {
            Ok(Fetched::Files(files) | Fetched::Records(files, _)) => files.iter().map(Bytes::len).sum(),
            _ => 0,
        };
        self.patience.borrow_mut().end_wait(self.age(), took, bytes);
        Ok(outcome)
    }

    async fn run(&self, errand: Errand) -> Result<Fetched> {
        self.admit_errand(&errand)?;
        let outcome = match errand {
            Errand::Locate(topic, since) => {
                return self.log.locate(&self.snapshot, &topic, since).await.map(Fetched::Stretches);
            }
            Errand::Fetch(stretch) => {
                return self.log.fetch(stretch).await.map(|(batches, rest)| Fetched::Records(batches, rest));
            }
            Errand::Open(job) => return Ok(Fetched::Job(Box::pin(self.open_job(job)).await?.map(Box::new))),
            Errand::InJob(job, errand) => return self.run_in_job(&job, *errand).await,
            Errand::Count(scan) => self.snapshot.count(&scan).map(Fetched::Count),
            Errand::Measure(relation) => self.snapshot.bytes(&relation).await.map(Fetched::Size),
            Errand::Plan(scan) => self.snapshot.plan(&scan).await.map(Fetched::Piece),
            Errand::Read(spans) => self.snapshot.read(&spans).await.map(Fetched::Files),
        };
        outcome.map_err(|error| match error {
            ReadError::Expired { oldest_kept: Epoch(oldest), .. } => SqlState::EXPIRED.error(format!(
                "the query may need changes that have expired. Those from epoch {oldest} on are kept: compare `epoch` \
                 with a number or a subquery, as in WHERE epoch >= {oldest}, or SET {EXPIRED_CHANGES} = 'skip'"
            )),
            other => read_failed(other),
        })
    }

    async fn lose_patience(&self) {
        let left = || self.patience.borrow().left(self.age());
        while !left().is_zero() {
            self.host.sleep(left()).await;
        }
    }

    fn age(&self) -> Duration {
        self.host.now() - self.opened
    }
}

/// What a query must know of a [`View`] to be planned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Contents {
    rights: Rights,
    relations: Arc<[Relation]>,
    views: StoredViews,
    topics: Arc<[String]>,
    /// The added jobs, whose own contents are [asked for](Errand::Open) when they are needed.
    schemas: Arc<[weir_catalog::jobs::Schema]>,
    /// If it is of one of those: its name, and why its rows cannot be read.
    job: Option<String>,
    problem: Option<SqlError>,
    /// The latest epoch whose changes are gone.
    expired: Epoch,
    gaps: Vec<EpochGap>,
    /// By the tables' stored names.
    floors: BTreeMap<String, Floor>,
    skips_expired: bool,
    /// What `now()` gives. It stands still for a transaction.
    pub now: SystemTime,
}

impl Contents {
    /// By each table's name, the positions of its key's columns, and whether it is a primary key.
    pub fn keys(&self) -> std::collections::HashMap<String, (Vec<usize>, bool)> {
        let tables = self.tables().map(|relation| (relation.name.clone(), (relation.key.clone(), true)));
        tables.chain(self.views("").map(|view| (view.name, (view.key, !view.key_may_be_null)))).collect()
    }

    /// The names of the tables whose rows expire: all `_changes`, and the topics.
    pub fn streams(&self) -> std::collections::HashSet<String> {
        let tables = self.tables().filter(|it| it.expires() && self.views(&it.name).all(|view| view.name != it.name));
        let views = self.views("").filter(|it| it.stored.expires()).map(|it| it.name);
        let topics = self.topics.iter().map(|topic| table::name_of_topic(topic));
        tables.map(|it| it.name.clone()).chain(views).chain(topics).collect()
    }

    /// The relations that are shown as they are stored.
    fn tables(&self) -> impl Iterator<Item = &Relation> {
        self.relations.iter().filter(|relation| self.views.is_none() || !relation.name.starts_with(HIDDEN))
    }

    /// The others, or at least those whose names begin with `beginning`.
    fn views(&self, beginning: &str) -> impl Iterator<Item = ViewRelation> {
        let views = self.views.iter().flat_map(|directory| &directory.views);
        let views = views.filter(move |view| view.name.starts_with(beginning) || beginning.starts_with(&view.name));
        views.flat_map(|view| ViewRelation::all_of(view, &self.relations))
    }
}

/// What a query asks of its [`View`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Errand {
    Count(Scan),
    Measure(String),
    Plan(Scan),
    Read(Vec<Span>),
    /// The records of a topic, from the first in each partition that has at least this timestamp.
    Locate(String, Option<i64>),
    Fetch(Stretch),
    /// The tables of the added job of this name.
    Open(String),
    /// Any of the first four, for a job that has been opened.
    InJob(String, Box<Errand>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Fetched {
    Count(Bounds<u64>),
    Size(u64),
    Job(Option<Box<Contents>>),
    Piece(Piece),
    Files(Vec<Bytes>),
    Stretches(Vec<Stretch>),
    /// The first batches of a stretch, and what is left of it.
    Records(Vec<Bytes>, Stretch),
}

/// Takes errands to a [`View`].
pub(crate) trait Lender: Send + Sync {
    fn ask(&self, errand: Errand) -> oneshot::Receiver<Result<Fetched>>;
}

/// A query's way to a snapshot.
#[derive(Clone)]
struct Loan(Arc<dyn Lender>);

impl fmt::Debug for Loan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Loan").finish_non_exhaustive()
    }
}

impl Loan {
    async fn count(&self, scan: Scan) -> Result<Bounds<u64>> {
        let Fetched::Count(count) = self.ask(Errand::Count(scan)).await? else { unreachable!("it was asked to count") };
        Ok(count)
    }

    async fn plan(self, scan: Scan) -> Result<Piece> {
        let Fetched::Piece(piece) = self.ask(Errand::Plan(scan)).await? else { unreachable!("a plan is a piece") };
        Ok(piece)
    }

    async fn read(self, spans: Vec<Span>) -> Result<Vec<Bytes>> {
        if spans.is_empty() {
            return Ok(Vec::new());
        }
        let Fetched::Files(files) = self.ask(Errand::Read(spans)).await? else { unreachable!("a read gives files") };
        Ok(files)
    }

    /// For the planner, which cannot wait in any other way. The runtime must have several threads.
    fn ask_and_wait(&self, errand: Errand) -> Result<Fetched> {
        tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(self.ask(errand)))
    }

    async fn ask(&self, errand: Errand) -> Result<Fetched> {
        self.0.ask(errand).await.expect("every errand is answered, or the backend ends")
    }
}

fn unavailable(action: &str) -> SqlError {
    SqlState::UNAVAILABLE.error(format!("this node cannot {action}; it may be cut off, so try another node"))
}

fn read_failed(error: ReadError) -> SqlError {
    let state = match error {
        ReadError::Expired { .. } | ReadError::Lost(_) | ReadError::BelowFloor(_) | ReadError::NotKept(_) => {
            SqlState::EXPIRED
        }
        ReadError::NoSuchEpoch(_) | ReadError::NoSuchName(_) => SqlState::INVALID_SETTING,
        ReadError::NoSuchTable(_) => SqlState::UNKNOWN_TABLE,
        ReadError::InvalidScan(_) => SqlState::LIMIT_EXCEEDED,
        ReadError::Store(_) | ReadError::Undecodable(_) => SqlState::UNREADABLE,
    };
    state.error(error.to_string())
}
