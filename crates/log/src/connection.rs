//! One client's connection.
//!
//! Produce requests are staged as they arrive, so that several share a flush. All other work is done in turn, and all
//! answers leave in the order of their requests.

use std::{cell::RefCell, pin::pin, rc::Rc, time::Duration};

use anyhow::{Context, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, mpsc};
use weir_runtime::{Connection, FrameReceiver, FrameSender};

use crate::api::{self, Answer};
use crate::{broker::Broker, pace::Pace};

const MOST_UNANSWERED: usize = 1024;
/// How long a dismissed client's connection stays open, to tell it that its writes have no outcome yet.
const FAREWELL: Duration = Duration::from_millis(100);

pub(crate) async fn serve(broker: Rc<Broker>, mut link: Connection, _seat: OwnedSemaphorePermit) {
    if broker.is_isolated() {
        return;
    }
    let pace = RefCell::default();
    let memory = Semaphore::new(broker.settings.max_batch_bytes);
    let (queue, answers) = mpsc::channel(MOST_UNANSWERED);
    let mut writing = pin!(write(&mut *link.sender, answers));
    let outcome = tokio::select! {
        biased;
        () = broker.dismissal.notified() => None,
        outcome = &mut writing => Some(outcome),
        outcome = read(&broker, &mut *link.receiver, &pace, &memory, queue) => Some(outcome),
    };
    if outcome.is_none() {
        let _ = broker.host.timeout(FAREWELL, writing).await;
    }
    tracing::debug!(reason = ?outcome, "closing a connection");
}

async fn read<'a>(
    broker: &'a Broker,
    receiver: &mut dyn FrameReceiver,
    pace: &'a RefCell<Pace>,
    memory: &'a Semaphore,
    queue: mpsc::Sender<(Answer<'a>, SemaphorePermit<'a>)>,
) -> Result<()> {
    loop {
        let frame = receiver.receive().await?;
        let held = memory.acquire_many(frame.len() as u32).await?;
        let answer = api::begin(broker, pace, frame).await?;
        queue.send((answer, held)).await.ok().context("the connection has closed")?;
    }
}

async fn write(
    sender: &mut dyn FrameSender,
    mut answers: mpsc::Receiver<(Answer<'_>, SemaphorePermit<'_>)>,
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
        if !frames.is_empty() && (answers.is_empty() || bytes > 64 << 10) {
            sender.send(std::mem::take(&mut frames)).await?;
        }
    }
    Ok(())
}
