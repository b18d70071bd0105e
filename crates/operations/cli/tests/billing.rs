//! The billing job on real processes, fed and judged by `weir load`, `verify`, `bench` and `demo`.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use weir_cluster::{Layout, LocalCluster, Role, Settings};
use weir_servers::s3::S3Server;

use crate::command::{WEIR, fail, succeed};

const PROJECT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

/// A short benchmark, which fails if a bill is wrong.
fn bench(options: &str) -> Value {
    let report = succeed(".", &format!("bench --meters 5000 --seconds 12 --interval 1s --partitions 4 {options}"));
    let report: Value = serde_json::from_str(&report).unwrap();
    for figure in ["/readings_per_cpu_second", "/verified/bills", "/worst_lag_seconds", "/checkpoints/count"] {
        assert!(report.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure} in {report:#}");
    }
    report
}

fn cluster(settings: Settings) -> LocalCluster {
    let settings = Settings { interval: Duration::from_millis(500), partitions: 3, ..settings };
    LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 2, settings, ..Layout::default() }).unwrap()
}

#[test]
fn verify_accepts_a_right_ledger_and_names_the_accounts_of_a_wrong_one() {
    let cluster = cluster(Settings::default());
    let dir = cluster.dir().display();
    let workload = format!("{PROJECT}/checks/workloads/run backfill --meters 2000 --seconds 70 --seed 1");
    let load = format!("load --dir {dir} --speed 30 --producers 2 --workload");
    assert!(Command::new(WEIR).args(load.split(' ')).arg(&workload).status().unwrap().success());
    assert!(succeed(".", &format!("verify --dir {dir}")).starts_with("Every bill is right"));

    // Against a history that the job never had, readings that it billed should have been duplicates.
    let lines = Command::new("sh").args(["-c", &workload]).output().unwrap().stdout;
    let lines = String::from_utf8(lines).unwrap();
    let meters = lines.lines().filter_map(|line| line.strip_prefix("-1\tcontracts\t")?.split('\t').next());
    std::fs::write(cluster.dir().join("meters"), meters.collect::<Vec<_>>().join("\n")).unwrap();
    fail(cluster.dir(), "verify --dir . --imported 1,1796082300,30 --history-meters meters", "bill of account");
    for part in ["0/2", "1/2"] {
        let check = format!("verify --dir . --part {part} --imported 1,1796082300,30 --history-meters meters");
        fail(cluster.dir(), &check, "the ledger differs from the log");
    }
}

#[test]
fn one_meter_in_several_partitions_is_billed_by_some_interleaving() {
    let cluster = cluster(Settings::default());
    let dir = cluster.dir().display();
    let script = r#"
        printf -- '-1\tprices\t1\t0\t{"tariff":1,"from":0,"until":900000,"price":7}\n'
        for key in a b c d e f; do
            printf -- '-1\tcontracts\t%s\t0\t{"meter":1,"from":0,"until":900000,"account":%d,"tariff":1}\n' $key 0x$key
        done
        for key in a b c d e f; do for at in $(seq 0 10 3000); do
            printf '0\treadings\t%s\t9000000\t{"meter":1,"at":%d,"milli_wh":%d}\n' $key $at 0x$key
        done; done"#;
    let load = Command::new(WEIR).args(["load", "--dir", &dir.to_string(), "--workload", script]).status();
    assert!(load.unwrap().success());
    let verdict = succeed(".", &format!("verify --dir {dir}"));
    assert!(verdict.contains("1 bills and 1510 rejects"), "{verdict}");
}

