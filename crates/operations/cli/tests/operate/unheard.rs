//! A status that cannot reach the voters does not say that nobody can.

use std::fs;
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Role};
use weir_runtime::real::injected::{self, Effect, Faults, Hindrance, Link};

use crate::command::{WEIR, succeed};
use crate::operate::http::one_machine;

#[test]
fn a_leader_that_only_this_computer_cannot_reach_is_no_outage() {
    // The leader is on another address for the machines than for this computer, which gets no answer on the one it knows.
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 0, ..Layout::default() }).unwrap();
    let nowhere = TcpListener::bind("127.0.0.1:0").unwrap();
    let leader = || {
        let status = cluster.wait_until_whole(Duration::from_secs(120)).unwrap();
        status.leader(Role::Meta).map(|process| process.machine.clone())
    };
    loop {
        let (Some(name), mut config) = (leader(), cluster.config().clone()) else { continue };
        let machine = config.machines.iter_mut().find(|machine| machine.name == name).unwrap();
        (machine.most_workers, machine.ports.internal) = (None, nowhere.local_addr().unwrap().port());
        let desk = tempfile::tempdir().unwrap();
        config.save(&desk.path().join("cluster.toml")).unwrap();
        let report = succeed(&desk, "status --config cluster.toml --json");
        let report: serde_json::Value = serde_json::from_str(&report).unwrap();
        // On a busy computer the lead may have moved, or another voter may have been slow to answer.
        if report["epoch"].is_null() && report["catching_up"] == 1 {
            let sentence = report["health"]["sentence"].as_str().unwrap();
            return assert!(sentence.starts_with("It is not known") && sentence.contains(&name), "{sentence}");
        }
    }
}

#[test]
fn a_majority_that_is_out_of_reach_is_an_outage_only_if_it_is_known_to_be_down() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 0, ..Layout::default() }).unwrap();
    let (desk, config) = (tempfile::tempdir().unwrap(), cluster.config());
    config.save(&desk.path().join("cluster.toml")).unwrap();
    let cut = |machine: &weir_cluster::Machine| {
        let ports = machine.ports.kafka..machine.address(Role::Worker).port;
        Link { ports, is_cut_outward: true, is_cut_inward: true, ..Link::default() }
    };
    let faults = desk.path().join("faults");
    Faults { links: config.machines[1..].iter().map(cut).collect(), ..Faults::default() }.save(&faults).unwrap();
    let says = |words: &str| {
        [("--dir", cluster.dir()), ("--config", &desk.path().join("cluster.toml"))].into_iter().all(|(how, path)| {
            let report = Command::new(WEIR).args(["status", how]).arg(path).env(injected::VARIABLE, &faults).output();
            String::from_utf8(report.unwrap().stdout).unwrap().contains(words)
        })
    };
    assert!(says("It is not known whether the cluster serves") && !says("othing can be written"));
    ["m2", "m3"].into_iter().for_each(|machine| cluster.kill(machine).unwrap());
    assert!(says("Nothing can be written or read"));
}

#[test]
fn machines_are_not_called_down_because_the_credentials_are_wrong() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(true)).unwrap();
    let other = LocalCluster::create_temporary(WEIR, &one_machine(true)).unwrap();
    fs::copy(LocalCluster::config_path(cluster.dir()), other.dir().join("foreign.toml")).unwrap();
    // A busy machine may miss the time that a status gives it.
    let says = |cause| {
        let is_said = |report: String| report.contains("It is not known whether") && report.contains(cause);
        (0..30).any(|_| is_said(succeed(other.dir(), "status --config foreign.toml")))
    };
    assert!(says("m1 runs, but its credentials and those here do not fit"));
    fs::remove_dir_all(other.dir().join("credentials")).unwrap();
    assert!(says("the cluster is secured, but there is no"));
}

#[test]
fn a_leader_of_which_this_computer_gets_only_short_answers_is_no_outage() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 1, workers: 0, ..Layout::default() }).unwrap();
    let (port, faults) = (cluster.config().machines[0].address(Role::Meta).port, cluster.dir().join("faults"));
    // At some of these rates, the voter's word that it leads comes in time, and the catalog does not.
    for bytes_per_second in [200, 300, 450, 700] {
        let effect = Effect::Cap { bytes_per_second, queue: cluster.dir().join(format!("queue-{bytes_per_second}")) };
        let inward = vec![Hindrance { effect, flapping: Default::default() }];
        let links = vec![Link { ports: port..port + 1, inward, ..Link::default() }];
        Faults { links, ..Faults::default() }.save(&faults).unwrap();
        let report =
            Command::new(WEIR).args(["status", "--dir"]).arg(cluster.dir()).env(injected::VARIABLE, &faults).output();
        let report = String::from_utf8(report.unwrap().stdout).unwrap();
        assert!(
            report.contains("MACHINE") && !report.contains("othing can be written"),
            "{bytes_per_second}: {report}"
        );
    }
}
