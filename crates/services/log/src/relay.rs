//! Passes batches on to a partition's new leader, so that a move for balance fails no request.
//!
//! Kafka's clients learn of a move only from an error, or when they next ask, which may be in ten minutes. Any error is a
//! risk, since some clients retry badly. So a former leader that is fit goes on taking batches, and sends them to the leader
//! as a producer would. So does a broker that a client takes for [the leader of all](crate::view::Reach::All).
//!
//! A partition has one round of them under way at most, and the flusher holds its others back meanwhile. That keeps
//! their order, also if the partition moves again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::{rc::Rc, time::Duration};

use bytes::{Buf, Bytes};
use futures::FutureExt;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse, TopicName};
use weir_catalog::log::{self, PartitionId, UserId};
use weir_kafka::{Connection, ErrorCode};
use weir_runtime::faults::reached;
use weir_security::Caller;

use crate::sequencer::{Fate, StreamEnd};
use crate::staging::{Pending, ValidBatch};
use crate::{broker::Broker, door::Guest};

/// The first version of the request that has tagged fields.
const VERSION: i16 = 9;
/// The field that marks a request as relayed, and names its user. Apache Kafka's own tags count up from 0.
const USER_TAG: i32 = 22_354;
/// The field that marks a batch which [carries on](ValidBatch::carries_on).
const CARRYOVER_TAG: i32 = 22_355;
/// The field that says what a batch was [compared with](ValidBatch::compared_with).
const COMPARED_TAG: i32 = 22_356;
/// A request is full with so many batches or bytes.
const MOST_BATCHES: usize = 8192;
const MOST_BYTES: usize = 8 << 20;
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Relay {
    /// How many requests that are under way have batches of each of these partitions.
    busy: RefCell<BTreeMap<PartitionId, usize>>,
    /// Batches that reached a broker which no longer led either. They come before all that the flusher has held back.
    pub returned: RefCell<Vec<Pending>>,
    idle_connections: RefCell<Vec<(log::Broker, Connection)>>,
    /// The version of the layout in which a leader last failed to answer. Until the next, clients are sent to the leaders.
    failed_in: Cell<Option<u64>>,
}

/// When a batch for another broker's partition is passed on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    /// Never: another broker has passed it on already, for this user.
    Relayed(UserId),
    /// If the partition has moved away for balance.
    AfterMove,
    /// Its client cannot be sent to the leader.
    Always,
}

impl Route {
    pub fn relayed_for(self) -> Option<UserId> {
        if let Route::Relayed(user) = self { Some(user) } else { None }
    }
}

/// The requests that one flush begins, for each leader and user. No two of those have batches of one partition.
#[derive(Default)]
pub(crate) struct Round(BTreeMap<(log::BrokerId, UserId), Vec<Parcel>>);

/// What one request is to carry.
#[derive(Default)]
struct Parcel {
    batches: Vec<Pending>,
    /// With those of the batches that did not fit.
    bytes: usize,
    /// That of the last batch that was offered.
    partition: Option<PartitionId>,
}

/// The user for whom another broker has relayed `request`, if one has.
pub(crate) fn user_of(request: &ProduceRequest, guest: &Guest) -> Option<UserId> {
    let user = request.unknown_tagged_fields.get(&USER_TAG).filter(|_| matches!(guest.caller, Caller::Trusted))?;
    Some(UserId(u64::from_be_bytes(user[..].try_into().ok()?)))
}

/// What the broker to which the client talks has found out about `batch`, for its leader.
fn marks_of(batch: &ValidBatch) -> BTreeMap<i32, Bytes> {
    let encode = |StreamEnd { epoch, next }| [&epoch.to_be_bytes()[..], &next.to_be_bytes()].concat().into();
    let compared = batch.compared_with.map(|end| (COMPARED_TAG, encode(end)));
    batch.carries_on.then_some((CARRYOVER_TAG, Bytes::new())).into_iter().chain(compared).collect()
}

/// Gives `batch` the marks in `data`, if another broker has relayed it.
pub(crate) fn read_marks(batch: &mut ValidBatch, data: &PartitionProduceData) {
    if batch.route.relayed_for().is_some() {
        let decode = |mut it: Bytes| Some(StreamEnd { epoch: it.try_get_i16().ok()?, next: it.try_get_u32().ok()? });
        batch.carries_on = data.unknown_tagged_fields.contains_key(&CARRYOVER_TAG);
        batch.compared_with = data.unknown_tagged_fields.get(&COMPARED_TAG).cloned().and_then(decode);
    }
}

/// The broker to which this one relays batches for `partition`, if it does.
pub(crate) fn target(broker: &Broker, partition: PartitionId, route: Route) -> Option<log::BrokerId> {
    let view = broker.view.borrow();
    match route {
        Route::Relayed(_) => None,
        Route::AfterMove => {
            view.successor(partition).filter(|_| broker.relay.failed_in.get() != Some(view.layout.version))
        }
        Route::Always => view.leader(partition).filter(|_| view.is_serving()),
    }
}

impl Relay {
    pub fn is_busy_with(&self, partition: PartitionId) -> bool {
        self.busy.borrow().contains_key(&partition)
    }
}

impl Round {
    /// Gives `pending` back if its request is full, and then all later batches of that user and partition too.
    ///
    /// Each partition's batches must be added in a row. They have at least half of a request, so none starves.
    pub fn add(&mut self, leader: log::BrokerId, pending: Pending) -> Option<Pending> {
        let user = pending.batch.claim.map_or(UserId::TRUSTED, |claim| claim.stream.user);
        let parcels = self.0.entry((leader, user)).or_default();
        let is_closed = |Parcel { batches, bytes, partition }: &Parcel| {
            (2 * bytes > MOST_BYTES || 2 * batches.len() > MOST_BATCHES) && *partition != Some(pending.batch.partition)
        };
        if parcels.last().is_none_or(is_closed) {
            parcels.push(Parcel::default());
        }
        let Parcel { batches, bytes, partition } = parcels.last_mut().expect("there is one");
        *partition = Some(pending.batch.partition);
        *bytes += pending.batch.storable.sent().bytes().len();
        if !batches.is_empty() && (*bytes > MOST_BYTES || batches.len() == MOST_BATCHES) {
            return Some(pending);
        }
        batches.push(pending);
        None
    }