#[test]
fn the_parts_of_a_check_add_up_to_the_whole_whichever_node_is_silent() {
    let cluster = cluster(Settings::default());
    let dir = cluster.dir().display();
    succeed(".", &format!("load --dir {dir} --meters 3000 --seconds 40 --speed 20"));
    let count = |verdict: &str, noun: &str| {
        let words: Vec<_> = verdict.split([' ', ',']).collect();
        words.windows(2).find(|pair| pair[1] == noun).unwrap()[0].parse::<usize>().unwrap()
    };
    let whole = succeed(".", &format!("verify --dir {dir}"));
    cluster.process("m1", Role::Ledger).unwrap().pause();
    cluster.process("m2", Role::Log).unwrap().kill();
    let parts = [0, 1, 2].map(|index| succeed(".", &format!("verify --dir {dir} --part {index}/3")));
    for noun in ["bills", "rejects"] {
        let counts = parts.each_ref().map(|part| count(part, noun));
        assert!(!counts.contains(&0) && counts.iter().sum::<usize>() == count(&whole, noun), "{whole}{parts:?}");
    }
    cluster.process("m1", Role::Ledger).unwrap().resume();
}

// Expected to fail: a new contract may make a part answer for a meter that it has not followed.
#[test]
#[should_panic(expected = "cannot be used with")]
fn a_part_of_a_check_carries_on_from_where_it_was() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 1, workers: 1, ..Layout::default() }).unwrap();
    for _ in 0..2 {
        assert!(succeed(cluster.dir(), "verify --dir . --part 0/2 --progress half").starts_with("Part 0/2 is right"));
    }
}

#[test]
fn recoded_log_is_small_and_survives_the_loss_of_one_zones_disks_after_another() {
    let settings = Settings { interval: Duration::from_millis(500), partitions: 3, ..Settings::default() };
    let cluster = LocalCluster::temporary(WEIR, &Layout { workers: 2, settings, ..Layout::default() }).unwrap();
    // The job then gets all its input from recoded log.
    let mut job = cluster.processes();
    job.retain(|process| matches!(process.role, Role::Coordinator | Role::Worker));
    job.iter().for_each(|process| process.pause());
    succeed(cluster.dir(), "load --dir . --meters 5000 --seconds 1000 --speed 0");
    // Three copies of a meter's id alone would be 24 bytes.
    let recoded = cluster.settle_log().unwrap();
    assert!(recoded.disk_bytes < 9 * recoded.recoded_offsets, "{recoded:?}");
    for machine in ["m1", "m2"] {
        cluster.wipe(machine).unwrap();
        job.drain(..).for_each(|process| process.kill());
        cluster.up().unwrap();
        cluster.wait_until_whole(Duration::from_secs(120)).unwrap();
    }
    let verdict = succeed(cluster.dir(), "verify --dir .");
    assert!(verdict.starts_with("Every bill is right"), "{verdict}");
}

#[test]
fn verify_says_when_changes_have_expired() {
    let cluster = cluster(Settings { kept_changes: Duration::from_secs(1), ..Settings::default() });
    let dir = cluster.dir().display();
    succeed(".", &format!("load --dir {dir} --meters 1000 --seconds 60 --speed 15"));
    let verdict = succeed(".", &format!("verify --dir {dir}"));
    assert!(verdict.contains("had expired"), "{verdict}");
    let verdict = succeed(".", &format!("verify --dir {dir} --part 1/2"));
    assert!(verdict.contains("had expired"), "{verdict}");
}

#[test]
fn verify_follows_a_ledger_that_moves_on_while_its_changes_expire() {
    let cluster = cluster(Settings { kept_changes: Duration::from_millis(500), ..Settings::default() });
    let mut load = Command::new(WEIR);
    load.args("load --dir . --meters 1000 --seconds 120 --speed 15".split(' ')).current_dir(cluster.dir());
    let mut load = load.stdout(Stdio::null()).spawn().unwrap();
    while load.try_wait().unwrap().is_none() {
        assert!(succeed(cluster.dir(), "verify --dir . --from-start").starts_with("Every bill is right"));
    }
    assert!(load.wait().unwrap().success());
}

#[test]
fn verify_accepts_a_topic_that_has_grown() {
    let cluster = cluster(Settings::default());
    succeed(cluster.dir(), "load --dir . --meters 100 --seconds 10 --speed 0");
    succeed(cluster.dir(), "verify --dir .");
    weir_clients::block_on(async |host| {
        weir_kafka::Client::new(&host, cluster.kafka()).grow_topic("readings", 5).await
    })
    .unwrap();
    succeed(cluster.dir(), "load --dir . --meters 100 --seconds 10 --speed 0 --seed 2");
    assert!(succeed(cluster.dir(), "verify --dir .").starts_with("Every bill is right"));
}

