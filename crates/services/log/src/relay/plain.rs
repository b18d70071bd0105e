//! What a relay carries before cluster version 3: the producers' own batches, which the leader checks again.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse, TopicName};
use weir_catalog::log::UserId;
use weir_kafka::ErrorCode;
use weir_security::Caller;

use crate::sequencer::{Fate, StreamEnd};
use crate::staging::{Pending, ValidBatch};
use crate::{broker::Broker, door::Guest};

/// The field that marks a request as relayed, and names its user.
const USER_TAG: i32 = 22_354;
/// The field that marks a batch which [carries on](ValidBatch::carries_on).
const CARRYOVER_TAG: i32 = 22_355;
/// The field that says what a batch was [compared with](ValidBatch::compared_with).
const COMPARED_TAG: i32 = 22_356;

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

pub(super) fn request(broker: &Broker, user: UserId, batches: &[Pending]) -> ProduceRequest {
    let (view, mut topics) = (broker.view.borrow(), Vec::<TopicProduceData>::new());
    for batches in batches.chunk_by(|a, b| a.batch.partition == b.batch.partition) {
        let (name, number) = view.layout.name_of(batches[0].batch.partition).expect("it has not been deleted");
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
    let user = Bytes::copy_from_slice(&user.0.to_be_bytes());
    ProduceRequest::default().with_topic_data(topics).with_unknown_tagged_field(USER_TAG, user)
}

pub(super) fn fates(response: &ProduceResponse) -> Vec<Fate> {
    let answers = response.responses.iter().flat_map(|it| &it.partition_responses);
    Vec::from_iter(answers.map(|answer| match ErrorCode::try_from_code(answer.error_code) {
        Some(ErrorCode::NotLeaderOrFollower) => Fate::NotLeader,
        error => Fate::Relayed(error.map_or(Ok(answer.base_offset), Err)),
    }))
}
