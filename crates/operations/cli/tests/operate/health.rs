//! What `weir status` says of a cluster that goes on working, though not as it should.

use std::time::Duration;

use weir_cluster::{Layout, Level, LocalCluster, Role, Settings, Status};
use weir_runtime::real::injected::{self, Faults, Link};

use crate::command::WEIR;

const PATIENCE: Duration = Duration::from_secs(60);

#[test]
fn the_sentence_names_workers_that_are_left_out_and_the_machine_whose_disk_is_full() {
    let settings = Settings { interval: Duration::from_secs(2), partitions: 3, ..Settings::default() };
    let layout = Layout { machines: 3, workers: 3, settings, ..Layout::default() };
    let cluster = LocalCluster::create_temporary(WEIR, &layout).unwrap();
    let file = cluster.dir().join("faults");
    cluster.start_with("m1", &[(injected::VARIABLE, file.to_str().unwrap())]).unwrap();
    cluster.up().unwrap();
    let is_well = |status: &Status| status.health.level == Level::Well;
    cluster.wait_until("well", PATIENCE, is_well).unwrap();

    let port = cluster.config().machine("m3").unwrap().address(Role::Worker).port;
    let cut = Link { ports: port..port + 1, is_cut_outward: true, is_cut_inward: true, ..Link::default() };
    Faults { links: vec![cut], ..Faults::default() }.save(&file).unwrap();
    let is_named = |status: &Status| {
        let has_fewer = status.job.as_ref().is_some_and(|job| job.workers.len() == 2);
        assert!(!(has_fewer && is_well(status)), "{status}");
        status.health.sentence.contains("runs on 2 of its 3 workers")
    };
    cluster.wait_until("half connected", PATIENCE, is_named).unwrap();

    Faults { is_disk_full: true, ..Faults::default() }.save(&file).unwrap();
    cluster.wait_until("full", PATIENCE, |status| status.health.sentence.contains("the disk is full on m1")).unwrap();
}