/// Waits until a check from the first epoch is refused, and gives the refusal.
fn await_expiry(cluster: &LocalCluster) -> String {
    let began = Instant::now();
    loop {
        let mut verify = Command::new(WEIR);
        let output = verify.args(["verify", "--dir", ".", "--from-start"]).current_dir(cluster.dir()).output().unwrap();
        if !output.status.success() {
            return String::from_utf8(output.stderr).unwrap();
        }
        assert!(began.elapsed() < Duration::from_secs(120), "nothing expires");
    }
}

#[test]
fn verify_carries_on_once_records_have_expired_but_cannot_start_over() {
    let cluster = cluster(Settings::default());
    let dir = cluster.dir();
    succeed(dir, "load --dir . --meters 100 --seconds 10 --speed 0");
    let first = succeed(dir, "verify --dir . --progress first");
    succeed(dir, "set retention 1s --delete --dir .");
    let refusal = await_expiry(&cluster);
    assert!(refusal.contains("cannot check the ledger") && !refusal.contains("start over"), "{refusal}");
    assert!(refusal.contains("of readings"), "{refusal}");
    succeed(dir, "set retention 1h --dir .");
    weir_clients::block_on(async |host| {
        let terms = ["contracts", "prices"].map(|topic| [0, 1, 2].map(|it| weir_kafka::TopicPartition::new(topic, it)));
        let client = weir_kafka::Client::new(&host, cluster.kafka());
        let starts = client.list_offsets(terms.as_flattened(), weir_kafka::Position::Earliest).await;
        assert_eq!(starts.unwrap(), [0; 6], "contracts and prices are kept for ever");
    });

    // The same meters come again, so their contracts overlap with those of the first run.
    succeed(dir, "load --dir . --meters 100 --seconds 30 --speed 0");
    for _ in 0..2 {
        let later = succeed(dir, "verify --dir . --progress first");
        assert!(
            later.starts_with("Every bill is right") && later.split(" from ").next() != first.split(" from ").next()
        );
    }

    let mut saved = std::fs::read(dir.join("first")).unwrap();
    let middle = saved.len() / 2;
    saved[middle] ^= 1;
    std::fs::write(dir.join("verified"), saved).unwrap();
    fail(dir, "verify --dir .", "verified is damaged");
}

#[test]
fn verify_does_not_carry_on_from_another_clusters_progress() {
    let [one, other] = [1, 2].map(|seed| {
        let cluster = cluster(Settings::default());
        succeed(cluster.dir(), &format!("load --dir . --meters 100 --seconds 10 --speed 0 --seed {seed}"));
        cluster
    });
    succeed(other.dir(), "verify --dir .");
    std::fs::copy(other.dir().join("verified"), one.dir().join("verified")).unwrap();
    assert!(succeed(one.dir(), "verify --dir .").contains("Every bill is right"));
}

#[test]
fn a_job_may_be_a_program_of_its_own() {
    let job = std::path::Path::new(WEIR).with_file_name("examples/billing-next");
    let cluster = cluster(Settings { job: Some(job), ..Settings::default() });
    for (machine, role) in [("m1", weir_cluster::Role::Coordinator), ("m2", weir_cluster::Role::Worker)] {
        let file = std::fs::read_link(format!("/proc/{}/exe", cluster.process(machine, role).unwrap().pid)).unwrap();
        assert!(file.ends_with("billing-next"), "{file:?}");
    }
}

#[test]
fn a_job_that_writes_no_ledger_comes_up_and_shows_its_epoch() {
    let job = std::path::Path::new(WEIR).with_file_name("examples/echo");
    let cluster = cluster(Settings { job: Some(job), ..Settings::default() });
    assert!(cluster.status().epoch > Some(0));
}

