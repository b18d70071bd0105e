//! The log as real processes, with real clients.

mod faults;
mod outside_clients;

use weir_cluster::{Layout, LocalCluster};

/// Five machines without a job, and so with nothing but the tests writing or holding anything.
fn start_cluster() -> LocalCluster {
    LocalCluster::temporary(env!("CARGO_BIN_EXE_weir"), &Layout { machines: 5, workers: 0, ..Layout::default() })
        .unwrap()
}
