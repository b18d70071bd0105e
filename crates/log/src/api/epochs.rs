//! Tells a consumer that has heard of a new [leader epoch](LeaderEpoch) whether what it has read is still in the log.

use anyhow::Result;
use kafka_protocol::messages::offset_for_leader_epoch_response::{EpochEndOffset, OffsetForLeaderTopicResult};
use kafka_protocol::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};
use weir_catalog::log::{EpochEnds, LeaderEpoch};

use crate::{broker::Broker, door::Guest};

/// Every answer is the catalog's, so any broker can give it, leader or not.
pub(super) async fn find_ends(
    broker: &Broker,
    guest: &Guest,
    request: OffsetForLeaderEpochRequest,
) -> Result<OffsetForLeaderEpochResponse> {
    broker.refresh_layout().await?;
    guest.allowance.take_turn().await;
    let asked = request.topics.iter().flat_map(|topic| topic.partitions.iter().map(|asked| (&topic.topic, asked)));
    let checks = Vec::from_iter(asked.map(|(topic, asked)| {
        let view = broker.view.borrow();
        view.check_epoch(asked.current_leader_epoch)?;
        Ok((view.find(topic, asked.partition)?, LeaderEpoch::named(asked.leader_epoch).unwrap_or(view.leader_epoch())))
    }));
    let ends = {
        let _call = guest.allowance.catalog_call().await;
        broker.patiently(broker.meta.query(EpochEnds(checks.iter().flatten().copied().collect()))).await?
    };

    let mut ends = ends.into_iter();
    let mut answers = checks.into_iter().map(|check: Result<_, weir_kafka::ErrorCode>| match check {
        Ok(_) => {
            let (LeaderEpoch(epoch), end) = ends.next().expect("each that passed was asked about");
            EpochEndOffset::default().with_leader_epoch(epoch).with_end_offset(end)
        }
        Err(code) => EpochEndOffset::default().with_error_code(code.code()),
    });
    let topics = request.topics.into_iter().map(|topic| {
        let answers =
            topic.partitions.iter().zip(answers.by_ref()).map(|(asked, it)| it.with_partition(asked.partition));
        OffsetForLeaderTopicResult::default().with_partitions(answers.collect()).with_topic(topic.topic)
    });
    Ok(OffsetForLeaderEpochResponse::default().with_topics(topics.collect()))
}
