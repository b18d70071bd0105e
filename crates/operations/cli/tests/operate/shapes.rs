//! A cluster survives what its size promises, and a shape that would not is refused.

use std::fs;
use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Role, Settings, Spread, Status};
use weir_runtime::real::injected::{self, Faults, Link};

use crate::command::{WEIR, fail, succeed};
use crate::operate::stale_files::await_commits;
use crate::operate::upgrade::{RECORDS, load, send, states, wait_until};

const PATIENCE: Duration = Duration::from_secs(120);

fn cluster(machines: u16, workers: u16, awaits_import: bool) -> LocalCluster {
    let interval = Duration::from_millis(500);
    let settings = Settings { interval, partitions: 3, awaits_import, ..Settings::default() };
    LocalCluster::temporary(WEIR, &Layout { machines, workers, settings, ..Layout::default() }).unwrap()
}

/// As docs/changing.md has it, under "Outgrowing the voters".
#[test]
fn a_single_voter_is_outgrown_by_moving_to_a_new_cluster() {
    let old = cluster(2, 2, false);
    load(old.dir(), RECORDS);
    fail(old.dir(), "add m3 --dir .", "Outgrowing the voters");
    fail(old.dir(), "drain m1 --dir .", "runs the only voter");
    assert!(succeed(old.dir(), "status --dir .").contains("not the loss of its only voter's disk"));
    succeed(old.dir(), "savepoint take --dir . last");
    succeed(old.dir(), "savepoint export --dir . last exported --complete");
    old.down().unwrap();

    let new = cluster(5, 2, true);
    succeed(new.dir(), &format!("import --dir . --new-input --savepoint {}", old.dir().join("exported").display()));
    await_commits(&new);
    new.wait_until_whole(PATIENCE).unwrap();
    new.wipe("m1").unwrap();
    new.up().unwrap();
    send(new.dir(), r#"printf '0\treadings\t17\t9000000\t{"meter":17,"at":20,"milli_wh":100}\n'"#);
    wait_until(|| states(new.dir(), "accumulate 5")[0]["entries"][0]["value"]["total"]["usage"]["readings"] == 5);
}

#[test]
fn a_savepoint_that_lacks_a_record_does_not_pass_for_complete() {
    let cluster = cluster(1, 1, false);
    succeed(cluster.dir(), "savepoint take --dir . early");
    succeed(cluster.dir(), "savepoint export --dir . early empty --complete");
    load(cluster.dir(), RECORDS);
    fail(cluster.dir(), "savepoint export --dir . early exported --complete", "let the job catch up");
    assert!(!cluster.dir().join("exported").exists());
}

#[test]
fn nor_does_it_start_a_cluster_that_will_never_get_that_record() {
    let (old, new) = (cluster(1, 1, false), cluster(1, 1, true));
    succeed(old.dir(), "savepoint take --dir . early");
    load(old.dir(), RECORDS);
    let said = succeed(old.dir(), "savepoint export --dir . early exported");
    let import = format!("import --dir . --new-input --savepoint {}", old.dir().join("exported").display());
    for advice in ["up to offset 0, and it ends at", "let the job catch up", "--allow-incomplete"] {
        fail(new.dir(), &import, advice);
    }
    assert!(said.contains("It is not complete"), "{said}");

    let (index, sound) = (old.dir().join("exported/savepoint.json"), old.dir().join("sound.json"));
    fs::copy(&index, &sound).unwrap();
    let mut edited: serde_json::Value = serde_json::from_slice(&fs::read(&index).unwrap()).unwrap();
    edited["origin"]["incomplete"] = serde_json::json!({});
    fs::write(&index, edited.to_string()).unwrap();
    fail(new.dir(), &import, "is damaged, or was edited");
    fs::copy(&sound, &index).unwrap();
    assert!(new.status().awaits_import);
    succeed(new.dir(), &format!("{import} --allow-incomplete"));
}

#[test]
fn a_cluster_of_one_zone_gets_no_second_by_default() {
    let (folder, layout) = (tempfile::tempdir().unwrap(), Layout { machines: 3, ..Layout::default() });
    let spread = Spread { zones: Some(1.try_into().unwrap()), ..Spread::default() };
    let cluster =
        LocalCluster::create_spread(WEIR, folder.path(), &layout, spread).unwrap().stopping_on_drop().unwrap();
    cluster.up().unwrap();
    fail(cluster.dir(), "add m4 --dir .", "say with --zone");
    let ports = serde_json::json!({"kafka": 1, "ledger": 2, "console": 3, "internal": 4});
    let machine =
        serde_json::json!({"name": "m5", "host": "127.0.0.1", "roles": ["store"], "workers": 0, "ports": ports});
    let client = weir_console::Client::new(cluster.config(), None).unwrap();
    let outcome = client.post::<_, serde_json::Value>("/api/changes", &serde_json::json!({"add": machine}));
    let refusal = format!("{:#}", outcome.expect_err("the API gave the machine a zone of its own"));
    assert!(refusal.contains("All machines are in the zone `z1`"), "{refusal}");
    succeed(cluster.dir(), "add m4 --dir . --zone z1 --timeout 120s");
}

#[test]
fn a_shape_that_breaks_its_promise_is_not_founded() {
    let folder = tempfile::tempdir().unwrap();
    let hosts = "--hosts 127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5";
    fail(&folder, &format!("configure {hosts} --brokers 1"), "the role `log` would not outlast");
    fail(&folder, "up --dir data --machines 6 --no-workers-on-voters", "the role `worker` would not outlast");
    succeed(&folder, &format!("configure {hosts}"));
    let right = fs::read_to_string(folder.path().join("cluster.toml")).unwrap();
    for (wrong, message) in [
        (right.replacen("\"meta\", ", "", 4), "needs 5 voters, not 1"),
        (right.replace("name = \"m2\"", "name = \"m2\"\nzone = \"m1\""), "zone m1 has several voters"),
    ] {
        fs::write(folder.path().join("cluster.toml"), wrong).unwrap();
        fail(&folder, "format --config cluster.toml --name m5 --dir m5", message);
        assert!(!folder.path().join("m5").exists());
    }
}

#[test]
fn the_only_worker_is_replaced_when_its_machine_dies() {
    let cluster = cluster(5, 1, false);
    let runs_on = |machine: &str| {
        let is_there = |status: &Status| {
            let names = status.job.iter().flat_map(|job| &job.workers).map(|worker| worker.name.as_str());
            names.eq([format!("worker 0 of {machine}")])
        };
        cluster.wait_until(&format!("running on {machine}"), PATIENCE, is_there).unwrap();
        await_commits(&cluster);
    };
    runs_on("m1");
    cluster.kill("m1").unwrap();
    runs_on("m2");
    cluster.up().unwrap();
    runs_on("m1");
}

#[test]
fn changes_wait_neither_for_an_import_nor_for_machines_that_are_down() {
    let cluster = cluster(5, 5, true);
    let change = |command: &str| succeed(cluster.dir(), &format!("{command} --dir . --timeout 120s"));
    assert!(change("rescale --workers 6").contains("waits for `weir import`"));
    change("add m6 --zone rack --workers 1");
    change("add m7 --zone rack --workers 1");
    succeed(cluster.dir(), "set awaits_import false --dir .");
    await_commits(&cluster);

    ["m6", "m7"].into_iter().for_each(|machine| cluster.kill(machine).unwrap());
    change("drain m6");
    assert!(change("rescale --workers 6").contains("machines that are down: m7"));
}

#[test]
fn a_rescale_does_not_wait_for_a_suspect() {
    let settings = Settings { interval: Duration::from_millis(500), partitions: 3, ..Settings::default() };
    let cluster = LocalCluster::create_temporary(WEIR, &Layout { settings, ..Layout::default() }).unwrap();
    let faults = cluster.dir().join("faults");
    let environment = [(injected::VARIABLE, faults.to_str().unwrap())];
    cluster.machines().for_each(|machine| cluster.start_with(machine, &environment).unwrap());
    cluster.up().unwrap();
    await_commits(&cluster);

    let ill = cluster.config().machine("m5").unwrap();
    let ports = ill.ports.internal..ill.address(Role::Worker).port + 2;
    let slow = Link { ports, delay: Duration::from_millis(400), ..Link::default() };
    Faults { links: vec![slow], ..Faults::default() }.save(&faults).unwrap();
    cluster.wait_until("without m5", PATIENCE, |status| status.suspects.contains_key("m5")).unwrap();
    succeed(cluster.dir(), "rescale --workers 6 --dir . --timeout 120s");
    wait_until(|| succeed(cluster.dir(), "plan --dir .").contains("machines that are suspects"));
}
