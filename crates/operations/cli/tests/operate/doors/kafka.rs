//! Who gets in at the Kafka port, and what each may do.

use std::time::Duration;

use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::StrBytes;
use tokio::io::AsyncReadExt;
use weir_clients::{Access, block_on};
use weir_cluster::LocalCluster;
use weir_kafka::{Client, Connection, Error, ErrorCode, Position, TopicPartition};
use weir_runtime::Host;

use super::wire::{Wire, fetch, readings};
use super::{PATIENCE, Secured};
use crate::command::{WEIR, succeed};
use crate::operate::http::one_machine;

#[test]
fn the_kafka_port_lets_in_only_users_and_the_clusters_own_certificates() {
    let cluster = Secured::start(0);
    block_on(async |host| {
        let mut plain = Connection::open(&host, &cluster.0.kafka()[0]).await.unwrap();
        assert!(plain.call(&MetadataRequest::default()).await.is_err(), "plain text");
        assert!(Wire::stranger(&cluster).await.call(1, &MetadataRequest::default()).await.is_err(), "no login");
        assert!(Wire::stranger(&cluster).await.produce(b"").await.is_err(), "no login");

        for (user, password) in [("reader", cluster.password("admin")), ("nobody", cluster.password("reader"))] {
            let mut wire = Wire::stranger(&cluster).await;
            let refusal = (Some(ErrorCode::SaslAuthenticationFailed), "wrong user or password".to_owned());
            assert_eq!(wire.log_in(user, &password).await, Err(refusal));
            assert!(!wire.is_served().await, "there is no second try");
        }
        let mut wire = Wire::stranger(&cluster).await;
        let offer = wire.call(1, &SaslHandshakeRequest::default().with_mechanism("PLAIN".into())).await.unwrap();
        assert_eq!(offer.error_code, ErrorCode::UnsupportedSaslMechanism.code());

        let foreigner = cluster.target(Access::Certificate(cluster.foreign_folder())).log(&host);
        let outcome = foreigner.at_most(PATIENCE, foreigner.partition_count("readings")).await;
        assert!(matches!(outcome, Err(Error::Untrusted(_))), "{outcome:?}");
        assert_eq!(stored(&host, &cluster).await, 0);
    });
}

#[test]
fn each_kafka_request_needs_its_own_right() {
    let cluster = Secured::start(0);
    let keeper = succeed(cluster.0.dir(), "user add keeper --rights administer");
    block_on(async |host| {
        let groups = "offsets commit join sync heartbeat leave delete";
        let holds = "commit-hold join-hold sync-hold heartbeat-hold leave-hold delete-hold";
        assert_eq!(allowed(Wire::user(&cluster, "reader").await).await, format!("fetch list {groups}"));
        // On an older connection, its commit could be one that was sent before the reader deleted the group.
        let mut administrator = Wire::stranger(&cluster).await;
        administrator.log_in("keeper", keeper.trim()).await.unwrap();
        assert_eq!(allowed(administrator).await, format!("create grow {groups} {holds}"));
        assert_eq!(stored(&host, &cluster).await, 0);
        assert_eq!(allowed(Wire::user(&cluster, "producer").await).await, "produce id");
        assert_eq!(stored(&host, &cluster).await, 1);

        let (partition, operator) = (TopicPartition::new("readings", 0), cluster.target(cluster.as_operator()));
        operator.log(&host).commit_offsets("hold:job", &[(partition.clone(), 0)]).await.unwrap();
        allowed(Wire::user(&cluster, "reader").await).await;
        assert_eq!(operator.log(&host).fetch_offsets("hold:job", &[partition]).await, Ok(vec![Some(0)]));
    });
}

pub(super) fn commit(group: &'static str, offset: i64) -> OffsetCommitRequest {
    let offset = OffsetCommitRequestPartition::default().with_committed_offset(offset);
    let topic = OffsetCommitRequestTopic::default().with_name(readings()).with_partitions(vec![offset]);
    OffsetCommitRequest::default().with_group_id(GroupId(group.into())).with_topics(vec![topic])
}

