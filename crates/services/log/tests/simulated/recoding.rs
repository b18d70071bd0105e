//! Recoded records take less room, and nobody who reads or writes the log can tell.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use kafka_protocol::messages::ProduceRequest;
use weir_catalog::job::{Epoch, Generation};
use weir_catalog::ledger::TransactionId;
use weir_catalog::log::{CanOutput, CommitOutput, FenceOutput, OutputChunk, PrepareOutput};
use weir_catalog::log::{
    DeleteTopic, FindRecords, LogSize, MeasureLog, PartitionId, PurgeTopic, StagedPiece, Survey, Want,
};
use weir_catalog::{Tokenizer, extents::Census, references::Miscounted};
use weir_kafka::{BatchBuilder, Compression, ErrorCode, Position, Producer, Sequence};
use weir_log::{LogLimits, LogPolicy, Retention, Settings};
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::rewriting::{Sent, pass, read, survivors};
use crate::topics::{commit, configure};
use crate::world::*;

/// A cluster that recodes every few seconds, with small pages.
async fn start(simulation: &Simulation, age_ms: u64, segment_bytes: u64) -> World {
    let (retention, page_entries) = (Retention { age_ms, bytes: u64::MAX }, simulation.pick(&[2, 5, 128]));
    let policy = LogPolicy { retention, page_entries, recode_ms: 4_000, ..LogPolicy::default() };
    let adjust = |settings: &mut Settings| {
        (settings.segment_bytes, settings.tail_bytes) = (segment_bytes, 0);
        (settings.extents.roll_age, settings.rewrite_interval) = (seconds(4), seconds(2));
    };
    World::start_with(simulation, 1, policy, LogLimits::default(), adjust).await
}

