//! Upgrades, savepoints and look-ups of the billing job, on real processes.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use weir_cluster::machine::digest_of;
use weir_cluster::{Layout, LocalCluster, Process, Role, Settings};

use crate::command::{WEIR, fail, succeed};

/// Meter 17 belongs to account 5. It reports in three intervals of January 1970, and the last stays open.
pub const RECORDS: &str = r#"
    printf -- '-1\tprices\t1\t0\t{"tariff":1,"from":0,"until":900000,"price":7}\n'
    printf -- '-1\tcontracts\t17\t0\t{"meter":17,"from":0,"until":900000,"account":5,"tariff":1}\n'
    for at in 0 10 900 1800; do printf '0\treadings\t17\t9000000\t{"meter":17,"at":%d,"milli_wh":100}\n' $at; done"#;

pub fn layout(layout: Layout) -> Layout {
    let settings = Settings { interval: Duration::from_millis(500), partitions: 3, ..layout.settings };
    Layout { machines: 3, workers: 3, settings, ..layout }
}

pub fn cluster(changes: Layout) -> LocalCluster {
    LocalCluster::temporary(WEIR, &layout(changes)).unwrap()
}

/// A cluster whose job begins with `program`.
pub fn layout_of(program: &Path) -> Layout {
    Layout { settings: Settings { job: Some(program.into()), ..Settings::default() }, ..Layout::default() }
}

/// Replaces the file `name` in `dir` with a copy of `original` that has another `ending`, and so another digest.
pub fn install(dir: &Path, original: &str, name: &str, ending: &str) {
    let script = format!("cp {original} draft && printf '{ending}' >> draft && mv draft {name}");
    assert!(Command::new("sh").args(["-c", &script]).current_dir(dir).status().unwrap().success());
}

fn processes_of_job(cluster: &LocalCluster) -> impl Iterator<Item = Process> {
    cluster.processes().into_iter().filter(|it| matches!(it.role, Role::Coordinator | Role::Worker))
}

fn kill_coordinators(cluster: &LocalCluster) {
    processes_of_job(cluster).filter(|it| it.role == Role::Coordinator).for_each(|process| process.kill());
}

pub fn kill_job(cluster: &LocalCluster) {
    processes_of_job(cluster).for_each(|process| process.kill());
}

/// The digests of the files that the job's processes run.
pub fn builds(cluster: &LocalCluster) -> BTreeSet<String> {
    processes_of_job(cluster).map(|process| build_of(&process)).collect()
}

fn build_of(process: &Process) -> String {
    digest_of(format!("/proc/{}/exe", process.pid).as_ref()).unwrap()
}

/// Stops the cluster, too.
fn lose_copies(cluster: &LocalCluster) {
    cluster.down().unwrap();
    cluster.machines().for_each(|machine| _ = fs::remove_dir_all(cluster.dir().join(machine).join("programs")));
}

pub fn goes_on(cluster: &LocalCluster) {
    let before = cluster.wait_until_whole(Duration::from_secs(120)).unwrap().epoch;
    wait_until(|| cluster.status().epoch > before.map(|epoch| epoch + 3));
}

/// A copy of the example, which `cargo test --workspace` builds, that the test may spoil.
pub fn next_program(dir: &Path) -> PathBuf {
    let (built, copy) = (Path::new(WEIR).with_file_name("examples/billing-next"), dir.join("next"));
    // A process of its own copies it: a file that any child of this one has open for writing cannot be run.
    let is_copied = Command::new("cp").args([&built, &copy]).status().unwrap().success();
    assert!(is_copied, "build it with `cargo build --release --workspace --example billing-next`");
    copy
}

pub fn send(dir: &Path, script: &str) {
    let load = Command::new(WEIR).args(["load", "--dir", ".", "--workload", script]).current_dir(dir).status();
    assert!(load.unwrap().success());
}

pub fn load(dir: &Path, script: &str) {
    send(dir, script);
    succeed(dir, "verify --dir . --from-start");
}

pub fn states(dir: &Path, arguments: &str) -> Value {
    serde_json::from_str::<Value>(&succeed(dir, &format!("lookup --dir . --json {arguments}"))).unwrap()["states"]
        .take()
}

