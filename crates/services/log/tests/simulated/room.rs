//! Input that outruns the disks.

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::ProduceRequest;
use weir_catalog::extents::{Census, ReadRoom};
use weir_catalog::log::{JOB_HOLD, MeasureLog, PartitionSizes};
use weir_catalog::settings::{ChangeSettings, ReadSettings};
use weir_kafka::{ErrorCode, Position, Producer, ProducerSettings, TopicPartition};
use weir_log::{LogLimits, LogPolicy, Retention, Settings};
use weir_simulator::{DiskFaults, PlantedBug, Simulation, check_seeds};
use weir_store::AppenderOptions;

use crate::topics::configure;
use crate::world::*;

const CAPACITY: u64 = 12 << 20;

async fn world_with_small_disks(simulation: &Simulation) -> World {
    small_disks_with(simulation, LogPolicy::default()).await
}

/// A store goes by the most room that it has seen, so it must start afresh on a smaller disk.
async fn small_disks_with(simulation: &Simulation, policy: LogPolicy) -> World {
    let adjust = |settings: &mut Settings| settings.extents.roll_bytes = CAPACITY / 64;
    let world = World::start_with(simulation, 1, policy, LogLimits::default(), adjust).await;
    set_capacity(&world, Some(CAPACITY));
    for store in world.cluster.machines.iter().map(|machine| machine.process("store")) {
        store.stop();
        store.start();
    }
    simulation.sleep(seconds(30)).await;
    world
}

fn set_capacity(world: &World, capacity: Option<u64>) {
    let stores = world.cluster.machines.iter().map(|machine| machine.process("store"));
    stores.for_each(|store| store.disk().set_faults(DiskFaults { capacity, ..DiskFaults::default() }));
}

/// About 16 KiB, however it is stored.
fn noise(simulation: &Simulation) -> String {
    (0..2048).map(|_| format!("{:016x}", simulation.number(0..=u64::MAX))).collect()
}

async fn fill_while_the_job_is_away(simulation: Simulation) {
    let world = world_with_small_disks(&simulation).await;
    let commit = async |offset| world.client.commit_offsets(JOB_HOLD, &[(world.partitions[0].clone(), offset)]).await;
    commit(0).await.unwrap();

    let (mut connection, mut stored, mut slowed, mut warned_at) = (world.connect().await, Vec::new(), 0, None);
    loop {
        let (value, began) = (noise(&simulation), simulation.elapsed());
        let response = connection.call::<ProduceRequest>(&produce(batch(&value, 0, None))).await.unwrap();
        let (waited, throttled) = (simulation.elapsed() - began, response.throttle_time_ms as u128);
        assert!(throttled <= waited.as_millis() && waited < seconds(2), "{waited:?}, {throttled} ms");
        match ErrorCode::try_from_code(response.responses[0].partition_responses[0].error_code) {
            None => stored.push(value),
            Some(code) => break assert_eq!(code, ErrorCode::NotEnoughReplicas),
        }
        slowed += usize::from(throttled > 0);
        if world.cluster.query(ReadRoom).await.unwrap().lasts.is_some() {
            warned_at.get_or_insert(stored.len());
        }
        simulation.sleep(Duration::from_millis(500)).await;
    }
    assert!(slowed > 10, "only {slowed} of {} writes were slowed", stored.len());
    assert!(warned_at.unwrap() < stored.len() / 4, "the end was foretold after {warned_at:?} of {}", stored.len());
    assert_eq!(world.values().await, stored);
    assert_eq!(world.cluster.query(Census).await.full_stores, 0);

    let backlog = world.cluster.query(PartitionSizes).await[0];
    let appender = world.cluster.store.appender(AppenderOptions { roll_bytes: CAPACITY / 64, roll_age: seconds(60) });
    let catching_up = async {
        let mut written = Vec::new();
        for _ in 0..backlog >> 16 {
            written.push(appender.write(Bytes::from(vec![0; 1 << 16])).await);
        }
    };
    simulation.within(seconds(60), "room to catch up", catching_up).await;
    drop(appender);
    commit(stored.len() as i64).await.unwrap();
    simulation.sleep(seconds(30)).await;
    assert_eq!(write(&mut connection, produce(batch("", 0, None))).await, Ok(stored.len() as i64));
}

#[test]
fn producers_are_slowed_and_then_refused_while_the_job_still_has_room_to_catch_up() {
    check_seeds(0..3, fill_while_the_job_is_away);
    PlantedBug::new("input-takes-the-room-to-catch-up", "room to catch up")
        .assert_caught(0..3, fill_while_the_job_is_away);
}

