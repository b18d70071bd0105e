//! Keys that wait, spilled, for a broadcast table to change, as held usage waits for its price.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir::{
    Current, Data, HeapSize, Interrupt, Operator, Output, Pipeline, Settings, Spilling, SpillingReplica, Stream,
};
use weir_simulator::Simulation;
use weir_testing::{TestCluster, run_with};

use crate::upgrades::job::{Counted, number};

const BUDGET: usize = 1 << 20;
const VALUE_BYTES: usize = 64 << 10;
const KEYS: u64 = 600;

thread_local! {
    /// How many values are in memory, and the most that have been.
    static VALUES: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
    /// The most output that a worker has had in memory.
    static MOST_OUTPUT_BYTES: Cell<u64> = const { Cell::new(0) };
    /// While this is set, each look at a value takes time.
    static SLOWING: RefCell<Option<Simulation>> = const { RefCell::new(None) };
}

#[derive(Default, Data)]
struct Text(String, #[weir(cache)] InMemory);

/// Counts for so many values.
struct InMemory(usize);

impl Default for InMemory {
    fn default() -> InMemory {
        VALUES.with(|values| values.update(|(now, most)| (now + 1, most.max(now + 1))));
        InMemory(1)
    }
}

impl Drop for InMemory {
    fn drop(&mut self) {
        VALUES.with(|values| values.update(|(now, most)| (now - self.0, most)));
    }
}

impl HeapSize for Text {
    fn heap_bytes(&self) -> usize {
        self.0.len()
    }
}

struct Hold(Spilling<(u64, u64), Text>, SpillingReplica<u64, Text>);

impl Operator for Hold {
    type Key = (u64, u64);
    type Input = ();
    type Output = ();

    fn process(&mut self, key: Current<(u64, u64)>, (): &(), _: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.get_mut(key)?.0 = "x".repeat(VALUE_BYTES);
        Ok(())
    }

    fn end_epoch(&mut self, output: &mut Output<Self>) -> weir::Result<()> {
        if self.1.get_recent(&0).is_some() {
            self.0.for_each_changed(|key, _| output.emit(key, ()));
            self.0.remove_changed_if(|_| true);
        }
        Ok(())
    }
}

/// Gathers a text for each key, and emits it at the end of the epoch, as a bill does its charges.
struct Gather(Spilling<(u64, u64), Text>);

impl Operator for Gather {
    type Key = (u64, u64);
    type Input = ();
    type Output = String;

    fn process(&mut self, key: Current<(u64, u64)>, (): &(), _: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.get_mut(key)?.0 += &"x".repeat(VALUE_BYTES / 2);
        Ok(())
    }

    fn end_epoch(&mut self, output: &mut Output<Self>) -> weir::Result<()> {
        self.0.for_each_changed(|key, Text(text, in_memory)| {
            output.emit(key, std::mem::take(text));
            *in_memory = InMemory(0);
        });
        Ok(())
    }
}

struct Gathered(u64, String);

impl Row for Gathered {
    fn schema() -> TableSchema {
        TableSchema::new("texts").column("number", ColumnType::BigInt).column("text", ColumnType::Text)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.0 as i64).text(&self.1);
    }
}

/// One worker holds all numbers until the price 0 comes.
fn release(pipeline: &Pipeline) -> Stream<((u64, u64), ())> {
    let prices = weir::log::read(pipeline, "prices", number).key_by(|number| (number, ()));
    let prices = prices.spilling_broadcast("price list", |_: &mut Text, ()| {});
    let numbers = weir::log::read(pipeline, "numbers", number).key_by(|number| ((0, number), ()));
    let released = numbers.process("hold", |setup| {
        let hold = Hold(setup.spilling_state("held"), setup.read_spilling(&prices));
        let is_affected = |_: &Text, prices: &SpillingReplica<u64, Text>| {
            if let Some(simulation) = SLOWING.with_borrow(Clone::clone) {
                simulation.keep_busy(Duration::from_millis(50));
            }
            prices.get_recent(&0).is_some()
        };
        setup.revisit(&hold.0, &hold.1, is_affected, |key, _, _, output| {
            output.emit(key, ());
            None
        });
        hold
    });
    released.into_stream()
}

