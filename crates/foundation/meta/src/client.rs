use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, OptionFuture, select};
use tokio::sync::{Notify, Semaphore, watch};
use weir_catalog::changes::{Change, Outcome, Registration, Rewound, Submission};
use weir_catalog::intents::Intent;
use weir_catalog::jobs::{JobId, NoSuchJob};
use weir_catalog::pieces::PieceId;
use weir_catalog::sessions::{ClusterId, Role, SessionId};
use weir_catalog::timelines::Position;
use weir_catalog::versions::Rehearse;
use weir_catalog::{AnyCommand, Command, InJob, Query, Tokenizer};
use weir_consensus::TICK;
use weir_health::timeouts::{self, BEAT, ROUND};
use weir_health::{Orders, Report};
use weir_runtime::rpc::Realm;
use weir_runtime::version::{ClusterVersion, Rehearsal, Versions, WrongVersion};
use weir_runtime::{Backoff, Host, Moment, Task};

use crate::bookmark::Bookmark;
use crate::protocol::{Ask, CatalogPiece, encode};
use crate::voters::{Known, decode};
use crate::{Crowd, Identity, Urgency, Vitals, Voters};

/// How many commands a session may have under way. This bounds the replies that the catalog keeps for it.
const MOST_COMMANDS: usize = 64;
/// How often a command is offered to a cluster that is [closed](weir_catalog::backups).
const CLOSED_PAUSE: Duration = Duration::from_secs(1);

/// A process's session with the voters. Clones share it, and it is kept alive until the last is dropped.
///
/// Calls retry until they have a definite answer, so they wait for as long as the voters are away, and for
/// ever once the session has [ended](Meta::ended). All may be cancelled.
#[derive(Clone)]
pub struct Meta {
    shared: Rc<Shared>,
    _beats: Rc<Task>,
    /// What its commands are [for](Meta::pursue), and whom to tell if that is overtaken.
    pursuit: Option<Rc<(Intent, Notify)>>,
    /// The job that its commands and queries are [for](Meta::in_job), and whether that has turned out to be gone.
    job: Rc<(JobId, watch::Sender<bool>)>,
}

/// An operator's command came too late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "another command has reached the cluster since this one began. Nothing was changed. Run it again if you still want it"
)]
pub struct Overtaken;

/// Why a session is over. Its process must stop, and may start again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ended {
    /// The voters ended it.
    #[error("{0} has ended, because this process was out of touch for too long or was started a second time")]
    Expired(SessionId),
    /// The voters have lost what they had committed.
    #[error(transparent)]
    Rewound(Rewound),
    /// It never began.
    #[error(transparent)]
    WrongVersion(WrongVersion),
    /// It never began, since its job has been removed.
    #[error(transparent)]
    Removed(NoSuchJob),
}

struct Shared {
    host: Host,
    identity: Identity,
    voters: Voters,
    session: SessionId,
    next_sequence: Cell<u64>,
    unsettled: RefCell<BTreeSet<u64>>,
    room: Semaphore,
    /// When the latest request that was answered was begun.
    last_sign_of_life: Cell<Moment>,
    ended: OnceCell<Ended>,
    on_end: Notify,
    vitals: Vitals,
    /// The answer to the latest report.
    orders: watch::Sender<Orders>,
    on_report: Notify,
}

impl Meta {
    /// Begins a session, which ends any earlier one of the same node.
    pub async fn join(host: &Host, identity: Identity) -> Meta {
        Meta::join_among(host, identity, Crowd::NONE).await
    }

