use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use weir_catalog::Query;
use weir_catalog::changes::{Outcome, Rewound};
use weir_catalog::sessions::{ClusterId, SessionId};
use weir_runtime::rpc::Client;
use weir_runtime::{Address, Backoff, Host};

use crate::VoterStatus;
use crate::protocol::{Ask, Caller, LONGEST_WATCH, MetaService, Reply, Request, encode};

/// Reaches a cluster's voters without a session, and so without changing anything.
pub struct Voters {
    host: Host,
    clients: Vec<Client<MetaService>>,
    /// The slot to try next.
    guess: Cell<usize>,
    /// The slot that last answered as the leader.
    leader: Cell<usize>,
    leader_moved: Notify,
    seen: Cell<u64>,
}

impl Voters {
    /// The voters of `cluster`, which listen on `addresses`.
    pub fn new(host: &Host, cluster: ClusterId, addresses: &[Address]) -> Voters {
        assert!(!addresses.is_empty(), "a cluster has at least one voter");
        Voters {
            host: host.clone(),
            clients: addresses.iter().map(|address| Client::new(host, cluster.realm(), address.clone())).collect(),
            guess: Cell::new(0),
            leader: Cell::new(0),
            leader_moved: Notify::new(),
            seen: Cell::new(0),
        }
    }

    /// Each voter's status, in the order of their slots. `None` is a voter that did not answer within `limit`.
    pub async fn status(&self, limit: Duration) -> Vec<Option<VoterStatus>> {
        let probes = self.clients.iter().map(|client| async move {
            match client.call(&Request::Status, Vec::new(), limit).await {
                Ok((Reply::Status(status), _)) => Some(status),
                _ => None,
            }
        });
        futures::future::join_all(probes).await
    }

    /// Like [`Meta::query`](crate::Meta::query).
    pub async fn query<Q: Query>(&self, query: Q) -> Result<Q::Reply, Rewound> {
        match self.ask(None, Ask::Query, encode(&query.into())).await {
            Outcome::Halted(rewound) => Err(rewound),
            outcome => Ok(decode(outcome)),
        }
    }

    /// Asks until a leader answers.
    pub(crate) async fn ask(&self, session: Option<SessionId>, ask: Ask, payload: Bytes) -> Outcome {
        let mut pauses = Backoff::new(Duration::from_millis(2), Duration::from_millis(200));
        // A leader with a slow disk must be given time, or retries would only add to its work.
        let mut patience = Backoff::new(Duration::from_secs(1), Duration::from_secs(3));
        let mut limit = patience.next_pause();
        let held = if matches!(ask, Ask::Watch { .. }) { 2 * LONGEST_WATCH } else { Duration::ZERO };
        loop {
            let (slot, started) = (self.guess.get(), self.host.now());
            let request = Request::Leader(Caller { session, seen: self.seen.get() }, ask);
            let reply = tokio::select! {
                biased;
                reply = self.clients[slot].call(&request, vec![payload.clone()], held + limit) => reply.ok(),
                () = self.leader_found_elsewhere(slot) => continue,
            };
            let hint = match reply {
                Some((Reply::Outcome(index, outcome), _)) => {
                    self.note_leader(slot, index);
                    return outcome;
                }
                Some((Reply::Retry(hint), _)) => hint.filter(|&hint| hint < self.clients.len()),
                _ => None,
            };
            if self.guess.get() == slot {
                self.guess.set(hint.unwrap_or((slot + 1) % self.clients.len()));
            }
            if self.host.now() - started >= limit {
                limit = patience.next_pause();
            }
            self.host.sleep(pauses.next_pause()).await;
        }
    }

    fn note_leader(&self, slot: usize, index: u64) {
        self.seen.set(self.seen.get().max(index));
        self.guess.set(slot);
        if self.leader.replace(slot) != slot {
            self.leader_moved.notify_waiters();
        }
    }

    async fn leader_found_elsewhere(&self, slot: usize) {
        loop {
            self.leader_moved.notified().await;
            if self.leader.get() != slot {
                return;
            }
        }
    }
}

pub(crate) fn decode<Reply: DeserializeOwned>(outcome: Outcome) -> Reply {
    let Outcome::Replied(bytes) = outcome else { panic!("the voters answered {outcome:?} where a reply was due") };
    postcard::from_bytes(&bytes).expect("the voters' reply cannot be read: run the same build of Weir everywhere")
}
