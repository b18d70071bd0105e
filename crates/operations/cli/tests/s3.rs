//! The billing job on real processes, with its snapshots and its log on a real S3 server.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use weir::Connections;
use weir_catalog::Query;
use weir_catalog::extents::{Census, ExtentId, LastObject, ListLedgerObjects, Locate};
use weir_catalog::job::{Job, JobState};
use weir_catalog::log::{ConfigureTopic, FindRecords, Survey, Want};
use weir_cluster::{Config, Layout, LedgerFiles, LocalCluster, Role, Settings, Status};
use weir_kafka::{BatchReader, Client, Consumer, Producer, TopicPartition};
use weir_meta::{Meta, Voters};
use weir_servers::s3::S3Server;

use crate::command::{WEIR, fail, succeed};

const WORKLOAD: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/workloads/run backfill --meters 2000 --seconds 300 --seed 1");
const HISTORY: &str = "7,1796082300,20";
const TOPIC: &str = "numbers";
const PATIENCE: Duration = Duration::from_secs(90);

#[test]
fn every_bill_is_right_though_workers_the_coordinator_and_the_server_are_killed() {
    let mut server = S3Server::start();
    let cluster = cluster(&server.section(), true);
    cluster.up().unwrap();
    let dir = cluster.dir().display();
    let meters = Command::new(WEIR).args(["meters", "--workload", WORKLOAD]).output().unwrap();
    std::fs::write(cluster.dir().join("meters"), meters.stdout).unwrap();
    let import = format!("import --dir {dir} --history {HISTORY} --history-meters {dir}/meters");
    server.write_credentials("wrong");
    fail(".", &import, "The credentials are wrong");
    server.write_credentials(S3Server::SECRET);
    let mut doomed = Command::new(WEIR);
    doomed.args(import.split(' ')).env("WEIR_CRASH_AT", "import-before-publishing");
    assert!(!doomed.output().unwrap().status.success() && !server.objects().is_empty());
    succeed(".", &import);

    let load = format!("load --dir {dir} --speed 15 --workload");
    let mut load = Command::new(WEIR).args(load.split(' ')).arg(WORKLOAD).spawn().unwrap();
    await_commits(&cluster);
    cluster.process("m1", Role::Worker).unwrap().kill();
    await_commits(&cluster).leader(Role::Coordinator).unwrap().kill();
    await_commits(&cluster);
    server.kill();
    await_problem(&cluster, "s3://snapshots/some/job: Connection refused");
    server.restart();
    await_commits(&cluster);
    // So the recovery has to wait for the server, too.
    server.kill();
    cluster.process("m2", Role::Worker).unwrap().kill();
    await_problem(&cluster, "Connection refused");
    server.restart();
    await_commits(&cluster);
    assert!(load.wait().unwrap().success());
    await_sweep(&cluster, server.objects());

    cluster.down().unwrap();
    // These stay for a day, since the cluster could be starting from an image of its disks.
    let spared = server.objects();
    server.restart();
    cluster.up().unwrap();
    // Sent again, each reading is a duplicate only if the state has survived.
    let again = format!("load --dir {dir} --speed 150 --workload");
    assert!(Command::new(WEIR).args(again.split(' ')).arg(WORKLOAD).status().unwrap().success());
    let verdict = succeed(".", &format!("verify --dir {dir} --imported {HISTORY} --history-meters {dir}/meters"));
    assert!(verdict.starts_with("Every bill is right"), "{verdict}");

    // Small writes go to the stores, so only the imported history is sure to be in the bucket.
    assert!(job(&cluster).references().filter(|extent| extent.is_object()).count() > 1, "the bucket holds no state");
    await_sweep(&cluster, server.objects().into_iter().filter(|file| !spared.contains(file)).collect());
}

fn await_sweep(cluster: &LocalCluster, present: Vec<PathBuf>) {
    let is_swept = |_: &Status| {
        let needed: BTreeSet<_> = job(cluster).references().map(|object| format!("{:016x}", object.0)).collect();
        present.iter().all(|file| !file.exists() || needed.iter().any(|name| file.ends_with(name)))
    };
    cluster.wait_until("the bucket to hold nothing old but what is needed", PATIENCE, is_swept).unwrap();
}

