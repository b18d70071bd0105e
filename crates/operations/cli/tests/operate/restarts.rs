//! Machines that start again with another `weir`, another address, or other files.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Command;
use std::thread::JoinHandle;
use std::time::Duration;

use weir_cluster::settings::{Changed, Set};
use weir_cluster::{Config, Layout, LocalCluster, Role, Status};
use weir_console::Client;

use crate::command::{WEIR, fail, succeed};
use crate::compiled::compile;
use crate::operate::http::one_machine;
use crate::operate::upgrade::{goes_on, install, layout, wait_until};

const PATIENCE: Duration = Duration::from_secs(120);

#[test]
fn a_rolling_restart_follows_a_link_and_leaves_the_machines_up_if_that_weir_would_not_start() {
    let folder = tempfile::tempdir().unwrap();
    let (files, link, dir) = (folder.path(), folder.path().join("weir"), folder.path().join("data"));
    let relink = |target: &str| {
        _ = fs::remove_file(&link);
        symlink(target, &link).unwrap();
    };
    relink(WEIR);
    let cluster = LocalCluster::create(WEIR, &dir, &one_machine(false)).unwrap().stopping_on_drop().unwrap();
    assert!(Command::new(&link).args(["up", "--dir"]).arg(&dir).status().unwrap().success());
    let store = cluster.process("m1", Role::Store).unwrap();
    let is_held_up_by = |cause: &str| {
        fail(&dir, "restart --dir . --timeout 0s", "not done yet");
        wait_until(|| succeed(&dir, "plan --dir .").contains(cause));
        wait_until(|| cluster.status().problems.iter().any(|problem| problem.contains(cause)));
        assert!(store.is_running());
    };

    compile(&files.join("broken"), r#"eprintln!("no such thing"); std::process::exit(1)"#);
    relink("broken");
    is_held_up_by("no such thing");

    // To `weir`, that is the same as being of another format itself.
    let (note, format) = (dir.join("m1/format"), fs::read(dir.join("m1/format")).unwrap());
    fs::write(&note, "1\n").unwrap();
    install(files, WEIR, "next", "another build");
    relink("next");
    is_held_up_by("the machine's folder has format 1");

    fs::write(note, format).unwrap();
    succeed(&dir, "restart --dir . --timeout 120s");
    let store = cluster.process("m1", Role::Store).unwrap();
    assert!(fs::read_link(format!("/proc/{}/exe", store.pid)).unwrap().ends_with("next"));
}

/// The console's threads write to their sockets until the very moment at which the next `weir` takes over.
#[test]
fn sigpipe_stays_ignored_while_a_machine_becomes_its_next_run() {
    let folder = tempfile::tempdir().unwrap();
    let (link, dir, seen) = (folder.path().join("weir"), folder.path().join("data"), folder.path().join("seen"));
    symlink(WEIR, &link).unwrap();
    let _cluster = LocalCluster::create(WEIR, &dir, &one_machine(false)).unwrap().stopping_on_drop().unwrap();
    assert!(Command::new(&link).args(["up", "--dir"]).arg(&dir).status().unwrap().success());
    let script =
        format!("#!/bin/sh\n[ $1 = machine ] && grep SigIgn /proc/self/status > {seen:?}\nexec {WEIR:?} \"$@\"\n");
    fs::remove_file(&link).unwrap();
    fs::write(&link, script).unwrap();
    fs::set_permissions(&link, fs::Permissions::from_mode(0o755)).unwrap();

    succeed(&dir, "restart --dir . --timeout 120s");
    let seen = fs::read_to_string(seen).unwrap();
    let ignored = u64::from_str_radix(seen.split_whitespace().last().unwrap(), 16).unwrap();
    const SIGPIPE: u32 = 13;
    assert_ne!(ignored & 1 << (SIGPIPE - 1), 0, "{seen}");
}

/// Makes a program `name` that leaves the file `NAME.began`, and ends when there is a `NAME.end`. As a machine, it is `weir`.
fn compile_waiting(files: &Path, name: &str) {
    let path = files.join(name);
    let (began, end) = (path.with_extension("began"), path.with_extension("end"));
    let body = format!(
        r#"if std::env::args().nth(1).is_some_and(|word| word == "machine") {{
            _ = std::os::unix::process::CommandExt::exec(std::process::Command::new({WEIR:?}).args(std::env::args().skip(1)));
        }}
        std::fs::write({began:?}, "").unwrap();
        while std::fs::exists({began:?}).unwrap() && !std::fs::exists({end:?}).unwrap() {{
            std::thread::sleep(std::time::Duration::from_millis(20));
        }}"#
    );
    compile(&path, &body);
}

