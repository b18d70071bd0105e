//! A worker that is busy is not taken for dead, and one that is paused or cut off still is.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use crate::counted::Counted;
use weir::ledger::Ledger;
use weir::{Current, Interrupt, Operator, Output, Pipeline, Settings, State};
use weir_simulator::{Process, Simulation, check_seeds};
use weir_testing::TestCluster;

/// Longer than polls, peers' pings, a worker's session and its connection to the coordinator may be silent.
const LONG: Duration = Duration::from_secs(90);
const SLOW_NUMBER: u64 = 13;

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Decoding,
    Record,
    EndOfEpoch,
    Restore,
}

/// Makes the job compute for long, the first time that it comes to some place.
struct Work {
    simulation: Simulation,
    next: Cell<Option<(Place, Duration)>>,
    worker: RefCell<Option<Process>>,
    /// Whether it waits for something, and does not compute.
    is_blocking: Cell<bool>,
}

struct Count {
    counts: State<u64, i64>,
    work: Rc<Work>,
}

#[test]
fn long_work_anywhere_in_a_job_costs_no_recovery() {
    check_seeds(0..4, async |simulation| {
        let (cluster, work) = start(&simulation).await;
        for (round, place) in (1..).zip([Place::Decoding, Place::Record, Place::EndOfEpoch]) {
            let generation = cluster.report().await.unwrap().generation;
            work.begin(&cluster, place, LONG).await;
            simulation.sleep(LONG).await;
            expect_rounds(&cluster, round).await;
            let report = cluster.report().await.unwrap();
            assert_eq!(report.generation, generation, "{:?}", report.recoveries.back());
        }
    });
}

#[test]
fn a_worker_that_is_slow_to_restore_is_waited_for() {
    check_seeds(0..4, async |simulation| {
        let (cluster, work) = start(&simulation).await;
        work.next.set(Some((Place::Restore, LONG)));
        cluster.log().grow_topic("numbers", 5).await.unwrap();
        simulation.sleep(LONG).await;
        send_round(&cluster).await;
        expect_rounds(&cluster, 1).await;
        assert!(work.next.get().is_none());
        let recoveries = cluster.report().await.unwrap().recoveries;
        assert!(recoveries.iter().all(|recovery| !recovery.is_failure), "{recoveries:?}");
    });
}

#[test]
fn a_busy_worker_that_is_paused_or_cut_off_is_dropped_at_once() {
    check_seeds(0..8, async |simulation| {
        let (cluster, work) = start(&simulation).await;
        let worker = work.begin(&cluster, Place::Record, 10 * LONG).await;
        simulation.sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.report().await.unwrap().workers.len(), 5);
        if simulation.seed() % 2 == 0 {
            worker.pause()
        } else {
            simulation.partition(&[worker.machine()])
        }
        let recovery = async {
            while cluster.report().await.is_none_or(|report| report.workers.len() != 4) {
                simulation.sleep(Duration::from_millis(100)).await;
            }
        };
        // A cut may also take the coordinator and the voters' leader.
        let limit = Duration::from_secs(if simulation.seed() % 2 == 0 { 3 } else { 10 });
        simulation.within(limit, "a generation without it", recovery).await;
        expect_rounds(&cluster, 1).await;
    });
}

#[test]
fn an_operator_that_never_returns_is_named() {
    check_seeds(0..1, async |simulation| {
        let (cluster, work) = start(&simulation).await;
        let worker = work.begin(&cluster, Place::Record, 100 * LONG).await;
        simulation.sleep(LONG).await;
        let [busy] = &cluster.report().await.unwrap().busy[..] else { panic!("just one worker is busy") };
        assert!(busy.name.ends_with(worker.machine().name()) && busy.duration > LONG * 9 / 10, "{busy:?}");
        assert_eq!(busy.operator.as_deref(), Some("count"));
        worker.crash();
        expect_rounds(&cluster, 1).await;
    });
}

#[test]
fn an_operator_that_blocks_on_one_worker_is_waited_for_only_for_a_while() {
    check_seeds(0..2, async |simulation| {
        let (cluster, work) = start(&simulation).await;
        work.is_blocking.set(true);
        let generation = cluster.report().await.unwrap().generation;
        work.begin(&cluster, Place::Record, Duration::from_secs(25)).await;
        expect_rounds(&cluster, 1).await;
        assert_eq!(cluster.report().await.unwrap().generation, generation);

        work.begin(&cluster, Place::Record, 100 * LONG).await;
        simulation.within(Duration::from_secs(45), "a commit without it", expect_rounds(&cluster, 2)).await;
    });
}

