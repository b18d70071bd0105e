//! Runs each query in a process of its own, a *backend*, so that whatever it costs can be counted and stopped.
//!
//! A thread cannot be stopped in the middle of parsing, planning or a function, and Rust aborts when memory runs out.
//! So the node never parses a query. It hands the text to a backend, fetches the files that the backend asks for, and
//! passes the rows on. To cancel a query, or to hold it to its limits, it kills the backend.

mod child;
mod message;
mod pool;
mod process;
mod watchdog;

use std::cell::Cell;
use std::rc::Rc;

use futures::{StreamExt, TryStreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::sync::{Mutex, mpsc};
use weir_runtime::{Host, Task};

pub use self::child::run_backend;
pub(crate) use self::message::Work;
use self::message::{ErrandId, Order, Report};
pub(crate) use self::pool::Pool;
use self::pool::Watched;
use crate::engine::Event;
use crate::error::{Failure, Result, SqlState};
use crate::quota::{QueryTurn, Quota, Reservation};
use crate::source::{Errand, View};

/// A result that fits in this many events frees its backend without waiting for the client.
const EVENTS_AHEAD: usize = 2;
const ERRANDS_AT_ONCE: usize = 16;
/// Rows come in pieces far smaller than this, unless one row is huge.
const MOST_REPORT_BYTES: usize = 64 << 20;

/// A query under way. Dropping it stops the query.
pub(crate) struct Running {
    events: mpsc::Receiver<Result<Event>>,
    was_repeatable: Rc<Cell<bool>>,
    _task: Task,
}

impl Running {
    pub fn start(host: &Host, pool: Rc<Pool>, work: Work, view: Rc<View>, quota: Rc<Quota>) -> Self {
        let (sender, events) = mpsc::channel(EVENTS_AHEAD);
        let was_repeatable = Rc::new(Cell::new(false));
        let verdict = was_repeatable.clone();
        let task = host.spawn(async move {
            let outcome = Query { view: &view, quota, events: &sender }.run(work, &pool).await;
            verdict.set(view.is_repeatable());
            // A slow client must not keep the epoch's files.
            drop(view);
            // The receiver outlives this task.
            let _ = sender.send(outcome).await;
        });
        Self { events, was_repeatable, _task: task }
    }

    /// Whether it has ended without reading anything that can change within a version. A subquery may do so at any time.
    pub fn was_repeatable(&self) -> bool {
        self.was_repeatable.get()
    }

    /// Must not be called after the last event or an error.
    pub async fn next(&mut self) -> Result<Event> {
        self.events.recv().await.expect("a query ends with its last event or an error")
    }
}

struct Query<'a> {
    view: &'a View,
    quota: Rc<Quota>,
    events: &'a mpsc::Sender<Result<Event>>,
}

/// How the backend said that its work had ended.
struct End {
    outcome: Result<Event>,
    is_idle: bool,
    panic: Option<String>,
}

impl Query<'_> {
    /// Passes on all events but the last, which it returns.
    async fn run(self, work: Work, pool: &Pool) -> Result<Event> {
        let mut turn = self.quota.query_turn().await?;
        let (mut backend, watched) = pool.take(self.quota.clone())?;
        let ended = tokio::select! {
            biased;
            reason = watched.stopped() => return Err(reason),
            ended = self.converse(work, &mut backend.socket, &watched, &mut turn) => ended,
        };
        let has_low_priority = watched.has_low_priority.get();
        drop(watched);
        let end = match ended {
            Ok(end) => end,
            Err(Failure::Statement(error)) => return Err(error),
            Err(Failure::Connection(_)) => return Err(backend.cause_of_death().await),
        };
        match end.panic {
            Some(panic) => pool.log_panic(&panic),
            None if end.is_idle => pool.give_back(backend, has_low_priority),
            None => {}
        }
        end.outcome
    }

    async fn converse(
        &self,
        work: Work,
        socket: &mut UnixStream,
        watched: &Watched,
        turn: &mut QueryTurn<'_>,
    ) -> Result<End, Failure> {
        let (reader, mut writer) = socket.split();
        let start = message::encode(&Order::Start(Box::new(work), self.view.contents()));
        writer.write_all(&start).await?;
        drop(start);
        let (sender, errands) = mpsc::channel(ERRANDS_AT_ONCE);
        tokio::select! {
            biased;
            end = self.listen(BufReader::new(reader), &sender, watched, turn) => end,
            Err(error) = self.run_errands(errands, writer) => Err(error),
        }
    }

    async fn listen(
        &self,
        mut socket: BufReader<ReadHalf<'_>>,
        errands: &mpsc::Sender<(ErrandId, Errand)>,
        watched: &Watched,
        turn: &mut QueryTurn<'_>,
    ) -> Result<End, Failure> {
        loop {
            let (report, reservation) = self.receive(&mut socket).await?;
            if !matches!(report, Report::Errand(_, Errand::Open(_))) {
                watched.is_planning.set(false);
            }
            // Both receivers outlive this.
            match report {
                Report::Errand(id, errand) => drop(errands.send((id, errand)).await),
                Report::Event(event) => {
                    let sending = self.events.send(Ok(charged(event, reservation)));
                    drop(if self.events.capacity() > 0 { sending.await } else { turn.give_way(sending).await });
                }
                Report::End { outcome, is_idle, panic } => {
                    return Ok(End { outcome: outcome.map(|event| charged(event, reservation)), is_idle, panic });
                }
            }
        }
    }

    async fn receive(&self, socket: &mut BufReader<ReadHalf<'_>>) -> Result<(Report, Reservation), Failure> {
        let length = socket.read_u32().await? as usize;
        if length > MOST_REPORT_BYTES {
            return Err(SqlState::LIMIT_EXCEEDED
                .error(format!("a row may have {} MiB", MOST_REPORT_BYTES >> 20))
                .into());
        }
        let reservation = self.quota.reserve_answer(length)?;
        let mut body = vec![0; length];
        socket.read_exact(&mut body).await?;
        Ok((message::decode(&body)?, reservation))
    }

    async fn run_errands(
        &self,
        mut errands: mpsc::Receiver<(ErrandId, Errand)>,
        socket: WriteHalf<'_>,
    ) -> Result<(), Failure> {
        let socket = &Mutex::new(socket);
        let errands = futures::stream::poll_fn(|context| errands.poll_recv(context)).map(Ok);
        let run = |(id, errand)| async move {
            // The backend's word that it has failed would wait behind all the errands that it has sent.
            let reply = message::encode(&Order::Reply(id, self.view.fetch(errand, &self.quota).await?));
            Ok(socket.lock().await.write_all(&reply).await?)
        };
        errands.try_for_each_concurrent(ERRANDS_AT_ONCE, run).await
    }
}

/// Makes the event's rows keep `reservation` until the last of them has been sent.
fn charged(mut event: Event, reservation: Reservation) -> Event {
    if let Event::Rows { rows, .. } = &mut event {
        rows.messages = crate::quota::charged(rows.messages.clone(), reservation);
    }
    event
}
