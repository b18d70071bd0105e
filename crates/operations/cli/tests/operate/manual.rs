//! The manual's steps, on machines as operators have them.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::process::Command;

use weir_cluster::{Config, LocalCluster, Role, Socket};

use super::backups::PILOT;
use super::http::{request_to, send, try_send};
use super::incarnations::{Site, until};
use super::password;
use crate::command::{WEIR, fail};

fn owners_in(folder: &Path) -> Vec<u32> {
    let entries = fs::read_dir(folder).into_iter().flatten().flat_map(|entry| owners_in(&entry.unwrap().path()));
    entries.chain([folder.metadata().unwrap().uid()]).collect()
}

#[test]
fn what_root_restores_or_formats_belongs_to_the_owner_of_the_folder() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    site.weir("backup --dir live --to backup");
    site.weir("down --dir live");
    // Only root can act for another account.
    let own = rustix::process::geteuid();
    let account = if own.is_root() { 64_123 } else { own.as_raw() };
    for (dir, command) in [("restored", "restore --from backup"), ("formatted", "format")] {
        fs::create_dir(site.path(dir)).unwrap();
        chown(site.path(dir), Some(account), None).unwrap();
        site.weir(&format!("{command} --config live/cluster.toml --name m1 --dir {dir}"));
        let owners = owners_in(&site.path(dir));
        assert!(owners.len() > 5 && owners.iter().all(|owner| *owner == account), "{command}: {owners:?}");
    }

    fs::create_dir_all(site.path("home/programs")).unwrap();
    fs::write(site.path("home/programs/mine"), "").unwrap();
    fail(&site.0, "restore --from backup --config live/cluster.toml --name m1 --dir home", "programs is not empty");
    assert!(site.path("home/programs/mine").exists());
}

#[test]
fn a_cluster_file_is_secured_in_the_encoding_that_it_was_saved_in() {
    for encode in [u16::to_le_bytes, u16::to_be_bytes] {
        let site = Site::new();
        site.weir("configure --hosts 127.0.0.1");
        let text = fs::read_to_string(site.path("cluster.toml")).unwrap().replace('\n', "\r\n");
        let bytes = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(encode));
        fs::write(site.path("cluster.toml"), bytes).unwrap();
        site.weir("credentials create");
        assert!(Config::load(&site.path("cluster.toml")).unwrap().security.is_some());
    }
}

/// The machines that have a connection to the port of any ledger node.
fn callers_of(cluster: &LocalCluster) -> Vec<String> {
    let is_node = |address: &str| cluster.ledger().iter().any(|node| node.to_string() == address);
    let pids = Vec::from_iter(Socket::list().unwrap().into_iter().filter(|(_, socket)| is_node(&socket.remote)));
    let processes = cluster.processes().into_iter().filter(|process| pids.iter().any(|(pid, _)| *pid == process.pid));
    processes.map(|process| process.machine).collect()
}

/// docs/deploying.md opens that port only to readers.
#[test]
fn no_machine_needs_the_postgresql_port_of_another() {
    for options in ["", "--secure"] {
        let site = Site::new();
        site.weir(&format!(
            "up --dir live --machines 3 --ledgers 2 --workers 1 --partitions 1 --interval 300ms {options}"
        ));
        let cluster = LocalCluster::open(WEIR, &site.path("live")).unwrap();
        let without = cluster.config().machines.iter().find(|it| !it.roles.contains(&Role::Ledger)).unwrap();
        let query = |user: &str, sql: &str| {
            let request = request_to(&cluster, without, reqwest::Method::POST, "/api/sql");
            let request = request.body(serde_json::json!({ "sql": sql }).to_string());
            if options.is_empty() { request } else { request.basic_auth(user, Some(password(&cluster, user))) }
        };
        let user = if options.is_empty() { "weir" } else { "reader" };
        assert!(send(query(user, "SELECT current_user")).body.contains(&format!(r#"[["{user}"]]"#)));

        until("that connection to end", || callers_of(&cluster).is_empty());

        let endless = query(user, "SELECT max(value) FROM generate_series(1, 9000000000000) value");
        let asking = std::thread::spawn(move || try_send(endless).map(drop));
        until("the query to reach the node", || {
            matches!(&callers_of(&cluster)[..], [only] if *only != without.name) || asking.is_finished()
        });
        assert!(!asking.is_finished(), "the node was not reached through its own machine");
        // The node sees the end of the connection that leads to it.
        cluster.kill(&without.name).unwrap();
        until("the connection to end", || callers_of(&cluster).is_empty());
    }
}

#[test]
fn an_open_machine_whose_name_resolves_to_loopback_is_refused_before_it_restarts() {
    let site = Site::new();
    site.weir("configure --hosts node1.example.test");
    fs::write(site.path("hosts"), "127.0.0.1 localhost\n127.0.1.1 node1.example.test\n").unwrap();
    for command in ["check-machine", "machine"] {
        let mut weir = Command::new("unshare");
        weir.args(["-rmn", "sh", "-c", r#"mount --bind hosts /etc/hosts && exec timeout 60 "$@""#, "-", WEIR, command]);
        weir.args("--config cluster.toml --name m1 --dir m1 --insecure".split(' ')).current_dir(&site.0);
        let said = String::from_utf8(weir.output().unwrap().stderr).unwrap();
        assert!(said.contains("resolves to 127.0.1.1") && said.contains("/etc/hosts"), "{command}: {said}");
    }
}

#[test]
fn a_savepoint_that_has_read_nothing_of_its_input_is_not_exported_as_complete() {
    let site = Site::new();
    site.weir(&format!("up --dir first {PILOT}"));
    site.weir("savepoint take one --dir first");
    site.weir("savepoint export one one --complete --dir first");
    site.destroy("first");
    ["second", "third"].iter().for_each(|dir| drop(site.weir(&format!("up --dir {dir} {PILOT} --awaits-import"))));
    LocalCluster::open(WEIR, &site.path("second")).unwrap().process("m1", Role::Coordinator).unwrap().pause();
    site.weir("import --savepoint one --new-input --dir second");
    site.send("second", "unread", 20);

    site.weir("savepoint take two --latest --dir second");
    fail(&site.0, "savepoint export two whole --complete --dir second", "up to offset 0, and it ends at 20");
    site.weir("savepoint export two two --dir second");
    fail(&site.0, "import --savepoint two --new-input --dir third", "--allow-incomplete");
}