#[test]
fn a_removed_user_gets_nothing_done_by_requests_that_it_had_queued() {
    let cluster = Secured::start(0);
    let password = succeed(cluster.0.dir(), "user add leaver --rights read");
    block_on(async |host| {
        let [mut leaver, mut probe] = [Wire::stranger(&cluster).await, Wire::stranger(&cluster).await];
        for wire in [&mut leaver, &mut probe] {
            wire.log_in("leaver", password.trim()).await.unwrap();
        }
        // The fetch waits for a record, and the commit behind it.
        leaver.send(11, &fetch().with_min_bytes(1).with_max_wait_ms(30_000)).await.unwrap();
        leaver.send(7, &commit("group", 5)).await.unwrap();
        succeed(cluster.0.dir(), "user remove leaver");
        while probe.is_served().await {
            host.sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(Wire::user(&cluster, "producer").await.produce(b"secret").await.unwrap(), 0);
        assert!(leaver.0.read_u32().await.is_err(), "it was answered");
        let operator = cluster.target(cluster.as_operator()).log(&host);
        assert_eq!(operator.fetch_offsets("group", &[TopicPartition::new("readings", 0)]).await, Ok(vec![None]));
    });
}

#[test]
fn only_its_own_user_or_an_administrator_can_change_a_group() {
    let cluster = Secured::start(0);
    let password = succeed(cluster.0.dir(), "user add other --rights read");
    block_on(async |host| {
        let (mut owner, mut other) = (Wire::user(&cluster, "reader").await, Wire::stranger(&cluster).await);
        let join = |group: &'static str| {
            let request = JoinGroupRequest::default().with_group_id(GroupId(group.into()));
            request.with_session_timeout_ms(60_000).with_protocols(vec![Default::default()])
        };
        assert_eq!(owner.call(7, &commit("committed", 5)).await.unwrap().topics[0].partitions[0].error_code, 0);
        assert_eq!(owner.call(4, &join("joined")).await.unwrap().error_code, 0);

        other.log_in("other", password.trim()).await.unwrap();
        for group in ["committed", "joined"] {
            let delete = DeleteGroupsRequest::default().with_groups_names(vec![GroupId(group.into())]);
            let codes = [
                other.call(7, &commit(group, 1000)).await.unwrap().topics[0].partitions[0].error_code,
                other.call(2, &delete).await.unwrap().results[0].error_code,
                other.call(4, &join(group)).await.unwrap().error_code,
            ];
            assert_eq!(codes, [ErrorCode::GroupAuthorizationFailed.code(); 3], "{group}");
        }
        let (admin, partition) =
            (cluster.target(cluster.as_user("admin")).log(&host), TopicPartition::new("readings", 0));
        assert_eq!(admin.fetch_offsets("committed", std::slice::from_ref(&partition)).await, Ok(vec![Some(5)]));
        admin.commit_offsets("committed", &[(partition, 6)]).await.unwrap();
    });
    // The first three are for the group without members, which only the catalog knows of.
    for (request, count) in [("OffsetCommit", "count=1"), ("DeleteGroups", "count=2"), ("JoinGroup", "count=3")] {
        cluster.await_log("log", &["is refused", "other", request, count]);
    }
}

#[test]
fn only_its_own_user_or_an_administrator_can_speak_for_a_groups_members() {
    let cluster = Secured::start(0);
    let password = succeed(cluster.0.dir(), "user add other --rights read");
    block_on(async |_| {
        let (mut owner, mut other) = (Wire::user(&cluster, "reader").await, Wire::stranger(&cluster).await);
        other.log_in("other", password.trim()).await.unwrap();
        let group = || GroupId("invoices".into());
        let join = JoinGroupRequest::default().with_group_id(group());
        let join = join.with_session_timeout_ms(600_000).with_protocols(vec![Default::default()]);
        let member = owner.call(4, &join).await.unwrap();
        let (id, generation) = (|| member.member_id.clone(), member.generation_id);
        let sync =
            SyncGroupRequest::default().with_group_id(group()).with_member_id(id()).with_generation_id(generation);
        let beat =
            HeartbeatRequest::default().with_group_id(group()).with_member_id(id()).with_generation_id(generation);
        let commit = commit("invoices", 5).with_member_id(id()).with_generation_id_or_member_epoch(generation);
        let leave = LeaveGroupRequest::default().with_group_id(group()).with_member_id(id());
        let codes = [
            other.call(7, &commit).await.unwrap().topics[0].partitions[0].error_code,
            other.call(2, &sync).await.unwrap().error_code,
            other.call(2, &beat).await.unwrap().error_code,
            other.call(4, &join.with_member_id(id())).await.unwrap().error_code,
            other.call(2, &leave).await.unwrap().error_code,
        ];
        assert_eq!(codes, [ErrorCode::GroupAuthorizationFailed.code(); 5]);
        assert_eq!(owner.call(2, &sync).await.unwrap().error_code, 0);
        assert_eq!(Wire::user(&cluster, "admin").await.call(2, &leave).await.unwrap().error_code, 0);
        assert_eq!(owner.call(2, &beat).await.unwrap().error_code, ErrorCode::UnknownMemberId.code());
    });
}