    /// Like [`Meta::join`], for one of many processes that act together.
    pub async fn join_among(host: &Host, identity: Identity, crowd: Crowd) -> Meta {
        if let Some(time) = crowd.joining_time() {
            host.sleep(Duration::from_micros(host.random() % time.as_micros() as u64)).await;
        }
        let voters = Voters::of(host, &identity).among(crowd);
        let bookmark = match identity.role {
            Role::Store => Some(Bookmark::open(host, identity.cluster, &identity.machine).await),
            _ => None,
        };
        voters.seen.set(bookmark.as_ref().and_then(|bookmark| bookmark.position).unwrap_or_default());
        let registered = register(host, &voters, &identity).await;
        let shared = Rc::new(Shared {
            host: host.clone(),
            identity,
            voters,
            session: registered.clone().unwrap_or_default(),
            next_sequence: Cell::new(0),
            unsettled: RefCell::default(),
            room: Semaphore::new(MOST_COMMANDS),
            last_sign_of_life: Cell::new(host.now()),
            ended: registered.err().map_or_else(OnceCell::new, OnceCell::from),
            on_end: Notify::new(),
            vitals: Vitals::new(host),
            orders: watch::Sender::default(),
            on_report: Notify::new(),
        });
        Meta {
            _beats: Rc::new(host.spawn(shared.clone().keep_in_touch(bookmark))),
            job: Rc::new((shared.identity.job, watch::Sender::default())),
            shared,
            pursuit: None,
        }
    }

    /// Does an operator's `work`, which ends at the first command that finds another intent to have come in between.
    pub async fn pursue<T>(&self, intent: Intent, work: impl AsyncFnOnce(&Meta) -> T) -> Result<T, Overtaken> {
        let pursuit = Rc::new((intent, Notify::new()));
        let meta = Meta { pursuit: Some(pursuit.clone()), ..self.clone() };
        unless_notified(&pursuit.1, work(&meta)).await.ok_or(Overtaken)
    }

    /// Does `work` with a handle whose commands and queries are for the job `id`, and not for the first job.
    ///
    /// The work ends as soon as one of them finds that the cluster does not have that job.
    pub async fn in_job<T>(&self, id: JobId, work: impl AsyncFnOnce(&Meta) -> T) -> Result<T, NoSuchJob> {
        let meta = self.of_job(id);
        meta.while_job_exists(work(&meta)).await
    }

    /// A handle for the job `id`. Its calls wait for ever once that is gone, so make them in [`Meta::while_job_exists`].
    pub fn of_job(&self, id: JobId) -> Meta {
        Meta { job: Rc::new((id, watch::Sender::default())), ..self.clone() }
    }

    /// Does `work`, which ends as soon as any call of this handle or its clones finds that its job is gone.
    pub async fn while_job_exists<T>(&self, work: impl Future<Output = T>) -> Result<T, NoSuchJob> {
        let mut is_gone = self.job.1.subscribe();
        match select(pin!(work), pin!(is_gone.wait_for(|is_gone| *is_gone))).await {
            Either::Left((outcome, _)) => Ok(outcome),
            Either::Right(_) => Err(NoSuchJob(self.job())),
        }
    }

    /// The job that its commands and queries are for.
    pub fn job(&self) -> JobId {
        self.job.0
    }

    /// Passes `outcome` on, unless it ends the work of [`Meta::pursue`] or [`Meta::in_job`].
    async fn unless_ended_by(&self, outcome: Outcome) -> Outcome {
        match (&outcome, self.pursuit.as_deref()) {
            (Outcome::Overtaken, Some((_, overtaken))) => overtaken.notify_one(),
            (Outcome::NoSuchJob(_), _) => _ = self.job.1.send_replace(true),
            _ => return outcome,
        }
        std::future::pending().await
    }

    /// Applies `command` exactly once.
    ///
    /// Commands that are under way together may be applied in any order. One that is cancelled is applied
    /// at most once, and never after a command that was begun once all before it had returned or been cancelled.
    pub async fn execute<C: Command>(&self, command: C) -> C::Reply {
        self.execute_with(Urgency::AtOnce, command).await
    }

    /// Like [`Meta::execute`], for a command that may not be in a hurry.
    pub async fn execute_with<C: Command>(&self, urgency: Urgency, command: C) -> C::Reply {
        let intent = self.pursuit.as_deref().map(|(intent, _)| *intent);
        let outcome = self.shared.submit(urgency, intent, InJob(self.job.0, command.into())).await;
        decode(self.unless_ended_by(outcome).await)
    }

