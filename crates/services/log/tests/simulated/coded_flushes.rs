//! Large flushes are coded with a dictionary before they leave the broker, which lives as long as their records.

use weir_catalog::extents::Census;
use weir_catalog::log::{FindRecords, MeasureLog, PartitionId, ReadDictionaries, Want};
use weir_catalog::{Tokenizer, references::Miscounted};
use weir_kafka::{Compression, Position, Sequence};
use weir_log::{LogLimits, LogPolicy, Retention, Settings};
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::recoding::{request, settle};
use crate::rewriting::{Sent, pass, read, survivors};
use crate::topics::{commit, configure};
use crate::world::*;
use crate::zones::{connect_in, other_than_leader};

const METERS: usize = 3_000;
const WITH_DICTIONARY: &str = "log-codes-flush-with-dictionary";

async fn start(simulation: &Simulation, age_ms: u64, recode_ms: u64, adjust: impl Fn(&mut Settings)) -> World {
    let policy = LogPolicy { retention: Retention { age_ms, bytes: u64::MAX }, recode_ms, ..LogPolicy::default() };
    let adjust = |settings: &mut Settings| {
        (settings.segment_bytes, settings.tail_bytes, settings.rewrite_interval) = (40_000, 0, seconds(2));
        adjust(settings);
    };
    World::start_with(simulation, 1, policy, LogLimits::default(), adjust).await
}

/// The next `count` readings of so many `meters`, which report in turn.
fn readings<'a>(simulation: &Simulation, sent: &'a mut Vec<Sent>, count: usize, meters: usize) -> &'a [Sent] {
    let first = sent.len();
    sent.extend((first..first + count).map(|number| {
        let meter = Tokenizer::new(1).integer((number % meters) as u64).0 >> 1;
        let (key, quote) =
            if simulation.seed().is_multiple_of(2) { (meter.to_string(), "") } else { (format!("{meter:016x}"), "\"") };
        let value = format!(r#"{{"meter":{quote}{key}{quote},"used":{}}}"#, simulation.number(0..=4_000));
        (number as i64, Some(key.into_bytes()), Some(value.into_bytes()))
    }));
    &sent[first..]
}

/// Writes so many flushes of a thousand readings, one a second.
async fn flush(world: &World, sent: &mut Vec<Sent>, flushes: usize, meters: usize) {
    let mut connection = world.connect().await;
    for _ in 0..flushes {
        let request = request(readings(&world.simulation, sent, 1_000, meters), Compression::Lz4, None);
        write(&mut connection, request).await.unwrap();
        world.simulation.sleep(seconds(1)).await;
    }
}

/// They then have no dictionary in memory.
async fn restart_brokers(world: &World) {
    world.brokers.processes().iter().for_each(|broker| broker.crash());
    world.simulation.sleep(seconds(15)).await;
}

/// What the stores hold of each record in the last flush.
async fn flushed_bytes(world: &World, sent: &[Sent]) -> f64 {
    let want = Want { partition: PartitionId(0), offset: sent.len() as i64 - 1, timestamp: i64::MIN, bytes: 1 };
    let entry = world.cluster.query(FindRecords(vec![want])).await[0].1[0];
    entry.span.length as f64 / (entry.next_offset - entry.base_offset) as f64
}

async fn dictionary_bytes(world: &World) -> u64 {
    let dictionary = world.cluster.query(ReadDictionaries(vec![PartitionId(0)])).await.remove(0);
    dictionary.unwrap().parts.iter().map(|part| part.length).sum()
}

#[test]
fn keys_that_come_again_are_stored_once_and_the_next_leader_goes_on_with_them() {
    check_seeds(0..6, async |simulation| {
        let (world, mut sent) = (start(&simulation, u64::MAX, u64::MAX, |_| {}).await, Vec::new());
        flush(&world, &mut sent, 3, METERS).await;
        assert!(flushed_bytes(&world, &sent).await > 9.0);
        assert_eq!(dictionary_bytes(&world).await, 0, "no key has come again yet");
        flush(&world, &mut sent, 7, METERS).await;
        assert!(flushed_bytes(&world, &sent).await < 3.0);
        let keys = dictionary_bytes(&world).await;
        assert!((7 * METERS..9 * METERS).contains(&(keys as usize)), "the keys take {keys} bytes");

        let (producer, offset) = (world.new_producer().await, sent.len() as i64);
        let idempotent = request(readings(&simulation, &mut sent, 1_000, METERS), Compression::Lz4, Some(producer));
        assert_eq!(write(&mut world.connect().await, idempotent.clone()).await, Ok(offset));
        assert!(flushed_bytes(&world, &sent).await < 3.0);
        restart_brokers(&world).await;
        assert_eq!(write(&mut world.connect().await, idempotent).await, Ok(offset), "a retry is not recognised");
        flush(&world, &mut sent, 3, METERS).await;
        assert!(flushed_bytes(&world, &sent).await < 3.0);
        assert_eq!(dictionary_bytes(&world).await, keys);
        assert_eq!(read(&world, &sent).await.len(), sent.len());
    });
}

