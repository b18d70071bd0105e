//! A firewall keeps one machine from a sink that all others reach.

use std::cell::{Cell, OnceCell};
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail};
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir::ledger::Ledger;
use weir::{Commit, Generation, Sink, Transaction};
use weir_simulator::{Simulation, check_seeds};
use weir_testing::TestCluster;

use crate::number::Number;

#[derive(Clone, Copy, PartialEq)]
enum Firewall {
    Drops,
    Rejects,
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

// Expected to fail: known issue D1.
#[test]
#[should_panic(expected = "in vain for commits to resume")]
fn the_job_goes_on_without_a_worker_whose_calls_fail() {
    check(Firewall::Rejects, Victim::Worker);
}

#[test]
fn a_coordinator_whose_calls_hang_gives_way() {
    check(Firewall::Drops, Victim::Coordinator);
}

// Expected to fail: known issue D1.
#[test]
#[should_panic(expected = "in vain for commits to resume")]
fn a_coordinator_whose_calls_fail_gives_way() {
    check(Firewall::Rejects, Victim::Coordinator);
}

// Expected to fail: known issue D1.
#[test]
#[should_panic(expected = "in vain for commits to resume")]
fn a_coordinator_whose_calls_hang_gives_way_though_it_has_no_worker_beside_it() {
    check(Firewall::Drops, Victim::LoneCoordinator);
}

fn check(firewall: Firewall, victim: Victim) {
    check_seeds(0..3, async move |simulation| {
        let outside =
            Outside { simulation: simulation.clone(), firewall, coordinator: Rc::default(), cut_off: Rc::default() };
        let sink = outside.clone();
        let cluster = TestCluster::on(simulation.clone(), move |pipeline| {
            pipeline.sink("outside", Rc::new(sink.clone()));
            weir::log::read(pipeline, "numbers", |_| Number(1)).write_to(Ledger::new(pipeline).table());
        })
        .await;
        cluster.commit().await;
        simulation.sleep(Duration::from_secs(5)).await;

        let coordinator = outside.coordinator.take();
        let machine = cluster.machines().iter().find(|it| (it.name() == coordinator) == (victim != Victim::Worker));
        let machine = machine.unwrap();
        if victim == Victim::LoneCoordinator {
            machine.processes().iter().filter(|it| it.name().starts_with("worker")).for_each(|it| it.stop());
            simulation.sleep(Duration::from_secs(10)).await;
        }
        outside.cut_off.set(machine.name().to_owned()).unwrap();
        // The epoch that is under way may not need it any more.
        let next = cluster.epoch().await.0 + 3;
        let commits = async {
            while cluster.epoch().await.0 < next {
                cluster.send("numbers", "1", "1").await;
                simulation.sleep(Duration::from_secs(1)).await;
            }
        };
        simulation.within(Duration::from_secs(60), "commits to resume", commits).await;
    });
}

/// Keeps nothing.
#[derive(Clone)]
struct Outside {
    simulation: Simulation,
    firewall: Firewall,
    /// The machine that committed last.
    coordinator: Rc<Cell<String>>,
    cut_off: Rc<OnceCell<String>>,
}

impl Outside {
    fn caller(&self) -> String {
        self.simulation.current_process().machine().name().to_owned()
    }

    async fn call(&self) -> Result<()> {
        match self.firewall {
            _ if self.cut_off.get() != Some(&self.caller()) => Ok(()),
            Firewall::Drops => pending().await,
            Firewall::Rejects => bail!("connection refused"),
        }
    }
}

#[async_trait(?Send)]
impl Sink for Outside {
    fn pre_commit(&self, _: Transaction) -> LocalBoxFuture<'static, Result<()>> {
        let this = self.clone();
        Box::pin(async move { this.call().await })
    }

    fn buffered_bytes(&self) -> u64 {
        0
    }

    async fn fence(&self, _: Generation) -> Result<()> {
        self.call().await
    }

    async fn commit(&self, _: Commit<'_>) -> Result<()> {
        self.coordinator.set(self.caller());
        self.call().await
    }

    async fn abort_before(&self, _: Generation) -> Result<()> {
        self.call().await
    }
}