fn releasing(pipeline: &Pipeline) {
    release(pipeline).map(|((_, number), ())| Counted(number, 1, [0; 2])).write_to(Ledger::new(pipeline).table());
}

fn gathering(pipeline: &Pipeline) {
    let (ledger, (released, copies)) = (Ledger::new(pipeline), release(pipeline).tee());
    released.map(|((_, number), ())| Counted(number, 1, [0; 2])).write_to(ledger.table());

    let gathered = copies.key_by_unordered(|((_, number), ())| ((1, number / 2), ())).process("gather", |setup| {
        let texts = setup.spilling_state("texts");
        let end = |key: Current<_>, text: Text, output: &mut Output<Gather>| {
            output.emit(key, text.0);
            None
        };
        setup.spill_early(&texts, |text: &Text| !text.0.is_empty(), end);
        Gather(texts)
    });
    let sink = ledger.sink();
    let row = move |((_, number), text)| {
        MOST_OUTPUT_BYTES.set(MOST_OUTPUT_BYTES.get().max(sink.buffered_bytes()));
        Gathered(number, text)
    };
    gathered.into_stream().map(row).write_to(ledger.table());
}

fn settings() -> Settings {
    let (interval, memory_budget) = (Duration::from_secs(1), BUDGET as u64);
    Settings { workers: 5, partitions: 4, interval, memory_budget, ..Settings::default() }
}

fn run(settings: Settings, job: fn(&Pipeline), test: impl AsyncFnOnce(&TestCluster) + 'static) {
    run_with(settings, job, async |cluster| {
        cluster.send_all("numbers", (0..KEYS).map(|number| (number.to_string(), number.to_string()))).await;
        assert!(cluster.rows("counts").await.is_empty());
        test(cluster).await;
    });
}

#[test]
fn a_long_read_of_what_has_spilled_is_not_taken_for_a_stall() {
    run(settings(), releasing, async |cluster| {
        let (simulation, generation) = (cluster.simulation(), cluster.report().await.unwrap().generation);
        let began = simulation.elapsed();
        SLOWING.set(Some(simulation.clone()));
        cluster.send("prices", "0", "0").await;
        assert_eq!(cluster.rows("counts").await.len() as u64, KEYS);
        SLOWING.take();
        assert!(simulation.elapsed() - began > Duration::from_secs(25));
        assert_eq!(cluster.report().await.unwrap().generation, generation);
    });
}

#[test]
fn one_price_releases_more_than_fits_in_memory() {
    run(settings(), releasing, async |cluster| {
        VALUES.with(|values| values.update(|(now, _)| (now, now)));
        cluster.send("prices", "0", "0").await;
        assert_eq!(cluster.rows("counts").await.len() as u64, KEYS);
        let most = VALUES.get().1 * VALUE_BYTES;
        assert!(most <= 4 * BUDGET, "with a budget of {BUDGET}, {most} bytes were in memory at once");
    });
}

#[test]
fn what_it_releases_makes_more_state_and_output_than_fit_in_memory() {
    // Nothing spills within a batch, and each of these records adds 32 KB.
    let settings = Settings { batch_records: 8, queue_bound: Some(weir::QueueBound::Bytes(40)), ..settings() };
    run(settings, gathering, async |cluster| {
        VALUES.with(|values| values.update(|(now, _)| (now, now)));
        cluster.send("prices", "0", "0").await;
        assert_eq!(cluster.rows("counts").await.len() as u64, KEYS);
        let mut expected = Vec::from_iter((0..KEYS / 2).map(|number| format!("{number} {}", "x".repeat(VALUE_BYTES))));
        expected.sort();
        assert!(cluster.rows("texts").await == expected, "a key was not ended once, with all of its records");
        for most in [VALUES.get().1 * VALUE_BYTES, MOST_OUTPUT_BYTES.get() as usize] {
            assert!(most <= 4 * BUDGET, "with a budget of {BUDGET}, {most} bytes were in memory at once");
        }
    });
}
