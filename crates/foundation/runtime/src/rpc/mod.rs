//! Typed requests and replies between Weir's processes, many at a time on one connection.
//!
//! Each message has a small typed head and a bulk payload that is never copied. Nothing here retries, and
//! a server must expect a request to be lost, to come twice, or to come very late.

mod client;
mod server;
mod tag;

use bytes::{Buf, BufMut, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

pub use client::{CallError, Client};
pub use server::serve;
pub use tag::{GREETING_BYTES, Origin, greet, origin};

pub use crate::Realm;
use crate::{Frame, FrameSender, tagged};

/// One kind of server, by what it is asked and what it answers.
pub trait Service: 'static {
    /// Three bytes that tell this service from all others, and a digit that is the version of their framing.
    ///
    /// The heads are [tagged], and change with the [cluster version](crate::version). Another digit would stop every upgrade.
    const TAG: [u8; 4];
    /// The largest message in either direction, in bytes.
    const LARGEST_MESSAGE: usize;
    /// Whether it hears only its own [deployment](crate::Deployment).
    const IS_PER_DEPLOYMENT: bool = true;
    /// The head of a request.
    type Request: Serialize + DeserializeOwned + 'static;
    /// The head of a reply.
    type Reply: Serialize + DeserializeOwned + 'static;
}

/// How many messages may wait to be written to one connection.
const SEND_QUEUE: usize = 64;

/// The number of a request that wants no reply.
const NO_REPLY: u64 = u64::MAX;

/// The greeting, the call's number, and the length of the head.
const PREFIX_BYTES: usize = GREETING_BYTES + 8 + 4;

/// That with which the messages of `S` are marked.
fn realm_of<S: Service>(cluster: Realm) -> Realm {
    if S::IS_PER_DEPLOYMENT { cluster.narrowed() } else { cluster }
}

fn encode<S: Service>(realm: Realm, call: u64, head: &impl Serialize, payload: Vec<Bytes>) -> Frame {
    let head = tagged::encode(head);
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + head.len());
    greet(S::TAG, realm, &mut bytes);
    bytes.put_u64(call);
    bytes.put_u32(head.len() as u32);
    bytes.put_slice(&head);
    std::iter::once(bytes.into()).chain(payload).collect()
}

/// The call's number, the head and the payload, or `None` for garbage.
fn decode<S: Service, Head: DeserializeOwned>(realm: Realm, mut frame: Bytes) -> Option<(u64, Head, Bytes)> {
    if origin(S::TAG, realm, &mut frame) != Origin::Ours {
        return None;
    }
    let call = frame.try_get_u64().ok()?;
    let head_length = frame.try_get_u32().ok()? as usize;
    let head = tagged::decode(frame.get(..head_length)?).ok()?;
    Some((call, head, frame.slice(head_length..)))
}

/// Writes queued frames, as many to a system call as are waiting, until the queue or the connection closes.
pub async fn drain(mut queue: mpsc::Receiver<Frame>, mut sender: Box<dyn FrameSender>) -> std::io::Result<()> {
    loop {
        let mut frames = Vec::new();
        if queue.recv_many(&mut frames, SEND_QUEUE).await == 0 {
            return Ok(());
        }
        sender.send(frames).await?;
    }
}
