//! Upgrades, savepoints and look-ups, racing with crashes.

mod added_fields;
mod columns;
mod everyday;
mod export;
mod hidden;
mod job;
mod keys;
mod large_values;
mod read_back;
mod refusals;
mod revisits;
mod savepoints;
mod sinks;
mod spilling;
mod types;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use weir::Epoch;
use weir_simulator::{PlantedBug, Simulation, check_seeds};
use weir_testing::TestCluster;

use crate::upgrades::job::{NUMBERS, expect_rounds, send_round, settle, version};

const SEEDS: Range<u64> = 0..200;
const UPGRADES: i64 = 3;

#[test]
fn upgrades_and_savepoints_race_with_crashes_and_every_record_counts_once() {
    let summary = check_seeds(SEEDS, story);
    for case in ["old-program-is-refused", "worker-refuses-other-program", "upgrade-takes-over-at-once"] {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn the_race_notices_an_old_program_that_is_not_fenced() {
    PlantedBug::new("upgrade-skips-fence", "an old program went on").assert_caught(0..20, story);
}

async fn story(simulation: Simulation) {
    let cluster = &TestCluster::on(simulation, version(0)).await;
    let (is_over, rounds) = (Cell::new(false), Cell::new(0));
    let load = async {
        while !is_over.get() {
            send_round(cluster).await;
            rounds.set(rounds.get() + 1);
            pause(cluster, 1000).await;
        }
    };
    let faults = async {
        while !is_over.get() {
            pause(cluster, 5000).await;
            strike(cluster).await;
        }
    };
    let changes = async {
        let savepoints = change(cluster).await;
        is_over.set(true);
        savepoints
    };
    let ((), (), savepoints) = futures::join!(load, faults, changes);
    settle(cluster).await;
    send_round(cluster).await;

    for versions in expect_rounds(cluster, rounds.get() + 1).await {
        assert!(versions.is_sorted() && versions.last() == Some(&UPGRADES), "an old program went on: {versions:?}");
    }
    assert_eq!(count_of(cluster, 0, None).await.1, rounds.get() + 1);
    for (name, (number, epoch, count)) in savepoints {
        assert_eq!(count_of(cluster, number, Some(&name)).await, (epoch, count), "the savepoint has changed");
        cluster.delete_savepoint(&name).await.unwrap();
        assert!(cluster.look_up("count", "0", Some(&name)).await.is_err());
    }
}

/// Gives the savepoints, each with a number, its epoch, and that number's count then.
async fn change(cluster: &TestCluster) -> BTreeMap<String, (u64, Epoch, i64)> {
    let mut savepoints = BTreeMap::new();
    for next in 1..=UPGRADES {
        pause(cluster, 4000).await;
        cluster.upgrade(version(next), &[]).await.unwrap();
        // The old program may complete one more checkpoint, and no other.
        let last_of_old = cluster.look_up("count", "0", None).await.ok().map(|found| found.epoch.next());
        pause(cluster, 2000).await;
        if cluster.simulation().chance(0.7) {
            let (name, number) = (format!("after-{next}"), cluster.simulation().number(0..=NUMBERS - 1));
            let epoch = cluster.take_savepoint(&name).await.unwrap();
            let is_of_new = cluster.look_up(&format!("added {}", next - 1), "0", Some(&name)).await.is_ok();
            assert!(is_of_new || last_of_old.is_none_or(|last| epoch <= last), "an old program went on to {epoch}");
            savepoints.insert(name.clone(), (number, epoch, count_of(cluster, number, Some(&name)).await.1));
        }
    }
    savepoints
}

/// Also checks that the hot and the cold state are of one moment.
async fn count_of(cluster: &TestCluster, number: u64, savepoint: Option<&str>) -> (Epoch, i64) {
    let found = cluster.look_up("count", &number.to_string(), savepoint).await.unwrap();
    let [hot, cold] = [0, 1].map(|place| &found.states[place].entries);
    let count: i64 = hot.first().map_or(0, |entry| entry.value.get().parse().unwrap());
    let squares: Vec<_> = cold.iter().map(|entry| (entry.slot.unwrap() as i64, entry.value.to_string())).collect();
    assert_eq!(squares, (1..=count).rev().map(|slot| (slot, (slot * slot).to_string())).collect::<Vec<_>>());
    (found.epoch, count)
}

async fn strike(cluster: &TestCluster) {
    let (simulation, machine) = (cluster.simulation(), cluster.simulation().pick(cluster.machines()));
    match simulation.number(0..=4) {
        0 => {
            machine.cut_power();
            pause(cluster, 4000).await;
            machine.start();
        }
        1 => {
            machine.pause();
            pause(cluster, 6000).await;
            machine.resume();
        }
        2 => {
            simulation.isolate(&machine);
            pause(cluster, 6000).await;
            simulation.heal();
        }
        3 => machine.crash(),
        _ => simulation.crash_at(simulation.pick(&[
            "coordinator-before-decision",
            "coordinator-after-decision",
            "coordinator-after-new-generation",
            "sink-between-commits",
        ])),
    }
}

async fn pause(cluster: &TestCluster, most_ms: u64) {
    cluster.simulation().sleep(cluster.simulation().duration(Duration::ZERO..Duration::from_millis(most_ms))).await;
}
