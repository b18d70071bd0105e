//! `weir backup` and `weir restore`, as docs/runbook.md has them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value;
use weir_cluster::{Config, Layout, LocalCluster};
use weir_servers::kafka::Broker;
use weir_servers::s3::S3Server;

use super::incarnations::{Background, Site, until, with_connections, with_database};
use super::next_release::later_release;
use super::upgrade::next_program;
use crate::command::{WEIR, fail};

pub const PILOT: &str = "--machines 1 --partitions 1 --interval 300ms";
pub const IS_DENSE: &str = "SELECT count(*) = max(epoch) AND NOT EXISTS (SELECT 1 FROM log_gaps) FROM epochs";

impl Site {
    pub fn json(&self, arguments: &str) -> Value {
        serde_json::from_str(self.weir(&format!("{arguments} --json")).lines().last().unwrap()).unwrap()
    }

    /// Waits for its first pass.
    pub fn follow(&self, arguments: &str) -> Background {
        let (mut weir, passes) = (Command::new(WEIR), self.path("passes"));
        weir.current_dir(&self.0).args(["backup", "--follow"]).args(arguments.split(' '));
        let follower = Background(weir.stdout(File::create(&passes).unwrap()).spawn().unwrap());
        until("the first pass", || fs::metadata(&passes).unwrap().len() > 0);
        follower
    }

    pub fn destroy(&self, dir: &str) {
        self.weir(&format!("down --dir {dir}"));
        fs::remove_dir_all(self.path(dir)).unwrap();
    }

    fn lengths(&self, folder: &str) -> BTreeMap<PathBuf, u64> {
        let entries = fs::read_dir(self.path(folder)).unwrap().flatten();
        entries.map(|entry| (entry.path(), entry.metadata().unwrap().len())).collect()
    }

    fn file(&self, folder: &str, kind: &str) -> PathBuf {
        self.lengths(folder).into_keys().find(|path| path.to_str().unwrap().contains(&format!("/{kind}-"))).unwrap()
    }

    pub fn count(&self, dir: &str, word: &str) -> usize {
        let all = self.kcat(dir, "-C -e -o beginning").output().unwrap().stdout;
        String::from_utf8_lossy(&all).lines().filter(|line| *line == word).count()
    }
}

#[test]
fn a_cluster_that_is_destroyed_under_load_is_restored_and_its_readers_skip_nothing() {
    let mut drill = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scripts/restore-drill"));
    drill.args("--meters 2000 --seconds 25 --machines 3 --new-machines 2 --producers 2 --interval 500ms".split(' '));
    let output = drill.args(["--weir", WEIR]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["verdict"].as_str().unwrap().starts_with("Every bill is right"), "{report}");
}

#[test]
fn a_pilot_becomes_five_machines_with_all_that_it_had_and_only_once() {
    let site = Site::new();
    let program = next_program(site.0.path());
    site.weir(&format!("up --dir pilot {PILOT} --job {}", program.display()));
    site.send("pilot", "early", 7);
    let as_group = |dir: &str| {
        let mut kcat = Command::new("kcat");
        kcat.args(["-b", site.status(dir)["kafka"].as_str().unwrap(), "-G", "audit", "-e", "-q"]);
        kcat.args(["-X", "auto.offset.reset=earliest", "readings"]).output().unwrap().stdout
    };
    assert_eq!(as_group("pilot"), "early\n".repeat(7).as_bytes());
    until("the records to be billed", || site.ask("pilot", "SELECT count(*) FROM rejects").unwrap() == "7");
    for command in ["epoch keep january", "savepoint take before", "set retention 3days"] {
        site.weir(&format!("{command} --dir pilot"));
    }
    let kept = |dir: &str| ["savepoint list", "settings"].map(|command| site.weir(&format!("{command} --dir {dir}")));
    let before = kept("pilot");
    fs::remove_file(program).unwrap();

    let backup = site.json("backup --dir pilot --to backup --final");
    assert_eq!((&backup["is_final"], &backup["end_offsets"]["readings"][0]), (&true.into(), &7.into()));
    let mut producer = site.offer("pilot", "late");
    fail(&site.0, "set retention 1day --dir pilot", "closed for a final backup");
    fail(&site.0, "backup --dir pilot --to second --final", "closed for a final backup");
    assert_eq!(site.json("backup --dir pilot --to second")["is_final"], false);
    site.weir("down --dir pilot");
    fail(&site.0, "up --dir pilot", "closed for a final backup");
    assert!(site.head("pilot") <= backup["epoch"].as_u64().unwrap() && site.count("pilot", "early") == 7);
    assert!(producer.0.try_wait().unwrap().is_none());
    site.weir("down --dir pilot");

    assert!(site.weir("restore --dir five --from backup --machines 5").contains("no offset or epoch jumps"));
    assert!(producer.0.wait().unwrap().success());
    assert_eq!((as_group("five"), kept("five")), (b"late\n".to_vec(), before));
    until("the last record to be billed", || site.ask("five", "SELECT max(log_offset) FROM rejects").unwrap() == "7");
    assert_eq!(site.ask("five", "SET weir.epoch = 'january'; SELECT count(*) FROM rejects").unwrap(), "7");
    assert_eq!(site.ask("five", IS_DENSE).unwrap(), "t");
    assert_eq!(site.status("five")["missing_copies"], 0);
    fail(&site.0, "backup --dir five --to backup", "another incarnation");

    site.destroy("five");
    assert!(site.weir("restore --dir again --from backup").contains("offsets and epochs jump"));
    assert_eq!(site.ask("again", IS_DENSE).unwrap(), "f");
    site.start("pilot");
    fail(&site.0, "backup --dir pilot --to backup --reopen", "has been restored");
    site.weir("down --dir pilot");
    site.weir("reincarnate --dir pilot");
    site.weir("up --dir pilot");
    assert_eq!(site.ask("pilot", IS_DENSE).unwrap(), "f");
}

