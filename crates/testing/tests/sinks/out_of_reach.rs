//! A firewall keeps one machine from an outside system that all others reach.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::pending;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir::ledger::Ledger;
use weir::{Commit, Generation, Partitions, Reader, Sink, Source, Transaction};
use weir_simulator::{Simulation, check_seeds};
use weir_testing::TestCluster;

use crate::number::Number;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Firewall {
    Drops,
    /// Calls give up just before they would count as stuck, as those to PostgreSQL do.
    TimesOut,
    Rejects,
    /// Only pre-commits fail.
    RejectsOutput,
    /// A worker that pre-commits dies, but not at once.
    Kills,
    /// The source behaves as Apache Kafka does when it is not reached.
    HidesSource,
}

#[derive(Clone, Copy, PartialEq)]
enum Victim {
    Worker,
    /// It has a worker beside it.
    Coordinator,
    LoneCoordinator,
}

#[test]
fn the_job_goes_on_without_a_worker_whose_calls_hang() {
    check(Firewall::Drops, Victim::Worker);
}

#[test]
fn the_job_goes_on_without_a_worker_whose_calls_fail() {
    check(Firewall::Rejects, Victim::Worker);
}

#[test]
fn a_coordinator_whose_calls_hang_gives_way() {
    check(Firewall::Drops, Victim::Coordinator);
}

#[test]
fn a_coordinator_whose_calls_fail_gives_way() {
    check(Firewall::Rejects, Victim::Coordinator);
}

#[test]
fn a_coordinator_whose_calls_hang_gives_way_though_it_has_no_worker_beside_it() {
    check(Firewall::Drops, Victim::LoneCoordinator);
}

#[test]
fn the_job_goes_on_without_a_worker_that_dies_late_in_every_generation() {
    check(Firewall::Kills, Victim::Worker);
}

#[test]
fn every_partition_is_read_though_a_worker_does_not_reach_the_source() {
    check(Firewall::HidesSource, Victim::Worker);
}

#[test]
fn every_partition_is_read_though_the_coordinators_machine_does_not_reach_the_source() {
    check(Firewall::HidesSource, Victim::Coordinator);
}

/// The coordinator must give way, and its successor must then find the worker beside it.
#[test]
fn calls_that_time_out_leave_a_good_part_of_the_minute_to_spare() {
    check_seeds(0..6, async |simulation| {
        let (cluster, outside) = start(&simulation, Firewall::TimesOut).await;
        outside.cut_off.replace(vec![outside.coordinator.take()]);
        for _ in 0..8 {
            simulation.within(SECOND * 45, "commits to resume soon", expect_commits(&cluster, &outside)).await;
            simulation.sleep(SECOND * 8).await;
        }
    });
}

/// As a reader of Apache Kafka does. The job commits between its failures.
#[test]
fn every_partition_is_read_though_checkpoints_are_slow_and_the_reader_that_is_cut_off_gives_up() {
    check_seeds(0..3, async |simulation| {
        let (cluster, outside) = start(&simulation, Firewall::HidesSource).await;
        outside.commit_time.set(SECOND * 2);
        outside.reader_patience.set(Some(SECOND * 15));
        simulation.sleep(SECOND * 10).await;
        cut_off(&cluster, &outside, Victim::Worker).await;
        simulation.sleep(SECOND).await;
        expect_lasting_commits(&cluster, &outside, 4).await;
    });
}

/// Every recovery then takes as long as one that stalls.
#[test]
fn every_partition_is_read_though_a_commit_takes_twelve_seconds_or_more() {
    check_seeds(0..12, async |simulation| {
        let (cluster, outside) = start(&simulation, Firewall::HidesSource).await;
        let seed = simulation.seed() as usize;
        outside.commit_time.set(SECOND * [12, 25][seed % 2]);
        outside.reader_patience.set([Some(SECOND * 15), None][seed / 2 % 2]);
        simulation.sleep(SECOND * 120).await;
        cut_off(&cluster, &outside, [Victim::Worker, Victim::Coordinator, Victim::Worker][seed / 4]).await;
        // The machine is tried again meanwhile.
        for _ in 0..2 {
            let end = outside.end();
            simulation.sleep(SECOND * 300).await;
            assert!(outside.least_offset.get() > end + 1, "a partition is not read");
        }
    });
}

#[test]
fn no_machine_is_left_out_for_a_sink_that_fails_all() {
    check_seeds(0..8, async |simulation| {
        let firewall = [Firewall::Drops, Firewall::Rejects, Firewall::RejectsOutput][simulation.seed() as usize % 3];
        let firewall = if simulation.seed() < 6 { firewall } else { Firewall::TimesOut };
        let (cluster, outside) = start(&simulation, firewall).await;
        outside.cut_off.replace(cluster.machines().iter().map(|it| it.name().to_owned()).collect());
        cluster.send("numbers", "1", "1").await;
        simulation.sleep(SECOND * 100).await;
        outside.cut_off.take();
        expect_commits(&cluster, &outside).await;
        assert_eq!(simulation.times_reached("machine-is-left-out"), 0);
    });
}