    pub fn begin(self, broker: &Rc<Broker>) {
        let parcels = self.0.into_iter().flat_map(|(to, parcels)| parcels.into_iter().map(move |it| (to, it.batches)));
        for ((leader, user), batches) in parcels {
            let partitions = Vec::from_iter(
                batches.chunk_by(|a, b| a.batch.partition == b.batch.partition).map(|it| it[0].batch.partition),
            );
            partitions.iter().for_each(|&partition| *broker.relay.busy.borrow_mut().entry(partition).or_default() += 1);
            let leader =
                broker.view.borrow().layout.brokers.iter().find(|it| it.id == leader).expect("it leads").clone();
            let (host, broker) = (&broker.host, broker.clone());
            let relaying = async move {
                let returned = relay(&broker, leader, user, batches).await;
                broker.relay.returned.borrow_mut().extend(returned);
                let mut busy = broker.relay.busy.borrow_mut();
                partitions.iter().for_each(|partition| *busy.get_mut(partition).expect("it was counted") -= 1);
                busy.retain(|_, requests| *requests > 0);
                broker
                    .staging
                    .has_leftovers
                    .set(broker.staging.has_leftovers.get() || !broker.relay.returned.borrow().is_empty());
                broker.staging.wake_for_leftovers();
            };
            host.spawn(relaying).detach();
        }
    }
}

/// Settles `batches` by the answer of `leader`, and gives those of the partitions that it does not lead after all.
async fn relay(broker: &Broker, leader: log::Broker, user: UserId, batches: Vec<Pending>) -> Vec<Pending> {
    reached("log-relays");
    let Some(request) = request(broker, user, &batches) else { return batches };
    let version = broker.view.borrow().layout.version;
    let leaders_end = async {
        while broker.view.borrow().layout.serving().any(|it| it.session == leader.session) {
            broker.news.notified().await;
        }
    };
    let response = tokio::select! {
        biased;
        response = broker.host.timeout(PATIENCE, call(broker, &leader, &request)) => response.ok().flatten(),
        () = leaders_end => None,
    };
    let Some(response) = response else {
        // They may be stored, so their fate stays unknown.
        broker.relay.failed_in.set(Some(version));
        return Vec::new();
    };
    let mut returned = Vec::new();
    for (pending, answer) in batches.into_iter().zip(response.responses.iter().flat_map(|it| &it.partition_responses)) {
        match ErrorCode::try_from_code(answer.error_code) {
            Some(ErrorCode::NotLeaderOrFollower) => returned.push(pending),
            error => pending.settle(Fate::Relayed(error.map_or(Ok(answer.base_offset), Err))),
        }
    }
    if !returned.is_empty()
        && (broker.refresh_layout().await.is_err() || broker.view.borrow().layout.version == version)
    {
        broker.relay.failed_in.set(Some(version));
        returned.extract_if(.., |it| it.batch.route == Route::Always).for_each(|it| it.settle(Fate::NotLeader));
    }
    returned
}

/// There is none if one of the topics has just been deleted.
fn request(broker: &Broker, user: UserId, batches: &[Pending]) -> Option<ProduceRequest> {
    let (view, mut topics) = (broker.view.borrow(), Vec::<TopicProduceData>::new());
    for batches in batches.chunk_by(|a, b| a.batch.partition == b.batch.partition) {
        let (name, number) = view.layout.name_of(batches[0].batch.partition)?;
        if topics.last().is_none_or(|topic| topic.name.as_str() != name) {
            topics.push(TopicProduceData::default().with_name(TopicName(name.to_owned().into())));
        }
        let data = |it: &Pending| {
            PartitionProduceData::default()
                .with_index(number)
                .with_records(Some(it.batch.storable.sent().bytes().clone()))
                .with_unknown_tagged_fields(marks_of(&it.batch))
        };
        topics.last_mut().expect("there is one").partition_data.extend(batches.iter().map(data));
    }
    let request = ProduceRequest::default().with_acks(-1).with_timeout_ms(PATIENCE.as_millis() as i32);
    let user = Bytes::copy_from_slice(&user.0.to_be_bytes());
    Some(request.with_topic_data(topics).with_unknown_tagged_field(USER_TAG, user))
}

async fn call(broker: &Broker, leader: &log::Broker, request: &ProduceRequest) -> Option<ProduceResponse> {
    let kept = {
        let (mut idle, view) = (broker.relay.idle_connections.borrow_mut(), broker.view.borrow());
        idle.retain(|(peer, _)| view.layout.brokers.contains(peer));
        idle.iter().position(|(peer, _)| peer == leader).map(|place| idle.swap_remove(place).1)
    };
    // A connection that has lain idle may have been closed, and a batch that went into it would have an unknown fate.
    let kept = kept.and_then(|mut it| it.receive::<ProduceRequest>().now_or_never().is_none().then_some(it));
    let mut connection = match kept {
        Some(connection) => connection,
        None => Connection::open_within(&broker.host, &leader.address, broker.meta.realm()).await.ok()?,
    };
    let response = connection.call_in(VERSION, request).await.ok()?;
    broker.relay.idle_connections.borrow_mut().push((leader.clone(), connection));
    Some(response)
}
