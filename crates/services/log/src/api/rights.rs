//! The right that each request needs, and what it is told without it.
//!
//! A request can be served only if it is [`Guarded`], so none is open by oversight. Produce, which is not served in
//! turn, checks for itself. Whatever gives or takes a topic's records also needs [`admit`] for that topic.

use anyhow::{Context, Result, ensure};
use kafka_protocol::messages::create_partitions_response::CreatePartitionsTopicResult;
use kafka_protocol::messages::create_topics_response::CreatableTopicResult;
use kafka_protocol::messages::delete_groups_response::DeletableGroupResult;
use kafka_protocol::messages::fetch_request::FetchTopic;
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse};
use kafka_protocol::messages::offset_commit_response::{OffsetCommitResponsePartition, OffsetCommitResponseTopic};
use kafka_protocol::messages::offset_fetch_response::{OffsetFetchResponsePartition, OffsetFetchResponseTopic};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::Request;
use weir_catalog::log::HOLD_PREFIX;
use weir_kafka::ErrorCode;
use weir_security::{Right, Rights};

use super::{Failure, text};
use crate::door::Guest;

/// A request that says who may make it.
pub(super) trait Guarded: Request {
    /// The answer for one who has only `rights`, or `None` if those are enough.
    fn refusal(&self, rights: &Rights) -> Option<Self::Response>;

    /// The group whose members it acts on. Another user's request is refused as if that user had no rights.
    fn group(&self) -> Option<&str> {
        None
    }
}

/// The rights that `guest` has at this moment.
pub(super) fn rights_of(guest: &Guest) -> Result<Rights> {
    guest.caller.rights().context("the user was removed, or has a new password")
}

/// For after a wait: fails unless `guest` still has just the `rights` that its request was let in with.
pub(super) fn confirm(guest: &Guest, rights: &Rights) -> Result<()> {
    ensure!(rights_of(guest)? == *rights, "the user's rights have changed");
    Ok(())
}

/// Lets `guest` use `right` on `topic`.
pub(super) fn admit(guest: &Guest, right: Right, topic: &str) -> Result<(), Failure> {
    guest.visitor.admit(right, topic).map_err(|reason| Failure::new(ErrorCode::TopicAuthorizationFailed, reason))
}

/// For a `request` that the catalog has refused, since its group is another user's.
pub(super) fn refuse_group(guest: &Guest, request: ApiKey) -> ErrorCode {
    guest.visitor.note_refusal(&format!("{request:?}"));
    ErrorCode::GroupAuthorizationFailed
}

/// Takes the topics that `guest` may not read out of a fetch, and gives their answers.
pub(super) fn withhold_records(guest: &Guest, request: &mut FetchRequest) -> Vec<FetchableTopicResponse> {
    // A topic that is asked for by an unknown id has no name, and gets an error for that.
    let is_refused = |it: &mut FetchTopic| !it.topic.is_empty() && admit(guest, Right::Read, &it.topic).is_err();
    request.topics.extract_if(.., is_refused).map(|topic| refuse_records(&topic)).collect()
}

fn refuse_records(topic: &FetchTopic) -> FetchableTopicResponse {
    let answer = |number| PartitionData::default().with_partition_index(number).with_error_code(for_topic());
    let answers = topic.partitions.iter().map(|asked| answer(asked.partition).with_high_watermark(-1));
    super::fetch::answer_about(topic).with_partitions(answers.collect())
}

/// Moving a hold forward loses records that the job has not read, and making one fills the disks.
fn may_change(group: &str, rights: &Rights) -> bool {
    rights.allow(Right::Administer) || rights.allow_some(Right::Read) && !group.starts_with(HOLD_PREFIX)
}

fn may_look(rights: &Rights) -> bool {
    rights.allow_some(Right::Read) || rights.allow(Right::Administer)
}

fn lacks(right: Right) -> String {
    format!("this user lacks the right to {right}; see `weir user list`")
}

fn for_topic() -> i16 {
    ErrorCode::TopicAuthorizationFailed.code()
}

fn for_group() -> i16 {
    ErrorCode::GroupAuthorizationFailed.code()
}

/// Every client needs these to find its way.
macro_rules! open_to_all_users {
    ($($request:ty),*) => {$(
        impl Guarded for $request {
            fn refusal(&self, _: &Rights) -> Option<Self::Response> {
                None
            }
        }
    )*};
}

