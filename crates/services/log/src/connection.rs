//! One client's connection.
//!
//! Produce requests are staged as they arrive, so that several share a flush. All other work is done in turn, and all
//! answers leave in the order of their requests.

use std::{cell::Cell, cell::RefCell, pin::pin, rc::Rc, task::Poll, time::Duration};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::task::unconstrained;
use weir_runtime::{Connection, Frame, FrameReceiver, FrameSender};

use crate::api::{self, Answer, Line};
use crate::{broker::Broker, door::Guest, memory::Held, pace::Pace, pace::WINDOW, rounds::Turn};

pub(crate) const MOST_UNANSWERED: usize = 1024;
/// Answers of up to this many bytes wait for each other.
const SMALL_ANSWERS: usize = 64 << 10;
/// How long a dismissed client's connection stays open, to tell it that its writes have no outcome yet.
const FAREWELL: Duration = Duration::from_millis(100);
/// How long a user's request may take to arrive, once memory is set aside for it.
const ARRIVAL_PATIENCE: Duration = Duration::from_secs(60);
/// What a request takes besides its bytes, both of memory and of work.
const REQUEST_OVERHEAD: usize = 2 << 10;

/// The room that a request takes until it is answered: its connection's, its user's, and that of the broker's memory.
type Room<'a> = (SemaphorePermit<'a>, Option<SemaphorePermit<'a>>, Held<'a>);

/// What a connection's next request will be known by.
struct Reading<'a> {
    guest: &'a Guest,
    line: Cell<Line>,
    /// Whether all requests that have come so far have been read.
    has_caught_up: Cell<bool>,
}

impl Reading<'_> {
    /// Requests that still wait in the socket were sent before this answer, and must not pass for later ones.
    fn note_answer(&self) {
        if self.has_caught_up.get() {
            self.line.update(|line| line.answered().opened_after(self.guest.greeted_after.get().unwrap_or(0)));
        }
    }
}

pub(crate) async fn serve(broker: Rc<Broker>, mut link: Connection, line: Line, guest: Guest) {
    if broker.is_isolated() {
        return;
    }
    let _counted = broker.settings.metrics.connection();
    let pace = RefCell::new(Pace::new());
    let backlog = Semaphore::new(broker.settings.max_batch_bytes);
    let (queue, answers) = mpsc::channel(MOST_UNANSWERED);
    let reading = Reading { guest: &guest, line: Cell::new(line), has_caught_up: Cell::new(false) };
    let mut writing = pin!(write(&broker, &mut *link.sender, &guest, &reading, answers));
    let outcome = tokio::select! {
        biased;
        () = broker.dismissal.notified() => None,
        () = guest.memory.eviction() => Some(Err(anyhow!("its user holds too much memory, and it holds the most"))),
        () = guest.habits.outdating(&broker, &reading.line) => Some(Err(anyhow!("it is idle and outdated"))),
        outcome = &mut writing => Some(outcome),
        outcome = read(&broker, &guest, &mut *link.receiver, &pace, &reading, &backlog, queue) => Some(outcome),
    };
    if outcome.is_none() {
        let _ = broker.host.timeout(FAREWELL, writing).await;
    }
    tracing::debug!(reason = ?outcome, "closing a connection");
}

async fn read<'a>(
    broker: &'a Rc<Broker>,
    guest: &'a Guest,
    receiver: &mut dyn FrameReceiver,
    pace: &'a RefCell<Pace>,
    reading: &Reading<'_>,
    backlog: &'a Semaphore,
    queue: mpsc::Sender<(Answer<'a>, Room<'a>)>,
) -> Result<()> {
    let (mut turn, mut counted_in, mut in_a_row) = (None, None, 0);
    loop {
        if pace.borrow_mut().take_is_light()
            && broker.rounds.census.count(broker.host.now(), &mut counted_in) >= broker.settings.crowd_connections
        {
            if receiver.is_drained() {
                turn.take();
                (turn, in_a_row) = (wait_for_round(broker, receiver, pace).await, 0);
            }
        } else {
            turn.take();
        }
        reading.has_caught_up.set(true);
        // Otherwise Tokio might pause it with requests still unread. The next step lets others have their turn.
        let (frame, allowed) = give_way_if_pending(&mut turn, unconstrained(receive(broker, guest, receiver))).await?;
        reading.has_caught_up.set(false);
        let (line, held) = (reading.line.get(), guest.memory.hold(REQUEST_OVERHEAD + frame.len()));
        let room = (backlog.acquire_many(frame.len() as u32).await?, allowed, held);
        if in_a_row == 0 {
            guest.allowance.wait_in_line().await;
        } else {
            guest.allowance.take_turn().await;
        }
        in_a_row = (in_a_row + 1) % WINDOW;
        guest.allowance.charge(REQUEST_OVERHEAD);
        let answer = api::begin(broker, guest, pace, line, frame).await?;
        assert!(size_of_val(&*answer) <= REQUEST_OVERHEAD, "a waiting request takes more than it is charged");
        queue.send((answer, room)).await.ok().context("the connection has closed")?;
    }
}

