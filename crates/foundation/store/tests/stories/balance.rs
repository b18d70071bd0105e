//! A store that comes back empty fills up again.

use std::cell::Cell;
use std::rc::Rc;

use weir_simulator::check_seeds;
use weir_store::{Balancing, Settings};

use super::*;

const EXTENTS: u64 = 60;
const EXTENT_BYTES: usize = 40_000;
const BYTES_PER_SECOND: u64 = 50_000;
/// What each of five stores would hold, in copies.
const SHARE: usize = EXTENTS as usize * 3 / 5;

/// Five machines, of which the last was lost, repaired around, and has just been replaced.
struct Refill {
    cluster: SimulatedCluster,
    written: Vec<Written>,
}

impl Refill {
    async fn start(simulation: &Simulation, bytes_per_second: u64) -> Refill {
        let balancing = Balancing { slack_bytes: 5 * EXTENT_BYTES as u64, bytes_per_second, period: 10 * SECOND };
        let cluster = SimulatedCluster::start_with(simulation, Settings { balancing, ..Settings::new(5, 5) }).await;
        let mut written = Vec::new();
        for tag in 0..EXTENTS {
            written.push(write_alone(&cluster.store, pattern(tag, EXTENT_BYTES)).await);
        }
        cluster.machines[4].wipe();
        simulation.sleep(MINUTE).await;
        assert_eq!((cluster.health().await.missing_copies, simulation.times_reached("copy-moved")), (0, 0));
        cluster.machines[4].start();
        Refill { cluster, written }
    }

    fn files_on(&self, machine: usize) -> usize {
        SimulatedCluster::files_on(&self.cluster.machines[machine]).len()
    }

    async fn filled(&self, simulation: &Simulation) {
        simulation.until(5 * MINUTE, "the store to fill", || self.files_on(4) >= SHARE * 3 / 4).await;
        simulation.sleep(MINUTE).await;
    }

    async fn read_all(&self, store: &Store) {
        for (Written { span, .. }, tag) in self.written.iter().zip(0..) {
            assert!(store.read(*span).await.unwrap() == pattern(tag, span.length as usize), "{span} changed");
        }
    }

    async fn assert_three_copies(&self, simulation: &Simulation) {
        for written in &self.written {
            assert_copies_alike(simulation, &self.cluster, written).await;
        }
    }

    async fn assert_whole(&self, simulation: &Simulation) {
        self.read_all(&self.cluster.store).await;
        self.assert_three_copies(simulation).await;
        assert_eq!(self.cluster.orphans().await, [] as [String; 0]);
    }
}

#[test]
fn a_replaced_store_fills_slowly_and_then_moving_stops() {
    check_seeds(0..20, async |simulation| {
        let refill = Refill::start(&simulation, BYTES_PER_SECOND).await;
        for seconds in 1..30 {
            simulation.sleep(SECOND).await;
            assert!(refill.files_on(4) * EXTENT_BYTES <= seconds * BYTES_PER_SECOND as usize, "it fills too fast");
        }
        refill.filled(&simulation).await;
        let (moved, files) = (simulation.times_reached("copy-moved"), [0, 1, 2, 3, 4].map(|at| refill.files_on(at)));
        assert!(files[4] >= SHARE * 15 / 16, "the stores have {files:?} copies");
        assert_eq!(moved, 5 * files[4] as u64, "each of five voters should count each copy once");

        simulation.sleep(10 * MINUTE).await;
        assert_eq!(simulation.times_reached("copy-moved"), moved);
        refill.assert_whole(&simulation).await;
    });
}

#[test]
fn a_reader_with_old_locations_carries_on_and_misses_each_copy_once() {
    check_seeds(0..10, async |simulation| {
        let refill = Refill::start(&simulation, BYTES_PER_SECOND).await;
        // A reader elsewhere may by chance prefer no copy that moves. One beside a store prefers that store's.
        let mut readers = vec![client_on(&refill.cluster, &simulation.machine("reader")).await];
        for machine in &refill.cluster.machines[..4] {
            readers.push(client_on(&refill.cluster, machine).await);
        }
        let all_read = async || _ = futures::future::join_all(readers.iter().map(|it| refill.read_all(it))).await;
        all_read().await;
        refill.filled(&simulation).await;
        all_read().await;
        let misses = simulation.times_reached("reader-found-copy-gone");
        all_read().await;
        let in_all = simulation.times_reached("reader-found-copy-gone");
        assert!(misses > 0 && in_all == misses, "{misses} misses, and then {in_all}");
        assert_eq!(simulation.times_reached("copy-damaged"), 0);
    });
}

#[test]
fn repair_does_not_wait_for_a_slow_move() {
    check_seeds(0..10, async |simulation| {
        let refill = Refill::start(&simulation, 100).await;
        simulation.until(MINUTE, "a move to begin", || refill.files_on(4) > 0).await;
        // With two of five gone, the third copy of every extent must go to the store that is busy moving.
        refill.cluster.machines[..2].iter().for_each(|machine| machine.process("store").stop());
        simulation.sleep(30 * SECOND).await;
        assert_eq!((refill.cluster.health().await.missing_copies, simulation.times_reached("copy-moved")), (0, 0));
        refill.read_all(&refill.cluster.store).await;
    });
}

/// In the order of a move. The last two are the giver's.
const STEPS: [&str; 8] = [
    "store-before-create",
    "store-after-create",
    "store-before-append",
    "store-after-append",
    "store-before-finish-repair",
    "store-after-finish-repair",
    "store-before-remove",
    "store-after-remove",
];
const FAULTS: u64 = 4;

#[test]
fn a_crash_or_a_power_cut_at_any_step_of_a_move_leaves_three_copies() {
    check_seeds(0..STEPS.len() as u64 * FAULTS * 4, interrupted_move);
    assert_caught("catalog-drops-copy-before-move", "copies of bytes", interrupted_move);
}

async fn interrupted_move(simulation: Simulation) {
    let refill = Refill::start(&simulation, BYTES_PER_SECOND).await;
    let (step, fault) = (STEPS[(simulation.seed() / FAULTS) as usize % STEPS.len()], simulation.seed() % FAULTS);
    let (machines, has_struck) = (refill.cluster.machines.clone(), Rc::new(Cell::new(false)));
    let struck = has_struck.clone();
    simulation.at_crash_point(step, move |process| {
        struck.set(true);
        match fault {
            0 => process.crash(),
            1 => process.machine().cut_power(),
            2 => machines[..4].iter().for_each(Machine::cut_power),
            _ => machines.iter().for_each(Machine::cut_power),
        }
    });
    simulation.until(MINUTE, step, || has_struck.get()).await;
    refill.cluster.machines.iter().for_each(Machine::start);
    refill.assert_three_copies(&simulation).await;
    refill.filled(&simulation).await;
    assert_eq!(simulation.times_reached("copy-damaged"), 0, "a copy that counted was not on its disk");
    refill.assert_whole(&simulation).await;
}
