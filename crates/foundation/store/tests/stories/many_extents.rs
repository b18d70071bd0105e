//! More extents than the catalog reviews in one batch, or lists in one page of a store's duties.

use weir_simulator::check_seeds;

use super::*;

#[test]
fn a_store_with_thousands_of_copies_keeps_them_through_a_restart_and_they_are_replaced_after_a_wipe() {
    check_seeds(0..1, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 4).await;
        let mut written = Vec::new();
        for first in (0..4500).step_by(50) {
            let writes = (first..first + 50).map(|tag| write_alone(&cluster.store, pattern(tag, 10)));
            written.extend(futures::future::join_all(writes).await);
        }
        let (restarted, wiped) = (&cluster.machines[0], &cluster.machines[1]);
        let files = SimulatedCluster::files_on(restarted);
        restarted.process("store").crash();
        simulation.sleep(5 * SECOND).await;
        simulation.within(MINUTE, "the store's return", cluster.whole()).await;
        assert!(files.len() > 2048 && SimulatedCluster::files_on(restarted) == files, "its copies have changed");

        wiped.wipe();
        wiped.start();
        simulation.sleep(2 * SECOND).await;
        simulation.within(5 * MINUTE, "the repairs", cluster.whole()).await;
        for written in &written {
            assert_copies_alike(&simulation, &cluster, written).await;
        }
    });
}
