//! What a machine needs in a container: to be process 1, and to be called by a service's name.

use std::process::Command;
use std::time::{Duration, Instant};

use reqwest::Method;
use rustix::process::{Pid, Signal, kill_process};
use weir_cluster::{Layout, LocalCluster};

use super::{PATIENCE, one_machine, request, send, try_send};
use crate::command::{WEIR, fail, succeed};
use crate::operate::password;

fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < PATIENCE, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn a_machine_that_is_process_1_serves_and_ends_on_a_signal() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(false)).unwrap();
    cluster.down().unwrap();
    let is_ready = || try_send(request(&cluster, Method::GET, "/ready")).is_ok_and(|answer| answer.status == 200);
    for (signal, code) in [(Signal::TERM, 143), (Signal::INT, 130)] {
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-current-user", "--pid", "--kill-child", "--mount-proc", WEIR]);
        command.args("machine --config cluster.toml --name m1 --dir m1 --until-input-ends".split(' '));
        let mut container = command.current_dir(cluster.dir()).stdin(std::process::Stdio::piped()).spawn().unwrap();
        wait_until("it is ready", is_ready);
        let first = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", container.id())).unwrap();
        kill_process(Pid::from_raw(first.trim().parse().unwrap()).unwrap(), signal).unwrap();
        wait_until("it has ended", || container.try_wait().unwrap().is_some());
        assert_eq!((container.wait().unwrap().code(), is_ready()), (Some(code), false));
    }
}

#[test]
fn every_machine_answers_to_a_shared_name_until_that_is_taken_away() {
    const NAME: &str = "ledger.example.com";
    let cluster = LocalCluster::temporary(WEIR, &Layout { workers: 1, ..one_machine(true) }).unwrap();
    let (dir, ca, port) = (cluster.dir(), cluster.config().authority_file().unwrap(), cluster.ledger()[0].port);
    // With `hostaddr`, the name is only checked, and not looked up.
    let place = format!("host={NAME} hostaddr=127.0.0.1 port={port} sslmode=verify-full sslrootcert={}", ca.display());
    let answers = || {
        let mut psql = Command::new("psql");
        psql.args(["-Xc", "SELECT 1", &format!("{place} user=reader dbname=weir")]);
        let is_let_in = psql.env("PGPASSWORD", password(&cluster, "reader")).output().unwrap().status.success();
        (is_let_in, send(request(&cluster, Method::GET, "/health").header("host", NAME)).status)
    };
    fail(dir, "credentials renew --also-named good,https://bad --dir .", "neither a host's name nor an IP address");
    assert_eq!(answers(), (false, 421));

    succeed(dir, &format!("credentials renew --also-named {NAME},10.0.0.100 --dir ."));
    succeed(dir, "credentials renew --dir .");
    succeed(dir, "credentials issue --name m1 --dir .");
    wait_until("the name is taken up", || answers() == (true, 200));
    assert_eq!(send(request(&cluster, Method::GET, "/health").header("host", "other.example.com")).status, 421);

    succeed(dir, "credentials renew --also-named= --dir .");
    wait_until("the name is gone", || answers() == (false, 421));
}