/// A cluster whose next `weir` is the waiting program `next`. Those called `early` and `late` check changes.
struct Waiting {
    cluster: LocalCluster,
    files: tempfile::TempDir,
}

impl Waiting {
    fn start(machines: Layout) -> Waiting {
        let folder = tempfile::tempdir().unwrap();
        let (files, link, dir) = (folder.path(), folder.path().join("weir"), folder.path().join("data"));
        ["early", "late", "next"].into_iter().for_each(|name| compile_waiting(files, name));
        fs::write(
            files.join("systems"),
            "[postgres]\nhost = 'old'\ndatabase = 'weir'\nuser = 'weir'\nclear_text = true\n",
        )
        .unwrap();
        let layout = Layout { connections: Config::load_connections(&files.join("systems")).unwrap(), ..machines };
        let cluster = LocalCluster::create(WEIR, &dir, &layout).unwrap().stopping_on_drop().unwrap();
        symlink(WEIR, &link).unwrap();
        assert!(Command::new(&link).args(["up", "--dir"]).arg(&dir).status().unwrap().success());
        fs::remove_file(&link).unwrap();
        symlink("next", &link).unwrap();
        Waiting { cluster, files: folder }
    }

    fn has_begun(&self, name: &str) -> bool {
        self.files.path().join(name).with_extension("began").exists()
    }

    fn end(&self, name: &str) {
        fs::write(self.files.path().join(name).with_extension("end"), "").unwrap();
    }

    fn has_logged(&self, words: &str) -> bool {
        fs::read_to_string(self.cluster.dir().join("m1/logs/machine.log")).unwrap().contains(words)
    }

    /// `m1` is busy with it for as long as its `checker` runs. It ends with an error.
    fn change(&self, checker: &str) -> JoinHandle<String> {
        let (mut config, checker) = (self.cluster.config().clone(), Some(self.files.path().join(checker)));
        config.machines.truncate(1);
        let request = Set { name: "postgres.host".into(), value: "new".into(), patience: None, checker, delete: None };
        let post = move || Client::new(&config, None)?.post::<_, Changed>("/api/settings/set", &request);
        std::thread::spawn(move || format!("{:#}", post().unwrap_err()))
    }

    /// Begins it when `m1` has found the cluster whole, and only waits to hear that the next `weir` would start.
    fn change_in_the_last_moment(&self) -> JoinHandle<String> {
        wait_until(|| self.has_begun("next"));
        let late = self.change("late");
        wait_until(|| self.has_begun("late"));
        self.end("next");
        wait_until(|| self.has_logged("takes no more changes") || late.is_finished());
        late
    }
}

fn expect(change: JoinHandle<String>, words: &str) {
    let answer = change.join().unwrap();
    assert!(answer.contains(words), "{answer}");
}

#[test]
fn a_rolling_restart_lets_every_change_be_answered_even_one_that_begins_in_the_last_moment() {
    let waiting = Waiting::start(one_machine(false));
    let store = waiting.cluster.process("m1", Role::Store).unwrap();

    let early = waiting.change("early");
    wait_until(|| waiting.has_begun("early"));
    fail(waiting.cluster.dir(), "restart --dir . --timeout 0s", "not done yet");
    wait_until(|| waiting.has_logged("the rolling restart waits for") || waiting.has_begun("next"));
    assert!(!waiting.has_begun("next"), "the restart went on beside a change");
    waiting.end("early");
    expect(early, "it gave no answer");

    let late = waiting.change_in_the_last_moment();
    expect(waiting.change("early"), "nothing was changed");
    waiting.end("late");
    expect(late, "it gave no answer");
    wait_until(|| !store.is_running());
    // Its database has never existed.
    let lacks_only_that = |status: &Status| {
        status.is_whole() && matches!(&status.problems[..], [it] if it.contains("without an answer from the database"))
    };
    waiting.cluster.wait_until("whole", PATIENCE, lacks_only_that).unwrap();
}

