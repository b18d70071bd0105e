//! The billing job from Apache Kafka to PostgreSQL, with snapshots on S3, judged by the auditor while its parts are killed.

use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use weir_cluster::{Config, Layout, LocalCluster, Role, Settings};
use weir_servers::kafka::Broker;
use weir_servers::postgres::Server;
use weir_servers::s3::S3Server;

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const PROJECT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
const LIMITS: &str = "--max-gap 60 --max-lag 90 --producer-config request.timeout.ms=3000";
const PATIENCE: Duration = Duration::from_secs(120);
const OUTAGE: Duration = Duration::from_secs(1);

#[test]
fn the_auditor_finds_every_promise_kept_while_everything_is_killed() {
    audit(5000, 30, Settings { interval: Duration::from_secs(1), partitions: 4, ..Settings::default() });
}

#[test]
#[ignore = "it takes minutes: docs/postgres.md has the command"]
fn at_full_size() {
    audit(100_000, 90, Settings { interval: Duration::from_secs(2), ..Settings::default() });
}

#[test]
fn up_names_the_setting_when_prepared_transactions_are_off() {
    let postgres = Server::start("");
    let layout = Layout { machines: 1, workers: 1, connections: parse(&section(&postgres)), ..Layout::default() };
    let error = format!("{:#}", LocalCluster::temporary(WEIR, &layout).err().unwrap());
    assert!(error.starts_with("the cluster is up, but") && error.contains("max_prepared_transactions is 0"), "{error}");
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Worker,
    Postgres,
    Coordinator,
    AllThree,
}

fn audit(meters: u32, seconds: u64, settings: Settings) {
    let (kafka, s3) = (Broker::start(), S3Server::start());
    let mut postgres =
        Server::start("max_prepared_transactions = 3\ndefault_transaction_isolation = 'repeatable read'");
    create_topics(&kafka, settings.partitions);
    let sections = format!("[kafka]\nbrokers = ['{}']\n{}{}", kafka.address, section(&postgres), s3.section());
    let layout = Layout { machines: 3, workers: 3, connections: parse(&sections), settings, ..Layout::default() };
    let cluster = LocalCluster::temporary(WEIR, &layout).unwrap();

    let mut command = Command::new(format!("{PROJECT}/checks/audit/audit"));
    command.args(["run", "--kafka", &kafka.address.to_string(), "--ledger", &format!("127.0.0.1:{}", postgres.port)]);
    command.args([
        "--workload",
        &format!("{PROJECT}/checks/workloads/run kelvane --meters {meters} --seconds {seconds} --seed 1"),
    ]);
    let mut auditor =
        Auditor(command.args(LIMITS.split(' ')).arg("--history").arg(cluster.dir().join("history")).spawn().unwrap());
    while postgres.query("SELECT EXISTS (SELECT FROM bills)") == "f" {
        assert!(auditor.0.try_wait().unwrap().is_none(), "the auditor ended before any bill was written");
        sleep(Duration::from_millis(200));
    }

    // They end before the load does, since the auditor's last reading of the whole ledger needs a server.
    let end = Instant::now() + Duration::from_secs(seconds - 10);
    let faults = [Fault::AllThree, Fault::Worker, Fault::Postgres, Fault::Coordinator];
    for (round, fault) in faults.into_iter().cycle().enumerate().take_while(|_| Instant::now() < end) {
        strike(&cluster, &mut postgres, fault, round);
    }
    assert!(auditor.0.wait().unwrap().success(), "the auditor objects: see its output");

    assert!(!s3.objects().is_empty());
    let visible = || postgres.query("SELECT max(epoch) FROM epochs").parse().ok();
    let (status, later) = (cluster.status(), visible());
    assert!(status.epoch > Some(0) && status.epoch <= later && status.ledger[0].port == postgres.port, "{status}");
    postgres.kill();
    let blames_postgres = |status: &weir_cluster::Status| status.problems.iter().any(|it| it.contains("PostgreSQL at"));
    cluster.wait_until("blaming PostgreSQL", PATIENCE, blames_postgres).unwrap();
}

/// Kills in the middle of a checkpoint, and waits until the job has committed twice more.
fn strike(cluster: &LocalCluster, postgres: &mut Server, fault: Fault, round: usize) {
    let status =
        cluster.wait_until("running", PATIENCE, |status| status.job.is_some() && status.problems.is_empty()).unwrap();
    let workers: Vec<_> = status.processes.iter().filter(|process| process.role == Role::Worker).collect();
    postgres.query(
        "SET statement_timeout = '2min';
         DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_prepared_xacts) LOOP PERFORM pg_sleep(0.001); END LOOP; END'",
    );
    if matches!(fault, Fault::Worker | Fault::AllThree) {
        workers[round % workers.len()].kill();
    }
    if matches!(fault, Fault::Coordinator | Fault::AllThree) {
        status.leader(Role::Coordinator).unwrap().kill();
    }
    if matches!(fault, Fault::Postgres | Fault::AllThree) {
        postgres.kill();
        sleep(OUTAGE);
        postgres.restart();
    }
    let head: u64 = postgres.query("SELECT max(epoch) FROM epochs").parse().unwrap();
    println!("killed: {fault:?}, at epoch {head}");
    cluster.wait_until("committing", PATIENCE, |status| status.epoch >= Some(head + 2)).unwrap();
}

pub fn section(postgres: &Server) -> String {
    format!("[postgres]\nhost = '127.0.0.1'\nport = {}\ndatabase = 'weir'\nuser = 'weir'\n", postgres.port)
}

pub fn parse(sections: &str) -> weir::Connections {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, sections).unwrap();
    Config::load_connections(file.path()).unwrap()
}

pub fn create_topics(kafka: &Broker, partitions: u32) {
    weir_runtime::real::run(".".as_ref(), async |host| {
        let client = weir_kafka::Client::new(&host, vec![kafka.address.clone()]);
        for topic in ["readings", "contracts", "prices"] {
            host.timeout(PATIENCE, client.create_topic(topic, partitions as i32)).await.unwrap().unwrap();
        }
    });
}

/// Ends with the test.
struct Auditor(Child);

impl Drop for Auditor {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
