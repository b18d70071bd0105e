//! `weir measure`, on a cluster that it did not start.

use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::Value;
use weir_cluster::{Layout, LocalCluster, Role, Settings};

use crate::command::{WEIR, fail, succeed};

const PATIENCE: Duration = Duration::from_secs(120);

fn cluster(machines: u16) -> LocalCluster {
    let settings = Settings { interval: Duration::from_secs(1), partitions: 4, ..Settings::default() };
    LocalCluster::temporary(WEIR, &Layout { machines, workers: machines, settings, ..Layout::default() }).unwrap()
}

fn measure(cluster: &LocalCluster, options: &str) -> Value {
    serde_json::from_str(&succeed(cluster.dir(), &format!("measure --config cluster.toml {options}"))).unwrap()
}

fn figure(report: &Value, path: &str) -> f64 {
    report.pointer(path).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {path} in {report:#}"))
}

fn sleep_until(unix_seconds: u64) {
    thread::sleep(Duration::from_secs(unix_seconds).saturating_sub(UNIX_EPOCH.elapsed().unwrap()));
}

#[test]
fn two_parts_send_one_workload_through_the_loss_of_the_coordinator_with_its_disk() {
    let cluster = cluster(5);
    let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let options = format!("--meters 5000 --seconds 30 --warmup 0 --start-at {start}");
    let [first, second] = thread::scope(|scope| {
        let (cluster, options) = (&cluster, &options);
        let parts = [0, 1].map(|part| scope.spawn(move || measure(cluster, &format!("{options} --part {part}/2"))));
        sleep_until(start + 7);
        let status = cluster.wait_until("a coordinator", PATIENCE, |status| status.job.is_some()).unwrap();
        let victim = &status.leader(Role::Coordinator).unwrap().machine;
        cluster.wipe(victim).unwrap();
        sleep_until(start + 13);
        cluster.start(victim).unwrap();
        parts.map(|part| part.join().unwrap())
    });

    let sent = figure(&first, "/own_readings") + figure(&second, "/own_readings");
    assert!((14_000.0..16_000.0).contains(&sent), "{sent}");
    assert!(figure(&first, "/readings") <= sent && figure(&first, "/readings") > figure(&first, "/own_readings"));
    for path in ["/readings_per_cpu_second", "/checkpoints/count", "/roles/worker/memory_mib", "/recoveries/0/second"] {
        assert!(figure(&first, path) > 0.0, "{path} in {first:#}");
    }
    for purpose in ["producers", "log_writes", "fetches", "exchanges"] {
        let crossing = figure(&first, &format!("/sent_by_purpose/{purpose}/bytes_between_zones_per_reading"));
        assert!(0.0 < crossing && crossing < figure(&first, "/sent_bytes_per_reading"), "{purpose} in {first:#}");
    }
    assert!(figure(&first, "/dollars_per_billion_readings/total") > 0.0);
    let [one_replica, all] = ["/log/bytes", "/log/disk_bytes"].map(|path| figure(&first, path));
    assert!(figure(&first, "/readings") < one_replica && one_replica < all, "{first:#}");
    assert!(figure(&second, "/worst_lag_seconds") > 0.0 && second.get("roles").is_none());
    assert_eq!(figure(&first, "/series/0/machines"), 4.0);
    let last = first["series"].as_array().unwrap().last().unwrap();
    assert_eq!(figure(last, "/machines"), 5.0);
    for path in ["/stored_bytes", "/disk_bytes", "/sockets/worker", "/ledger_runs/bills", "/workers"] {
        assert!(figure(last, path) > 0.0, "{path} in {last:#}");
    }
    succeed(cluster.dir(), "verify --dir .");
}

#[test]
fn the_time_for_which_the_whole_cluster_is_dead_counts_as_lag() {
    let cluster = cluster(3);
    let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let report = thread::scope(|scope| {
        let run = scope.spawn(|| measure(&cluster, &format!("--meters 5000 --seconds 15 --start-at {start}")));
        sleep_until(start + 4);
        cluster.machines().for_each(|machine| cluster.kill(machine).unwrap());
        thread::sleep(Duration::from_secs(15));
        cluster.up().unwrap();
        run.join().unwrap()
    });
    for path in ["/worst_lag_seconds", "/acknowledgement_seconds/max", "/commit_gap_seconds/max"] {
        assert!(figure(&report, path) > 14.0, "{path} in {report:#}");
    }
}

// Expected to fail: it prices all that the brokers have written, and not what is kept.
#[test]
#[should_panic(expected = "the log is priced at")]
fn the_log_is_priced_as_it_is_kept() {
    let cluster = cluster(3);
    succeed(cluster.dir(), "load --dir . --meters 5000 --seconds 500 --speed 0");
    let kept = cluster.settle_log().unwrap();
    let bytes_per_reading = kept.disk_bytes as f64 / kept.recoded_offsets as f64;
    let report = measure(&cluster, "--meters 5000 --seconds 5 --warmup 0");
    // A GB costs 8 cents a month, and is kept for 35 days.
    let (due, said) = (bytes_per_reading * 0.08 * 35.0 / 30.0, figure(&report, "/dollars_per_billion_readings/disk"));
    assert!(said < 1.25 * due, "the log is priced at {said}, and not at {due}");
}

#[test]
fn barriers_are_measured_without_load() {
    let cluster = cluster(1);
    let report = measure(&cluster, "--no-load --seconds 10 --warmup 0");
    assert!(figure(&report, "/checkpoints/total_seconds/max") > 0.0);
    assert_eq!(figure(&report, "/readings"), 0.0);
    fail(cluster.dir(), "measure --dir . --part 1/2", "--start-at");
    fail(cluster.dir(), "measure --dir . --start-at 1000", "has passed");
}

#[test]
fn a_run_that_is_told_to_end_early_still_reports() {
    let cluster = cluster(1);
    let mut command = Command::new(WEIR);
    command.args("measure --workload town --meters 1000 --seconds 3600 --warmup 0 --dir".split(' ')).arg(cluster.dir());
    let mut run = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(run.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("s: epoch")));
    assert!(Command::new("sh").args(["-c", &format!("kill {}", run.id())]).status().unwrap().success());

    let Output { status, stdout, .. } = run.wait_with_output().unwrap();
    assert!(status.success(), "{status}: {:#?}", progress.collect::<Vec<_>>());
    let report: Value = serde_json::from_slice(&stdout).unwrap();
    assert!((10.0..3000.0).contains(&figure(&report, "/measured_seconds")), "{report:#}");
    assert!(figure(&report, "/readings") > 0.0 && figure(&report, "/worst_lag_seconds") > 0.0, "{report:#}");
    succeed(cluster.dir(), "verify --dir .");
}
