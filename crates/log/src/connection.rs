//! One client's connection.
//!
//! Produce requests are staged as they arrive, so that several share a flush. All other work is done in turn, and all
//! answers leave in the order of their requests.

use std::{cell::RefCell, pin::pin, rc::Rc, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use weir_runtime::{Connection, FrameReceiver, FrameSender};

use crate::api::{self, Answer};
use crate::door::{Allowance, Guest};
use crate::{broker::Broker, pace::Pace};

const MOST_UNANSWERED: usize = 1024;
/// Answers of up to this many bytes wait for each other.
const SMALL_ANSWERS: usize = 64 << 10;
/// How long a dismissed client's connection stays open, to tell it that its writes have no outcome yet.
const FAREWELL: Duration = Duration::from_millis(100);
/// How long a user's request may take to arrive, once memory is set aside for it.
const ARRIVAL_PATIENCE: Duration = Duration::from_secs(60);

/// The memory of a request, which counts against its connection and against its user until it is answered.
type Held<'a> = (SemaphorePermit<'a>, Option<SemaphorePermit<'a>>);

pub(crate) async fn serve(broker: Rc<Broker>, mut link: Connection, guest: Guest) {
    if broker.is_isolated() {
        return;
    }
    let pace = RefCell::default();
    let memory = Semaphore::new(broker.settings.max_batch_bytes);
    let (queue, answers) = mpsc::channel(MOST_UNANSWERED);
    let mut writing = pin!(write(&mut *link.sender, guest.allowance.as_deref(), answers));
    let outcome = tokio::select! {
        biased;
        () = broker.dismissal.notified() => None,
        outcome = &mut writing => Some(outcome),
        outcome = read(&broker, &guest, &mut *link.receiver, &pace, &memory, queue) => Some(outcome),
    };
    if outcome.is_none() {
        let _ = broker.host.timeout(FAREWELL, writing).await;
    }
    tracing::debug!(reason = ?outcome, "closing a connection");
}

async fn read<'a>(
    broker: &'a Broker,
    guest: &'a Guest,
    receiver: &mut dyn FrameReceiver,
    pace: &'a RefCell<Pace>,
    memory: &'a Semaphore,
    queue: mpsc::Sender<(Answer<'a>, Held<'a>)>,
) -> Result<()> {
    loop {
        let (frame, allowed) = receive(broker, guest, receiver).await?;
        let held = (memory.acquire_many(frame.len() as u32).await?, allowed);
        let rights = guest.caller.rights().context("the user was removed, or has a new password")?;
        let answer = api::begin(broker, pace, rights, frame).await?;
        queue.send((answer, held)).await.ok().context("the connection has closed")?;
    }
}

/// A user's request stays in the socket until the user's allowance has room for it.
async fn receive<'a>(
    broker: &Broker,
    guest: &'a Guest,
    receiver: &mut dyn FrameReceiver,
) -> Result<(Bytes, Option<SemaphorePermit<'a>>)> {
    let Some(allowance) = &guest.allowance else { return Ok((receiver.receive().await?, None)) };
    let allowed = allowance.request_bytes.acquire_many(receiver.next_length().await?.try_into()?).await?;
    Ok((broker.host.timeout(ARRIVAL_PATIENCE, receiver.receive()).await??, Some(allowed)))
}

async fn write(
    sender: &mut dyn FrameSender,
    allowance: Option<&Allowance>,
    mut answers: mpsc::Receiver<(Answer<'_>, Held<'_>)>,
) -> Result<()> {
    // Answers that are ready together, as after a flush, leave in one write.
    let (mut frames, mut bytes) = (Vec::new(), 0);
    while let Some((mut answer, _held)) = answers.recv().await {
        let frame = match futures::poll!(&mut answer) {
            std::task::Poll::Ready(frame) => frame,
            std::task::Poll::Pending => {
                if !frames.is_empty() {
                    sender.send(std::mem::take(&mut frames)).await?;
                }
                answer.await
            }
        };
        if let Some(frame) = frame? {
            bytes = frame.len() + if frames.is_empty() { 0 } else { bytes };
            frames.push(vec![frame]);
        }
        if !frames.is_empty() && (answers.is_empty() || bytes > SMALL_ANSWERS) {
            // The answer is in memory already, so waiting for room would save none.
            let charged = allowance.filter(|_| bytes > SMALL_ANSWERS);
            let held = charged.map(|allowance| allowance.answer_bytes.try_acquire_many(bytes as u32));
            let _held = held.transpose().context("the user leaves too many answers unread")?;
            sender.send(std::mem::take(&mut frames)).await?;
        }
    }
    Ok(())
}
