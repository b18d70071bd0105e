//! Topics that keep their records for longer or shorter than the cluster does, or that are compacted.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::{extents::Census, references::Miscounted};
use weir_kafka::{BatchReader, Consumer, Position, Producer, ProducerSettings};
use weir_log::{LogLimits, LogPolicy, Retention};
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::topics::{commit, configure};
use crate::world::*;

/// A record's timestamp, key and value.
type Sent = (i64, Option<Vec<u8>>, Option<Vec<u8>>);

/// A cluster that keeps records for a minute, in small extents, pages and segments.
async fn start(simulation: &Simulation, values: &[(&'static str, &str)]) -> World {
    let retention = Retention { age_ms: 60_000, bytes: u64::MAX };
    let policy = LogPolicy { retention, page_entries: simulation.pick(&[2, 5, 128]), ..LogPolicy::default() };
    let (segment_bytes, compaction_bytes) = (simulation.pick(&[300, 3000, 1 << 20]), simulation.pick(&[700, 1 << 20]));
    let adjust = |settings: &mut weir_log::Settings| {
        (settings.segment_bytes, settings.compaction_bytes) = (segment_bytes, compaction_bytes);
        (settings.extents.roll_age, settings.tail_bytes, settings.rewrite_interval) = (seconds(10), 0, seconds(3));
    };
    let world = World::start_with(simulation, 1, policy, LogLimits::default(), adjust).await;
    configure(&world, values).await.unwrap();
    world
}

/// Sends for about `rounds` times five seconds, while brokers crash at all steps of a rewrite, and machines lose power.
async fn send(world: &World, rounds: u64, sent: &mut Vec<Sent>) {
    let simulation = &world.simulation;
    let producer = Producer::new(&world.client, ProducerSettings::default(), &[TOPIC], |_| {}).await.unwrap();
    for _ in 0..rounds {
        for _ in 0..simulation.number(1..=12) {
            let key = (!simulation.chance(0.05)).then(|| format!("key {}", simulation.number(0..=25)).into_bytes());
            let value = (!simulation.chance(0.2)).then(|| format!(r#"{{"n":{}}}"#, sent.len()).into_bytes());
            let record = (sent.len() as i64, key, value);
            producer.send(producer.topic(TOPIC).unwrap(), record.0, record.1.as_deref(), record.2.as_deref(), 0).await;
            sent.push(record);
        }
        producer.flush().await.unwrap();
        let machine = simulation.pick(&world.cluster.machines[..3]);
        match simulation.number(0..=8) {
            0 => machine.cut_power(),
            1 => simulation.crash_at(simulation.pick(&["log-before-rewrite", "log-after-rewrite"])),
            _ => {}
        }
        simulation.sleep(Duration::from_millis(simulation.number(0..=10_000))).await;
        world.cluster.machines.iter().for_each(|machine| machine.start());
    }
}

async fn pass(world: &World, count: u64) {
    for _ in 0..count / 10 {
        world.simulation.sleep(seconds(10)).await;
        world.cluster.machines.iter().for_each(|machine| machine.start());
    }
}

/// The offsets of the records that are left. Each must be as it was sent.
async fn read(world: &World, sent: &[Sent]) -> Vec<usize> {
    let start = world.offset(Position::Earliest).await;
    let mut consumer = Consumer::new(&world.client, Default::default(), vec![(world.partitions[0].clone(), start)]);
    let (mut reader, mut offsets, mut next) = (BatchReader::default(), Vec::new(), start);
    while next < sent.len() as i64 {
        let fetched = world.simulation.host().timeout(seconds(60), consumer.next()).await;
        let fetched = fetched.expect("the records cannot be read").unwrap();
        for batch in &fetched.batches {
            for it in reader.records(batch, fetched.from_offset).unwrap().map(Result::unwrap) {
                assert_eq!((it.timestamp, it.key.map(Vec::from), it.value.map(Vec::from)), sent[it.offset as usize]);
                offsets.push(it.offset as usize);
            }
        }
        next = fetched.next_offset;
    }
    assert!(world.cluster.meta.query(Miscounted).await.is_empty());
    offsets
}

async fn outlasting(simulation: Simulation) {
    let (world, mut sent) = (start(&simulation, &[("retention.ms", "-1")]).await, Vec::new());
    for _ in 0..3 {
        send(&world, 12, &mut sent).await;
        assert_eq!(read(&world, &sent).await, Vec::from_iter(0..sent.len()));
    }
    assert_eq!(world.offset(Position::Timestamp(17)).await, 17);

    commit(&world, "hold:audit", 9).await;
    configure(&world, &[("retention.ms", "5000")]).await.unwrap();
    pass(&world, 20).await;
    assert_eq!(read(&world, &sent).await, Vec::from_iter(9..sent.len()));
    commit(&world, "hold:audit", -1).await;
    pass(&world, 120).await;
    assert!(read(&world, &sent).await.is_empty());
    assert_eq!(world.cluster.meta.query(Census).await.extents, 0);
}

#[test]
fn a_topic_keeps_its_records_for_its_own_time_and_then_gives_their_room_back() {
    check_seeds(0..12, outlasting);
}

/// The offsets that compaction leaves.
fn survivors(sent: &[Sent], with_tombstones: bool) -> Vec<usize> {
    let last = BTreeMap::from_iter(sent.iter().enumerate().map(|(offset, (_, key, _))| (key, offset)));
    let survives = |&offset: &usize| {
        let (_, key, value) = &sent[offset];
        key.is_none() || (last[key] == offset && (value.is_some() || with_tombstones))
    };
    (0..sent.len()).filter(survives).collect()
}

async fn compacting(simulation: Simulation) {
    let values = [("cleanup.policy", "compact"), ("min.cleanable.dirty.ratio", "0")];
    let (world, mut sent) = (start(&simulation, &values).await, Vec::new());
    commit(&world, "hold:audit", 0).await;
    send(&world, 70, &mut sent).await;
    assert_eq!(read(&world, &sent).await.len(), sent.len(), "a hold was passed");
    commit(&world, "hold:audit", -1).await;

    send(&world, 15, &mut sent).await;
    let left = read(&world, &sent).await;
    assert!(left.is_sorted_by(|a, b| a < b));
    assert!(survivors(&sent, true).iter().all(|offset| left.contains(offset)), "a key's last record is gone");
    pass(&world, 360).await;
    assert_eq!(read(&world, &sent).await, survivors(&sent, true), "a key's last record is gone, or an older one left");
    let first = survivors(&sent, true).into_iter().find(|&offset| offset >= 100).unwrap();
    assert_eq!(world.offset(Position::Timestamp(100)).await, first as i64);

    configure(&world, &[("delete.retention.ms", "1000")]).await.unwrap();
    pass(&world, 60).await;
    assert_eq!(read(&world, &sent).await, survivors(&sent, false));
}

#[test]
fn compaction_leaves_the_last_record_of_each_key_at_its_offset() {
    check_seeds(0..12, compacting);
}

#[test]
fn planted_bugs_are_caught() {
    PlantedBug::new("log-frees-before-copying", "cannot be read").assert_caught(0..20, outlasting);
    PlantedBug::new("log-drops-tombstones-early", "last record is gone").assert_caught(0..20, compacting);
}
