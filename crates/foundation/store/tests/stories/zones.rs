//! A client that has lost one whole zone, which everybody else still reaches.

use weir_health::timeouts::HEDGE;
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

/// Fails if the `times` of some calls exceed a usual one's by more than a second in all, however many stores are lost.
fn assert_a_second_lost_at_most(mut times: Vec<Duration>) {
    times.sort();
    let usual = times[times.len() / 2];
    let lost: Duration = times.iter().map(|time| time.saturating_sub(usual)).sum();
    assert!(usual < HEDGE && lost > HEDGE && lost <= SECOND, "{lost:?} were lost, of {times:?}");
}

#[test]
fn a_writer_that_has_lost_a_zone_waits_for_a_second_in_all() {
    check_seeds(0..5, async |simulation| {
        let ((cluster, store), mut times) = (start(&simulation).await, Vec::new());
        for tag in 0..EXTENTS {
            let began = simulation.elapsed();
            let written = write_alone(&store, pattern(tag, 100)).await;
            times.push(simulation.elapsed() - began);
            assert_eq!(replicas(&cluster, written.span.extent).await.len(), 3);
        }
        assert_a_second_lost_at_most(times);
    });
}

#[test]
fn a_reader_that_has_lost_a_zone_waits_for_a_second_in_all() {
    check_seeds(0..5, async |simulation| {
        let ((cluster, store), mut times) = (start(&simulation).await, Vec::new());
        for tag in 0..EXTENTS {
            let written = write_alone(&cluster.store, pattern(tag, 100)).await;
            let began = simulation.elapsed();
            assert_eq!(store.read(written.span).await.unwrap(), pattern(tag, 100));
            times.push(simulation.elapsed() - began);
        }
        assert_a_second_lost_at_most(times);
    });
}
