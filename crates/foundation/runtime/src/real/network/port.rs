//! A listening socket, and the handshakes that are under way on it.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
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
use super::keepalive::{Stall, watch_peer};
use super::line::Line;
use super::{complaints, frames, muffled, secret};
use crate::{Connection, Credentials, Listener, Realm, Standing};

/// The busiest port, that of the voters' leader, has about one for each process of the cluster.
const MOST_CONNECTIONS: usize = 16_384;
/// Every process of a large cluster may call at once. One more ends the oldest, so idle callers cannot shut a port.
const MOST_HANDSHAKES: usize = 2048;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
/// A caller who has said nothing for this long is taken for none of the cluster's processes.
const SILENCE: Duration = Duration::from_secs(8);

/// Whom a port lets in.
pub(in crate::real) enum Guard {
    /// Only holders of the cluster's certificates. If there is a secret, those who do not know it wait in line.
    Internal(Option<Realm>, Credentials),
    /// Also callers without any certificate. Those who know the secret get the port's proof, and do not wait in line.
    Public(Realm, Option<Credentials>),
    /// Only those who know the secret of a cluster that has no certificates.
    Secret(Realm),
}

/// One of a port's connections.
pub(super) struct Seat {
    pub caller: IpAddr,
    /// The port counts the clones.
    _ticket: Rc<()>,
}

pub(super) struct Port {
    listener: TcpListener,
    largest_frame: usize,
    guard: Option<Guard>,
    seats: Rc<()>,
    /// The handshakes that callers begin with.
    first: Handshakes,
    /// At a secured port, the TLS handshakes of the cluster's processes, and those of everybody else.
    members: Handshakes,
    others: Handshakes,
    line: Line<(TcpStream, SocketAddr, u64)>,
}

#[async_trait(?Send)]
impl Listener for Port {
    async fn accept(&mut self) -> Connection {
        self.accept_with_standing().await.0
    }

    async fn accept_with_standing(&mut self) -> (Connection, Standing) {
        let (connection, standing, _) = self.accept_stamped(&|| 0).await;
        (connection, standing)
    }

    async fn accept_stamped(&mut self, stamp_now: &dyn Fn() -> u64) -> (Connection, Standing, u64) {
        loop {
            let step = tokio::select! {
                biased;
                Some(step) = self.members.next() => step,
                Some(step) = self.first.next() => step,
                Some(step) = self.others.next() => step,
                // A member's call may lie behind a flood in the kernel, so the line waits. But not for an endless flood.
                call = self.listener.accept(), if !self.line.is_overdue() => match call.and_then(|call| self.answer(call, stamp_now())) {
                    Ok(step) => step,
                    Err(error) => {
                        // Usually the process is out of file descriptors, which only time can cure.
                        tracing::warn!("cannot accept a connection: {error}");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                        None
                    }
                },
                (stream, caller, stamp) = self.line.next() => {
                    let handshake = self.line.charge(secure(self.acceptor(), stream, caller));
                    self.others.begin(stamp, shake_hands(handshake.boxed_local(), caller));
                    None
                }
            };
            match step {
                Some((Step::Admit(admitted, caller), stamp)) => {
                    if let Some(seat) = self.seat(caller) {
                        let (connection, standing) = admitted.seated(self.largest_frame, seat);
                        return (connection, standing, stamp);
                    }
                }
                Some((Step::SecureNow(stream, caller), stamp)) => {
                    let handshake = secure(self.acceptor(), stream, caller).boxed_local();
                    self.members.begin(stamp, shake_hands(handshake, caller));
                }
                Some((Step::SecureInTurn(stream, caller), stamp)) => self.line.join((stream, caller, stamp)),
                None => {}
            }
        }
    }
}

impl Port {
    pub fn new(listener: TcpListener, largest_frame: usize, guard: Option<Guard>) -> Port {
        let [first, members, others] = std::array::from_fn(|_| Handshakes::default());
        Port { listener, largest_frame, guard, seats: Rc::default(), first, members, others, line: Line::new() }
    }

    /// Admits a caller at once only if the port has no guard.
    fn answer(&mut self, (stream, caller): (TcpStream, SocketAddr), stamp: u64) -> io::Result<Option<Stamped>> {
        self.line.pass_over();
        stream.set_nodelay(true)?;
        // A worker reads nothing for as long as a call of the job's code lasts.
        let is_internal = matches!(self.guard, Some(Guard::Internal(..) | Guard::Secret(_)));
        watch_peer(&stream, if is_internal { Stall::IsAllowed } else { Stall::Ends })?;
        let handshake = match &self.guard {
            Some(Guard::Internal(None, _)) => secure(self.acceptor(), stream, caller).boxed_local(),
            Some(Guard::Internal(Some(realm), _)) => sort(*realm, true, stream, caller).boxed_local(),
            Some(Guard::Public(realm, credentials)) => {
                sort(*realm, credentials.is_some(), stream, caller).boxed_local()
            }
            Some(Guard::Secret(realm)) => challenge(*realm, stream, caller).boxed_local(),
            None => return Ok(Some((Step::Admit(Admitted::Bare(stream), caller), stamp))),
        };
        self.first.begin(stamp, shake_hands(handshake, caller));
        Ok(None)
    }

