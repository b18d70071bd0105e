//! The Java client and kcat, with their default settings.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use weir_cluster::{Layout, LocalCluster, Status};

use crate::command::{WEIR, fail};
use crate::log::start_cluster;

const CODECS: [&str; 5] = ["none", "gzip", "snappy", "lz4", "zstd"];

#[test]
fn java_produces_and_consumes() {
    let cluster = start_cluster();
    run_java(&cluster, "JavaClient");

    // Java frames snappy and lz4 in ways of its own, which other clients must be able to read.
    assert_eq!(succeeded(kcat(&cluster, "-C -t codecs -e -q -f %o\\n", "")).lines().count(), 50_000);
}

#[test]
fn java_carries_on_when_the_log_does_not_know_it() {
    run_java(&start_cluster(), "UnknownProducer");
}

#[test]
fn java_is_refused_a_duplicate_in_a_new_epoch_and_the_status_counts_it() {
    let cluster = start_cluster();
    run_java(&cluster, "NewEpoch");
    assert_eq!(succeeded(kcat(&cluster, "-C -t orders -e -q", "")), "order\nnext\n");
    let has_heard = |status: &Status| !status.duplicates.is_empty();
    let status = cluster.wait_until("it is counted", Duration::from_secs(30), has_heard).unwrap().to_string();
    assert!(status.contains("`orders`: 1 refused, 0 let through"), "{status}");
}

#[test]
fn kcat_produces_and_consumes() {
    let cluster = start_cluster();
    let mut sent = Vec::new();
    for (codec, idempotence) in CODECS.into_iter().flat_map(|codec| [(codec, false), (codec, true)]) {
        let lines: Vec<_> = (0..5_000).map(|n| format!("{}:{codec} {idempotence} {n}\n", n % 100)).collect();
        let arguments = format!("-P -t readings -K: -H a=b -z {codec} -X enable.idempotence={idempotence} -d msg");
        let output = kcat(&cluster, &arguments, &lines.concat());
        // librdkafka quietly leaves batches uncompressed unless the broker lists certain versions.
        let used = format!(", {})", if codec == "none" { "uncompressed" } else { codec });
        assert!(String::from_utf8_lossy(&output.stderr).contains(&used), "kcat did not use {codec}");
        succeeded(output);
        sent.extend(lines);
    }
    // A stable sort by key keeps each key's records in order.
    let by_key = |text: String| {
        let mut lines: Vec<_> = text.lines().map(str::to_owned).collect();
        lines.sort_by_key(|line| line.split(':').next().unwrap().to_owned());
        lines
    };
    let expected = by_key(sent.concat());
    assert!(by_key(succeeded(kcat(&cluster, "-C -t readings -e -q -K:", ""))) == expected);

    let as_group = "-G group -X auto.offset.reset=earliest -e -q -K: readings";
    assert!(by_key(succeeded(kcat(&cluster, as_group, ""))) == expected);
    assert_eq!(succeeded(kcat(&cluster, as_group, "")), "", "the group starts from its committed offsets");
}

#[test]
fn kcat_is_told_what_is_wrong() {
    let cluster = start_cluster();
    let complaint = |arguments, input| String::from_utf8(kcat(&cluster, arguments, input).stderr).unwrap();
    let huge = "x".repeat(2 << 20);
    assert!(complaint("-P -t readings -X message.max.bytes=9999999", &huge).contains("Broker: Message size too large"));
    assert!(complaint("-C -t absent -e", "").contains("Unknown topic"));
    assert_eq!(succeeded(kcat(&cluster, "-C -t readings -e -q", "")), "");
}

#[test]
fn kcat_is_refused_by_a_jobs_topic_until_it_is_idempotent_and_the_status_says_so() {
    let settings =
        weir_cluster::Settings { job: Some(Path::new(WEIR).with_file_name("weir-stock")), ..Default::default() };
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 1, settings, ..Layout::default() }).unwrap();
    let movement = r#"{"item": "fuse", "change": 1}"#;
    assert!(!kcat(&cluster, "-P -t movements", movement).status.success());
    let has_heard = |status: &Status| !status.refusals.is_empty();
    let status = cluster.wait_until("the refusal is counted", Duration::from_secs(30), has_heard).unwrap().to_string();
    assert!(status.contains("1 batch for `movements`") && status.contains("Set enable.idempotence=true"), "{status}");

    succeeded(kcat(&cluster, "-P -t movements -X enable.idempotence=true", movement));
    assert_eq!(succeeded(kcat(&cluster, "-C -t movements -e -q", "")).trim(), movement);
    fail(cluster.dir(), "idle movements --dir .", "no partition of a source `movements` has held the watermark back");
}

fn run_java(cluster: &LocalCluster, class: &str) {
    let (jar, program) =
        (crate::jars::kafka_client(), format!("{}/tests/log/{class}.java", env!("CARGO_MANIFEST_DIR")));
    let mut java = Command::new("timeout");
    java.args(["300", "java", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", jar.to_str().unwrap(), &program]);
    succeeded(run(java.arg(bootstrap(cluster)), ""));
}

fn kcat(cluster: &LocalCluster, arguments: &str, input: &str) -> Output {
    run(Command::new("timeout").args(["120", "kcat", "-b", &bootstrap(cluster)]).args(arguments.split(' ')), input)
}

fn bootstrap(cluster: &LocalCluster) -> String {
    cluster.kafka().iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
}

fn run(command: &mut Command, input: &str) -> Output {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input.as_bytes()));
        child.wait_with_output().unwrap()
    })
}

fn succeeded(output: Output) -> String {
    let complaints = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success(),
        "{} (scripts/install-test-tools installs the clients)\n{complaints}",
        output.status
    );
    String::from_utf8(output.stdout).unwrap()
}
