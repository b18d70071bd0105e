use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream::FuturesUnordered};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, Notify};
use weir_catalog::changes::{Outcome, Rewound};
use weir_catalog::jobs::{JobId, NoSuchJob};
use weir_catalog::plan::{Change, Membership, MembershipVersion, Plan, RemoveVoter};
use weir_catalog::sessions::{ClusterId, SessionId};
use weir_catalog::timelines::Position;
use weir_catalog::{InJob, Query};
use weir_runtime::faults::planted;
use weir_runtime::rpc::{Client, Realm};
use weir_runtime::version::ClusterVersion;
use weir_runtime::{Address, Backoff, Host, Moment};

use crate::protocol::{Answer, Ask, Caller, LONGEST_WATCH, MetaService, Reply, Request, digest, encode};
use crate::{Crowd, Identity, VoterStatus};

/// After a request has waited this long, the other voters are asked whether one of them has taken over.
const SUSPICION: Duration = Duration::from_millis(400);
/// This often, watches without a session make sure that they are asking the leader.
const QUIET_WATCH: Duration = Duration::from_secs(10);
/// Witnesses that take longer than this hold up all work.
const SLOW_WITNESSES: Duration = Duration::from_secs(2);
const SEARCH_PAUSE: Duration = Duration::from_millis(100);
const SEARCH_LIMIT: Duration = Duration::from_secs(2);
/// A request may take so many times as long as the last ones did. A beat is one round trip, and a command several.
const ROUND_TRIPS: u32 = 6;
const LONGEST_ALLOWANCE: Duration = Duration::from_secs(10);

/// Reaches a cluster's voters without a session, and so without changing anything.
pub struct Voters {
    host: Host,
    realm: Realm,
    /// The addresses that it began with.
    given: Vec<Address>,
    clients: Vec<RefCell<Rc<Client<MetaService>>>>,
    membership: RefCell<Arc<Membership>>,
    /// The slot to try next.
    guess: Cell<usize>,
    /// The slot that last answered as the leader, or said that it was.
    leader: Cell<usize>,
    /// Also tells of a new membership.
    leader_moved: Notify,
    /// Held by the one request that searches on behalf of all.
    searching: Mutex<()>,
    /// When a watch without a session last made sure of the leader, on behalf of all.
    checked_at: Cell<Moment>,
    /// How long the leader's last two answers took, watches aside.
    answer_times: Cell<[Duration; 2]>,
    pub(crate) seen: Cell<Position>,
    /// The highest that a leader has told of.
    pub(crate) version: Cell<ClusterVersion>,
    pub(crate) crowd: Cell<Crowd>,
    /// When a request was last found waiting for [slow witnesses](SLOW_WITNESSES).
    pub(crate) held_up_at: Cell<Option<Moment>>,
}

impl Voters {
    /// The voters of the first deployment of `cluster`, which listen on `addresses`.
    pub fn new(host: &Host, cluster: ClusterId, addresses: &[Address]) -> Voters {
        Voters::of(host, &Identity::tool(cluster, addresses.into()))
    }

    /// The voters as `identity` knows them. If some have moved, any of the others tells it so.
    pub fn of(host: &Host, identity: &Identity) -> Voters {
        let (realm, addresses) = (identity.realm(), &identity.voters[..]);
        assert!(!addresses.is_empty(), "a cluster has at least one voter");
        let client = |address: &Address| RefCell::new(Rc::new(Client::new(host, realm, address.clone())));
        Voters {
            host: host.clone(),
            realm,
            given: addresses.into(),
            clients: addresses.iter().map(client).collect(),
            membership: RefCell::new(Arc::new(identity.membership.clone())),
            guess: Cell::new(0),
            leader: Cell::new(0),
            leader_moved: Notify::new(),
            searching: Mutex::new(()),
            checked_at: Cell::new(host.now()),
            answer_times: Cell::default(),
            seen: Cell::default(),
            version: Cell::default(),
            crowd: Cell::new(Crowd::NONE),
            held_up_at: Cell::new(None),
        }
    }

