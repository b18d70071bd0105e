//! Passes batches on to their partitions' leaders, which give them their fates.
//!
//! A broker does so for the clients that take it for [the leader of all](crate::view::Reach::All), such as those of its
//! own zone. So does a former leader that is fit, so that a move for balance fails no request: Kafka's clients learn of a
//! move only from an error, and some retry badly.
//!
//! Batches leave at once, by one [`link`] for each leader and user, and do not wait for the answers to earlier ones. Three
//! rules keep a partition's batches in order, also if it moves meanwhile:
//!
//! - None goes past one that the flusher still has. The flusher then passes both on.
//! - Those under way form one [`Flight`], to one leader. The flusher holds later ones back while they cannot join it.
//! - A leader that returns one batch of a flight returns [all later ones](crate::view::View::has_led_since) too.

mod link;
pub(crate) mod parcel;
pub(crate) mod plain;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::{rc::Rc, time::Duration};

use tokio::sync::Notify;
use weir_catalog::log::{self, PartitionId, UserId};
use weir_kafka::Coder;
use weir_runtime::{Moment, faults::planted, version::ClusterVersion};

use self::link::Link;
use crate::broker::Broker;
use crate::sequencer::Fate;
use crate::staging::{Haste, Pending, ValidBatch};

/// The most by which a request with one batch is larger than that batch.
pub(crate) const WRAPPING_BYTES: usize = 512;
/// How long a batch may look for its leader, and how long a leader may be silent.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Relay {
    links: RefCell<BTreeMap<(UserId, log::BrokerId), Rc<Link>>>,
    flights: RefCell<BTreeMap<PartitionId, Flight>>,
    /// Batches that no leader has taken. They come before all that the flusher has held back.
    pub returned: RefCell<Vec<Pending>>,
    /// By partition. Each batch that the flusher has, or is about to get, holds a clone.
    tickets: RefCell<Vec<Rc<()>>>,
    /// Tells that a link has fewer bytes under way.
    drained: Notify,
    coder: RefCell<Coder>,
    /// The version of the layout in which a leader last failed to answer. Until the next, clients are sent to the leaders.
    failed_in: Cell<Option<u64>>,
    /// Parcels go without dictionaries until then, since a leader may have failed to read one.
    plain_until: Cell<Moment>,
    /// Whether a leader that has failed is being tried again.
    is_probing: Cell<bool>,
}

/// The batches of one partition that are under way.
struct Flight {
    leader: log::BrokerId,
    /// The version of the layout by which it began.
    since: u64,
    unanswered: usize,
    returned: Vec<Pending>,
}

/// When a batch for another broker's partition is passed on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    /// Never: another broker has passed it on already, in a [`Flight`] that began by the layout of version `since`.
    Relayed { user: UserId, since: u64 },
    /// If the partition has moved away for balance.
    AfterMove,
    /// Its client is in this broker's zone.
    InZone,
    /// Its client cannot be sent to the leader.
    Always,
}

impl Route {
    pub fn relayed_for(self) -> Option<UserId> {
        if let Route::Relayed { user, .. } = self { Some(user) } else { None }
    }
}

/// The broker to which this one relays batches for `partition`, if it does.
pub(crate) fn target(broker: &Broker, partition: PartitionId, route: Route) -> Option<log::BrokerId> {
    let view = broker.view.borrow();
    let leader = view.leader(partition).filter(|_| !view.leads(partition));
    match route {
        Route::Relayed { .. } => None,
        Route::InZone if view.can_relay() => leader,
        Route::AfterMove | Route::InZone => {
            view.successor(partition).filter(|_| broker.relay.failed_in.get() != Some(view.layout.version))
        }
        Route::Always => leader.filter(|_| view.is_serving()),
    }
}

/// The leader to which a new `batch` can go at once. Without one it is for the flusher.
pub(crate) fn next_stop(broker: &Broker, batch: &ValidBatch) -> Option<log::BrokerId> {
    let (tickets, partition) = (broker.relay.tickets.borrow(), batch.partition);
    let is_first = || tickets.get(partition.0 as usize).is_none_or(|it| Rc::strong_count(it) == 1);
    let can_go = || (is_first() || planted("log-relays-past-flusher")) && !holds_back(broker, partition);
    target(broker, partition, batch.route).filter(|_| can_go())
}

