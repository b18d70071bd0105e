//! The coordinator's connections to the workers, on which it asks each what it is doing.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::mpsc;
use weir_catalog::health::{ListSuspects, Suspect};
use weir_catalog::sessions::{ListSessions, Role, Session, SessionId};
use weir_health::timeouts;
use weir_runtime::{Backoff, Moment, Task};

use super::Leading;
use super::machine::{Event, Slow};
use super::roster::Member;
use crate::protocol::{Hello, Notice, Order};
use crate::{Environment, link};

/// A busy worker is sent no more than these, since it will answer them all at once.
const MOST_UNANSWERED_POLLS: u32 = 32;
/// This many polls share a wake-up. More at once would hold up barriers, and the coordinator's own session.
const WORKERS_PER_WAKE_UP: usize = 32;
/// A new coordinator calls its workers one after another, for the same reason.
const TIME_PER_CALL: Duration = Duration::from_millis(3);

pub(super) struct Workers {
    environment: Environment,
    leading: Leading,
    events: mpsc::Sender<Event>,
    links: RefCell<BTreeMap<SessionId, Link>>,
    /// Multiplies the time for which a connection may be silent.
    pub patience: Cell<u32>,
    /// How many workers the cluster is meant to have.
    pub expected: Cell<usize>,
    /// Whether any has a session that is up.
    is_any_up: Cell<bool>,
}

struct Link {
    sender: link::Sender,
    /// The voters' leader that the worker was last told of.
    leader: Cell<Option<usize>>,
}

impl Workers {
    pub fn new(environment: &Environment, leading: Leading, events: mpsc::Sender<Event>) -> Rc<Workers> {
        let (patience, expected) = (Cell::new(1), Cell::new(environment.settings.workers));
        Rc::new(Workers {
            environment: environment.clone(),
            leading,
            events,
            links: RefCell::default(),
            patience,
            expected,
            is_any_up: Cell::new(false),
        })
    }

    /// An order that cannot be sent is dropped, and the worker is then reported as having left.
    pub fn send(&self, worker: SessionId, order: &Order) {
        if let Some(link) = self.links.borrow().get(&worker) {
            let leader = self.environment.meta.voters().leader();
            if link.leader.replace(Some(leader)) != Some(leader) {
                link.sender.send(&Order::Follow(leader));
            }
            link.sender.send_with(order, order.payload());
        }
    }

    /// Whether there are workers, and none of them answers.
    pub fn reaches_none(&self) -> bool {
        self.is_any_up.get() && self.links.borrow().is_empty()
    }

    /// Keeps in touch with every worker whose session is up, and tells of the suspects among them.
    pub async fn follow(self: Rc<Self>) -> Infallible {
        let Environment { host, meta, .. } = &self.environment;
        let query = ListSessions { role: Some(Role::Worker) };
        let mut attending: BTreeMap<SessionId, Task<Infallible>> = BTreeMap::new();
        let (mut sessions, mut known) = (meta.query(query.clone()).await, BTreeSet::new());
        loop {
            let reachable = sessions.iter().filter(|it| it.is_suspect && it.is_up && attending.contains_key(&it.id));
            let before = std::mem::replace(&mut known, reachable.map(|it| it.id).collect());
            if !known.is_subset(&before) {
                self.tell_of_slow(&meta.query(ListSuspects).await).await;
            }
            let suspects = sessions.iter().filter(|it| it.is_suspect).map(|it| it.id).collect();
            _ = self.events.send(Event::Suspects(suspects)).await;
            let mut before = std::mem::take(&mut attending);
            let mut calls = 0;
            // A worker that has lost the catalog may still answer here, but can finish no checkpoint.
            for Session { id: session, node, zone, address, .. } in sessions.iter().filter(|it| it.is_up).cloned() {
                let Some(address) = address else { continue };
                let attend = || {
                    let delay = TIME_PER_CALL * (calls - calls % WORKERS_PER_WAKE_UP) as u32;
                    calls += 1;
                    host.spawn(self.clone().attend(Member { session, node, zone, address }, delay))
                };
                attending.insert(session, before.remove(&session).unwrap_or_else(attend));
            }
            self.is_any_up.set(!attending.is_empty());
            for (session, task) in before {
                drop(task);
                self.part_with(session, "its process has ended, or is silent".to_owned()).await;
            }
            sessions = meta.watch(query.clone(), &sessions).await;
        }
    }

    /// Tells of the machines that are only slow, among which may be this one.
    pub async fn follow_slow(self: Rc<Self>) -> Infallible {
        let mut suspects = BTreeMap::new();
        loop {
            suspects = self.environment.meta.watch(ListSuspects, &suspects).await;
            self.tell_of_slow(&suspects).await;
        }
    }

