//! Topics that keep their records for longer or shorter than the cluster does, or that are compacted.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::{extents::Census, references::Miscounted};
use weir_kafka::{Batch, BatchBuilder, BatchReader, Compression, Consumer, Position, Producer, ProducerSettings};
use weir_log::{LogLimits, LogPolicy, Retention};
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::restores::accept_loss;
use crate::topics::{commit, configure};
use crate::world::*;

/// A record's timestamp, key and value.
pub type Sent = (i64, Option<Vec<u8>>, Option<Vec<u8>>);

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

pub async fn pass(world: &World, count: u64) {
    for _ in 0..count / 10 {
        world.simulation.sleep(seconds(10)).await;
        world.cluster.machines.iter().for_each(|machine| machine.start());
    }
}

/// The offsets of the records that are left. Each must be as it was sent.
pub async fn read(world: &World, sent: &[Sent]) -> Vec<usize> {
    let start = world.offset(Position::Earliest).await;
    let mut consumer = Consumer::new(&world.client, Default::default(), vec![(world.partitions[0].clone(), start)]);
    let (mut reader, mut offsets, mut next) = (BatchReader::default(), Vec::new(), start);
    while next < sent.len() as i64 {
        let fetched = world.simulation.host().timeout(seconds(60), consumer.next()).await;
        let fetched = fetched.expect("the records cannot be read").expect("the records cannot be read");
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

#[test]
fn a_quiet_topic_that_gives_up_its_own_retention_comes_under_the_clusters() {
    check_seeds(0..3, async |simulation| {
        let (world, mut sent) = (start(&simulation, &[("retention.ms", "-1")]).await, Vec::new());
        send(&world, 2, &mut sent).await;
        pass(&world, 120).await;
        let (name, changes) = (TOPIC.into(), [("retention.ms".into(), None)].into());
        world.cluster.meta.execute(weir_catalog::log::ConfigureTopic { name, changes, is_trial: false }).await.unwrap();
        pass(&world, 120).await;
        assert!(read(&world, &sent).await.is_empty());
    });
}

/// The offsets that compaction leaves.
pub fn survivors(sent: &[Sent], with_tombstones: bool) -> Vec<usize> {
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
fn a_deleted_key_stays_deleted_though_its_value_or_its_tombstone_was_unreadable_for_a_while() {
    check_seeds(0..4, async |simulation| {
        let policy = LogPolicy { recode_ms: 3_600_000, ..LogPolicy::default() };
        let world = World::start_with(&simulation, 1, policy, LogLimits::default(), |it| it.tail_bytes = 0).await;
        configure(&world, &[("cleanup.policy", "compact"), ("min.cleanable.dirty.ratio", "0")]).await.unwrap();
        let (doomed, mut sent) = (simulation.seed() as usize % 2, Vec::<Sent>::new());
        for (place, value) in [Some(&b"17"[..]), None].into_iter().enumerate() {
            let mut builder = BatchBuilder::default();
            let beside: &[u8] = if place == doomed { b"doomed" } else { b"spared" };
            for (key, value) in [(Some(&b"account"[..]), value), (None, Some(beside))] {
                builder.push(0, key, value);
                sent.push((0, key.map(Vec::from), value.map(Vec::from)));
            }
            let request = produce(builder.finish(Compression::None, None).bytes().clone());
            write(&mut world.connect().await, request).await.unwrap();
        }
        world.replace_on_disks(b"doomed", b"DOOMED");
        pass(&world, 360).await;
        assert!(simulation.times_reached("log-passes-loss") > 0 && simulation.times_reached("log-compacts") > 0);

        world.replace_on_disks(b"DOOMED", b"doomed");
        configure(&world, &[("delete.retention.ms", "1000")]).await.unwrap();
        pass(&world, 60).await;
        assert_eq!(read(&world, &sent).await, survivors(&sent, false), "the deleted key is back");
    });
}

/// Whether the one batch that a fetch from `offset` gets has a record.
async fn finds_record(world: &World, offset: i64) -> bool {
    let mut response = world.connect().await.call(&fetch(offset).with_max_bytes(1)).await.unwrap();
    Batch::all_in(response.responses[0].partitions.remove(0).records.unwrap()).any(|batch| batch.record_count() > 0)
}

/// A quiet broker has the value in its tail, or left over from an earlier read. The next fetch may go to the stores.
#[test]
fn a_broker_does_not_serve_a_deleted_value_from_memory_once_its_tombstone_has_gone() {
    check_seeds(0..2, async |simulation| {
        let tail_bytes = [1 << 20, 0][simulation.seed() as usize % 2];
        let world = World::start(&simulation, 1, |settings| settings.tail_bytes = tail_bytes).await;
        let values =
            [("cleanup.policy", "compact"), ("min.cleanable.dirty.ratio", "0"), ("delete.retention.ms", "60000")];
        configure(&world, &values).await.unwrap();
        // The values are stored as two batches in one piece, and the first fetch takes only one of those.
        for (count, value) in [(4097, Some(&b"17"[..])), (1, None)] {
            let mut builder = BatchBuilder::default();
            (0..count).for_each(|_| builder.push(0, Some(b"key"), value));
            let request = produce(builder.finish(Compression::None, None).bytes().clone());
            write(&mut world.connect().await, request).await.unwrap();
        }
        assert!(finds_record(&world, 0).await);
        pass(&world, 420).await;

        let has_value = finds_record(&world, 4096).await;
        world.leader().await.process("log").stop();
        simulation.sleep(seconds(5)).await;
        assert!(!finds_record(&world, 4097).await, "the tombstone is still there");
        assert!(!has_value, "a consumer got a deleted value, and no tombstone");
    });
}

#[test]
fn records_on_both_sides_of_a_jump_in_offsets_are_copied_and_compacted() {
    check_seeds(0..8, async |simulation| {
        let compacts = simulation.seed() % 2 == 0;
        let policy = if compacts { ("cleanup.policy", "compact") } else { ("retention.ms", "-1") };
        let world = start(&simulation, &[policy, ("min.cleanable.dirty.ratio", "0")]).await;
        world.cluster.meta.clone().leave().await;
        let mut kept = BTreeMap::new();
        for _ in 0..3 {
            for _ in 0..simulation.number(0..=12) {
                let (mut builder, key) = (BatchBuilder::default(), vec![simulation.number(0..=15) as u8]);
                builder.push(0, Some(&key), Some(b""));
                let request = produce(builder.finish(Compression::None, None).bytes().clone());
                kept.retain(|_, other| !compacts || *other != key);
                kept.insert(write(&mut world.connect().await, request).await.unwrap(), key);
            }
            pass(&world, simulation.pick(&[0, 100, 340])).await;
            world.cluster.machines.iter().for_each(|machine| machine.cut_power());
            accept_loss(&world.cluster.machines);
            pass(&world, 20).await;
        }
        pass(&world, 340).await;

        let mut consumer = Consumer::new(&world.client, Default::default(), vec![(world.partitions[0].clone(), 0)]);
        let (mut reader, mut found, mut next) = (BatchReader::default(), Vec::new(), 0);
        while next < world.offset(Position::Latest).await {
            let fetched = consumer.next().await.unwrap();
            for batch in &fetched.batches {
                let records = reader.records(batch, next).unwrap().map(Result::unwrap);
                found.extend(records.map(|it| (it.offset, it.key.unwrap().to_vec())));
            }
            next = fetched.next_offset;
        }
        assert_eq!(found, Vec::from_iter(kept));
    });
}

#[test]
fn planted_bugs_are_caught() {
    PlantedBug::new("log-frees-before-copying", "cannot be read").assert_caught(0..20, outlasting);
    PlantedBug::new("log-drops-tombstones-early", "last record is gone").assert_caught(0..20, compacting);
}

/// A mirror's retention changes in the same request as this setting, so it must not be refused.
#[test]
fn a_record_waits_for_its_compaction_no_longer_than_the_topic_allows() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        configure(&world, &[("cleanup.policy", "compact"), ("min.cleanable.dirty.ratio", "0.9")]).await.unwrap();
        let producer = Producer::new(&world.client, ProducerSettings::default(), &[TOPIC], |_| {}).await.unwrap();
        let mut sent: Vec<Sent> = Vec::new();
        for keys in [0..20, 0..1] {
            for key in keys.map(|key| key.to_string().into_bytes()) {
                producer.send(producer.topic(TOPIC).unwrap(), 0, Some(&key), Some(b"value"), 0).await;
                sent.push((0, Some(key), Some(b"value".into())));
            }
            producer.flush().await.unwrap();
            pass(&world, 360).await;
        }
        for (lag_ms, first_left) in [("86400000", 0), ("300000", 1)] {
            configure(&world, &[("max.compaction.lag.ms", lag_ms)]).await.unwrap();
            pass(&world, 30).await;
            assert_eq!(read(&world, &sent).await, Vec::from_iter(first_left..21));
        }
    });
}