#[test]
fn a_machine_does_not_restart_if_another_has_failed_while_it_answered_its_last_change() {
    let waiting = Waiting::start(Layout { machines: 3, ..one_machine(false) });
    let (cluster, store) = (&waiting.cluster, waiting.cluster.process("m1", Role::Store).unwrap());
    fail(cluster.dir(), "restart --dir . --timeout 0s", "not done yet");
    let late = waiting.change_in_the_last_moment();
    cluster.kill("m3").unwrap();
    cluster.wait_until("missing m3", PATIENCE, |status| !status.is_whole()).unwrap();
    waiting.end("late");
    expect(late, "it gave no answer");
    wait_until(|| waiting.has_logged("takes changes again") || !store.is_running());
    assert!(store.is_running(), "the restart took the quorum away");

    waiting.end("early");
    expect(waiting.change("early"), "it gave no answer");
    cluster.start("m3").unwrap();
    cluster.wait_until("restarting m1", PATIENCE, |_| !store.is_running()).unwrap();
}

#[test]
fn a_voter_of_three_moves_to_a_new_address_and_no_other_machine_restarts() {
    let cluster = LocalCluster::temporary(WEIR, &layout(Layout { is_secure: true, ..Layout::default() })).unwrap();
    let (dir, path) = (cluster.dir(), LocalCluster::config_path(cluster.dir()));
    let give_m1 = |host: &str| {
        let mut file: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        file["machine"][0]["host"] = host.into();
        fs::write(dir.join("draft"), file.to_string()).unwrap();
        fs::rename(dir.join("draft"), &path).unwrap();
        LocalCluster::open_any(WEIR, dir).unwrap()
    };
    goes_on(&cluster);
    let voters = ["m2", "m3"].map(|machine| cluster.process(machine, Role::Meta).unwrap());

    cluster.wipe("m1").unwrap();
    let moved = give_m1("127.0.0.2");
    succeed(dir, "credentials issue --name m1 --dir .");
    cluster.start("m1").unwrap();
    goes_on(&moved);
    // A command with the old file is told of the move, unless it now misses the leader.
    let is_told = || Status::of(cluster.config()).problems.iter().any(|problem| problem.contains("runs at 127.0.0.2"));
    wait_until(|| is_told() || moved.status().leader(Role::Meta).is_some_and(|leader| leader.machine == "m1"));
    let mut others = moved.config().clone();
    others.machines.remove(0);
    let client = Client::new(&others, None).unwrap();
    wait_until(|| client.get::<serde_json::Value>("/status.json").unwrap()["problems"] == serde_json::json!([]));
    assert!(voters.iter().all(|voter| voter.is_running()));

    // An old file leads nobody back, and the voter that has moved now has to make the quorum.
    give_m1("127.0.0.1");
    cluster.kill("m3").unwrap();
    cluster.process("m2", Role::Store).unwrap().kill();
    let has_joined = |status: &Status| status.epoch.is_some() && !status.problems.iter().any(|it| it.contains("On m2"));
    moved.wait_until("serving without m3", PATIENCE, has_joined).unwrap();
    crate::operate::stale_files::await_commits(&moved);
}

#[test]
fn voters_that_swap_addresses_are_followed_only_at_a_restart() {
    let cluster = crate::operate::upgrade::cluster(Layout::default());
    let path = LocalCluster::config_path(cluster.dir());
    ["m1", "m2"].into_iter().for_each(|machine| cluster.kill(machine).unwrap());
    let mut file: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let first = file["machine"][0]["ports"].clone();
    file["machine"][0]["ports"] = std::mem::replace(&mut file["machine"][1]["ports"], first);
    fs::write(&path, file.to_string()).unwrap();
    ["m1", "m2"].into_iter().for_each(|machine| cluster.start(machine).unwrap());

    let log = || fs::read_to_string(cluster.dir().join("m3/logs/machine.log")).unwrap();
    for machine in ["m1", "m2"] {
        let (refusal, news) = (format!("cannot follow the voter of {machine}"), format!("{machine} has moved"));
        wait_until(|| log().contains(&refusal) || log().contains(&news));
        assert!(!log().contains(&news), "m3 now has one address for two voters");
    }
    cluster.kill("m3").unwrap();
    cluster.start("m3").unwrap();
    goes_on(&LocalCluster::open_any(WEIR, cluster.dir()).unwrap());
}

#[test]
fn the_status_warns_of_credentials_that_no_process_could_start_with() {
    let cluster = LocalCluster::temporary(WEIR, &one_machine(true)).unwrap();
    let is_told = || cluster.status().problems.iter().any(|it| it.starts_with("On m1, no process could start again"));
    succeed(cluster.dir(), "credentials issue --name m1 --host 192.0.2.2 --dir .");
    wait_until(is_told);
    succeed(cluster.dir(), "credentials issue --name m1 --dir .");
    cluster.wait_until_whole(PATIENCE).unwrap();
}
