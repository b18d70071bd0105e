//! Keeps a consumer from taking its position in a deleted topic into the next of that name.
//!
//! Both begin at offset 0, so a position does not say which it is from, unless it comes with an [epoch](super::epochs).
//! The broker goes by what it has seen that connection fetch, or that [member](crate::group::Readings) commit.

use std::{cell::RefCell, collections::BTreeMap, ops::RangeInclusive};

use kafka_protocol::messages::OffsetCommitRequest;
use weir_catalog::Tokenizer;
use weir_catalog::log::{IsCommitted, PartitionId};
use weir_kafka::ErrorCode;
use weir_runtime::{TimedOut, faults::reached, version::ClusterVersion};

use crate::{broker::Broker, view::View};

/// So that no connection takes over half a megabyte. Further partitions are not watched.
const MOST_POSITIONS: usize = 4096;

/// A hash of a topic's name, and the number of a partition.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(u64, i32);

impl Place {
    pub fn of(topic: &str, number: i32) -> Place {
        Place(Tokenizer::new(0).bytes(topic.as_bytes()).0, number)
    }
}

/// Where the client of one connection stands: between what it last asked for, and the end of what it got.
#[derive(Default)]
pub(crate) struct Positions(RefCell<BTreeMap<Place, (PartitionId, RangeInclusive<i64>)>>);

impl Positions {
    pub(super) fn note(&self, place: Place, partition: PartitionId, offsets: RangeInclusive<i64>) {
        let mut positions = self.0.borrow_mut();
        if positions.len() < MOST_POSITIONS || positions.contains_key(&place) {
            positions.insert(place, (partition, offsets));
        }
    }

    /// For a client that has been told to look for another. That may be the same number.
    pub(super) fn forget(&self, place: Place) {
        self.0.borrow_mut().remove(&place);
    }

    /// Refuses a fetch that goes on from where the connection stood in a deleted topic.
    pub(super) async fn check(
        &self,
        broker: &Broker,
        place: Place,
        partition: PartitionId,
        offset: i64,
    ) -> Result<(), ErrorCode> {
        let goes_on = self.0.borrow().get(&place).is_some_and(|(id, last)| *id != partition && last.contains(&offset));
        if !goes_on || offset == 0 || broker.meta.version() < ClusterVersion::SECOND {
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
