//! Restores of the stand-ins from a backup, and the group that is to witness them.

use std::cell::RefCell;
use std::collections::BTreeMap;

use kafka_protocol::messages::offset_commit_response::{OffsetCommitResponsePartition, OffsetCommitResponseTopic};
use kafka_protocol::messages::offset_fetch_response::{OffsetFetchResponsePartition, OffsetFetchResponseTopic};
use kafka_protocol::messages::{
    FindCoordinatorResponse, OffsetCommitRequest, OffsetCommitResponse, OffsetFetchRequest, OffsetFetchResponse,
};

use super::*;

/// For how long Kafka keeps an offset by default.
const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

#[test]
fn a_restore_is_noticed_by_the_group_alone() {
    simulated(async |host, cluster| {
        let kept = read_three(host, cluster, true).await;
        restore(cluster);
        assert!(matches!(resume(host, cluster, kept).await, Err(Error::Restored { .. })));
    });
}

/// As after an import of a savepoint.
#[test]
fn a_reader_with_other_groups_asks_those_that_witnessed_its_offset() {
    simulated(async |host, cluster| {
        let kept = ConsumerSettings { witness_group: Some("other".into()), ..read_three(host, cluster, true).await };
        restore(cluster);
        let outcome = resume(host, cluster, kept).await;
        assert!(matches!(outcome, Err(Error::Restored { group, .. }) if group == "witness"));
    });
}

#[test]
fn a_restore_is_not_put_down_to_an_expired_group_if_the_last_batch_is_another() {
    simulated(async |host, cluster| {
        let kept = read_three(host, cluster, true).await;
        restore(cluster);
        cluster.start.set(0);
        assert!(matches!(resume(host, cluster, kept).await, Err(Error::Diverged { .. })));
    });
}

#[test]
fn a_reader_that_may_not_use_its_group_stops_at_once() {
    simulated(async |host, cluster| {
        cluster.group.error.set(Some(ErrorCode::GroupAuthorizationFailed));
        let (mut consumer, began) = (open(host, cluster, settings(), 0), host.now());
        let error = loop {
            if let Err(error) = consumer.next().await {
                break error.to_string();
            }
        };
        assert!(error.contains("`witness`") && error.contains("Read on the group"), "{error}");
        assert!(host.now() - began < Duration::from_secs(1));
    });
}

#[test]
fn a_reader_says_so_if_it_needs_its_group_and_gets_no_answer() {
    simulated(async |host, cluster| {
        let kept = read_three(host, cluster, true).await;
        cluster.start.set(3);
        cluster.group.error.set(Some(ErrorCode::CoordinatorNotAvailable));
        let error = resume(host, cluster, kept).await.unwrap_err().to_string();
        assert!(error.contains("the group `witness`"), "{error}");
    });
}

/// The job then goes on without that machine. That would not help if the groups have no coordinator at all.
#[test]
fn a_partition_is_unanswered_if_its_reader_alone_is_cut_off_from_the_groups() {
    for error in [None, Some(ErrorCode::CoordinatorNotAvailable)] {
        simulated(async move |host, cluster| {
            cluster.group.is_out_of_reach.set(true);
            cluster.group.error.set(error);
            let consumer = open(host, cluster, settings(), 0);
            for _ in 0..14 {
                host.sleep(Duration::from_secs(1)).await;
                assert_eq!(consumer.is_unanswered(0), error.is_none());
            }
        });
    }
}

/// So answers a lone broker with Kafka's default settings, for ever.
#[test]
fn a_kafka_that_has_no_groups_is_not_read_and_the_error_names_the_setting() {
    simulated(async |host, cluster| {
        cluster.group.error.set(Some(ErrorCode::CoordinatorNotAvailable));
        let error = open(host, cluster, settings(), 0).next().await.unwrap_err().to_string();
        assert!(error.contains("offsets.topic.replication.factor"), "{error}");
    });
}

#[test]
fn a_restore_is_noticed_though_the_reader_stopped_before_it_had_committed() {
    simulated(async |host, cluster| {
        let kept = read_three(host, cluster, false).await;
        restore(cluster);
        assert!(resume(host, cluster, kept).await.is_err(), "records were skipped");
    });
}

// Expected to fail: known issue A35. Kafka answers just as if retention had deleted what was read.
#[test]
#[should_panic(expected = "records were skipped")]
fn a_restore_is_noticed_though_it_spares_the_group() {
    simulated(async |host, cluster| {
        let kept = read_three(host, cluster, true).await;
        let spared = cluster.group.offsets.take();
        restore(cluster);
        cluster.group.offsets.replace(spared);
        assert!(resume(host, cluster, kept).await.is_err(), "records were skipped");
    });
}

