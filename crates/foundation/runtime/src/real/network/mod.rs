//! TCP, bare or inside TLS.

mod complaints;
mod encrypted;
mod frames;
pub mod interfaces;
pub mod keepalive;
mod line;
mod muffled;
mod names;
mod port;
pub mod secret;

use std::io;
use std::sync::Arc;

use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use encrypted::Socket;
use interfaces::listen_on;
use keepalive::{Stall, watch_peer};
pub(super) use port::Guard;
use port::Port;

use crate::{Address, Connection, Credentials, Listener, Realm, Tls};

pub(super) async fn listen(address: &Address, largest: usize, guard: Option<Guard>) -> io::Result<Box<dyn Listener>> {
    let is_secured = matches!(guard, Some(Guard::Internal(..) | Guard::Public(_, Some(_))));
    let listener = listen_on(address, is_secured)
        .await
        .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))?;
    Ok(Box::new(Port::new(listener, largest, guard)))
}

pub(super) async fn connect(address: &Address, largest_frame: usize) -> io::Result<Connection> {
    Ok(frames::connection(muffled::split(dial(address).await?), largest_frame, None))
}

/// Connects to another process of an open cluster. Callers only retry, so a refusal is logged here.
pub(super) async fn connect_within(address: &Address, largest_frame: usize, realm: Realm) -> io::Result<Connection> {
    let mut stream = dial(address).await?;
    secret::call(&mut stream, realm).await.inspect_err(|error| note_wrong_proof(address, error))?;
    Ok(frames::connection(muffled::split(stream), largest_frame, None))
}

fn note_wrong_proof(address: &Address, error: &io::Error) {
    if error.kind() == io::ErrorKind::InvalidData && complaints::is_due() {
        tracing::error!("{address} is not trusted: {error}");
    }
}

/// Connects to another process of a secured cluster. Callers only retry, so a refusal is logged here.
///
/// It first shows that it is a `member`, so as not to wait in line.
pub(super) async fn connect_as(
    address: &Address,
    largest: usize,
    own: &Credentials,
    member: Option<Realm>,
) -> io::Result<Connection> {
    let mut stream = dial(address).await?;
    if let Some(realm) = member {
        secret::call_between(secret::ANY_ENDS, &mut stream, realm)
            .await
            .inspect_err(|error| note_wrong_proof(address, error))?;
    }
    encrypt(stream, address, largest, own.client()).await.inspect_err(|error| {
        if Tls::is_rejection(error) && complaints::is_due() {
            tracing::error!("{address} is not trusted: {}", crate::credentials::explain(error));
        }
    })
}

pub(super) async fn connect_securely(
    address: &Address,
    largest_frame: usize,
    config: Arc<ClientConfig>,
) -> io::Result<Connection> {
    encrypt(dial(address).await?, address, largest_frame, config).await
}

async fn encrypt(
    stream: TcpStream,
    address: &Address,
    largest_frame: usize,
    config: Arc<ClientConfig>,
) -> io::Result<Connection> {
    let name = ServerName::try_from(address.host.clone()).map_err(io::Error::other)?;
    let stream = TlsConnector::from(config).connect(name, Socket::new(stream)).await?;
    Ok(frames::connection(encrypted::split(stream.into()), largest_frame, None))
}

/// The frames that a port takes from a caller who sends `bytes`, after the handshake of `realm` if there is one. This is
/// for fuzzing, without a socket.
pub async fn frames_in(bytes: Vec<u8>, largest_frame: usize, realm: Option<Realm>) -> io::Result<Vec<bytes::Bytes>> {
    let mut stream = tokio::io::join(io::Cursor::new(bytes), tokio::io::sink());
    if let Some(realm) = realm {
        secret::answer_between([([127, 0, 0, 1], 1).into(); 2], &mut stream, realm).await?;
    }
    let (mut connection, mut frames) = (frames::connection(stream.into_inner(), largest_frame, None), Vec::new());
    while let Ok(frame) = connection.receiver.receive().await {
        frames.push(frame);
    }
    Ok(frames)
}

async fn dial(address: &Address) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(&names::resolve(address).await?[..]).await?;
    stream.set_nodelay(true)?;
    // A server pushes back by not reading.
    watch_peer(&stream, Stall::IsAllowed)?;
    Ok(stream)
}
