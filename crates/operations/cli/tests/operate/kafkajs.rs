//! A client that loses and doubles records if it splits a call among brokers.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use super::incarnations::{Background, Site, until};

#[test]
fn kafkajs_stores_each_record_once_though_a_broker_fails() {
    // One of them is the only leader that it knows.
    assert!(["m1", "m2"].map(send_while_broker_fails).contains(&true), "no broker has died with a request");
}

/// It heeds only an answer's first error. After a retriable one it would end with `KafkaJSNumberOfRetriesExceeded`.
#[test]
fn a_call_with_one_large_record_fails_with_that_error_and_the_next_is_stored() {
    let site = Site::new();
    site.weir("up --dir live --machines 2 --workers 1 --partitions 1");
    let (_node, mut input, mut output) = start_kafkajs(site.status("live")["kafka"].as_str().unwrap());
    for (line, outcome) in
        [("a", "stored"), ("large", "MESSAGE_TOO_LARGE"), ("large", "MESSAGE_TOO_LARGE"), ("b", "stored")]
    {
        writeln!(input, "{line}").unwrap();
        assert_eq!(output.nth(1).unwrap(), outcome);
    }
    writeln!(input, "read").unwrap();
    assert_eq!(output.next().unwrap(), "a a a b b b");
}

/// Gives the process, its input and the lines of its output.
fn start_kafkajs(brokers: &str) -> (Background, impl Write + use<>, impl Iterator<Item = String> + use<>) {
    let mut node = Command::new("node");
    node.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/clients/node/produce-lines.js"));
    node.env("NODE_PATH", format!("{}/.cache/weir-clients/node/node_modules", std::env::var("HOME").unwrap()));
    let mut node = node.args([brokers, "lines"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (input, output) = (node.stdin.take().unwrap(), BufReader::new(node.stdout.take().unwrap()));
    (Background(node), input, output.lines().map(Result::unwrap))
}

/// Gives whether the broker had a request unread when it died.
fn send_while_broker_fails(machine: &str) -> bool {
    let site = Site::new();
    site.weir("up --dir live --machines 2 --workers 1 --partitions 1");
    let status = site.status("live");
    let signal = |signal: &str, role: &str| {
        let mut processes = status["processes"].as_array().unwrap().iter();
        let pid = &processes.find(|it| it["machine"] == machine && it["role"] == role).unwrap()["pid"];
        assert!(Command::new("kill").args([signal, &pid.to_string()]).status().unwrap().success());
    };
    let (_node, mut input, mut output) = start_kafkajs(status["kafka"].as_str().unwrap());
    writeln!(input, "a").unwrap();
    assert_eq!(output.nth(1).unwrap(), "stored");

    // One of the two leaders dies with the request unanswered, and stays away. The other has had time to answer.
    ["machine", "log"].into_iter().for_each(|role| signal("-STOP", role));
    writeln!(input, "b c d").unwrap();
    assert_eq!(output.next().unwrap(), "sending");
    let address = status["kafka"].as_str().unwrap().split(',').nth(usize::from(machine == "m2")).unwrap();
    let has_request = || {
        let sockets = Command::new("ss").args(["-tnH", "state", "established", "src", address]).output().unwrap();
        sockets.stdout.lines().any(|line| !line.unwrap().starts_with("0 "))
    };
    let (had_request, outcome) = std::thread::scope(|scope| {
        let outcome = scope.spawn(|| output.next());
        until("the request to arrive", || outcome.is_finished() || has_request());
        std::thread::sleep(std::time::Duration::from_millis(500));
        let had_request = has_request();
        signal("-KILL", "log");
        (had_request, outcome.join().unwrap())
    });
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
    had_request
}
