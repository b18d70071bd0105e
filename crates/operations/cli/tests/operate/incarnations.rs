//! Restores, copies and new foundings, as docs/runbook.md has them, with kcat and psql as the clients that live through them.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use weir_servers::postgres::Server;
use weir_servers::s3::S3Server;

use crate::command::{WEIR, fail, succeed};

const PATIENCE: Duration = Duration::from_secs(60);
const SHAPE: &str = "--machines 3 --workers 2 --partitions 1 --interval 300ms";

/// A folder with clusters in it, which are stopped at the end.
pub struct Site(pub tempfile::TempDir);

impl Site {
    pub fn new() -> Site {
        Site(tempfile::tempdir().unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn weir(&self, arguments: &str) -> String {
        succeed(&self.0, arguments)
    }

    pub fn status(&self, dir: &str) -> serde_json::Value {
        let output = Command::new(WEIR).args(["status", "--json", "--dir"]).arg(self.path(dir)).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    /// Starts a cluster, whether or not its job can run.
    pub fn start(&self, dir: &str) {
        let output = Command::new(WEIR).args(["up", "--dir"]).arg(self.path(dir)).output().unwrap();
        println!("weir up --dir {dir}: {output:?}");
    }

    pub fn in_background(&self, arguments: &str) -> Background {
        let mut weir = Command::new(WEIR);
        Background(weir.args(arguments.split(' ')).current_dir(&self.0).stderr(Stdio::null()).spawn().unwrap())
    }

    pub fn await_problem(&self, dir: &str, words: &str) {
        until(words, || {
            let status = self.status(dir);
            println!("the problems of {dir}: {}", status["problems"]);
            status.to_string().contains(words)
        });
    }

    /// Sends more input, and checks all output.
    pub fn bill(&self, dir: &str) {
        if fs::read_to_string(self.path("connections.toml")).is_ok_and(|text| text.contains("[postgres]")) {
            // `weir verify` reads only the built-in ledger.
            self.send(dir, "bad", 5);
            let offsets = self.kcat(dir, "-C -e -o beginning -f %o\\n").output().unwrap().stdout;
            let offsets = String::from_utf8(offsets).unwrap().trim().to_owned();
            let rejected = || self.ask(dir, "SELECT log_offset FROM rejects ORDER BY 1");
            return until("each record to be rejected once", || rejected().as_ref() == Ok(&offsets));
        }
        self.weir(&format!("load --dir {dir} --meters 20 --seconds 20 --speed 100"));
        self.weir(&format!("verify --dir {dir}"));
        let verdict = self.weir(&format!("verify --dir {dir} --from-start"));
        assert!(verdict.starts_with("Every bill is right"), "{verdict}");
    }

    pub fn copy(&self, from: &str, to: &str) {
        copy(&self.path(from), &self.path(to));
    }

    pub fn ask(&self, dir: &str, sql: &str) -> Result<String, String> {
        let address = self.status(dir)["ledger"][0].as_str().unwrap().to_owned();
        let mut psql = Command::new("psql");
        psql.arg(format!("postgresql://weir@{address}/weir")).args(["-XqAt", "-v", "VERBOSITY=verbose", "-c", sql]);
        let output = psql.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    pub fn head(&self, dir: &str) -> u64 {
        self.ask(dir, "SELECT max(epoch) FROM epochs").unwrap().parse().unwrap()
    }

    fn assert_expired(&self, dir: &str, condition: &str) {
        let answer = self.ask(dir, &format!("SELECT count(*) FROM bills_changes WHERE {condition}"));
        assert!(answer.as_ref().is_err_and(|error| error.contains("72000")), "{condition} gives {answer:?}");
    }

    pub fn kcat(&self, dir: &str, arguments: &str) -> Command {
        let mut kcat = Command::new("kcat");
        kcat.args(["-b", self.status(dir)["kafka"].as_str().unwrap(), "-t", "readings", "-p", "0"]);
        kcat.args(["-X", "reconnect.backoff.max.ms=200"]).args(arguments.split(' ')).stderr(Stdio::null());
        kcat
    }

    /// Sends one record, and goes on trying for as long as that takes.
    pub fn offer(&self, dir: &str, word: &str) -> Background {
        let mut kcat = self.kcat(dir, "-P -E -X enable.idempotence=true").stdin(Stdio::piped()).spawn().unwrap();
        writeln!(kcat.stdin.take().unwrap(), "{word}").unwrap();
        Background(kcat)
    }

    /// The job rejects these records.
    pub fn send(&self, dir: &str, word: &str, count: usize) {
        let mut kcat = self.kcat(dir, "-P -X enable.idempotence=true").stdin(Stdio::piped()).spawn().unwrap();
        kcat.stdin.take().unwrap().write_all(format!("{word}\n").repeat(count).as_bytes()).unwrap();
        assert!(kcat.wait().unwrap().success());
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for entry in fs::read_dir(&self.0).unwrap().flatten() {
            Command::new(WEIR).args(["down", "--dir"]).arg(entry.path()).output().unwrap();
        }
    }
}

/// A process that is killed at the end.
pub struct Background(pub Child);

impl Background {
    pub fn signal(&self, signal: &str) {
        assert!(Command::new("kill").args([signal, &self.0.id().to_string()]).status().unwrap().success());
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

pub fn until(goal: &str, condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE, "waited in vain for: {goal}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn readers_that_outlive_two_restores_from_one_copy_skip_nothing_in_silence() {
    let site = Site::new();
    site.weir(&format!("up --dir live {SHAPE}"));
    site.bill("live");
    fail(&site.0, "reincarnate --dir live", "in use by a running machine");
    site.weir("down --dir live");
    site.copy("live", "backup");
    site.weir("up --dir live");
    let [output, errors] = ["read", "errors"].map(|name| File::create(site.path(name)).unwrap());
    let consumer =
        Background(site.kcat("live", "-C -u -E -o beginning").stdout(output).stderr(errors).spawn().unwrap());
    let read = |word| fs::read_to_string(site.path("read")).unwrap().lines().filter(|line| *line == word).count();
    site.send("live", "lost", 50);
    site.bill("live");
    until("the records that will be lost", || read("lost") == 50);

    for (word, count) in [("new", 500), ("newer", 1000)] {
        let seen = site.head("live");
        // Its first fetch comes when the log has grown past its offset again, so nothing looks out of range.
        consumer.signal("-STOP");
        site.weir("down --dir live");
        site.copy("backup", "live");
        site.weir("reincarnate --dir live");
        site.weir("up --dir live");
        // A consumer gets to the end though no record follows the gap.
        let mut to_the_end = Background(site.kcat("live", "-C -e -o beginning").stdout(Stdio::null()).spawn().unwrap());
        assert!(to_the_end.0.wait().unwrap().success());
        site.send("live", word, count);
        consumer.signal("-CONT");
        until("all new records", || {
            println!("{} of {count} are read, and kcat says {:?}", read(word), fs::read_to_string(site.path("errors")));
            read(word) == count
        });
        site.bill("live");

        site.assert_expired("live", &format!("epoch > {seen}"));
        site.assert_expired("live", &format!("epoch - {seen} > 0"));
        site.assert_expired("live", &format!("epoch > {}", site.head("live") + 1_000_000));
        let kept = "SELECT max(epoch) FROM epochs WHERE epoch < (SELECT min(epoch) FROM log_gaps)";
        let kept = site.ask("live", kept).unwrap();
        assert!(site.ask("live", &format!("SET weir.epoch = {kept}; SELECT count(*) FROM bills")).is_ok());
        assert_eq!(site.ask("live", &format!("SET weir.epoch = {kept}; SELECT count(*) FROM log_gaps")).unwrap(), "0");
        let changes = |condition: &str| site.ask("live", &format!("SELECT count(*) FROM bills_changes {condition}"));
        assert_eq!(changes(&format!("WHERE epoch > {kept} OR epoch <= {kept}")), changes(""));
        assert!(changes(&format!("WHERE epoch > {kept}")).is_ok() && changes("").is_ok());
    }

    // The gaps of a restore from a restored cluster follow its own. A plain restart adds none.
    for command in ["reincarnate --dir live", "reincarnate --dir live --nothing-lost"] {
        site.weir("down --dir live");
        site.weir(command);
        site.weir("up --dir live");
        site.bill("live");
        assert_eq!(site.ask("live", "SELECT count(*) FROM log_gaps WHERE topic = 'readings'").unwrap(), "2");
    }
}

/// librdkafka commits no offset for a batch without records, so a group stays before the gap for as long as it is the end.
#[test]
fn retention_leaves_a_quiet_partitions_reader_in_range() {
    let site = Site::new();
    site.weir(&format!("up --dir live {SHAPE} --retention 2s"));
    site.send("live", "kept", 5);
    site.weir("down --dir live");
    site.weir("reincarnate --dir live");
    site.weir("up --dir live");
    let brokers = weir_cluster::LocalCluster::open(WEIR, &site.path("live")).unwrap().kafka();
    weir_clients::block_on(async |host| weir_kafka::Client::new(&host, brokers).create_topic("other", 1).await)
        .unwrap();
    let in_other = |arguments: &str| site.kcat("live", &format!("-t other {arguments}"));
    let mut other = in_other("-P -X enable.idempotence=true").stdin(Stdio::piped()).spawn().unwrap();
    other.stdin.take().unwrap().write_all(b"elsewhere\n").unwrap();
    assert!(other.wait().unwrap().success());
    until("retention", || in_other("-C -e -o beginning").output().unwrap().stdout.is_empty());

    site.weir("set retention 1h --dir live");
    site.send("live", "new", 2);
    assert_eq!(site.kcat("live", "-C -e -o 5").output().unwrap().stdout, b"new\nnew\n");
}

#[test]
fn a_copy_is_closed_until_it_is_told_that_nothing_was_lost_and_then_nothing_jumps() {
    let site = Site::new();
    site.weir(&format!("up --dir original {SHAPE}"));
    site.weir("down --dir original");
    site.copy("original", "copy");
    for command in ["up --dir copy", "set retention 1h --dir copy", "backup --dir copy --to backup --final"] {
        fail(&site.0, command, "runs from a copy of its folders");
    }
    site.weir("down --dir copy");
    site.weir("reincarnate --dir copy --nothing-lost");
    site.weir("up --dir copy");
    site.bill("copy");
    let is_dense = "SELECT count(*) = max(epoch), (SELECT count(*) FROM log_gaps) FROM epochs";
    assert_eq!(site.ask("copy", is_dense).unwrap(), "t|0");
    site.weir("down --dir copy");
    site.copy("copy", "second");
    fail(&site.0, "up --dir second", "runs from a copy of its folders");
}

/// After a loss the original may run again, and then needs its ports.
#[test]
fn the_final_restore_of_a_copy_gets_its_ports_only_if_the_original_will_never_run() {
    for (option, inherits) in [(" --nothing-lost", true), ("", false)] {
        let site = Site::new();
        site.weir("up --dir original --machines 1 --partitions 1 --interval 300ms");
        let brokers = site.status("original")["kafka"].clone();
        site.weir("down --dir original");
        site.copy("original", "copy");
        site.weir(&format!("reincarnate --dir copy{option}"));
        site.weir("up --dir copy");
        site.weir("backup --dir copy --to backup --final");
        site.weir("down --dir copy");
        site.weir("restore --from backup --dir restored");
        assert_eq!(site.status("restored")["kafka"] == brokers, inherits);
    }
}

#[test]
fn old_files_that_are_copied_into_the_same_folders_give_out_no_offset_again() {
    let site = Site::new();
    site.weir(&format!("up --dir live {SHAPE}"));
    site.weir("down --dir live");
    site.copy("live", "old");
    site.weir("up --dir live");
    site.send("live", "lost", 5);
    site.weir("down --dir live");
    let mut put_back = Command::new("sh");
    put_back.args(["-c", "find live -type f -delete && cp -a old/. live"]).current_dir(&site.0);
    assert!(put_back.status().unwrap().success());

    fail(&site.0, "up --dir live", "runs from a copy of its folders");
    let mut producer = site.offer("live", "new");
    std::thread::sleep(Duration::from_secs(3));
    assert!(producer.0.try_wait().unwrap().is_none(), "the copy has answered a producer");
    site.weir("down --dir live");
    site.weir("reincarnate --dir live");
    site.weir("up --dir live");
    assert!(producer.0.wait().unwrap().success());
    assert_eq!(site.kcat("live", "-C -e -o 5").output().unwrap().stdout, b"new\n");
}

pub fn with_connections(sections: &str) -> Site {
    let site = Site::new();
    fs::write(site.path("connections.toml"), sections).unwrap();
    site.weir(&format!("up --dir first {SHAPE} --connections connections.toml"));
    site.bill("first");
    site.weir("down --dir first");
    // A folder that is only renamed is no copy.
    fs::rename(site.path("first"), site.path("original")).unwrap();
    site.weir("up --dir original");
    site.bill("original");
    site.weir("down --dir original");
    site
}

pub fn with_database() -> (Server, Site) {
    let server = Server::start("max_prepared_transactions = 4");
    let section = format!("[postgres]\nhost = '127.0.0.1'\nport = {}\ndatabase = 'weir'\nuser = 'weir'\n", server.port);
    (server, with_connections(&section))
}

/// `contents` shows all that a cluster could change. `refusal` is what the original says once the copy has taken over.
fn take_over_only_by_command(site: &Site, contents: impl Fn() -> String, refusal: &str) {
    let before = contents();
    site.copy("original", "copy");
    site.start("copy");
    site.await_problem("copy", "runs from a copy of its folders");
    site.weir("down --dir copy");
    assert_eq!(contents(), before);
    site.weir("up --dir original");
    site.bill("original");
    site.weir("down --dir original");

    site.copy("original", "copy");
    site.weir("reincarnate --dir copy --nothing-lost");
    site.weir("up --dir copy");
    site.bill("copy");
    assert_eq!(site.ask("copy", "SELECT count(*) = max(epoch) FROM epochs").unwrap(), "t");
    site.weir("down --dir copy");
    let before = contents();
    site.start("original");
    site.await_problem("original", refusal);
    assert_eq!(contents(), before);
}

#[test]
fn a_copy_takes_over_a_database_only_by_the_command() {
    let (server, site) = with_database();
    let contents = || server.query("TABLE public_weir.job; SELECT gid FROM pg_prepared_xacts ORDER BY 1");
    take_over_only_by_command(&site, contents, "is newer than this cluster");
}

#[test]
fn a_copy_takes_over_a_bucket_only_by_the_command() {
    let server = S3Server::start();
    let site = with_connections(&server.section());
    let contents = || format!("{:?}", std::collections::BTreeSet::from_iter(server.objects()));
    take_over_only_by_command(&site, contents, "is newer than the catalog");
}

/// A database with prepared transactions can be neither copied nor dropped. Readers see none of their rows.
pub fn commit_prepared(server: &Server) {
    until("the job's sessions to end", || {
        server.query("SELECT 1 FROM pg_stat_activity WHERE application_name ~ '^weir:'").is_empty()
    });
    for name in server.query("SELECT gid FROM pg_prepared_xacts").lines() {
        server.query(&format!("COMMIT PREPARED '{name}'"));
    }
}

#[test]
fn a_restored_cluster_is_refused_by_a_newer_database_and_goes_on_with_one_of_its_own_time() {
    let (server, site) = with_database();
    commit_prepared(&server);
    server.query_in("postgres", "CREATE DATABASE backup TEMPLATE weir OWNER weir");
    site.copy("original", "backup");
    site.weir("up --dir original");
    site.bill("original");
    let seen = site.head("original");
    site.weir("down --dir original");

    site.weir("reincarnate --dir backup");
    site.start("backup");
    site.await_problem("backup", "is newer than this cluster");
    site.weir("down --dir backup");
    commit_prepared(&server);
    server.query_in("postgres", "DROP DATABASE weir WITH (FORCE)");
    server.query_in("postgres", "ALTER DATABASE backup RENAME TO weir");
    site.weir("up --dir backup");
    site.bill("backup");
    site.assert_expired("backup", &format!("epoch > {seen}"));
    let after_gap = "SELECT count(*) FROM bills_changes WHERE epoch >= (SELECT max(epoch) FROM log_gaps)";
    assert!(site.ask("backup", after_gap).is_ok());
}

#[test]
fn a_restored_cluster_deletes_nothing_from_a_bucket_that_lacks_its_state_and_takes_over_one_that_has_it() {
    let server = S3Server::start();
    let site = with_connections(&server.section());
    copy(&server.bucket_folder(), &site.path("bucket"));
    let needed = server.objects();
    site.copy("original", "backup");
    site.weir("up --dir original");
    site.bill("original");
    site.weir("down --dir original");
    needed.iter().for_each(|object| _ = fs::remove_file(object));
    let newer = server.objects();

    site.weir("reincarnate --dir backup");
    site.start("backup");
    site.await_problem("backup", "cannot read the checkpoint");
    assert!(!newer.is_empty() && newer.iter().all(|object| object.exists()));
    for object in &needed {
        fs::copy(site.path("bucket").join(object.strip_prefix(server.bucket_folder()).unwrap()), object).unwrap();
    }
    site.bill("backup");
    let is_mentioned = || site.weir("status --dir backup").contains("until `weir take-over`");
    until("the status to mention the objects that wait", is_mentioned);
    site.weir("take-over --dir backup");
    assert!(!is_mentioned());
    until("the lost objects to be swept", || !newer.iter().any(|object| object.exists()));
    site.weir("down --dir backup");
    site.start("original");
    site.await_problem("original", "is newer than the catalog");
}

#[test]
fn a_reincarnated_copy_deletes_only_its_own_objects_and_the_original_can_go_on_without_it() {
    let server = S3Server::start();
    let site = with_connections(&server.section());
    let shared = server.objects();
    let of_copy = || Vec::from_iter(server.objects().into_iter().filter(|object| !shared.contains(object)));
    site.copy("original", "copy");
    site.weir("reincarnate --dir copy");
    site.weir("up --dir copy");
    site.bill("copy");
    let earlier = of_copy();
    until("a sweep", || !earlier.iter().all(|object| object.exists()));
    site.weir("down --dir copy");
    assert_eq!(shared.iter().find(|object| !object.exists() && !object.to_string_lossy().contains("0-sweep")), None);

    site.start("original");
    site.await_problem("original", "is newer than the catalog");
    fail(&site.0, "take-over --dir original", "is newer than the catalog");
    of_copy().into_iter().for_each(|object| _ = fs::remove_file(object));
    site.bill("original");
}

#[test]
fn a_machine_of_a_former_founding_is_turned_away() {
    let site = Site::new();
    site.weir("up --dir live --machines 5 --workers 2 --partitions 1 --interval 300ms");
    site.bill("live");
    site.weir("down --dir live");
    site.copy("live/m5", "former");
    for name in ["m1", "m2", "m3", "m4", "m5"] {
        fs::remove_dir_all(site.path("live").join(name)).unwrap();
        site.weir(&format!("format --config live/cluster.toml --name {name} --dir live/{name}"));
    }
    site.weir("reincarnate --dir live");
    site.weir("up --dir live");
    site.bill("live");
    site.weir("down --dir live");

    site.copy("former", "live/m5");
    // It waits for all machines.
    let _up = site.in_background("up --dir live");
    let log = || fs::read_to_string(site.path("live/m5/logs/store.log")).unwrap();
    until("the store to be turned away", || log().contains("of a former incarnation"));
    site.bill("live");
}

#[test]
fn a_cluster_that_is_founded_again_still_awaits_its_import() {
    let site = Site::new();
    site.weir(&format!("up --dir live {SHAPE} --awaits-import"));
    site.weir("down --dir live");
    site.weir("reincarnate --dir live");
    site.weir("reincarnate --dir live");
    fail(&site.0, "reincarnate --dir live --nothing-lost", "cannot be taken back");
    site.weir("up --dir live");
    fs::write(site.path("meters"), "1\n2\n").unwrap();
    let history = "7,1796082300,2 --history-meters meters";
    site.weir(&format!("import --dir live --history {history}"));
    site.send("live", "bad", 5);
    let verdict = site.weir(&format!("verify --dir live --imported {history}"));
    assert!(verdict.starts_with("Every bill is right") && verdict.contains("from 5 records"), "{verdict}");
}

#[test]
fn a_file_that_lists_fewer_voters_than_were_configured_founds_nothing() {
    let site = Site::new();
    site.weir("configure --hosts 127.0.0.1,127.0.0.2,127.0.0.3");
    let whole = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let only_first = &whole[..whole.match_indices("[[machine]]").nth(1).unwrap().0];
    for text in [only_first, &only_first.replace("voters = 3", "")] {
        fs::write(site.path("short.toml"), text).unwrap();
        fail(&site.0, "format --config short.toml --name m1 --dir m1", "Give every machine the same file");
        assert!(!site.path("m1").exists());
    }
    site.weir("configure --config one.toml --hosts 127.0.0.1");
    site.weir("format --config one.toml --name m1 --dir m1");

    // Whoever formats a second time, from a file with no count, must not be told to add one and try again.
    let one = fs::read_to_string(site.path("one.toml")).unwrap();
    fs::write(site.path("one.toml"), one.replace("voters = 1", "")).unwrap();
    fail(&site.0, "format --config one.toml --name m1 --dir m1", "already holds a voter");
}