/// Other data takes nearly all of the room for a while, and then gives back less than the log has grown by.
async fn recode_after_a_shortage(simulation: Simulation) {
    let world = world_with_small_disks(&simulation).await;
    let room = async || world.cluster.query(ReadRoom).await.unwrap().bytes;
    let (mut connection, mut stored, mut ballast) = (world.connect().await, Vec::new(), Vec::new());
    let mut send = async |count| {
        // Only recoding sees that they are alike.
        let value = &noise(&simulation)[..8000];
        for _ in 0..count {
            write(&mut connection, produce(batch(value, 0, None))).await.unwrap();
            stored.push(value.to_owned());
        }
    };
    send(150).await;
    let due = world.cluster.query(PartitionSizes).await[0];
    while room().await > due * 3 / 2 {
        ballast.push(world.cluster.store.appender(Default::default()).write(Bytes::from(vec![0; 1 << 16])).await);
        simulation.sleep(Duration::from_millis(if room().await > 4 * due { 200 } else { 2000 })).await;
    }
    assert_eq!(world.cluster.query(MeasureLog).await.recoded_offsets, 0, "the shortage came too late");
    simulation.sleep(seconds(300)).await;
    assert!(world.cluster.query(Census).await.settled_extents > 0, "nothing could move to a bucket");

    let mut make_room = async |bytes| {
        while room().await < bytes {
            ballast.pop().expect("room is left to give back");
            simulation.sleep(seconds(10)).await;
        }
    };
    for _ in 0..5 {
        let next_goal = simulation.host().sleep(seconds(300));
        make_room(due * 5 / 4).await;
        send(100).await;
        next_goal.await;
    }
    let before = world.cluster.query(MeasureLog).await.bytes;
    make_room(due * 5 / 2).await;
    simulation.sleep(seconds(600)).await;
    let after = world.cluster.query(MeasureLog).await;
    assert!(after.is_settled && after.bytes < before / 3, "it was not recoded: {due} due, {before}, then {after:?}");
    assert!(world.values().await == stored);
}

#[test]
fn records_that_fall_due_while_room_is_short_are_recoded_once_there_is_a_little() {
    check_seeds(0..3, recode_after_a_shortage);
    PlantedBug::new("log-catches-up-at-once", "it was not recoded").assert_caught(0..3, recode_after_a_shortage);
    PlantedBug::new("log-keeps-waiting-flushes", "move to a bucket").assert_caught(0..3, recode_after_a_shortage);
}

/// A job commits as the disks fill with two topics, over `minutes`. The one in `world` has a retention of its own.
async fn shorten_retention_on_full_disks(simulation: &Simulation, minutes: u64) -> (World, Vec<String>) {
    let retention = Retention { age_ms: 3_600_000, bytes: u64::MAX };
    let policy = LogPolicy { retention, recode_ms: u64::MAX, ..LogPolicy::default() };
    let world = small_disks_with(simulation, policy).await;
    configure(&world, &[("retention.ms", "3600000")]).await.unwrap();
    world.client.create_topic("other", 1).await.unwrap();
    let producer = Producer::new(&world.client, ProducerSettings::default(), &[TOPIC, "other"], |_| {}).await.unwrap();
    let (mut kept, mut count) = (Vec::new(), 0);
    while world.cluster.query(ReadRoom).await.unwrap().bytes > CAPACITY / 64 {
        let (value, topic) = (noise(simulation), if count % 4 == 0 { "other" } else { TOPIC });
        producer.send(producer.topic(topic).unwrap(), 0, None, Some(value.as_bytes()), 0).await;
        producer.flush().await.unwrap();
        kept.extend((topic == TOPIC).then_some(value));
        count += 1;
        simulation.sleep(Duration::from_millis(minutes * 60)).await;
    }
    set_retention(&world, 10_000).await;
    for _ in 0..900 {
        simulation.sleep(seconds(1)).await;
        assert_eq!(world.cluster.query(Census).await.full_stores, 0, "the copy has filled the disks");
    }
    let other = [TopicPartition::new("other", 0)];
    let offset = async |position| world.client.list_offsets(&other, position).await.unwrap();
    assert_eq!(offset(Position::Earliest).await, offset(Position::Latest).await, "the other topic has not expired");
    (world, kept)
}

async fn set_retention(world: &World, age_ms: u64) {
    let from = world.cluster.query(ReadSettings).await.unwrap();
    let mut to = from.clone();
    to.log.retention.age_ms = age_ms;
    world
        .cluster
        .meta
        .execute(ChangeSettings { from, to, fits: None, copied: None, copied_object: None, leaves_log: false })
        .await
        .unwrap();
}

#[test]
fn a_topic_that_does_not_fit_twice_is_copied_in_stages_that_each_free_room() {
    let story = async |simulation: Simulation| {
        let (world, kept) = shorten_retention_on_full_disks(&simulation, 25).await;
        assert!(world.cluster.query(ReadRoom).await.unwrap().bytes > CAPACITY / 8, "retention has freed no room");
        assert_eq!(world.cluster.query(Census).await.stuck_copy_bytes, 0);
        assert!(world.values().await == kept);
    };
    check_seeds(0..2, story);
    PlantedBug::new("log-copies-without-room", "has filled the disks").assert_caught(0..2, story);
}

