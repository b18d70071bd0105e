//! The caps and losses that `weir chaos` imposes do hold bytes up. A busy computer can only add to the times.

#![allow(clippy::disallowed_methods, reason = "these are real processes")]

use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use weir_runtime::real::injected::{Effect, Faults, Flapping, Hindrance, Link, VARIABLE};
use weir_runtime::{Address, Durability, Host, real};

const BYTES: usize = 100_000;

/// Runs `test` again in two processes that suffer `faults` and do `work`, and says how long they take.
fn time_of_two(test: &str, faults: impl Fn(&Path) -> Faults, work: impl AsyncFnOnce(Host)) -> Duration {
    let folder = tempfile::tempdir().unwrap();
    if std::env::var_os(VARIABLE).is_some() {
        real::run(folder.path(), work);
        return Duration::MAX;
    }
    let (file, began) = (folder.path().join("faults"), Instant::now());
    faults(folder.path()).save(&file).unwrap();
    let start = |()| Command::new(std::env::current_exe().unwrap()).args([test, "-q"]).env(VARIABLE, &file).spawn();
    for mut child in [(); 2].map(start).map(Result::<Child, _>::unwrap) {
        assert!(child.wait().unwrap().success());
    }
    began.elapsed()
}

fn cap(folder: &Path) -> Vec<Hindrance> {
    let effect = Effect::Cap { bytes_per_second: BYTES as u64, queue: folder.join("queue") };
    vec![Hindrance { effect, flapping: Flapping::default() }]
}

fn on_all_links(outward: Vec<Hindrance>, inward: Vec<Hindrance>) -> Faults {
    Faults { links: vec![Link { ports: 0..u16::MAX, outward, inward, ..Link::default() }], ..Faults::default() }
}

async fn echo(host: Host) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = Address::new("127.0.0.1", listener.local_addr().unwrap().port());
    std::thread::spawn(move || {
        let (socket, _) = listener.accept().unwrap();
        std::io::copy(&mut &socket, &mut &socket)
    });
    let mut connection = host.connect_plainly(&address, BYTES).await.unwrap();
    connection.sender.send(vec![vec![vec![7; BYTES].into()]]).await.unwrap();
    assert_eq!(connection.receiver.receive().await.unwrap(), vec![7; BYTES]);
}

#[test]
fn processes_share_the_cap_of_a_link() {
    // Both directions name one queue here, so it carries four seconds' worth.
    let time = time_of_two("cap_of_a_link", |folder| on_all_links(cap(folder), cap(folder)), echo);
    assert!(time > Duration::from_millis(3500), "{time:?}");
}

#[test]
fn processes_share_the_cap_of_a_disk() {
    let faults = |folder: &Path| Faults { disk_hindrances: cap(folder), ..Faults::default() };
    let time = time_of_two("cap_of_a_disk", faults, async |host| {
        let file = host.disk().create("file").await.unwrap();
        file.append(vec![vec![7; BYTES].into()], Durability::Unsynced).await.unwrap();
        file.read(vec![0..10, 10..BYTES as u64]).await.unwrap();
    });
    assert!(time > Duration::from_millis(3500), "{time:?}");
}

#[test]
fn lost_packets_cost_timeouts() {
    // Of 140 packets, some 20 are lost. Fewer than one in a billion runs lose none.
    let loss = vec![Hindrance { effect: Effect::Loss(0.15), flapping: Flapping::default() }];
    let time = time_of_two("lost_packets", |_| on_all_links(loss.clone(), Vec::new()), echo);
    assert!(time > Duration::from_millis(200), "{time:?}");
}
