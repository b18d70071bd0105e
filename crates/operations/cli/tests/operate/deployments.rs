//! A restored cluster has its original's id, and may get hosts or folders that the other still knows.

use std::fs;
use std::process::{Command, Stdio};

use weir_cluster::{Config, LocalCluster, Machine};
use weir_kafka::Client;
use weir_runtime::real;

use super::incarnations::{Background, Site, until};
use super::votes::three_machines;
use crate::command::{WEIR, fail};

impl Site {
    /// Describes a cluster for the backup in `cluster.toml`, on the ports of `hosts`.
    fn configure_on(&self, hosts: &[Machine], original: &Config) -> Config {
        let names = Vec::from_iter((1..=hosts.len()).map(|number| format!("127.0.0.{number}")));
        self.weir(&format!("configure --config draft.toml --from backup --hosts {}", names.join(",")));
        let mut config = Config::load(&self.path("draft.toml")).unwrap();
        for (machine, host) in config.machines.iter_mut().zip(hosts) {
            (machine.host, machine.ports) = (host.host.clone(), host.ports);
        }
        config.security = original.security.clone();
        config.save(&self.path("cluster.toml")).unwrap();
        config
    }

    fn restore_machine(&self, name: &str, dir: &str, options: &str) -> Background {
        self.weir(format!("restore --config cluster.toml --from backup --name {name} --dir {dir} {options}").trim());
        self.machine(name, dir)
    }

    /// Waits until the cluster of `cluster.toml` has committed some more epochs, and gives the newest.
    fn await_epochs(&self) -> u64 {
        let seen = std::cell::RefCell::new(std::collections::BTreeSet::new());
        until("new epochs", || {
            let output = self.command("status --config cluster.toml --json").stdout(Stdio::piped()).output().unwrap();
            let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            seen.borrow_mut().extend(status["epoch"].as_u64());
            seen.borrow().len() > 3
        });
        seen.take().pop_last().unwrap()
    }

    fn await_log(&self, path: &str, words: &str) {
        until(words, || fs::read_to_string(self.path(path)).is_ok_and(|log| log.contains(words)));
    }
}

/// The original is `a`. A rehearsal of one machine runs where its m1 did, and is described in `cluster.toml`.
fn rehearsal_on_a_retired_host(options: &str) -> (Site, LocalCluster, Background) {
    let (site, cluster) = three_machines(options);
    let original = Config::load(&site.path("a/cluster.toml")).unwrap();
    site.add_and_drain("m4", "m1");
    site.remove("m1");
    until("m1 to stop", || cluster.processes().iter().all(|process| process.machine != "m1"));
    site.weir("backup --dir a --to backup");
    site.configure_on(&original.machines[..1], &original);
    let rehearsal = site.restore_machine("m1", "rehearsal", "");
    site.await_epochs();
    (site, cluster, rehearsal)
}

#[test]
fn a_rehearsal_on_a_retired_host_misleads_no_machine_of_the_original() {
    let (site, cluster, _rehearsal) = rehearsal_on_a_retired_host("");
    site.await_voters();
    cluster.wipe("m2").unwrap();
    let _m2 = Background(site.command("machine --config a/cluster.toml --name m2 --dir empty").spawn().unwrap());
    site.await_log("empty/plan", "\"machine\": \"m4\"");
    site.await_voters();
    site.bill("a");
    site.await_epochs();
}

#[test]
fn the_originals_job_does_not_read_the_log_of_a_rehearsal_on_a_retired_host() {
    let (site, cluster, _rehearsal) = rehearsal_on_a_retired_host("");
    let rehearsal = Config::load(&site.path("cluster.toml")).unwrap();
    let is_believed_by = |reader: &Config, seconds| {
        real::run(".".as_ref(), async |host| {
            let client = Client::new(&host, rehearsal.addresses(weir_cluster::Role::Log));
            let client = client.only_of_cluster(&reader.id.log_id()).signing_for(reader.realm());
            client.at_most(std::time::Duration::from_secs(seconds), client.metadata(&[])).await.is_ok()
        })
    };
    assert!(is_believed_by(&rehearsal, 60) && !is_believed_by(cluster.config(), 3));
}

