//! The handshake of a cluster without certificates: each side proves that it knows the cluster's secret.
//!
//! It keeps out the computer's other users, who can call any port, and can listen on that of a process that is down.
//! They cannot see or change the traffic on loopback, so what follows is neither encrypted nor signed.
//!
//! ```text
//! caller:    GREETING, its nonce
//! listener:  its nonce, its proof
//! caller:    its proof, and then frames
//! ```

#[cfg(test)]
mod tests;

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{Proof, Realm};

const GREETING: [u8; 4] = *b"WHS1";

/// For a handshake that TLS follows. It then only earns a caller its turn, and need not name the connection.
pub(super) const ANY_ENDS: [SocketAddr; 2] = [SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0); 2];

type Nonce = [u8; 16];

/// Waits for the caller's first byte, and says whether it begins this handshake. No request of HTTP, TLS or Kafka does.
pub async fn is_greeting(stream: &TcpStream) -> io::Result<bool> {
    let mut first = [0];
    stream.peek(&mut first).await?;
    Ok(first[0] == GREETING[0])
}

/// The caller's part.
pub async fn call(stream: &mut TcpStream, realm: Realm) -> io::Result<()> {
    call_between([stream.local_addr()?, stream.peer_addr()?], stream, realm).await
}

pub(super) async fn call_between(ends: [SocketAddr; 2], stream: &mut TcpStream, realm: Realm) -> io::Result<()> {
    let own: Nonce = rand::random();
    stream.write_all(&[&GREETING[..], &own].concat()).await?;
    let handshake = Handshake { nonces: [own, read(stream).await?], ends };
    check(realm, &handshake.occasion("listener"), read(stream).await?)?;
    stream.write_all(&realm.prove(&handshake.occasion("caller"))).await
}

/// The listener's part.
pub async fn answer(stream: &mut TcpStream, realm: Realm) -> io::Result<()> {
    let ends = [stream.peer_addr()?, stream.local_addr()?];
    answer_between(ends, stream, realm).await
}

pub(super) async fn answer_between(
    ends: [SocketAddr; 2],
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    realm: Realm,
) -> io::Result<()> {
    if read(stream).await? != GREETING {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "it is no process of an open cluster of this version"));
    }
    let own: Nonce = rand::random();
    let handshake = Handshake { nonces: [read(stream).await?, own], ends };
    stream.write_all(&[&own[..], &realm.prove(&handshake.occasion("listener"))].concat()).await?;
    check(realm, &handshake.occasion("caller"), read(stream).await?)
}

/// In each pair, the caller's comes first.
struct Handshake {
    nonces: [Nonce; 2],
    ends: [SocketAddr; 2],
}

impl Handshake {
    fn occasion(&self, side: &str) -> Vec<u8> {
        // A proof names its connection, or a stranger who was called could pass it on, and be let in with it. Beyond
        // loopback, addresses may be translated on the way, and `--insecure` has accepted such strangers.
        let [caller, listener] = self.ends.map(|end| SocketAddr::new(end.ip().to_canonical(), end.port()));
        let connection = if listener.ip().is_loopback() { format!("{caller} {listener}") } else { String::new() };
        [format!("port {side} {connection} ").as_bytes(), self.nonces.as_flattened()].concat()
    }
}

fn check(realm: Realm, occasion: &[u8], proof: Proof) -> io::Result<()> {
    let problem =
        "it does not know the `id` in cluster.toml, runs another version of Weir, or is reached through a tunnel";
    realm.is_proved(occasion, &proof).then_some(()).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, problem))
}

async fn read<const N: usize>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}