#[test]
fn if_not_even_a_stage_fits_the_status_says_so_and_the_copy_waits_for_room() {
    check_seeds(0..2, async |simulation| {
        let (world, kept) = shorten_retention_on_full_disks(&simulation, 0).await;
        assert!(world.cluster.query(Census).await.stuck_copy_bytes > 0);
        set_capacity(&world, None);
        simulation.sleep(seconds(120)).await;
        assert_eq!(world.cluster.query(Census).await.stuck_copy_bytes, 0);
        assert!(simulation.times_reached("log-trims") > 0 && world.values().await == kept);
    });
}

#[test]
fn a_topic_that_fills_the_disks_is_compacted_if_what_is_left_fits() {
    check_seeds(0..2, async |simulation| {
        let (world, keys) = (world_with_small_disks(&simulation).await, [3, u64::MAX][simulation.seed() as usize % 2]);
        configure(&world, &[("cleanup.policy", "compact")]).await.unwrap();
        let producer = Producer::new(&world.client, ProducerSettings::default(), &[TOPIC], |_| {}).await.unwrap();
        let room = async || world.cluster.query(ReadRoom).await.unwrap().bytes;
        while room().await > CAPACITY / 8 {
            let (key, value) = (simulation.number(0..=keys).to_be_bytes(), noise(&simulation));
            producer.send(producer.topic(TOPIC).unwrap(), 0, Some(&key), Some(value.as_bytes()), 0).await;
            simulation.sleep(Duration::from_millis(200)).await;
        }
        simulation.sleep(seconds(1200)).await;
        assert_eq!(world.cluster.query(Census).await.full_stores, 0);
        assert_eq!(room().await > CAPACITY / 2, keys == 3);
    });
}

async fn read_history_again(simulation: Simulation) {
    let world = world_with_small_disks(&simulation).await;
    let commit = async |offset| world.client.commit_offsets(JOB_HOLD, &[(world.partitions[0].clone(), offset)]).await;
    let (mut connection, mut end) = (world.connect().await, 0);
    while world.cluster.query(PartitionSizes).await[0] < world.cluster.query(ReadRoom).await.unwrap().bytes * 3 / 2 {
        end = write(&mut connection, produce(batch(&noise(&simulation), 0, None))).await.unwrap() + 1;
        commit(end).await.unwrap();
        simulation.sleep(seconds(1)).await;
    }
    commit(0).await.unwrap();
    simulation.sleep(seconds(30)).await;
    assert_eq!(write(&mut connection, produce(batch("", 0, None))).await, Ok(end), "history shut the producers out");
}

#[test]
fn producers_go_on_while_the_job_reads_a_history_that_is_larger_than_the_room() {
    check_seeds(0..3, read_history_again);
    PlantedBug::new("history-counts-as-input", "shut the producers out").assert_caught(0..3, read_history_again);
}

async fn send_far_ahead_while_slowed(simulation: Simulation) {
    let world = world_with_small_disks(&simulation).await;
    simulation.set_socket_buffer(8 << 20);
    let (mut filling, mut eager) = (world.connect().await, world.connect().await);
    let mut fill = async || filling.call(&produce(batch(&noise(&simulation), 0, None))).await.unwrap().throttle_time_ms;
    while fill().await == 0 {}
    let began = simulation.elapsed();
    for values in (0..200).map(|_| noise(&simulation)) {
        for part in 0..40 {
            eager.send(&produce(batch(&values[800 * part..][..800], 0, None))).await.unwrap();
        }
    }
    for _ in 0..200 * 40 {
        fate(&mut eager).await.unwrap();
    }
    let waited = simulation.elapsed() - began;
    assert!(waited < seconds(3), "a client would have sent them again after {waited:?}");
}

#[test]
fn a_producer_that_sends_thousands_of_requests_ahead_is_not_made_to_time_out() {
    check_seeds(0..3, send_far_ahead_while_slowed);
    PlantedBug::new("log-lets-requests-pile-up", "sent them again").assert_caught(0..3, send_far_ahead_while_slowed);
}

#[test]
fn an_idempotent_producer_rides_out_the_lack_of_room_with_nothing_lost_or_doubled() {
    check_seeds(0..3, async |simulation| {
        let world = world_with_small_disks(&simulation).await;
        let producer = Producer::new(&world.client, ProducerSettings::default(), &[TOPIC], |_| {}).await.unwrap();
        let values = Vec::from_iter((0..1200).map(|_| noise(&simulation)));
        for value in &values {
            producer.send(producer.topic(TOPIC).unwrap(), 0, None, Some(value.as_bytes()), 0).await;
            simulation.sleep(Duration::from_millis(200)).await;
        }
        assert!(world.offset(Position::Latest).await < values.len() as i64);
        assert_eq!(world.cluster.query(Census).await.full_stores, 0);

        set_capacity(&world, None);
        simulation.within(seconds(60), "the rest to be stored", producer.flush()).await.unwrap();
        assert!(world.values().await == values);
    });
}
