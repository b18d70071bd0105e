//! What one client can cost a broker, and the other clients.

use std::time::Duration;

use bytes::{BufMut, Bytes};
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::*;
use weir_kafka::{Batch, BatchBuilder, Compression, Connection, ErrorCode, HEADER_BYTES, Position};
use weir_simulator::{Machine, check_seeds};

use crate::world::*;

/// A valid batch of `mebibytes` records of zeros.
fn zeros(compression: Compression, mebibytes: usize) -> Bytes {
    let mut builder = BatchBuilder::default();
    (0..mebibytes).for_each(|_| builder.push(0, None, Some(&[0; 1 << 20])));
    builder.finish(compression, None).bytes().clone()
}

/// A valid batch of `count` records without key, value or timestamp. It is stored as one batch, and not as columns.
fn empty_records(count: usize) -> Bytes {
    let mut builder = BatchBuilder::default();
    (0..count).for_each(|_| builder.push(-1, None, None));
    builder.finish(Compression::Zstd, None).bytes().clone()
}

/// A well-formed batch of one record, which has nothing but `count` empty headers.
fn empty_headers(count: usize) -> Bytes {
    fn varint(number: usize) -> Vec<u8> {
        let groups = (0..=(2 * number).ilog2() / 7).map(|group| ((2 * number) >> (7 * group)) as u8 | 0x80);
        let mut bytes = Vec::from_iter(groups);
        *bytes.last_mut().unwrap() &= 0x7f;
        bytes
    }
    let record = [vec![0, 0, 0, 1, 1], varint(count), vec![0; 2 * count]].concat();
    let mut batch = zeros(Compression::Zstd, 1)[..HEADER_BYTES].to_vec();
    batch.extend(zstd::bulk::compress(&[varint(record.len()), record].concat(), 0).unwrap());
    let length = batch.len() as u32 - 12;
    (&mut batch[8..]).put_u32(length);
    resealed(batch.into())
}

/// An uncompressed batch of one record.
fn plain(bytes: usize) -> Bytes {
    let mut builder = BatchBuilder::default();
    builder.push(0, None, Some(&vec![0; bytes]));
    builder.finish(Compression::None, None).bytes().clone()
}

#[test]
fn headers_count_towards_the_size_of_a_record() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = world.connect().await;
        let refusal = write(&mut connection, produce(empty_headers(16_000_000))).await;
        assert_eq!(refusal, Err(ErrorCode::MessageTooLarge));
        assert_eq!(write(&mut connection, produce(empty_headers(100_000))).await, Ok(0));
    });
}

#[test]
fn a_batch_that_compresses_very_well_is_accepted() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = world.connect().await;
        for (offset, compression) in (0..).step_by(31).zip(Compression::ALL) {
            assert_eq!(write(&mut connection, produce(zeros(compression, 31))).await, Ok(offset), "{compression:?}");
        }
    });
}

#[test]
fn a_fetch_is_limited_by_what_it_expands_to() {
    let cases = [
        (zeros(Compression::Zstd, 31), 4),
        (zeros(Compression::Gzip, 31), 4),
        (zeros(Compression::Lz4, 31), 4),
        (empty_records(300_000), 3),
        (empty_headers(500_000), 7),
    ];
    for tail_bytes in [0, 64 << 20] {
        let cases = cases.clone();
        check_seeds(0..1, async move |simulation| {
            let world = World::start(&simulation, 1, move |settings| settings.tail_bytes = tail_bytes).await;
            let mut connection = world.connect().await;
            for (sent, most) in &cases {
                let mut offset = world.offset(Position::Latest).await;
                for _ in 0..=*most {
                    write(&mut connection, produce(sent.clone())).await.unwrap();
                }
                let (end, mut counts) = (world.offset(Position::Latest).await, Vec::new());
                while offset < end {
                    let mut request = fetch(offset);
                    request.topics[0].partitions[0].partition_max_bytes = i32::MAX;
                    let mut fetched = connection.call(&request).await.unwrap();
                    let mut bytes = fetched.responses[0].partitions[0].records.take().unwrap();
                    let batches = Vec::from_iter(std::iter::from_fn(|| Batch::split_from(&mut bytes).unwrap()));
                    assert!(
                        batches.iter().all(|batch| batch.leader_epoch() == Some(1 << 30)),
                        "a footprint passes for an epoch"
                    );
                    offset = batches.last().unwrap().next_offset();
                    counts.push(batches.len());
                }
                assert_eq!(counts, [*most, 1]);
            }
        });
    }
}

#[test]
fn a_batch_of_more_records_than_a_fetch_may_hold_is_refused() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let refusal = write(&mut world.connect().await, produce(empty_records(1_100_000))).await;
        assert_eq!(refusal, Err(ErrorCode::MessageTooLarge));
    });
}

