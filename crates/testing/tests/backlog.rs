//! A job beyond its memory may be slower than its input, but its epochs go on committing.

use std::cell::Cell;
use std::time::Duration;

use weir::ledger::Ledger;
use weir::{Current, Data, Interrupt, Operator, Output, Pipeline, Settings, SpillingReplica, State};
use weir_simulator::{PlantedBug, Simulation, check_seeds};
use weir_testing::TestCluster;

use crate::counted::Counted;

const KEYS: u64 = 400;
const RECORDS_FOR_A_KEY: u64 = 30;
const BALLAST_BYTES: usize = 4 << 10;
const LONGEST_EPOCH: Duration = Duration::from_secs(20);

thread_local! {
    /// How many records the last operator has dealt with.
    static DONE: Cell<u64> = const { Cell::new(0) };
    /// Whether it has got to a key's last.
    static IS_NEARLY_DONE: Cell<bool> = const { Cell::new(false) };
}

/// Why records are slow.
#[derive(Clone, Copy, PartialEq)]
enum Delay {
    None,
    /// Now and then, one goes through all pages.
    Sweep,
    /// Each is set aside for a page of a broadcast table, and only then computes.
    LookUp,
    /// Each just takes long.
    Work,
}

#[derive(Default, Data)]
struct Name(String);

impl weir::HeapSize for Name {
    fn heap_bytes(&self) -> usize {
        self.0.len()
    }
}

struct Counter {
    simulation: Simulation,
    delay: Delay,
    counts: State<u64, (i64, String)>,
    names: SpillingReplica<u64, Name>,
}

impl Operator for Counter {
    type Key = u64;
    type Input = i64;
    type Output = i64;

    fn process(&mut self, key: Current<u64>, _: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        match self.delay {
            Delay::Sweep if key.is_multiple_of(5) => self.counts.change_if(|_, _| false),
            Delay::LookUp => {
                self.names.get(&(*key * 7 % KEYS))?;
                self.simulation.keep_busy(Duration::from_millis(5));
            }
            Delay::Work => self.simulation.keep_busy(Duration::from_millis(10)),
            _ => {}
        }
        let mut count = self.counts.get_mut(key);
        *count = (count.0 + 1, "x".repeat(BALLAST_BYTES));
        output.emit(key, count.0);
        Ok(())
    }
}

fn job(pipeline: &Pipeline, simulation: &Simulation, delays: [Delay; 2]) {
    let numbers = |topic| {
        let read = weir::log::read(pipeline, topic, |record| str::from_utf8(record.value.unwrap()).unwrap().parse());
        read.key_by_unordered(|number: Result<u64, _>| (number.unwrap(), 0))
    };
    let names = numbers("names").spilling_broadcast("list", |name: &mut Name, _| name.0 = "x".repeat(BALLAST_BYTES));
    let counts = ["first", "second"].into_iter().zip(delays).fold(numbers("numbers"), |records, (name, delay)| {
        records.process(name, |setup| {
            let (counts, names) = (setup.state("counts"), setup.read_spilling(&names));
            Counter { simulation: simulation.clone(), delay, counts, names }
        })
    });
    let rows = counts.into_stream().map(|(number, count)| {
        DONE.set(DONE.get() + 1);
        IS_NEARLY_DONE.set(IS_NEARLY_DONE.get() || count as u64 == RECORDS_FOR_A_KEY);
        Counted(number, count)
    });
    rows.write_to(Ledger::new(pipeline).table());
}

