//! A power cut on all machines at once, for real processes and the real disk code.
//!
//! A killed process loses nothing, because the page cache outlives it, and the simulator has a disk of its own. So this
//! records the system calls of a cluster, kills it, and takes from its folders all that those calls had not synced.

mod disk;
mod trace;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use weir_cluster::{LocalCluster, Role};

use self::disk::Disk;
use self::trace::Event;
use crate::command::{WEIR, succeed};

/// A record that is large enough to bypass the page cache, however it is compressed.
const LARGE_RECORD: &str = r"printf '0\treadings\t1\t0\t%s\n' $(head -c 150000 /dev/urandom | base64 -w 0)";

#[test]
fn a_power_cut_everywhere_takes_nothing_that_was_acknowledged() {
    // Not in the usual temporary folder, whose file system may have no direct writes.
    let scratch = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (log, root) = (scratch.path().join("calls"), scratch.path().canonicalize().unwrap().join("disk"));
    std::fs::create_dir(&root).unwrap();

    let (mut strace, cluster) =
        start_traced(&root, &log, &["up --machines 3 --workers 2 --partitions 2 --interval 1s --secure"]);

    succeed(cluster.dir(), "interval 500ms --dir .");
    succeed(cluster.dir(), "load --dir . --meters 500 --seconds 40 --speed 20");
    // At a start, so many files are synced into a machine's folder that any sync might stand in for this one's.
    let broker = cluster.process("m1", Role::Log).unwrap();
    std::fs::remove_dir(&broker.dir).unwrap();
    broker.kill();
    cluster.wait_until("running its broker again", Duration::from_secs(60), |_| broker.dir.exists()).unwrap();
    cluster.wait_until_whole(Duration::from_secs(60)).unwrap();
    let [bills, rejects, records, epochs] = verify(&cluster);
    // It goes last, or the sync of a later record would cover it.
    let mut load = Command::new(WEIR);
    assert!(load.args(["load", "--workload", LARGE_RECORD, "--dir"]).arg(cluster.dir()).status().unwrap().success());
    cluster.machines().for_each(|machine| cluster.kill(machine).unwrap());
    strace.wait().unwrap();

    let events = trace::events(&std::fs::read_to_string(log).unwrap(), &root);
    assert!(events.iter().any(|event| matches!(event, Event::Write { is_direct: true, .. })), "no write was direct");
    let mut disk = Disk::new(&root);
    for event in &events {
        // Founding syncs some folders twice over, so only a power cut at this very moment might show one to be missed.
        if let Event::BeginSync(_, path) = event
            && is_in_folder(path, &["meta", "store"])
        {
            assert_eq!(disk.unsynced_folder_above(path), None, "{} is synced in vain", path.display());
        }
        disk.apply(event);
    }
    cut_power(&disk);

    cluster.up().unwrap();
    let after = verify(&cluster);
    assert_eq!(after[..3], [bills, rejects + 1, records + 1], "acknowledged records were lost");
    assert!(bills > 0 && after[3] > epochs);
}

#[test]
fn a_power_cut_takes_neither_a_copied_program_nor_an_export() {
    let scratch = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [log, root, next] = ["calls", "disk", "next"].map(|name| scratch.path().canonicalize().unwrap().join(name));
    std::fs::create_dir(&root).unwrap();
    let make_next = format!("cp '{WEIR}' next && echo >>next");
    assert!(Command::new("sh").args(["-c", &make_next]).current_dir(&scratch).status().unwrap().success());
    let commands = [
        "up --machines 1 --workers 2 --partitions 2 --interval 1s",
        "load --meters 500 --seconds 40 --speed 20",
        "upgrade --job ../next",
        "savepoint take last",
        "savepoint export last exported",
    ];
    let (mut strace, cluster) = start_traced(&root, &log, &commands);
    let before = verify(&cluster);
    cluster.kill("m1").unwrap();
    strace.wait().unwrap();

    let mut disk = Disk::new(&root);
    trace::events(&std::fs::read_to_string(log).unwrap(), &root).iter().for_each(|event| disk.apply(event));
    cut_power(&disk);
    assert!(["savepoint.json", "state-0"].iter().all(|name| root.join("exported").join(name).exists()));

    // Only the machine's copy is left to run the job.
    std::fs::remove_file(next).unwrap();
    cluster.up().unwrap();
    assert!(cluster.status().program.unwrap().path.ends_with("next"));
    let after = verify(&cluster);
    assert!(before[0] > 0 && after[..3] == before[..3], "{before:?} became {after:?}");
}

/// Runs `commands` of `weir` on the cluster in `root`, which the first of them starts. Gives strace, and the cluster.
fn start_traced(root: &Path, log: &Path, commands: &[&str]) -> (Child, LocalCluster) {
    // The shell says when they have ended, since strace goes on for as long as the machines do.
    let commands = Vec::from_iter(commands.iter().map(|it| format!("'{WEIR}' {it} --dir cluster >&2"))).join(" && ");
    let mut strace = trace::traced("sh", log);
    strace.args(["-c", &format!("{commands}; echo $?")]).current_dir(root).stdout(Stdio::piped());
    let mut strace = strace.spawn().expect("cannot run strace: see scripts/install-test-tools");
    let status = BufReader::new(strace.stdout.take().unwrap()).lines().next().map(Result::unwrap);
    let cluster = LocalCluster::open(WEIR, &root.join("cluster")).unwrap().stopping_on_drop().unwrap();
    assert_eq!(status.as_deref(), Some("0"), "the cluster did not start");
    (strace, cluster)
}

/// Takes all that was not synced, which must be nothing that matters.
fn cut_power(disk: &Disk) {
    let mut harmed = disk.cut_power();
    // Voters and stores were cut off in the middle of writing. Whether they lost too much shows when they start.
    harmed.retain(|path| !is_in_folder(path, &["meta", "store"]));
    // Nothing depends on these.
    harmed.retain(|path| !is_in_folder(path, &["logs"]) && !path.ends_with("disk-trial"));
    assert!(harmed.is_empty(), "these were never synced: {harmed:?}");
}

/// Checks every bill, and counts the bills, rejects, records and epochs.
fn verify(cluster: &LocalCluster) -> [u64; 4] {
    // This command is not traced, so its file must lie on another disk.
    let verdict = succeed(cluster.dir(), "verify --dir . --from-start --progress ../../verified");
    let counts: Vec<u64> = verdict.split(' ').filter_map(|word| word.parse().ok()).collect();
    counts.try_into().unwrap_or_else(|_| panic!("{verdict}"))
}

fn is_in_folder(path: &Path, names: &[&str]) -> bool {
    path.parent().is_some_and(|folder| names.iter().any(|name| folder.ends_with(name)))
}

#[test]
fn verify_syncs_the_folder_of_its_progress() {
    let layout = weir_cluster::Layout { machines: 1, workers: 1, ..Default::default() };
    let (cluster, scratch) = (LocalCluster::temporary(WEIR, &layout).unwrap(), tempfile::tempdir().unwrap());
    let mut strace = Command::new("strace");
    strace.args(["-y", "-e", "trace=fsync,/^rename", WEIR, "verify", "--progress", "progress", "--dir"]);
    let calls = String::from_utf8(strace.arg(cluster.dir()).current_dir(&scratch).output().unwrap().stderr).unwrap();
    let folder = format!("<{}>)", scratch.path().canonicalize().unwrap().display());
    let mut later = calls.lines().skip_while(|call| !call.starts_with("rename"));
    assert!(later.any(|call| call.starts_with("fsync(") && call.contains(&folder)), "{calls}");
}