/// Each outage ends a generation with one slow error, and the job commits without that machine only by chance.
#[test]
fn no_machine_is_left_out_for_a_sink_that_fails_all_again_and_again() {
    check_seeds(0..4, async |simulation| {
        let (cluster, outside) = start(&simulation, Firewall::TimesOut).await;
        // The recovery meets the longer outage too.
        let outage = SECOND * [5, 15][simulation.seed() as usize % 2];
        for _ in 0..6 {
            outside.cut_off.replace(cluster.machines().iter().map(|it| it.name().to_owned()).collect());
            cluster.send("numbers", "1", "1").await;
            simulation.sleep(outage).await;
            outside.cut_off.take();
            expect_lasting_commits(&cluster, &outside, 2).await;
        }
        assert_eq!(simulation.times_reached("machine-is-left-out"), 0);
    });
}

/// If each coordinator began with the same patience, they would take turns for much longer.
#[test]
fn commits_that_take_long_everywhere_get_done() {
    check_seeds(0..3, async |simulation| {
        let (cluster, outside) = start(&simulation, Firewall::Drops).await;
        outside.commit_time.set(SECOND * 25);
        simulation.sleep(SECOND * 100).await;
        let before = (simulation.times_reached("coordinator-gives-way"), cluster.epoch().await.0);
        simulation.sleep(SECOND * 100).await;
        assert_eq!(simulation.times_reached("coordinator-gives-way"), before.0);
        assert!(cluster.epoch().await.0 >= before.1 + 3);
    });
}

/// The coordinator's own probe is no quicker than the others', and that is no failure.
#[test]
fn no_machine_is_left_out_for_a_sink_that_answers_all_slowly() {
    check_seeds(0..3, async |simulation| {
        let (cluster, outside) = start(&simulation, Firewall::Drops).await;
        outside.commit_time.set(SECOND * 40);
        outside.check_time.set(SECOND * [6, 7, 9][simulation.seed() as usize % 3]);
        cluster.send("numbers", "1", "1").await;
        simulation.sleep(SECOND * 100).await;
        assert!(simulation.times_reached("coordinator-gives-way") > 0);
        assert_eq!(simulation.times_reached("machine-is-left-out"), 0);
    });
}

async fn start(simulation: &Simulation, firewall: Firewall) -> (TestCluster, Outside) {
    let (coordinator, cut_off, commit_time, check_time, least_offset, reader_patience) = Default::default();
    let outside = Outside {
        simulation: simulation.clone(),
        firewall,
        coordinator,
        cut_off,
        commit_time,
        check_time,
        least_offset,
        reader_patience,
    };
    let system = outside.clone();
    let cluster = TestCluster::on(simulation.clone(), move |pipeline| {
        let ledger = Ledger::new(pipeline);
        pipeline.sink("outside", Rc::new(system.clone()));
        let numbers = weir::log::read(pipeline, "numbers", |_| Number(1));
        numbers.merge(pipeline.source("input", system.clone())).write_to(ledger.table());
    })
    .await;
    cluster.expect_failures();
    cluster.commit().await;
    simulation.sleep(SECOND * 5).await;
    (cluster, outside)
}

fn check(firewall: Firewall, victim: Victim) {
    check_seeds(0..3, async move |simulation| {
        let (cluster, outside) = start(&simulation, firewall).await;
        cut_off(&cluster, &outside, victim).await;
        // That is long enough for the machine to be tried again.
        expect_lasting_commits(&cluster, &outside, 8).await;
    });
}

async fn cut_off(cluster: &TestCluster, outside: &Outside, victim: Victim) {
    let coordinator = outside.coordinator.take();
    let machine = cluster.machines().iter().find(|it| (it.name() == coordinator) == (victim != Victim::Worker));
    let machine = machine.unwrap();
    if victim == Victim::LoneCoordinator {
        machine.processes().iter().filter(|it| it.name().starts_with("worker")).for_each(|it| it.stop());
        outside.simulation.sleep(SECOND * 10).await;
    }
    outside.cut_off.replace(vec![machine.name().to_owned()]);
}

async fn expect_lasting_commits(cluster: &TestCluster, outside: &Outside, rounds: usize) {
    for _ in 0..rounds {
        expect_commits(cluster, outside).await;
        outside.simulation.sleep(SECOND * 8).await;
    }
}

async fn expect_commits(cluster: &TestCluster, outside: &Outside) {
    // The epoch that is under way may not need the machine any more.
    let (next, end) = (cluster.epoch().await.0 + 3, outside.end());
    let commits = async {
        while cluster.epoch().await.0 < next || outside.least_offset.get() <= end {
            cluster.send("numbers", "1", "1").await;
            outside.simulation.sleep(SECOND).await;
        }
    };
    outside.simulation.within(SECOND * 60, "commits to resume", commits).await;
}

