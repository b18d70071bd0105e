//! Producers and a consumer under random faults, checked against all that they were told.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::{rc::Rc, time::Duration};

use weir_kafka::{
    BatchReader, Client, Compression, Consumer, ConsumerSettings, Position, Producer, ProducerSettings, Receipt,
};
use weir_log::{LogLimits, LogPolicy, Retention, Settings};
use weir_simulator::{DiskFaults, NetworkFaults, PlantedBug, Simulation, check_seeds};

use crate::world::*;

const PRODUCERS: u64 = 3;

/// A record's value is its producer's number and its own, in the order of sending.
type Value = (u64, u64);

#[derive(Default)]
struct Record {
    sent: Cell<usize>,
    /// By partition and offset.
    acknowledged: RefCell<BTreeMap<(usize, i64), Value>>,
    /// By partition, from offset 0.
    consumed: RefCell<BTreeMap<usize, Vec<Value>>>,
    is_over: Cell<bool>,
}

#[test]
fn every_acknowledged_record_is_at_its_offset_once_and_in_order() {
    let seeds = std::env::var("WEIR_SEEDS").map_or(200, |count| count.parse().expect("WEIR_SEEDS is a number"));
    let summary = check_seeds(0..seeds, story);
    if summary.passed >= 200 {
        let states = ["recognises-repeat", "refuses-sequence-gap", "append-by-former-leader", "reads-runs"];
        for state in
            states.iter().chain(&["relays", "isolated", "outcome-unknown", "reads-pages", "trims", "gathers-leaders"])
        {
            assert!(summary.reached.contains_key(format!("log-{state}").as_str()), "no seed reached {state}");
        }
    }
}

#[test]
fn planted_bugs_are_caught() {
    for (bug, symptom) in [
        ("log-skips-deduplication", "differs from what was acknowledged"),
        ("log-allows-sequence-gap", "differs from what was acknowledged"),
        ("log-acknowledges-early", "was given twice"),
        ("log-ignores-holds", "OffsetOutOfRange"),
    ] {
        PlantedBug::new(bug, symptom).assert_caught(0..500, story);
    }
}

async fn story(simulation: Simulation) {
    let (policy, limits, adjust) = random_settings(&simulation);
    let world = Rc::new(World::start_with(&simulation, simulation.pick(&[1, 4, 11]), policy, limits, adjust).await);
    let starts: Vec<_> = world.partitions.iter().map(|partition| (partition.clone(), 0)).collect();
    world.client.commit_offsets("hold:story", &starts).await.unwrap();

    let (host, record) = (simulation.host(), Rc::new(Record::default()));
    let producers: Vec<_> = (0..PRODUCERS).map(|id| host.spawn(send(world.clone(), id, record.clone()))).collect();
    let _consumer = host.spawn(consume(world.clone(), record.clone()));
    let _watcher = host.spawn(watch_ends(world.clone(), record.clone()));
    for _ in 0..6 {
        harm(&world).await;
    }
    record.is_over.set(true);
    simulation.within(seconds(60), "the last acknowledgements", futures::future::join_all(producers)).await;
    let consumed = || record.consumed.borrow().values().map(Vec::len).sum::<usize>();
    simulation.until(seconds(60), "the last records", || consumed() >= record.sent.get()).await;
    check(&world, &record).await;
}