open_to_all_users!(
    ApiVersionsRequest,
    MetadataRequest,
    FindCoordinatorRequest,
    DescribeConfigsRequest,
    ConsumerGroupHeartbeatRequest
);

macro_rules! for_members {
    ($($request:ty),*) => {$(
        impl Guarded for $request {
            fn refusal(&self, rights: &Rights) -> Option<Self::Response> {
                (!may_change(&self.group_id, rights)).then(|| Self::Response::default().with_error_code(for_group()))
            }

            fn group(&self) -> Option<&str> {
                Some(&self.group_id)
            }
        }
    )*};
}

for_members!(JoinGroupRequest, SyncGroupRequest, HeartbeatRequest, LeaveGroupRequest, OffsetDeleteRequest);

impl Guarded for InitProducerIdRequest {
    fn refusal(&self, rights: &Rights) -> Option<InitProducerIdResponse> {
        let code = ErrorCode::ClusterAuthorizationFailed.code();
        (!rights.allow_some(Right::Produce)).then(|| InitProducerIdResponse::default().with_error_code(code))
    }
}

impl Guarded for FetchRequest {
    fn refusal(&self, rights: &Rights) -> Option<FetchResponse> {
        let topics = self.topics.iter().map(refuse_records);
        (!rights.allow_some(Right::Read)).then(|| FetchResponse::default().with_responses(topics.collect()))
    }
}

impl Guarded for ListOffsetsRequest {
    fn refusal(&self, rights: &Rights) -> Option<ListOffsetsResponse> {
        let topics = self.topics.iter().map(|topic| {
            let answer = ListOffsetsPartitionResponse::default().with_error_code(for_topic());
            let answers = topic.partitions.iter().map(|it| answer.clone().with_partition_index(it.partition_index));
            ListOffsetsTopicResponse::default().with_name(topic.name.clone()).with_partitions(answers.collect())
        });
        (!rights.allow_some(Right::Read)).then(|| ListOffsetsResponse::default().with_topics(topics.collect()))
    }
}

impl Guarded for OffsetForLeaderEpochRequest {
    fn refusal(&self, rights: &Rights) -> Option<OffsetForLeaderEpochResponse> {
        let refusal = offset_for_leader_epoch_response::EpochEndOffset::default().with_error_code(for_topic());
        (!rights.allow_some(Right::Read)).then(|| super::epochs::answer_each(self, |_, _, _| refusal.clone()))
    }
}

impl Guarded for OffsetCommitRequest {
    fn refusal(&self, rights: &Rights) -> Option<OffsetCommitResponse> {
        let topics = self.topics.iter().map(|topic| {
            let answer = OffsetCommitResponsePartition::default().with_error_code(for_group());
            let answers = topic.partitions.iter().map(|it| answer.clone().with_partition_index(it.partition_index));
            OffsetCommitResponseTopic::default().with_name(topic.name.clone()).with_partitions(answers.collect())
        });
        (!may_change(&self.group_id, rights)).then(|| OffsetCommitResponse::default().with_topics(topics.collect()))
    }

    fn group(&self) -> Option<&str> {
        Some(&self.group_id)
    }
}

impl Guarded for OffsetFetchRequest {
    fn refusal(&self, rights: &Rights) -> Option<OffsetFetchResponse> {
        // Version 1 has no error for the whole request.
        let topics = self.topics.iter().flatten().map(|topic| {
            let answer = OffsetFetchResponsePartition::default().with_committed_offset(-1).with_error_code(for_group());
            let answers = topic.partition_indexes.iter().map(|&number| answer.clone().with_partition_index(number));
            OffsetFetchResponseTopic::default().with_name(topic.name.clone()).with_partitions(answers.collect())
        });
        (!may_look(rights))
            .then(|| OffsetFetchResponse::default().with_error_code(for_group()).with_topics(topics.collect()))
    }
}

/// If any of the groups is refused, none is deleted.
impl Guarded for DeleteGroupsRequest {
    fn refusal(&self, rights: &Rights) -> Option<DeleteGroupsResponse> {
        let result = DeletableGroupResult::default().with_error_code(for_group());
        let results = self.groups_names.iter().map(|group| result.clone().with_group_id(group.clone()));
        let is_allowed = self.groups_names.iter().all(|group| may_change(group, rights));
        (!is_allowed).then(|| DeleteGroupsResponse::default().with_results(results.collect()))
    }
}