    /// The newest membership that it has heard of.
    pub fn membership(&self) -> Arc<Membership> {
        self.membership.borrow().clone()
    }

    /// Where it takes the voters to be by now, in the order of their slots.
    pub fn addresses(&self) -> Vec<Address> {
        self.clients.iter().map(|client| client.borrow().address().clone()).collect()
    }

    /// Follows the votes that have moved, if `newer` is news.
    pub fn learn(&self, newer: &Membership) {
        if newer.version <= self.membership.borrow().version {
            return;
        }
        let older = self.membership.replace(Arc::new(newer.clone()));
        for slot in (0..self.clients.len()).filter(|&slot| newer.tenure(slot) != older.tenure(slot)) {
            let member = newer.members.get(slot).filter(|_| !planted("nobody-follows-a-vote"));
            let address = member.map_or(&self.given[slot], |member| &member.address);
            self.clients[slot].replace(Rc::new(self.connect(address)));
        }
        self.leader_moved.notify_waiters();
    }

    /// Prefers `addresses` to those in its newest membership, which are only as new as the last move.
    pub fn prefer(&self, addresses: &[Address]) {
        for (client, address) in self.clients.iter().zip(addresses) {
            if client.borrow().address() != address {
                client.replace(Rc::new(self.connect(address)));
            }
        }
    }

    /// Waits until it has heard of a later membership than `known`. It asks nobody for one.
    pub async fn membership_after(&self, known: MembershipVersion) -> Arc<Membership> {
        while self.membership().version <= known {
            self.leader_moved.notified().await;
        }
        self.membership()
    }

    /// The change that removes `machine`. If that has a vote, this asks the voters how they are.
    ///
    /// `addresses` say where the voter of each machine in `plan` listens, or would.
    pub async fn removal_of(&self, machine: String, plan: &Plan, addresses: BTreeMap<String, Address>) -> Change {
        let Some(address) = addresses.get(&machine).filter(|_| plan.needs_voter_of(&machine)) else {
            return Change::Remove(machine);
        };
        self.learn(&plan.membership);
        let (leaving, seen_under) = (self.connect(address), self.membership().version);
        let (answer, statuses) =
            futures::join!(leaving.call(&Request::Status, Vec::new(), SEARCH_LIMIT), self.status(SEARCH_LIMIT));
        let ready = (0..statuses.len()).filter(|&slot| statuses[slot].is_some_and(|it| !it.is_catching_up)).collect();
        Change::RemoveVoter(RemoveVoter { machine, is_silent: answer.is_err(), ready, seen_under, addresses })
    }

    pub(crate) fn connect(&self, address: &Address) -> Client<MetaService> {
        Client::new(&self.host, self.realm, address.clone())
    }

    pub(crate) fn client(&self, slot: usize) -> Rc<Client<MetaService>> {
        self.clients[slot].borrow().clone()
    }

    pub(crate) async fn call(
        &self,
        slot: usize,
        request: &Request,
        payload: Vec<Bytes>,
        limit: Duration,
    ) -> Option<Answer> {
        let (answer, _) = self.client(slot).call(request, payload, limit).await.ok()?;
        answer.membership.iter().for_each(|membership| self.learn(membership));
        Some(answer)
    }

    pub(crate) fn among(self, crowd: Crowd) -> Voters {
        Voters { crowd: Cell::new(crowd), ..self }
    }

    /// Each voter's status, in the order of their slots. `None` is a voter that did not answer within `limit`.
    pub async fn status(&self, limit: Duration) -> Vec<Option<VoterStatus>> {
        loop {
            let asking = futures::future::join_all((0..self.clients.len()).map(|slot| self.status_of(slot, limit)));
            let (known, statuses) = (self.membership().version, asking.await);
            if self.membership().version == known || !self.membership().has_moves() {
                return statuses;
            }
        }
    }