#[test]
fn a_restore_is_noticed_though_the_last_batch_was_written_again_in_its_place() {
    simulated(async |host, cluster| {
        let kept = read_three(host, cluster, true).await;
        restore(cluster);
        // Only the batch at offset 2 is left, and it is as it was.
        cluster.start.set(2);
        cluster.producer.set(-1);
        assert!(resume(host, cluster, kept).await.is_err(), "records were skipped");
    });
}

#[test]
fn a_reader_commits_nothing_to_a_kafka_that_was_restored_while_its_fetch_was_on_the_way() {
    simulated(async |host, cluster| {
        cluster.reply_time.set(Duration::from_millis(400));
        let mut consumer = open(host, cluster, settings(), 0);
        while cluster.fetches.get() == 0 {
            host.sleep(FETCH_TIME).await;
        }
        restore(cluster);
        assert!(matches!(consumer.next().await, Err(Error::OffsetOutOfRange { offset: 0, .. })));
        assert_eq!(cluster.group.offsets.take(), BTreeMap::new());
    });
}

#[test]
fn a_late_commit_of_a_reader_that_was_replaced_is_not_taken_for_a_restore() {
    for group in ["witness", "witness-spare"] {
        simulated(async move |host, cluster| {
            let kept = read_three(host, cluster, true).await;
            cluster.group.offsets.borrow_mut().insert(group.into(), 1);
            cluster.start.set(3);
            cluster.epoch.set(1);
            assert_eq!(resume(host, cluster, kept).await, Ok(6));
        });
    }
}

/// A worker is replaced after a second of silence, which is well within a fetch's time limit.
#[test]
fn a_reader_that_was_held_up_for_a_moment_does_not_set_both_groups_back() {
    simulated(async |host, cluster| {
        cluster.reply_time.set(Duration::from_millis(1500));
        let held_up = open(host, cluster, settings(), 0);
        while cluster.fetches.get() == 0 {
            host.sleep(FETCH_TIME).await;
        }
        cluster.reply_time.take();
        cluster.appended.set(3);
        let mut successor = open(host, cluster, settings(), 0);
        assert_eq!(successor.next().await.unwrap().next_offset, 6);
        let kept = keep(&successor, 6);
        drop(successor);
        // The other hears that it was replaced before its next fetch is answered.
        cluster.fetch_time.set(Duration::from_secs(10));
        host.sleep(Duration::from_secs(2)).await;
        drop(held_up);
        cluster.fetch_time.set(FETCH_TIME);
        assert_eq!(open(host, cluster, kept, 6).next().await.map(|it| it.next_offset), Ok(6));
    });
}

/// Otherwise the groups would vouch for any records that come to lie there.
#[test]
fn the_groups_go_back_with_a_log_that_has_lost_only_what_was_not_read() {
    simulated(async |host, cluster| {
        let groups = |offset| BTreeMap::from(["witness", "witness-spare"].map(|group| (group.to_owned(), offset)));
        cluster.group.offsets.replace(groups(100));
        read_three(host, cluster, false).await;
        assert_eq!(cluster.group.offsets.take(), groups(3));
    });
}

#[test]
fn a_reader_that_has_given_nothing_needs_no_witness() {
    simulated(async |host, cluster| {
        let mut consumer = open(host, cluster, settings(), 0);
        while consumer.testimony(0, 0).is_none() {
            host.sleep(FETCH_TIME).await;
        }
        let testimonies = [(TopicPartition::new("topic", 0), consumer.testimony(0, 0).unwrap())].into();
        cluster.group.offsets.take();
        consumer = open(host, cluster, ConsumerSettings { testimonies, ..settings() }, 0);
        assert_eq!(consumer.next().await.map(|it| it.next_offset), Ok(3));
    });
}

#[test]
fn a_quiet_partition_keeps_its_groups_from_expiring() {
    simulated(async |host, cluster| {
        let mut consumer = open(host, cluster, settings(), 0);
        consumer.next().await.unwrap();
        cluster.group.offsets.take();
        while cluster.group.offsets.borrow().len() < 2 {
            _ = host.timeout(Duration::from_secs(1), consumer.next()).await;
        }
    });
}

#[test]
fn a_job_goes_on_though_it_was_down_for_longer_than_kafka_keeps_offsets() {
    simulated(async |host, cluster| {
        let kept = read_three(host, cluster, true).await;
        cluster.group.age_by(WEEK * 520);
        resume(host, cluster, kept).await.unwrap();
    });
}

