use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::job::ReleaseId;
use weir_catalog::jobs::JobSettings;
use weir_catalog::ledger::Retention;
use weir_catalog::settings::{self, LedgerFiles};
use weir_kafka::KnownBrokers;
use weir_meta::Meta;
use weir_runtime::{Address, Host};
use weir_state::{Bucket, Depot, Files, Objects};
use weir_store::{Carrier, Store};

use crate::{Connections, QueueBound};

/// How a job is run. None of it changes the job's results.
///
/// A process takes these from the catalog when it starts. Its machine tells it only `workers` and `program`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How many workers the cluster has when none is down. The job runs on as many as are alive.
    #[serde(skip)]
    pub workers: usize,
    /// The time from one barrier to the next.
    #[serde(skip)]
    pub interval: Duration,
    /// How many partitions a topic gets if the job has to create it.
    pub partitions: u32,
    /// What each worker may spend on state, on records that wait for it, and on output, in bytes.
    pub memory_budget: u64,
    /// What limits the records that wait between two stages. Without it, each generation takes
    /// [the bound for as many workers as it has](QueueBound::for_workers).
    pub queue_bound: Option<QueueBound>,
    /// Up to how many workers all talk to each other directly, rather than through a grid of relays.
    pub most_direct_workers: Option<usize>,
    /// How many records move through the operators at a time.
    pub batch_records: usize,
    /// How many transactions a sink commits at a time, which keeps each commit a command of modest size.
    pub batch_transactions: usize,
    /// How long an outside sink keeps what an epoch wrote to a keyed table.
    pub kept_changes: Duration,
    /// Whether the job waits for an [import](crate::import), rather than starting with no state.
    pub awaits_import: bool,
    /// Which of the ledger's files go to the bucket. Unless none do, archives stay on the stores.
    #[serde(skip)]
    pub ledger_files: LedgerFiles,
    /// For an added job: how many bytes a second each worker may read of each topic.
    #[serde(skip)]
    pub read_rate: Option<u64>,
    /// Which program this process is.
    #[serde(skip)]
    pub program: ProgramId,
}

/// What a machine tells a job's program about itself. All processes of a generation have the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramId {
    /// The release that it was started as.
    pub release: ReleaseId,
    /// The digest of its file.
    pub digest: Option<String>,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            workers: 1,
            interval: Duration::from_secs(10),
            partitions: 16,
            memory_budget: 1 << 30,
            queue_bound: None,
            most_direct_workers: None,
            batch_records: 512,
            batch_transactions: 128,
            kept_changes: Duration::from_secs(2 * 3600),
            awaits_import: false,
            ledger_files: LedgerFiles::default(),
            read_rate: None,
            program: ProgramId::default(),
        }
    }
}

impl Settings {
    /// The settings of a cluster whose job runs so, on these `connections`, and whose log has the usual ones.
    pub fn to_catalog(&self, connections: &Connections) -> settings::Settings {
        settings::Settings {
            job: serde_json::to_string(&(self, connections)).expect("settings can always be written as JSON"),
            interval: self.interval,
            awaits_import: self.awaits_import,
            ledger_files: self.ledger_files,
            ledger: Retention { duration: self.kept_changes, ..Retention::default() },
            ..settings::Settings::default()
        }
    }

    /// Those of an added job, which has these of its `own`.
    #[must_use]
    pub fn of_added_job(self, own: &JobSettings) -> Settings {
        Settings {
            workers: own.workers.into(),
            interval: own.interval,
            memory_budget: own.worker_memory_bytes,
            read_rate: Some(own.read_rate),
            awaits_import: false,
            ..self
        }
    }

    /// The job's part of a cluster's settings.
    pub fn from_catalog(shared: &settings::Settings) -> (Settings, Connections) {
        let (own, connections) = serde_json::from_str(&shared.job).expect("`to_catalog` wrote the job's settings");
        (Settings { interval: shared.interval, ledger_files: shared.ledger_files, ..own }, connections)
    }
}

