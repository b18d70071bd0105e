//! What runs inside a backend. It knows nothing of the cluster: the node fetches all that it reads.

use std::collections::HashMap;
use std::io::{self, BufReader, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, mpsc};
use std::time::{Duration, Instant};

use futures::executor::block_on;
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::sync::oneshot;
use weir_dialect::Limits;

use super::message::{self, ErrandId, Order, Report, Work};
use crate::engine::{Engine, Event, Tables, lazy};
use crate::error::{Result, SqlError, SqlState};
use crate::source::{Contents, Errand, Fetched, LedgerTables, Lender};

/// Tasks that a query has left behind end at once, unless they are deep in a computation.
const WIND_DOWN: Duration = Duration::from_millis(20);
const MOST_PANIC_CHARACTERS: usize = 1000;

static FIRST_PANIC: OnceLock<String> = OnceLock::new();

/// Runs the queries of the ledger node that started this process, each within `limits`, and exits when that node does.
pub fn run_backend(limits: Limits) -> io::Result<()> {
    // Its socket tells it too, but not while it is paused.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    std::panic::set_hook(Box::new(|panic| {
        FIRST_PANIC.get_or_init(|| panic.to_string().chars().take(MOST_PANIC_CHARACTERS).collect());
    }));
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let node = Arc::new(Node { socket: Mutex::new(socket.try_clone()?), errands: Mutex::default() });
    let (sender, starts) = mpsc::sync_channel(1);
    let listener = node.clone();
    std::thread::spawn(move || {
        let _ = listener.listen(socket, &sender);
        std::process::exit(0);
    });
    let engine = Engine::within(limits);
    for (work, contents) in starts {
        let (now, ledger) = (contents.now, Arc::new(LedgerTables::new(contents, node.clone())));
        let [for_keys, for_streams, for_rights, for_sizes] = [(); 4].map(|()| ledger.clone());
        let tables = Tables {
            now,
            keys: lazy(move || for_keys.of_all_jobs(Contents::keys)),
            streams: lazy(move || for_streams.names_in_all_jobs(Contents::streams)),
            forbidden: lazy(move || for_rights.names_in_all_jobs(Contents::forbidden)),
            schemas: ledger.schemas(),
            schema: ledger.clone(),
            size: Box::new(move |name| for_sizes.size(name)),
        };
        let outcome = block_on(perform(&engine, work, tables, &node)).map_err(explain_long_texts);
        let outcome = ledger.failure().map_or(outcome, Err);
        let is_idle = soon(|| engine.is_idle() && lock(&node.errands).awaited.is_empty());
        let panic = FIRST_PANIC.get();
        let is_idle = is_idle && panic.is_none();
        node.send(&Report::End { outcome, is_idle, panic: panic.filter(|it| !is_too_much_text(it)).cloned() });
    }
    Ok(())
}

/// Arrow holds 2 GiB of text in one column of a batch of rows. Beyond that, some of its kernels fail and others panic.
/// That is a limit and no bug, so it ends the query and its backend as a want of memory does.
fn is_too_much_text(cause: &str) -> bool {
    cause.to_lowercase().contains("offset overflow")
}

fn explain_long_texts(error: SqlError) -> SqlError {
    if error.state != SqlState::INTERNAL || !is_too_much_text(FIRST_PANIC.get().unwrap_or(&error.message)) {
        return error;
    }
    SqlState::LIMIT_EXCEEDED.error("a few thousand rows have over 2 GiB of text in one column; use shorter texts")
}

/// Reports all events but the last, which it returns.
async fn perform(engine: &Engine, work: Work, tables: Tables, node: &Node) -> Result<Event> {
    let mut running = match work {
        Work::Run(request) => engine.run(request, tables),
        Work::Describe(request) => return engine.describe(request, tables).await.map(Event::Described),
    };
    loop {
        match running.next().await? {
            last @ Event::Rows { last: true, .. } => return Ok(last),
            event => node.send(&Report::Event(event)),
        }
    }
}

fn soon(condition: impl Fn() -> bool) -> bool {
    let started = Instant::now();
    while !condition() {
        if started.elapsed() > WIND_DOWN {
            return false;
        }
        std::thread::sleep(Duration::from_micros(50));
    }
    true
}

struct Node {
    socket: Mutex<UnixStream>,
    errands: Mutex<Errands>,
}

#[derive(Default)]
struct Errands {
    last: ErrandId,
    awaited: HashMap<ErrandId, oneshot::Sender<Result<Fetched>>>,
}

impl Node {
    /// Blocks while the node does not read, which is what holds a query back for a slow client.
    fn send(&self, report: &Report) {
        let frame = message::encode(report);
        // If the node has gone, the thread that listens ends the process.
        let _ = lock(&self.socket).write_all(&frame);
    }

    fn listen(&self, socket: UnixStream, starts: &mpsc::SyncSender<(Work, Contents)>) -> io::Result<()> {
        let mut socket = BufReader::new(socket);
        loop {
            let mut length = [0; 4];
            socket.read_exact(&mut length)?;
            let mut body = vec![0; u32::from_be_bytes(length) as usize];
            socket.read_exact(&mut body)?;
            match message::decode(&body)? {
                Order::Start(work, contents) => {
                    starts.send((*work, contents)).map_err(|_| io::ErrorKind::BrokenPipe)?
                }
                Order::Reply(id, reply) => {
                    let waiter = lock(&self.errands).awaited.remove(&id).ok_or(io::ErrorKind::InvalidData)?;
                    // A query with a LIMIT stops listening early.
                    let _ = waiter.send(reply);
                }
            }
        }
    }
}

impl Lender for Node {
    fn ask(&self, errand: Errand) -> oneshot::Receiver<Result<Fetched>> {
        let (waiter, reply) = oneshot::channel();
        let mut errands = lock(&self.errands);
        errands.last.0 += 1;
        let id = errands.last;
        errands.awaited.insert(id, waiter);
        drop(errands);
        self.send(&Report::Errand(id, errand));
        reply
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
