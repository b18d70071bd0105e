//! Talking to one store, and noticing when it has stopped answering.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use weir_meta::Crowd;
use weir_runtime::faults::reached;
use weir_runtime::rpc::{Client, Realm};
use weir_runtime::{Address, Host, Moment};

use crate::protocol::{Refusal, Reply, Request, StoreService};

/// Silence is counted in ticks, not read from the clock, so that a pause of this process is not blamed on a store.
pub(super) const TICK: Duration = Duration::from_millis(250);
/// How long a store may answer nothing at all, not even a ping.
const SILENT_TICKS: u32 = 4;
/// All workers write at one moment, and a ping waits behind their bytes. So a crowd allows up to this many times more.
const MOST_CROWDING: u32 = 4;
/// How long a store that answers pings may take over one request, as when its disk is stuck.
const STALLED: Duration = Duration::from_secs(4);
/// The seconds between probes of a suspect. After the last it is forgiven, and the catalog's word on it stands.
const PROBE_PAUSES: [u64; 8] = [1, 1, 2, 4, 8, 15, 15, 15];
/// How long others are preferred to a store that failed. One probe says little of its disk.
const DISLIKED_FOR: Duration = Duration::from_secs(60);
/// A copy lags if it takes this much longer over a write than the others, and twice as long.
pub(super) const LAG: Duration = Duration::from_millis(150);
/// The same, for a writer that is in a hurry.
pub(super) const HURRIED_LAG: Duration = Duration::from_millis(30);
/// By how many its lagging writes must lately outnumber its prompt ones for a store to be disliked.
const MOST_LAGS: u32 = 3;
/// How many reads may be under way at one store. Each has a reply of up to a mebibyte.
const MOST_READS: usize = 32;
/// A connection is closed after one to two times this without use. Extents lie anywhere, so a process would otherwise
/// end up connected to every store. It is several epochs, so that one which is written to in each stays open.
const IDLE: Duration = Duration::from_secs(30);

/// A multiple of the time limits. It grows with each failure, so that a slow cluster still makes progress.
#[derive(Clone, Copy, Debug)]
pub(super) struct Patience(u32);

impl Patience {
    pub(super) const LEAST: Patience = Patience(1);

    pub(super) fn more(self) -> Patience {
        // The longest wait must leave time to commit within a minute of a fault.
        Patience((self.0 * 2).min(8))
    }

    pub(super) fn less(self) -> Patience {
        Patience(self.0.div_ceil(2))
    }
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error("the store at {0} cannot be reached")]
    Disconnected(Address),
    #[error("the store at {0} did not answer in time")]
    Slow(Address),
    #[error("the store at {0} refused, because {1}")]
    Refused(Address, Refusal),
}

pub(super) struct Peer {
    host: Host,
    realm: Realm,
    crowding: u32,
    client: RefCell<Rc<Client<StoreService>>>,
    usage: Cell<Usage>,
    replies: Cell<u64>,
    is_suspect: Cell<bool>,
    zone: Rc<Zone>,
    lags: Cell<u32>,
    disliked_until: Cell<Moment>,
    pub(super) reads: Semaphore,
}

/// What the stores of one zone share. Whoever has lost one of them may have lost all.
#[derive(Default)]
pub(super) struct Zone {
    suspects: Cell<usize>,
}

/// How likely a call is to go unanswered, least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Suspicion {
    None,
    OfItsZone,
    OfItself,
}

/// Of the connection, since [`close_when_idle`] last looked.
#[derive(Clone, Copy, PartialEq)]
enum Usage {
    Closed,
    Idle,
    Used,
}

impl Peer {
    pub(super) fn new(host: &Host, realm: Realm, crowd: Crowd, address: Address, zone: Rc<Zone>) -> Peer {
        Peer {
            host: host.clone(),
            realm,
            crowding: crowd.patience().min(MOST_CROWDING),
            client: RefCell::new(Rc::new(Client::new(host, realm, address))),
            usage: Cell::new(Usage::Closed),
            replies: Cell::new(0),
            is_suspect: Cell::new(false),
            zone,
            lags: Cell::new(0),
            disliked_until: Cell::default(),
            reads: Semaphore::new(MOST_READS),
        }
    }

