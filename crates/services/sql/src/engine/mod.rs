//! Runs queries with DataFusion, on threads of their own, inside a backend.
//!
//! A query tells its connection that it is complete in so many words. If it panics instead, only its task unwinds, and
//! the client gets an error: silence is never taken for the end of the rows.

mod catalog;
mod parsed;
mod planner;
mod syntax;
#[cfg(test)]
mod tests;

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, LazyLock};
use std::time::SystemTime;

use bytes::Bytes;
use datafusion::catalog::SchemaProvider;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use weir_dialect::Limits;

use self::planner::{Planner, Query};
use crate::error::{Result, SqlError, SqlState};
use crate::objects::Profile;
use crate::values::{Column, Copy, CopyWriter, Format, Parameter, RowEncoder};
use crate::variables::Assignment;

/// Rows go to the connection in pieces of about this size, and the query runs at most [`PIECES_AHEAD`] ahead.
const PIECE_BYTES: usize = 256 << 10;
const PIECES_AHEAD: usize = 2;
/// Planning recurses as deeply as expressions nest. Untouched stack costs no memory.
pub(crate) const STACK_BYTES: usize = 64 << 20;

/// The ledger's tables at one epoch.
pub(crate) struct Tables {
    pub schema: Arc<dyn SchemaProvider>,
    /// By each table's name, the positions of its key's columns, and whether it is a primary key.
    pub keys: Lazy<HashMap<String, (Vec<usize>, bool)>>,
    /// The names of those whose rows expire. The catalog lists these as views, so that no dump takes a part of their rows.
    pub streams: Lazy<HashSet<String>>,
    /// The names of those that the user may not read.
    pub forbidden: Lazy<HashSet<String>>,
    /// The schemas that they have beside `public`.
    pub schemas: Vec<String>,
    pub size: Size,
    /// The time at which they are read.
    pub now: SystemTime,
}

/// Gives the bytes of the table of some name, if those are known.
type Size = Box<dyn Fn(&str) -> Result<Option<u64>> + Send + Sync>;

/// What most statements never need.
type Lazy<T> = LazyLock<T, Box<dyn FnOnce() -> T + Send>>;

pub(crate) fn lazy<T>(make: impl FnOnce() -> T + Send + 'static) -> Lazy<T> {
    LazyLock::new(Box::new(make))
}

pub(crate) struct Engine {
    threads: OnceCell<Runtime>,
    thread_count: usize,
    planner: Arc<Lazy<Planner>>,
}

/// All that determines a query's answer, besides the tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Request {
    pub text: Arc<str>,
    /// The parameters' types, where the client gave them.
    pub types: Vec<u32>,
    pub parameters: Vec<Parameter>,
    /// The formats of the result's columns.
    pub formats: Vec<Format>,
    /// Whether the rows are for `COPY`, and in which form.
    pub copy: Option<Copy>,
    pub profile: Profile,
}

/// What a statement takes and gives.
#[derive(Serialize, Deserialize)]
pub(crate) struct Description {
    pub parameters: Vec<u32>,
    pub columns: Vec<Column>,
    /// The relations that it names without a schema, and the temporary ones.
    pub reads: Vec<String>,
    /// The ledger's tables that it reads.
    pub shapes: Vec<crate::objects::Shape>,
}

/// Rows, as whole `DataRow` or `CopyData` messages.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Rows {
    pub messages: Bytes,
    pub count: usize,
    /// The query's calls of `set_config`, which come with its last rows.
    pub assignments: Vec<Assignment>,
}

/// What a query reports: first that it is planned, and then its rows.
#[derive(Serialize, Deserialize)]
pub(crate) enum Event {
    /// A query is `repeatable` if it would always give the same answer from the same tables.
    Planned {
        columns: Arc<[Column]>,
        repeatable: bool,
    },
    Rows {
        rows: Rows,
        last: bool,
    },
    /// All that a statement reports if it is only described.
    Described(Description),
}

/// A query under way. Dropping it stops the query when that next yields, which may be never.
pub(crate) struct Running {
    events: mpsc::Receiver<Result<Event>>,
    task: AbortHandle,
}