    /// Answers `query` from a catalog that holds every command which had been applied when the call began.
    pub async fn query<Q: Query>(&self, query: Q) -> Q::Reply {
        let outcome = self.shared.ask(Ask::Query, encode(&InJob(self.job.0, query.into()))).await;
        decode(self.unless_ended_by(outcome).await)
    }

    /// The whole catalog, in [pieces](weir_catalog::Catalog::pieces). It is as new as the one that answers a query.
    pub async fn copy_catalog(&self) -> Vec<Bytes> {
        let ask = |ask| self.shared.ask(ask, Bytes::new());
        loop {
            let (frozen_at, mut id, mut pieces) = (decode(ask(Ask::Freeze).await), PieceId::FIRST, Vec::new());
            // A new leader has not got the frozen catalog.
            while let outcome @ Outcome::Replied(_) = ask(Ask::for_piece(frozen_at, id)).await {
                let piece: CatalogPiece = decode(outcome);
                let next = piece.next();
                pieces.push(piece.bytes);
                let Some(next) = next else { return pieces };
                id = next;
            }
        }
    }

    /// Waits until the answer to `query` is something other than `unlike`, and returns it.
    ///
    /// The answer is no older than anything that this session had been told before the call, but need not be
    /// the newest, and answers in between may be skipped. Waiting sends no messages. The leader works the answer
    /// out up to ten times a second while the catalog is changing, so it should be cheap and small.
    pub async fn watch<Q: Query>(&self, query: Q, unlike: &Q::Reply) -> Q::Reply {
        let (mut known, query) = (Known::new(unlike), encode(&InJob(self.job.0, query.into())));
        loop {
            match self.shared.ask(known.ask(), query.clone()).await {
                Outcome::Done => self.shared.host.sleep(TICK).await,
                outcome => {
                    if let Some(news) = known.news_in(self.unless_ended_by(outcome).await) {
                        return news;
                    }
                }
            }
        }
    }

    /// Waits, for however long, until the stores have bookmarked every change that this session has been told of.
    ///
    /// Call it before deleting what the catalog has dropped. Housekeeping does not wait for slow stores, so until then
    /// the voters may lose the change that dropped it, and no bookmark would show that.
    pub async fn witnessed(&self) {
        self.shared.ask(Ask::Witnessed { index: self.known_index() }, Bytes::new()).await;
    }

    /// Waits until the session is found to be over. A role's main returns when this does.
    pub async fn ended(&self) -> Ended {
        loop {
            match self.shared.ended.get() {
                Some(ended) => return ended.clone(),
                None => self.shared.on_end.notified().await,
            }
        }
    }

    /// Ends the session now, rather than leaving it to expire.
    pub async fn leave(self) {
        let shared = &self.shared;
        shared.voters.ask(None, Ask::Change(Urgency::AtOnce), encode(&Change::End(shared.session))).await;
        shared.end(Ended::Expired(shared.session));
    }

    /// When the latest request that the voters answered was begun. Beats keep it recent while they can be reached.
    pub fn last_contact(&self) -> Moment {
        self.shared.last_sign_of_life.get()
    }

    /// When the stores last kept a reply waiting for seconds. They then do so for everybody.
    pub fn held_up_at(&self) -> Option<Moment> {
        self.shared.voters.held_up_at.get()
    }

    /// The [index](weir_catalog::Context::index) of a change that is known to have been applied. Beats keep it recent.
    pub fn known_index(&self) -> u64 {
        self.seen().index
    }

    /// The latest change that this process has been told of.
    pub fn seen(&self) -> Position {
        self.shared.voters.seen.get()
    }

    /// Where this process notes what it waits for.
    pub fn vitals(&self) -> &Vitals {
        &self.shared.vitals
    }

    /// Sends the vitals without waiting for the next beat.
    pub(crate) fn beat_now(&self) {
        self.shared.on_report.notify_one();
    }

    pub(crate) fn orders(&self) -> watch::Receiver<Orders> {
        self.shared.orders.subscribe()
    }

