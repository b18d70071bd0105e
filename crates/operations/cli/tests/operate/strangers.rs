//! What another user of the same computer can do, who reaches every port and can read what is not private.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use reqwest::Method;
use serde_json::json;
use weir_cluster::{Layout, LocalCluster, Role};
use weir_console::{Access, Client};

use crate::command::{WEIR, fail};
use crate::operate::http::{one_machine, request, send};

#[test]
fn a_stranger_cannot_change_an_open_cluster_or_have_it_run_a_program() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { workers: 1, ..one_machine(false) }).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let (program, trace) = (folder.path().join("program"), folder.path().join("ran"));
    crate::compiled::compile(&program, &format!("std::fs::File::create({trace:?}).unwrap();"));
    let upgrade = json!({ "path": program, "is_rehearsal": true });

    for route in weir_console::routes().into_iter().filter(|route| route.access == Access::Administer) {
        let ask = || request(&cluster, Method::POST, route.path).body(upgrade.to_string());
        for answer in [send(ask()), send(ask().header("authorization", "Weir 00"))] {
            assert!(!trace.exists(), "{route:?} ran the program");
            assert_eq!(answer.status, 401, "{route:?}");
        }
    }
    let mut guessed = cluster.config().clone();
    guessed.id.0 ^= 1;
    let refusal = Client::new(&guessed, None).unwrap().post::<_, ()>("/api/upgrade", &upgrade).unwrap_err();
    assert!(format!("{refusal:#}").contains("cluster.toml") && !trace.exists(), "{refusal:#}");

    // The owner can. It is no job's program, so the upgrade goes no further.
    Client::new(cluster.config(), None).unwrap().post::<_, ()>("/api/upgrade", &upgrade).unwrap_err();
    assert!(trace.exists());
}

/// A `cluster.toml` for `cluster` by which the console of its one machine is on a port that a stranger has taken.
fn with_console_taken(cluster: &LocalCluster) -> TcpListener {
    let (taken, mut config) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.config().clone());
    config.machines[0].ports.console = taken.local_addr().unwrap().port();
    config.save(&cluster.dir().join("taken.toml")).unwrap();
    taken
}

#[test]
fn a_command_does_not_believe_a_stranger_on_the_port_of_a_console() {
    let cluster = LocalCluster::create_temporary(WEIR, &one_machine(false)).unwrap();
    let taken = with_console_taken(&cluster);
    std::thread::spawn(move || {
        for mut stream in taken.incoming().flatten() {
            _ = stream.read(&mut [0; 4096]);
            _ = stream.write_all(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}");
        }
    });
    fail(cluster.dir(), "savepoint list --config taken.toml", "has not proved to be of this cluster");
}

#[test]
fn a_stranger_who_is_called_cannot_pass_the_owners_proof_on() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(false)).unwrap();
    let (taken, console) = (with_console_taken(&cluster), cluster.config().machines[0].address(Role::Machine));
    std::thread::spawn(move || {
        for near in taken.incoming().flatten() {
            let far = TcpStream::connect((console.host.as_str(), console.port)).unwrap();
            for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                std::thread::spawn(move || (std::io::copy(&mut from, &mut to), to.shutdown(std::net::Shutdown::Write)));
            }
        }
    });
    fail(cluster.dir(), "set retention 6days --config taken.toml", "has not proved to be of this cluster");
}

/// The mark is in every message, so it reaches whoever has taken the port of a process that is down.
#[test]
fn the_mark_of_an_open_cluster_does_not_open_its_voter() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(false)).unwrap();
    let voter = cluster.config().machines[0].address(Role::Meta);
    let (mark, call, status) = (cluster.config().id.realm().mark().to_be_bytes(), [0; 8], [0, 0, 0, 1, 1]);
    let frame = [&b"WME2"[..], &mark, &call, &status].concat();

    let mut stream = TcpStream::connect((voter.host.as_str(), voter.port)).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    stream.write_all(&[&(frame.len() as u32).to_be_bytes()[..], &frame].concat()).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap_or(0), 0, "the voter answers");
}

#[test]
fn nothing_that_a_cluster_writes_is_open_to_other_users() {
    let root = tempfile::tempdir().unwrap();
    let cluster = root.path().join("cluster");
    fs::create_dir(&cluster).unwrap();
    fs::set_permissions(&cluster, fs::Permissions::from_mode(0o755)).unwrap();
    let weir = |arguments: &str| {
        let script = format!("umask 0 && exec \"$0\" {arguments} --dir cluster");
        Command::new("sh")
            .args(["-c", &script, WEIR])
            .current_dir(&root)
            .stdout(Stdio::null())
            .status()
            .unwrap()
            .success()
    };
    let commands =
        ["up --secure --machines 1 --interval 1s", "savepoint take first", "savepoint export first exported"];
    let has_run = commands.into_iter().all(weir) && weir(&format!("upgrade --job {WEIR}"));
    assert!(weir("down") && has_run);

    let paths: Vec<_> = [cluster, root.path().join("exported")].iter().flat_map(|top| everything_in(top)).collect();
    for name in ["voter.journal", "machine.log", "programs", "savepoint.json", "users.toml"] {
        assert!(paths.iter().any(|path| path.ends_with(name)), "there is no {name}");
    }
    let open: Vec<_> = paths.iter().filter(|path| path.metadata().unwrap().permissions().mode() & 0o077 != 0).collect();
    assert!(open.is_empty(), "{open:#?}");
}

pub fn everything_in(path: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(path).into_iter().flatten();
    entries.flat_map(|entry| everything_in(&entry.unwrap().path())).chain([path.to_owned()]).collect()
}