#[test]
fn large_epochs_go_to_the_bucket_and_to_the_stores_while_its_server_is_dead() {
    let mut server = S3Server::start();
    let settings = Settings { interval: Duration::from_secs(2), ledger_files: LedgerFiles::All, ..Settings::default() };
    let layout =
        Layout { machines: 3, workers: 2, connections: connections(&server.section()), settings, ..Layout::default() };
    let cluster = LocalCluster::create_temporary(WEIR, &layout).unwrap();
    cluster.up().unwrap();
    let dir = cluster.dir().display();
    let load = format!("load --dir {dir} --meters 60000 --seconds 900 --speed 3");
    let mut load = Command::new(WEIR).args(load.split(' ')).spawn().unwrap();
    // Archives stay on the stores, so only a worker's epoch makes a large object that a checkpoint needs.
    let await_large_object = |server: &S3Server| {
        let named = ask(&cluster, LastObject);
        let has_one = |_: &Status| {
            let is_large = |file: &PathBuf| file.metadata().is_ok_and(|it| it.len() >= 125_000);
            let large = Vec::from_iter(server.objects().into_iter().filter(is_large));
            let is_listed = |name: String| large.iter().any(|file| file.ends_with(&name));
            job(&cluster).references().any(|object| object > named && is_listed(format!("{:016x}", object.0)))
        };
        cluster.wait_until("a checkpoint with a new, large object", PATIENCE, has_one).unwrap();
    };

    await_large_object(&server);
    cluster.process("m1", Role::Worker).unwrap().kill();
    await_large_object(&server);
    await_commits(&cluster).leader(Role::Coordinator).unwrap().kill();
    await_large_object(&server);
    await_commits(&cluster);

    server.kill();
    await_problem(&cluster, "Connection refused");
    let goal = cluster.status().epoch.unwrap() + 3;
    cluster.wait_until("commits without the bucket", PATIENCE, |status| status.epoch >= Some(goal)).unwrap();
    cluster.process("m2", Role::Worker).unwrap().kill();
    server.restart();
    await_large_object(&server);

    load.kill().unwrap();
    load.wait().unwrap();
    await_commits(&cluster);
    assert!(succeed(".", &format!("verify --dir {dir}")).starts_with("Every bill is right"));
}

#[test]
fn a_ledger_that_moves_to_the_bucket_is_cached_and_is_restored_from_a_backup_alone() {
    let server = S3Server::start();
    let cluster = cluster(&server.section(), false);
    cluster.up().unwrap();
    let run = |command: &str| succeed(cluster.dir(), command);
    run("set interval 2s --dir .");
    run("set ledger_files all --dir .");
    run("load --dir . --meters 30000 --seconds 100 --speed 4");
    assert!(run("verify --dir .").starts_with("Every bill is right"));
    assert!(!ask(&cluster, ListLedgerObjects(ExtentId(0))).0.is_empty(), "the ledger has no object");
    let nodes = cluster.processes().into_iter().filter(|process| process.role == Role::Ledger);
    let mut files = nodes.flat_map(|node| std::fs::read_dir(node.dir).unwrap());
    assert!(files.any(|file| file.unwrap().file_name().to_string_lossy().starts_with("cache-")));
    fail(cluster.dir(), "set s3.prefix empty --dir .", "needs it. Copy all of the cluster's folder there first");

    let (place, restored) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    run(&format!("backup --dir . --to {}", place.path().display()));
    cluster.down().unwrap();
    server.objects().iter().for_each(|object| std::fs::remove_file(object).unwrap());
    run(&format!("restore --dir {} --from {} --take-over", restored.path().display(), place.path().display()));
    let verdict = Command::new(WEIR).args(["verify", "--dir"]).arg(restored.path()).output().unwrap();
    succeed(restored.path(), "down --dir .");
    assert!(verdict.stdout.starts_with(b"Every bill is right"), "{verdict:?}");
}

