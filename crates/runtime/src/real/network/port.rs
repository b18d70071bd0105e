//! A listening socket, and the handshakes that are under way on it.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{AbortHandle, LocalBoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::encrypted::{self, Socket};
use super::{complaints, frames, secret};
use crate::{Connection, Credentials, Listener, Realm, Standing};

/// The busiest port, that of the voters' leader, has about one for each process of the cluster.
const MOST_CONNECTIONS: usize = 16_384;
/// Every process of a large cluster may call at once. One more ends the oldest, so idle callers cannot shut a port.
const MOST_HANDSHAKES: usize = 2048;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);

/// Whom a port lets in.
pub(in crate::real) enum Guard {
    /// Only holders of the cluster's certificates.
    Internal(Credentials),
    /// Also callers without any certificate.
    Public(Credentials),
    /// Only those who know the secret of a cluster that has no certificates.
    Secret(Realm),
}

/// One of a port's connections. The port counts the clones.
#[derive(Clone, Default)]
pub(super) struct Seat(Rc<()>);

pub(super) struct Port {
    listener: TcpListener,
    largest_frame: usize,
    guard: Option<Guard>,
    seats: Seat,
    handshakes: Handshakes,
}

#[async_trait(?Send)]
impl Listener for Port {
    async fn accept(&mut self) -> Connection {
        self.accept_with_standing().await.0
    }

    async fn accept_with_standing(&mut self) -> (Connection, Standing) {
        loop {
            tokio::select! {
                biased;
                Some(outcome) = self.handshakes.next() => {
                    if let Some(caller) = outcome && let Some(seat) = self.seat() {
                        return caller.seated(self.largest_frame, seat);
                    }
                }
                call = self.listener.accept() => match call.and_then(|call| self.answer(call)) {
                    Ok(Some(connection)) => return (connection, Standing::Trusted),
                    Ok(None) => {}
                    Err(error) => {
                        // Usually the process is out of file descriptors, which only time can cure.
                        tracing::warn!("cannot accept a connection: {error}");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                },
            }
        }
    }
}

impl Port {
    pub fn new(listener: TcpListener, largest_frame: usize, guard: Option<Guard>) -> Port {
        Port { listener, largest_frame, guard, seats: Seat::default(), handshakes: Handshakes::default() }
    }

    /// Gives a connection at once only if the port has no guard.
    fn answer(&mut self, (stream, caller): (TcpStream, SocketAddr)) -> io::Result<Option<Connection>> {
        stream.set_nodelay(true)?;
        let handshake = match &self.guard {
            Some(Guard::Internal(credentials)) => secure(credentials.internal_server().into(), stream).boxed_local(),
            Some(Guard::Public(credentials)) => secure(credentials.public_server().into(), stream).boxed_local(),
            Some(Guard::Secret(realm)) => challenge(*realm, stream).boxed_local(),
            None => return Ok(self.seat().map(|seat| Admitted::Bare(stream).seated(self.largest_frame, seat).0)),
        };
        self.handshakes.begin(shake_hands(handshake, caller));
        Ok(None)
    }

    fn seat(&self) -> Option<Seat> {
        let has_room = Rc::strong_count(&self.seats.0) <= MOST_CONNECTIONS;
        if !has_room && complaints::is_due() {
            tracing::warn!("refused a connection, since the port has {MOST_CONNECTIONS} already");
        }
        has_room.then(|| self.seats.clone())
    }
}

/// A caller who has passed the port's guard.
enum Admitted {
    Bare(TcpStream),
    Secured(Box<TlsStream<Socket>>),
}

impl Admitted {
    fn seated(self, largest_frame: usize, seat: Seat) -> (Connection, Standing) {
        match self {
            Admitted::Bare(stream) => {
                (frames::connection(stream.into_split(), largest_frame, Some(seat)), Standing::Trusted)
            }
            Admitted::Secured(stream) => {
                let standing = Standing::of(stream.get_ref().1);
                (frames::connection(encrypted::split((*stream).into()), largest_frame, Some(seat)), standing)
            }
        }
    }
}

/// They all run in the task that accepts, so that a storm of them takes turns with the process's other work.
#[derive(Default)]
struct Handshakes {
    running: FuturesUnordered<LocalBoxFuture<'static, (u64, Option<Admitted>)>>,
    oldest_first: BTreeMap<u64, AbortHandle>,
    begun: u64,
}

impl Handshakes {
    fn begin(&mut self, handshake: impl Future<Output = Option<Admitted>> + 'static) {
        if self.oldest_first.len() >= MOST_HANDSHAKES
            && let Some((_, oldest)) = self.oldest_first.pop_first()
        {
            oldest.abort();
        }
        let (number, (handshake, abort)) = (self.begun, abortable(handshake));
        self.begun += 1;
        self.oldest_first.insert(number, abort);
        self.running.push(handshake.map(move |outcome| (number, outcome.ok().flatten())).boxed_local());
    }

    /// The outcome of the next to end, or at once `None` if none is under way.
    async fn next(&mut self) -> Option<Option<Admitted>> {
        let (number, outcome) = self.running.next().await?;
        self.oldest_first.remove(&number);
        Some(outcome)
    }
}

async fn secure(acceptor: TlsAcceptor, stream: TcpStream) -> io::Result<Admitted> {
    Ok(Admitted::Secured(Box::new(acceptor.accept(Socket::new(stream)).await?)))
}

async fn challenge(realm: Realm, mut stream: TcpStream) -> io::Result<Admitted> {
    secret::answer(&mut stream, realm).await?;
    Ok(Admitted::Bare(stream))
}

async fn shake_hands(handshake: LocalBoxFuture<'_, io::Result<Admitted>>, caller: SocketAddr) -> Option<Admitted> {
    let outcome = tokio::time::timeout(HANDSHAKE_PATIENCE, handshake).await.ok()?;
    // Probes and callers that gave up merely hang up, which is no news.
    let complain = |error: &io::Error| {
        if error.kind() == io::ErrorKind::InvalidData && complaints::is_due() {
            tracing::warn!("refused {caller}: {}", crate::credentials::explain(error));
        }
    };
    outcome.inspect_err(complain).ok()
}
