//! The ledger, as DataFusion's tables.
//!
//! A snapshot cannot leave the Host's thread. So a query borrows it through a channel: it asks for plans and for bytes,
//! and decodes them on its own threads.

mod columns;
mod filters;
mod table;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::sync::{mpsc, oneshot};
use weir_catalog::extents::Span;
use weir_ledger::{Epoch, Piece, ReadError, Reader, Scan, Snapshot};
use weir_runtime::{Host, Task};

use self::table::LedgerTables;
use crate::engine::Tables;
use crate::error::{Result, SqlError, SqlState};

/// How long a statement waits to learn the newest epoch. Enough for an election.
const HEAD_PATIENCE: Duration = Duration::from_secs(2);
/// How long it waits for a few megabytes. Enough to give up on two silent stores and ask the third.
const READ_PATIENCE: Duration = Duration::from_secs(20);
const ERRANDS_AT_ONCE: usize = 16;

pub(crate) struct Source {
    host: Host,
    reader: Reader,
}

/// All tables at one epoch.
pub(crate) struct View {
    host: Host,
    snapshot: Snapshot,
}

/// Views of equal versions give equal answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Version {
    catalog: u64,
    epoch: Epoch,
}

impl Source {
    pub fn new(host: Host, reader: Reader) -> Self {
        Self { host, reader }
    }

    /// The tables as of `epoch`, or else as of the newest epoch that anybody has seen.
    pub async fn view(&self, epoch: Option<u64>) -> Result<View> {
        let newest = self.host.timeout(HEAD_PATIENCE, self.reader.snapshot()).await;
        let newest = newest.map_err(|_| unavailable("confirm the newest epoch"))?;
        let snapshot = match epoch {
            Some(epoch) => newest.as_of(Epoch(epoch))?,
            None => newest,
        };
        Ok(View { host: self.host.clone(), snapshot })
    }
}

impl View {
    pub fn version(&self) -> Version {
        Version { catalog: self.snapshot.version(), epoch: self.snapshot.epoch() }
    }

    /// The tables for one query. They can be read for as long as the task is kept.
    pub fn lend(&self) -> (Tables, Task) {
        let (sender, mut errands) = mpsc::channel::<Errand>(ERRANDS_AT_ONCE);
        let (host, snapshot) = (self.host.clone(), self.snapshot.clone());
        let task = self.host.spawn(async move {
            let errands = futures::stream::poll_fn(|context| errands.poll_recv(context));
            errands.for_each_concurrent(ERRANDS_AT_ONCE, |errand| errand.run(&host, &snapshot)).await;
        });
        (Arc::new(LedgerTables::new(self.snapshot.relations().clone(), Loan(sender))), task)
    }
}

/// A query thread's way to a snapshot.
#[derive(Clone, Debug)]
struct Loan(mpsc::Sender<Errand>);

type Reply<T> = oneshot::Sender<Result<T>>;

enum Errand {
    Plan(Scan, Reply<Vec<Piece>>),
    Read(Vec<Span>, Reply<Vec<Bytes>>),
}

impl Loan {
    async fn plan(&self, scan: Scan) -> Result<Vec<Piece>> {
        self.ask(|reply| Errand::Plan(scan, reply)).await
    }

    async fn read(self, spans: Vec<Span>) -> Result<Vec<Bytes>> {
        if spans.is_empty() {
            return Ok(Vec::new());
        }
        self.ask(|reply| Errand::Read(spans, reply)).await
    }

    async fn ask<T>(&self, errand: impl FnOnce(Reply<T>) -> Errand) -> Result<T> {
        let ended = || SqlState::CANCELLED.error("the query has ended");
        let (reply, answer) = oneshot::channel();
        self.0.send(errand(reply)).await.map_err(|_| ended())?;
        answer.await.map_err(|_| ended())?
    }
}

impl Errand {
    async fn run(self, host: &Host, snapshot: &Snapshot) {
        match self {
            Self::Plan(scan, reply) => answer(host, snapshot.plan(&scan), reply).await,
            Self::Read(spans, reply) => answer(host, snapshot.read(&spans), reply).await,
        }
    }
}

async fn answer<T>(host: &Host, work: impl Future<Output = Result<T, ReadError>>, reply: Reply<T>) {
    let outcome = host.timeout(READ_PATIENCE, work).await.map_err(|_| unavailable("reach the ledger's files"));
    // A query with a LIMIT stops listening early.
    let _ = reply.send(outcome.and_then(|outcome| Ok(outcome?)));
}

fn unavailable(action: &str) -> SqlError {
    SqlState::UNAVAILABLE.error(format!("this node cannot {action}; it may be cut off, so try another node"))
}

impl From<ReadError> for SqlError {
    fn from(error: ReadError) -> Self {
        let state = match error {
            ReadError::Expired { .. } => SqlState::EXPIRED,
            ReadError::NoSuchEpoch(_) => SqlState::INVALID_SETTING,
            ReadError::NoSuchTable(_) => SqlState::UNKNOWN_TABLE,
            ReadError::InvalidScan(_) => SqlState::LIMIT_EXCEEDED,
            ReadError::Store(_) | ReadError::Undecodable(_) => SqlState::UNREADABLE,
        };
        state.error(error.to_string())
    }
}
