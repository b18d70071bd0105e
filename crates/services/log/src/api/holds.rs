//! Holds for consumers that pick their own partitions, and so subscribe to nothing.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use kafka_protocol::messages::OffsetFetchRequest;
use weir_catalog::log::{
    AskOfHold, Committed, HOLD_PREFIX, PartitionId, Sender, SubscribeHold, check_topic_name, is_job_hold,
};
use weir_runtime::version::ClusterVersion;

use super::{Line, groups::outsider, offsets::check_group_id};
use crate::{broker::Broker, door::Guest};

/// Has a new hold cover the topics that `request` names. Gives those that its hold does not cover, and must refuse.
pub(super) async fn cover_asked_topics(
    broker: &Broker,
    guest: &Guest,
    line: Line,
    request: &OffsetFetchRequest,
    committed: &BTreeMap<PartitionId, Committed>,
) -> Result<BTreeSet<String>> {
    let group = request.group_id.as_str();
    let is_hold = group.starts_with(HOLD_PREFIX) && !is_job_hold(group) && check_group_id(group).is_ok();
    if !is_hold || broker.meta.version() < ClusterVersion::THIRD {
        return Ok(BTreeSet::new());
    }
    let has_offset = |name: &str| {
        broker.view.borrow().layout.topics.get(name).is_some_and(|it| it.ids().any(|id| committed.contains_key(&id)))
    };
    let mut topics = BTreeSet::from_iter(request.topics.iter().flatten().map(|topic| topic.name.to_string()));
    topics.retain(|name| check_topic_name(name).is_ok() && !has_offset(name));
    let origin = line.origin(guest, outsider(broker, group));
    if topics.is_empty() || !origin.is_administrator {
        // No other user can have a hold, and a consumer may never report that its commits fail.
        return Ok(if matches!(origin.sender, Sender::Alone { .. }) { topics } else { BTreeSet::new() });
    }
    broker.execute_for(guest, AskOfHold(SubscribeHold { origin, group: group.to_owned(), topics })).await
}
