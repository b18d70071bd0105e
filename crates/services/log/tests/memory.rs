//! The memory that clients can make a broker take, as the allocator sees it and not as the broker counts it.

#[expect(dead_code, reason = "it is shared with the other simulated tests")]
#[path = "simulated/world.rs"]
mod world;

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic};
use kafka_protocol::messages::produce_request::PartitionProduceData;
use kafka_protocol::messages::{FetchRequest, GroupId, OffsetCommitRequest, ProduceRequest};
use weir_fuzz::MemoryMeter;
use weir_kafka::{BatchBuilder, Compression, Connection};
use weir_log::{LogLimits, LogPolicy, Settings};
use weir_simulator::{Simulation, check_seeds};
use world::*;

const MIB: usize = 1 << 20;

#[test]
fn a_fetch_that_waits_for_the_stores_holds_nothing_of_the_tail() {
    alone(async |simulation| {
        let world = World::start(&simulation, 8, |settings| settings.tail_bytes = 16 * MIB).await;
        let [old, fresh, ..] = led_together(&world).await[..] else { unreachable!() };
        let mut producer = world.connect().await;
        producer.call(&produce_all(vec![(old, plain(1_000_000)); 10])).await.unwrap();
        for _ in 0..8 {
            producer.call(&produce_all(vec![(fresh, plain(0)); 5_000])).await.unwrap();
        }
        let mut readers = connections(&world, 200).await;
        world.set_stores_paused(true);
        let meter = MemoryMeter::start();
        for reader in &mut readers {
            reader.send(&fetch_all(&[(fresh, 0), (old, 0)])).await.unwrap();
        }
        simulation.sleep(Duration::from_millis(200)).await;
        assert!(simulation.times_reached("log-reads-history") > 0);
        // What the user may read at once is set aside, although it has not come.
        assert_below(meter.peak_bytes(), 144 * MIB);
    });
}

#[test]
fn fetches_that_give_up_on_the_stores_together_are_answered_one_by_one() {
    alone(async |simulation| {
        simulation.set_socket_buffer(64 << 10);
        let adjust = |settings: &mut Settings| (settings.tail_bytes, settings.trusted_bytes) = (16 * MIB, 32 * MIB);
        let world = World::start(&simulation, 8, adjust).await;
        let [old, fresh, ..] = led_together(&world).await[..] else { unreachable!() };
        let (mut producer, broker) = (world.connect().await, world.leader().await.process("log"));
        producer.call(&produce_all(vec![(old, plain(100_000)); 50])).await.unwrap();
        producer.call(&produce_all(vec![(fresh, plain(100_000)); 50])).await.unwrap();
        let mut readers = connections(&world, 200).await;
        world.set_stores_paused(true);
        for reader in &mut readers {
            // The first answer fills the socket, and the second stays in the broker.
            reader.send(&fetch_all(&[(fresh, 49)])).await.unwrap();
            reader.send(&fetch_all(&[(fresh, 0), (old, 0)])).await.unwrap();
        }
        simulation.sleep(Duration::from_millis(9_900)).await;
        broker.pause();
        simulation.sleep(Duration::from_millis(200)).await;
        let meter = MemoryMeter::start();
        broker.resume();
        simulation.sleep(Duration::from_millis(200)).await;
        assert!(simulation.times_reached("log-evicts-connection") > 100);
        assert_below(meter.peak_bytes(), 64 * MIB);
    });
}

#[test]
fn fetches_of_batches_that_each_have_an_entry_in_the_index_stay_within_their_users_room() {
    alone(async |simulation| {
        // Writing takes over five minutes, and recoding would gather the batches under a few entries.
        let (policy, limits) = (LogPolicy { recode_ms: 3_600_000, ..LogPolicy::default() }, LogLimits::default());
        let world = World::start_with(&simulation, 1, policy, limits, |settings| settings.tail_bytes = 0).await;
        write_apart(&world, 0, 20_000).await;
        let mut readers = connections(&world, 200).await;
        let meter = MemoryMeter::start();
        for reader in &mut readers {
            reader.send(&fetch_all(&[(0, 0)])).await.unwrap();
        }
        let mut answers = readers[0].receive::<FetchRequest>().await.unwrap().responses.remove(0).partitions;
        assert!(answers[0].records.take().unwrap().len() > 1_000 * plain(0).len());
        assert_below(meter.peak_bytes(), 128 * MIB);
    });
}

/// One answer then has all the batches, so it is the room for answers that bounds them.
#[test]
fn so_do_they_once_they_are_recoded() {
    alone(async |simulation| {
        simulation.set_socket_buffer(64 << 10);
        let adjust = |settings: &mut Settings| (settings.tail_bytes, settings.trusted_bytes) = (0, 32 * MIB);
        let world = World::start(&simulation, 1, adjust).await;
        write_apart(&world, 0, 20_000).await;
        let mut answers =
            world.connect().await.call(&fetch_all(&[(0, 0)])).await.unwrap().responses.remove(0).partitions;
        assert!(answers[0].records.take().unwrap().len() > 10_000 * plain(0).len());
        let mut readers = connections(&world, 200).await;
        let meter = MemoryMeter::start();
        for reader in &mut readers {
            // The first answer fills the socket, and the second stays in the broker.
            reader.send(&fetch_all(&[(0, 19_000)])).await.unwrap();
            reader.send(&fetch_all(&[(0, 0)])).await.unwrap();
        }
        simulation.sleep(Duration::from_secs(5)).await;
        assert_below(meter.peak_bytes(), 128 * MIB);
    });
}

