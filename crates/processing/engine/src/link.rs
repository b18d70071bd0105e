//! A connection that delivers every message once and in order, or else breaks for good.
//!
//! Nothing is resent: a broken link ends the generation, and the rollback makes up for what was lost.

use std::cell::Cell;

use bytes::{Buf, BufMut, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use weir_runtime::rpc::{self, Realm};
use weir_runtime::{Address, Connection, Frame, FrameReceiver, Host, Task, faults};

/// The largest message on any link.
pub(crate) const LARGEST_MESSAGE: usize = 256 << 20;

/// Names this protocol and its version. While Weir is upgraded, two releases share a job in SQL and speak it to each other.
pub(crate) const TAG: [u8; 4] = *b"WEN9";

/// Credit and polls keep far fewer messages than this in flight, unless the other end has stopped reading.
const SEND_QUEUE: usize = 4096;

pub(crate) struct Sender {
    realm: Realm,
    queue: mpsc::Sender<Frame>,
    next_number: Cell<u64>,
    _writing: Task<std::io::Result<()>>,
}

pub(crate) struct Receiver {
    realm: Realm,
    frames: Box<dyn FrameReceiver>,
    next_number: u64,
}

/// Why a link broke.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Broken {
    #[error(transparent)]
    Closed(#[from] std::io::Error),
    #[error("a message was lost")]
    Gap,
    #[error("a message was not one of this cluster's")]
    Garbage,
}

/// Opens a link to the worker at `address`.
pub(crate) async fn connect(host: &Host, realm: Realm, address: &Address) -> std::io::Result<(Sender, Receiver)> {
    Ok(open(host, realm, host.connect_within(realm, address, LARGEST_MESSAGE).await?))
}

pub(crate) fn open(host: &Host, realm: Realm, connection: Connection) -> (Sender, Receiver) {
    let (queue, queued) = mpsc::channel(SEND_QUEUE);
    let writing = host.spawn(rpc::drain(queued, connection.sender));
    let sender = Sender { realm, queue, next_number: Cell::new(0), _writing: writing };
    (sender, Receiver { realm, frames: connection.receiver, next_number: 0 })
}

impl Sender {
    pub fn send(&self, message: &impl Serialize) {
        self.send_with(message, Vec::new());
    }

    /// Never waits or fails. If the message cannot be queued, the gap in the numbers breaks the link.
    pub fn send_with(&self, message: &impl Serialize, payload: Vec<Bytes>) {
        let mut head = Vec::with_capacity(128);
        rpc::greet(TAG, self.realm, &mut head);
        head.put_u64(self.next_number.replace(self.next_number.get() + 1));
        let head = postcard::to_extend(message, head).expect("a message can always be encoded");
        let _ = self.queue.try_send(std::iter::once(head.into()).chain(payload).collect());
    }
}

impl Receiver {
    /// The next message and its payload. Cancelling loses nothing.
    pub async fn receive<M: DeserializeOwned>(&mut self) -> Result<(M, Bytes), Broken> {
        loop {
            let mut frame = self.frames.receive().await?;
            let number = self.read_number(&mut frame).ok_or(Broken::Garbage)?;
            if number < self.next_number {
                faults::reached("link-drops-repeated-frame");
                continue;
            }
            if number > self.next_number {
                faults::reached("link-notices-gap");
                return Err(Broken::Gap);
            }
            self.next_number += 1;
            let (message, rest) = postcard::take_from_bytes(&frame).map_err(|_| Broken::Garbage)?;
            return Ok((message, frame.slice(frame.len() - rest.len()..)));
        }
    }

    fn read_number(&self, frame: &mut Bytes) -> Option<u64> {
        let is_ours = rpc::origin(TAG, self.realm, frame) == rpc::Origin::Ours;
        frame.try_get_u64().ok().filter(|_| is_ours)
    }
}