fn random_settings(simulation: &Simulation) -> (LogPolicy, LogLimits, impl Fn(&mut Settings) + use<>) {
    let retention = [
        Retention::default(),
        Retention { age_ms: 5_000, bytes: u64::MAX },
        Retention { age_ms: 1 << 40, bytes: 5_000 },
    ];
    let (retention, page_entries) = (simulation.pick(&retention), simulation.pick(&[2, 5, 128]));
    let (tail_bytes, flush_bytes) = (simulation.pick(&[0, 2_000, 1 << 20]), simulation.pick(&[500, 1 << 20]));
    let roll_bytes = simulation.pick(&[20_000, 1 << 28]);
    let (busy_bytes, calm_ms) = (simulation.pick(&[0, 0, 2_000, 1 << 30]), simulation.pick(&[100, 6_000]));
    let (inline_streams, cached_streams) = (simulation.pick(&[0, 1, 8]), simulation.pick(&[0, 5, 1000]));
    let merge_interval = Duration::from_millis(simulation.pick(&[200, 5_000]));
    let is_crowded = simulation.seed() % 4 == 3;
    let recodes = simulation.seed() % 3 == 1;
    let recode_ms = if recodes { 2_000 } else { LogPolicy::default().recode_ms };
    let adjust = move |settings: &mut Settings| {
        if recodes {
            settings.rewrite_interval = seconds(1);
        }
        if is_crowded {
            (settings.crowd_connections, settings.parallel_bytes, settings.parallel_after) = Default::default();
        }
        (settings.inline_streams, settings.cached_streams, settings.merge_interval) =
            (inline_streams, cached_streams, merge_interval);
        (settings.tail_bytes, settings.flush_bytes, settings.extents.roll_bytes) =
            (tail_bytes, flush_bytes, roll_bytes);
    };
    (
        LogPolicy { retention, page_entries, calm_ms, recode_ms, ..LogPolicy::default() },
        LogLimits { busy_bytes, ..LogLimits::default() },
        adjust,
    )
}

fn new_client(world: &World) -> Client {
    Client::new(&world.simulation.host(), world.brokers.addresses())
}

async fn send(world: Rc<World>, id: u64, record: Rc<Record>) {
    let simulation = &world.simulation;
    let settings = ProducerSettings {
        batch_bytes: simulation.pick(&[30, 1_000]),
        compression: simulation.pick(&[Compression::None, Compression::Snappy, Compression::Lz4]),
        request_timeout: seconds(simulation.pick(&[1, 3])),
        // It resends as soon as other clients do.
        most_timeouts: 1,
        buffer_bytes: 2_000,
        ..ProducerSettings::default()
    };
    let noted = record.clone();
    let note = move |receipt: Receipt| {
        for (offset, &number) in (receipt.outcome.expect("no record is refused")..).zip(receipt.tags) {
            let place = (receipt.partition.partition as usize, offset);
            assert_eq!(noted.acknowledged.borrow_mut().insert(place, (id, number)), None, "{place:?} was given twice");
        }
    };
    // Each machine is a zone, and one producer in three names none that exists.
    let client = new_client(&world).named(format!("weir_zone=m{}", (simulation.seed() + 3 * id) % 8), |_, _| {});
    let producer = Producer::new(&client, settings, &[TOPIC], note).await.unwrap();
    for number in (0u64..).take_while(|_| !record.is_over.get()) {
        let (topic, value) = (producer.topic(TOPIC).unwrap(), format!("{id} {number}"));
        producer.send(topic, 0, Some(&number.to_le_bytes()), Some(value.as_bytes()), number).await;
        record.sent.set(record.sent.get() + 1);
        if simulation.chance(0.2) {
            simulation.sleep(simulation.duration(Duration::ZERO..Duration::from_millis(800))).await;
        }
    }
    producer.flush().await.unwrap();
}

/// Reads as a job does: it holds what it has checkpointed, and now and then rolls back to that.
async fn consume(world: Rc<World>, record: Rc<Record>) {
    let (simulation, client, mut reader) = (&world.simulation, new_client(&world), BatchReader::default());
    let mut checkpoint: Vec<_> = world.partitions.iter().map(|partition| (partition.clone(), 0)).collect();
    loop {
        let settings = ConsumerSettings { max_bytes: simulation.pick(&[200, 1 << 20]), ..Default::default() };
        let (mut consumer, mut positions) = (Consumer::new(&client, settings, checkpoint.clone()), checkpoint.clone());
        let reading = async {
            loop {
                let fetched = consumer.next().await.unwrap();
                for batch in &fetched.batches {
                    for read in reader.records(batch, fetched.from_offset).unwrap().map(Result::unwrap) {
                        assert_eq!(read.offset, positions[fetched.index].1, "a consumer skipped or repeated");
                        positions[fetched.index].1 += 1;
                        record.note_consumed(
                            fetched.index,
                            read.offset,
                            parse(str::from_utf8(read.value.unwrap()).unwrap()),
                        );
                    }
                }
            }
        };
        let _: Result<(), _> = simulation.host().timeout(simulation.duration(seconds(1)..seconds(15)), reading).await;
        if simulation.chance(0.5) {
            checkpoint = positions;
            client.commit_offsets("hold:story", &checkpoint).await.unwrap();
        }
    }
}