#[test]
fn a_reader_gives_nothing_and_says_so_while_its_commits_fail() {
    simulated(async |host, cluster| {
        cluster.group.commit_error.set(Some(ErrorCode::CoordinatorNotAvailable));
        let outcome = open(host, cluster, settings(), 0).next().await;
        assert!(matches!(outcome, Err(Error::Unwitnessed { .. })), "{outcome:?}");
    });
}

/// Gives what a checkpoint would keep.
async fn read_three(host: &Host, cluster: &Cluster, waits_for_commit: bool) -> ConsumerSettings {
    let mut consumer = open(host, cluster, settings(), 0);
    assert_eq!(consumer.next().await.unwrap().next_offset, 3);
    while waits_for_commit && consumer.testimony(0, 3).is_none() {
        host.sleep(FETCH_TIME).await;
    }
    keep(&consumer, 3)
}

fn keep(consumer: &Consumer, offset: i64) -> ConsumerSettings {
    let partition = TopicPartition::new("topic", 0);
    ConsumerSettings {
        fingerprints: [(partition.clone(), consumer.fingerprint(0, offset).unwrap())].into(),
        testimonies: consumer.testimony(0, offset).map(|it| (partition, it)).into_iter().collect(),
        ..settings()
    }
}

/// The backup is empty. Others take the three offsets that were read, and retention deletes those.
fn restore(cluster: &Cluster) {
    cluster.group.offsets.take();
    cluster.restarts.update(|count| count + 1);
    cluster.producer.set(7);
    cluster.start.set(3);
    cluster.epoch.set(1);
}

async fn resume(host: &Host, cluster: &Cluster, kept: ConsumerSettings) -> Result<i64, Error> {
    Ok(open(host, cluster, kept, 3).next().await?.next_offset)
}

fn settings() -> ConsumerSettings {
    ConsumerSettings { witness_group: Some("witness".into()), ..Default::default() }
}

fn open(host: &Host, cluster: &Cluster, settings: ConsumerSettings, offset: i64) -> Consumer {
    cluster.consumer_with(host, offset, settings)
}

/// The groups that the stand-ins have.
#[derive(Default)]
pub(super) struct Group {
    offsets: RefCell<BTreeMap<String, i64>>,
    /// For how long each group's last commit is kept.
    lifetimes: RefCell<BTreeMap<String, Duration>>,
    is_out_of_reach: Cell<bool>,
    commit_error: Cell<Option<ErrorCode>>,
    /// What they say when they are asked for its coordinator.
    error: Cell<Option<ErrorCode>>,
}

impl Group {
    fn age_by(&self, time: Duration) {
        self.offsets.borrow_mut().retain(|group, _| self.lifetimes.borrow()[group] > time);
    }

    pub fn answer(&self, broker: &Address, (key, version): (ApiKey, i16), mut request: Bytes, answer: &mut BytesMut) {
        let name = topic_name("topic");
        match key {
            ApiKey::FindCoordinator => FindCoordinatorResponse::default()
                .with_error_code(self.error.get().map_or(0, |error| error.code()))
                .with_host(StrBytes::from_string(broker.host.clone()))
                .with_port(if self.is_out_of_reach.get() { 1 } else { broker.port.into() })
                .encode(answer, version),
            ApiKey::OffsetCommit => {
                let request = OffsetCommitRequest::decode(&mut request, version).unwrap();
                let code = self.commit_error.get().map_or(0, |error| error.code());
                if code == 0 {
                    let offset = request.topics[0].partitions[0].committed_offset;
                    self.offsets.borrow_mut().insert(request.group_id.to_string(), offset);
                    let lifetime = request.retention_time_ms.try_into().map_or(WEEK, Duration::from_millis);
                    self.lifetimes.borrow_mut().insert(request.group_id.to_string(), lifetime);
                }
                let done = vec![OffsetCommitResponsePartition::default().with_error_code(code)];
                let topic = OffsetCommitResponseTopic::default().with_name(name).with_partitions(done);
                OffsetCommitResponse::default().with_topics(vec![topic]).encode(answer, version)
            }
            _ => {
                let asked = OffsetFetchRequest::decode(&mut request, version).unwrap();
                assert!(asked.require_stable, "after a crash, Kafka would answer with older offsets");
                let group = asked.group_id;
                let offset = self.offsets.borrow().get(group.as_str()).copied().unwrap_or(-1);
                let found = OffsetFetchResponsePartition::default().with_committed_offset(offset);
                let topic = OffsetFetchResponseTopic::default().with_name(name).with_partitions(vec![found]);
                OffsetFetchResponse::default().with_topics(vec![topic]).encode(answer, version)
            }
        }
        .unwrap();
    }
}