#[test]
fn only_the_flushes_that_came_before_the_dictionary_are_recoded() {
    check_seeds(0..4, async |simulation| {
        let (world, mut sent) = (start(&simulation, u64::MAX, 100_000, |_| {}).await, Vec::new());
        let mut connection = world.connect().await;
        for _ in 0..30 {
            let request = request(readings(&simulation, &mut sent, 12_000, METERS), Compression::Lz4, None);
            write(&mut connection, request).await.unwrap();
            simulation.sleep(seconds(1)).await;
        }
        let before = simulation.times_reached("log-decodes");
        let bytes = settle(&world).await.bytes as f64 / sent.len() as f64;
        assert!(bytes < 2.5, "a reading takes {bytes} bytes");
        assert_eq!(simulation.times_reached("log-leaves-extent"), 1);
        assert!(simulation.times_reached("log-decodes") - before < 10, "most flushes were read again");
        restart_brokers(&world).await;
        assert_eq!(read(&world, &sent).await.len(), sent.len());
    });
}

/// Brokers crash and freeze, meters join, retention passes one dictionary after another, and the topic changes its policy.
async fn story(simulation: Simulation) {
    let recode_ms = simulation.pick(&[4_000, 30_000, u64::MAX]);
    let roll_age = seconds(simulation.pick(&[4, 300]));
    let world = start(&simulation, 60_000, recode_ms, |it| it.extents.roll_age = roll_age).await;
    let (mut sent, mut producer) = (Vec::new(), world.new_producer().await);
    for round in 1..=60 {
        let (count, offset) = (simulation.pick(&[1, 300, 1_000]), sent.len() as i64);
        let records = readings(&simulation, &mut sent, count, 400 + 20 * round);
        let request = request(records, Compression::Lz4, Some(producer));
        producer = Sequence { first: producer.first + count as i32, ..producer };
        let (point, own) = (simulation.pick(&["log-before-rewrite", "log-before-sequencing"]), simulation.clone());
        match simulation.number(0..=15) {
            0 => simulation.at_crash_point(point, |process| process.machine().cut_power()),
            1 => simulation.crash_at(point),
            2 => simulation.at_crash_point(point, move |process| {
                let (process, woken) = (process.clone(), own.host().sleep(own.duration(seconds(1)..seconds(9))));
                process.pause();
                own.host().spawn(async move { (woken.await, process.resume()) }).detach();
            }),
            _ => {}
        }
        assert_eq!(insist(&world, &request).await, offset);
        simulation.sleep(simulation.duration(seconds(1)..seconds(6))).await;
        if round % 10 == 0 {
            commit(&world, "hold:reader", 0).await;
            restart_brokers(&world).await;
            world.cluster.machines.iter().for_each(|machine| machine.start());
            let start = world.offset(Position::Earliest).await;
            assert_eq!(read(&world, &sent).await, Vec::from_iter(start as usize..sent.len()));
            commit(&world, "hold:reader", -1).await;
        }
    }
    let compacts = simulation.chance(0.5);
    let policy = if compacts { ("cleanup.policy", "compact") } else { ("retention.ms", "-1") };
    configure(&world, &[policy, ("min.cleanable.dirty.ratio", "0")]).await.unwrap();
    let start = world.offset(Position::Earliest).await as usize;
    assert!(start > 0, "retention has not begun");
    pass(&world, 400).await;
    let mut expected = if compacts { survivors(&sent, true) } else { Vec::from_iter(0..sent.len()) };
    expected.retain(|&offset| offset >= start);
    assert_eq!(read(&world, &sent).await, expected);

    configure(&world, &[("cleanup.policy", "delete"), ("retention.ms", "1000")]).await.unwrap();
    pass(&world, 300).await;
    assert_eq!(world.cluster.query(MeasureLog).await.bytes, 0, "an extent outlasts all records");
    assert!(world.cluster.query(Miscounted).await.is_empty());
}

async fn insist(world: &World, request: &kafka_protocol::messages::ProduceRequest) -> i64 {
    let host = world.simulation.host();
    loop {
        let attempt = async {
            let metadata = world.client.metadata(&[TOPIC]).await.ok()?;
            let leader = world.simulation.machine(&metadata.leader(&world.partitions[0])?.host);
            let address = leader.address(weir_log::SimulatedBrokers::PORT);
            let response = weir_kafka::Connection::open(&host, &address).await.ok()?.call(request).await.ok()?;
            Some(&response.responses[0].partition_responses[0]).filter(|it| it.error_code == 0).map(|it| it.base_offset)
        };
        if let Ok(Some(offset)) = host.timeout(seconds(3), attempt).await {
            return offset;
        }
        world.simulation.sleep(seconds(1)).await;
        world.cluster.machines.iter().for_each(|machine| machine.start());
    }
}

