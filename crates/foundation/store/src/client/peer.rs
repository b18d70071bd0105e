//! Talking to one store, for as long as the catalog finds it fit.
//!
//! The judge of health sees only machines, and only the links between their probers. So a process also remembers, for
//! a short while, the stores that have failed this very process.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Notify, Semaphore};
use weir_catalog::extents::{Fitness, StoreId};
use weir_health::timeouts::{FAILED_STORE, LONGEST_UNANSWERED, MEMORY, PING, SLOT, UNANSWERED};
use weir_meta::Meta;
use weir_runtime::faults::reached;
use weir_runtime::rpc::{CallError, Client};
use weir_runtime::{Address, Host, Moment};

use crate::protocol::{Refusal, Reply, Request, StoreService};

/// How many reads may be under way at one store. Each has a reply of up to a mebibyte.
const MOST_READS: usize = 32;
/// A connection is closed after one to two times this without use. Extents lie anywhere, so a process would otherwise
/// end up connected to every store. It is several epochs, so that one which is written to in each stays open.
const IDLE: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Unanswered(CallError),
    #[error("the store at {0} was found to be slow or gone")]
    Demoted(Address),
    #[error("the store at {0} refused, because {1}")]
    Refused(Address, Refusal),
}

pub(super) struct Peer {
    host: Host,
    meta: Meta,
    pub(super) store: StoreId,
    client: RefCell<Rc<Client<StoreService>>>,
    usage: Cell<Usage>,
    fitness: Cell<Fitness>,
    /// Until then, others are preferred to it.
    disliked_until: Cell<Moment>,
    /// Until then, an extent goes a copy short rather than use it.
    avoided_until: Cell<Moment>,
    /// A time limit that has grown, and until when it holds.
    longer_limit: Cell<(Duration, Moment)>,
    /// When it last became a worse choice. Whoever chose it before then chooses again.
    demoted_at: Cell<Moment>,
    on_demotion: Notify,
    pub(super) reads: Semaphore,
}

/// Of the connection, since [`close_when_idle`] last looked.
#[derive(Clone, Copy, PartialEq)]
enum Usage {
    Closed,
    Idle,
    Used,
}

impl Peer {
    pub(super) fn new(host: &Host, meta: &Meta, store: StoreId, address: Address, fitness: Fitness) -> Peer {
        Peer {
            host: host.clone(),
            meta: meta.clone(),
            store,
            client: RefCell::new(Rc::new(Client::new(host, meta.realm(), address))),
            usage: Cell::new(Usage::Closed),
            fitness: Cell::new(fitness),
            disliked_until: Cell::default(),
            avoided_until: Cell::default(),
            longer_limit: Cell::default(),
            // The catalog may have chosen it before the verdict, in a reply that came after.
            demoted_at: Cell::new(if fitness == Fitness::Fit { Moment::default() } else { host.now() }),
            on_demotion: Notify::new(),
            reads: Semaphore::new(MOST_READS),
        }
    }

    /// Follows a store to the address that the catalog now gives for it.
    pub(super) fn move_to(&self, address: Address) {
        if self.address() != address {
            self.reconnect(address);
        }
    }

    /// Takes the catalog's word, whenever that has changed on any store: there may now be a better one than this.
    pub(super) fn follow(&self, fitness: Fitness) {
        let before = self.fitness.replace(fitness);
        if fitness != Fitness::Fit {
            self.demote();
        }
        if fitness < before {
            // What it did to this process is explained, and over.
            self.disliked_until.take();
            self.avoided_until.take();
        }
    }

    /// Forgets what it has done to this process.
    pub(super) fn forgive(&self) {
        self.disliked_until.take();
        self.avoided_until.take();
        self.longer_limit.take();
    }

    /// Least is best. Of stores that have all failed this process, the one that did so longest ago is the best bet.
    pub(super) fn rank(&self) -> (Fitness, Duration) {
        (self.fitness.get(), self.disliked_until.get() - self.host.now())
    }

    /// Whether nothing is known against it.
    pub(super) fn is_preferred(&self) -> bool {
        self.is_fit() && !self.is_disliked()
    }

    pub(super) fn is_fit(&self) -> bool {
        self.fitness.get() == Fitness::Fit
    }

    pub(super) fn is_disliked(&self) -> bool {
        self.host.now() < self.disliked_until.get()
    }

    pub(super) fn is_avoided(&self) -> bool {
        self.host.now() < self.avoided_until.get()
    }

    pub(super) fn is_demoted_since(&self, chosen_at: Moment) -> bool {
        self.demoted_at.get() > chosen_at
    }

    /// How long a call may take. All of a crowd write at one moment, and each waits behind the others' bytes.
    pub(super) fn limit(&self) -> Duration {
        let (longer, until) = self.longer_limit.get();
        let least = UNANSWERED * self.meta.crowd().patience().min(4);
        if self.host.now() < until { longer.max(least) } else { least }
    }