    /// Follows a store to the address that the catalog now gives for it.
    pub(super) fn move_to(&self, address: Address) {
        if *self.client.borrow().address() != address {
            self.reconnect(address);
        }
    }

    /// Whether it has failed this process within the last minute.
    pub(super) fn is_disliked(&self, now: Moment) -> bool {
        now < self.disliked_until.get()
    }

    /// For how much longer. Of stores that have all failed, the one that did so longest ago is the best bet.
    pub(super) fn dislike(&self, now: Moment) -> Duration {
        self.disliked_until.get() - now
    }

    /// Whether it has failed this process, and answered no probe since.
    pub(super) fn is_suspect(&self) -> bool {
        self.is_suspect.get()
    }

    pub(super) fn suspicion(&self) -> Suspicion {
        match self.zone.suspects.get() {
            0 => Suspicion::None,
            _ if self.is_suspect() => Suspicion::OfItself,
            _ => Suspicion::OfItsZone,
        }
    }

    /// Waits for a reply for as long as the store shows signs of life. A store that fails becomes a suspect.
    pub(super) async fn call(
        self: &Rc<Self>,
        request: Request,
        payload: Vec<Bytes>,
        patience: Patience,
    ) -> Result<(Reply, Bytes), Failure> {
        let client = self.use_client();
        let started = self.host.now();
        // Patience is for a store that had to be used although it is slow. Any other is better left at once.
        let patience = if self.is_disliked(started) { patience } else { Patience::LEAST };
        let patience = Patience(patience.0.max(self.crowding));
        let outcome = tokio::select! {
            biased;
            outcome = client.call(&request, payload, STALLED * patience.0) => outcome.ok(),
            () = self.fall_silent(&client, patience) => None,
        };
        self.replies.set(self.replies.get() + u64::from(outcome.is_some()));
        let address = || client.address().clone();
        let failure = match outcome {
            Some((Reply::Refused(Refusal::Closed), _)) => return Err(Failure::Refused(address(), Refusal::Closed)),
            Some((Reply::Refused(refusal), _)) => Failure::Refused(address(), refusal),
            Some(reply) => return Ok(reply),
            None if self.host.now() - started < TICK => Failure::Disconnected(address()),
            None => Failure::Slow(address()),
        };
        self.suspect();
        Err(failure)
    }

    /// Returns once the store has answered nothing for too long. It costs no messages while replies are prompt.
    async fn fall_silent(&self, client: &Rc<Client<StoreService>>, patience: Patience) {
        let mut quiet_ticks = 0;
        let mut ping = None;
        while quiet_ticks < SILENT_TICKS * patience.0 {
            let replies_before = self.replies.get();
            let mut tick = self.host.sleep(TICK);
            if quiet_ticks > 0 {
                let pong =
                    ping.get_or_insert_with(|| Box::pin(client.call(&Request::Ping, Vec::new(), STALLED * patience.0)));
                tokio::select! {
                    biased;
                    outcome = pong => {
                        self.replies.set(self.replies.get() + u64::from(outcome.is_ok()));
                        ping = None;
                    }
                    () = &mut tick => tick = Box::pin(async {}),
                }
            }
            tick.await;
            quiet_ticks = if self.replies.get() == replies_before { quiet_ticks + 1 } else { 0 };
        }
        reached("store-fell-silent");
        // After a partition heals, TCP may stay silent for minutes. A new connection does not.
        if Rc::ptr_eq(client, &self.client.borrow()) {
            self.reconnect(client.address().clone());
        }
    }

    fn use_client(self: &Rc<Self>) -> Rc<Client<StoreService>> {
        if self.usage.replace(Usage::Used) == Usage::Closed {
            self.host.spawn(close_when_idle(self.host.clone(), Rc::downgrade(self))).detach();
        }
        self.client.borrow().clone()
    }