#[test]
fn status_says_what_is_wrong_with_the_bucket_and_the_job_goes_on_once_it_is_mended() {
    let server = S3Server::start();
    let cluster = cluster(&server.section(), false);
    cluster.up().unwrap();
    let dir = cluster.dir().display();
    succeed(".", &format!("load --dir {dir} --meters 1000 --seconds 30 --speed 30"));
    server.write_credentials("a-wrong-secret");
    await_problem(&cluster, "The credentials are wrong");
    assert!(!format!("{}{}", cluster.status(), cluster.log_tails(1000)).contains("a-wrong-secret"));
    server.write_credentials(S3Server::SECRET);
    await_commits(&cluster);

    let aside = server.bucket_folder().with_file_name("aside");
    with_job_stopped(&cluster, "NoSuchBucket. Create the bucket", || {
        std::fs::rename(server.bucket_folder(), &aside).unwrap();
    });
    std::fs::rename(&aside, server.bucket_folder()).unwrap();
    await_commits(&cluster);

    let flip_all = || {
        for file in server.objects() {
            let bytes = std::fs::read(&file).unwrap();
            std::fs::write(file, [&[!bytes[0]], &bytes[1..]].concat()).unwrap();
        }
    };
    with_job_stopped(&cluster, "is damaged", flip_all);
    cluster.down().unwrap();
    flip_all();
    cluster.up().unwrap();
    assert!(succeed(".", &format!("verify --dir {dir}")).starts_with("Every bill is right"));
}

#[test]
fn a_stand_in_checks_new_keys_though_the_old_ones_no_longer_work() {
    let server = S3Server::start();
    let cluster = cluster(&server.section(), false);
    cluster.up().unwrap();
    await_commits(&cluster);
    let keys = cluster.dir().join("moved-keys");
    std::fs::rename(server.credentials_file(), &keys).unwrap();
    succeed(cluster.dir(), &format!("set s3.credentials_file {} --job {WEIR} --dir .", keys.display()));
    await_commits(&cluster);
}

#[test]
fn a_cluster_with_an_added_job_reaches_its_bucket_by_another_endpoint() {
    let server = S3Server::start();
    let cluster = cluster(&server.section(), false);
    cluster.up().unwrap();
    let job = "CREATE SOURCE s (n int8) WITH (topic = 's'); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s;";
    std::fs::write(cluster.dir().join("side.sql"), job).unwrap();
    succeed(cluster.dir(), "job add side --job side.sql --interval 500ms --dir .");
    let endpoint = connections(&server.section()).s3.unwrap().endpoint.unwrap().replace("127.0.0.1", "localhost");
    succeed(cluster.dir(), &format!("set s3.endpoint {endpoint} --dir ."));
    succeed(cluster.dir(), "savepoint take --name side after --dir .");
    fail(cluster.dir(), "set s3.prefix other --dir .", "remove the others first");
}

#[test]
fn status_shows_an_outage_of_the_bucket_though_no_job_runs() {
    for (workers, awaits_import) in [(0, false), (1, true)] {
        let mut server = S3Server::start();
        let (connections, settings) =
            (connections(&server.section()), Settings { awaits_import, ..Settings::default() });
        let layout = Layout { machines: 1, workers, connections, settings, ..Layout::default() };
        let cluster = LocalCluster::temporary(WEIR, &layout).unwrap();
        server.kill();
        await_problem(&cluster, "The bucket fails on m1: cannot read from s3://snapshots/some/job: Connection refused");
        assert!(awaits_import || cluster.status().health.sentence.contains("but the bucket fails"));
        let metrics = || Command::new("curl").args(["-sf", &format!("{}/metrics", cluster.status().console)]).output();
        let is_told =
            |_: &Status| String::from_utf8_lossy(&metrics().unwrap().stdout).contains("weir_bucket_failing 1");
        cluster.wait_until("its metric", PATIENCE, is_told).unwrap();
        server.restart();
        let is_mended = |status: &Status| !status.problems.iter().any(|problem| problem.contains("bucket"));
        cluster.wait_until("the bucket to work", PATIENCE, is_mended).unwrap();
    }
}