#[test]
fn a_final_backup_is_an_ordinary_one_once_its_cluster_is_open_again() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    site.weir("backup --dir live --to backup --final");
    let mut producer = site.offer("live", "late");
    site.weir("restore --dir rehearsal --from backup --jump");
    site.destroy("rehearsal");
    fail(&site.0, "backup --dir live --to elsewhere --reopen", "the final backup is in");
    site.weir("backup --dir live --to backup --reopen");
    assert!(producer.0.wait().unwrap().success());
    site.bill("live");
    assert_eq!((site.count("live", "late"), site.ask("live", IS_DENSE).unwrap()), (1, "t".into()));
    assert!(site.weir("restore --dir new --from backup").contains("offsets and epochs jump"));
}

#[test]
fn what_is_wrong_with_a_backup_is_named_and_changes_nothing() {
    let site = Site::new();
    site.weir(&format!("up --dir live {PILOT}"));
    site.weir("up --dir other --machines 1 --workers 0");
    site.bill("live");
    let follower = site.follow("--dir live --to backup");
    fail(&site.0, "backup --dir live --to elsewhere", "another backup of this cluster is running");
    assert!(!site.path("elsewhere").exists());
    drop(follower);
    let second = site.json("backup --dir live --to backup");
    assert!(second["copied_bytes"].as_u64().unwrap() < 10 << 20, "{second}");
    assert_eq!(site.status("live")["backup_ms"], second["taken_at_ms"]);
    let files = site.lengths("backup");
    for path in files.keys().chain([&site.path("backup")]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
    fail(&site.0, "backup --dir other --to backup", "the backup of another cluster");
    fail(&site.0, "backup --dir live --to live", "other files, such as cluster.toml");
    fail(&site.0, "backup --dir live --to ftp://host/path", "s3://BUCKET/PREFIX");
    fail(&site.0, "restore --dir live --from backup", "already holds a cluster");
    fail(&site.0, "restore --dir new --from other", "there is no backup in");
    assert_eq!(site.lengths("backup"), files);

    let is_refused = |reason: &str| {
        fail(&site.0, "restore --check --from backup", reason);
        fail(&site.0, "restore --dir new --from backup", reason);
        assert!(!site.path("new").exists());
    };
    for (kind, lack) in [("piece", "is missing"), ("point", "was never finished")] {
        let path = site.file("backup", kind);
        let mut bytes = fs::read(&path).unwrap();
        bytes[100] ^= 1;
        for length in [bytes.len(), 0] {
            fs::write(&path, &bytes[..length]).unwrap();
            is_refused(&format!("{} is damaged", path.file_name().unwrap().display()));
        }
        fs::remove_file(path).unwrap();
        is_refused(lack);
        site.weir("backup --dir live --to backup");
        site.weir("restore --check --from backup");
    }
    let stranger = site.path("backup/cluster-0000000000000001-0-0000000000000002");
    File::create(&stranger).unwrap();
    is_refused("the backups of several clusters");
    fs::remove_file(stranger).unwrap();

    let mut interrupted = Command::new(WEIR);
    interrupted.current_dir(&site.0).args("restore --dir new --from backup".split(' '));
    assert!(!interrupted.env("WEIR_CRASH_AT", "meta-before-replace").output().unwrap().status.success());
    fail(&site.0, "up --dir new", "was not finished");
    // A rehearsal beside the cluster disturbs nothing.
    site.weir("restore --dir new --from backup");
    ["new", "live"].into_iter().for_each(|dir| site.bill(dir));
}

#[test]
fn a_backup_of_a_later_release_is_refused() {
    let site = Site::new();
    let next = later_release(site.0.path(), 1);
    for command in ["up --dir live --machines 1 --workers 0", "backup --dir live --to backup"] {
        assert!(Command::new(&next).current_dir(&site.0).args(command.split(' ')).output().unwrap().status.success());
    }
    fail(&site.0, "restore --dir new --from backup", "at version 1000");
    fail(&site.0, "backup --dir live --to backup", "at version 1000");
    assert!(!site.path("new").exists());
}

#[test]
fn a_secured_cluster_is_restored_on_real_machines_and_from_those_on_one_computer() {
    let site = Site::new();
    site.weir(&format!("up --dir pilot {PILOT} --secure"));
    site.bill("pilot");
    site.weir("backup --dir pilot --to backup --final");
    site.weir("configure --from backup --hosts 127.0.0.1,127.0.0.2,127.0.0.3");
    // It lends its ports.
    let lender = LocalCluster::create_temporary(WEIR, &Layout::default()).unwrap();
    let mut config = Config::load(&site.path("cluster.toml")).unwrap();
    config.machines.iter_mut().zip(&lender.config().machines).for_each(|(machine, lent)| machine.ports = lent.ports);
    fs::remove_file(site.path("cluster.toml")).unwrap();
    config.save(&site.path("cluster.toml")).unwrap();

    let on = |name: &str| format!("--config cluster.toml --name {name} --dir data-{name}");
    fail(&site.0, &format!("restore --from backup {}", on("m1")), "the cluster was secured");
    let stranger = format!("--config {}/cluster.toml --name m1 --dir data-m1", lender.dir().display());
    fail(&site.0, &format!("restore --from backup {stranger}"), "another cluster");
    site.weir("credentials create");
    site.weir(&format!("restore --from backup --jump {}", on("m1")));
    fail(&site.0, &format!("restore --from backup {}", on("m1")), "holds a machine");
    // As if it had been interrupted.
    File::create(site.path("data-m1/restore.unfinished")).unwrap();
    fail(&site.0, &format!("machine {}", on("m1")), "was not finished");
    let _machines = ["m1", "m2", "m3"].map(|name| {
        assert!(site.weir(&format!("restore --from backup {}", on(name))).contains("no offset or epoch jumps"));
        let mut weir = Command::new(WEIR);
        Background(
            weir.current_dir(&site.0).arg("machine").args(on(name).split(' ')).stderr(Stdio::null()).spawn().unwrap(),
        )
    });
    until("the machines to serve", || site.json("status --config cluster.toml")["missing_copies"] == 0);
    site.weir("load --config cluster.toml --meters 20 --seconds 20 --speed 100");
    site.weir("verify --config cluster.toml");

    site.weir("backup --config cluster.toml --to second");
    site.weir("restore --dir local --from second --machines 1 --credentials credentials");
    site.weir("verify --dir local --user reader --password-file credentials/passwords/reader");
    let [old, new] =
        ["credentials", "local/credentials"].map(|it| fs::read(site.path(it).join("authority.pem")).unwrap());
    assert_eq!(old, new);
}

#[test]
fn a_job_with_state_in_a_bucket_is_backed_up_to_a_bucket_and_a_rehearsal_leaves_its_own_alone() {
    let (own, mut vault) = (S3Server::start(), S3Server::start());
    let site = with_connections(&own.section());
    let section: toml::Table = toml::from_str(&vault.section()).unwrap();
    let [bucket, endpoint, keys] =
        ["bucket", "endpoint", "credentials_file"].map(|it| section["s3"][it].as_str().unwrap());
    let place = format!("s3://{bucket}/billing?endpoint={endpoint}&credentials_file={keys}");
    site.weir("up --dir original");
    let follower = site.follow(&format!("--dir original --to {place}"));
    // It outlives both the cluster's restart and the bucket's.
    site.weir("down --dir original");
    vault.restart();
    site.weir("up --dir original");
    site.bill("original");
    let billed = site.head("original");
    until("the backup to catch up", || {
        site.json(&format!("restore --check --from {place}"))["epoch"].as_u64() >= Some(billed)
    });
    drop(follower);

    fail(&site.0, &format!("restore --dir rehearsal --from {place}"), "take its bucket away");
    fs::write(site.path("other.toml"), own.section().replace("some/job", "rehearsal")).unwrap();
    site.weir(&format!("restore --dir rehearsal --from {place} --machines 1 --connections other.toml"));
    site.bill("rehearsal");
    let again = format!("restore --dir second --from {place} --machines 1 --connections other.toml");
    fail(&site.0, &again, "has objects of a cluster that went on from this backup");
    ["rehearsal", "original"].into_iter().for_each(|dir| (site.bill(dir), site.destroy(dir)).0);
    own.objects().into_iter().for_each(|object| fs::remove_file(object).unwrap());
    site.weir(&format!("restore --dir new --from {place} --machines 2 --take-over"));
    site.bill("new");

    site.weir("backup --dir new --to folder --final");
    site.weir("restore --dir newer --from folder --machines 1");
    site.bill("newer");
}

#[test]
fn a_job_on_postgresql_goes_on_from_a_final_backup_and_is_refused_with_an_older_one() {
    let (server, site) = with_database();
    site.weir("up --dir original");
    site.weir("backup --dir original --to older");
    site.bill("original");
    site.weir("backup --dir original --to backup --final");
    site.weir("restore --dir new --from backup --machines 2");
    site.bill("new");
    assert_eq!(site.ask("new", IS_DENSE).unwrap(), "t");

    site.weir("down --dir new");
    let contents = || server.query("TABLE public_weir.job; TABLE rejects");
    let before = contents();
    fail(&site.0, "restore --dir stale --from older", "take its database away");
    fail(&site.0, "restore --dir stale --from older --machines 1 --take-over", "is newer than this cluster");
    assert_eq!(contents(), before);
}

#[test]
fn a_job_on_apache_kafka_reads_again_what_came_after_its_backup() {
    let (broker, site) = (Broker::start(), Site::new());
    let java = broker.java_client();
    java.run("create readings 1; create contracts 1; create prices 1; send - readings 0 first");
    fs::write(site.path("kafka.toml"), format!("[kafka]\nbrokers = ['{}']\ngroup = 'billing'", broker.address))
        .unwrap();
    let await_rejects = |dir: &str, offsets: &str| {
        until(offsets, || site.ask(dir, "SELECT log_offset FROM rejects ORDER BY 1").unwrap() == offsets);
    };
    site.weir(&format!("up --dir live {PILOT} --connections kafka.toml"));
    await_rejects("live", "0");
    site.weir("backup --dir live --to backup");
    java.run("send - readings 0 second");
    await_rejects("live", "0\n1");
    site.destroy("live");
    java.run("send - readings 0 third");
    assert!(!site.weir("restore --dir new --from backup").contains("send again"));
    await_rejects("new", "0\n1\n2");
    assert_eq!(site.ask("new", "SELECT count(*) FROM log_gaps WHERE topic = 'readings'").unwrap(), "0");
}

#[test]
fn the_ledger_of_a_closed_cluster_is_verified_as_far_as_it_has_got() {
    let site = Site::new();
    site.weir("up --dir old --machines 1 --workers 1 --partitions 1 --interval 300ms");
    site.bill("old");
    site.weir("set interval 1h --dir old");
    site.weir("savepoint take last --dir old");
    site.send("old", "unread", 5);
    site.weir("backup --dir old --to backup --final");
    let verdict = site.weir("verify --dir old --patience 20s");
    assert!(verdict.starts_with("Every bill is right") && verdict.contains("is closed"), "{verdict}");
}

#[test]
fn a_program_that_was_deployed_from_two_folders_is_restored() {
    let site = Site::new();
    let [first, second] = ["first", "second"].map(|folder| {
        fs::create_dir(site.path(folder)).unwrap();
        next_program(&site.path(folder))
    });
    site.weir(&format!("up --dir live {PILOT} --job {}", first.display()));
    site.weir("savepoint take before --dir live");
    site.weir(&format!("upgrade --dir live --job {}", second.display()));
    site.weir("backup --dir live --to backup");
    site.destroy("live");
    [first, second].iter().for_each(|program| fs::remove_file(program).unwrap());

    site.weir("restore --dir new --from backup");
    site.weir("savepoint export --dir new before exported");
}