    /// Lets go of the connection. The next call makes a new one.
    fn reconnect(&self, address: Address) {
        self.client.replace(Rc::new(Client::new(&self.host, self.realm, address)));
    }

    fn leave_behind(self: &Rc<Self>) -> Failure {
        reached("store-left-behind");
        self.suspect();
        Failure::Slow(self.client.borrow().address().clone())
    }

    /// Notes whether it lagged behind the other copies of a write, and says whether that has newly made it disliked.
    /// One that was disliked already got its copy because there was no better.
    fn note_lag(&self, has_lagged: bool) -> bool {
        let now = self.host.now();
        self.lags.update(|lags| if has_lagged { MOST_LAGS.min(lags + 1) } else { lags.saturating_sub(1) });
        self.lags.get() == MOST_LAGS && self.disliked_until.replace(now + DISLIKED_FOR) <= now
    }

    fn suspect(self: &Rc<Self>) {
        self.disliked_until.set(self.host.now() + DISLIKED_FOR);
        if !self.is_suspect.replace(true) {
            self.zone.suspects.update(|count| count + 1);
            self.host.spawn(probe(self.host.clone(), Rc::downgrade(self))).detach();
        }
    }
}

/// Makes all `calls` at once. When the others have shown how long that takes, the last store gets no patience,
/// unless it is one of only two and is known to be slow: then there was no better.
///
/// Says whether to move on all the same: a store that is slow, but not stuck, would set the pace of every write.
pub(super) async fn call_all(
    calls: Vec<(&Rc<Peer>, Request, Vec<Bytes>)>,
    patience: Patience,
    lag: Duration,
) -> Result<bool, Failure> {
    let mut waiting: Vec<&Rc<Peer>> = calls.iter().map(|(peer, ..)| *peer).collect();
    let Some(host) = waiting.first().map(|peer| &peer.host) else { return Ok(false) };
    let (started, count) = (host.now(), calls.len());
    let call =
        |(peer, request, payload)| async move { Peer::call(peer, request, payload, patience).await.map(|_| peer) };
    let mut replies: FuturesUnordered<_> = calls.into_iter().map(call).collect();
    let mut has_laggard = false;
    loop {
        let others_took = host.now() - started;
        let reply = match waiting[..] {
            [last] if count > 2 || count == 2 && !last.is_suspect() => {
                let limit = STALLED * last.crowding.div_ceil(2) + others_took / 4;
                host.timeout(limit, replies.next()).await.map_err(|_| last.leave_behind())?
            }
            _ => replies.next().await,
        };
        let Some(done) = reply.transpose()? else { return Ok(has_laggard) };
        waiting.retain(|peer| !Rc::ptr_eq(peer, done));
        let is_last = waiting.is_empty() && count > 2;
        has_laggard = done.note_lag(is_last && host.now() - started > others_took + others_took.max(lag));
    }
}

async fn close_when_idle(host: Host, peer: Weak<Peer>) {
    loop {
        host.sleep(IDLE).await;
        let Some(peer) = peer.upgrade() else { return };
        let has_calls = Rc::strong_count(&peer.client.borrow()) > 1;
        if peer.usage.replace(Usage::Idle) == Usage::Idle && !has_calls {
            let address = peer.client.borrow().address().clone();
            peer.reconnect(address);
            return peer.usage.set(Usage::Closed);
        }
    }
}

/// Clears a suspect once it answers, so that no real request has to find out.
async fn probe(host: Host, peer: Weak<Peer>) {
    for seconds in PROBE_PAUSES {
        host.sleep(Duration::from_secs(seconds)).await;
        let Some(client) = peer.upgrade().map(|peer| peer.use_client()) else { return };
        if let Ok((Reply::Done, _)) = client.call(&Request::Probe, Vec::new(), STALLED).await {
            break;
        }
    }
    if let Some(peer) = peer.upgrade() {
        peer.is_suspect.set(false);
        peer.zone.suspects.update(|count| count - 1);
    }
}