/// Sends 200 records a second, of which those on the first machine take 50 ms each. Gives the worst lag.
async fn run_beside_a_slow_worker(simulation: &Simulation, slow_down: fn(&Simulation, Duration)) -> Duration {
    let (shared, victim) = (simulation.clone(), Rc::new(OnceCell::<String>::new()));
    let slow = victim.clone();
    let cluster = TestCluster::on(simulation.clone(), move |pipeline| {
        let (simulation, slow) = (shared.clone(), slow.clone());
        let read = weir::log::read(pipeline, "numbers", |record| record.offset as u64).map(move |offset| {
            if slow.get().is_some_and(|name| name == simulation.current_process().machine().name()) {
                slow_down(&simulation, Duration::from_millis(50));
            }
            Counted(offset % 10, 1)
        });
        read.write_to(Ledger::new(pipeline).table());
    })
    .await;
    cluster.commit().await;
    simulation.sleep(Duration::from_secs(5)).await;
    victim.set(cluster.machines()[0].name().to_owned()).unwrap();
    let (end, mut worst) = (simulation.elapsed() + Duration::from_secs(100), Duration::ZERO);
    while simulation.elapsed() < end {
        send_round(&cluster).await;
        simulation.sleep(Duration::from_millis(100)).await;
        worst = worst.max(cluster.report().await.map_or(Duration::ZERO, |report| report.lag.now));
    }
    worst
}

#[test]
fn the_job_goes_on_without_a_worker_that_gets_little_processor_time() {
    check_seeds(0..2, async |simulation| {
        let lag = run_beside_a_slow_worker(&simulation, Simulation::block).await;
        assert!(lag < Duration::from_secs(20), "the lag was {lag:?}");
    });
}

#[test]
fn a_worker_that_is_behind_because_it_computes_is_kept() {
    check_seeds(0..2, async |simulation| {
        let lag = run_beside_a_slow_worker(&simulation, Simulation::keep_busy).await;
        assert!(lag > Duration::from_secs(20) && simulation.times_reached("machine-is-left-out") == 0, "{lag:?}");
    });
}

/// Sends 200 records a second, of which those of one key take 200 ms each. Gives the number of recoveries from failures.
async fn run_with_a_blocking_key(simulation: &Simulation) -> usize {
    let shared = simulation.clone();
    let cluster = TestCluster::on(simulation.clone(), move |pipeline| {
        let simulation = shared.clone();
        let read = weir::log::read(pipeline, "numbers", |record| record.value == Some(b"13"));
        let counted = read.map(move |is_slow| {
            is_slow.then(|| simulation.block(Duration::from_millis(200)));
            Counted(0, 1)
        });
        counted.write_to(Ledger::new(pipeline).table());
    })
    .await;
    cluster.commit().await;
    simulation.sleep(Duration::from_secs(5)).await;
    let end = simulation.elapsed() + Duration::from_secs(150);
    while simulation.elapsed() < end {
        send_round(&cluster).await;
        simulation.sleep(Duration::from_millis(100)).await;
    }
    let recoveries = cluster.report().await.unwrap().recoveries;
    recoveries.iter().filter(|recovery| recovery.is_failure).count()
}

#[test]
fn an_operator_that_blocks_for_one_key_gets_no_machine_quarantined() {
    check_seeds(0..4, async |simulation| {
        let recoveries = run_with_a_blocking_key(&simulation).await;
        assert_eq!(simulation.times_reached("machine-is-left-out"), 0, "a sound machine was quarantined");
        assert!(recoveries <= 1, "it cost {recoveries} recoveries");
    });
}

/// A known bug: only a try without its worker tells it from code that blocks on one machine.
#[test]
#[should_panic(expected = "a sound machine was blamed")]
fn an_operator_that_blocks_for_one_key_costs_no_recovery() {
    check_seeds(0..1, async |it| assert_eq!(run_with_a_blocking_key(&it).await, 0, "a sound machine was blamed"));
}