/// The names of the files that the machine's workers and coordinator run.
fn running(cluster: &LocalCluster, machine: &str) -> Vec<String> {
    let status: Value = serde_json::from_str(&succeed(cluster.dir(), "status --dir . --json")).unwrap();
    let is_of_job = |it: &&Value| it["machine"] == machine && (it["role"] == "worker" || it["role"] == "coordinator");
    let file = |process: &Value| fs::read_link(format!("/proc/{}/exe", process["pid"])).ok();
    let files = status["processes"].as_array().unwrap().iter().filter(is_of_job).filter_map(file);
    files.map(|path| path.file_name().unwrap().to_string_lossy().into_owned()).collect()
}

#[test]
fn the_job_is_upgraded_under_load_and_refuses_to_lose_state() {
    let cluster = cluster(Layout { is_secure: true, ..Layout::default() });
    let (dir, next) = (cluster.dir(), next_program(cluster.dir()));
    let mut loading = Command::new(WEIR);
    loading.args("load --dir . --meters 2000 --seconds 300 --speed 30".split(' ')).current_dir(dir);
    let mut loading = loading.stdout(Stdio::null()).spawn().unwrap();
    succeed(dir, "savepoint take --dir . before");

    fail(dir, "upgrade --dir . --job /bin/true", "gave no answer");
    fail(dir, "upgrade --dir . --job nowhere", "nothing was changed");
    assert!(succeed(dir, "upgrade --dir . --job next --check").contains("New: revisions/count"));
    assert_eq!(running(&cluster, "m2"), ["weir"; 2]);
    assert!(succeed(dir, "upgrade --dir . --job next").contains("The job is upgraded"));
    fail(dir, &format!("upgrade --dir . --job {WEIR}"), "holds `revisions/count`, which this job does not have");

    // Overwriting the file changes nothing for a machine that has its copy. One that has lost it fetches another's.
    fs::write(&next, "#!/bin/sh\n").unwrap();
    cluster.kill("m2").unwrap();
    cluster.wipe("m3").unwrap();
    ["m2", "m3"].into_iter().for_each(|machine| cluster.start(machine).unwrap());
    wait_until(|| running(&cluster, "m2") == ["next"; 2] && running(&cluster, "m3") == ["next"; 2]);

    assert!(loading.wait().unwrap().success());
    assert!(succeed(dir, "verify --dir . --from-start").starts_with("Every bill is right"));
}

#[test]
fn an_overwritten_first_program_never_takes_over() {
    let folder = tempfile::tempdir().unwrap();
    let program = next_program(folder.path());
    let (cluster, digest) = (cluster(layout_of(&program)), digest_of(&program).unwrap());
    let goes_on_as_it_was = || {
        goes_on(&cluster);
        assert_eq!(builds(&cluster), BTreeSet::from([digest.clone()]));
    };

    install(folder.path(), "next", "next", "another build");
    kill_coordinators(&cluster);
    goes_on_as_it_was();
    kill_job(&cluster);
    goes_on_as_it_was();
    fail(cluster.dir(), "import --dir . cluster.toml", "The job runs an earlier build");
    cluster.down().unwrap();
    assert!(succeed(cluster.dir(), "up --dir .").contains("The job runs an earlier build"));
    goes_on_as_it_was();
    succeed(cluster.dir(), "restart --dir . --timeout 120s");
    goes_on_as_it_was();
    fs::remove_file(&program).unwrap();
    kill_job(&cluster);
    goes_on_as_it_was();
    for replace in
        [|dir| install(dir, "/bin/false", "next", ""), |dir: &Path| fs::remove_file(dir.join("next")).unwrap()]
    {
        cluster.down().unwrap();
        replace(folder.path());
        succeed(cluster.dir(), "up --dir .");
        goes_on_as_it_was();
    }

    cluster.wipe("m3").unwrap();
    succeed(cluster.dir(), "up --dir .");
    goes_on_as_it_was();

    // Only when every machine has lost its copy is the file needed.
    let says = |words: &str| cluster.status().health.sentence.contains(words);
    lose_copies(&cluster);
    fail(cluster.dir(), "up --dir .", "The job's program is missing on m");
    fs::write(&program, "#!/bin/sh\n").unwrap();
    wait_until(|| says("is another file"));
    assert_eq!(builds(&cluster), BTreeSet::new());
    next_program(folder.path());
    wait_until(|| cluster.status().problems.is_empty());
    goes_on_as_it_was();

    succeed(cluster.dir(), &format!("upgrade --dir . --job {}", program.display()));
    cluster.down().unwrap();
    fs::remove_file(&program).unwrap();
    succeed(cluster.dir(), "up --dir .");
    goes_on_as_it_was();
}