    /// Waits for a reply until `limit`, or until the store is a worse choice than it was at `chosen_at`.
    pub(super) async fn call(
        self: &Rc<Self>,
        request: Request,
        payload: Vec<Bytes>,
        chosen_at: Moment,
        limit: Duration,
    ) -> Result<(Reply, Bytes), Failure> {
        let (client, began) = (self.use_client(), self.host.now());
        let calling = async {
            match client.call(&request, payload.clone(), limit).await {
                // A connection from before the store's power cut breaks only when it is next used, however long the store
                // has been back. So only a new one counts against it. A store takes a request twice as it takes it once.
                Err(CallError::Disconnected(_)) if self.host.now() - began < PING => {
                    client.call(&request, payload, (began + limit) - self.host.now()).await
                }
                outcome => outcome,
            }
        };
        let outcome = tokio::select! {
            biased;
            () = self.demotion(chosen_at, began) => return Err(Failure::Demoted(self.address())),
            outcome = calling => outcome,
        };
        let failure = match outcome {
            Ok((Reply::Refused(Refusal::Closed), _)) => return Err(Failure::Refused(self.address(), Refusal::Closed)),
            Ok((Reply::Refused(refusal), _)) => Failure::Refused(self.address(), refusal),
            Ok(reply) => return Ok(reply),
            Err(CallError::TimedOut(address)) => {
                self.note_timeout(limit);
                Failure::Unanswered(CallError::TimedOut(address))
            }
            Err(error) => Failure::Unanswered(error),
        };
        self.dislike(FAILED_STORE);
        Err(failure)
    }

    async fn demotion(&self, chosen_at: Moment, began: Moment) {
        while !self.is_demoted_since(chosen_at) {
            self.on_demotion.notified().await;
        }
        // A crowd's own requests can keep a store from giving signs of life.
        let grace = SLOT * (self.meta.crowd().patience() - 1);
        if self.host.now() < began + grace {
            self.host.sleep_until(began + grace).await;
        }
        reached("store-call-abandoned");
    }

    /// Allows it longer the next time, so that a cluster in which all are slow still makes progress.
    pub(super) fn note_timeout(&self, limit: Duration) {
        reached("store-call-timed-out");
        self.allow_more_than(limit);
        self.dislike(FAILED_STORE);
    }

    pub(super) fn allow_more_than(&self, limit: Duration) {
        self.longer_limit.set((LONGEST_UNANSWERED.min(2 * limit), self.host.now() + FAILED_STORE));
    }

    /// Prefers others for `time`, because it has failed this process, or another store was much quicker.
    pub(super) fn dislike(&self, time: Duration) {
        if !self.is_disliked() {
            self.demote();
        }
        self.disliked_until.update(|until| until.max(self.host.now() + time));
    }

    /// Notes that it has failed a write, after `waited`. It is tried again soon if that is cheap. Its limit stays
    /// longer only if it cannot be spared.
    pub(super) fn avoid(&self, waited: Duration, can_be_spared: bool) {
        if can_be_spared {
            self.longer_limit.take();
        }
        self.avoided_until.set(self.host.now() + if waited < PING { PING } else { MEMORY });
    }

    /// Takes it for unavailable, because it is a suspect and has held up a write that the other copies have.
    pub(super) fn give_up(&self) -> Failure {
        reached("suspect-store-is-given-up");
        self.avoided_until.set(self.host.now() + MEMORY);
        self.demote();
        Failure::Demoted(self.address())
    }

    fn demote(&self) {
        self.demoted_at.set(self.host.now());
        self.on_demotion.notify_waiters();
        // Bytes that wait for a slow link are dropped. And after a partition heals, TCP may stay silent for minutes.
        self.reconnect(self.address());
    }

    fn address(&self) -> Address {
        self.client.borrow().address().clone()
    }

    fn use_client(self: &Rc<Self>) -> Rc<Client<StoreService>> {
        if self.usage.replace(Usage::Used) == Usage::Closed {
            self.host.spawn(close_when_idle(self.host.clone(), Rc::downgrade(self))).detach();
        }
        self.client.borrow().clone()
    }

    /// Lets go of the connection. The next call makes a new one.
    fn reconnect(&self, address: Address) {
        self.client.replace(Rc::new(Client::new(&self.host, self.meta.realm(), address)));
    }
}

async fn close_when_idle(host: Host, peer: Weak<Peer>) {
    loop {
        host.sleep(IDLE).await;
        let Some(peer) = peer.upgrade() else { return };
        let has_calls = Rc::strong_count(&peer.client.borrow()) > 1;
        if peer.usage.replace(Usage::Idle) == Usage::Idle && !has_calls {
            peer.reconnect(peer.address());
            return peer.usage.set(Usage::Closed);
        }
    }
}