#[test]
fn what_is_staged_counts_although_nobody_waits_for_it() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.trusted_bytes = 8 << 20).await;
        let request = produce(plain(1 << 20)).with_acks(0);
        world.set_stores_paused(true);
        for _ in 0..14 {
            let _ = world.connect().await.send(&request).await;
            simulation.sleep(Duration::from_millis(50)).await;
        }
        world.set_stores_paused(false);
        simulation.sleep(seconds(30)).await;
        let stored = world.offset(Position::Latest).await;
        assert!((1..=8).contains(&stored), "{stored} MiB were staged");
        assert_eq!(write(&mut world.connect().await, produce(plain(1 << 20))).await, Ok(stored));
    });
}

#[test]
fn what_expands_out_of_proportion_is_throttled_and_holds_up_nobody_else() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut bomber, mut bystander) = (world.connect().await, world.connect().await);
        let mut request = produce(zeros(Compression::Zstd, 31)).with_timeout_ms(4_000);
        let batches = &mut request.topic_data[0].partition_data;
        batches.resize(40, batches[0].clone());
        bomber.send(&request).await.unwrap();
        simulation.sleep(Duration::from_millis(100)).await;

        let written = write(&mut bystander, produce(batch("honest", 0, None))).await;
        assert_eq!(written, Ok(0), "it need not wait for the request that came first");
        let answers = bomber.receive::<ProduceRequest>().await.unwrap().responses.remove(0).partition_responses;
        let taken = answers.iter().take_while(|answer| answer.error_code == 0).count();
        assert!((1..=6).contains(&taken), "{taken} batches were expanded in the request's time");
        assert!(answers[taken..].iter().all(|answer| answer.error_code == ErrorCode::RequestTimedOut.code()));
        assert_eq!(world.offset(Position::Latest).await, 1 + 31 * taken as i64);
    });
}

#[test]
fn a_long_request_takes_turns_with_others() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        // Work takes no time in a simulation, but giving up the thread can.
        world.leader().await.set_yield_time(Duration::from_millis(20));
        let (mut hog, mut bystander) = (world.connect().await, world.connect().await);
        hog.send(&produce(zeros(Compression::None, 30))).await.unwrap();
        simulation.sleep(Duration::from_millis(400)).await;
        assert_eq!(write(&mut bystander, produce(batch("small", 0, None))).await, Ok(0));
        assert_eq!(fate(&mut hog).await, Ok(1));
    });
}

#[test]
fn a_partition_that_is_named_again_is_not_served_again() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = world.connect().await;
        write(&mut connection, produce(batch("only", 0, None))).await.unwrap();
        let once = [0, ErrorCode::InvalidRequest.code(), ErrorCode::InvalidRequest.code()];

        let mut request = fetch(0);
        request.topics = vec![request.topics[0].clone(); 3];
        let answers = connection.call(&request).await.unwrap().responses;
        assert_eq!(Vec::from_iter(answers.iter().map(|topic| topic.partitions[0].error_code)), once);

        let topic = ListOffsetsTopic::default().with_name(topic_name(TOPIC));
        let topics = vec![topic.with_partitions(vec![ListOffsetsPartition::default()]); 3];
        let answers = connection.call(&ListOffsetsRequest::default().with_topics(topics)).await.unwrap().topics;
        assert_eq!(Vec::from_iter(answers.iter().map(|topic| topic.partitions[0].error_code)), once);
    });
}

#[test]
fn a_groups_offset_is_given_once_however_often_it_is_asked_for() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        world.client.commit_offsets("group", &[(world.partitions[0].clone(), 7)]).await.unwrap();
        let topic = OffsetFetchRequestTopic::default().with_name(topic_name(TOPIC)).with_partition_indexes(vec![0, 0]);
        let request = OffsetFetchRequest::default().with_group_id(GroupId("group".into()));
        let response = world.connect().await.call(&request.with_topics(Some(vec![topic; 7_000]))).await.unwrap();
        let offsets = response.topics.iter().flat_map(|topic| &topic.partitions).map(|it| it.committed_offset);
        assert_eq!((offsets.clone().count(), offsets.max()), (1, Some(7)));
    });
}

