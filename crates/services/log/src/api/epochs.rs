//! Tells which topic of a name a consumer's offset is from.
//!
//! A commit names its topic only by name. But most clients send the leader's epoch of the last batch that they read with
//! it. Weir's leaders need no epochs, so a batch has its partition's id there, which no later topic shares.
//!
//! The metadata of a topic that was made again has that epoch too, or [a higher one](Lead). Such clients then ask where
//! their last one [ended](ends).

use anyhow::Result;
use kafka_protocol::messages::offset_for_leader_epoch_response::{EpochEndOffset, OffsetForLeaderTopicResult};
use kafka_protocol::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};
use weir_catalog::{incarnations::ListGaps, log::PartitionId};
use weir_runtime::TimedOut;

use crate::broker::Broker;

/// Above any of Apache Kafka's, which may come with offsets that are copied from there.
const FIRST: i32 = 1 << 30;
/// The numbers of incarnations follow the time in milliseconds. So divided, they fit above [`FIRST`] until after 2100.
const JUMP_PER_EPOCH: u64 = 4096;

/// How far the epochs in metadata are ahead of those in batches.
///
/// A restore takes the partitions' ids back, and a client ignores metadata whose epoch has gone back. So those epochs jump
/// with the offsets. The batches' stay, since a position is still of the same topic.
#[derive(Clone, Copy)]
pub(super) struct Lead(u64);

impl Lead {
    pub async fn of(broker: &Broker) -> Result<Lead, TimedOut> {
        let ask = || async { broker.meta.query(ListGaps).await.epochs.last().map_or(0, |gap| gap.next.0) };
        let jump = *broker.patiently(broker.latest_jump.get_or_init(ask)).await?;
        Ok(Lead(jump / JUMP_PER_EPOCH))
    }

    pub fn announced_epoch(self, partition: PartitionId) -> i32 {
        epoch_of(partition).saturating_add(i32::try_from(self.0).unwrap_or(i32::MAX))
    }
}

pub(super) fn epoch_of(partition: PartitionId) -> i32 {
    FIRST + partition.0 as i32
}

pub(super) fn is_of_former_topic(epoch: i32, partition: PartitionId) -> bool {
    (FIRST..epoch_of(partition)).contains(&epoch)
}

/// A former topic's epoch ends at 0, which sends the client there. No other ever ends, since the log takes nothing back.
pub(super) async fn ends(
    broker: &Broker,
    request: OffsetForLeaderEpochRequest,
) -> Result<OffsetForLeaderEpochResponse> {
    broker.refresh_layout().await?;
    Ok(answer_each(&request, |topic, number, epoch| match broker.view.borrow().find(topic, number) {
        Ok(partition) if is_of_former_topic(epoch, partition) => {
            EpochEndOffset::default().with_leader_epoch(epoch_of(partition)).with_end_offset(0)
        }
        Ok(_) => EpochEndOffset::default().with_leader_epoch(epoch).with_end_offset(i64::MAX),
        Err(code) => EpochEndOffset::default().with_error_code(code.code()),
    }))
}

/// `answer` gets the topic, the partition's number and the epoch.
pub(super) fn answer_each(
    request: &OffsetForLeaderEpochRequest,
    answer: impl Fn(&str, i32, i32) -> EpochEndOffset,
) -> OffsetForLeaderEpochResponse {
    let topics = request.topics.iter().map(|asked| {
        let answers = asked.partitions.iter();
        let answers =
            answers.map(|it| answer(&asked.topic, it.partition, it.leader_epoch).with_partition(it.partition));
        OffsetForLeaderTopicResult::default().with_topic(asked.topic.clone()).with_partitions(answers.collect())
    });
    OffsetForLeaderEpochResponse::default().with_topics(topics.collect())
}
