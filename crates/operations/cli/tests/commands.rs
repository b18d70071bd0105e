//! `weir up`, `status`, `down`, `format` and `machine`, on real processes.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;
use weir_cluster::{Layout, LocalCluster, Process, Role, UsageMeter};

use crate::command::{WEIR, fail, succeed};

const PATIENCE: Duration = Duration::from_secs(60);

fn without_job(machines: u16) -> Layout {
    Layout { machines, workers: 0, ..Layout::default() }
}

fn eventually(goal: &str, condition: impl Fn() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < PATIENCE, "never: {goal}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn readings_in_log(cluster: &LocalCluster) -> usize {
    let broker = cluster.kafka()[0].to_string();
    let kcat = Command::new("kcat").args(["-b", &broker, "-C", "-e", "-q", "-t", "readings", "-f", "."]).output();
    kcat.expect("scripts/test installs kcat").stdout.len()
}

#[test]
fn commands_end_quietly_when_their_reader_has_left() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::create(WEIR, &folder.path().join("data"), &without_job(1)).unwrap();
    let _cluster = cluster.stopping_on_drop().unwrap();
    for arguments in ["up --dir data", "status --dir data", "down --dir data", "meters --meters 10"] {
        let (_, unread) = std::io::pipe().unwrap();
        let output =
            Command::new(WEIR).current_dir(&folder).args(arguments.split(' ')).stdout(unread).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && complaint.is_empty(), "weir {arguments}: {}, {complaint}", output.status);
    }
}

#[test]
fn a_cluster_comes_back_on_its_ports_with_its_data_even_if_a_machine_was_wiped() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let status = || serde_json::from_str::<Value>(&succeed(dir, "status --dir data --json")).unwrap();
    fail(dir, "status --dir data", "there is no cluster in data");
    succeed(dir, "up --dir data --workers 0 --partitions 3");
    let cluster = LocalCluster::open(WEIR, &dir.join("data")).unwrap().stopping_on_drop().unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();

    let before = status();
    assert_eq!((before["missing_copies"].as_u64(), before["catching_up"].as_u64()), (Some(0), Some(0)));
    assert_eq!(before["kafka"].as_str().unwrap().split(',').count(), 5);
    assert_eq!(before["ledger"].as_array().unwrap().len(), 5);
    let processes = before["processes"].as_array().unwrap();
    let distinct = |field: &str| processes.iter().map(|it| it[field].to_string()).collect::<BTreeSet<_>>().len();
    assert_eq!(["machine", "role", "pid", "dir"].map(distinct), [5, 5, 25, 25]);
    let leaders = |role: &str| processes.iter().filter(|it| it["leader"] == true && it["role"] == role).count();
    assert_eq!(["machine", "meta", "store", "log", "ledger"].map(leaders), [0, 1, 0, 2, 0]);

    succeed(dir, "load --dir data --meters 500 --seconds 20 --speed 0");
    let readings = readings_in_log(&cluster);
    assert!(readings > 900);
    fail(dir, "up --dir data --partitions 4", "was made with other options");

    let running = cluster.processes();
    succeed(dir, "down --dir data");
    assert!(!running.iter().any(Process::is_running));
    assert!(status()["missing_copies"].is_null());
    assert!(succeed(dir, "status --dir data").contains("There is no quorum"));

    std::fs::remove_dir_all(dir.join("data/m2")).unwrap();
    succeed(dir, "up --dir data");
    cluster.wait_until_whole(PATIENCE).unwrap();
    assert_eq!((&status()["kafka"], &status()["ledger"]), (&before["kafka"], &before["ledger"]));
    assert_eq!(readings_in_log(&cluster), readings);
}

#[test]
fn a_process_is_restarted_when_it_dies_and_dies_with_its_machine() {
    let cluster = LocalCluster::temporary(WEIR, &without_job(1)).unwrap();
    succeed(cluster.dir(), "load --dir . --meters 20000 --seconds 100 --speed 0");
    let mut meter = UsageMeter::default();
    let used = meter.sample(&cluster)[&Role::Log];

    let broker = cluster.process("m1", Role::Log).unwrap();
    broker.kill();
    eventually("a new broker", || cluster.process("m1", Role::Log).is_ok_and(|new| new.pid != broker.pid));
    cluster.wait_until_whole(PATIENCE).unwrap();
    assert!(used.cpu_seconds > 0.0 && meter.sample(&cluster)[&Role::Log].cpu_seconds >= used.cpu_seconds);

    let family = cluster.processes();
    cluster.process("m1", Role::Store).unwrap().pause();
    cluster.process("m1", Role::Machine).unwrap().kill();
    eventually("the end of all", || !family.iter().any(Process::is_running));
}

