//! A client that has lost one whole zone, which everybody else still reaches.

use weir_simulator::check_seeds;
use weir_store::Settings;

use super::*;

const ZONES: usize = 5;
const EXTENTS: u64 = 40;

/// A cluster of ten machines to a zone, and a client that reaches none of the last zone's but its voter's.
async fn start(simulation: &Simulation) -> (SimulatedCluster, Store) {
    let cluster = SimulatedCluster::start_with(simulation, Settings::new(10 * ZONES, ZONES)).await;
    let machine = simulation.machine("cut-off");
    for other in cluster.machines.iter().skip(2 * ZONES - 1).step_by(ZONES) {
        simulation.cut_one_way(&machine, other);
        simulation.cut_one_way(other, &machine);
    }
    let store = client_on(&cluster, &machine).await;
    (cluster, store)
}

#[test]
fn a_writer_that_has_lost_a_zone_waits_for_one_of_its_stores() {
    check_seeds(0..5, async |simulation| {
        let (cluster, store) = start(&simulation).await;
        for tag in 0..EXTENTS {
            let written = write_alone(&store, pattern(tag, 100)).await;
            assert_eq!(replicas(&cluster, written.span.extent).await.len(), 3);
        }
        assert_eq!(simulation.times_reached("append-failed"), 1);
    });
}

#[test]
fn a_reader_that_has_lost_a_zone_waits_for_one_of_its_stores() {
    check_seeds(0..5, async |simulation| {
        let (cluster, store) = start(&simulation).await;
        for tag in 0..EXTENTS {
            let written = write_alone(&cluster.store, pattern(tag, 100)).await;
            assert_eq!(store.read(written.span).await.unwrap(), pattern(tag, 100));
        }
        assert_eq!(simulation.times_reached("store-fell-silent"), 1);
    });
}