impl Guarded for CreateTopicsRequest {
    fn refusal(&self, rights: &Rights) -> Option<CreateTopicsResponse> {
        let message = Some(text(lacks(Right::Administer)));
        let result = CreatableTopicResult::default().with_error_code(for_topic()).with_error_message(message);
        let results = self.topics.iter().map(|topic| result.clone().with_name(topic.name.clone()));
        (!rights.allow(Right::Administer)).then(|| CreateTopicsResponse::default().with_topics(results.collect()))
    }
}

impl Guarded for CreatePartitionsRequest {
    fn refusal(&self, rights: &Rights) -> Option<CreatePartitionsResponse> {
        let message = Some(text(lacks(Right::Administer)));
        let result = CreatePartitionsTopicResult::default().with_error_code(for_topic()).with_error_message(message);
        let results = self.topics.iter().map(|topic| result.clone().with_name(topic.name.clone()));
        (!rights.allow(Right::Administer)).then(|| CreatePartitionsResponse::default().with_results(results.collect()))
    }
}

impl Guarded for DeleteTopicsRequest {
    fn refusal(&self, rights: &Rights) -> Option<DeleteTopicsResponse> {
        let result = delete_topics_response::DeletableTopicResult::default().with_error_code(for_topic());
        let result = result.with_error_message(Some(text(lacks(Right::Administer))));
        let results =
            super::deleting::asked_in(self).map(|(name, id)| result.clone().with_name(name).with_topic_id(id));
        (!rights.allow(Right::Administer)).then(|| DeleteTopicsResponse::default().with_responses(results.collect()))
    }
}

impl Guarded for DeleteRecordsRequest {
    fn refusal(&self, rights: &Rights) -> Option<DeleteRecordsResponse> {
        use delete_records_response::{DeleteRecordsPartitionResult, DeleteRecordsTopicResult};
        let topics = self.topics.iter().map(|topic| {
            let answer = DeleteRecordsPartitionResult::default().with_error_code(for_topic()).with_low_watermark(-1);
            let answers = topic.partitions.iter().map(|it| answer.clone().with_partition_index(it.partition_index));
            DeleteRecordsTopicResult::default().with_name(topic.name.clone()).with_partitions(answers.collect())
        });
        (!rights.allow(Right::Administer)).then(|| DeleteRecordsResponse::default().with_topics(topics.collect()))
    }
}

macro_rules! for_changes_of_settings {
    ($($request:ty => $module:ident),*) => {$(
        impl Guarded for $request {
            fn refusal(&self, rights: &Rights) -> Option<Self::Response> {
                let result = $module::AlterConfigsResourceResponse::default().with_error_code(for_topic());
                let result = result.with_error_message(Some(text(lacks(Right::Administer))));
                let results = self.resources.iter().map(|it| {
                    result.clone().with_resource_type(it.resource_type).with_resource_name(it.resource_name.clone())
                });
                (!rights.allow(Right::Administer)).then(|| Self::Response::default().with_responses(results.collect()))
            }
        }
    )*};
}

for_changes_of_settings!(
    AlterConfigsRequest => alter_configs_response,
    IncrementalAlterConfigsRequest => incremental_alter_configs_response
);

impl Guarded for ListGroupsRequest {
    fn refusal(&self, rights: &Rights) -> Option<ListGroupsResponse> {
        (!may_look(rights)).then(|| ListGroupsResponse::default().with_error_code(for_group()))
    }
}

impl Guarded for DescribeGroupsRequest {
    fn refusal(&self, rights: &Rights) -> Option<DescribeGroupsResponse> {
        let result = describe_groups_response::DescribedGroup::default().with_error_code(for_group());
        let results = self.groups.iter().map(|group| result.clone().with_group_id(group.clone()));
        (!may_look(rights)).then(|| DescribeGroupsResponse::default().with_groups(results.collect()))
    }
}

impl Guarded for DescribeLogDirsRequest {
    fn refusal(&self, rights: &Rights) -> Option<DescribeLogDirsResponse> {
        let code = ErrorCode::ClusterAuthorizationFailed.code();
        (!may_look(rights)).then(|| DescribeLogDirsResponse::default().with_error_code(code))
    }
}