#[test]
fn status_shows_a_bucket_that_refuses_only_writes_though_no_job_runs() {
    let server = S3Server::start();
    // The server cannot make a folder where a file is, and still answers reads and listings.
    let obstacle = server.bucket_folder().join("some");
    std::fs::write(&obstacle, "").unwrap();
    let settings = Settings { recode_interval: Duration::from_secs(1), ..Settings::default() };
    let layout =
        Layout { machines: 1, workers: 0, connections: connections(&server.section()), settings, ..Layout::default() };
    let cluster = LocalCluster::create_temporary(WEIR, &layout).unwrap();
    cluster.up().unwrap();
    with_client(&cluster, async |client| client.create_topic(TOPIC, 1).await.unwrap());
    send(&cluster, 0..5000);
    await_problem(&cluster, "The bucket fails on m1: cannot write to s3://snapshots/some/job");
    std::fs::remove_file(obstacle).unwrap();
    let is_mended = |status: &Status| !status.problems.iter().any(|problem| problem.contains("bucket"));
    cluster.wait_until("the bucket to work", PATIENCE, is_mended).unwrap();
}

/// The cluster has no job, so all that is in the bucket is log, and a broker sweeps.
#[test]
fn settled_log_moves_to_the_bucket_and_is_read_followed_and_deleted_there() {
    let mut server = S3Server::start();
    let settings = Settings { recode_interval: Duration::from_secs(1), ..Settings::default() };
    let layout =
        Layout { machines: 3, workers: 0, connections: connections(&server.section()), settings, ..Layout::default() };
    let cluster = LocalCluster::create_temporary(WEIR, &layout).unwrap();
    cluster.up().unwrap();
    let dir = cluster.dir();
    with_client(&cluster, async |client| client.create_topic(TOPIC, 1).await.unwrap());
    set_retention(&cluster, "-1");
    send(&cluster, 0..5000);
    await_move(&cluster, 4999);
    assert!(can_read(&cluster, 0..5000, PATIENCE));

    server.kill();
    restart_brokers(&cluster);
    send(&cluster, 5000..10_000);
    assert!(can_read(&cluster, 5000..10_000, PATIENCE) && !can_read(&cluster, 0..1, Duration::from_secs(2)));
    server.write_credentials("a-wrong-secret");
    server.restart();
    assert!(!can_read(&cluster, 0..1, Duration::from_secs(2)));
    server.write_credentials(S3Server::SECRET);
    await_move(&cluster, 9999);

    fail(dir, "set s3 default --dir .", "cannot move back to the stores");
    fail(dir, "set s3.prefix elsewhere --dir .", "is missing, and the log needs it");
    std::fs::rename(server.bucket_folder().join("some/job"), server.bucket_folder().join("elsewhere")).unwrap();
    succeed(dir, &format!("set s3.prefix elsewhere --job {WEIR} --dir ."));
    assert!(can_read(&cluster, 0..10_000, PATIENCE));
    let logs = cluster.log_tails(1000);
    assert!(!logs.contains("a-wrong-secret") && !logs.contains(S3Server::SECRET));

    set_retention(&cluster, "1000");
    let is_empty = |_: &Status| server.objects().iter().all(|file| file.to_str().unwrap().contains("0-sweep-"));
    cluster.wait_until("the bucket to be swept", PATIENCE * 2, is_empty).unwrap();
}

/// Waits until the record at `offset` is only in the bucket, and no more is to follow.
fn await_move(cluster: &LocalCluster, offset: i64) {
    let has_moved = |_: &Status| {
        let partition = ask(cluster, Survey).0.topics[TOPIC].partition(0).unwrap();
        let want = Want { partition, offset, timestamp: i64::MIN, bytes: 1 };
        let extent = ask(cluster, FindRecords(vec![want]))[0].1[0].span.extent;
        let location = ask(cluster, Locate(vec![extent])).remove(0);
        location.is_some_and(|it| it.replicas.is_empty()) && ask(cluster, Census).settled_extents == 0
    };
    cluster.wait_until("rid of its log", PATIENCE, has_moved).unwrap();
    restart_brokers(cluster);
}

/// They then have no records in memory.
fn restart_brokers(cluster: &LocalCluster) {
    cluster.processes().iter().filter(|process| process.role == Role::Log).for_each(|broker| broker.kill());
}

fn with_client<T>(cluster: &LocalCluster, work: impl AsyncFnOnce(Client) -> T) -> T {
    weir_runtime::real::run(cluster.dir(), async |host| work(Client::new(&host, cluster.kafka())).await)
}