impl Engine {
    #[cfg(test)]
    pub fn new(threads: usize) -> Self {
        Self::within(Limits { threads, memory_bytes: 1 << 30, disk_bytes: 0, spared_disk_bytes: 0, folder: ".".into() })
    }

    pub fn within(limits: Limits) -> Self {
        let thread_count = limits.threads;
        let planner = Arc::new(lazy(move || Planner::new(limits)));
        Self { threads: OnceCell::new(), thread_count, planner }
    }

    pub fn run(&self, request: Request, tables: Tables) -> Running {
        let (sender, events) = mpsc::channel(PIECES_AHEAD);
        let planner = self.planner.clone();
        let task = self.threads().spawn(async move {
            let query = planner.start(&request, tables);
            if let Err(error) = async { answer(query.await?, &request, &sender).await }.await {
                // The connection may have gone.
                let _ = sender.send(Err(error)).await;
            }
        });
        Running { events, task: task.abort_handle() }
    }

    pub async fn describe(&self, request: Request, tables: Tables) -> Result<Description> {
        let planner = self.planner.clone();
        let task = self.threads().spawn(async move { planner.describe(&request, tables) });
        task.await.map_err(|_| panicked())?
    }

    /// Whether nothing is left of any query.
    pub fn is_idle(&self) -> bool {
        self.threads().metrics().num_alive_tasks() == 0
    }

    fn threads(&self) -> &Runtime {
        self.threads.get_or_init(|| {
            tokio::runtime::Builder::new_multi_thread()
                .worker_threads(self.thread_count)
                .thread_name("query")
                .thread_stack_size(STACK_BYTES)
                .build()
                .expect("the operating system has no room for query threads")
        })
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        // Merely dropping the threads would wait for them, which may be for ever.
        if let Some(threads) = self.threads.take() {
            threads.shutdown_background();
        }
    }
}

async fn answer(mut query: Query, request: &Request, events: &mpsc::Sender<Result<Event>>) -> Result<()> {
    let formats = &request.formats;
    let send = async |event| events.send(Ok(event)).await.map_err(|_| SqlState::CANCELLED.error("the client has gone"));
    Format::check_count(formats, query.columns.len())?;
    let (mut piece, mut count) = (Vec::new(), 0);
    let mut copy = request.copy.as_ref().map(|form| CopyWriter::start(form, &query.columns, &mut piece)).transpose()?;
    send(Event::Planned { columns: query.columns[..].into(), repeatable: query.repeatable }).await?;

    while let Some(batch) = query.batches.next().await.transpose()? {
        let encoder = RowEncoder::new(&batch, &query.columns, formats, request.profile.variables.zone())?;
        for row in 0..batch.num_rows() {
            match &mut copy {
                Some(copy) => copy.put(&encoder, &mut piece, row),
                None => encoder.put(&mut piece, row),
            }
            count += 1;
            if piece.len() >= PIECE_BYTES {
                let messages = std::mem::replace(&mut piece, Vec::with_capacity(PIECE_BYTES + 4096)).into();
                send(Event::Rows {
                    rows: Rows { messages, count: std::mem::take(&mut count), ..Rows::default() },
                    last: false,
                })
                .await?;
            }
        }
    }
    if let Some(copy) = copy {
        copy.finish(&mut piece);
    }
    let assignments = std::mem::take(&mut query.catalog.effects().assignments);
    send(Event::Rows { rows: Rows { messages: piece.into(), count, assignments }, last: true }).await
}

impl Request {
    /// Roughly how many bytes it holds.
    pub fn size(&self) -> usize {
        let values = self.parameters.iter().map(|parameter| parameter.value.as_ref().map_or(0, |value| value.len()));
        let lists = size_of_val(&self.types[..]) + size_of_val(&self.parameters[..]) + self.formats.len();
        self.text.len() + self.profile.objects.size() + lists + values.sum::<usize>()
    }
}

impl Running {
    /// Must not be called after the last rows or an error.
    pub async fn next(&mut self) -> Result<Event> {
        self.events.recv().await.unwrap_or_else(|| Err(panicked()))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn panicked() -> SqlError {
    SqlState::INTERNAL
        .error("the query failed because of a bug; the ledger is unharmed, and the node's log has details")
}