    /// What each voter's clock says, in milliseconds since 1970, as soon as it answers. `None` for one that takes over `limit`.
    pub(crate) fn clocks(&self, limit: Duration) -> impl Stream<Item = Option<i64>> + Unpin {
        FuturesUnordered::from_iter((0..self.clients.len()).map(move |slot| async move {
            let Reply::Clock(now_ms) = self.call(slot, &Request::Clock, Vec::new(), limit).await?.reply else {
                return None;
            };
            Some(now_ms)
        }))
    }

    /// Like [`Meta::query`](crate::Meta::query).
    pub async fn query<Q: Query>(&self, query: Q) -> Result<Q::Reply, Rewound> {
        self.query_in(JobId::FIRST, query).await.map(|answer| answer.expect("the first job is never removed"))
    }

    /// The same for any job.
    pub async fn query_in<Q: Query>(&self, job: JobId, query: Q) -> Result<Result<Q::Reply, NoSuchJob>, Rewound> {
        match self.ask(None, Ask::Query, encode(&InJob(job, query.into()))).await {
            Outcome::Halted(rewound) => Err(rewound),
            Outcome::NoSuchJob(missing) => Ok(Err(missing)),
            outcome => Ok(Ok(decode(outcome))),
        }
    }

    /// Like [`Meta::watch`](crate::Meta::watch). With no beats to tell it, it may take ten seconds to notice that the
    /// leader has fallen silent.
    pub async fn watch<Q: Query>(&self, query: Q, unlike: &Q::Reply) -> Result<Q::Reply, Rewound> {
        self.watch_in(JobId::FIRST, query, unlike).await.map(|answer| answer.expect("the first job is never removed"))
    }

    /// The same for any job.
    pub async fn watch_in<Q: Query>(
        &self,
        job: JobId,
        query: Q,
        unlike: &Q::Reply,
    ) -> Result<Result<Q::Reply, NoSuchJob>, Rewound> {
        let (mut known, query) = (Known::new(unlike), encode(&InJob(job, query.into())));
        loop {
            let outcome = tokio::select! {
                biased;
                outcome = self.ask(None, known.ask(), query.clone()) => outcome,
                rewound = self.keep_checking_leader(&query) => Outcome::Halted(rewound),
            };
            match outcome {
                Outcome::Halted(rewound) => return Err(rewound),
                Outcome::NoSuchJob(missing) => return Ok(Err(missing)),
                Outcome::Done => self.host.sleep(weir_consensus::TICK).await,
                outcome => {
                    if let Some(news) = known.news_in(outcome) {
                        return Ok(Ok(news));
                    }
                }
            }
        }
    }

    /// A watch would wait most of a minute for each silent voter. A query finds the leader at once, and all watches follow.
    async fn keep_checking_leader(&self, query: &Bytes) -> Rewound {
        loop {
            let last = self.checked_at.get();
            self.host.sleep_until(last + QUIET_WATCH).await;
            if self.checked_at.get() == last {
                self.checked_at.set(self.host.now());
                if let Outcome::Halted(rewound) = self.ask(None, Ask::Query, query.clone()).await {
                    return rewound;
                }
            }
        }
    }

    /// Gives a sign of life for `session`, from a second thread of its process while the first is busy.
    ///
    /// Keep this handle afterwards: the leader takes the closing of the connection for the process's end.
    pub async fn beat_for(&self, session: SessionId) {
        self.ask(Some(session), Ask::Beat, Bytes::new()).await;
    }

    /// Forgets the changes that it was told of, once the operator has given those up.
    pub fn forget_history(&self) {
        self.seen.take();
    }

    /// The slot that last answered as the leader.
    pub fn leader(&self) -> usize {
        self.leader.get()
    }

    /// Takes another process's word for who leads, to save a search. If it is wrong, that costs one.
    pub fn follow(&self, slot: usize) {
        if slot < self.clients.len() {
            self.note_leader(slot);
        }
    }

    /// Asks until a leader answers.
    pub(crate) async fn ask(&self, session: Option<SessionId>, ask: Ask, payload: Bytes) -> Outcome {
        tokio::select! {
            biased;
            outcome = self.ask_in_turn(session, ask, payload) => outcome,
            // A watch is slow by design. It follows when its session's beats find a new leader.
            never = self.keep_searching(), if !ask.is_slow() => match never {},
        }
    }