/// A client that has sent only part of a request must not hold up the round, and with it everybody's flush.
async fn give_way_if_pending<T>(turn: &mut Option<Turn>, receiving: impl Future<Output = T>) -> T {
    let mut receiving = pin!(receiving);
    if let Poll::Ready(received) = futures::poll!(&mut receiving) {
        return received;
    }
    turn.take();
    receiving.await
}

/// Waits for a round in which there is something to read, but not once the client has fallen idle.
async fn wait_for_round(broker: &Broker, receiver: &mut dyn FrameReceiver, pace: &RefCell<Pace>) -> Option<Turn> {
    loop {
        let turn = broker.rounds.wait_for_next().await;
        if !receiver.is_drained() {
            return turn;
        } else if !pace.borrow().awaits_answer() {
            return None;
        }
    }
}

/// A user's request stays in the socket until the user's allowance has room for it.
async fn receive<'a>(
    broker: &Broker,
    guest: &'a Guest,
    receiver: &mut dyn FrameReceiver,
) -> Result<(Bytes, Option<SemaphorePermit<'a>>)> {
    let length = receiver.next_length().await?;
    let Some(request_bytes) = &guest.allowance.request_bytes else {
        let _arriving = guest.memory.hold(length);
        return Ok((receiver.receive().await?, None));
    };
    let allowed = request_bytes.acquire_many(length.try_into()?).await?;
    let _arriving = guest.memory.hold(length);
    Ok((broker.host.timeout(ARRIVAL_PATIENCE, receiver.receive()).await??, Some(allowed)))
}

async fn write(
    broker: &Broker,
    sender: &mut dyn FrameSender,
    guest: &Guest,
    reading: &Reading<'_>,
    mut answers: mpsc::Receiver<(Answer<'_>, Room<'_>)>,
) -> Result<()> {
    // Answers that are ready together, as after a flush, leave in one write.
    let mut unsent = Unsent::default();
    while let Some((answer, _room)) = answers.recv().await {
        let mut answer = pin!(async {
            let Some(frame) = answer.await? else { return anyhow::Ok(None) };
            guest.allowance.charge(frame.len());
            Ok(Some((guest.memory.hold(frame.len()), frame)))
        });
        let ready = match futures::poll!(&mut answer) {
            Poll::Ready(ready) => ready?,
            // The answer may be first in one of its user's lines, so it must not stop for a client that does not read.
            Poll::Pending => futures::try_join!(std::mem::take(&mut unsent).send(sender, reading), answer)?.1,
        };
        if let Some((held, frame)) = ready {
            unsent.bytes += frame.len();
            unsent.frames.push(vec![frame]);
            unsent.held.push(held);
        }
        if answers.is_empty() || unsent.bytes > SMALL_ANSWERS {
            std::mem::take(&mut unsent).send(sender, reading).await?;
        }
        if answers.is_empty() && reading.has_caught_up.get() {
            guest.habits.note_all_answered(&broker.host);
        }
    }
    Ok(())
}

#[derive(Default)]
struct Unsent<'a> {
    frames: Vec<Frame>,
    bytes: usize,
    held: Vec<Held<'a>>,
}

impl Unsent<'_> {
    async fn send(self, sender: &mut dyn FrameSender, reading: &Reading<'_>) -> Result<()> {
        if !self.frames.is_empty() {
            reading.note_answer();
            sender.send(self.frames).await?;
        }
        Ok(())
    }
}
