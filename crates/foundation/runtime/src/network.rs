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

    /// Whether its host is `localhost` or an address of loopback. No name is looked up.
    pub fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse::<std::net::IpAddr>().is_ok_and(|address| address.is_loopback())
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

    /// Changes the limit for frames that have not begun to arrive, so that a [stranger](Standing) can be given less.
    ///
    /// It does nothing on networks that have no strangers.
    fn limit_frames(&mut self, _largest_frame: usize) {}

    /// Waits to learn how long the next frame is, before any memory is taken for it.
    ///
    /// It is 0 on networks that have no strangers.
    async fn next_length(&mut self) -> io::Result<usize> {
        Ok(0)
    }

    /// The caller's address, if a [`Listener`] has accepted this connection on a network that has such addresses.
    fn peer(&self) -> Option<std::net::IpAddr> {
        None
    }

    /// Whether nothing has arrived, not even the connection's end. It may say no although that is so.
    ///
    /// This is for a caller that reads many connections in rounds. From now until a call has to wait, a few kilobytes
    /// that arrive do not wake the process.
    fn is_drained(&mut self) -> bool {
        false
    }
}

/// A port that takes connections until it is dropped.
#[async_trait(?Send)]
pub trait Listener {
    /// The next connection. Cancelling loses nothing.
    async fn accept(&mut self) -> Connection;

    /// The same, with what is known of the caller. Only [public ports](crate::Host::listen_publicly) have strangers.
    async fn accept_with_standing(&mut self) -> (Connection, Standing) {
        (self.accept().await, Standing::Trusted)
    }

    /// The same, with what `stamp` gave when the call came. That is before any handshake, and may be long before it ends.
    async fn accept_stamped(&mut self, stamp: &dyn Fn() -> u64) -> (Connection, Standing, u64) {
        let (connection, standing) = self.accept_with_standing().await;
        (connection, standing, stamp())
    }
}

/// What is known of a caller before it says anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has all rights: it holds one of the cluster's certificates, or the cluster is not secured.
    Trusted,
    /// It has none until it logs in.
    Stranger,
}

impl Standing {
    /// That of the caller on a connection that [`public_server`](crate::Credentials::public_server) has accepted.
    pub fn of(connection: &rustls::ServerConnection) -> Standing {
        // A certificate proves nothing until the handshake has shown that the caller has its key.
        let is_proven = !connection.is_handshaking() && connection.peer_certificates().is_some_and(|it| !it.is_empty());
        if is_proven { Standing::Trusted } else { Standing::Stranger }
    }
}