/// 64 users may read, so each has an eighth of 16 MiB, whatever the others have taken.
#[test]
fn the_room_for_groups_is_divided_among_the_readers() {
    let cluster = Secured::start(0);
    let add = |number| succeed(cluster.0.dir(), &format!("user add user{number} --rights read"));
    // `reader` and `admin` are there from the start.
    let passwords = Vec::from_iter((0..62).map(add));
    block_on(async |_| {
        for (number, password) in passwords.iter().enumerate().take(2) {
            let mut wire = Wire::stranger(&cluster).await;
            wire.log_in(&format!("user{number}"), password.trim()).await.unwrap();
            let mut request = commit("", 5);
            request.topics[0].partitions[0].committed_metadata = Some("x".repeat(4096).into());
            let mut codes = Vec::new();
            for group in 0..405 {
                request.group_id = GroupId(format!("{number}-{group}").into());
                codes.push(wire.call(7, &request).await.unwrap().topics[0].partitions[0].error_code);
            }
            assert_eq!((&codes[..404], codes[404]), (&[0; 404][..], ErrorCode::InvalidCommitOffsetSize.code()));
        }
    });
}

/// A user who has no room for a group may still join it, and does not own it. Nor can it get rid of one that it is in.
#[test]
fn a_member_of_a_group_that_it_does_not_own_takes_no_partitions_from_the_next_owner() {
    let cluster = Secured::start(0);
    let password = succeed(cluster.0.dir(), "user add other --rights read");
    block_on(async |_| {
        let mut other = Wire::stranger(&cluster).await;
        other.log_in("other", password.trim()).await.unwrap();
        use_up_room_for_groups(&mut other).await;
        for (user, group) in [("reader", "one"), ("admin", "two")] {
            let mut owner = Wire::user(&cluster, user).await;
            let join = JoinGroupRequest::default().with_group_id(GroupId(group.into()));
            let join = join.with_session_timeout_ms(60_000).with_protocols(vec![Default::default()]);
            let first = other.call(4, &join).await.unwrap();
            let delete = DeleteGroupsRequest::default().with_groups_names(vec![GroupId(group.into())]);
            let refusal = other.call(2, &delete).await.unwrap().results[0].error_code;
            assert_eq!((first.error_code, refusal), (0, ErrorCode::NonEmptyGroup.code()));

            let beat = HeartbeatRequest::default().with_group_id(GroupId(group.into()));
            let beat = beat.with_member_id(first.member_id.clone()).with_generation_id(first.generation_id);
            let stay = async {
                while other.call(2, &beat).await.unwrap().error_code == 0 {}
                other.call(4, &join.clone().with_member_id(first.member_id)).await.unwrap()
            };
            let (welcome, again) = tokio::join!(owner.call(4, &join), stay);
            assert_ne!(again.error_code, 0, "it is a member of the group of {user}");
            assert_eq!(welcome.unwrap().members.len(), 1);
        }
    });
}

async fn use_up_room_for_groups(wire: &mut Wire) {
    let mut large = commit("", 5);
    large.topics[0].partitions[0].committed_metadata = Some("x".repeat(4096).into());
    let mut groups = (0..).map(|number| GroupId(format!("filler-{number}").into()));
    // A negative offset founds a group with nothing in it.
    for request in [large, commit("", -1)] {
        let mut code = 0;
        while code == 0 {
            let request = request.clone().with_group_id(groups.next().unwrap());
            code = wire.call(7, &request).await.unwrap().topics[0].partitions[0].error_code;
        }
        assert_eq!(code, ErrorCode::InvalidCommitOffsetSize.code());
    }
}

