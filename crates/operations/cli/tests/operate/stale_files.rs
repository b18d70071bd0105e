//! A `cluster.toml` that is old, or has been edited, changes nothing, and is reported.

use std::fs;
use std::time::Duration;

use weir_cluster::{Config, Layout, LocalCluster, Role, Settings, Status};
use weir_kafka::{Client, Position, TopicPartition};
use weir_servers::postgres::Server;

use crate::command::{WEIR, succeed};

const PATIENCE: Duration = Duration::from_secs(60);

pub fn three_machines(connections: &str) -> LocalCluster {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, connections).unwrap();
    let connections = Config::load_connections(file.path()).unwrap();
    let settings = Settings { interval: Duration::from_millis(500), partitions: 3, ..Settings::default() };
    LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 3, connections, settings, is_secure: false }).unwrap()
}

pub fn postgres_section(server: &Server) -> String {
    format!("[postgres]\nhost = '127.0.0.1'\nport = {}\ndatabase = 'weir'\nuser = 'weir'\n", server.port)
}

pub fn await_commits(cluster: &LocalCluster) -> Status {
    let first = cluster.wait_until("committing", PATIENCE, |status| status.epoch.is_some()).unwrap().epoch.unwrap();
    cluster.wait_until("committing", PATIENCE, |status| status.epoch >= Some(first + 3)).unwrap()
}

/// The first offset that the log still has of the first partition of readings.
pub fn log_start(cluster: &LocalCluster) -> i64 {
    weir_runtime::real::run(cluster.dir(), async |host| {
        let partition = [TopicPartition::new("readings", 0)];
        Client::new(&host, cluster.kafka()).list_offsets(&partition, Position::Earliest).await.unwrap()[0]
    })
}

/// Gives the file `sections` in place of all its own but the machines', and starts `machine` again from it.
fn restart_from_edited_file(cluster: &LocalCluster, machine: &str, sections: &str) {
    let path = LocalCluster::config_path(cluster.dir());
    let mut file: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    file.retain(|name, _| ["format", "id", "machine"].contains(&name));
    fs::write(&path, format!("{file}{sections}")).unwrap();
    cluster.kill(machine).unwrap();
    cluster.start(machine).unwrap();
    let has_all_workers = |status: &Status| status.job.as_ref().is_some_and(|job| job.workers.len() == 3);
    await_commits(cluster);
    cluster.wait_until("on all workers", PATIENCE, |status| status.is_whole() && has_all_workers(status)).unwrap();
}

fn assert_reported(cluster: &LocalCluster, report: &str) {
    cluster.wait_until(report, PATIENCE, |status| status.problems.iter().any(|it| it.contains(report))).unwrap();
}

#[test]
fn a_file_that_names_another_log_leads_no_worker_there() {
    let (cluster, other) = (three_machines(""), three_machines(""));
    succeed(cluster.dir(), "load --dir . --meters 300 --seconds 30 --speed 30");
    succeed(other.dir(), "load --dir . --meters 900 --seconds 60 --speed 60");
    restart_from_edited_file(&cluster, "m3", &format!("[kafka]\nbrokers = ['{}']", other.kafka()[0]));
    await_commits(&cluster);
    assert!(succeed(cluster.dir(), "verify --dir . --from-start").starts_with("Every bill is right"));
    assert_reported(&cluster, "has `kafka.brokers` at");
}

#[test]
fn a_file_with_a_short_retention_deletes_nothing_and_a_broken_one_stops_no_process() {
    let cluster = three_machines("");
    succeed(cluster.dir(), "load --dir . --meters 300 --seconds 30 --speed 30");
    restart_from_edited_file(&cluster, "m3", "[settings]\nretention = '1s'\nkept_changes = '1s'");
    // The job tells the log how far it has got every five seconds.
    (0..8).for_each(|_| drop(await_commits(&cluster)));
    assert_eq!(log_start(&cluster), 0);
    assert!(succeed(cluster.dir(), "verify --dir . --from-start").starts_with("Every bill is right"));
    assert_reported(&cluster, "has `kept_changes` at 1s, and the cluster at 2h; it has `retention` at 1s");

    fs::write(LocalCluster::config_path(cluster.dir()), "id = ").unwrap();
    let children = cluster.processes().into_iter().filter(|it| it.machine == "m2" && it.role != Role::Machine);
    children.for_each(|process| process.kill());
    let is_alone = |status: &Status| status.is_whole() && status.problems.len() == 1;
    let status = cluster.wait_until("whole again", PATIENCE, is_alone).unwrap();
    assert!(status.problems[0].starts_with("The cluster.toml of m1, m2, m3 cannot be read"), "{status}");
}

#[test]
fn a_file_without_postgres_leads_no_worker_to_the_ledger() {
    let server = Server::start("max_prepared_transactions = 3");
    let cluster = three_machines(&postgres_section(&server));
    restart_from_edited_file(&cluster, "m3", "");
    let visible = await_commits(&cluster).epoch.unwrap();
    assert!(server.query("SELECT max(epoch) FROM epochs").parse::<u64>().unwrap() >= visible);
}

#[test]
fn a_machine_whose_file_lists_the_voters_in_another_order_founds_nothing() {
    let cluster =
        LocalCluster::create_temporary(WEIR, &Layout { machines: 5, workers: 1, ..Layout::default() }).unwrap();
    let (dir, path) = (cluster.dir(), LocalCluster::config_path(cluster.dir()));
    let founding = |machine: &str| dir.join(machine).join("founding");
    let right = fs::read_to_string(&path).unwrap();
    let mut reordered: toml::Table = right.parse().unwrap();
    reordered["machine"].as_array_mut().unwrap().swap(0, 1);
    fs::write(&path, reordered.to_string()).unwrap();
    fs::remove_dir_all(dir.join("m5")).unwrap();
    succeed(dir, "format --config cluster.toml --name m5 --dir m5");
    cluster.start("m5").unwrap();
    cluster.wait_until("m5 is up", PATIENCE, |status| status.processes.iter().any(|it| it.role == Role::Meta)).unwrap();

    // The others hold their proposals back, so that m5 has every chance to be first.
    fs::write(&path, right).unwrap();
    let proposal = fs::read(founding("m1")).unwrap();
    for machine in ["m1", "m2", "m3", "m4"] {
        fs::remove_file(founding(machine)).unwrap();
        cluster.start(machine).unwrap();
    }
    cluster.wait_until("a quorum", PATIENCE, |status| status.epoch.is_some()).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    cluster.kill("m1").unwrap();
    fs::write(founding("m1"), proposal).unwrap();
    cluster.start("m1").unwrap();
    cluster.wait_until("whole", PATIENCE, |status| status.is_whole() && status.epoch > Some(0)).unwrap();

    cluster.down().unwrap();
    cluster.up().unwrap();
    cluster.wait_until_whole(PATIENCE).unwrap();
}