    /// The newest cluster version whose commands, messages and files this process may use. Beats keep it recent.
    pub fn version(&self) -> ClusterVersion {
        self.shared.version()
    }

    /// The session's id.
    pub fn session(&self) -> SessionId {
        self.shared.session
    }

    /// How many processes act together with this one.
    pub fn crowd(&self) -> Crowd {
        self.shared.voters.crowd.get()
    }

    /// Notes that their number has changed.
    pub fn set_crowd(&self, crowd: Crowd) {
        self.shared.voters.crowd.set(crowd);
    }

    /// Who this process is.
    pub fn identity(&self) -> &Identity {
        &self.shared.identity
    }

    /// The cluster's id.
    pub fn cluster(&self) -> ClusterId {
        self.shared.identity.cluster
    }

    /// What the cluster's messages are marked with.
    pub fn realm(&self) -> Realm {
        self.identity().realm()
    }

    /// Places keys, the same way in every process of the cluster.
    pub fn tokenizer(&self) -> Tokenizer {
        Tokenizer::new(self.cluster().0)
    }

    /// The voters themselves, for their status.
    pub fn voters(&self) -> &Voters {
        &self.shared.voters
    }
}

async fn unless_notified<T>(notice: &Notify, work: impl Future<Output = T>) -> Option<T> {
    match select(pin!(work), pin!(notice.notified())).await {
        Either::Left((outcome, _)) => Some(outcome),
        Either::Right(_) => None,
    }
}

async fn register(host: &Host, voters: &Voters, identity: &Identity) -> Result<SessionId, Ended> {
    let (zone, address, nonce) = (identity.zone.clone(), identity.address.clone(), host.random());
    let mut pauses = Backoff::new(TICK, Duration::from_secs(3));
    let mut registration =
        Registration { node: identity.node(), zone, address, nonce, replaces: None, build: Versions::own() };
    loop {
        match voters.ask(None, Ask::Change(Urgency::AtOnce), encode(&Change::Register(registration.clone()))).await {
            Outcome::Registered(session) => return Ok(session),
            Outcome::Occupied(previous) if registration.replaces == Some(previous) => {
                tracing::warn!("{} runs at another address: stop one of the machines of that name", identity.node());
                host.sleep(pauses.next_pause()).await;
            }
            Outcome::Occupied(previous) => registration.replaces = Some(previous),
            Outcome::Halted(rewound) => return Err(Ended::Rewound(rewound)),
            Outcome::WrongVersion(wrong) => return Err(Ended::WrongVersion(wrong)),
            Outcome::NoSuchJob(missing) => return Err(Ended::Removed(missing)),
            outcome => panic!("the voters answered a registration with {outcome:?}"),
        }
    }
}

impl Shared {
    fn version(&self) -> ClusterVersion {
        self.voters.version.get().min(Versions::own().newest)
    }

