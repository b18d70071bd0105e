//! A machine's prober: it pings the peers that the judge gives it, carries trial traffic, and tells the judge how long that took.
//!
//! It has a thread and connections of its own, and nothing else to do. So its waits are its machine's, however busy
//! any process is.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::health::ListProbers;
use weir_catalog::sessions::SessionId;
use weir_health::timeouts::{
    ALERT, CYCLE, HARMLESS_WAIT, MEMORY, PING, ROLL_CALL, ROUND, SILENT_MACHINE, TRANSFER, large_ping,
};
use weir_health::{Orders, Peers, Ping, Resource};
use weir_runtime::rpc::{self, CallError, Client, Service};
use weir_runtime::{Address, Durability, Host, Moment};

use crate::{Identity, Meta, Voters};

const TRIAL_FILE: &str = "trial";
static TRIAL_BYTES: [u8; Orders::TRANSFER_BYTES] = [0; Orders::TRANSFER_BYTES];
/// More than Ethernet takes in one packet, so that a link that loses only full packets is found out.
const LARGE_PING_BYTES: usize = 1600;
/// The computing that goes with a piece of trial traffic.
const TRIAL_WORK: Duration = Duration::from_millis(16);
/// How many machines an alert prober pings in a round, besides those that were late.
const ALERT_PINGS: usize = 8;
/// Between a session that has ended and the next.
const REJOINING_PAUSE: Duration = Duration::from_secs(1);

/// Answers each request with its own payload.
pub(crate) struct Echo;

#[derive(Serialize, Deserialize)]
pub(crate) struct Nothing;

/// Names the sender, if it reaches most voters but not their leader. Only others can tell the leader that.
#[derive(Serialize, Deserialize)]
pub(crate) struct Leaderless(Option<SessionId>);

impl Service for Echo {
    const TAG: [u8; 4] = *b"WPR3";
    const LARGEST_MESSAGE: usize = Orders::TRANSFER_BYTES + 1024;
    type Request = Leaderless;
    type Reply = Nothing;
}

/// Runs the prober of the machine of `identity`. Returns only if it cannot listen.
pub async fn probe(host: &Host, identity: Identity) -> io::Error {
    let address = identity.address.clone().expect("a prober has an address");
    let current = Rc::new(RefCell::new(Weak::<Prober>::new()));
    let echo = || {
        let current = current.clone();
        move |Leaderless(sender), payload| {
            sender.zip(current.borrow().upgrade()).inspect(|(sender, prober)| prober.pass_on(*sender));
            ready((Nothing, vec![payload]))
        }
    };
    let keep_probing = async {
        loop {
            let prober = Rc::new(Prober::new(host, Meta::join(host, identity.clone()).await));
            current.replace(Rc::downgrade(&prober));
            tokio::select! {
                biased;
                _ = prober.meta.ended() => host.sleep(REJOINING_PAUSE).await,
                never = prober.keep_pinging() => match never {},
                never = prober.keep_following() => match never {},
                never = prober.keep_calling_the_overdue() => match never {},
                never = prober.keep_transferring() => match never {},
                never = prober.keep_minding_the_leader() => match never {},
            }
        }
    };
    tokio::select! {
        biased;
        error = rpc::serve::<Echo, _, _>(host, identity.realm(), &address, echo) => error,
        never = keep_probing => never,
    }
}

struct Prober {
    host: Host,
    meta: Meta,
    /// In the order in which they are next pinged.
    peers: RefCell<VecDeque<Rc<Peer>>>,
    alert_until: Cell<Moment>,
    /// Until then it has met a delay too recently, or has not run for long enough, to take a late answer for none.
    erratic_until: Cell<Moment>,
    is_suspect: Cell<bool>,
    /// The [digest](Peers::digest) of those two.
    digest: Cell<u64>,
    /// The probers that have lately been peers, the latest first. A leader that hears little lists few of them.
    acquaintances: RefCell<VecDeque<Client<Echo>>>,
}

struct Peer {
    session: SessionId,
    pings: Client<Echo>,
    /// A ping must not wait behind trial traffic.
    transfers: Client<Echo>,
    /// When the ping that is under way was sent.
    pinged_at: Cell<Option<Moment>>,
    /// Whether its last ping was answered, so that the next need not connect first.
    is_connected: Cell<bool>,
    /// Whether that was late. It is then pinged in every round.
    is_late: Cell<bool>,
    /// From then on pings are large, until one is answered.
    large_from: Cell<Moment>,
}

impl Prober {
    fn new(host: &Host, meta: Meta) -> Prober {
        let (alert_until, peers, is_suspect, digest, acquaintances) = Default::default();
        let erratic_until = Cell::new(host.now() + MEMORY);
        Prober { host: host.clone(), meta, alert_until, erratic_until, peers, is_suspect, digest, acquaintances }
    }

