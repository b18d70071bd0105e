//! Work that is done before it is needed: records go ahead of their barrier, and pages ahead of their records.

use std::time::Duration;

use weir::ledger::Ledger;
use weir::{Current, Interrupt, Operator, Output, Pipeline, Settings, State};
use weir_simulator::{Simulation, check_seeds};
use weir_testing::TestCluster;

use crate::counted::Counted;

const SECOND: Duration = Duration::from_secs(1);
const KEYS: u64 = 5000;

/// Counts each key's records by the length of a text, which grows by `bytes` in `work`.
struct Grow {
    texts: State<u64, String>,
    bytes: usize,
    work: Duration,
    simulation: Simulation,
}

impl Operator for Grow {
    type Key = u64;
    type Input = ();
    type Output = i64;

    fn process(&mut self, key: Current<u64>, (): &(), output: &mut Output<Self>) -> Result<(), Interrupt> {
        if !self.work.is_zero() {
            self.simulation.keep_busy(self.work);
        }
        self.texts.get_mut(key).push_str(&"x".repeat(self.bytes));
        output.emit(key, (self.texts.get_mut(key).len() / self.bytes) as i64);
        Ok(())
    }
}

async fn start(simulation: &Simulation, settings: Settings, bytes: usize, work: Duration) -> TestCluster {
    let shared = simulation.clone();
    let lay_out = move |pipeline: &Pipeline| {
        pipeline.tolerate("numbers", weir::Hazard::Reordering);
        weir::log::read(pipeline, "numbers", |record| str::from_utf8(record.value.unwrap()).unwrap().parse().unwrap())
            .key_by(|number: u64| (number, ()))
            .process("grow", |setup| Grow { texts: setup.state("texts"), bytes, work, simulation: shared.clone() })
            .into_stream()
            .map(|(number, count)| Counted(number, count))
            .write_to(Ledger::new(pipeline).table());
    };
    TestCluster::on_with(simulation.clone(), Settings { interval: SECOND, ..settings }, lay_out).await
}

async fn send(cluster: &TestCluster, keys: impl Iterator<Item = u64>) {
    cluster.send_all("numbers", keys.map(|key| (key.to_string(), key.to_string()))).await;
}

async fn expect_rounds(cluster: &TestCluster, rounds: u64) {
    let mut expected = Vec::from_iter((0..KEYS).map(|key| format!("{key} {rounds}")));
    expected.sort();
    assert!(cluster.rows("counts").await == expected);
}

#[test]
fn a_barrier_finds_most_of_its_epoch_done_on_direct_routes_and_on_a_grid() {
    for (workers, most_direct_workers) in [(5, None), (9, Some(1))] {
        check_seeds(0..1, async move |simulation| {
            // Each worker has 100 ms of work in an epoch.
            let work = SECOND / 10 * workers as u32 / KEYS as u32;
            let settings = Settings { workers, partitions: workers as _, most_direct_workers, ..Settings::default() };
            let cluster = start(&simulation, settings, 1, work).await;
            for step in 0..400 {
                let keys = step % 20 * KEYS / 20..(step % 20 + 1) * KEYS / 20;
                futures::join!(send(&cluster, keys), simulation.sleep(SECOND / 20));
            }
            let checkpoints = cluster.report().await.unwrap().checkpoints;
            let mut alignments = Vec::from_iter(checkpoints.iter().rev().take(9).map(|it| it.alignment));
            alignments.sort();
            assert!(alignments[4] < SECOND / 25, "{alignments:?}");
            expect_rounds(&cluster, 20).await;
        });
    }
}

/// How long each snapshot took to upload, from the quickest to the slowest.
async fn uploads_behind_a_backlog(simulation: &Simulation) -> Vec<Duration> {
    // The worker is 10 s behind, and each snapshot is packed in dozens of steps.
    let settings = Settings { workers: 1, partitions: 1, ..Settings::default() };
    let cluster = start(simulation, settings, 1000, SECOND / KEYS as u32).await;
    send(&cluster, (0..10).flat_map(|_| 0..KEYS)).await;
    expect_rounds(&cluster, 10).await;
    let mut uploads = Vec::from_iter(cluster.report().await.unwrap().checkpoints.iter().map(|it| it.upload));
    uploads.sort();
    uploads
}

#[test]
fn a_snapshot_goes_ahead_of_the_records_that_wait_behind_its_barrier() {
    check_seeds(0..4, async move |simulation| {
        let uploads = uploads_behind_a_backlog(&simulation).await;
        assert!(uploads[uploads.len() - 2] < SECOND / 2, "{uploads:?}");
    });
}

/// A known bug: under many seeds, one upload takes 0.6 to 0.8 s.
#[test]
#[should_panic(expected = "an upload was slow")]
fn so_does_the_slowest_snapshot() {
    check_seeds(0..8, async move |simulation| {
        let uploads = uploads_behind_a_backlog(&simulation).await;
        assert!(uploads.iter().all(|upload| *upload < SECOND / 2), "an upload was slow: {uploads:?}");
    });
}

#[test]
fn a_large_state_is_read_ahead_only_if_it_fits_and_comes_back_whole_either_way() {
    for (memory_budget, fits) in [(256 << 20, true), (8 << 20, false)] {
        check_seeds(0..1, async move |simulation| {
            let settings = Settings { workers: 2, partitions: 2, memory_budget, ..Settings::default() };
            let cluster = start(&simulation, settings, 10_000, Duration::ZERO).await;
            send(&cluster, 0..KEYS).await;
            expect_rounds(&cluster, 1).await;
            let generation = cluster.report().await.unwrap().generation;
            cluster.log().grow_topic("numbers", 3).await.unwrap();
            simulation.sleep(30 * SECOND).await;
            assert!(cluster.report().await.unwrap().generation > generation);
            assert_eq!(simulation.times_reached("restore-reads-ahead") > 0, fits);
            assert!(!fits || simulation.times_reached("page-comes-back") >= 40, "no record has asked for them");
            send(&cluster, 0..KEYS).await;
            expect_rounds(&cluster, 2).await;
        });
    }
}
