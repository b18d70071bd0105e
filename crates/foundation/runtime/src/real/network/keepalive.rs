//! Ends a connection whose peer has lost its power or its network, and so can never close it.
//!
//! Ports and users have room for only so many connections, which such peers would use up in the end.

use std::io;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

/// These make three minutes, where Linux's defaults make over two hours. A kernel that is set to less has its way.
const LONGEST_IDLE: Duration = Duration::from_secs(60);
const LONGEST_INTERVAL: Duration = Duration::from_secs(15);
const MOST_PROBES: u32 = 8;

/// What it means if a peer takes none of the bytes that wait for it. No keepalive is sent meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    /// The same as if it answered no keepalive.
    Ends,
    /// Nothing. If it has also vanished, the kernel's retransmissions find that out, by default in a quarter of an hour.
    IsAllowed,
}

/// Has the kernel end `stream` once its peer has vanished. One that is merely idle stays.
pub fn watch_peer(stream: &TcpStream, stall: Stall) -> io::Result<()> {
    let socket = SockRef::from(stream);
    let idle = socket.tcp_keepalive_time()?.min(LONGEST_IDLE);
    let interval = socket.tcp_keepalive_interval()?.min(LONGEST_INTERVAL);
    let probes = socket.tcp_keepalive_retries()?.min(MOST_PROBES);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(idle).with_interval(interval).with_retries(probes))?;
    socket.set_tcp_user_timeout((stall == Stall::Ends).then(|| idle + interval * probes))
}