fn set_retention(cluster: &LocalCluster, milliseconds: &str) {
    let changes = [("retention.ms".into(), Some(milliseconds.into()))].into();
    weir_runtime::real::run(cluster.dir(), async |host| {
        let meta = Meta::join(&host, cluster.config().import_launch(None).identity).await;
        meta.execute(ConfigureTopic { name: TOPIC.into(), changes, is_trial: false }).await.unwrap();
    });
}

/// 320 bytes that do not compress, since only segments of a megabyte move.
fn value_of(number: i64) -> Vec<u8> {
    (0..40).flat_map(|part| BuildHasherDefault::<DefaultHasher>::new().hash_one((number, part)).to_le_bytes()).collect()
}

fn send(cluster: &LocalCluster, numbers: Range<i64>) {
    with_client(cluster, async |client| {
        let producer = Producer::new(&client, Default::default(), &[TOPIC], |_| {}).await.unwrap();
        for number in numbers {
            producer.send(producer.topic(TOPIC).unwrap(), number, None, Some(&value_of(number)), 0).await;
        }
        producer.flush().await.unwrap();
    });
}

/// Whether these records come in time. Any other is a failure.
fn can_read(cluster: &LocalCluster, mut numbers: Range<i64>, patience: Duration) -> bool {
    weir_runtime::real::run(cluster.dir(), async |host| {
        let assignment = vec![(TopicPartition::new(TOPIC, 0), numbers.start)];
        let mut consumer = Consumer::new(&Client::new(&host, cluster.kafka()), Default::default(), assignment);
        let mut reader = BatchReader::default();
        let reading = async {
            while !numbers.is_empty() {
                let fetched = consumer.next().await.unwrap();
                for batch in &fetched.batches {
                    for record in reader.records(batch, fetched.from_offset).unwrap().map(Result::unwrap) {
                        assert_eq!(record.value.unwrap(), value_of(numbers.next().unwrap()));
                    }
                }
            }
        };
        host.timeout(patience, reading).await.is_ok()
    })
}

fn connections(section: &str) -> Connections {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, section).unwrap();
    Config::load_connections(file.path()).unwrap()
}

fn cluster(section: &str, awaits_import: bool) -> LocalCluster {
    // The job's archives then lie in the bucket, and no object has to stay there for a day.
    let (interval, ledger_files) = (Duration::from_millis(500), LedgerFiles::Stores);
    let settings = Settings { interval, partitions: 3, awaits_import, ledger_files, ..Settings::default() };
    let layout = Layout { machines: 3, workers: 2, connections: connections(section), settings, ..Layout::default() };
    LocalCluster::create_temporary(WEIR, &layout).unwrap()
}

/// Does `harm` while no coordinator runs, and expects the next to say `complaint`.
fn with_job_stopped(cluster: &LocalCluster, complaint: &str, harm: impl FnOnce()) {
    let of_job = |process: &weir_cluster::Process| matches!(process.role, Role::Coordinator | Role::Worker);
    let processes: Vec<_> = cluster.processes().into_iter().filter(of_job).collect();
    processes.iter().for_each(|process| process.pause());
    // Requests that were on their way land meanwhile.
    std::thread::sleep(Duration::from_secs(1));
    harm();
    processes.iter().for_each(|process| process.kill());
    await_problem(cluster, complaint);
}

fn await_commits(cluster: &LocalCluster) -> Status {
    let goal = cluster.status().epoch.unwrap_or(0) + 3;
    let is_well = |status: &Status| status.epoch >= Some(goal) && status.problems.is_empty();
    cluster.wait_until("three more commits", PATIENCE, is_well).unwrap()
}

fn await_problem(cluster: &LocalCluster, complaint: &str) {
    let complains = |status: &Status| status.problems.iter().any(|problem| problem.contains(complaint));
    cluster.wait_until(complaint, PATIENCE, complains).unwrap();
}

fn job(cluster: &LocalCluster) -> Job {
    ask(cluster, JobState)
}

fn ask<Q: Query>(cluster: &LocalCluster, query: Q) -> Q::Reply {
    let identity = cluster.config().import_launch(None).identity;
    let ask = async |host| Voters::of(&host, &identity).query(query).await.unwrap();
    weir_runtime::real::run(cluster.dir(), ask)
}