    /// Keeps the list of peers up to date.
    async fn keep_following(&self) -> Infallible {
        let (mut orders, mut listed) = (self.meta.orders(), None);
        loop {
            _ = orders.changed().await;
            let Orders { revision, gives_peers, peers, .. } = orders.borrow_and_update().clone();
            if let Some(peers) = peers {
                self.adopt(peers);
                listed = None;
            } else if !gives_peers && listed < Some(revision) {
                let (revision, mut probers) = self.meta.query(ListProbers).await;
                let is_suspect = probers.remove(&self.meta.session()).is_none();
                self.adopt(Peers { digest: 0, is_suspect, probers });
                listed = Some(revision);
            }
        }
    }

    fn adopt(&self, Peers { digest, is_suspect, mut probers }: Peers) {
        self.digest.set(digest);
        self.is_suspect.set(is_suspect);
        let client = |address: &Address| Client::new(&self.host, self.meta.realm(), address.clone());
        let (mut peers, mut acquaintances) = (self.peers.borrow_mut(), self.acquaintances.borrow_mut());
        for address in probers.values() {
            let known = acquaintances.iter().position(|it| it.address() == address);
            let known = known.and_then(|place| acquaintances.remove(place));
            acquaintances.push_front(known.unwrap_or_else(|| client(address)));
        }
        acquaintances.truncate(Peers::MOST_FOR_ALL_PAIRS);
        peers.retain(|peer| probers.remove(&peer.session).is_some());
        let mut new = Vec::from_iter(probers);
        // Not all probers ping the same machine at once.
        let first = self.host.random() as usize % new.len().max(1);
        new.rotate_left(first);
        // They come first, since one may be at the other end of a link that is in doubt.
        for (session, address) in new {
            let (pings, transfers) = (client(&address), client(&address));
            let (pinged_at, is_connected, is_late, large_from) = Default::default();
            peers.push_front(Rc::new(Peer { session, pings, transfers, pinged_at, is_connected, is_late, large_from }));
        }
    }

    async fn keep_minding_the_leader(&self) -> Infallible {
        // A call that times out closes its connection, which the session's own calls may have just needed more time on.
        let voters = Voters::of(&self.host, self.meta.identity());
        loop {
            self.host.tick(SILENT_MACHINE / 2).await;
            voters.learn(&self.meta.voters().membership());
            let is_unheard = || self.host.now() - self.meta.last_contact() > SILENT_MACHINE;
            let statuses = if is_unheard() { voters.status(PING).await } else { Vec::new() };
            let followers = statuses.iter().flatten().filter(|status| !status.is_leader).count();
            let has_leader = statuses.iter().flatten().any(|status| status.is_leader);
            if is_unheard() && !has_leader && 2 * followers > statuses.len() {
                let news = Leaderless(Some(self.meta.session()));
                self.acquaintances.borrow().iter().for_each(|prober| prober.tell(&news, Vec::new()));
            }
        }
    }

    fn pass_on(&self, leaderless: SessionId) {
        let known = &mut self.meta.vitals().report.borrow_mut().leaderless;
        if !known.contains(&leaderless) {
            known.push(leaderless);
        }
    }

    async fn keep_pinging(self: &Rc<Self>) -> Infallible {
        loop {
            self.meta.vitals().report.borrow_mut().peers = Some(self.digest.get());
            self.meta.beat_now();
            self.begin_round();
            self.sleep(ROUND).await;
            for peer in self.peers.borrow().iter() {
                peer.pinged_at.get().inspect(|pinged_at| self.note(peer, self.host.now() - *pinged_at));
            }
        }
    }

    /// Tells the judge which of the peers that it misses do not answer here either.
    async fn keep_calling_the_overdue(self: &Rc<Self>) -> Infallible {
        let mut orders = self.meta.orders();
        loop {
            _ = orders.changed().await;
            let Orders { overdue, late_after, .. } = orders.borrow_and_update().clone();
            let peers = Vec::from_iter(self.peers.borrow().iter().filter(|it| overdue.contains(&it.session)).cloned());
            if peers.is_empty() || self.host.now() < self.erratic_until.get() {
                continue;
            }
            peers.iter().for_each(|peer| self.begin_ping(peer));
            let asked_at = self.host.now();
            self.sleep(ROLL_CALL.max(late_after)).await;
            let is_unanswered = |peer: &&Rc<Peer>| peer.pinged_at.get().is_some_and(|at| at <= asked_at);
            let unanswered = Vec::from_iter(peers.iter().filter(is_unanswered).map(|peer| peer.session));
            if !unanswered.is_empty() && self.host.now() >= self.erratic_until.get() {
                self.meta.vitals().report.borrow_mut().unanswered = unanswered;
                self.meta.beat_now();
            }
        }
    }

    async fn sleep(&self, time: Duration) {
        let stall = self.host.sleep_watchfully(time).await;
        self.meta.vitals().note_stall(stall);
        self.note_delay(stall);
    }

