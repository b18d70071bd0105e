use std::rc::Rc;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::{Either, UnwrapOrElse, join_all};
use tokio::sync::oneshot::{self, error::RecvError};
use weir_catalog::changes::Outcome;

use super::Server;
use super::presence::ConnectionId;
use super::voter::{Call, Responder, Voter};
use crate::Urgency;
use crate::protocol::{Ask, Relayed, Reply, Request, encode};

/// The far end of one connection, until it closes.
pub(super) struct Visitor {
    pub server: Rc<Server>,
    pub connection: ConnectionId,
}

impl Visitor {
    pub fn handle(&self, request: Request, payload: Bytes) -> impl Future<Output = (Reply, Vec<Bytes>)> + use<> {
        let reply = match request {
            Request::Leader(_, Ask::Bundle) => Either::Left(self.unpack(&payload)),
            request => Either::Right(self.put(|voter, responder, now_ms| match request {
                Request::Peer => voter.receive(&payload),
                Request::Status => drop(responder.send(Reply::Status(voter.status()))),
                Request::Distance => {
                    let server = self.server.clone();
                    self.server.host.spawn(async move { server.tell_distance(responder).await }).detach();
                }
                Request::MakeWay { term } => voter.make_way(term),
                Request::Leader(caller, ask) => {
                    voter.handle(Call { connection: Some(self.connection), caller, ask, payload, responder }, now_ms);
                }
            })),
        };
        async { (reply.await, Vec::new()) }
    }

    fn unpack(&self, bundle: &[u8]) -> impl Future<Output = Reply> + use<> {
        let put = |Relayed { caller, is_change, payload }| {
            // Other relays' bundles are close behind, and can share the round.
            let ask = if is_change { Ask::Change(Urgency::CanWait) } else { Ask::Query };
            self.put(|voter, responder, now_ms| {
                voter.handle(Call { connection: None, caller, ask, payload, responder }, now_ms)
            })
        };
        let requests: Vec<Relayed> = postcard::from_bytes(bundle).unwrap_or_default();
        let replies = join_all(requests.into_iter().map(put));
        async {
            let replies = replies.await;
            match replies.iter().find(|reply| matches!(reply, Reply::Retry(_))) {
                // Sending the others again too is harmless, and keeps their callers from coming in person.
                Some(retry) => retry.clone(),
                None => Reply::Outcome(0, Outcome::Replied(encode(&replies))),
            }
        }
    }

    /// Puts a request to the voter at once, and gives a wait for its reply.
    fn put(&self, request: impl FnOnce(&mut Voter, Responder, i64)) -> Pending {
        let (responder, reply) = oneshot::channel();
        self.server.feed(|voter| request(voter, responder, self.server.host.wall_clock_ms()));
        // Whatever a leader leaves unanswered, such as all that it holds when it is deposed, is asked again.
        reply.unwrap_or_else(|_| Reply::Retry(None))
    }
}

type Pending = UnwrapOrElse<oneshot::Receiver<Reply>, fn(RecvError) -> Reply>;

impl Drop for Visitor {
    fn drop(&mut self) {
        // A crash in the middle of a step drops connections too, and then nobody needs to know.
        if let Ok(mut voter) = self.server.voter.try_borrow_mut() {
            voter.disconnected(self.connection);
        }
    }
}