/// Passes a new batch on if it can go at once, and otherwise gives it back, for the flusher.
pub(crate) fn divert(broker: &Rc<Broker>, mut pending: Pending, haste: Haste) -> Option<Pending> {
    let Some(leader) = next_stop(broker, &pending.batch) else { return Some(broker.relay.with_ticket(pending)) };
    pending.taken_at = broker.host.now();
    pass_on(broker, leader, pending, haste);
    None
}

/// Takes from the flusher's `batches` for `partition` those that are not its own to decide on. Gives whether the rest must wait.
pub(crate) fn sort_out(broker: &Rc<Broker>, partition: PartitionId, batches: &mut Vec<Pending>) -> bool {
    let is_misdirected = |it: &mut Pending| match it.batch.route {
        Route::Relayed { since, .. } => !broker.view.borrow().has_led_since(partition, since),
        _ => false,
    };
    batches.extract_if(.., is_misdirected).for_each(|it| it.settle(Fate::NotLeader));
    if holds_back(broker, partition) {
        return true;
    } else if broker.view.borrow().leads(partition) {
        return false;
    }
    for pending in batches.drain(..) {
        match target(broker, partition, pending.batch.route) {
            // It has waited for a flush already.
            Some(leader) if broker.host.now() - pending.taken_at < PATIENCE => {
                pass_on(broker, leader, pending, Haste::Urgent)
            }
            _ => pending.settle(Fate::NotLeader),
        }
    }
    false
}

/// Whether `partition` has a flight that no batch may join. A leader before cluster version 3 does not know of flights.
fn holds_back(broker: &Broker, partition: PartitionId) -> bool {
    broker.relay.flights.borrow().get(&partition).is_some_and(|flight| {
        !flight.returned.is_empty()
            || broker.view.borrow().leader(partition) != Some(flight.leader)
            || broker.meta.version() < ClusterVersion::THIRD
    })
}

fn pass_on(broker: &Rc<Broker>, leader: log::BrokerId, mut pending: Pending, haste: Haste) {
    let (relay, view) = (&broker.relay, broker.view.borrow());
    let fresh = Flight { leader, since: view.layout.version, unanswered: 0, returned: Vec::new() };
    relay.flights.borrow_mut().entry(pending.batch.partition).or_insert(fresh).unanswered += 1;
    pending.ticket = None;
    let (mut links, user) = (relay.links.borrow_mut(), pending.batch.user);
    let open = || Link::open(broker, view.layout.brokers.iter().find(|it| it.id == leader).expect("it leads"), user);
    links.entry((user, leader)).or_insert_with(open).push(pending, haste);
}

/// Ends a batch's part in its flight. With [`Fate::NotLeader`] it goes back to the flusher, once the flight is over.
fn land(broker: &Broker, pending: Pending, fate: Fate) {
    let (relay, partition) = (&broker.relay, pending.batch.partition);
    let mut flights = relay.flights.borrow_mut();
    let flight = flights.get_mut(&partition).expect("it was counted");
    flight.unanswered -= 1;
    match fate {
        Fate::NotLeader => flight.returned.push(relay.with_ticket(pending)),
        fate => pending.settle(fate),
    }
    if flight.unanswered == 0 {
        broker.staging.has_leftovers.update(|has_any| has_any || !flight.returned.is_empty());
        relay.returned.borrow_mut().append(&mut flight.returned);
        flights.remove(&partition);
        if Rc::strong_count(&relay.ticket(partition)) > 2 {
            broker.staging.wake_for_leftovers();
        }
    }
}

impl Relay {
    pub fn is_in_use(&self) -> bool {
        !self.links.borrow().is_empty()
    }

    /// Has `leader` flush the user's batches that are under way to it with at least this `haste`.
    pub fn hasten(&self, user: UserId, leader: log::BrokerId, haste: Haste) {
        if let Some(link) = self.links.borrow().get(&(user, leader)) {
            link.hasten(haste);
        }
    }

    /// Waits until none of the user's links is full.
    pub async fn wait_for_room(&self, user: UserId) {
        let own = (user, log::BrokerId(i32::MIN))..=(user, log::BrokerId(i32::MAX));
        while self.links.borrow().range(own.clone()).any(|(_, link)| link.is_full()) {
            self.drained.notified().await;
        }
    }

    fn with_ticket(&self, mut pending: Pending) -> Pending {
        pending.ticket = Some(self.ticket(pending.batch.partition));
        pending
    }

    fn ticket(&self, PartitionId(partition): PartitionId) -> Rc<()> {
        let mut tickets = self.tickets.borrow_mut();
        let count = tickets.len().max(partition as usize + 1);
        tickets.resize_with(count, Rc::default);
        tickets[partition as usize].clone()
    }
}