#[test]
fn a_weir_that_was_replaced_takes_over_the_job_only_by_an_upgrade() {
    let folder = tempfile::tempdir().unwrap();
    install(folder.path(), WEIR, "weir", "");
    let settings = Settings { interval: Duration::from_millis(500), ..Settings::default() };
    let layout = Layout { machines: 3, workers: 3, settings, ..Layout::default() };
    let cluster = LocalCluster::temporary(folder.path().join("weir"), &layout).unwrap();

    let digest = || BTreeSet::from([digest_of(&folder.path().join("weir")).unwrap()]);
    let first = digest();
    install(folder.path(), WEIR, "weir", "another build");
    for kill in [kill_coordinators, kill_job] {
        kill(&cluster);
        goes_on(&cluster);
        assert_eq!(builds(&cluster), first);
    }
    succeed(cluster.dir(), "restart --dir . --timeout 120s");
    goes_on(&cluster);
    assert_eq!(builds(&cluster), first);
    let is_new = |process: &Process| digest().contains(&build_of(process));
    assert!(cluster.processes().iter().filter(|it| it.role == Role::Store).all(is_new));
    succeed(cluster.dir(), &format!("upgrade --dir . --job {}/weir", folder.path().display()));
    goes_on(&cluster);
    assert_eq!(builds(&cluster), digest());
}

#[test]
fn machines_that_start_with_another_weir_run_the_old_one_for_the_job_or_else_say_so() {
    let folder = tempfile::tempdir().unwrap();
    install(folder.path(), WEIR, "weir", "");
    let cluster = LocalCluster::temporary(folder.path().join("weir"), &layout(Layout::default())).unwrap();
    let first = builds(&cluster);
    install(folder.path(), WEIR, "weir", "another build");

    cluster.kill("m3").unwrap();
    cluster.start("m3").unwrap();
    goes_on(&cluster);
    assert_eq!(builds(&cluster), first);
    // Those that ran on have copied it.
    let copy = cluster.dir().join("m2/programs").join(first.first().unwrap()).join("weir");
    wait_until(|| copy.exists());
    lose_copies(&cluster);
    assert!(cluster.up().unwrap_err().to_string().contains("deploy another with `weir upgrade`"));
    assert_eq!(builds(&cluster), BTreeSet::new());
    let import = Command::new(folder.path().join("weir"))
        .args(["import", "--dir", ".", "cluster.toml"])
        .current_dir(cluster.dir())
        .output();
    assert!(String::from_utf8_lossy(&import.unwrap().stderr).contains("The job runs an earlier build"));
    succeed(cluster.dir(), &format!("upgrade --dir . --job {}/weir", folder.path().display()));
    goes_on(&cluster);
}

#[test]
fn a_first_program_that_is_missing_or_broken_is_reported_and_can_be_upgraded() {
    let folder = tempfile::tempdir().unwrap();
    let (broken, next) = (folder.path().join("broken"), next_program(folder.path()));
    let cluster = LocalCluster::create_temporary(WEIR, &layout(layout_of(&broken))).unwrap();
    assert!(cluster.up().unwrap_err().to_string().contains("The job's program is missing"));
    install(folder.path(), "/bin/false", "broken", "");
    wait_until(|| cluster.log_tails(100).matches("coordinator ended").count() >= 6);

    succeed(cluster.dir(), &format!("upgrade --dir . --job {}", next.display()));
    cluster.down().unwrap();
    fs::remove_file(&next).unwrap();
    succeed(cluster.dir(), "up --dir .");
    goes_on(&cluster);
}

#[test]
fn a_machine_with_another_weir_runs_the_jobs_own() {
    let (folder, cluster) = (tempfile::tempdir().unwrap(), cluster(Layout::default()));
    install(folder.path(), WEIR, "weir", "another build");
    cluster.kill("m3").unwrap();
    let other = LocalCluster::open(folder.path().join("weir"), cluster.dir()).unwrap().stopping_on_drop().unwrap();
    other.start("m3").unwrap();
    goes_on(&cluster);
    assert_eq!(builds(&cluster), BTreeSet::from([digest_of(WEIR.as_ref()).unwrap()]));
}

#[test]
fn an_import_with_another_weir_than_the_jobs_says_so() {
    let waiting = Settings { awaits_import: true, ..Settings::default() };
    let cluster = cluster(Layout { settings: waiting, ..Layout::default() });
    let dir = cluster.dir();
    install(dir, WEIR, "other", "another build");
    fs::write(dir.join("history.csv"), "17,1798761600,5,5560\n").unwrap();
    succeed(dir, &format!("upgrade --dir . --job {}", dir.join("other").display()));
    fail(dir, "import --dir . history.csv", "import with the one that was deployed");
    fail(dir, "import --dir . history.csv", "`weir upgrade --job PATH`");
}

