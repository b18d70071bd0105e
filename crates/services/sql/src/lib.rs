//! SQL over the ledger, through the PostgreSQL protocol: the process of the `ledger` role.
//!
//! The work is split between two kinds of process:
//!
//! - The node runs the connections (`protocol`, `session`), asks the catalog for the newest epoch before each statement
//!   (`source`), and fetches bytes from the stores. It answers look-ups by key (`source::lookup`) and repeated small
//!   queries (`cache`) itself.
//! - Its children (`backend`) parse, plan, decode, compute and encode rows (`engine`, `values`), one query at a time
//!   each. So no query, however heavy, holds up the node's heartbeats or takes its memory.
//!
//! `docs/ledger.md` describes what readers see.

mod backend;
mod cache;
mod cursor;
mod engine;
mod error;
#[doc(hidden)]
pub mod fuzzing;
mod metrics;
mod node;
mod objects;
mod protocol;
mod quota;
mod session;
mod source;
mod statement;
mod thread_share;
mod values;
mod variables;
pub mod views;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

pub use weir_dialect::Limits;
use weir_ledger::{Offload, Reader};
use weir_meta::Meta;
use weir_runtime::Host;
use weir_store::Store;

pub use crate::backend::run_backend;
pub use crate::metrics::Metrics;
use crate::node::Node;
use crate::source::Source;

/// Answers PostgreSQL clients and maintains the ledger, for ever. Fails only if it cannot listen.
///
/// `host` must be a real one: this uses the operating system's sockets and processes.
pub async fn serve(host: Host, meta: Meta, store: Store, settings: Settings) -> io::Result<Infallible> {
    let listener = protocol::listen(settings.listen)?;
    settings.metrics.most_connections.set(settings.max_connections as i64);
    let reader = Reader::new(host.clone(), meta.clone(), store);
    reader.keep_for_lookups(settings.lookup_bytes);
    let source = Source::new(host.clone(), meta, reader.clone(), settings.find_kafka);
    let threads = tokio::runtime::Handle::current();
    let offload: Offload = Arc::new(move |work| drop(threads.spawn_blocking(work)));
    let maintenance = weir_ledger::Settings { offload: Some(offload), ..Default::default() };
    let _maintenance = host.spawn(weir_ledger::maintain(reader, maintenance));
    Ok(protocol::accept(listener, Rc::new(Node::new(host, source, settings))).await)
}

/// Where a ledger node listens, and what its clients may use.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The address for PostgreSQL clients.
    pub listen: SocketAddr,
    /// Further clients are refused, unless the cluster is secured and their user has only a few. So they are if files run short.
    pub max_connections: usize,
    /// A program that calls [`run_backend`] when it is started with `backend`, and an option for each of the [`Limits`].
    pub backend_program: PathBuf,
    /// How many threads one query may use.
    pub query_threads: usize,
    /// The resident memory of all queries under way.
    pub memory_bytes: usize,
    /// The part of that which one query may take.
    pub memory_bytes_per_query: usize,
    /// The memory of the files that are kept decoded for look-ups.
    pub lookup_bytes: usize,
    /// The most that one query's temporary files may hold. It never gets more than a quarter of the free space.
    pub disk_bytes_per_query: u64,
    /// How much of the disk all queries together leave free.
    pub spared_disk_bytes: u64,
    /// A folder on the disk that takes those files.
    pub folder: PathBuf,
    /// The CPU time in which a statement must be parsed and planned.
    pub planning_limit: Duration,
    /// A statement or transaction keeps its epoch's files from being deleted. Its client is disconnected after this long.
    pub hold_limit: Duration,
    /// Where it counts.
    pub metrics: Metrics,
    /// `weir.wait_for` asks that cluster whether a partition exists.
    pub find_kafka: FindKafka,
}

/// Finds among a cluster's settings the Apache Kafka that its job reads, if there is one.
pub type FindKafka = fn(&weir_catalog::settings::Settings) -> Option<weir_kafka::OutsideKafka>;

impl Settings {
    /// The defaults.
    pub fn new(listen: SocketAddr) -> Self {
        Self {
            listen,
            max_connections: 10_000,
            // This stays the running program, even if its file is replaced.
            backend_program: "/proc/self/exe".into(),
            query_threads: std::thread::available_parallelism().map_or(2, usize::from).clamp(2, 8),
            memory_bytes: 2 << 30,
            memory_bytes_per_query: 1 << 30,
            lookup_bytes: 512 << 20,
            disk_bytes_per_query: u64::MAX,
            spared_disk_bytes: 0,
            folder: ".".into(),
            planning_limit: Duration::from_secs(5),
            hold_limit: Duration::from_secs(3600),
            metrics: Metrics::default(),
            find_kafka: |_| None,
        }
    }
}
