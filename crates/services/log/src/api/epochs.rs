//! The leader epochs that clients are told. Weir's leaders need none, but clients hold on to the highest that they have seen
//! under a topic's name, and ignore whatever has a lower one. So none may ever go back.

use anyhow::Result;
use kafka_protocol::messages::offset_for_leader_epoch_request::OffsetForLeaderPartition;
use kafka_protocol::messages::offset_for_leader_epoch_response::{EpochEndOffset, OffsetForLeaderTopicResult};
use kafka_protocol::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};
use weir_catalog::incarnations::ListGaps;
use weir_catalog::log::{PartitionId, Topic};
use weir_kafka::ErrorCode;
use weir_runtime::{TimedOut, version::ClusterVersion};

use crate::{broker::Broker, door::Guest, view::View};

/// Above any of Apache Kafka's, which may come with offsets that are copied from there.
const FIRST: i32 = 1 << 30;
/// The numbers of incarnations follow the time in milliseconds. So divided, they fit above [`FIRST`] until after 2100.
const JUMP_PER_EPOCH: u64 = 4096;

/// That of a partition's batches. librdkafka silently stops committing if it goes back.
pub(super) fn of_batches(view: &View, partition: PartitionId) -> i32 {
    FIRST + view.rank(partition) as i32
}

/// Gives the epochs in metadata, which only [some topics](Topic::has_epochs) have. They are those of Weir 0.3.0 for as long as
/// the cluster can go back to that.
#[derive(Clone, Copy)]
pub(super) struct Announcer {
    /// How far they are ahead of the batches'.
    lead: i32,
}

impl Announcer {
    /// A cluster at version 3 has come by way of a release that announces none, and may go back to that.
    pub fn is_needed(broker: &Broker) -> bool {
        broker.meta.version() != ClusterVersion::THIRD
            && broker.view.borrow().layout.topics.values().any(Topic::has_epochs)
    }

    /// Weir's own reader would take an epoch for a sign of which records it has read.
    pub async fn of(broker: &Broker, guest: &Guest) -> Result<Option<Announcer>, TimedOut> {
        if guest.whereabouts.is_weir() || !Announcer::is_needed(broker) {
            return Ok(None);
        }
        let ask = || async { broker.meta.query(ListGaps).await.epochs.last().map_or(0, |gap| gap.next.0) };
        let jump = *broker.patiently(broker.latest_jump.get_or_init(ask)).await?;
        Ok(Some(Announcer { lead: (jump / JUMP_PER_EPOCH).try_into().unwrap_or(i32::MAX) }))
    }

    pub fn epoch(self, view: &View, topic: &Topic, partition: PartitionId) -> Option<i32> {
        topic.has_epochs().then(|| of_batches(view, partition).saturating_add(self.lead))
    }
}

/// A client that is told of an epoch asks where that of its last batch has ended. The log takes nothing back, so none ends.
///
/// But a position in a deleted topic means nothing in one that reuses its offsets. That epoch ends at 0, which sends the
/// client there.
pub(super) async fn ends(
    broker: &Broker,
    guest: &Guest,
    request: OffsetForLeaderEpochRequest,
) -> Result<OffsetForLeaderEpochResponse> {
    broker.refresh_layout().await?;
    guest.allowance.take_turn().await;
    let (view, rights) = (broker.view.borrow(), guest.visitor.rights());
    Ok(answer_each(&request, |topic, number, epoch| {
        let end = EpochEndOffset::default();
        let is_former = |partition: PartitionId| {
            view.layout.topics[topic].reuses_offsets() && (FIRST..FIRST + partition.0 as i32).contains(&epoch)
        };
        match view.find(topic, number) {
            _ if !rights.concern(topic) => end.with_error_code(ErrorCode::TopicAuthorizationFailed.code()),
            Ok(partition) if is_former(partition) => {
                end.with_leader_epoch(of_batches(&view, partition)).with_end_offset(0)
            }
            Ok(_) => end.with_leader_epoch(epoch).with_end_offset(i64::MAX),
            Err(code) => end.with_error_code(code.code()),
        }
    }))
}

/// `answer` gets the topic, the partition's number and the epoch.
pub(super) fn answer_each(
    request: &OffsetForLeaderEpochRequest,
    answer: impl Fn(&str, i32, i32) -> EpochEndOffset,
) -> OffsetForLeaderEpochResponse {
    let topics = request.topics.iter().map(|asked| {
        let answer = |it: &OffsetForLeaderPartition| {
            answer(&asked.topic, it.partition, it.leader_epoch).with_partition(it.partition)
        };
        let result = OffsetForLeaderTopicResult::default().with_topic(asked.topic.clone());
        result.with_partitions(asked.partitions.iter().map(answer).collect())
    });
    OffsetForLeaderEpochResponse::default().with_topics(topics.collect())
}