/// Whoever answers, a partition's end is never below what was acknowledged before the question.
async fn watch_ends(world: Rc<World>, record: Rc<Record>) {
    let client = new_client(&world);
    loop {
        let acknowledged =
            record.acknowledged.borrow().range(..(1, 0)).next_back().map_or(0, |((_, offset), _)| offset + 1);
        assert!(client.list_offsets(&world.partitions[..1], Position::Latest).await.unwrap()[0] >= acknowledged);
        world.simulation.sleep(seconds(1)).await;
    }
}

impl Record {
    fn note_consumed(&self, partition: usize, offset: i64, value: Value) {
        let mut consumed = self.consumed.borrow_mut();
        let values = consumed.entry(partition).or_default();
        match values.get(offset as usize) {
            Some(&earlier) => assert_eq!(value, earlier, "offset {offset} of partition {partition} changed"),
            None => values.push(value),
        }
    }
}

fn parse(value: &str) -> Value {
    let (id, number) = value.split_once(' ').unwrap();
    (id.parse().unwrap(), number.parse().unwrap())
}

/// One fault or several at once, and then their repair.
async fn harm(world: &World) {
    let (simulation, machines) = (&world.simulation, &world.cluster.machines);
    if simulation.chance(0.2) {
        let (machine, is_empty) = (simulation.pick(machines), simulation.chance(0.5));
        let image = machine.image();
        simulation.within(seconds(120), "becoming whole", world.cluster.whole()).await;
        if is_empty { machine.wipe() } else { machine.restore(&image) }
    }
    for _ in 0..simulation.number(0..=3) {
        let machine = simulation.pick(machines);
        match simulation.number(0..=9) {
            0 => simulation.pick(&machine.processes()).crash(),
            1 => machine.cut_power(),
            2 => machine.pause(),
            3 => machine.process("log").pause(),
            4 => simulation.partition(&[machine]),
            5 => simulation.cut_one_way(&machine, &simulation.pick(machines)),
            6 => simulation.set_network_faults(NetworkFaults::each(0.005)),
            7 => machine.set_disk_faults(DiskFaults { delay: Duration::from_millis(300), ..DiskFaults::default() }),
            8 => simulation.crash_at(simulation.pick(&[
                "log-before-staging",
                "log-before-sequencing",
                "log-after-sequencing",
                "log-before-merging",
                "log-after-merging",
            ])),
            _ if simulation.chance(0.5) => machine.jump_clock(simulation.pick(&[-1, 1]) * 30 * 86_400_000),
            _ => machines.iter().for_each(|machine| machine.cut_power()),
        }
        simulation.sleep(simulation.duration(Duration::ZERO..seconds(3))).await;
    }
    simulation.sleep(simulation.duration(Duration::ZERO..seconds(5))).await;
    simulation.heal();
    simulation.set_network_faults(NetworkFaults::default());
    for machine in machines {
        machine.set_disk_faults(DiskFaults::default());
        machine.resume();
        machine.start();
    }
    simulation.sleep(simulation.duration(Duration::ZERO..seconds(4))).await;
}

async fn check(world: &World, record: &Record) {
    assert_eq!(world.cluster.query(weir_catalog::references::Miscounted).await, Default::default());
    let (acknowledged, consumed) = (record.acknowledged.borrow().clone(), record.consumed.borrow().clone());
    assert_eq!(acknowledged.len(), record.sent.get());
    let placed = consumed
        .iter()
        .flat_map(|(&partition, values)| (0..).zip(values).map(move |(offset, &value)| ((partition, offset), value)));
    assert!(placed.eq(acknowledged), "the log differs from what was acknowledged");

    let ends = world.client.list_offsets(&world.partitions, Position::Latest).await.unwrap();
    assert_eq!(ends.iter().sum::<i64>(), record.sent.get() as i64, "the log holds more than was sent");
    for (partition, values) in consumed {
        for id in 0..PRODUCERS {
            assert!(
                values.iter().filter(|value| value.0 == id).is_sorted(),
                "producer {id} was reordered in {partition}"
            );
        }
    }
}
