//! What the coordinator says of the lag.

use std::time::Duration;

use crate::counted::Counted;
use weir::ledger::Ledger;
use weir_simulator::{Machine, Process, check_seeds};
use weir_testing::TestCluster;

const SECOND: Duration = Duration::from_secs(1);
const ERRORS_MS: [i64; 2] = [400 * 86_400_000, -4_000_000];

fn job(pipeline: &weir::Pipeline) {
    weir::log::read(pipeline, "numbers", |_| Counted(0, 1)).write_to(Ledger::new(pipeline).table());
}

#[test]
fn a_new_coordinator_knows_the_lag_in_its_very_first_report() {
    check_seeds(0..4, async |simulation| {
        let cluster = TestCluster::on(simulation.clone(), job).await;
        cluster.commit().await;
        simulation.sleep(Duration::from_secs(5)).await;
        let processes = Vec::from_iter(cluster.machines().iter().flat_map(|machine| machine.processes()));
        let named = |role| processes.iter().filter(move |process| process.name().contains(role));
        named("worker").for_each(|worker| worker.stop());
        cluster.machines().iter().for_each(|machine| machine.set_link_delay(Duration::from_millis(20)));
        simulation.sleep(Duration::from_secs(30)).await;

        for _ in 0..10 {
            named("coordinator").for_each(|coordinator| coordinator.crash());
            let report = loop {
                simulation.sleep(Duration::from_millis(1)).await;
                if let Some(report) = cluster.report().await {
                    break report;
                }
            };
            assert!(report.lag.now >= Duration::from_secs(30), "the lag is said to be {:?}", report.lag.now);
        }
    });
}

#[test]
fn one_wrong_clock_does_not_change_the_lag_that_is_handed_on() {
    for error_ms in ERRORS_MS {
        check_seeds(0..2, async move |simulation| {
            let cluster = TestCluster::on(simulation.clone(), job).await;
            simulation.pick(cluster.machines()).jump_clock(error_ms);
            cluster.commit().await;
            expect_each_successor_to_know_the_lag(&cluster, || {}).await;
        });
    }
}

#[test]
fn nor_do_clocks_that_were_all_wrong_when_the_coordinator_began() {
    for error_ms in ERRORS_MS {
        check_seeds(0..2, async move |simulation| {
            let cluster = TestCluster::on(simulation.clone(), job).await;
            let jump = |by_ms| cluster.machines().iter().for_each(|machine| machine.jump_clock(by_ms));
            jump(error_ms);
            cluster.commit().await;
            expect_each_successor_to_know_the_lag(&cluster, || jump(-error_ms)).await;
        });
    }
}

// Expected to fail: to the voters it is just like an outage of an hour.
#[test]
#[should_panic(expected = "is said to be 36")]
fn nor_do_clocks_that_move_while_the_power_is_off() {
    check_seeds(0..1, async |simulation| {
        let cluster = TestCluster::on(simulation.clone(), job).await;
        cluster.commit().await;
        let move_clocks = || {
            cluster.machines().iter().for_each(Machine::stop);
            cluster.machines().iter().for_each(|machine| machine.jump_clock(3_600_000));
            cluster.machines().iter().for_each(Machine::start);
            processes(&cluster, "worker").iter().for_each(Process::stop);
        };
        expect_each_successor_to_know_the_lag(&cluster, move_clocks).await;
    });
}

// Expected to fail: nobody rewrites the diary by the new clocks.
#[test]
#[should_panic(expected = "is said to be 36")]
fn nor_do_clocks_that_move_while_no_coordinator_leads() {
    check_seeds(0..1, async |simulation| {
        let cluster = TestCluster::on(simulation.clone(), job).await;
        cluster.commit().await;
        let move_clocks = || {
            processes(&cluster, "coordinator").iter().for_each(Process::stop);
            cluster.machines().iter().for_each(|machine| machine.jump_clock(3_600_000));
        };
        expect_each_successor_to_know_the_lag(&cluster, move_clocks).await;
    });
}

fn processes(cluster: &TestCluster, role: &str) -> Vec<Process> {
    let all = cluster.machines().iter().flat_map(|machine| machine.processes());
    all.filter(|process| process.name().contains(role)).collect()
}

/// Stops the workers for half a minute, and then lets each machine coordinate in turn.
async fn expect_each_successor_to_know_the_lag(cluster: &TestCluster, meanwhile: impl FnOnce()) {
    let (simulation, coordinators) = (cluster.simulation(), processes(cluster, "coordinator"));
    simulation.sleep(5 * SECOND).await;
    processes(cluster, "worker").iter().for_each(Process::stop);
    let stopped_at = simulation.host().now();
    simulation.sleep(15 * SECOND).await;
    meanwhile();
    simulation.sleep(15 * SECOND).await;
    for successor in &coordinators {
        coordinators.iter().for_each(Process::stop);
        successor.start();
        let report = loop {
            simulation.sleep(SECOND / 100).await;
            if let Some(report) = cluster.report().await {
                break report;
            }
        };
        let (said, truth) = (report.lag.now, simulation.host().now() - stopped_at);
        assert!(said.abs_diff(truth) < 5 * SECOND, "a lag of {truth:?} is said to be {said:?}");
        simulation.sleep(3 * SECOND).await;
    }
}
