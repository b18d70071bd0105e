use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};

use super::{NO_REPLY, Realm, SEND_QUEUE, Service, decode, drain, encode, realm_of};
use crate::{Address, Frame, FrameReceiver, Host, Task};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Calls one server. It connects when it is first used, and again after a failure.
pub struct Client<S: Service> {
    host: Host,
    realm: Realm,
    address: Address,
    next_call: Cell<u64>,
    link: RefCell<Option<Link<S>>>,
}

/// A call got no reply. The server may have carried it out, and may yet.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    /// The connection could not be made, or broke.
    #[error("lost the connection to {0}")]
    Disconnected(Address),
    /// The time that the caller allowed ran out.
    #[error("{0} did not answer in time")]
    TimedOut(Address),
}

struct Link<S: Service> {
    queue: mpsc::Sender<Frame>,
    calls: Rc<Calls<S>>,
    _task: Task,
}

type Waiter<S> = oneshot::Sender<(<S as Service>::Reply, Bytes)>;

/// The calls that wait on one connection.
struct Calls<S: Service> {
    waiting: RefCell<BTreeMap<u64, Waiter<S>>>,
    replies: Cell<u64>,
}

impl<S: Service> Client<S> {
    /// A client of the server at `address`.
    pub fn new(host: &Host, realm: Realm, address: Address) -> Client<S> {
        let realm = realm_of::<S>(realm);
        Client { host: host.clone(), realm, address, next_call: Cell::new(0), link: RefCell::new(None) }
    }

    /// Where the server listens.
    pub fn address(&self) -> &Address {
        &self.address
    }

    /// Sends a request, and waits up to `limit` for the head and the payload of its reply.
    ///
    /// Requests leave in the order in which their calls were first polled. Cancelling a call is harmless.
    pub async fn call(
        &self,
        request: &S::Request,
        payload: Vec<Bytes>,
        limit: Duration,
    ) -> Result<(S::Reply, Bytes), CallError> {
        let number = self.next_call.replace(self.next_call.get() + 1);
        let (queue, calls) = self.connected();
        let (waiter, reply) = oneshot::channel();
        calls.waiting.borrow_mut().insert(number, waiter);
        let _forget = Forget(&calls, number);
        let replies_before = calls.replies.get();
        let exchange = async {
            queue.send(encode::<S>(self.realm, number, request, payload)).await.ok()?;
            reply.await.ok()
        };
        match self.host.timeout(limit, exchange).await {
            Ok(reply) => reply.ok_or_else(|| CallError::Disconnected(self.address.clone())),
            Err(_) => {
                // After a partition heals, TCP may stay silent for minutes. A new connection does not.
                if calls.replies.get() == replies_before {
                    self.link.borrow_mut().take_if(|link| Rc::ptr_eq(&link.calls, &calls));
                }
                Err(CallError::TimedOut(self.address.clone()))
            }
        }
    }

    /// Sends a request that gets no reply, or drops it if too many are waiting to leave.
    ///
    /// The server calls its handler, and drops the future that it returns.
    pub fn tell(&self, request: &S::Request, payload: Vec<Bytes>) {
        let _ = self.connected().0.try_send(encode::<S>(self.realm, NO_REPLY, request, payload));
    }

    fn connected(&self) -> (mpsc::Sender<Frame>, Rc<Calls<S>>) {
        let mut link = self.link.borrow_mut();
        link.take_if(|link| link.queue.is_closed());
        let link = link.get_or_insert_with(|| self.connect());
        (link.queue.clone(), link.calls.clone())
    }

    fn connect(&self) -> Link<S> {
        let (queue, queued) = mpsc::channel(SEND_QUEUE);
        let calls = Rc::new(Calls { waiting: RefCell::default(), replies: Cell::new(0) });
        let (host, realm, address, failing) =
            (self.host.clone(), self.realm, self.address.clone(), FailAll(calls.clone()));
        let task = self.host.spawn(async move {
            let failing = failing;
            let connecting = host.connect_within(realm, &address, S::LARGEST_MESSAGE);
            let Ok(Ok(connection)) = host.timeout(CONNECT_TIMEOUT, connecting).await else { return };
            let outcome = tokio::select! {
                biased;
                outcome = failing.0.take_replies(realm, connection.receiver) => outcome,
                outcome = drain(queued, connection.sender) => outcome,
            };
            tracing::debug!("the connection to {address} ended: {outcome:?}");
        });
        Link { queue, calls, _task: task }
    }
}

impl<S: Service> Calls<S> {
    async fn take_replies(&self, realm: Realm, mut receiver: Box<dyn FrameReceiver>) -> io::Result<()> {
        loop {
            let frame = receiver.receive().await?;
            let (number, head, payload) = decode::<S, _>(realm, frame).ok_or(io::ErrorKind::InvalidData)?;
            self.replies.set(self.replies.get() + 1);
            if let Some(waiter) = self.waiting.borrow_mut().remove(&number) {
                let _ = waiter.send((head, payload));
            }
        }
    }
}

/// Removes a call that was cancelled.
struct Forget<'a, S: Service>(&'a Calls<S>, u64);

impl<S: Service> Drop for Forget<'_, S> {
    fn drop(&mut self) {
        self.0.waiting.borrow_mut().remove(&self.1);
    }
}

/// Fails the calls of a connection, however it ends.
struct FailAll<S: Service>(Rc<Calls<S>>);

impl<S: Service> Drop for FailAll<S> {
    fn drop(&mut self) {
        self.0.waiting.take();
    }
}
