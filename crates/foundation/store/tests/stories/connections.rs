//! A client's connections must not grow with the number of stores, and one that has gone stale says nothing of its store.

use weir_simulator::simulate;
use weir_store::Settings;

use super::*;

const ZONES: usize = 5;
/// As often as a worker writes.
const EPOCH: Duration = Duration::from_secs(10);

#[test]
fn a_writer_stays_connected_only_to_the_stores_that_it_still_uses() {
    let counts = [10, 20, 40].map(connections_to_stores);
    assert_eq!(counts, [3; 3]);
}

/// Of a writer that has had many extents, and then keeps to one.
fn connections_to_stores(stores: usize) -> usize {
    simulate(0, async move |simulation| {
        let cluster = SimulatedCluster::start_with(&simulation, Settings::new(stores, ZONES)).await;
        let machine = simulation.machine("writer");
        let (store, process) = (client_on(&cluster, &machine).await, machine.process("client"));
        let to_voters = process.open_connections();
        let first = write_alone(&store, pattern(0, 100)).await;
        for tag in 1..60 {
            write_alone(&store, pattern(tag, 100)).await;
        }
        let appender = store.appender(AppenderOptions::default());
        appender.write(pattern(0, 100)).await;
        let made = machine.traffic().connections;
        for _ in 0..7 {
            simulation.sleep(EPOCH).await;
            appender.write(pattern(0, 100)).await;
        }
        assert_eq!(machine.traffic().connections, made, "a connection that was in use was closed");
        let open = process.open_connections() - to_voters;
        assert_eq!(store.read(first.span).await, Ok(pattern(0, 100)));
        open
    })
    .value
}

#[test]
fn a_connection_from_before_a_power_cut_costs_no_replica() {
    weir_simulator::check_seeds(0..10, async |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 3).await;
        let store = client_on(&cluster, &simulation.machine("writer")).await;
        for machine in &cluster.machines {
            let _before = write_alone(&store, pattern(0, 100)).await;
            machine.cut_power();
            simulation.sleep(SECOND / 10).await;
            machine.start();
            simulation.sleep(10 * SECOND).await;
            let after = write_alone(&store, pattern(1, simulation.pick(&[100, 5 << 20]))).await;
            assert_copies_alike(&simulation, &cluster, &after).await;
        }
    });
}
