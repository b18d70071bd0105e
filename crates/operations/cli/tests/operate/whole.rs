//! An operator takes the next zone's disks away once the status says "whole", so it must never say that too soon.

use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Role};

use crate::command::WEIR;

const PATIENCE: Duration = Duration::from_secs(120);

#[test]
fn a_store_that_has_just_stopped_is_missed_before_the_voters_miss_it() {
    // With three stores, each has a copy of every file, and none can be made elsewhere.
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 3, ..Layout::default() }).unwrap();
    cluster.wait_until("a checkpoint", PATIENCE, |status| status.epoch > Some(0)).unwrap();
    for machine in ["m1", "m2", "m3"] {
        cluster.wait_until_whole(PATIENCE).unwrap();
        // Its supervisor would start it again.
        let [supervisor, store] = [Role::Machine, Role::Store].map(|role| cluster.process(machine, role).unwrap());
        supervisor.pause();
        store.kill();
        let status = cluster.status();
        supervisor.resume();
        assert!(!status.is_whole() && status.missing_copies != Some(0), "{status}");
    }
}