#[test]
fn a_final_backup_is_no_longer_final_after_a_restore_at_the_originals_addresses() {
    let site = Site::new();
    site.weir("up --dir a --machines 1 --workers 1 --partitions 1 --interval 300ms");
    let pilot = Config::load(&site.path("a/cluster.toml")).unwrap();
    site.weir("backup --dir a --to backup");
    site.weir("down --dir a");
    site.configure_on(&pilot.machines, &pilot);
    let original = site.restore_machine("m1", "original", "");
    site.await_epochs();
    site.weir("backup --config cluster.toml --to older");
    site.weir("backup --config cluster.toml --to final --final");
    drop(original);

    let restore = |from| site.weir(&format!("restore --config cluster.toml --from {from} --name m1 --dir of-{from}"));
    for said in ["older", "final"].map(restore) {
        assert!(said.contains("offsets and epochs jump"), "{said}");
    }
}

/// Its certificates are the original's too, so only the description tells the two apart.
#[test]
fn no_command_or_folder_of_the_original_passes_for_one_of_a_rehearsal_on_its_hosts() {
    let (site, _cluster) = three_machines("--secure");
    let original = Config::load(&site.path("a/cluster.toml")).unwrap();
    original.save(&site.path("original.toml")).unwrap();
    site.weir("backup --dir a --to backup");
    site.weir("down --dir a");
    site.configure_on(&original.machines, &original);
    let rehearsal = ["m1", "m2", "m3"].map(|name| site.restore_machine(name, &format!("rehearsal-{name}"), ""));
    site.await_epochs();

    fail(&site.0, "backup --config original.toml --to final --final", "cannot reach the cluster");
    fail(&site.0, "set interval 3s --config original.toml", "another `deployment`");
    let status = Command::new(WEIR).current_dir(&site.0).args(["status", "--config", "original.toml"]).output();
    assert!(String::from_utf8(status.unwrap().stdout).unwrap().contains("`deployment`"));
    site.await_epochs();
    drop(rehearsal);
    fail(&site.0, "machine --config original.toml --name m1 --dir rehearsal-m1", "belongs to the deployment");
}

#[test]
fn a_machine_that_is_left_from_the_rehearsal_of_a_move_is_turned_away() {
    [false, true].into_iter().for_each(|is_early| move_beside_last_of(4, is_early));
}

#[test]
fn a_voter_that_is_left_from_the_rehearsal_of_a_move_is_turned_away() {
    move_beside_last_of(5, true);
}

/// The last machine keeps its folder of the rehearsal. If it `is_early`, it starts before the others.
fn move_beside_last_of(machines: usize, is_early: bool) {
    let (site, names) = (Site::new(), Vec::from_iter((1..=machines).map(|number| format!("m{number}"))));
    site.weir(&format!("up --dir a --machines {machines} --workers 2 --partitions 1 --interval 300ms"));
    let original = Config::load(&site.path("a/cluster.toml")).unwrap();
    site.weir("backup --dir a --to backup --final");
    site.weir("down --dir a");
    site.configure_on(&original.machines, &original);
    let rehearsal = Vec::from_iter(names.iter().map(|it| site.restore_machine(it, &format!("old-{it}"), "--jump")));
    site.await_whole();
    site.await_epochs();
    drop(rehearsal);

    let (last, others) = names.split_last().unwrap();
    let start_last = || site.machine(last, &format!("old-{last}"));
    let early = is_early.then(start_last);
    let _moved = Vec::from_iter(others.iter().map(|it| site.restore_machine(it, &format!("new-{it}"), "")));
    site.await_epochs();
    let _left = early.unwrap_or_else(start_last);
    site.await_log(&format!("old-{last}/logs/store.log"), "The cluster goes on without it");
    assert!(site.await_epochs() < 1_000_000, "the rehearsal's history has won");
}
