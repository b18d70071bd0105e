//! A client that reports success for records that no broker took.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use super::incarnations::{Background, Site, until};

// Expected to fail: a known issue in README.md. On a retry kafkajs 2.2 leaves out each broker that has answered already,
// also if that broker has since become the leader of the partitions that failed.
#[test]
#[should_panic(expected = "acknowledged records are missing")]
fn kafkajs_stores_each_record_once_though_a_broker_fails() {
    let site = Site::new();
    site.weir("up --dir live --machines 2 --workers 1 --partitions 1");
    let status = site.status("live");
    let signal = |signal: &str, role: &str| {
        let mut processes = status["processes"].as_array().unwrap().iter();
        let pid = &processes.find(|it| it["machine"] == "m2" && it["role"] == role).unwrap()["pid"];
        assert!(Command::new("kill").args([signal, &pid.to_string()]).status().unwrap().success());
    };
    let mut node = Command::new("node");
    node.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/clients/node/produce-lines.js"));
    node.env("NODE_PATH", format!("{}/.cache/weir-clients/node/node_modules", std::env::var("HOME").unwrap()));
    node.args([status["kafka"].as_str().unwrap(), "lines"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut node = Background(node.spawn().unwrap());
    let (mut input, mut outcomes) =
        (node.0.stdin.take().unwrap(), BufReader::new(node.0.stdout.take().unwrap()).lines());
    writeln!(input, "first").unwrap();
    assert_eq!(outcomes.by_ref().map(Result::unwrap).find(|line| line != "answered").unwrap(), "stored");

    // One of the two leaders dies with the request unanswered, and stays away.
    ["machine", "log"].into_iter().for_each(|role| signal("-STOP", role));
    writeln!(input, "second").unwrap();
    assert_eq!(outcomes.next().unwrap().unwrap(), "answered");
    signal("-KILL", "log");
    let outcome = outcomes.map(Result::unwrap).find(|line| line != "answered");
    signal("-CONT", "machine");
    assert_eq!(outcome.unwrap(), "stored");

    until("the broker to return", || site.status("live")["problems"] == serde_json::json!([]));
    let read = |partition| site.kcat("live", &format!("-t lines -p {partition} -C -e -o 1")).output().unwrap().stdout;
    let stored = [0, 1, 2].map(|partition| String::from_utf8(read(partition)).unwrap());
    assert!(stored.contains(&"second\n".to_owned()), "{stored:?}");
    assert_eq!(stored, ["second\n"; 3], "acknowledged records are missing");
}