    fn acceptor(&self) -> TlsAcceptor {
        match &self.guard {
            Some(Guard::Internal(_, credentials)) => credentials.internal_server().into(),
            Some(Guard::Public(_, Some(credentials))) => credentials.public_server().into(),
            _ => unreachable!("only a secured port speaks TLS"),
        }
    }

    fn seat(&self, caller: SocketAddr) -> Option<Seat> {
        let has_room = Rc::strong_count(&self.seats) <= MOST_CONNECTIONS;
        if !has_room && complaints::is_due() {
            tracing::warn!("refused a connection, since the port has {MOST_CONNECTIONS} already");
        }
        has_room.then(|| Seat { caller: caller.ip(), _ticket: self.seats.clone() })
    }
}

/// What comes after a handshake.
enum Step {
    Admit(Admitted, SocketAddr),
    SecureNow(TcpStream, SocketAddr),
    SecureInTurn(TcpStream, SocketAddr),
}

/// With the stamp that its caller got when it came. See [`Listener::accept_stamped`].
type Stamped = (Step, u64);

/// A caller who has passed the port's guard.
enum Admitted {
    Bare(TcpStream),
    Secured(Box<TlsStream<Socket>>),
}

impl Admitted {
    fn seated(self, largest_frame: usize, seat: Seat) -> (Connection, Standing) {
        match self {
            Admitted::Bare(stream) => {
                (frames::connection(muffled::split(stream), largest_frame, Some(seat)), Standing::Trusted)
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
    running: FuturesUnordered<LocalBoxFuture<'static, (u64, Option<Stamped>)>>,
    oldest_first: BTreeMap<u64, AbortHandle>,
    begun: u64,
}

impl Handshakes {
    fn begin(&mut self, stamp: u64, handshake: impl Future<Output = Option<Step>> + 'static) {
        if self.oldest_first.len() >= MOST_HANDSHAKES
            && let Some((_, oldest)) = self.oldest_first.pop_first()
        {
            oldest.abort();
        }
        let (number, (handshake, abort)) = (self.begun, abortable(handshake));
        self.begun += 1;
        self.oldest_first.insert(number, abort);
        self.running
            .push(handshake.map(move |outcome| (number, outcome.ok().flatten().zip(Some(stamp)))).boxed_local());
    }

    /// The outcome of the next to end, or at once `None` if none is under way.
    async fn next(&mut self) -> Option<Option<Stamped>> {
        let (number, outcome) = self.running.next().await?;
        self.oldest_first.remove(&number);
        Some(outcome)
    }
}

async fn secure(acceptor: TlsAcceptor, stream: TcpStream, caller: SocketAddr) -> io::Result<Step> {
    Ok(Step::Admit(Admitted::Secured(Box::new(acceptor.accept(Socket::new(stream)).await?)), caller))
}

async fn challenge(realm: Realm, mut stream: TcpStream, caller: SocketAddr) -> io::Result<Step> {
    secret::answer(&mut stream, realm).await?;
    Ok(Step::Admit(Admitted::Bare(stream), caller))
}

/// Tells the cluster's processes from a port's other callers, which costs next to nothing.
async fn sort(realm: Realm, is_secured: bool, mut stream: TcpStream, caller: SocketAddr) -> io::Result<Step> {
    let is_member = tokio::time::timeout(SILENCE, secret::is_greeting(&stream)).await.unwrap_or(Ok(false))?;
    match (is_member, is_secured) {
        (true, false) => challenge(realm, stream, caller).await,
        (false, false) => Ok(Step::Admit(Admitted::Bare(stream), caller)),
        (true, true) => {
            secret::answer_between(secret::ANY_ENDS, &mut stream, realm).await?;
            Ok(Step::SecureNow(stream, caller))
        }
        (false, true) => Ok(Step::SecureInTurn(stream, caller)),
    }
}

async fn shake_hands(handshake: LocalBoxFuture<'_, io::Result<Step>>, caller: SocketAddr) -> Option<Step> {
    let outcome = tokio::time::timeout(HANDSHAKE_PATIENCE, handshake).await.ok()?;
    // Probes and callers that gave up merely hang up, which is no news.
    let complain = |error: &io::Error| {
        if error.kind() == io::ErrorKind::InvalidData && complaints::is_due() {
            tracing::warn!("refused {caller}: {}", crate::credentials::explain(error));
        }
    };
    outcome.inspect_err(complain).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_stranger_loses_its_connection_for_not_reading() {
        for (guard, has_limit) in
            [(Guard::Secret(Realm::new(1, 2)), false), (Guard::Public(Realm::new(1, 2), None), true)]
        {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let _caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let call = listener.accept().await.unwrap();
            let socket = socket2::SockRef::from(&call.0).try_clone().unwrap();
            Port::new(listener, 1, Some(guard)).answer(call, 0).unwrap();
            assert_eq!(socket.tcp_user_timeout().unwrap().is_some(), has_limit);
        }
    }
}
