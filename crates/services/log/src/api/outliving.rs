//! Keeps a consumer from taking its position in a deleted topic into the next of that name.
//!
//! Both begin at offset 0, so a position does not say which it is from, unless it comes with an [epoch](super::epochs).
//! The broker goes by what it has seen that connection fetch.

use std::{cell::RefCell, collections::BTreeMap, ops::RangeInclusive, time::Duration};

use kafka_protocol::messages::{OffsetCommitRequest, fetch_request::FetchPartition};
use weir_catalog::Tokenizer;
use weir_catalog::log::{IsCommitted, PartitionId};
use weir_kafka::{Batch, ErrorCode};
use weir_runtime::{Moment, TimedOut, faults::reached, version::ClusterVersion};

use super::epochs::Lead;
use crate::{broker::Broker, door::Guest, view::View};

/// So that no connection takes over half a megabyte. Further partitions are not watched.
const MOST_POSITIONS: usize = 4096;
/// A client that goes on asking with an old epoch for so long is treated like one that checks none.
const MOST_FENCED_SECONDS: u32 = 10;

/// A hash of a topic's name, and the number of a partition.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(u64, i32);

impl Place {
    pub fn of(topic: &str, number: i32) -> Place {
        Place(Tokenizer::new(0).bytes(topic.as_bytes()).0, number)
    }
}

/// Where the client of one connection stands.
#[derive(Default)]
pub(crate) struct Positions(RefCell<BTreeMap<Place, Position>>);

#[derive(Clone)]
struct Position {
    partition: PartitionId,
    /// From what it last asked for, to the end of what it got.
    last: RangeInclusive<i64>,
    /// It has got beyond this offset by reading records, and so has their epoch.
    read_from: Option<i64>,
    /// In how many seconds it has been told that its metadata is old, and when the last of those began.
    fenced: Option<(u32, Moment)>,
}

impl Positions {
    /// For a fetch from `offset` that gets `batches`.
    pub(super) fn note(&self, place: Place, partition: PartitionId, offset: i64, batches: &[Batch]) {
        let mut positions = self.0.borrow_mut();
        let before = positions.get(&place);
        if before.is_some() || positions.len() < MOST_POSITIONS {
            let read_from = before.filter(|it| it.partition == partition && it.last.contains(&offset));
            let read_from = read_from.and_then(|it| it.read_from);
            let read_from = read_from.or_else(|| batches.iter().any(|it| it.record_count() > 0).then_some(offset));
            let last = offset..=batches.last().map_or(offset, Batch::next_offset);
            positions.insert(place, Position { partition, last, read_from, fenced: None });
        }
    }

    /// For a client that has been told to look for another. That may be the same number.
    pub(super) fn forget(&self, place: Place) {
        self.0.borrow_mut().remove(&place);
    }

    /// Whether the client is still to be given time to ask for metadata.
    fn fence(&self, place: Place, now: Moment) -> bool {
        let mut positions = self.0.borrow_mut();
        let Some(position) = positions.get_mut(&place) else { return false };
        let (seconds, since) = position.fenced.get_or_insert((0, now));
        if now - *since >= Duration::from_secs(1) {
            (*seconds, *since) = (seconds.saturating_add(1), now);
        }
        *seconds < MOST_FENCED_SECONDS
    }
}

/// Refuses a fetch that may go on from where the connection stood in a deleted topic.
///
/// One that seeks there on purpose looks the same. So a client that checks epochs is made to learn the new one. It then
/// goes to the start by itself, unless it has sought.
pub(super) async fn check_fetch(
    broker: &Broker,
    Guest { positions, habits, .. }: &Guest,
    place: Place,
    partition: PartitionId,
    &FetchPartition { fetch_offset: offset, current_leader_epoch, .. }: &FetchPartition,
) -> Result<(), ErrorCode> {
    let former = positions.0.borrow().get(&place).filter(|it| it.partition != partition).cloned();
    let Some(former) = former.filter(|_| offset != 0 && broker.meta.version() >= ClusterVersion::SECOND) else {
        return Ok(());
    };
    if habits.checks_epochs() {
        let lead = Lead::of(broker).await.map_err(|_| ErrorCode::NotLeaderOrFollower)?;
        let knows_epoch = current_leader_epoch >= lead.announced_epoch(partition);
        if knows_epoch && former.read_from.is_some_and(|from| from < offset) {
            return Ok(());
        } else if !knows_epoch && positions.fence(place, broker.host.now()) {
            return Err(ErrorCode::FencedLeaderEpoch);
        }
    }
    if !former.last.contains(&offset) {
        return Ok(());
    }
    // Another member may have read the new topic just as far, and have handed the partition over.
    match broker.patiently(broker.meta.query(IsCommitted(partition, offset))).await {
        Ok(true) => Ok(()),
        Ok(false) => {
            reached("log-refuses-former-position");
            Err(ErrorCode::OffsetOutOfRange)
        }
        Err(_) => Err(ErrorCode::NotLeaderOrFollower),
    }
}

/// Whether a deleted topic of that name has reached `offset`, and the present one has not.
pub(super) fn is_only_former(view: &View, topic: &str, number: i32, offset: i64) -> bool {
    view.find(topic, number)
        .is_ok_and(|it| view.bounds(it).end < offset && offset <= view.layout.topics[topic].former_end(number))
}

/// Brings the view up to date wherever [`is_only_former`] would refuse an offset of `request`.
pub(super) async fn refresh_ends(broker: &Broker, request: &OffsetCommitRequest) -> Result<(), TimedOut> {
    let asked = request.topics.iter().flat_map(|topic| topic.partitions.iter().map(|it| (topic.name.as_str(), it)));
    let doubtful = asked
        .filter(|(topic, it)| is_only_former(&broker.view.borrow(), topic, it.partition_index, it.committed_offset));
    let doubtful = Vec::from_iter(doubtful.map(|(topic, it)| (topic, it.partition_index)));
    if doubtful.is_empty() { Ok(()) } else { broker.refresh(&doubtful).await }
}
