//! What the coordinator says of the lag.

use std::time::Duration;

use crate::counted::Counted;
use weir::ledger::Ledger;
use weir_simulator::check_seeds;
use weir_testing::TestCluster;

#[test]
fn a_new_coordinator_knows_the_lag_in_its_very_first_report() {
    check_seeds(0..4, async |simulation| {
        let cluster = TestCluster::on(simulation.clone(), |pipeline| {
            weir::log::read(pipeline, "numbers", |_| Counted(0, 1)).write_to(Ledger::new(pipeline).table());
        })
        .await;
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
