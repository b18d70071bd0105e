use std::{fmt, io};

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Where a process listens.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    /// A name or an IP address.
    pub host: String,
    /// The TCP port.
    pub port: u16,
}

impl Address {
    /// The address `host:port`.
    pub fn new(host: impl Into<String>, port: u16) -> Address {
        Address { host: host.into(), port }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

impl std::str::FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Address, String> {
        let parsed = text.rsplit_once(':').and_then(|(host, port)| Some(Address::new(host, port.parse().ok()?)));
        parsed.ok_or_else(|| format!("`{text}` is not an address: write it as HOST:PORT"))
    }
}

/// One message, in pieces that are sent back to back without being copied.
///
/// On the wire it follows its length, as four big-endian bytes. Kafka frames its messages the same way.
pub type Frame = Vec<Bytes>;

/// Both directions of a connection. It closes when both are dropped.
pub struct Connection {
    /// The outgoing direction.
    pub sender: Box<dyn FrameSender>,
    /// The incoming direction.
    pub receiver: Box<dyn FrameReceiver>,
}

/// The outgoing half of a [`Connection`].
#[async_trait(?Send)]
pub trait FrameSender {
    /// Sends `frames` in order, and waits while the peer is not reading.
    ///
    /// If this fails or is cancelled, part of a frame may have left, so the sender must not be used again.
    async fn send(&mut self, frames: Vec<Frame>) -> io::Result<()>;
}

/// The incoming half of a [`Connection`].
#[async_trait(?Send)]
pub trait FrameReceiver {
    /// The next frame. A closed connection is an error, as is a frame over the limit. Cancelling loses nothing.
    async fn receive(&mut self) -> io::Result<Bytes>;
}

/// A port that takes connections until it is dropped.
#[async_trait(?Send)]
pub trait Listener {
    /// The next connection. Cancelling loses nothing.
    async fn accept(&mut self) -> Connection;
}