#[test]
fn a_savepoint_can_be_looked_into_and_starts_another_cluster() {
    let old = cluster(Layout::default());
    let dir = old.dir();
    load(dir, RECORDS);
    succeed(dir, "savepoint take --dir . january");
    fail(dir, "savepoint take --dir . january", "there is already a savepoint");
    load(dir, r#"printf '0\treadings\t17\t9000000\t{"meter":17,"at":20,"milli_wh":100}\n'"#);

    let bill = |readings: i64| {
        let total = json!({"usage": {"readings": readings, "milli_wh": 100 * readings}, "amount": 700 * readings});
        json!([{"key": [5, 197001], "slot": null, "value": {"total": total, "posted": null}}])
    };
    assert_eq!(states(dir, "accumulate 5")[0]["entries"], bill(5));
    assert_eq!(states(dir, "accumulate/bills 5,197001 --savepoint january")[0]["entries"], bill(4));
    let meter = states(dir, "aggregate 17 --savepoint january");
    let first_interval = json!({"key": 17, "slot": 0, "value": {"seen_first": 3, "seen_last": 0, "milli_wh": 200}});
    assert_eq!((&meter[0]["entries"][1], &meter[1]["entries"][0]["value"]["interval"]), (&first_interval, &json!(2)));
    assert!(succeed(dir, "lookup --dir . aggregate 18").contains("aggregate/open has nothing"));
    fail(dir, "lookup --dir . aggregate seventeen", "is not of the type");
    fail(dir, "lookup --dir . total 17", "only `accept prices/accepted`");

    succeed(dir, "savepoint export --dir . january exported");
    succeed(dir, "savepoint delete --dir . january");
    succeed(dir, "savepoint take --dir . february");
    succeed(dir, "savepoint export --dir . february later");
    succeed(dir, "savepoint delete --dir . february");
    assert_eq!(succeed(dir, "savepoint list --dir ."), "");

    let new =
        cluster(Layout { settings: Settings { awaits_import: true, ..Settings::default() }, ..Layout::default() });
    let import = format!("import --dir . --savepoint {}", dir.join("exported").display());
    fail(new.dir(), &import, "say so with --new-input");
    fail(new.dir(), &format!("{import} --new-input"), "the export is not complete");
    let import = format!("{import} --new-input --allow-incomplete");
    let spoil = |file: &str, change: &dyn Fn(Vec<u8>) -> Vec<u8>, complaint: &str| {
        let (path, sound) = (dir.join(file), fs::read(dir.join(file)).unwrap());
        fs::write(&path, change(sound.clone())).unwrap();
        fail(new.dir(), &import, complaint);
        fs::write(path, sound).unwrap();
    };
    spoil("exported/state-1", &|bytes| [&bytes[..9], &[!bytes[9]], &bytes[10..]].concat(), "it is damaged");
    spoil("exported/savepoint.json", &|_| br#"{"format": 2}"#.to_vec(), "the exported savepoint has format 2");
    // The bills of the later export are sound, and just as long.
    spoil("exported/state-1", &|_| fs::read(dir.join("later/state-1")).unwrap(), "it is not of this export");
    let edit = |bytes: Vec<u8>| {
        let mut index: Value = serde_json::from_slice(&bytes).unwrap();
        index["origin"]["offsets"]["readings"]["0"] = json!(99);
        index.to_string().into_bytes()
    };
    spoil("exported/savepoint.json", &edit, "is damaged, or was edited");
    succeed(new.dir(), &import);
    assert_eq!(states(new.dir(), "aggregate 17"), meter);

    // A reading that the savepoint has is a duplicate, and a new one adds to the old bill, at the old price.
    let more =
        r#"for at in 10 30; do printf '0\treadings\t17\t9000000\t{"meter":17,"at":%d,"milli_wh":100}\n' $at; done"#;
    let load = Command::new(WEIR).args(["load", "--dir", ".", "--workload", more]).current_dir(new.dir()).status();
    assert!(load.unwrap().success());
    wait_until(|| states(new.dir(), "accumulate 5")[0]["entries"] != bill(4));
    assert_eq!(states(new.dir(), "aggregate/closed 17")[0]["entries"][1]["value"]["seen_first"], 0b1011);
    assert_eq!(states(new.dir(), "accumulate 5")[0]["entries"], bill(5));
}

#[test]
fn a_cluster_that_starts_from_a_savepoint_lists_the_bills_and_held_readings_that_do_not_change_again() {
    let old = cluster(Layout::default());
    load(old.dir(), RECORDS);
    load(old.dir(), r#"printf '0\treadings\t18\t9000000\t{"meter":18,"at":0,"milli_wh":30}\n'"#);
    succeed(old.dir(), "savepoint take --dir . last");
    succeed(old.dir(), "savepoint export --dir . last exported");
    old.down().unwrap();

    let new =
        cluster(Layout { settings: Settings { awaits_import: true, ..Settings::default() }, ..Layout::default() });
    succeed(new.dir(), &format!("import --dir . --new-input --savepoint {}", old.dir().join("exported").display()));
    wait_until(|| new.status().epoch > Some(0));
    let ask = |query: &str| {
        let ledger = format!("postgresql://weir@{}/weir", new.ledger()[0]);
        let output = Command::new("psql").args([&ledger, "-XAtF", " ", "-c", query]).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };
    // A node may answer that it cannot be sure.
    let rows = |query| (0..10).find_map(|_| ask(query)).expect("the ledger does not answer");
    let bills = rows("SELECT account, readings, charge, posted, epoch FROM bills");
    assert_eq!(bills, "5 4 0.000000002800 0.000000000000 1\n");
    assert_eq!(rows("SELECT meter, readings, milli_wh, epoch FROM held"), "18 1 30 1\n");
}

#[test]
fn a_folder_or_a_description_of_another_format_is_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    fs::create_dir(dir.join("m1")).unwrap();
    fs::write(dir.join("m1/format"), "2\n").unwrap();
    let config = "id = \"0123456789abcdef0123456789abcdef\"\n[[machine]]\nname = \"m1\"\nhost = \"127.0.0.1\"\n\
                  roles = [\"meta\", \"store\", \"log\", \"ledger\"]\n";
    fs::write(dir.join("cluster.toml"), config).unwrap();
    for command in ["format", "machine"] {
        fail(dir, &format!("{command} --config cluster.toml --name m1 --dir m1"), "the machine's folder has format 2");
    }
    assert_eq!(fs::read_dir(dir.join("m1")).unwrap().count(), 1);

    // From before there were versions. Its voter would take the journal for damaged, so none may start.
    fs::create_dir(dir.join("old")).unwrap();
    fs::write(dir.join("old/owner"), "machine m1 of cluster 01234567\n").unwrap();
    for command in ["format", "machine"] {
        fail(dir, &format!("{command} --config cluster.toml --name m1 --dir old"), "the machine's folder has format 0");
    }
    assert!(!dir.join("old/meta").exists());
    fs::write(dir.join("cluster.toml"), "format = 2\nwhatever = true\n").unwrap();
    fail(dir, "status --config cluster.toml", "cluster.toml has format 2");
}

pub fn wait_until(condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(60), "it did not happen in a minute");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn a_look_up_leaves_out_a_value_that_is_too_large_for_an_answer() {
    let cluster = cluster(Layout::default());
    let dir = cluster.dir();
    let contract = r#"-1\tcontracts\t7\t0\t{"meter":7,"from":%d,"until":%d,"account":5,"tariff":1}\n"#;
    let contracts = format!("for n in $(seq 100000); do printf -- '{contract}' $((n * 900)) $((n * 900 + 900)); done");
    load(dir, &format!("{contracts}\n{RECORDS}"));
    let found =
        Command::new(WEIR).args(["lookup", "--dir", ".", "--json", "tariff join", "7"]).current_dir(dir).output();
    let found = String::from_utf8(found.unwrap().stdout).unwrap();
    assert!(found.len() < 4 << 20 && found.contains(r#""left_out":1"#), "{found:.500}");
}

#[test]
fn the_program_is_not_blamed_while_most_stores_are_away() {
    let cluster = cluster(Layout::default());
    goes_on(&cluster);
    let stores = Vec::from_iter(cluster.processes().into_iter().filter(|it| it.role == Role::Store).skip(1));
    stores.iter().for_each(Process::pause);
    std::thread::scope(|scope| {
        let dir = cluster.dir();
        // Once a change waits for the stores, readers wait too.
        fail(dir, "savepoint delete --dir . none", "most stores do not answer");
        scope.spawn(move || fail(dir, "lookup --dir . aggregate 17", "most stores do not answer"));
        fail(dir, &format!("upgrade --dir . --job {WEIR}"), "most stores do not answer");
    });
    stores.iter().for_each(Process::resume);
}
