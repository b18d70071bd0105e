//! A worker that is behind reads its partitions side by side.

use std::time::Duration;

use weir::ledger::Ledger;
use weir::{Pipeline, Settings};
use weir_simulator::{Machine, PlantedBug, Process, Simulation, check_seeds};
use weir_testing::TestCluster;

use crate::counted::Counted;

const SECOND: Duration = Duration::from_secs(1);
const RECORDS_A_SECOND: u32 = 4000;

/// The worker is three times as quick as its input, and each partition's backlog fits in one fetch.
#[test]
fn each_commit_of_a_worker_that_catches_up_moves_its_oldest_unread_record() {
    let story = async |simulation: Simulation| {
        let partitions = 2 + simulation.seed() as u32 % 3;
        let settings = Settings { workers: 1, interval: SECOND, partitions, ..Settings::default() };
        let busy = simulation.clone();
        let job = move |pipeline: &Pipeline| {
            let busy = busy.clone();
            let records = weir::log::read(pipeline, "numbers", |it| Counted(it.partition.into(), 1));
            let work = move |row| {
                busy.keep_busy(SECOND / (3 * RECORDS_A_SECOND));
                row
            };
            records.map(work).write_to(Ledger::new(pipeline).table());
        };
        let cluster = TestCluster::on_with(simulation.clone(), settings, job).await;
        cluster.commit().await;
        let processes = cluster.machines().iter().flat_map(Machine::processes);
        let workers = Vec::from_iter(processes.filter(|process| process.name().contains("worker")));
        workers.iter().for_each(Process::stop);
        let began_ms = simulation.host().wall_clock_ms();
        for _ in 0..80 {
            let sending = cluster.send_all("numbers", (0..RECORDS_A_SECOND / 8).map(|key| (key.to_string(), "")));
            futures::join!(sending, simulation.sleep(SECOND / 8));
        }
        let before = cluster.epoch().await;
        workers.iter().for_each(Process::start);
        cluster.commit().await;

        let checkpoints = cluster.report().await.unwrap().checkpoints;
        let covered_ms = checkpoints.iter().filter(|it| it.epoch > before).map(|it| it.covers_ms - began_ms);
        let covered_ms = Vec::from_iter([0].into_iter().chain(covered_ms.take(3)));
        assert!(
            covered_ms.len() == 4 && covered_ms.is_sorted_by(|one, next| one + 500 < *next),
            "commits have covered {covered_ms:?} ms"
        );
    };
    check_seeds(0..6, story);
    PlantedBug::new("reader-finishes-each-fetch-first", "commits have covered").assert_caught(0..6, story);
}