async fn story(simulation: Simulation, delays: [Delay; 2]) {
    let (workers, interval) = (simulation.pick(&[1, 1, 2]), Duration::from_secs(1));
    let settings = Settings { workers, interval, partitions: 2, memory_budget: 256 << 10, ..Settings::default() };
    let busy = simulation.clone();
    let cluster = TestCluster::on_with(simulation.clone(), settings, move |it| job(it, &busy, delays)).await;
    let numbers = |count| (0..count).map(|number: u64| ("", (number % KEYS).to_string()));
    IS_NEARLY_DONE.set(false);
    for topic in ["names", "numbers"] {
        cluster.send_all(topic, numbers(KEYS)).await;
        cluster.commit().await;
    }
    cluster.send_all("numbers", numbers(KEYS * (RECORDS_FOR_A_KEY - 1))).await;
    // Then no page is in memory, and nothing is known of the operators' speed.
    simulation.crash_at("worker-after-snapshot");
    while !IS_NEARLY_DONE.get() {
        let (epoch, done) = (cluster.epoch().await, DONE.get());
        simulation.sleep(LONGEST_EPOCH).await;
        assert!(cluster.epoch().await > epoch, "no epoch was committed for {LONGEST_EPOCH:?}");
        assert!(DONE.get() > done, "the backlog stands still");
    }
    let rows = cluster.rows("counts").await;
    let has_reached = |number, count| rows.binary_search(&format!("{number} {count}")).is_ok();
    assert!((0..KEYS).all(|key| has_reached(key, RECORDS_FOR_A_KEY) && !has_reached(key, RECORDS_FOR_A_KEY + 1)));
}

fn check(delays: [Delay; 2]) {
    let story = async move |simulation| story(simulation, delays).await;
    check_seeds(0..3, story);
    PlantedBug::new("backlog-ignores-waits", "no epoch was committed").assert_caught(0..6, story);
}

#[test]
fn epochs_commit_while_records_are_set_aside() {
    check([Delay::LookUp, Delay::None]);
}

#[test]
fn epochs_commit_while_a_quick_operator_waits_for_a_slow_one() {
    check([Delay::None, Delay::Sweep]);
}

/// Sends records for 2,000 keys twice a second, for 20 s, and demands that the last is soon committed.
async fn expect_to_keep_up(simulation: Simulation, memory_budget: u64) {
    let interval = Duration::from_secs(1);
    let settings = Settings { workers: 1, interval, partitions: 2, memory_budget, ..Settings::default() };
    let busy = simulation.clone();
    let cluster = TestCluster::on_with(simulation.clone(), settings, move |it| job(it, &busy, [Delay::None; 2])).await;
    cluster.commit().await;
    cluster.machines().iter().for_each(|machine| machine.set_link_delay(Duration::from_millis(10)));
    for _ in 0..40 {
        cluster.send_all("numbers", (0..2000).map(|key: u64| ("", key.to_string()))).await;
        simulation.sleep(interval / 2).await;
    }
    let sent_at = simulation.elapsed();
    cluster.commit().await;
    let lag = simulation.elapsed() - sent_at;
    assert!(lag < 5 * interval, "it is behind by {lag:?}");
}

#[test]
fn a_job_that_fits_in_memory_keeps_up_with_its_input() {
    check_seeds(0..1, async |simulation| expect_to_keep_up(simulation, 64 << 20).await);
}

// Expected to fail: each epoch reads and writes nearly all pages, a few at a time.
#[test]
#[should_panic(expected = "it is behind by")]
fn so_does_one_that_is_far_beyond_its_memory() {
    check_seeds(0..1, async |simulation| expect_to_keep_up(simulation, 256 << 10).await);
}

/// The workers that do not own the key have nothing to slow them down but its owner's window.
#[test]
fn epochs_commit_while_a_backlog_goes_to_one_slow_worker() {
    let story = async |simulation: Simulation| {
        let (workers, interval) = ([2, 3, 5][simulation.seed() as usize % 3], Duration::from_secs(1));
        let settings = Settings { workers, interval, partitions: 10, ..Settings::default() };
        let busy = simulation.clone();
        let slow = move |pipeline: &Pipeline| job(pipeline, &busy, [Delay::Work, Delay::None]);
        let cluster = TestCluster::on_with(simulation.clone(), settings, slow).await;
        cluster.commit().await;
        cluster.send_all("numbers", (0..30_000).map(|number| (number.to_string(), "7"))).await;
        for round in 0..6 {
            (round == 3).then(|| simulation.crash_at("worker-after-snapshot"));
            let (epoch, done) = (cluster.epoch().await, DONE.get());
            simulation.sleep(LONGEST_EPOCH).await;
            assert!(cluster.epoch().await > epoch, "no epoch was committed for {LONGEST_EPOCH:?} in round {round}");
            assert!(DONE.get() > done, "the backlog stands still");
        }
    };
    check_seeds(0..3, story);
    PlantedBug::new("window-starts-wide", "no epoch was committed").assert_caught(0..3, story);
}
