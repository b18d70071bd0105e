//! SQL over the ledger, through the PostgreSQL protocol: the process of the `ledger` role.
//!
//! The work is split between two kinds of thread:
//!
//! - The Host's thread runs the connections (`protocol`, `session`), asks the catalog for the newest epoch before each
//!   statement (`source`), and fetches bytes from the stores. It answers repeated small queries itself (`cache`).
//! - Query threads parse, plan, decode, compute and encode rows (`engine`, `values`). So no query, however heavy,
//!   holds up the process's heartbeats.
//!
//! `docs/ledger.md` describes what readers see.

mod cache;
mod cursor;
mod engine;
mod error;
mod node;
mod protocol;
mod session;
mod source;
mod statement;
mod values;
mod variables;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use weir_ledger::{Offload, Reader, Retention};
use weir_meta::Meta;
use weir_runtime::Host;
use weir_store::Store;

use crate::node::Node;
use crate::source::Source;

/// Answers PostgreSQL clients and maintains the ledger, for ever. Fails only if it cannot listen.
///
/// `host` must be a real one: this uses the operating system's sockets and threads.
pub async fn serve(host: Host, meta: Meta, store: Store, settings: Settings) -> io::Result<Infallible> {
    let listener = protocol::listen(settings.listen)?;
    let source = Source::new(host.clone(), Reader::new(host.clone(), meta.clone(), store.clone()));
    let threads = tokio::runtime::Handle::current();
    let offload: Offload = Arc::new(move |work| drop(threads.spawn_blocking(work)));
    let maintenance =
        weir_ledger::Settings { retention: settings.retention, offload: Some(offload), ..Default::default() };
    let _maintenance = host.spawn(weir_ledger::maintain(host.clone(), meta, store, maintenance));
    Ok(protocol::accept(listener, Rc::new(Node::new(host, source, settings))).await)
}

/// Where a ledger node listens, and what its clients may use.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The address for PostgreSQL clients.
    pub listen: SocketAddr,
    /// How long changes are kept.
    pub retention: Retention,
    /// Further clients are refused.
    pub max_connections: usize,
    /// How many threads run queries. They start with the first query.
    pub query_threads: usize,
    /// Memory for the sorts, joins and groups of all queries together, beyond a small allowance for each.
    pub memory_bytes: usize,
    /// The part of that which one query may take.
    pub memory_bytes_per_query: usize,
    /// A client that holds an epoch keeps its files from being deleted. It is disconnected if it stalls for this long.
    pub stall_limit: Duration,
}

impl Settings {
    /// The defaults.
    pub fn new(listen: SocketAddr) -> Self {
        Self {
            listen,
            retention: Retention::default(),
            max_connections: 200,
            query_threads: std::thread::available_parallelism().map_or(2, usize::from).clamp(2, 8),
            memory_bytes: 2 << 30,
            memory_bytes_per_query: 1 << 30,
            stall_limit: Duration::from_secs(3600),
        }
    }
}
