//! Nothing that an administrator types ends a machine, or keeps it from starting again.

use reqwest::Method;
use weir_cluster::{Layout, LocalCluster};
use weir_kafka::OutsideKafka;
use weir_runtime::Address;

use crate::command::{WEIR, fail, succeed};
use crate::operate::http::{one_machine, request, send};

#[test]
fn a_machine_outlives_odd_hosts_and_names() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(false)).unwrap();
    let (dir, before) = (cluster.dir(), cluster.processes());
    let add = |name: &str, host| format!("add {name} --config cluster.toml --host {host} --roles ledger --timeout 1s");

    // It is taken in, and never comes.
    fail(dir, &add("m2", "::1"), "");
    assert!(succeed(dir, "plan --dir .").contains("m2"));
    assert_eq!(send(request(&cluster, Method::GET, "/metrics")).status, 200);
    assert!(succeed(dir, "status --dir .").contains("m2"));

    fail(dir, &add("m3", "127.0.0.777"), "`host` must be");
    fail(dir, &add(&"n".repeat(256), "127.0.0.2"), "may have 255 bytes");
    assert!(before[0].is_running());
}

#[test]
fn a_machine_outlives_a_deep_setting() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(false)).unwrap();
    let (dir, before) = (cluster.dir(), cluster.processes());
    fail(dir, &format!("set --dir . s3{} 1", ".a".repeat(50_000)), "there is no setting");
    let level = format!("{{a{}=", ".a".repeat(70));
    fail(dir, &format!("set --dir . s3 {}1{}", level.repeat(70), "}".repeat(70)), "cannot have that value");
    assert!(before[0].is_running());
}

#[test]
fn a_cluster_starts_though_its_description_is_too_long_for_the_environment() {
    let brokers = Vec::from_iter((1..=1000).map(|port| Address::new("b".repeat(200), port)));
    let mut layout: Layout = one_machine(false);
    layout.connections.kafka =
        Some(OutsideKafka { brokers, clear_text: true, ..OutsideKafka::at(Address::new("b", 1)) });
    let cluster = LocalCluster::temporary(WEIR, &layout).unwrap();
    // Only now do its processes start from the plan, and not from the file.
    cluster.down().unwrap();
    cluster.up().unwrap();
    assert!(toml::to_string(&cluster.current_config()).unwrap().len() > 128 << 10);
}

#[test]
fn hosts_may_come_from_a_file_of_windows_and_a_file_that_is_no_text_is_called_what_it_is() {
    let dir = tempfile::tempdir().unwrap();
    let hosts = "\u{feff}127.0.0.1\r,127.0.0.2\r,127.0.0.3\r,\r,";
    let said =
        std::process::Command::new(WEIR).args(["configure", "--hosts", hosts]).current_dir(&dir).output().unwrap();
    assert!(String::from_utf8_lossy(&said.stdout).contains("3 machines"), "{said:?}");
    for (start, kind) in [(&b"\x1f\x8b\x08\0"[..], "compressed with gzip"), (b"PAR1\x15\x04", "in Parquet")] {
        std::fs::write(dir.path().join("meters"), start).unwrap();
        let verify =
            "verify --kafka 127.0.0.1:1 --ledger 127.0.0.1:1 --imported 7,1796082300,2 --history-meters meters";
        fail(&dir, verify, kind);
    }
}
