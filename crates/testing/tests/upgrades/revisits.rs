//! Keys that wait, spilled, for a broadcast table to change, as held usage waits for its price.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir::ledger::Ledger;
use weir::{Current, HeapSize, Interrupt, Operator, Output, Pipeline, Settings, Spilling, SpillingReplica};
use weir_simulator::Simulation;
use weir_testing::{TestCluster, run_with};

use crate::job::{Counted, number};

const BUDGET: usize = 1 << 20;
const VALUE_BYTES: usize = 64 << 10;
const KEYS: u64 = 600;

thread_local! {
    /// The most bytes that the end of one epoch has had in memory on one worker.
    static MOST_BYTES: Cell<usize> = const { Cell::new(0) };
    /// While this is set, each look at a value takes time.
    static SLOWING: RefCell<Option<Simulation>> = const { RefCell::new(None) };
}

#[derive(Default, Serialize, Deserialize)]
struct Text(String);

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
            let mut bytes = 0;
            self.0.for_each_changed(|key, value| {
                bytes += value.heap_bytes();
                output.emit(key, ());
            });
            self.0.remove_changed_if(|_| true);
            MOST_BYTES.set(MOST_BYTES.get().max(bytes));
        }
        Ok(())
    }
}

/// One worker holds all numbers until the price 0 comes.
fn job(pipeline: &Pipeline) {
    let prices = weir::log::read(pipeline, "prices", number).key_by(|number| (number, ()));
    let prices = prices.spilling_broadcast("price list", |_: &mut Text, ()| {});
    let numbers = weir::log::read(pipeline, "numbers", number).key_by(|number| ((0, number), ()));
    let released = numbers.process("hold", |setup| {
        let hold = Hold(setup.spilling_state("held"), setup.read_spilling(&prices));
        setup.revisit(&hold.0, &hold.1, |_: &Text, prices| {
            if let Some(simulation) = SLOWING.with_borrow(Clone::clone) {
                simulation.keep_busy(Duration::from_millis(50));
            }
            prices.get_recent(&0).is_some()
        });
        hold
    });
    released.into_stream().map(|((_, number), ())| Counted(number, 1, [0; 2])).write_to(Ledger::new(pipeline).table());
}

fn run(test: impl AsyncFnOnce(&TestCluster) + 'static) {
    let (interval, memory_budget) = (Duration::from_secs(1), BUDGET as u64);
    let settings = Settings { workers: 5, partitions: 4, interval, memory_budget, ..Settings::default() };
    run_with(settings, job, async |cluster| {
        cluster.send_all("numbers", (0..KEYS).map(|number| (number.to_string(), number.to_string()))).await;
        assert!(cluster.rows("counts").await.is_empty());
        test(cluster).await;
    });
}

#[test]
fn a_long_read_of_what_has_spilled_is_not_taken_for_a_stall() {
    run(async |cluster| {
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

// Expected to fail: known issue C4. All that one price releases is in memory at once.
#[test]
#[should_panic(expected = "were in memory at once")]
fn one_price_releases_more_than_fits_in_memory() {
    run(async |cluster| {
        cluster.send("prices", "0", "0").await;
        assert_eq!(cluster.rows("counts").await.len() as u64, KEYS);
        let most = MOST_BYTES.get();
        assert!(most <= 4 * BUDGET, "with a budget of {BUDGET}, {most} bytes were in memory at once");
    });
}
