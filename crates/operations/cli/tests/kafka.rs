//! A real cluster whose job reads Apache Kafka, over TLS and SCRAM.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::{Duration, Instant};

use weir_cluster::{LocalCluster, Role};
use weir_servers::kafka::{Broker, PASSWORD};

use crate::command::{WEIR, fail, succeed};

const PATIENCE: Duration = Duration::from_secs(120);

/// What the billing job cannot read becomes a row of `rejects`, so any text shows whether it was read, and how often.
#[test]
fn a_job_reads_each_committed_record_once_or_says_why_it_stops() {
    let mut broker = Broker::start();
    let (java, folder) = (broker.java_client(), tempfile::tempdir().unwrap());
    let password = folder.path().join("password");
    std::fs::write(&password, "wrong").unwrap();
    let section = format!(
        "[kafka]\nbrokers = ['{}']\ngroup = 'billing'\ntls.ca_file = {:?}\n\
         sasl = {{ mechanism = 'SCRAM-SHA-256', user = 'reader', password_file = {password:?} }}",
        broker.with_sasl,
        broker.file("ca.pem")
    );
    std::fs::write(folder.path().join("good.toml"), &section).unwrap();
    std::fs::write(folder.path().join("bad.toml"), section.replace("SCRAM-SHA-256", "GSSAPI")).unwrap();
    fail(&folder, "up --dir data --connections bad.toml", "SCRAM-SHA-512");
    let up = "up --dir data --machines 1 --workers 2 --interval 500ms --connections good.toml";
    fail(&folder, up, "cannot log in to Kafka as `reader`");
    let cluster = LocalCluster::open(WEIR, &folder.path().join("data")).unwrap().stopping_on_drop().unwrap();

    assert_eq!(cluster.status().kafka, std::slice::from_ref(&broker.with_sasl));
    await_problem(&cluster, "cannot log in to Kafka as `reader`");
    std::fs::write(&password, PASSWORD).unwrap();
    await_problem(&cluster, "Kafka has no topic");
    java.run("create readings 2; create contracts 1; create prices 1");
    java.run("begin a; begin b; send a readings 0 kept; send b readings 0 aborted; send a readings 1 kept");
    java.run("abort b; commit a");
    await_rejects(&cluster, &["0 0", "1 0"]);

    java.run("grow readings 3; send - readings 2 first second");
    await_rejects(&cluster, &["0 0", "1 0", "2 0", "2 1"]);

    broker.kill();
    cluster.process("m1", Role::Worker).unwrap().kill();
    broker.resume();
    java.run("send - readings 2 third");
    let all = ["0 0", "1 0", "2 0", "2 1", "2 2"];
    await_rejects(&cluster, &all);

    cluster.down().unwrap();
    java.run("send - readings 2 lost survivor; cut readings 2 4");
    succeed(&folder, "up --dir data");
    await_problem(&cluster, "does not hold offset 3 of readings-2");
    java.run("delete readings; create readings 3; send - readings 2 a b c d e f g h");
    await_problem(&cluster, "deleted and made again");
    await_rejects(&cluster, &all);
}

/// A backup that is started twice gives its leaders the same epochs both times.
#[test]
fn a_job_stays_stopped_while_a_log_from_a_backup_has_other_records_at_its_offsets() {
    let mut broker = Broker::start();
    let folder = tempfile::tempdir().unwrap();
    broker.java_client().run("create readings 1; create contracts 1; create prices 1; send - readings 0 first");
    broker.kill();
    let (data, backup, whole) = (broker.file("data"), broker.file("backup"), broker.file("whole"));
    assert!(Command::new("cp").arg("-a").args([&data, &backup]).status().unwrap().success());
    broker.resume();
    broker.java_client().run("send - readings 0 second; send - readings 0 third");
    std::fs::write(folder.path().join("kafka.toml"), format!("[kafka]\nbrokers = ['{}']", broker.address)).unwrap();
    succeed(&folder, "up --dir data --machines 1 --workers 1 --interval 500ms --connections kafka.toml");
    let cluster = LocalCluster::open(WEIR, &folder.path().join("data")).unwrap().stopping_on_drop().unwrap();
    await_rejects(&cluster, &["0 0", "0 1", "0 2"]);

    // The reader never sees the log while it is short.
    cluster.down().unwrap();
    let exchange = |broker: &mut Broker, out, back| {
        broker.kill();
        std::fs::rename(&data, out).and_then(|()| std::fs::rename(back, &data)).unwrap();
        broker.resume();
    };
    exchange(&mut broker, &whole, &backup);
    broker.java_client().run("send - readings 0 a; send - readings 0 b; send - readings 0 c d e");
    cluster.start("m1").unwrap();
    await_problem(&cluster, "lost records of readings-0 before offset 3");
    await_rejects(&cluster, &["0 0", "0 1", "0 2"]);

    exchange(&mut broker, &backup, &whole);
    broker.java_client().run("send - readings 0 fourth");
    await_rejects(&cluster, &["0 0", "0 1", "0 2", "0 3"]);
}

fn await_problem(cluster: &LocalCluster, text: &str) {
    let status = cluster.wait_until(text, PATIENCE, |status| status.to_string().contains(text)).unwrap();
    assert!(!status.to_string().contains(PASSWORD));
}

/// Each is a partition and an offset. No other may ever show, and none twice.
fn await_rejects(cluster: &LocalCluster, expected: &[&str]) {
    let (ledger, started) = (&cluster.ledger()[0], Instant::now());
    loop {
        let mut psql = Command::new("psql");
        psql.args([&format!("postgresql://weir@{ledger}/weir"), "-AtF", " ", "-c"]);
        let output = psql.arg("select log_partition, log_offset from rejects order by 1, 2").output().unwrap();
        let rows: Vec<_> = str::from_utf8(&output.stdout).unwrap().lines().collect();
        if rows == expected {
            return;
        }
        let is_part = rows.iter().filter(|row| expected.contains(row)).collect::<BTreeSet<_>>().len() == rows.len();
        assert!(is_part && started.elapsed() < PATIENCE, "{output:?}\n{}", cluster.status());
        std::thread::sleep(Duration::from_millis(200));
    }
}