/// What a job's process has at hand, and lends to its sources and sinks.
#[derive(Clone)]
pub struct Environment {
    /// The clock and the network.
    pub host: Host,
    /// The catalog.
    pub meta: Meta,
    /// Bulk storage.
    pub store: Store,
    /// Where snapshots go, if not to the store.
    pub bucket: Option<Bucket>,
    /// Brokers of the input log.
    pub kafka: Vec<Address>,
    /// How the job is run.
    pub settings: Settings,
    /// The outside systems that stand in for built-in ones.
    pub connections: Connections,
    /// Remembers the brokers of Apache Kafka from one generation to the next. The configured ones may have retired.
    pub outside_kafka: Rc<OnceCell<weir_kafka::Client>>,
    #[doc(hidden)]
    pub carrier: CarrierSlot,
}

/// Filled while a worker calls [`Sink::pre_commit`](crate::Sink::pre_commit). The sink that takes the carrier writes
/// the worker's state along with its own rows.
pub type CarrierSlot = Rc<Cell<Option<Carrier>>>;

impl Environment {
    /// The environment of a process that has joined its cluster as `meta`, and uses no outside system.
    pub fn new(host: &Host, meta: Meta, kafka: Vec<Address>, settings: Settings) -> Environment {
        let store = Store::new(host.clone(), meta.clone());
        Environment {
            host: host.clone(),
            store,
            bucket: None,
            meta,
            kafka,
            settings,
            connections: Connections::default(),
            outside_kafka: Rc::default(),
            carrier: Rc::default(),
        }
    }

    /// Keeps snapshots among `objects`, as far as those take them.
    pub fn with_bucket(self, objects: impl Objects + 'static) -> Environment {
        let bucket = Bucket::new(self.host.clone(), self.meta.clone(), self.store.clone(), Rc::new(objects));
        Environment { store: self.store.with_own_bucket(bucket.clone()), bucket: Some(bucket), ..self }
    }

    /// Whether the rows that workers write to the cluster's own ledger go to the bucket.
    #[doc(hidden)]
    pub fn has_rows_in_bucket(&self) -> bool {
        self.bucket.is_some() && self.settings.ledger_files == LedgerFiles::All
    }

    /// Fails if the job has a bucket that cannot be used just now, or that has got further than the catalog.
    pub async fn check_bucket(&self) -> anyhow::Result<()> {
        let Some(bucket) = &self.bucket else { return Ok(()) };
        Ok(bucket.check().await?)
    }

    /// Fails unless this process can read those of `ends` that lie in a bucket. A copy that was cut short lacks its end.
    pub(crate) async fn check_objects(&self, ends: impl IntoIterator<Item = (ExtentId, u64)>) -> anyhow::Result<()> {
        let objects = ends.into_iter().filter(|(extent, _)| extent.is_object());
        let last_bytes =
            Vec::from_iter(objects.map(|(extent, end)| Span { extent, offset: end.max(1) - 1, length: 1 }));
        if !last_bytes.is_empty() {
            self.depot().read_many(&last_bytes).await?;
        }
        Ok(())
    }

    pub(crate) fn known_brokers(&self) -> KnownBrokers {
        self.outside_kafka.get().map(weir_kafka::Client::known_brokers).unwrap_or_default()
    }

    pub(crate) fn recall_brokers(&self, known: &KnownBrokers) {
        self.outside_kafka.get().inspect(|client| client.recall(known));
    }

    pub(crate) fn bucket_problem(&self) -> Option<String> {
        self.bucket.as_ref()?.problem()
    }

    pub(crate) fn depot(&self) -> Depot {
        let keeps_archives_on_stores = self.settings.ledger_files != LedgerFiles::Stores;
        Depot { store: self.store.clone(), bucket: self.bucket.clone(), keeps_archives_on_stores }
    }
}