/// A consumer that is given the wrong group does just this.
#[test]
fn a_consumer_that_joins_the_jobs_hold_does_not_keep_the_job_from_moving_it() {
    let cluster = Secured::start(0);
    block_on(async |host| {
        let mut consumer = Wire::user(&cluster, "admin").await;
        let join = JoinGroupRequest::default().with_group_id(GroupId("hold:job".into()));
        let join = join.with_session_timeout_ms(600_000).with_protocols(vec![Default::default()]);
        assert_eq!(consumer.call(4, &join).await.unwrap().error_code, 0);
        let (job, partition) = (cluster.target(cluster.as_operator()).log(&host), TopicPartition::new("readings", 0));
        job.commit_offsets("hold:job", &[(partition.clone(), 1)]).await.unwrap();
        assert_eq!(job.fetch_offsets("hold:job", &[partition]).await, Ok(vec![Some(1)]));
    });
}

/// The port takes a client for one of the public only when it speaks, which is too late to date its connection.
#[test]
fn a_first_request_that_is_held_up_undoes_no_later_commit() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(false)).unwrap();
    block_on(async |host| {
        let mut given_up = Connection::open(&host, &cluster.kafka()[0]).await.unwrap();
        let (client, partition) = (Client::new(&host, cluster.kafka()), TopicPartition::new("readings", 0));
        client.commit_offsets("group", &[(partition.clone(), 200)]).await.unwrap();
        _ = given_up.call(&commit("group", 100)).await;
        assert_eq!(client.fetch_offsets("group", &[partition]).await, Ok(vec![Some(200)]));
    });
}

/// sarama sends each change of a setting by any of its connections, and says what it is only before it logs in.
#[test]
fn a_client_is_still_known_by_its_software_after_it_has_logged_in() {
    let cluster = Secured::start(0);
    let password = succeed(cluster.0.dir(), "user add keeper --rights administer");
    block_on(async |_| {
        let mut wires = [Wire::stranger(&cluster).await, Wire::stranger(&cluster).await];
        for wire in &mut wires {
            wire.call(3, &ApiVersionsRequest::default().with_client_software_name("sarama".into())).await.unwrap();
            wire.log_in("keeper", password.trim()).await.unwrap();
        }
        for (wire, ms) in wires.iter_mut().zip(["100000", "200000"]) {
            let config = alter_configs_request::AlterableConfig::default().with_name("retention.ms".into());
            let topic = alter_configs_request::AlterConfigsResource::default().with_resource_type(2);
            let topic =
                topic.with_resource_name("readings".into()).with_configs(vec![config.with_value(Some(ms.into()))]);
            let answer = wire.call(1, &AlterConfigsRequest::default().with_resources(vec![topic])).await.unwrap();
            assert_eq!(answer.responses[0].error_code, 0);
        }
    });
}

#[test]
fn only_administrators_change_topics_and_only_they_and_readers_see_groups() {
    let cluster = Secured::start(0);
    let keeper = succeed(cluster.0.dir(), "user add keeper --rights administer");
    block_on(async |_| {
        assert_eq!(try_tools(Wire::user(&cluster, "producer").await).await, "");
        assert_eq!(try_tools(Wire::user(&cluster, "reader").await).await, "groups members sizes");
        let mut administrator = Wire::stranger(&cluster).await;
        administrator.log_in("keeper", keeper.trim()).await.unwrap();
        assert_eq!(try_tools(administrator).await, "cut delete replace change forget groups members sizes");
    });
}

/// Names the tools' requests that were not refused for want of a right.
async fn try_tools(mut wire: Wire) -> String {
    let cut = delete_records_request::DeleteRecordsTopic::default().with_partitions(vec![Default::default()]);
    let cut = DeleteRecordsRequest::default().with_topics(vec![cut]);
    let delete = DeleteTopicsRequest::default().with_topic_names(vec![TopicName("none".into())]);
    let replace = AlterConfigsRequest::default().with_resources(vec![Default::default()]);
    let change = IncrementalAlterConfigsRequest::default().with_resources(vec![Default::default()]);
    let forget = OffsetDeleteRequest::default().with_group_id(GroupId("hold:audit".into()));
    let members = DescribeGroupsRequest::default().with_groups(vec![GroupId("group".into())]);
    not_refused([
        ("cut", wire.call(1, &cut).await.unwrap().topics[0].partitions[0].error_code),
        ("delete", wire.call(3, &delete).await.unwrap().responses[0].error_code),
        ("replace", wire.call(1, &replace).await.unwrap().responses[0].error_code),
        ("change", wire.call(0, &change).await.unwrap().responses[0].error_code),
        ("forget", wire.call(0, &forget).await.unwrap().error_code),
        ("groups", wire.call(2, &ListGroupsRequest::default()).await.unwrap().error_code),
        ("members", wire.call(4, &members).await.unwrap().groups[0].error_code),
        ("sizes", wire.call(3, &DescribeLogDirsRequest::default()).await.unwrap().error_code),
    ])
}

