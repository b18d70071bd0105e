//! Who gets in at the Kafka port, and what each may do.

use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::StrBytes;
use weir_clients::{Access, block_on};
use weir_kafka::{Connection, Error, ErrorCode, Position, TopicPartition};
use weir_runtime::Host;

use super::wire::{Wire, fetch, readings};
use super::{PATIENCE, Secured};
use crate::command::succeed;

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
        let mut administrator = Wire::stranger(&cluster).await;
        administrator.log_in("keeper", keeper.trim()).await.unwrap();
        let groups = "offsets commit join sync heartbeat leave delete";
        let holds = "commit-hold join-hold sync-hold heartbeat-hold leave-hold delete-hold";
        assert_eq!(allowed(Wire::user(&cluster, "reader").await).await, format!("fetch list {groups}"));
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
    let refusals = [
        ErrorCode::TopicAuthorizationFailed,
        ErrorCode::GroupAuthorizationFailed,
        ErrorCode::ClusterAuthorizationFailed,
    ];
    codes.retain(|(_, code)| refusals.iter().all(|refusal| refusal.code() != *code));
    Vec::from_iter(codes.into_iter().map(|(name, _)| name)).join(" ")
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
