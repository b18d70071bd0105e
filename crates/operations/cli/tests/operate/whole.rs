//! An operator takes the next zone's disks away once the status says "whole", so it must never say that too soon.

use std::fs;
use std::io::ErrorKind;
use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Role, Status};

use crate::command::{WEIR, fail, succeed};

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

#[test]
fn a_cluster_is_not_called_whole_before_each_machine_has_started() {
    let cluster =
        LocalCluster::create_temporary(WEIR, &Layout { machines: 6, workers: 1, ..Layout::default() }).unwrap();
    ["m1", "m2", "m3", "m4", "m5"].into_iter().for_each(|machine| cluster.start(machine).unwrap());
    let has_copies_and_votes = |status: &Status| status.missing_copies == Some(0) && status.catching_up == 0;
    let status = cluster.wait_until("all copies and votes", PATIENCE, has_copies_and_votes).unwrap();
    assert!(!status.is_whole() && status.to_string().contains("The cluster is not whole"), "{status}");
    let lacks_only_m6 = |status: &Status| status.to_string().contains("not whole: m6 never started.");
    assert!(!cluster.wait_until("the others", PATIENCE, lacks_only_m6).unwrap().is_whole());
    cluster.start("m6").unwrap();
    assert!(cluster.wait_until_whole(PATIENCE).unwrap().to_string().contains("The cluster is whole."));
}

#[test]
fn a_machine_that_has_just_been_brought_back_is_not_called_silent() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 1, ..Layout::default() }).unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
    cluster.processes().iter().filter(|process| process.machine == "m3").for_each(|process| process.kill());
    let verdict =
        cluster.wait_until("a verdict", PATIENCE, |it| it.suspects.contains_key("m3")).unwrap().suspects["m3"];
    let problems = cluster.up().unwrap().problems;
    assert!(!problems.iter().any(|it| it.starts_with(&format!("Machine m3 {verdict}"))), "{problems:?}");
}

/// Writes need three zones, so the next loss would stop them.
#[test]
fn four_zones_are_not_whole_with_one_down_though_no_copy_or_vote_is_missing() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 4, ..Layout::default() }).unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
    cluster.kill("m4").unwrap();
    let is_repaired =
        |it: &Status| it.suspects.contains_key("m4") && it.missing_copies == Some(0) && it.catching_up == 0;
    let status = cluster.wait_until("repaired", PATIENCE, is_repaired).unwrap();
    assert!(!status.is_whole(), "{status}");
    cluster.start("m4").unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
}

#[test]
fn a_disk_that_refuses_writes_is_named_and_leaves_the_cluster_not_whole() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 4, ..Layout::default() }).unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
    // Only root can make a file system fail. With a folder in its file's place, the machine's trial write fails as well.
    let trial = cluster.process("m4", Role::Machine).unwrap().dir.join("disk-trial");
    while fs::create_dir(&trial).is_err_and(|error| error.kind() == ErrorKind::AlreadyExists) {
        _ = fs::remove_file(&trial);
    }
    let is_told = |status: &Status| status.health.sentence.contains("the disk of m4 fails") && !status.is_whole();
    cluster.wait_until("told of the disk", PATIENCE, is_told).unwrap();
    fs::remove_dir(&trial).unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
}

#[test]
fn a_store_that_cannot_be_reached_is_named_and_does_not_count_though_it_has_no_copies() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 4, workers: 0, ..Layout::default() }).unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
    // Only root can put up a firewall. This report looks for the store on a port of m4 that nothing listens on.
    let mut config = cluster.config().clone();
    config.machines[3].ports.internal += 32;
    let status = cluster.wait_until("a report", PATIENCE, |_| {
        let status = Status::of(&config);
        assert!(!status.is_whole(), "{status}");
        status.problems.iter().any(|it| it == "On m4, store does not answer.")
    });
    status.unwrap();
}

/// Starts a cluster in `folder` with these `options` of `weir up`, and stops it at the end.
fn shaped(folder: &tempfile::TempDir, options: &str) -> LocalCluster {
    succeed(folder, &format!("up --dir data --partitions 1 {options}"));
    let cluster = LocalCluster::open(WEIR, &folder.path().join("data")).unwrap().stopping_on_drop().unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
    cluster
}

#[test]
fn a_cluster_is_not_whole_with_workers_in_only_one_zone() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = shaped(&folder, "--machines 7 --workers 2 --no-workers-on-voters");
    cluster.kill("m7").unwrap();
    let is_repaired =
        |it: &Status| it.suspects.contains_key("m7") && it.missing_copies == Some(0) && it.catching_up == 0;
    let status = cluster.wait_until("repaired", PATIENCE, is_repaired).unwrap();
    assert!(!status.is_whole(), "{status}");
    cluster.start("m7").unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
}

#[test]
fn an_added_machine_without_a_store_replaces_a_broker_once_it_has_started() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = shaped(&folder, "--machines 5 --workers 2 --brokers 2");
    fail(&folder, "drain m1 --dir data", "the role `log` would not outlast");
    succeed(&folder, "add m6 --dir data --zone m1 --roles log");
    cluster.wait_until_whole(PATIENCE).unwrap();
    succeed(&folder, "drain m1 --dir data");
    fail(&folder, "drain m6 --dir data", "the role `log` would not outlast");
}