    fn note_delay(&self, waited: Duration) {
        if waited > HARMLESS_WAIT {
            self.erratic_until.set(self.host.now() + MEMORY);
        }
    }

    /// Pings few machines while all is well, and many once any answer is late.
    fn begin_round(self: &Rc<Self>) {
        let (now, mut peers) = (self.host.now(), self.peers.borrow_mut());
        let is_alert = self.is_suspect.get() || self.meta.orders().borrow().is_alert || now < self.alert_until.get();
        let calm_pings = peers.len().div_ceil(CYCLE.div_duration_f64(ROUND) as usize);
        let count = calm_pings.max(if is_alert { ALERT_PINGS } else { 0 }).min(peers.len());
        for (place, peer) in peers.iter().enumerate() {
            (place < count || peer.is_late.get()).then(|| self.begin_ping(peer));
        }
        peers.rotate_left(count);
    }

    fn begin_ping(self: &Rc<Self>, peer: &Rc<Peer>) {
        if peer.pinged_at.get().is_none() {
            peer.pinged_at.set(Some(self.host.now()));
            self.host.spawn(self.clone().ping(peer.clone())).detach();
        }
    }

    async fn ping(self: Rc<Self>, peer: Rc<Peer>) {
        let is_large = self.host.now() >= peer.large_from.get();
        let payload = Vec::from_iter(is_large.then(|| Bytes::from_static(&TRIAL_BYTES[..LARGE_PING_BYTES])));
        let outcome = peer.pings.call(&Leaderless(None), payload, PING).await;
        if is_large && outcome.is_ok() {
            peer.large_from.set(self.host.now() + large_ping(self.peers.borrow().len(), self.is_suspect.get()));
        }
        // A prober that refuses is restarting, which says nothing of its machine's speed.
        if let (Some(pinged_at), Ok(_) | Err(CallError::TimedOut(_))) = (peer.pinged_at.take(), &outcome) {
            self.note(&peer, self.host.now() - pinged_at);
            outcome.is_ok().then(|| self.note_delay(self.host.now() - pinged_at));
        }
        peer.is_connected.set(outcome.is_ok());
    }

    fn note(&self, peer: &Peer, waited: Duration) {
        // Connecting takes two more round trips, or three with TLS.
        let waited = if peer.is_connected.get() { waited } else { waited / 2 };
        peer.is_late.set(waited > self.meta.orders().borrow().late_after);
        if peer.is_late.get() {
            self.alert_until.set(self.host.now() + ALERT);
        }
        let pings = &mut self.meta.vitals().report.borrow_mut().pings;
        match pings.iter_mut().find(|ping| ping.to == peer.session) {
            Some(ping) => ping.waited = ping.waited.max(waited),
            None => pings.push(Ping { to: peer.session, waited }),
        }
    }

    async fn keep_transferring(&self) -> Infallible {
        let mut orders = self.meta.orders();
        loop {
            _ = orders.changed().await;
            let Some(resource) = orders.borrow_and_update().transfer else { continue };
            let took = self.transfer(resource).await;
            self.meta.vitals().report.borrow_mut().transfer = took.map(|(took, stall)| (resource, took, stall));
        }
    }

    /// Gives its time, and its wait for the processor. It works up to the whole size, so as not to choke what is narrow.
    async fn transfer(&self, resource: Resource) -> Option<(Duration, Duration)> {
        let prompt = Vec::from_iter(self.peers.borrow().iter().filter(|peer| !peer.is_late.get()).cloned());
        let peer = prompt.get(self.host.random() as usize % prompt.len().max(1));
        if resource != Resource::Disk {
            peer?.transfers.call(&Leaderless(None), Vec::new(), PING).await.ok()?;
        }
        for parts in [16, 4, 1] {
            let (began, bytes) =
                (self.host.now(), Bytes::from_static(&TRIAL_BYTES[..Orders::TRANSFER_BYTES / parts as usize]));
            let (took, stall) = if resource == Resource::Disk {
                self.write(bytes).await.ok()?;
                (self.host.now() - began, Duration::ZERO)
            } else {
                let outcome = peer?.transfers.call(&Leaderless(None), vec![bytes], TRANSFER).await;
                (!matches!(outcome, Err(CallError::Disconnected(_)))).then_some(())?;
                // A machine with a small quota of processor time is prompt for as long as it is idle.
                (self.host.now() - began, self.host.wait_for_processor(TRIAL_WORK / parts).await)
            };
            if parts == 1 || took.max(stall) > HARMLESS_WAIT / 2 {
                return Some((took.max(stall) * parts, stall * parts));
            }
        }
        None
    }

    async fn write(&self, bytes: Bytes) -> io::Result<()> {
        let disk = self.host.disk();
        let outcome = async { disk.create(TRIAL_FILE).await?.append(vec![bytes], Durability::Synced).await }.await;
        disk.remove(TRIAL_FILE).await.and(outcome)
    }
}