async fn stored(host: &Host, cluster: &Secured) -> i64 {
    let client = cluster.target(cluster.as_operator()).log(host);
    client.list_offsets(&[TopicPartition::new("readings", 0)], Position::Latest).await.unwrap()[0]
}

/// Makes every request that needs a right, and names those that were not refused for want of it.
async fn allowed(mut wire: Wire) -> String {
    let mut codes = try_topics(&mut wire).await;
    let request = OffsetFetchRequest::default().with_group_id(GroupId("group".into())).with_topics(None);
    codes.push(("offsets".to_owned(), wire.call(5, &request).await.unwrap().error_code));
    codes.extend(try_group(&mut wire, "group", "").await);
    codes.extend(try_group(&mut wire, "hold:job", "-hold").await);
    not_refused(codes.iter().map(|(name, code)| (name.as_str(), *code)))
}

fn not_refused<'a>(codes: impl IntoIterator<Item = (&'a str, i16)>) -> String {
    let refusals = [
        ErrorCode::TopicAuthorizationFailed,
        ErrorCode::GroupAuthorizationFailed,
        ErrorCode::ClusterAuthorizationFailed,
    ];
    let allowed = codes.into_iter().filter(|(_, code)| refusals.iter().all(|refusal| refusal.code() != *code));
    Vec::from_iter(allowed.map(|(name, _)| name)).join(" ")
}

async fn try_topics(wire: &mut Wire) -> Vec<(String, i16)> {
    let listed = ListOffsetsTopic::default().with_name(readings());
    let list =
        ListOffsetsRequest::default().with_topics(vec![listed.with_partitions(vec![ListOffsetsPartition::default()])]);
    let create = CreateTopicsRequest::default().with_topics(vec![CreatableTopic::default().with_name(readings())]);
    let grow =
        CreatePartitionsRequest::default().with_topics(vec![CreatePartitionsTopic::default().with_name(readings())]);
    let codes = [
        ("produce", wire.produce(b"reading").await.unwrap()),
        ("id", wire.call(1, &InitProducerIdRequest::default()).await.unwrap().error_code),
        ("fetch", wire.call(12, &fetch()).await.unwrap().responses[0].partitions[0].error_code),
        ("list", wire.call(4, &list).await.unwrap().topics[0].partitions[0].error_code),
        ("create", wire.call(4, &create).await.unwrap().topics[0].error_code),
        ("grow", wire.call(1, &grow).await.unwrap().results[0].error_code),
    ];
    codes.map(|(name, code)| (name.to_owned(), code)).into()
}

async fn try_group(wire: &mut Wire, group: &'static str, suffix: &str) -> Vec<(String, i16)> {
    let id = || GroupId(StrBytes::from_static_str(group));
    let offset = OffsetCommitRequestPartition::default().with_committed_offset(99);
    let topic = OffsetCommitRequestTopic::default().with_name(readings()).with_partitions(vec![offset]);
    let commit = OffsetCommitRequest::default().with_group_id(id()).with_topics(vec![topic]);
    let delete = DeleteGroupsRequest::default().with_groups_names(vec![GroupId("other".into()), id()]);
    let codes = [
        ("commit", wire.call(7, &commit).await.unwrap().topics[0].partitions[0].error_code),
        ("join", wire.call(4, &JoinGroupRequest::default().with_group_id(id())).await.unwrap().error_code),
        ("sync", wire.call(2, &SyncGroupRequest::default().with_group_id(id())).await.unwrap().error_code),
        ("heartbeat", wire.call(2, &HeartbeatRequest::default().with_group_id(id())).await.unwrap().error_code),
        ("leave", wire.call(2, &LeaveGroupRequest::default().with_group_id(id())).await.unwrap().error_code),
        ("delete", wire.call(2, &delete).await.unwrap().results[1].error_code),
    ];
    codes.map(|(name, code)| (format!("{name}{suffix}"), code)).into()
}