#[test]
fn records_come_back_through_faults_retention_and_compaction() {
    let summary = check_seeds(0..16, story);
    assert!(summary.reached.contains_key(WITH_DICTIONARY));
    assert!(!summary.reached.contains_key("log-distrusts-recoding"));
}

/// The first records expire, and with them would the dictionary that was stored at their time.
async fn outlive_the_first_records(simulation: Simulation) {
    let (world, mut sent) = (start(&simulation, 100_000, u64::MAX, |_| {}).await, Vec::new());
    flush(&world, &mut sent, 10, METERS).await;
    restart_brokers(&world).await;
    flush(&world, &mut sent, 60, METERS).await;
    pass(&world, 40).await;
    restart_brokers(&world).await;
    commit(&world, "hold:reader", 0).await;
    let start = world.offset(Position::Earliest).await as usize;
    assert!((10_000..sent.len()).contains(&start), "the log starts at {start}");
    assert_eq!(read(&world, &sent).await, Vec::from_iter(start..sent.len()));
}

#[test]
fn a_dictionary_lives_as_long_as_the_last_record_that_needs_it() {
    check_seeds(0..4, outlive_the_first_records);
    PlantedBug::new("log-frees-dictionary-of-flush", "cannot be read").assert_caught(0..4, outlive_the_first_records);
}

/// The broker seldom asks the catalog, so it still has the keys when all records and their dictionary have expired.
async fn outlive_the_dictionary(simulation: Simulation) {
    let world = start(&simulation, 100_000, u64::MAX, |it| it.rewrite_interval = seconds(3_000)).await;
    let mut sent = Vec::new();
    flush(&world, &mut sent, 10, METERS).await;
    assert!(simulation.times_reached(WITH_DICTIONARY) > 0);
    pass(&world, 700).await;
    assert_eq!(world.cluster.query(Census).await.extents, 0);
    flush(&world, &mut sent, 1, METERS).await;
    restart_brokers(&world).await;
    assert_eq!(read(&world, &sent).await, Vec::from_iter(10_000..sent.len()));
    assert!(simulation.times_reached("log-refuses-dead-dictionary") > 0);
}

#[test]
fn no_flush_is_taken_that_needs_a_dictionary_which_has_gone() {
    check_seeds(0..4, outlive_the_dictionary);
    PlantedBug::new("log-takes-flush-without-dictionary", "cannot be read").assert_caught(0..4, outlive_the_dictionary);
}

#[test]
fn a_flush_that_does_not_decode_to_itself_is_stored_as_it_is() {
    let with_faulty_codec = async |simulation: Simulation| {
        let (world, mut sent) = (start(&simulation, u64::MAX, u64::MAX, |_| {}).await, Vec::new());
        simulation.plant("columns-shift-ids");
        flush(&world, &mut sent, 10, METERS).await;
        assert_eq!(read(&world, &sent).await.len(), sent.len());
    };
    assert!(check_seeds(0..2, with_faulty_codec).reached.contains_key("log-distrusts-recoding"));
    PlantedBug::new("log-trusts-recoding", "").assert_caught(0..2, with_faulty_codec);
}

#[test]
fn no_flush_is_coded_until_the_version_has_been_raised() {
    check_seeds(0..1, async |simulation| {
        let (world, mut sent) = (World::start_at_first_version(&simulation).await, Vec::new());
        flush(&world, &mut sent, 10, METERS).await;
        assert_eq!(simulation.times_reached("log-codes-flush") + simulation.times_reached(WITH_DICTIONARY), 0);
    });
}

#[test]
fn a_relay_codes_with_the_leaders_dictionary_and_goes_on_when_that_has_expired() {
    check_seeds(0..4, async |simulation| {
        let (world, mut sent) = (start(&simulation, 60_000, u64::MAX, |_| {}).await, Vec::new());
        let zone = other_than_leader(&world).await;
        let (mut near, mut next) = (connect_in(&world, &zone).await, world.new_producer().await);
        for round in 0..2 {
            let (first, coded) = (sent.len(), simulation.times_reached("log-relays-with-dictionary"));
            for _ in 0..20 {
                let request = request(readings(&simulation, &mut sent, 1_000, METERS), Compression::Lz4, Some(next));
                for _ in 0..2 {
                    assert_eq!(write(&mut near, request.clone()).await, Ok(next.first.into()));
                }
                next = next.after(1_000);
                simulation.sleep(seconds(1)).await;
            }
            assert!(simulation.times_reached("log-relays-with-dictionary") >= coded + 10, "in round {round}");
            let values = sent[first..].iter().map(|(.., value)| String::from_utf8(value.clone().unwrap()).unwrap());
            assert_eq!(world.read(0, first as i64, Default::default()).await.unwrap(), Vec::from_iter(values));
            simulation.sleep(seconds(400)).await;
        }
    });
}