/// As a sink it keeps nothing. As a source it has no records, but its offsets grow with the time.
#[derive(Clone)]
struct Outside {
    simulation: Simulation,
    firewall: Firewall,
    /// The machine that committed last.
    coordinator: Rc<Cell<String>>,
    cut_off: Rc<RefCell<Vec<String>>>,
    commit_time: Rc<Cell<Duration>>,
    check_time: Rc<Cell<Duration>>,
    /// Of the last commit.
    least_offset: Rc<Cell<i64>>,
    /// For how long a reader may be cut off before it fails, if it ever does.
    reader_patience: Rc<Cell<Option<Duration>>>,
}

impl Outside {
    fn caller(&self) -> String {
        self.simulation.current_process().machine().name().to_owned()
    }

    fn has(&self, firewall: Firewall) -> bool {
        self.firewall == firewall && self.cut_off.borrow().contains(&self.caller())
    }

    async fn call(&self) -> Result<()> {
        while self.has(Firewall::Drops) {
            self.simulation.sleep(SECOND).await;
        }
        if self.has(Firewall::TimesOut) {
            self.simulation.sleep(SECOND * 10).await;
            bail!("it does not answer");
        }
        ensure!(!self.has(Firewall::Rejects), "connection refused");
        Ok(())
    }

    async fn ask(&self) -> Result<()> {
        if self.has(Firewall::HidesSource) {
            self.simulation.sleep(SECOND * 15).await;
            bail!("it is silent");
        }
        Ok(())
    }

    fn end(&self) -> i64 {
        self.simulation.elapsed().as_secs() as i64
    }
}

#[async_trait(?Send)]
impl Partitions for Outside {
    async fn start(&self) -> Result<BTreeMap<u32, i64>> {
        Ok((0..10).map(|partition| (partition, 0)).collect())
    }

    async fn release(&self, _: &BTreeMap<u32, i64>) -> Result<()> {
        Ok(())
    }

    async fn added(&self, _: &BTreeMap<u32, i64>) -> Result<BTreeMap<u32, i64>> {
        self.ask().await.map(|()| BTreeMap::new())
    }

    async fn ends(&self, known: &BTreeMap<u32, i64>) -> Result<BTreeMap<u32, i64>> {
        self.ask().await.map(|()| known.clone())
    }

    async fn identity(&self) -> Result<Option<String>> {
        self.ask().await.map(|()| None)
    }
}

impl Source for Outside {
    type Record = Number;
    type Reader = Share;

    fn open(&self, offsets: BTreeMap<u32, i64>) -> Share {
        Share(self.clone(), offsets.into(), self.simulation.elapsed())
    }
}

/// With its offsets, and when it last reached the source.
struct Share(Outside, RefCell<BTreeMap<u32, i64>>, Duration);

impl Reader<Number> for Share {
    fn poll_read(&mut self, _: &mut Context<'_>, _: &mut Vec<Number>) -> Poll<Result<()>> {
        let now = self.0.simulation.elapsed();
        if !self.0.has(Firewall::HidesSource) {
            self.2 = now;
        }
        match self.0.reader_patience.get() {
            Some(patience) if now - self.2 >= patience => Poll::Ready(Err(anyhow!("it is silent"))),
            _ => Poll::Pending,
        }
    }

    fn offsets(&self, _: usize) -> BTreeMap<u32, i64> {
        if !self.0.has(Firewall::HidesSource) {
            self.1.borrow_mut().values_mut().for_each(|offset| *offset = self.0.end());
        }
        self.1.borrow().clone()
    }

    fn backlog(&self) -> Option<u64> {
        Some(0)
    }

    fn unanswered(&self) -> Vec<(u32, i64)> {
        self.1.borrow().clone().into_iter().filter(|_| self.0.has(Firewall::HidesSource)).collect()
    }
}

#[async_trait(?Send)]
impl Sink for Outside {
    fn pre_commit(&self, _: Transaction) -> LocalBoxFuture<'static, Result<()>> {
        let this = self.clone();
        Box::pin(async move {
            if this.has(Firewall::Kills) {
                let (simulation, worker) = (this.simulation.clone(), this.simulation.current_process());
                simulation.sleep(SECOND * 9).await;
                this.simulation.host().spawn(async move { worker.crash() }).detach();
                pending::<()>().await;
            }
            ensure!(!this.has(Firewall::RejectsOutput), "no room");
            this.call().await
        })
    }

    fn buffered_bytes(&self) -> u64 {
        0
    }

    async fn check(&self) -> Result<()> {
        if !self.check_time.get().is_zero() {
            self.simulation.sleep(self.check_time.get()).await;
        }
        Ok(())
    }

    async fn fence(&self, _: Generation) -> Result<()> {
        self.call().await
    }

    async fn commit(&self, commit: Commit<'_>) -> Result<()> {
        self.coordinator.set(self.caller());
        self.least_offset.set(*commit.offsets["input"].values().min().unwrap());
        self.simulation.sleep(self.commit_time.get()).await;
        self.call().await
    }

    async fn abort_before(&self, _: Generation) -> Result<()> {
        self.call().await
    }
}