    async fn submit(&self, urgency: Urgency, intent: Option<Intent>, command: InJob<AnyCommand>) -> Outcome {
        let _room = self.room.acquire().await;
        let sequence = self.next_sequence.replace(self.next_sequence.get() + 1);
        let unsettled = Unsettled::new(&self.unsettled, sequence);
        let submission = Submission { session: self.session, sequence, settled_below: unsettled.oldest(), command };
        let change = match intent {
            Some(intent) => Change::SubmitFor(intent, submission),
            None => Change::Submit(submission),
        };
        loop {
            match self.ask(Ask::Change(urgency), encode(&change)).await {
                Outcome::Closed => self.host.sleep(CLOSED_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// What the build that stands for the next release does, and no other.
    async fn keep_rehearsing(&self) {
        while Versions::own().newest == ClusterVersion::REHEARSAL {
            self.host.sleep(Duration::from_secs(1)).await;
            if self.version() >= ClusterVersion::REHEARSAL {
                self.ask(Ask::Rehearse(Rehearsal), Bytes::new()).await;
                self.submit(Urgency::CanWait, None, InJob(JobId::FIRST, Rehearse(Rehearsal).into())).await;
            }
        }
    }

    async fn ask(&self, ask: Ask, payload: Bytes) -> Outcome {
        if self.ended.get().is_none() {
            let started = self.host.now();
            match self.voters.ask(Some(self.session), ask, payload).await {
                Outcome::SessionEnded => self.end(Ended::Expired(self.session)),
                Outcome::Halted(rewound) => self.end(Ended::Rewound(rewound)),
                outcome => {
                    self.last_sign_of_life.set(self.last_sign_of_life.get().max(started));
                    return outcome;
                }
            }
        }
        std::future::pending().await
    }

    fn end(&self, ended: Ended) {
        self.ended.get_or_init(|| ended);
        self.on_end.notify_waiters();
    }

    async fn keep_in_touch(self: Rc<Self>, bookmark: Option<Bookmark>) {
        let witness = async |index, is_moving| drop(self.ask(Ask::Witness { index, is_moving }, Bytes::new()).await);
        let keep_bookmark = bookmark
            .map(|bookmark| bookmark.follow(&self.vitals, self.orders.subscribe(), || self.voters.seen.get(), witness));
        // Commits wait for these. A worker ticks on its second thread.
        let is_awaited = matches!(self.identity.role, Role::Store | Role::Log | Role::Coordinator | Role::Prober);
        let is_judged = self.identity.job == JobId::FIRST;
        let keep_ticking = OptionFuture::from((is_awaited && is_judged).then(|| self.keep_ticking()));
        futures::future::join4(self.beat(), self.keep_rehearsing(), OptionFuture::from(keep_bookmark), keep_ticking)
            .await;
    }

    /// Shows the judge if this process alone is kept from running, which no ping to its machine does.
    ///
    /// Every other sleep ends at the tick of its beat. The rest end at random, so no rhythm of stops can dodge them.
    async fn keep_ticking(&self) {
        let Shared { host, vitals, .. } = self;
        loop {
            let until_tick = host.tick_from(host.now() + ROUND / 4, BEAT) - host.now();
            let time = if until_tick <= ROUND * 3 / 2 { until_tick } else { host.about(ROUND) };
            vitals.note_stall(host.sleep_watchfully(time).await);
        }
    }

    fn beat_interval(&self) -> Duration {
        match self.identity.role {
            Role::Worker => timeouts::worker_beat(self.voters.crowd.get().0),
            // It reports at the end of each round.
            Role::Prober => timeouts::beat(Role::Prober) * 2,
            role => timeouts::beat(role),
        }
    }

    /// Gives a sign of life whenever no other request has, or there is something to report.
    async fn beat(&self) {
        let mut interval = self.beat_interval();
        loop {
            let last = self.vitals.news_since().into_iter().fold(self.last_sign_of_life.get(), Moment::min);
            // Beats at one tick cost the leader one wake-up. But a crowd's would hold it up.
            let due = if interval == BEAT { self.host.tick_from(last + BEAT / 8, BEAT) } else { last + interval };
            let wait = due - self.host.now();
            if wait.is_zero() || self.host.timeout(wait, self.on_report.notified()).await.is_ok() {
                interval = self.beat_interval();
                let is_worker = self.identity.role == Role::Worker;
                let longest_silence = is_worker.then(|| interval * timeouts::WORKERS_MISSED_BEATS);
                let report = Report { longest_silence, ..self.vitals.take() };
                self.orders.send_replace(decode(self.ask(Ask::Beat, encode(&report)).await));
            }
        }
    }
}

/// A command that is waited for, until this is dropped.
struct Unsettled<'a> {
    all: &'a RefCell<BTreeSet<u64>>,
    sequence: u64,
}

impl Unsettled<'_> {
    fn new(all: &RefCell<BTreeSet<u64>>, sequence: u64) -> Unsettled<'_> {
        all.borrow_mut().insert(sequence);
        Unsettled { all, sequence }
    }

    fn oldest(&self) -> u64 {
        self.all.borrow().first().copied().unwrap_or(self.sequence)
    }
}

impl Drop for Unsettled<'_> {
    fn drop(&mut self) {
        self.all.borrow_mut().remove(&self.sequence);
    }
}