    async fn ask_in_turn(&self, session: Option<SessionId>, ask: Ask, payload: Bytes) -> Outcome {
        let stretched = |milliseconds| self.crowd.get().stretch(Duration::from_millis(milliseconds));
        let mut pauses = Backoff::new(stretched(2), stretched(200));
        // A leader with a slow disk must be given time, or retries would only add to its work.
        // A lone voter gets much more, since it stays the leader however slow its disk is.
        let most_patience = if self.clients.len() == 1 { 20_000 } else { 3000 };
        let mut patience = Backoff::new(stretched(1000), stretched(most_patience));
        let mut limit = patience.next_pause();
        let held = if ask.is_slow() { 2 * LONGEST_WATCH } else { Duration::ZERO };
        let began = self.host.now();
        loop {
            let (slot, started) = (self.guess.get(), self.host.now());
            limit = limit.max(self.allowance());
            let reply = tokio::select! {
                biased;
                reply = self.ask_once(slot, session, ask, payload.clone(), held + limit) => reply,
                () = self.leader_found_elsewhere(slot) => continue,
            };
            let hint = match reply {
                Some(Reply::Outcome(position, outcome)) => {
                    // A store's bookmark must stay in the history that was lost.
                    if !matches!(outcome, Outcome::Halted(_)) {
                        self.seen.set(self.seen.get().max(position));
                    }
                    if !ask.is_slow() {
                        self.answer_times.update(|[_, last]| [last, self.host.now() - started]);
                    }
                    self.note_leader(slot);
                    return outcome;
                }
                Some(Reply::Retry(hint)) => hint.filter(|&hint| hint < self.clients.len()),
                _ => None,
            };
            // If our list has the voters in the wrong order, hints go round in a circle. The search tries all others.
            let is_circular = hint == Some(slot) && started - began > SEARCH_LIMIT;
            let hint = if is_circular { Some(self.leader.get()) } else { hint };
            if self.guess.get() == slot {
                self.guess.set(hint.unwrap_or((slot + 1) % self.clients.len()));
            }
            if self.host.now() - started >= limit {
                limit = patience.next_pause();
            }
            let _ = self.host.timeout(pauses.next_pause(), self.leader_moved.notified()).await;
        }
    }

    /// Asks the voter in `slot`, and stays with it for as long as it says that it waits for witnesses.
    async fn ask_once(
        &self,
        slot: usize,
        session: Option<SessionId>,
        ask: Ask,
        payload: Bytes,
        limit: Duration,
    ) -> Option<Reply> {
        let call = async |ask, payload, seen, limit| {
            let caller =
                Caller { session, seen, knows_several: self.clients.len() > 1, membership: self.membership().version };
            let Answer { version, reply, .. } = self.call(slot, &Request::Leader(caller, ask), payload, limit).await?;
            self.version.update(|known| known.max(version));
            Some(reply)
        };
        let reply = call(ask, vec![payload], self.seen.get(), limit).await?;
        let Reply::Unwitnessed(position, outcome, index) = reply else { return Some(reply) };
        let began = self.host.now();
        loop {
            // The leader holds this one for part of that time.
            match call(Ask::Witnessed { index }, Vec::new(), self.seen.get().max(position), 2 * limit).await? {
                Reply::Unwitnessed(..) if self.host.now() - began >= SLOW_WITNESSES => {
                    self.held_up_at.set(Some(self.host.now()));
                }
                Reply::Unwitnessed(..) => {}
                Reply::Outcome(_, Outcome::Done) => return Some(Reply::Outcome(position, outcome)),
                reply => return Some(reply),
            }
        }
    }

    /// The least time that a request is given. One that runs out of time ends all others on its connection, so on slow
    /// links each must not find out anew how long an answer takes. A single late answer says nothing.
    fn allowance(&self) -> Duration {
        let [earlier, last] = self.answer_times.get();
        (earlier.min(last) * ROUND_TRIPS).min(LONGEST_ALLOWANCE)
    }