#[test]
fn a_folder_serves_one_machine_of_one_cluster() {
    let cluster = LocalCluster::temporary(WEIR, &without_job(3)).unwrap();
    let dir = cluster.dir();
    fail(dir, "machine --config cluster.toml --name m1 --dir m1", "is in use by a running machine");
    fail(dir, "machine --config cluster.toml --name m1 --dir elsewhere", "cannot listen on");
    fail(dir, "machine --config cluster.toml --name m9 --dir m9", "choose one of m1, m2, m3");

    cluster.down().unwrap();
    fail(dir, "machine --config cluster.toml --name m2 --dir m1", "belongs to machine m1");
    fail(dir, "format --config cluster.toml --name m1 --dir m1", "cannot format");
    succeed(dir, "configure --config other.toml --hosts 127.0.0.1");
    fail(dir, "machine --config other.toml --name m1 --dir m1", "belongs to machine m1 of cluster");
}

#[test]
fn a_machine_starts_though_a_power_cut_left_zeros_in_place_of_its_mark() {
    let cluster = LocalCluster::temporary(WEIR, &without_job(1)).unwrap();
    cluster.down().unwrap();
    let mark = cluster.dir().join("m1/owner");
    let written = std::fs::read(&mark).unwrap();
    std::fs::write(&mark, vec![0; written.len()]).unwrap();
    succeed(cluster.dir(), "up --dir .");
    assert_eq!(std::fs::read(&mark).unwrap(), written);
}

#[test]
fn wiped_voters_never_found_a_new_cluster() {
    let cluster = LocalCluster::temporary(WEIR, &without_job(3)).unwrap();
    cluster.machines().for_each(|machine| cluster.wipe(machine).unwrap());
    cluster.machines().for_each(|machine| cluster.start(machine).unwrap());
    let all_answer = |status: &weir_cluster::Status| status.to_string().contains("3 answer and 0 may vote");
    cluster.wait_until("answering", PATIENCE, all_answer).unwrap();
    assert!(cluster.wait_until("serving", Duration::from_secs(5), |status| status.epoch.is_some()).is_err());
}

#[test]
fn status_says_why_a_cluster_whose_voters_all_went_back_has_stopped() {
    let cluster = LocalCluster::temporary(WEIR, &without_job(3)).unwrap();
    let on_each_machine = |script: &str| {
        cluster.down().unwrap();
        for machine in cluster.machines() {
            let shell = Command::new("sh").args(["-c", script]).current_dir(cluster.dir().join(machine)).status();
            assert!(shell.unwrap().success());
        }
        cluster.machines().for_each(|machine| cluster.start(machine).unwrap());
    };
    on_each_machine("cp -r meta old");
    cluster.wait_until_whole(PATIENCE).unwrap();
    succeed(cluster.dir(), "load --dir . --meters 500 --seconds 20 --speed 0");
    on_each_machine("rm -r meta && mv old meta");
    let explains = |status: &weir_cluster::Status| status.to_string().contains("metadata has gone backwards");
    cluster.wait_until("stopped for good", PATIENCE, explains).unwrap();
}

#[test]
fn status_tells_of_a_paused_machine_and_an_old_folder_catches_up() {
    let cluster = LocalCluster::temporary(WEIR, &without_job(5)).unwrap();
    let backup = cluster.back_up("m1").unwrap();
    succeed(cluster.dir(), "load --dir . --meters 500 --seconds 20 --speed 0");
    let readings = readings_in_log(&cluster);

    cluster.pause("m1").unwrap();
    let status = cluster.status();
    assert!(!status.is_whole() && status.problems.contains(&"Machine m1 is paused.".to_owned()), "{status}");
    assert!(succeed(cluster.dir(), "status --config cluster.toml").contains("m2/store"));

    cluster.restore(&backup).unwrap();
    cluster.up().unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
    assert_eq!(readings_in_log(&cluster), readings);
}

#[test]
fn the_console_shrugs_off_garbage() {
    let cluster = LocalCluster::temporary(WEIR, &without_job(1)).unwrap();
    let ask = |request: &[u8]| {
        let mut stream = TcpStream::connect(cluster.status().console.trim_start_matches("http://")).unwrap();
        let mut response = String::new();
        // A connection that is closed on garbage may be reset.
        let _ = stream.write_all(request).and_then(|()| stream.read_to_string(&mut response));
        response
    };
    let get = |path| ask(format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").as_bytes());
    let to_garbage = ask(&[0xff; 100_000]);
    assert!(to_garbage.is_empty() || to_garbage.starts_with("HTTP/1.1 400"), "{to_garbage}");
    assert!(get("/nothing").starts_with("HTTP/1.1 404"));
    assert!(get("/status.json").contains(r#""missing_copies":0,"catching_up":0,"#));
}

#[test]
fn clusters_keep_their_ports_while_they_are_down() {
    let clusters: Vec<_> = (0..40).map(|_| LocalCluster::create_temporary(WEIR, &without_job(1)).unwrap()).collect();
    let ports: BTreeSet<_> = clusters.iter().map(|cluster| cluster.kafka()[0].port).collect();
    let outgoing = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap();
    let outgoing: Vec<u16> = outgoing.split_whitespace().map(|port| port.parse().unwrap()).collect();
    assert!(ports.len() == clusters.len() && ports.range(outgoing[0]..=outgoing[1]).next().is_none());
}