#[test]
fn a_job_whose_type_is_refused_is_not_waited_for() {
    let settings =
        Settings { job: Some(std::path::Path::new(WEIR).with_file_name("examples/unfit")), ..Settings::default() };
    let outcome = LocalCluster::temporary(WEIR, &Layout { machines: 1, workers: 1, settings, ..Layout::default() });
    let refusal = format!("{:#}", outcome.map(drop).unwrap_err());
    assert!(refusal.contains("is up, but the job's program is refused") && refusal.contains("Amount"), "{refusal}");
}

#[test]
fn the_auditor_finds_every_promise_kept() {
    let cluster = cluster(Settings::default());
    let ledger: Vec<_> = cluster.ledger().iter().map(ToString::to_string).collect();
    let mut audit = Command::new(format!("{PROJECT}/checks/audit/audit"));
    audit.args(["run", "--kafka", &cluster.kafka()[0].to_string(), "--ledger", &ledger.join(",")]);
    audit.args(["--workload", &format!("{PROJECT}/checks/workloads/run kelvane --meters 5000 --seconds 20 --seed 1")]);
    let output = audit.arg("--history").arg(cluster.dir().join("history")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}

#[test]
fn a_benchmark_measures_readers() {
    let report = bench("--workload skew --lookups 5 --tail");
    assert!(report["lookups"]["count"].as_u64() > Some(0) && report["tailed_rows"]["count"].as_u64() > Some(0));
}

#[test]
fn a_priced_run_counts_the_bucket_and_what_it_keeps() {
    let (server, file) = (S3Server::start(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, server.section()).unwrap();
    let report = bench(&format!("--connections {} --history-days 1", file.path().display()));
    let figure =
        |path: &str| report.pointer(path).and_then(Value::as_f64).unwrap_or_else(|| panic!("{path} in {report:#}"));
    let sent = |path: &str| ["sent_bytes", "bytes_between_zones"].map(|it| figure(&format!("{path}/{it}_per_reading")));
    assert!(report["options"]["jitter"] == true && report["options"]["producers"] == 5, "{report:#}");

    // No worker has enough for an object, so the coordinator leaves a sign of the checkpoints, and none waits for that.
    assert!(report.pointer("/bucket/requests/worker/PUT").is_none(), "{report:#}");
    assert!(figure("/bucket/ledger/written_bytes_per_reading") == 0.0, "{report:#}");
    assert!(figure("/bucket/requests/coordinator/PUT") > figure("/checkpoints/count") / 2.0, "{report:#}");
    // The log moves after the measured time.
    assert!(figure("/bucket/requests/log/PUT") > 0.0 && figure("/bucket/requests/log/GET") > 0.0, "{report:#}");
    assert!(figure("/bucket/whole_run/requests/PUT") >= server.objects().len() as f64, "{report:#}");
    let kept = figure("/bucket/log_kept_bytes_per_reading");
    assert!(2.0 < kept && kept * figure("/readings") < figure("/bucket/whole_run/kept_bytes"), "{report:#}");

    let ([to_bucket, crossing], [produced, from_afar]) =
        (sent("/sent_by_purpose/bucket"), sent("/sent_by_purpose/producers"));
    assert!(to_bucket > kept && crossing == 0.0, "{report:#}");
    assert!(from_afar < produced && sent("/sent_by_purpose/readers")[0] > 0.0, "{report:#}");
    assert!(sent("/sent_to_stores/snapshots")[0] > 0.0 && sent("/sent_to_stores/ledger_rows")[0] > 0.0, "{report:#}");

    let per_million = |kind| figure(&format!("/bucket/requests_per_million_readings/{kind}"));
    let requests = (per_million("PUT") + per_million("LIST")) * 0.005 + per_million("GET") * 0.0004;
    let dollars = |part| figure(&format!("/dollars_per_billion_readings/{part}"));
    assert!((dollars("requests") - requests).abs() < 0.01, "{report:#}");
    let parts: f64 = ["cpu", "disk", "traffic", "bucket", "requests"].map(dollars).iter().sum();
    assert!((dollars("total") - parts).abs() < 0.01, "{report:#}");
    assert!(figure("/beside_the_price/history_of_35_days/kept") > 0.0, "{report:#}");
    let is_in_time = figure("/worst_lag_seconds") <= 2.0 && figure("/acknowledgement_seconds/p99") <= 0.3;
    assert_eq!(report["priced_run"]["counts"], is_in_time);
}

#[test]
fn a_priced_run_takes_a_bucket_and_nothing_else() {
    let (bucket, file) =
        ("[s3]\nbucket = 'b'\nendpoint = 'http://127.0.0.1:1'\n", tempfile::NamedTempFile::new().unwrap());
    for (text, options, advice) in [
        (format!("{bucket}[kafka]\nbrokers = ['127.0.0.1:1']"), "", "remove `[kafka]`"),
        (String::new(), "", "names no bucket"),
        (bucket.to_owned(), " --producers 2", "a multiple of 5"),
    ] {
        std::fs::write(&file, text).unwrap();
        fail(".", &format!("bench --meters 10 --connections {}{options}", file.path().display()), advice);
    }
}

#[test]
fn a_benchmark_can_be_secured() {
    assert_eq!(bench("--secure --history-days 1 --lookups 5")["options"]["secure"], true);
}

#[test]
fn a_benchmark_catches_up_on_a_backlog() {
    bench("--backlog --workload town");
}

#[test]
fn a_benchmark_rides_out_the_loss_of_the_coordinator_with_its_disk() {
    bench("--fault wipe --fault-at 5s");
}

#[test]
fn a_benchmark_rides_out_a_paused_leader() {
    bench("--fault pause --fault-machine leader --fault-at 4s --fault-for 5s");
}

#[test]
fn the_demo_ends_with_every_bill_right() {
    let story = succeed(".", "demo --meters 2000 --seconds 12");
    for line in ["in the middle of checkpoint", "Commits resumed", "Every bill is right", "psql -h", "kcat -b"] {
        assert!(story.contains(line), "{story}");
    }
}

#[test]
fn a_demo_that_is_killed_leaves_nothing_running() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo =
        Command::new(WEIR).args(["demo", "--dir"]).arg(folder.path()).stdout(Stdio::piped()).spawn().unwrap();
    let mut story = BufReader::new(demo.stdout.take().unwrap()).lines();
    assert!(story.any(|line| line.unwrap().contains("processes are up")));
    let cluster = LocalCluster::open(WEIR, folder.path()).unwrap().stopping_on_drop().unwrap();
    let processes = cluster.processes();
    assert!(!processes.is_empty());

    demo.kill().and_then(|()| demo.wait()).unwrap();
    let killed = Instant::now();
    while processes.iter().any(|process| process.is_running()) {
        assert!(killed.elapsed() < Duration::from_secs(60), "{}", cluster.status());
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn the_manuals_query_explains_a_bill_whatever_other_fields_its_readings_have() {
    let dir = tempfile::tempdir().unwrap();
    let manual = include_str!("../../../../docs/ledger.md").split_once("### Explaining a bill").unwrap().1;
    std::fs::write(dir.path().join("query"), manual.split("\n\n").find(|it| it.starts_with("    ")).unwrap()).unwrap();
    let others = [r#""serial": "AB12\u0000""#, r#""a\u0000": 1"#, r#""noise": 1e999999"#];
    let reading =
        |(at, other)| format!("5|{{\"meter\": 5, \"at\": {}, \"milli_wh\": 1000, {other}}}\n", 9000 + 10 * at);
    std::fs::write(dir.path().join("readings"), String::from_iter((0..).zip(others).map(reading))).unwrap();
    let mut shell = crate::tutorial::shell::Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
    shell.run(crate::sql_jobs::HELPERS);
    shell.run(
        r#"weir up --dir data --interval 500ms --partitions 1 --machines 1; connect
        echo '3|{"tariff": 3, "from": 9000, "until": 9900, "price": 245000}' | send prices
        echo '5|{"meter": 5, "from": 9000, "until": 9900, "account": 5, "tariff": 3}' | send contracts
        send readings < readings; wait_for 5
        "#,
    );
    let rows = shell.run("ask \"$(cat query)\"\n");
    assert_eq!(rows.matches("|1000|245000|").count(), others.len(), "{rows}");
}