#[test]
fn one_user_cannot_flood_the_voters_with_large_commands() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (host, mut connection) = (simulation.host(), world.connect().await);
        let noted = OffsetCommitRequestPartition::default().with_committed_metadata(Some("n".repeat(4096).into()));
        let topic = OffsetCommitRequestTopic::default().with_name(topic_name(TOPIC)).with_partitions(vec![noted; 900]);
        let commit = OffsetCommitRequest::default().with_group_id(GroupId("group".into())).with_topics(vec![topic]);
        let began = host.now();
        assert_eq!(connection.call(&commit).await.unwrap().topics[0].partitions[0].error_code, 0);
        let waited = host.now() - began;

        let delete = DeleteGroupsRequest::default().with_groups_names(vec![GroupId("n".repeat(32_000).into())]);
        let code = connection.call(&delete).await.unwrap().results[0].error_code;
        assert_eq!((waited > seconds(3), code), (true, ErrorCode::InvalidGroupId.code()), "after {waited:?}");
    });
}

#[test]
fn a_long_group_id_does_not_reach_the_voters() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let sent = || world.cluster.machines.iter().map(|machine| machine.usage().sent).sum::<u64>();
        let request = OffsetFetchRequest::default().with_group_id(GroupId("n".repeat(32_000).into())).with_topics(None);
        let before = sent();
        for machine in &world.cluster.machines {
            let mut connection = world.connect_to(machine).await;
            for _ in 0..20 {
                assert!(connection.call(&request).await.unwrap().topics.is_empty());
            }
        }
        assert!(sent() - before < 500_000, "{} bytes were sent", sent() - before);
    });
}

#[test]
fn a_fetch_reads_little_more_from_the_stores_than_it_can_answer_with() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 64, |settings| settings.tail_bytes = 0).await;
        let (mut connection, mut request) = (world.connect().await, fetch(0).with_max_bytes(2 << 20));
        let asked = request.topics[0].partitions.remove(0);
        for number in 0..32 {
            let mut large = produce(plain(1 << 20));
            large.topic_data[0].partition_data[0].index = number;
            write(&mut connection, large).await.unwrap();
            request.topics[0].partitions.push(asked.clone().with_partition(number));
        }
        let moved = || world.cluster.machines.iter().map(Machine::traffic).map(|traffic| traffic.bytes).sum::<u64>();
        let before = moved();
        let answers = connection.call(&request).await.unwrap().responses.remove(0).partitions;
        assert!(answers[0].records.as_ref().unwrap().len() > 1 << 20);
        assert!(moved() - before < 12 << 20, "{} bytes were moved", moved() - before);
    });
}

#[test]
fn those_who_leave_answers_unread_lose_their_connections_and_nobody_else_does() {
    check_seeds(0..1, async |simulation| {
        simulation.set_socket_buffer(64 << 10);
        let world = World::start(&simulation, 1, |settings| settings.trusted_bytes = 8 << 20).await;
        let mut honest = world.connect().await;
        write(&mut honest, produce(plain(1 << 20))).await.unwrap();
        let mut hoarders = Vec::new();
        for _ in 0..20 {
            let mut hoarder = world.connect().await;
            // The first answer fills the socket, and the second stays in the broker.
            for _ in 0..2 {
                hoarder.send(&fetch(0)).await.unwrap();
            }
            hoarders.push(hoarder);
        }
        simulation.sleep(seconds(1)).await;
        assert_eq!(write(&mut honest, produce(plain(500_000))).await, Ok(1));
        assert!(honest.call(&fetch(1)).await.is_ok());

        let mut kept = 0;
        for hoarder in &mut hoarders {
            let _ = hoarder.receive::<FetchRequest>().await;
            kept += usize::from(hoarder.receive::<FetchRequest>().await.is_ok());
        }
        assert!((1..8).contains(&kept), "{kept} answers of 1 MiB were kept");
    });
}

#[test]
fn a_request_counts_for_what_it_is_decoded_to() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 4096, |settings| settings.trusted_bytes = 8 << 20).await;
        let mut request = fetch(0).with_min_bytes(1).with_max_wait_ms(10_000);
        let asked = request.topics[0].partitions[0].clone();
        request.topics[0].partitions = Vec::from_iter((0..2048).map(|number| asked.clone().with_partition(number)));
        let mut waiting = Vec::new();
        for _ in 0..40 {
            waiting.push(world.connect().await);
            waiting.last_mut().unwrap().send(&request).await.unwrap();
        }
        let mut answered = 0;
        for connection in &mut waiting {
            answered += usize::from(connection.receive::<FetchRequest>().await.is_ok());
        }
        assert!((1..10).contains(&answered), "{answered} fetches of 2,048 partitions waited together");
    });
}

fn join(group: &'static str, subscription_bytes: usize) -> JoinGroupRequest {
    let protocol = JoinGroupRequestProtocol::default().with_metadata(vec![0; subscription_bytes].into());
    let request = JoinGroupRequest::default().with_group_id(GroupId(group.into())).with_protocols(vec![protocol]);
    request.with_session_timeout_ms(1_800_000)
}

