//! The client's questions about offsets.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::future::try_join_all;
use kafka_protocol::messages::{
    BrokerId, FindCoordinatorRequest, GroupId, ListOffsetsRequest, OffsetCommitRequest, OffsetCommitResponse,
    OffsetFetchRequest, OffsetFetchResponse,
    list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic},
    offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic},
    offset_fetch_request::OffsetFetchRequestTopic,
};
use kafka_protocol::protocol::StrBytes;
use weir_runtime::Address;

use crate::client::{broker_address, by_topic};
use crate::consumer::READ_COMMITTED;
use crate::signature::sign;
use crate::{Client, Connection, Error, ErrorCode, Metadata, TopicPartition};

const READ_UNCOMMITTED: i8 = 0;

/// A partition of Weir's log may begin above 0, though it has lost no record. This tagged field tells that from expiry.
///
/// In a request for offsets, it asks for [`Position::AfterExpired`]. In a fetch, it asks that a partition's answer have the
/// field too, if no record has ever lain between the offset that was asked for and the partition's start.
pub const ORIGIN_TAG: i32 = 0x574F;

/// A place in a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    /// The first offset that the log still holds.
    Earliest,
    /// The same, but 0 where Weir's log still has all that the partition ever took. It serves a reader from there.
    AfterExpired,
    /// The offset that a reader can get to: that of the next record, or of the first in an open transaction.
    Latest,
    /// The offset that the next record will get, by the word of a broker that is known to lead.
    End,
    /// The first record whose timestamp is this or later. The offset is -1 if there is none.
    Timestamp(i64),
}

impl Client {
    /// The offset at `position` in each of `partitions`, in their order.
    pub async fn list_offsets(&self, partitions: &[TopicPartition], position: Position) -> Result<Vec<i64>, Error> {
        let topics = Vec::from_iter(partitions.iter().map(|it| it.topic.as_str()).collect::<BTreeSet<_>>());
        self.retry(async |limit| {
            let mut metadata = self.metadata(&topics).await?;
            if position == Position::End {
                self.insist_on_leaders(partitions, &mut metadata).await?;
            }
            self.ask_leaders(partitions, &metadata, position, limit).await
        })
        .await
    }

    /// From the [earliest](Position::Earliest) offset to the [end](Position::End) of each partition of `topic`. It is sure
    /// to have each that had taken a record before the call.
    pub async fn bounds(&self, topic: &str) -> Result<Vec<Range<i64>>, Error> {
        self.retry(async |limit| {
            let mut metadata = match self.acquaintance {
                Some(_) => self.fullest_metadata(topic).await?,
                None => self.metadata(&[topic]).await?,
            };
            let count = metadata.leaders.get(topic).ok_or_else(|| Error::UnknownTopic(topic.to_owned()))?.len();
            let partitions = Vec::from_iter((0..count as i32).map(|number| TopicPartition::new(topic, number)));
            self.insist_on_leaders(&partitions, &mut metadata).await?;
            let ends = self.ask_leaders(&partitions, &metadata, Position::End, limit).await?;
            let beginnings = self.ask_leaders(&partitions, &metadata, Position::Earliest, limit).await?;
            Ok(beginnings.into_iter().zip(ends).map(|(beginning, end)| beginning.min(end)..end).collect())
        })
        .await
    }

    /// Asks all leaders at once.
    async fn ask_leaders(
        &self,
        partitions: &[TopicPartition],
        metadata: &Metadata,
        position: Position,
        limit: Duration,
    ) -> Result<Vec<i64>, Error> {
        let ask = async |(leader, led)| match (list_request(led, position), &self.acquaintance) {
            (request, Some(_)) => self.ask_often(&leader, &request, limit).await,
            (request, None) => self.ask(&leader, &request, limit).await,
        };
        let (responses, mut offsets) =
            (try_join_all(by_leader(partitions, metadata)?.into_iter().map(ask)).await?, BTreeMap::new());
        for topic in responses.into_iter().flat_map(|response| response.topics) {
            for answer in topic.partitions {
                let partition = TopicPartition::new(topic.name.as_str(), answer.partition_index);
                Error::check(answer.error_code, format_args!("to list the offsets of {partition}"))?;
                offsets.insert(partition, answer.offset);
            }
        }
        let offsets = partitions.iter().map(|partition| offsets.get(partition).copied());
        offsets.collect::<Option<_>>().ok_or_else(|| Error::unanswered("a partition was left out"))
    }

    /// Records how far `group` has read. In Weir's log, a group whose id starts with `hold:` holds retention back.
    pub async fn commit_offsets(&self, group: &str, offsets: &[(TopicPartition, i64)]) -> Result<(), Error> {
        let mut request = commit_request(group, offsets);
        if let Some(realm) = self.realm {
            request = sign(request, realm);
        }
        let commit = async |mut connection: Connection| {
            match check_commit(group, &connection.call(&request).await?) {
                // Weir's log sets no offset back for a client that has had no answer yet, and so may be long gone.
                Err(Error::Refused { code: ErrorCode::CoordinatorLoadInProgress, .. }) => {
                    Ok(check_commit(group, &connection.call(&request).await?))
                }
                outcome => Ok(outcome),
            }
        };
        self.retry(async |limit| self.talk(&self.coordinator(group, limit).await?, limit, commit).await?).await
    }

    /// The offset that `group` last committed, if any, for each of `partitions`, in their order.
    pub async fn fetch_offsets(&self, group: &str, partitions: &[TopicPartition]) -> Result<Vec<Option<i64>>, Error> {
        let request = offsets_request(group, partitions);
        self.retry(async |limit| {
            read_offsets(group, partitions, self.ask(&self.coordinator(group, limit).await?, &request, limit).await?)
        })
        .await
    }

