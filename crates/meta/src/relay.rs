//! Many processes' requests, sent to the leader as one.
//!
//! The leader is one thread, and what it pays for is messages. A thousand workers all reach the end of an epoch
//! together, and their commands would hold it up for seconds: long enough to lose its office. So a few of them
//! collect the others' requests. A relay keeps nothing and decides nothing. Commands still apply once by their own
//! session and number, so a caller that its relay fails simply asks the leader itself.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc, oneshot};
use weir_catalog::changes::Outcome;
use weir_runtime::rpc::{self, Client, Realm, Service};
use weir_runtime::{Address, Connection, Host, Task, faults};

use crate::protocol::{Ask, Relayed, Reply, encode};
use crate::voters::decode;
use crate::{Identity, Voters};

/// How long a request waits for company.
const GATHERING: Duration = Duration::from_millis(10);
const LARGEST_BUNDLE: usize = 1024;
/// Long enough for several elections, since callers that give up all fall upon the new leader.
const PATIENCE: Duration = Duration::from_secs(20);

struct RelayService;

impl Service for RelayService {
    const TAG: [u8; 4] = *b"WRE1";
    const LARGEST_MESSAGE: usize = 256 << 20;
    type Request = Relayed;
    type Reply = Answer;
}

/// What came of a request and as of which index of the log, if the relay knows.
#[derive(Serialize, Deserialize)]
struct Answer(Option<(u64, Outcome)>);

type Waiting = (Relayed, oneshot::Sender<Reply>);

/// Passes on the requests of the processes that [ask through](crate::Meta::ask_through) this one.
pub struct Relay {
    host: Host,
    realm: Realm,
    queue: mpsc::Sender<Waiting>,
    _forwarding: Task,
}

impl Relay {
    /// A relay to the voters of `identity`. It sends nothing until it is used.
    pub fn new(host: &Host, identity: &Identity) -> Relay {
        let (queue, queued) = mpsc::channel(LARGEST_BUNDLE);
        let voters = Voters::new(host, identity.cluster, &identity.voters);
        let forwarding = host.spawn(forward(host.clone(), voters, queued));
        Relay { host: host.clone(), realm: identity.cluster.realm(), queue, _forwarding: forwarding }
    }

    /// Serves `connection` in the background if its first message is for a relay, or else gives it back.
    pub async fn intercept(&self, connection: Connection) -> Option<Connection> {
        let (is_ours, connection) = rpc::peek::<RelayService>(connection).await.ok()?;
        if !is_ours {
            return Some(connection);
        }
        let queue = self.queue.clone();
        let handler = move |request, _| {
            let queue = queue.clone();
            async move {
                let (responder, reply) = oneshot::channel();
                let _ = queue.send((request, responder)).await;
                let known =
                    if let Ok(Reply::Outcome(index, outcome)) = reply.await { Some((index, outcome)) } else { None };
                (Answer(known), Vec::new())
            }
        };
        self.host.spawn(rpc::converse::<RelayService, _>(self.host.clone(), self.realm, connection, handler)).detach();
        None
    }
}

/// One bundle is under way at a time, so the slower the leader is, the fewer messages it gets.
async fn forward(host: Host, voters: Voters, mut queued: mpsc::Receiver<Waiting>) {
    while let Some(first) = queued.recv().await {
        host.sleep(GATHERING).await;
        let waiting = std::iter::once(first).chain(std::iter::from_fn(|| queued.try_recv().ok()));
        let (requests, responders): (Vec<_>, Vec<_>) = waiting.take(LARGEST_BUNDLE).unzip();
        if let Ok(outcome) = host.timeout(PATIENCE, voters.ask(None, Ask::Bundle, encode(&requests))).await {
            let replies: Vec<Reply> = decode(outcome);
            responders.into_iter().zip(replies).for_each(|(responder, reply)| _ = responder.send(reply));
        }
    }
}

/// A session's way to its relay, if it has one.
#[derive(Default)]
pub(crate) struct Route {
    client: RefCell<Option<Rc<Client<RelayService>>>>,
    changed: Notify,
}

impl Route {
    pub fn set(&self, host: &Host, realm: Realm, relay: Option<&Address>) {
        if self.client.borrow().as_ref().map(|client| client.address()) != relay {
            self.client.replace(relay.map(|address| Rc::new(Client::new(host, realm, address.clone()))));
            self.changed.notify_waiters();
        }
    }

    /// `None` if the caller has to ask the leader itself.
    pub async fn ask(&self, request: &Relayed) -> Option<(u64, Outcome)> {
        loop {
            let client = self.client.borrow().clone()?;
            tokio::select! {
                biased;
                () = self.changed.notified() => {}
                reply = client.call(request, Vec::new(), PATIENCE) => {
                    let known = reply.ok().and_then(|(Answer(known), _)| known);
                    faults::reached(if known.is_some() { "relay-answers" } else { "relay-fails-its-caller" });
                    return known;
                }
            }
        }
    }
}