    /// Asks all the other voters at once, so that silent ones cost no time. A new leader counts on this: it gives
    /// sessions only a second to find it.
    async fn keep_searching(&self) -> Infallible {
        loop {
            self.host.sleep(self.crowd.get().stretch(SUSPICION)).await;
            let _turn = self.searching.lock().await;
            let former = self.leader.get();
            let others = (0..self.clients.len()).filter(|&slot| slot != former);
            let mut claims: FuturesUnordered<_> = others.map(|slot| self.until_leading(slot)).collect();
            tokio::select! {
                biased;
                () = self.leader_found_elsewhere(former) => {}
                Some(slot) = claims.next() => self.note_leader(slot),
            }
        }
    }

    async fn until_leading(&self, slot: usize) -> usize {
        // A far voter takes longer to connect to. But a cut that heals must soon be noticed.
        let mut limits = [SEARCH_LIMIT, SEARCH_LIMIT, 3 * SEARCH_LIMIT];
        loop {
            match self.status_of(slot, limits[0]).await {
                Some(status) if status.is_leader => return slot,
                Some(_) => limits.sort(),
                None => limits.rotate_left(1),
            }
            self.host.sleep(self.crowd.get().stretch(SEARCH_PAUSE)).await;
        }
    }

    fn note_leader(&self, slot: usize) {
        self.guess.set(slot);
        if self.leader.replace(slot) != slot {
            self.leader_moved.notify_waiters();
        }
    }

    async fn leader_found_elsewhere(&self, slot: usize) {
        let tenure = self.membership().tenure(slot);
        loop {
            self.leader_moved.notified().await;
            if self.leader.get() != slot || self.membership().tenure(slot) != tenure {
                return;
            }
        }
    }

    async fn status_of(&self, slot: usize, limit: Duration) -> Option<VoterStatus> {
        match self.call(slot, &Request::Status, Vec::new(), limit).await?.reply {
            Reply::Status(status) if !status.is_alone || self.clients.len() == 1 => Some(status),
            _ => None,
        }
    }
}

pub(crate) fn decode<Reply: DeserializeOwned>(outcome: Outcome) -> Reply {
    let Outcome::Replied(bytes) = outcome else { panic!("the voters answered {outcome:?} where a reply was due") };
    weir_runtime::tagged::decode(&bytes)
        .expect("the voters' reply cannot be read: see \"Upgrading Weir\" in docs/changing.md")
}

/// The answer that a watcher has already.
pub(crate) struct Known {
    encoded: Bytes,
    /// That of the leader's encoding of it. A leader of another build may have other fields.
    digest: u128,
}

impl Known {
    pub fn new(answer: &impl Serialize) -> Known {
        let encoded = encode(answer);
        Known { digest: digest(&encoded), encoded }
    }

    pub fn ask(&self) -> Ask {
        Ask::Watch { unlike: self.digest }
    }

    /// The answer in `outcome`, unless it is the known one to this build.
    pub fn news_in<Reply: Serialize + DeserializeOwned>(&mut self, outcome: Outcome) -> Option<Reply> {
        if let Outcome::Replied(bytes) = &outcome {
            self.digest = digest(bytes);
        }
        Some(decode(outcome)).filter(|answer| encode(answer) != self.encoded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_that_only_the_leader_has_is_no_news_and_is_not_sent_again() {
        #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
        struct Older {
            epoch: u64,
        }
        let newer = |epoch| encode(&std::collections::BTreeMap::from([("added", 1), ("epoch", epoch)]));
        let mut known = Known::new(&Older { epoch: 7 });
        assert_eq!(known.news_in::<Older>(Outcome::Replied(newer(7))), None);
        assert!(matches!(known.ask(), Ask::Watch { unlike } if unlike == digest(&newer(7))));
        assert_eq!(known.news_in(Outcome::Replied(newer(8))), Some(Older { epoch: 8 }));
    }
}
