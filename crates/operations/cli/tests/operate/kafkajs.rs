//! A client that loses and doubles records if it splits a call among brokers.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use super::incarnations::{Background, Site, until};

#[test]
fn kafkajs_stores_each_record_once_though_a_broker_fails() {
    // One of them is the only leader that it knows.
    ["m1", "m2"].into_iter().for_each(send_while_broker_fails);
}

fn send_while_broker_fails(machine: &str) {
    let site = Site::new();
    site.weir("up --dir live --machines 2 --workers 1 --partitions 1");
    let status = site.status("live");
    let signal = |signal: &str, role: &str| {
        let mut processes = status["processes"].as_array().unwrap().iter();
        let pid = &processes.find(|it| it["machine"] == machine && it["role"] == role).unwrap()["pid"];
        assert!(Command::new("kill").args([signal, &pid.to_string()]).status().unwrap().success());
    };
    let mut node = Command::new("node");
    node.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/clients/node/produce-lines.js"));
    node.env("NODE_PATH", format!("{}/.cache/weir-clients/node/node_modules", std::env::var("HOME").unwrap()));
    node.args([status["kafka"].as_str().unwrap(), "lines"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut node = Background(node.spawn().unwrap());
    let mut input = node.0.stdin.take().unwrap();
    let mut output = BufReader::new(node.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    writeln!(input, "a").unwrap();
    assert_eq!(output.nth(1).unwrap(), "stored");

    // One of the two leaders dies with the request unanswered, and stays away. The other has had time to answer.
    ["machine", "log"].into_iter().for_each(|role| signal("-STOP", role));
    writeln!(input, "b c d").unwrap();
    assert_eq!(output.next().unwrap(), "sending");
    std::thread::sleep(std::time::Duration::from_millis(500));
    signal("-KILL", "log");
    let outcome = output.next();
    signal("-CONT", "machine");
    assert_eq!(outcome.unwrap(), "stored");

    until("the broker to return", || site.status("live")["problems"] == serde_json::json!([]));
    for partition in 0..3 {
        let read = site.kcat("live", &format!("-t lines -p {partition} -C -e")).output().unwrap().stdout;
        let mut stored = Vec::from_iter(read.lines().map(Result::unwrap));
        stored[1..].sort();
        assert_eq!(stored, ["a", "b", "c", "d"], "acknowledged records are missing or doubled");
    }
    writeln!(input, "read").unwrap();
    assert_eq!(output.next().unwrap(), "a a a b b b c c c d d d");
}