/// It is stopped too briefly to be late for a beat, and never within a call of the job's code.
#[test]
fn the_job_goes_on_without_a_worker_that_runs_only_for_moments() {
    for (victim, stopped_ms) in [(0, 90), (1, 60), (3, 20)] {
        let interval = Duration::from_secs(1);
        let settings = Settings { workers: 5, partitions: 5, interval, batch_records: 1, ..Settings::default() };
        let job = |pipeline: &Pipeline| {
            let read = weir::log::read(pipeline, "numbers", |record| record.offset as u64);
            read.filter(|offset| offset % 1000 == 0).map(|_| Counted(0, 1)).write_to(Ledger::new(pipeline).table());
        };
        weir_testing::run_with(settings, job, async move |cluster| {
            let (simulation, machine) = (cluster.simulation(), &cluster.machines()[victim]);
            cluster.commit().await;
            simulation.sleep(5 * interval).await;
            let worker = machine.processes().into_iter().find(|it| it.name().starts_with("worker")).unwrap();
            // So a run is too short for a second slice of work.
            machine.set_yield_time(Duration::from_millis(3));
            let host = simulation.host();
            let _starving = simulation.host().spawn(async move {
                loop {
                    worker.pause();
                    host.sleep(Duration::from_millis(stopped_ms)).await;
                    worker.resume();
                    host.sleep(Duration::from_micros(10)).await;
                }
            });
            for _ in 0..45 {
                let records = (0..2_000_000 / stopped_ms / 5).map(|number| (number.to_string(), ""));
                futures::join!(cluster.send_all("numbers", records), simulation.sleep(interval));
                let lag = cluster.report().await.map_or(Duration::ZERO, |report| report.lag.now);
                assert!(lag < Duration::from_secs(20), "with stops of {stopped_ms} ms the lag was {lag:?}");
            }
        });
    }
}

async fn start(simulation: &Simulation) -> (TestCluster, Rc<Work>) {
    let (next, worker, is_blocking) = Default::default();
    let work = Rc::new(Work { simulation: simulation.clone(), next, worker, is_blocking });
    let shared = work.clone();
    let cluster = TestCluster::on(simulation.clone(), move |pipeline| counting(pipeline, &shared)).await;
    cluster.commit().await;
    simulation.sleep(Duration::from_secs(5)).await;
    (cluster, work)
}

fn counting(pipeline: &Pipeline, work: &Rc<Work>) {
    pipeline.tolerate("numbers", weir::Hazard::Reordering);
    let decoding = work.clone();
    work.reach(Place::Restore);
    weir::log::read(pipeline, "numbers", move |record| {
        decoding.reach(Place::Decoding);
        str::from_utf8(record.value.unwrap()).unwrap().parse().unwrap()
    })
    .key_by(|number: u64| (number, ()))
    .process("count", |setup| Count { counts: setup.state("counts"), work: work.clone() })
    .into_stream()
    .map(|(number, count)| Counted(number, count))
    .write_to(Ledger::new(pipeline).table());
}

async fn send_round(cluster: &TestCluster) {
    cluster.send_all("numbers", (10..30).map(|number| (number.to_string(), number.to_string()))).await;
}

async fn expect_rounds(cluster: &TestCluster, rounds: usize) {
    assert_eq!(cluster.rows("counts").await, Vec::from_iter((10..30).map(|number| format!("{number} {rounds}"))));
}

impl Work {
    /// Sends a round of numbers, and gives the worker that has become busy.
    async fn begin(&self, cluster: &TestCluster, place: Place, duration: Duration) -> Process {
        self.next.set(Some((place, duration)));
        send_round(cluster).await;
        self.simulation.until(Duration::from_secs(10), "the work to begin", || self.next.get().is_none()).await;
        self.worker.take().unwrap()
    }

    fn reach(&self, place: Place) {
        if let Some((_, duration)) = self.next.get().filter(|(next, _)| *next == place) {
            self.next.set(None);
            self.worker.replace(Some(self.simulation.current_process()));
            if self.is_blocking.get() { self.simulation.block(duration) } else { self.simulation.keep_busy(duration) }
        }
    }
}

impl Operator for Count {
    type Key = u64;
    type Input = ();
    type Output = i64;

    fn process(&mut self, key: Current<u64>, (): &(), output: &mut Output<Self>) -> Result<(), Interrupt> {
        if *key == SLOW_NUMBER {
            self.work.reach(Place::Record);
        }
        *self.counts.get_mut(key) += 1;
        output.emit(key, *self.counts.get_mut(key));
        Ok(())
    }

    fn end_epoch(&mut self, _output: &mut Output<Self>) -> anyhow::Result<()> {
        self.work.reach(Place::EndOfEpoch);
        Ok(())
    }
}