    async fn tell_of_slow(&self, suspects: &BTreeMap<String, Suspect>) {
        let meta = &self.environment.meta;
        let slow = suspects.iter().filter(|(_, suspect)| suspect.verdict.ailment.is_slowness());
        let machines = BTreeSet::from_iter(slow.map(|(machine, _)| machine.clone()));
        let has_own = machines.contains(&meta.identity().machine)
            && meta.query(ListSessions { role: Some(Role::Coordinator) }).await.iter().any(Session::is_fit);
        _ = self.events.send(Event::Slow(Slow { machines, has_own })).await;
    }

    async fn attend(self: Rc<Self>, member: Member, delay: Duration) -> Infallible {
        if !delay.is_zero() {
            self.environment.host.sleep(delay).await;
        }
        let mut backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));
        loop {
            let Err(why) = self.converse(&member, &mut backoff).await;
            self.part_with(member.session, format!("{why:#}")).await;
            self.environment.host.sleep(backoff.next_pause()).await;
        }
    }

    async fn converse(&self, member: &Member, backoff: &mut Backoff) -> anyhow::Result<Infallible> {
        let Environment { host, meta, settings, .. } = &self.environment;
        let greet = async {
            let (sender, mut receiver) = link::connect(host, meta.realm(), &member.address).await?;
            let own_address = meta.identity().address.clone().expect("a coordinator has an address");
            sender.send(&Hello::Coordinator(member.session, settings.program.clone(), own_address));
            sender.send(&Order::Ping(host.now().since_start()));
            receiver.receive::<Notice>().await?;
            anyhow::Ok((sender, receiver))
        };
        let (sender, mut receiver) = host.timeout(self.longest_silence(), greet).await??;
        backoff.reset();
        self.links.borrow_mut().insert(member.session, Link { sender, leader: Cell::new(None) });
        self.events.send(Event::Joined(member.clone())).await?;

        // Silence is counted in polls, not by the clock, so that a coordinator that was paused blames nobody.
        let (mut missed, mut unanswered, mut busy_at) = (0, 0, self.busy_at(member));
        let (mut next_poll, mut polled_at, mut is_spared) = (self.next_poll(member), host.now(), false);
        loop {
            tokio::select! {
                biased;
                received = receiver.receive() => {
                    is_spared |= unanswered == 1 && host.now() - polled_at <= timeouts::HARMLESS_IN_A_HURRY;
                    (missed, unanswered) = (0, 0);
                    let (notice, payload): (Notice, _) = received?;
                    self.events.send(Event::Heard(member.session, notice.with_payload(&payload)?)).await?;
                }
                () = host.sleep_until(next_poll) => {
                    if std::mem::replace(&mut busy_at, self.busy_at(member)) < busy_at {
                        missed = 0;
                    }
                    anyhow::ensure!(self.period() * missed < self.longest_silence(), "its connection is silent");
                    missed += 1;
                    next_poll = self.next_poll(member);
                    let is_spared = std::mem::take(&mut is_spared) && timeouts::spares_polls(self.expected.get());
                    if unanswered < MOST_UNANSWERED_POLLS && !is_spared {
                        (unanswered, polled_at) = (unanswered + 1, host.now());
                        self.send(member.session, &Order::Ping(host.now().since_start()));
                    }
                }
            }
        }
    }

    /// When the worker's watchdog last spoke for it, which is as good as an answer.
    fn busy_at(&self, member: &Member) -> Option<Moment> {
        self.leading.borrow().as_ref()?.busy.heard_at(member.session)
    }

    fn period(&self) -> Duration {
        timeouts::poll(self.expected.get())
    }

    fn longest_silence(&self) -> Duration {
        timeouts::unanswered_polls(self.expected.get()) * self.patience.get()
    }

    fn next_poll(&self, member: &Member) -> Moment {
        let wake_ups = self.expected.get().div_ceil(WORKERS_PER_WAKE_UP).max(1) as u32;
        let phase = self.period() / wake_ups * (member.session.0 % u64::from(wake_ups)) as u32;
        next_multiple(self.environment.host.now(), self.period(), phase)
    }

    async fn part_with(&self, session: SessionId, why: String) {
        // Room is taken first, so that being cancelled cannot lose the news.
        let Ok(room) = self.events.reserve().await else { return };
        if self.links.borrow_mut().remove(&session).is_some() {
            room.send(Event::Left(session, why));
        }
    }
}

/// The next moment that lies `phase` before a multiple of `period`. Polls of one phase share a wake-up.
fn next_multiple(now: Moment, period: Duration, phase: Duration) -> Moment {
    let periods = (now.since_start() + phase).as_nanos() / period.as_nanos() + 1;
    Moment::after_start(Duration::from_nanos((periods * period.as_nanos()) as u64) - phase)
}