async fn connect_to_coordinator(world: &World, group: &'static str) -> Connection {
    let request = FindCoordinatorRequest::default().with_key(group.into());
    let host = world.connect().await.call(&request).await.unwrap().host;
    world.connect_to(&world.simulation.machine(&host)).await
}

#[test]
fn a_newcomer_that_hangs_up_is_no_member_of_its_group() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut quitter = connect_to_coordinator(&world, "group").await;
        quitter.send(&join("group", 250_000)).await.unwrap();
        simulation.sleep(seconds(1)).await;
        drop(quitter);
        let welcome = connect_to_coordinator(&world, "group").await.call(&join("group", 10)).await.unwrap();
        assert_eq!((welcome.leader, welcome.members.len()), (welcome.member_id, 1));
    });
}

#[test]
fn members_that_hoard_make_way_for_those_that_do_not() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.member_bytes = 1 << 20).await;
        let mut connection = connect_to_coordinator(&world, "group").await;
        let request = FindCoordinatorRequest::default();
        let own = connection.call(&request.clone().with_key("group".into())).await.unwrap().node_id;
        let mut members = Vec::new();
        for group in (0..100).map(|number| &*format!("group {number}").leak()) {
            if connection.call(&request.clone().with_key(group.into())).await.unwrap().node_id == own {
                let bytes = if members.is_empty() { 100 } else { 250_000 };
                members.push((group, connection.call(&join(group, bytes)).await.unwrap()));
            }
        }
        let mut kept = Vec::new();
        for (group, welcome) in members {
            let beat = HeartbeatRequest::default().with_group_id(GroupId(group.into()));
            let beat = beat.with_member_id(welcome.member_id).with_generation_id(welcome.generation_id);
            kept.push(connection.call(&beat).await.unwrap().error_code == 0);
        }
        assert!(kept.len() > 10 && kept[0], "the modest member stays: {kept:?}");
        assert!(kept.iter().filter(|&&is_kept| is_kept).count() <= 5, "{kept:?}");
    });
}

#[test]
fn large_commits_hold_up_no_producer_of_the_same_user() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let noted = OffsetCommitRequestPartition::default().with_committed_metadata(Some("n".repeat(4096).into()));
        let topic = OffsetCommitRequestTopic::default().with_name(topic_name(TOPIC)).with_partitions(vec![noted; 900]);
        let commit = OffsetCommitRequest::default().with_group_id(GroupId("group".into())).with_topics(vec![topic]);
        let mut committers = Vec::new();
        for _ in 0..5 {
            committers.push(world.connect().await);
            committers.last_mut().unwrap().send(&commit).await.unwrap();
        }
        simulation.sleep(seconds(1)).await;

        let (request, mut producer) = (produce(zeros(Compression::Zstd, 2)), world.connect().await);
        let throttled = simulation.times_reached("log-throttles");
        assert_eq!(simulation.within(seconds(2), "the batch to be taken", write(&mut producer, request)).await, Ok(0));
        assert!(simulation.times_reached("log-throttles") > throttled);
    });
}

#[test]
fn asking_for_offsets_wakes_nobodys_waiting_fetch() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut idle, mut asker) = (world.connect().await, world.connect().await);
        idle.send(&fetch(0).with_min_bytes(1).with_max_wait_ms(30_000)).await.unwrap();
        let topic = ListOffsetsTopic::default().with_name(topic_name(TOPIC));
        let topic = topic.with_partitions(vec![ListOffsetsPartition::default().with_timestamp(-1)]);
        for _ in 0..100 {
            asker.call(&ListOffsetsRequest::default().with_topics(vec![topic.clone()])).await.unwrap();
        }
        assert_eq!(simulation.times_reached("log-wakes-fetch"), 0);
    });
}

#[test]
fn a_user_has_few_reads_at_the_stores_however_small_they_are() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.tail_bytes = 0).await;
        write(&mut world.connect().await, produce(plain(1))).await.unwrap();
        let mut readers = Vec::new();
        for _ in 0..200 {
            readers.push(world.connect().await);
        }
        world.set_stores_paused(true);
        for reader in &mut readers {
            reader.send(&fetch(0)).await.unwrap();
        }
        simulation.sleep(Duration::from_millis(200)).await;
        assert_eq!(simulation.times_reached("log-reads-history"), 32);
        world.set_stores_paused(false);
        for reader in &mut readers {
            let mut answers = reader.receive::<FetchRequest>().await.unwrap().responses.remove(0).partitions;
            assert_eq!(answers[0].records.take().unwrap().len(), plain(1).len());
        }
    });
}
