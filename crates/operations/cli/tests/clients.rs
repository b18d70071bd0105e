//! Other people's Kafka and PostgreSQL clients, at their default settings. The cases are in `checks/clients`.

use std::process::Command;
use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Settings};

use crate::command::WEIR;

#[test]
fn every_required_case_passes() {
    let settings = Settings { interval: Duration::from_secs(1), partitions: 3, ..Settings::default() };
    let cluster =
        LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 2, settings, ..Layout::default() }).unwrap();
    let brokers: Vec<_> = cluster.kafka().iter().map(ToString::to_string).collect();
    let mut run = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/clients/run"));
    let output = run.args([brokers.join(","), cluster.ledger()[0].to_string(), "--required".into()]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}