/// Meters report in turn, but for a few, and more of them join as time goes on.
fn reading(simulation: &Simulation, number: usize) -> Sent {
    let meter =
        Tokenizer::new(1).integer((number as u64 + simulation.number(0..=5)) % (100 + number as u64 / 50)).0 >> 1;
    let (key, quote) =
        if simulation.seed().is_multiple_of(2) { (meter.to_string(), "") } else { (format!("{meter:016x}"), "\"") };
    let value = match simulation.number(0..=300) {
        0 => None,
        1 => Some("garbled".to_owned()),
        used => Some(format!(r#"{{"meter":{quote}{key}{quote},"at":{},"used":{used}}}"#, number / 100 * 10)),
    };
    (number as i64, Some(key.into_bytes()), value.map(String::into_bytes))
}

/// Sends for about `rounds` times three seconds, while brokers crash or freeze in the middle of recoding.
async fn send(world: &World, rounds: u64, sent: &mut Vec<Sent>, record: fn(&Simulation, usize) -> Sent) {
    let simulation = &world.simulation;
    let producer = Producer::new(&world.client, Default::default(), &[TOPIC], |_| {}).await.unwrap();
    for _ in 0..rounds {
        for _ in 0..simulation.pick(&[1, 20, 300]) {
            let record = record(simulation, sent.len());
            producer.send(producer.topic(TOPIC).unwrap(), record.0, record.1.as_deref(), record.2.as_deref(), 0).await;
            sent.push(record);
        }
        producer.flush().await.unwrap();
        let (point, own) = (
            simulation.pick(&["log-before-rewrite", "log-after-rewrite", "store-client-before-confirm"]),
            simulation.clone(),
        );
        match simulation.number(0..=12) {
            0 => simulation.at_crash_point(point, |process| process.machine().cut_power()),
            1 => simulation.crash_at(point),
            2 => simulation.at_crash_point(point, move |process| {
                let (process, woken) = (process.clone(), own.host().sleep(own.duration(seconds(1)..seconds(9))));
                process.pause();
                own.host().spawn(async move { (woken.await, process.resume()) }).detach();
            }),
            _ => {}
        }
        simulation.sleep(simulation.duration(Duration::ZERO..seconds(6))).await;
        world.cluster.machines.iter().for_each(|machine| machine.start());
    }
}

pub async fn settle(world: &World) -> LogSize {
    for _ in 0..30 {
        pass(world, 10).await;
        if let size @ LogSize { is_settled: true, .. } = world.cluster.query(MeasureLog).await {
            return size;
        }
    }
    panic!("the log does not settle");
}

async fn story(simulation: Simulation) {
    let (world, mut sent) = (start(&simulation, 240_000, simulation.pick(&[2_000, 1 << 20])).await, Vec::new());
    for _ in 0..10 {
        send(&world, 10, &mut sent, reading).await;
        commit(&world, "hold:reader", 0).await;
        let start = world.offset(Position::Earliest).await;
        assert_eq!(read(&world, &sent).await, Vec::from_iter(start as usize..sent.len()));
        commit(&world, "hold:reader", -1).await;
    }
    settle(&world).await;
    let late = sent.len() as i64 - 7;
    assert_eq!(world.offset(Position::Timestamp(late)).await, late);

    // Its records now outlast the extents that they were recoded to.
    let compacts = simulation.chance(0.5);
    let policy = if compacts { ("cleanup.policy", "compact") } else { ("retention.ms", "-1") };
    configure(&world, &[policy, ("min.cleanable.dirty.ratio", "0")]).await.unwrap();
    let start = world.offset(Position::Earliest).await as usize;
    assert!(start > 0, "retention has not begun");
    pass(&world, 400).await;
    let mut expected = if compacts { survivors(&sent, true) } else { Vec::from_iter(0..sent.len()) };
    expected.retain(|&offset| offset >= start);
    assert_eq!(read(&world, &sent).await, expected);

    configure(&world, &[("cleanup.policy", "delete"), ("retention.ms", "60000")]).await.unwrap();
    send(&world, 3, &mut sent, reading).await;
    pass(&world, 300).await;
    assert_eq!(world.cluster.query(MeasureLog).await.bytes, 0, "an extent outlasts all records");
}

#[test]
fn records_come_back_as_they_were_sent_through_faults_retention_and_compaction() {
    let summary = check_seeds(0..24, story);
    for state in ["recodes", "decodes", "reads-dictionary", "merges-dictionary", "copies", "compacts"] {
        assert!(
            summary.passed == 1 || summary.reached.contains_key(&*format!("log-{state}")),
            "no seed reached {state}"
        );
    }
    assert!(!summary.reached.contains_key("log-distrusts-recoding"));
}

#[test]
fn planted_bugs_are_caught() {
    PlantedBug::new("log-frees-before-recoding", "cannot be read").assert_caught(0..20, story);
    // Coded flushes would keep the dictionary too.
    let with_plain_flushes = async |simulation: Simulation| {
        simulation.plant("log-codes-no-flush");
        story(simulation).await;
    };
    check_seeds(0..4, with_plain_flushes);
    PlantedBug::new("log-frees-dictionary-early", "cannot be read").assert_caught(0..20, with_plain_flushes);
    PlantedBug::new("log-keeps-only-the-page", "cannot be read").assert_caught(0..4, interrupted);
    PlantedBug::new("log-takes-stale-recoding", "twice").assert_caught(4..12, interrupted);
    PlantedBug::new("log-frees-unmoved", "cannot be read").assert_caught(0..20, noise);
    PlantedBug::new("log-recodes-without-claims", "a retry").assert_caught(0..2, shrinking);
    PlantedBug::new("log-stops-at-loss", "does not settle").assert_caught(0..4, loss);
}

#[test]
fn a_piece_that_does_not_decode_to_itself_is_kept_as_it_was() {
    let with_faulty_codec = async |simulation: Simulation| {
        // Otherwise the keys are stored before recoding sees them, and it has no new ones to miscount.
        simulation.plant("log-codes-no-flush");
        simulation.plant("columns-miscount-ids");
        shrink(&simulation).await;
    };
    assert!(check_seeds(0..2, with_faulty_codec).reached.contains_key("log-distrusts-recoding"));
    PlantedBug::new("log-trusts-recoding", "").assert_caught(0..2, with_faulty_codec);
}

pub fn request(records: &[Sent], codec: Compression, sequence: Option<Sequence>) -> ProduceRequest {
    let mut builder = BatchBuilder::default();
    records.iter().for_each(|(timestamp, key, value)| builder.push(*timestamp, key.as_deref(), value.as_deref()));
    produce(builder.finish(codec, sequence).bytes().clone())
}

/// Gives the bytes that a reading takes in each copy.
async fn shrink(simulation: &Simulation) -> f64 {
    let world = start(simulation, u64::MAX, 1 << 20).await;
    let (producer, sent) = (world.new_producer().await, Vec::from_iter((0..30_000).map(|it| reading(simulation, it))));
    let batches = (0..).step_by(5_000).zip(sent.chunks(5_000));
    let requests = BTreeMap::from_iter(
        batches.map(|(first, it)| (first, request(it, Compression::Lz4, Some(producer.after(first))))),
    );
    for (&first, request) in &requests {
        assert_eq!(write(&mut world.connect().await, request.clone()).await, Ok(first.into()));
    }
    let size = settle(&world).await;
    assert_eq!(read(&world, &sent).await.len(), sent.len());
    for (first, request) in requests {
        assert_eq!(write(&mut world.connect().await, request).await, Ok(first.into()), "a retry is not recognised");
    }
    world.expect_gap(&mut world.connect().await, request(&sent[1..5_001], Compression::Lz4, Some(producer))).await;
    let duplicate = request(&sent[5_007..5_100], Compression::None, Some(Sequence { epoch: 1, ..producer }));
    assert_eq!(write(&mut world.connect().await, duplicate).await, Err(ErrorCode::InvalidRecord));
    size.disk_bytes as f64 / 3.0 / sent.len() as f64
}

async fn shrinking(simulation: Simulation) {
    let bytes = shrink(&simulation).await;
    assert!(bytes < 4.0, "a reading takes {bytes} bytes");
}

#[test]
fn readings_shrink_and_their_late_retries_are_recognised() {
    check_seeds(0..2, shrinking);
}

/// The stores fail between two writes of a step. Or its broker freezes before the command, until another has done the same.
async fn interrupted(simulation: Simulation) {
    let world = start(&simulation, u64::MAX, 1 << 20).await;
    let sent = Vec::from_iter((0..1_000).map(|it| reading(&simulation, it)));
    write(&mut world.connect().await, request(&sent, Compression::Lz4, None)).await.unwrap();
    let (machines, writes_left) = (world.cluster.machines.clone(), Cell::new(simulation.seed() % 4));
    simulation.on_crash_point(move |point, _| {
        if point == "store-client-after-confirm" && writes_left.replace(writes_left.get().wrapping_sub(1)) == 0 {
            machines.iter().for_each(|machine| machine.process("store").crash());
        }
    });
    if simulation.seed() >= 4 {
        simulation.at_crash_point("log-before-rewrite", |process| process.pause());
        simulation.until(seconds(60), "another leader", || simulation.times_reached("log-recodes") > 0).await;
        world.cluster.machines.iter().for_each(|machine| machine.resume());
    }
    settle(&world).await;
    let want = Want { partition: PartitionId(0), offset: 0, timestamp: 0, bytes: u64::MAX };
    assert_eq!(world.cluster.query(FindRecords(vec![want])).await[0].1.len(), 1, "the index has the records twice");
    assert_eq!(read(&world, &sent).await.len(), sent.len());
}

#[test]
fn a_step_may_be_interrupted_anywhere() {
    check_seeds(0..12, interrupted);
}

async fn noise(simulation: Simulation) {
    let (world, mut sent) = (start(&simulation, u64::MAX, 8_000).await, Vec::new());
    let noise =
        |simulation: &Simulation, _| (0, None, Some((0..100).map(|_| simulation.number(0..=255) as u8).collect()));
    for record in [noise, reading, noise] {
        send(&world, 8, &mut sent, record).await;
    }
    settle(&world).await;
    assert_eq!(read(&world, &sent).await.len(), sent.len());
    assert!(simulation.times_reached("log-leaves-extent") > 0);
}

#[test]
fn random_bytes_stay_where_they_were_flushed() {
    check_seeds(0..8, noise);
}

/// Every copy of one block is damaged, and is mended long after.
async fn loss(simulation: Simulation) {
    let is_kept = simulation.seed().is_multiple_of(2);
    let world = start(&simulation, 100_000, 1 << 20).await;
    configure(&world, &[("retention.ms", if is_kept { "-1" } else { "100000" })]).await.unwrap();
    let (doomed, mut sent) = (simulation.number(1..=6) as usize, Vec::new());
    for number in 0..20 {
        sent.push((0, None, Some(if number == doomed { b"doomed".into() } else { b"spared".into() })));
        write(&mut world.connect().await, request(&sent[number..], Compression::None, None)).await.unwrap();
        world.replace_on_disks(b"doomed", b"DOOMED");
    }
    settle(&world).await;
    assert!(simulation.times_reached("log-passes-loss") > 0);
    let error_at = async |offset: usize| {
        let response = world.connect().await.call(&fetch(offset as i64)).await.unwrap();
        ErrorCode::try_from_code(response.responses[0].partitions[0].error_code)
    };
    assert_eq!([error_at(doomed).await, error_at(16).await], [Some(ErrorCode::KafkaStorageError), None]);

    if is_kept {
        pass(&world, 120).await;
        assert!(simulation.times_reached("log-trims") > 0, "retention waits for what is lost");
    }
    world.replace_on_disks(b"DOOMED", b"doomed");
    let from = if is_kept { doomed } else { 0 };
    let values = simulation.within(seconds(60), "the mended records", world.read(0, from as i64, Default::default()));
    assert_eq!(values.await.unwrap()[doomed - from], "doomed");
    configure(&world, &[("retention.ms", "1000")]).await.unwrap();
    write(&mut world.connect().await, request(&sent[..1], Compression::None, None)).await.unwrap();
    pass(&world, 130).await;
    assert_eq!(world.cluster.query(Census).await.extents, 0, "retention waits for what is lost");
    assert!(world.cluster.query(Miscounted).await.is_empty());
}

#[test]
fn a_lost_record_holds_up_neither_recoding_nor_retention_and_can_come_back() {
    check_seeds(0..16, loss);
}

/// The pieces of a page lie in other extents than the page, and the copy cannot know in which.
#[test]
fn records_that_come_back_after_their_copy_are_still_kept_for_ever() {
    let story = async |simulation: Simulation| {
        let retention = Retention { age_ms: 400_000, bytes: u64::MAX };
        let policy = LogPolicy { retention, page_entries: 2, recode_ms: 100_000, ..LogPolicy::default() };
        let adjust = |it: &mut Settings| (it.extents.roll_age, it.tail_bytes) = (seconds(2), 0);
        let world = World::start_with(&simulation, 1, policy, LogLimits::default(), adjust).await;
        configure(&world, &[("retention.ms", "-1")]).await.unwrap();
        let sent = Vec::from_iter((0..8).map(|it| reading(&simulation, it)));
        for record in sent.chunks(1) {
            write(&mut world.connect().await, request(record, Compression::None, None)).await.unwrap();
            simulation.sleep(seconds(5)).await;
        }
        let disks = world.cluster.machines.iter().map(|machine| machine.process("store").disk());
        let disks = Vec::from_iter(disks.map(|disk| (disk.files(), disk)));
        let invert = || {
            for (files, disk) in &disks {
                let is_copy = |name: &str| name.contains(".extent") && disk.contents(name).is_some();
                for (name, _) in files.iter().filter(|(name, _)| is_copy(name)) {
                    disk.damage(name, |bytes| bytes.iter_mut().for_each(|byte| *byte = !*byte));
                }
            }
        };
        invert();
        settle(&world).await;
        assert!(simulation.times_reached("log-passes-loss") > 0);
        invert();
        assert_eq!(read(&world, &sent).await.len(), sent.len());
        pass(&world, 600).await;
        assert_eq!(read(&world, &sent).await.len(), sent.len());
    };
    check_seeds(0..8, story);
    PlantedBug::new("log-never-retries-copy", "cannot be read").assert_caught(0..8, story);
}

#[test]
fn records_that_wait_for_their_compaction_stay_on_the_stores() {
    let story = async |simulation: Simulation| {
        let world = start(&simulation, u64::MAX, 8 << 20).await;
        configure(&world, &[("cleanup.policy", "compact"), ("min.compaction.lag.ms", "86400000")]).await.unwrap();
        for _ in 0..8 {
            let noise = (0..400_000).map(|_| simulation.number(0..=255) as u8).collect();
            let records = [(0, Some(b"key".into()), Some(noise))];
            write(&mut world.connect().await, request(&records, Compression::None, None)).await.unwrap();
        }
        settle(&world).await;
        assert_eq!(world.cluster.query(Census).await.settled_extents, 0, "they may move to a bucket");
    };
    check_seeds(0..1, story);
    PlantedBug::new("log-offloads-compacted-topics", "they may move to a bucket").assert_caught(0..1, story);
}

#[test]
fn a_later_build_that_packs_columns_otherwise_reads_recoded_records() {
    let story = async |simulation: Simulation| {
        let world = start(&simulation, u64::MAX, 1 << 20).await;
        let sent = Vec::from_iter((0..1_000).map(|it| reading(&simulation, it)));
        write(&mut world.connect().await, request(&sent, Compression::Lz4, None)).await.unwrap();
        settle(&world).await;
        simulation.plant("columns-pack-otherwise");
        assert_eq!(read(&world, &sent).await.len(), sent.len());
    };
    check_seeds(0..2, story);
    PlantedBug::new("log-demands-same-size", "cannot be read").assert_caught(0..2, story);
}

#[test]
fn a_long_rewrite_does_not_delay_the_pages_of_the_jobs_topics() {
    check_seeds(0..1, async |simulation| {
        let policy = LogPolicy { page_entries: 2, ..LogPolicy::default() };
        let adjust = |it: &mut Settings| (it.segment_bytes, it.rewrite_interval) = (1, seconds(1));
        let world = World::start_with(&simulation, 1, policy, LogLimits::default(), adjust).await;
        configure(&world, &[("retention.ms", "-1")]).await.unwrap();
        let (bytes, meta) = (batch("", 0, None), &world.cluster.meta);
        for _ in 0..400 {
            write(&mut world.connect().await, produce(bytes.clone())).await.unwrap();
        }
        meta.execute(FenceOutput(Generation(1), CanOutput([("alerts".into(), 16)].into()))).await.unwrap();
        simulation.until(seconds(400), "the copying", || simulation.times_reached("log-copies") > 0).await;

        let piece = StagedPiece { bytes: bytes.len() as u32, note_bytes: 0, records: 1, max_timestamp: 0 };
        let pieces = Vec::from_iter((2..34).map(|number| (PartitionId(number / 2), piece)));
        let written = world.cluster.store.appender(Default::default()).write(bytes.repeat(pieces.len())).await;
        let id = TransactionId { epoch: Epoch(1), generation: Generation(1), writer: 0 };
        meta.execute(PrepareOutput(id, vec![OutputChunk { span: written.span, pieces }])).await.unwrap();
        meta.execute(CommitOutput(id.epoch, [id].into())).await.unwrap();
        // Two brokers lead, and one of them is copying.
        simulation.until(seconds(3), "the pages", || simulation.times_reached("log-stores-pages-of-output") >= 2).await;
        assert!(simulation.times_reached("log-copies") < 300);
    });
}

#[test]
fn a_long_compaction_holds_up_no_recoding_and_loses_nothing_that_is_copied_meanwhile() {
    let story = async |simulation: Simulation| {
        let policy = LogPolicy { recode_ms: 1_000, ..LogPolicy::default() };
        let adjust =
            |it: &mut Settings| (it.segment_bytes, it.tail_bytes, it.rewrite_interval) = (1, 0, seconds(1) / 4);
        let world = World::start_with(&simulation, 1, policy, LogLimits::default(), adjust).await;
        configure(&world, &[("cleanup.policy", "compact"), ("min.cleanable.dirty.ratio", "0")]).await.unwrap();
        // It keeps the compaction back until all records are old enough.
        commit(&world, "hold:reader", 0).await;
        world.client.create_topic("other", 2).await.unwrap();
        let (mut connection, mut sent) = (world.connect().await, Vec::new());
        let mut add = async |key: usize, topic| {
            // A large one ends a step of the compaction.
            let value = vec![b'v'; if key.is_multiple_of(40) { 256 << 10 } else { 5 }];
            let record = [(sent.len() as i64, Some(key.to_string().into_bytes()), Some(value))];
            let mut request = request(&record, Compression::Lz4, None);
            request.topic_data[0].name = topic_name(topic);
            write(&mut connection, request).await.unwrap();
            sent.extend(record.into_iter().filter(|_| topic == TOPIC));
        };
        for number in 0..600 {
            add(number % 450, TOPIC).await;
        }
        simulation.sleep(seconds(360)).await;
        commit(&world, "hold:reader", -1).await;
        let count = || ["log-compacts", "log-recodes"].map(|it| simulation.times_reached(it));
        let mut counts = Vec::new();
        for key in 600..660 {
            counts.push(count());
            add(key, TOPIC).await;
            add(key, "other").await;
            simulation.sleep(seconds(1) / 4).await;
        }
        simulation.sleep(seconds(30)).await;
        assert_eq!(simulation.times_reached("log-refuses-rewrite"), 0, "the compaction had to begin again");
        assert_eq!(read(&world, &sent).await, survivors(&sent, true));
        let [_, recodings] = *counts.iter().rfind(|[steps, _]| *steps < count()[0]).unwrap();
        assert!(recodings >= 3, "recoding waits for the compaction: {counts:?}");
    };
    check_seeds(0..1, story);
    PlantedBug::new("log-compacts-without-a-break", "recoding waits").assert_caught(0..1, story);
}

async fn erasing(simulation: Simulation) {
    let (world, mut sent) = (start(&simulation, 3_600_000, simulation.pick(&[2_000, 1 << 20])).await, Vec::new());
    world.client.create_topic("secret", 2).await.unwrap();
    // No coding can shrink it, so it lies on the disks as it is.
    let secret = Vec::from_iter((0..256).flat_map(|number| Tokenizer::new(2).integer(number).0.to_le_bytes()));
    let is_on_disks = || {
        let mut disks = world.cluster.machines.iter().map(|machine| machine.process("store").disk());
        let has_it = |bytes: Vec<u8>| bytes.windows(32).any(|it| it == &secret[500..532]);
        disks.any(|disk| disk.files().into_iter().any(|(name, _)| disk.contents(&name).is_some_and(has_it)))
    };
    let producer = Producer::new(&world.client, Default::default(), &["secret"], |_| {}).await.unwrap();
    for key in 0..6 {
        producer.send(producer.topic("secret").unwrap(), 0, Some(&[key]), Some(&secret), 0).await;
        producer.flush().await.unwrap();
        send(&world, 3, &mut sent, reading).await;
    }
    settle(&world).await;
    assert!(is_on_disks());

    let (meta, first) = (&world.cluster.meta, PartitionId(1));
    meta.execute(DeleteTopic { first }).await.unwrap();
    meta.execute(PurgeTopic(first)).await.unwrap();
    for round in 0.. {
        assert!(round < 100, "the erasure does not end");
        send(&world, 4, &mut sent, reading).await;
        if !world.cluster.query(Survey).await.0.is_erasing {
            break;
        }
    }
    pass(&world, 60).await;
    assert_eq!(read(&world, &sent).await, Vec::from_iter(0..sent.len()));
    assert!(!is_on_disks(), "the purged topic's records are still there");
}

#[test]
fn a_purged_topic_leaves_the_disks_and_takes_no_other_record_along() {
    check_seeds(0..6, erasing);
    PlantedBug::new("log-erases-before-copying", "the records cannot be read").assert_caught(0..4, erasing);
}