    /// Fails unless each of `partitions` whose leaders have epochs has a confirmed one, which `metadata` then names.
    async fn insist_on_leaders(&self, partitions: &[TopicPartition], metadata: &mut Metadata) -> Result<(), Error> {
        let doubtful = Vec::from_iter(partitions.iter().filter(|partition| metadata.epoch(partition).is_some()));
        if doubtful.is_empty() {
            return Ok(());
        }
        let confirmed = self.confirm_leaders(&doubtful).await;
        self.leaders.reconcile(metadata);
        match doubtful.iter().zip(confirmed).find(|(_, epoch)| epoch.is_none()) {
            Some((partition, _)) => Err(Error::unanswered(format_args!("not all replicas of {partition} answer"))),
            None => Ok(()),
        }
    }

    /// It calls `note_refusal` whenever Kafka says that there is none, which it would say to any machine.
    pub(crate) async fn connect_to_coordinator(
        &self,
        group: &str,
        note_refusal: &dyn Fn(),
    ) -> Result<(Address, Connection), Error> {
        self.retry(async |limit| {
            let found = self.coordinator(group, limit).await;
            if matches!(found, Err(Error::Refused { .. })) {
                note_refusal();
            }
            let broker = found?;
            self.talk(&broker, limit, async |connection| Ok((broker.clone(), connection))).await
        })
        .await
    }

    async fn coordinator(&self, group: &str, limit: Duration) -> Result<Address, Error> {
        let found = self.ask_any(&FindCoordinatorRequest::default().with_key(group_id(group).0), limit).await?;
        Error::check(found.error_code, format_args!("to find the coordinator of `{group}`"))?;
        broker_address(&found.host, found.port)
    }
}

pub(crate) fn offsets_request(group: &str, partitions: &[TopicPartition]) -> OffsetFetchRequest {
    let topics = by_topic(partitions.iter().map(|partition| (partition, partition.partition)))
        .map(|(name, numbers)| OffsetFetchRequestTopic::default().with_name(name).with_partition_indexes(numbers));
    // Otherwise Kafka 4 answers as of a high watermark that a crash may have set back, and leaves out the latest commits.
    let request = OffsetFetchRequest::default().with_require_stable(true);
    request.with_group_id(group_id(group)).with_topics(Some(topics.collect()))
}

pub(crate) fn read_offsets(
    group: &str,
    partitions: &[TopicPartition],
    response: OffsetFetchResponse,
) -> Result<Vec<Option<i64>>, Error> {
    Error::check(response.error_code, format_args!("to give the offsets of `{group}`"))?;
    let mut offsets = BTreeMap::new();
    for topic in response.topics {
        for answer in topic.partitions {
            Error::check(answer.error_code, format_args!("to give the offsets of `{group}`"))?;
            let partition = TopicPartition::new(topic.name.as_str(), answer.partition_index);
            offsets.insert(partition, answer.committed_offset);
        }
    }
    Ok(partitions.iter().map(|key| offsets.get(key).copied().filter(|&offset| offset >= 0)).collect())
}

pub(crate) fn commit_request(group: &str, offsets: &[(TopicPartition, i64)]) -> OffsetCommitRequest {
    let entries = offsets.iter().map(|(partition, offset)| {
        let entry = OffsetCommitRequestPartition::default().with_partition_index(partition.partition);
        (partition, entry.with_committed_offset(*offset))
    });
    let topics = by_topic(entries)
        .map(|(name, entries)| OffsetCommitRequestTopic::default().with_name(name).with_partitions(entries));
    OffsetCommitRequest::default().with_group_id(group_id(group)).with_topics(topics.collect())
}

pub(crate) fn check_commit(group: &str, response: &OffsetCommitResponse) -> Result<(), Error> {
    let mut answers = response.topics.iter().flat_map(|topic| &topic.partitions);
    answers.try_for_each(|answer| Error::check(answer.error_code, format_args!("the offsets of `{group}`")))
}

fn by_leader<'a>(
    partitions: &'a [TopicPartition],
    metadata: &Metadata,
) -> Result<BTreeMap<Address, BTreeSet<&'a TopicPartition>>, Error> {
    let mut led: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for partition in partitions {
        let leader = metadata.leaders.get(&partition.topic).and_then(|all| all.get(partition.partition as usize));
        let leader = leader.ok_or_else(|| Error::UnknownTopic(partition.to_string()))?;
        let leader = leader.clone().ok_or_else(|| Error::unanswered(format_args!("{partition} has no leader")))?;
        led.entry(leader).or_default().insert(partition);
    }
    Ok(led)
}

fn list_request(partitions: BTreeSet<&TopicPartition>, position: Position) -> ListOffsetsRequest {
    let timestamp = match position {
        Position::Earliest | Position::AfterExpired => -2,
        Position::Latest | Position::End => -1,
        Position::Timestamp(timestamp) => timestamp.max(0),
    };
    let entry = ListOffsetsPartition::default().with_timestamp(timestamp);
    let entries = partitions.into_iter().map(|key| (key, entry.clone().with_partition_index(key.partition)));
    let topics = by_topic(entries).map(|(name, all)| ListOffsetsTopic::default().with_name(name).with_partitions(all));
    ListOffsetsRequest::default()
        .with_replica_id(BrokerId(-1))
        .with_isolation_level(if position == Position::End { READ_UNCOMMITTED } else { READ_COMMITTED })
        .with_unknown_tagged_fields(
            (position == Position::AfterExpired).then(|| (ORIGIN_TAG, Default::default())).into_iter().collect(),
        )
        .with_topics(topics.collect())
}

fn group_id(group: &str) -> GroupId {
    GroupId(StrBytes::from_string(group.to_owned()))
}
