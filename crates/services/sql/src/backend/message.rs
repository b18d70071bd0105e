//! What a node and a backend say to each other. Each message is a length in four bytes, and then postcard.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::engine::{Event, Request};
use crate::error::Result;
use crate::source::{Contents, Errand, Fetched};

/// From the node.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "each is sent at once, and none is kept")]
pub(super) enum Order {
    /// Only once the last work has ended.
    Start(Box<Work>, Contents),
    Reply(ErrandId, Result<Fetched>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Work {
    Run(Request),
    /// Its parameters have no values yet.
    Describe(Request),
}

/// From the backend.
#[derive(Serialize, Deserialize)]
pub(super) enum Report {
    Errand(ErrandId, Errand),
    Event(Event),
    /// The work's last event, or its error.
    End {
        outcome: Result<Event>,
        /// Whether all of the work's tasks have ended, none by a panic, and all of its errands were answered.
        is_idle: bool,
        panic: Option<String>,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct ErrandId(pub u64);

pub(super) fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).expect("a message can be encoded");
    // A receiver refuses far less than 4 GiB.
    let length = u32::try_from(frame.len() - 4).unwrap_or(u32::MAX);
    frame[..4].copy_from_slice(&length.to_be_bytes());
    frame
}

pub(super) fn decode<T: DeserializeOwned>(body: &[u8]) -> std::io::Result<T> {
    postcard::from_bytes(body).map_err(std::io::Error::other)
}