#[test]
fn what_a_fetch_had_no_room_for_keeps_no_flush_in_memory() {
    alone(async |simulation| {
        // Each flush drops the one before it from the tail. A deep index makes it likely that a read is then under way.
        let (policy, limits) = (LogPolicy { page_entries: 2, ..LogPolicy::default() }, LogLimits::default());
        let adjust = |settings: &mut Settings| (settings.tail_bytes, settings.flush_bytes) = (2 * MIB, MIB / 2);
        let world = World::start_with(&simulation, 8, policy, limits, adjust).await;
        let [old, small, filler, ..] = led_together(&world).await[..] else { unreachable!() };
        let (mut producer, mut reader) = (world.connect().await, world.connect().await);
        producer.call(&produce_all(vec![(old, plain(100_000))])).await.unwrap();
        write_apart(&world, old, 2_000).await;
        let flush = produce_all(vec![(small, plain(0)), (filler, plain(1_000_000))]);
        for _ in 0..20 {
            producer.call(&produce_all(vec![(old, plain(0))])).await.unwrap();
            producer.call(&flush).await.unwrap();
        }
        world.cluster.machines.iter().for_each(|machine| machine.set_link_delay(Duration::from_millis(5)));
        for offset in 19..119 {
            producer.send(&flush).await.unwrap();
            simulation.sleep(Duration::from_millis(offset as u64 % 20 * 5)).await;
            reader.call(&fetch_all(&[(old, 0), (small, offset)]).with_max_bytes(100_000)).await.unwrap();
            producer.receive::<ProduceRequest>().await.unwrap();
        }
        assert_below(memory_of_leader(&world).await, 8 * MIB);
    });
}

#[test]
fn a_partition_that_has_left_the_tail_takes_no_room_there() {
    alone(async |simulation| {
        let world = World::start(&simulation, 64, |settings| settings.tail_bytes = 2 * MIB).await;
        let mut producer = world.connect().await;
        for number in led_together(&world).await {
            producer.call(&produce_all(vec![(number, plain(0)); 7_000])).await.unwrap();
        }
        assert_below(memory_of_leader(&world).await, 4 * MIB);
    });
}

#[test]
fn a_commit_that_waits_counts_for_its_copy_of_the_notes() {
    alone(async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.trusted_bytes = 32 * MIB).await;
        let noted = OffsetCommitRequestPartition::default().with_committed_metadata(Some("n".repeat(4096).into()));
        let topic = OffsetCommitRequestTopic::default().with_name(topic_name(TOPIC)).with_partitions(vec![noted; 900]);
        let commit = OffsetCommitRequest::default().with_group_id(GroupId("group".into())).with_topics(vec![topic]);
        let mut committers = connections(&world, 10).await;
        for committer in &mut committers {
            committer.send(&commit).await.unwrap();
        }
        simulation.sleep(seconds(1)).await;
        assert_below(memory_of_leader(&world).await, 34 * MIB);
    });
}

/// Runs `test` while no other does, since the whole process is measured.
fn alone(test: impl AsyncFn(Simulation) + Clone + Send + Sync + 'static) {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    check_seeds(0..1, test);
}

#[track_caller]
fn assert_below(bytes: usize, most_bytes: usize) {
    println!("{:.1} MiB", bytes as f64 / MIB as f64);
    assert!(bytes < most_bytes, "{} MiB were taken, and {} are allowed", bytes / MIB, most_bytes / MIB);
}

/// What killing the broker frees. The stores' disks are in this process too, so its size would say little.
async fn memory_of_leader(world: &World) -> usize {
    let (broker, meter) = (world.leader().await.process("log"), MemoryMeter::start());
    broker.crash();
    world.simulation.sleep(Duration::from_millis(1)).await;
    assert!(meter.freed_bytes() > 0);
    meter.freed_bytes()
}

/// The partitions that have the same leader as partition 0.
async fn led_together(world: &World) -> Vec<i32> {
    let metadata = world.client.metadata(&[TOPIC]).await.unwrap();
    let leader = |number: i32| metadata.leader(&world.partitions[number as usize]);
    (0..world.partitions.len() as i32).filter(|&number| leader(number) == leader(0)).collect()
}

async fn connections(world: &World, count: usize) -> Vec<Connection> {
    futures::future::join_all((0..count).map(|_| world.connect())).await
}

/// Writes tiny batches that each get an entry in the index, because each has a flush of its own.
async fn write_apart(world: &World, number: i32, count: usize) {
    let (request, mut producer) = (produce_all(vec![(number, plain(0))]), world.connect().await);
    for _ in 0..count {
        producer.call(&request).await.unwrap();
    }
}

/// Its timestamp keeps it from being gathered with others.
fn plain(bytes: usize) -> Bytes {
    let mut builder = BatchBuilder::default();
    builder.push(i64::MIN, None, Some(&vec![0; bytes]));
    builder.finish(Compression::None, None).bytes().clone()
}

fn produce_all(batches: Vec<(i32, Bytes)>) -> ProduceRequest {
    let data = |(number, records)| PartitionProduceData::default().with_index(number).with_records(Some(records));
    let mut request = produce(Bytes::new());
    request.topic_data[0].partition_data = batches.into_iter().map(data).collect();
    request
}

/// A request for as much as can be had of each partition, from its offset.
fn fetch_all(offsets: &[(i32, i64)]) -> FetchRequest {
    let mut request = fetch(0);
    let asked = request.topics[0].partitions.remove(0).with_partition_max_bytes(i32::MAX);
    let asked = offsets.iter().map(|&(number, offset)| asked.clone().with_partition(number).with_fetch_offset(offset));
    request.topics[0].partitions.extend(asked);
    request
}
