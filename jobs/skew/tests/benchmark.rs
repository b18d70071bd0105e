//! Small runs of the benchmark on real processes. They need the `weir` program, which `scripts/test` builds.

use std::process::Command;

/// What `weir status` said during a run in which every epoch was right, and no worker was taken for dead.
fn complaints(options: &str) -> Vec<String> {
    let common = "--workers 5 --interval 2s --duration 20s --settle 5s --queue-bytes 16384 --verbose";
    let arguments = common.split(' ').chain(options.split(' '));
    let output = Command::new(env!("CARGO_BIN_EXE_weir-skew")).args(arguments).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{said}");
    said.lines().filter(|line| line.contains("A checkpoint is slow")).map(String::from).collect()
}

fn expect_one_with(complaints: &[String], parts: &[&str]) {
    assert!(complaints.iter().any(|line| parts.iter().all(|part| line.contains(part))), "{complaints:#?}");
}

#[test]
fn status_names_the_task_the_channel_and_the_giant_account() {
    let complaints = complaints("--cases skew --designs fixed --rate 1000 --work 2ms --giant-percent 90");
    expect_one_with(&complaints, &["whose `accounts` has", "on the channel from worker", "hottest key is 9999999"]);
}

#[test]
fn status_names_the_hot_meter() {
    let complaints =
        complaints("--cases skew --designs fixed --rate 1000 --work 2ms --hot-percent 90 --giant-percent 0");
    expect_one_with(&complaints, &["whose `meters` has", "on the channel from worker", "hottest key is 7777777"]);
}

/// A full batch would take the slow worker ten seconds, which is five times as long as it may be silent.
#[test]
fn a_very_slow_worker_is_named_and_is_not_taken_for_dead() {
    let complaints = complaints("--cases slow-receiver --designs fixed --rate 600 --work 2ms");
    expect_one_with(&complaints, &["for worker 0 of m1, whose"]);
}
