//! Real requests, recorded and then mangled. `WEIR_FUZZ_SEEDS` makes the search longer.
//!
//! What is read from disks is fuzzed by the storms of `seeds.rs`, which mangle files and record values the same way.

use std::ops::Range;
use std::time::Duration;

use weir_catalog::Catalog;
use weir_runtime::Address;
use weir_runtime::rpc::{Origin, origin};
use weir_simulation::{Cluster, Trial, mangle};
use weir_simulator::{Simulation, check_seeds};

use crate::recording::{apply, payload, record};

const SECOND: Duration = Duration::from_secs(1);

fn seeds() -> Range<u64> {
    0..std::env::var("WEIR_FUZZ_SEEDS").map_or(20, |count| count.parse().expect("WEIR_FUZZ_SEEDS must be a number"))
}

fn mangled(simulation: &Simulation, frame: &[u8]) -> Vec<u8> {
    let mut bytes = frame.to_vec();
    (0..simulation.pick(&[1, 1, 2, 5])).for_each(|_| mangle(simulation, &mut bytes));
    bytes
}

async fn send(simulation: &Simulation, address: &Address, frame: Vec<u8>) {
    let host = simulation.host();
    let mut connection = host.connect(address, usize::MAX).await.expect("a port has closed");
    connection.sender.send(vec![vec![frame.into()]]).await.expect("a new connection takes a frame");
    let _ = host.timeout(Duration::from_millis(5), connection.receiver.receive()).await;
}

fn starts(cluster: &Cluster) -> Vec<u64> {
    cluster.processes().map(|process| process.starts()).collect()
}

#[test]
fn garbage_on_any_port_harms_nobody() {
    check_seeds(seeds(), async |simulation| {
        let (trial, requests) = record(&simulation).await;
        let before = starts(&trial.cluster);
        let mut addresses: Vec<_> = requests.iter().map(|(address, _)| address.clone()).collect();
        addresses.sort();
        addresses.dedup();
        for _ in 0..1000 {
            let ((source, frame), address) = (simulation.pick(&requests), simulation.pick(&addresses));
            let garbage = mangled(&simulation, &frame);
            // Whoever knows the greeting is one of the cluster, and is believed. Any range of versions with ours will do.
            let (tag, realm) = (frame.first_chunk().copied().unwrap_or_default(), trial.cluster.tool().cluster.realm());
            let has_tag_and_realm = garbage.get(..12) == frame.get(..12);
            let is_greeted = has_tag_and_realm && origin(tag, realm, &mut &garbage[..]) == Origin::Ours;
            if source.port / 100 != address.port / 100 || !is_greeted && address.port != Cluster::KAFKA_PORT {
                send(&simulation, &address, garbage).await;
            }
        }
        assert_eq!(starts(&trial.cluster), before);
        trial.finish().await;
    });
}

/// Some mangled requests are still valid, and may do anything that a client may. None may stop a process.
fn no_request_stops_a_server_on(port: u16) {
    check_seeds(seeds(), async move |simulation| {
        let (Trial { cluster, input, .. }, mut requests) = record(&simulation).await;
        drop(input);
        for process in cluster.processes().filter(|process| !["meta", "store", "log"].contains(&process.name())) {
            process.stop();
        }
        requests.retain(|(address, _)| address.port == port);
        let before = starts(&cluster);
        for _ in 0..5000 {
            let (address, frame) = simulation.pick(&requests);
            send(&simulation, &address, mangled(&simulation, &frame)).await;
        }
        simulation.sleep(SECOND * 5).await;
        assert_eq!(starts(&cluster), before);
    });
}

#[test]
fn no_request_stops_a_broker() {
    no_request_stops_a_server_on(Cluster::KAFKA_PORT);
}

#[test]
fn no_request_stops_a_store() {
    no_request_stops_a_server_on(Cluster::STORE_PORT);
}

/// A command that panics would stop every voter, again after each restart.
#[test]
fn no_command_or_query_makes_the_catalog_panic() {
    check_seeds(seeds(), async |simulation| {
        let (_trial, mut requests) = record(&simulation).await;
        requests.retain(|(address, _)| address.port == Cluster::VOTER_PORT);
        for share in [0.003, 0.03, 0.3].repeat(10) {
            let mut catalog = Catalog::default();
            for (index, (_, frame)) in (1..).zip(&requests) {
                let bytes = payload(frame);
                let bytes = if simulation.chance(share) { mangled(&simulation, bytes) } else { bytes.to_vec() };
                apply(&mut catalog, index, &bytes);
            }
        }
    });
}
