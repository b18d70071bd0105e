//! Follows "Upgrading Weir" in the runbook, under load.
//!
//! The later releases are copies of `weir` with one digit changed: see `Versions::own`. They really have a command, a message
//! and a file format that `weir` cannot read.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use weir_catalog::versions::ListBuilds;
use weir_cluster::{Layout, LocalCluster, Role};
use weir_meta::Voters;

use crate::command::{WEIR, fail, succeed};
use crate::operate::upgrade::{layout, wait_until};

/// A copy of `weir` that stands for one so many releases on.
pub fn later_release(files: &Path, releases_on: u8) -> PathBuf {
    stamped(files, char::from(b'0' + releases_on))
}

/// A copy of `weir` that has the cluster versions for which `Versions::own` takes this `digit`.
pub fn stamped(files: &Path, digit: char) -> PathBuf {
    let (path, stamp) = (files.join(format!("weir-{digit}")), b"weir-releases-on: 0");
    let place = fs::read(WEIR).unwrap().windows(stamp.len()).position(|bytes| bytes == stamp).unwrap();
    // This process must never have it open for writing while another thread starts a program.
    assert!(Command::new("cp").arg(WEIR).arg(&path).status().unwrap().success());
    let mut edit = Command::new("sh");
    edit.arg("-c")
        .arg(format!("printf {digit} | dd of=\"$0\" bs=1 seek={} conv=notrunc status=none", place + stamp.len() - 1));
    assert!(edit.arg(&path).status().unwrap().success());
    path
}

/// Ends the load, also if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Whoever forgets `weir down` must not have a machine converted while the others still run 0.1.0.
#[test]
fn up_starts_no_machine_beside_those_of_the_first_release() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 0, ..Layout::default() }).unwrap();
    let note = |machine: &str| cluster.dir().join(machine).join("format");
    cluster.kill("m3").unwrap();
    cluster.machines().for_each(|machine| fs::write(note(machine), "7\n").unwrap());
    fail(cluster.dir(), "up --dir .", "m1 still runs Weir 0.1.0");
    assert_eq!(fs::read_to_string(note("m3")).unwrap(), "7\n");
}

#[test]
fn a_cluster_goes_to_the_next_release_and_back_and_forward_again_under_load() {
    let folder = tempfile::tempdir().unwrap();
    let (link, dir) = (folder.path().join("weir"), folder.path().join("data"));
    let [next, distant] = [1, 2].map(|releases_on| later_release(folder.path(), releases_on));
    let install = |release: &Path| {
        _ = fs::remove_file(&link);
        symlink(release, &link).unwrap();
    };
    let up = || Command::new(&link).args(["up", "--dir"]).arg(&dir).output().unwrap();
    let cluster = LocalCluster::create(WEIR, &dir, &layout(Layout::default())).unwrap().stopping_on_drop().unwrap();
    install(WEIR.as_ref());
    assert!(up().status.success());
    let program = cluster.status().program.unwrap();
    let plan = || succeed(&dir, "plan --dir .");
    let restart = || succeed(&dir, "restart --dir . --timeout 180s");
    let is_held_up_by = |cause: &str| {
        let stores = || Vec::from_iter(cluster.machines().map(|it| cluster.process(it, Role::Store).unwrap().pid));
        let before = stores();
        fail(&dir, "restart --dir . --timeout 0s", "not done yet");
        wait_until(|| plan().contains(cause));
        succeed(&dir, "restart --dir . --cancel");
        assert_eq!(stores(), before);
    };

    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = Stop(&is_over);
        scope.spawn(|| {
            for seed in (1..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                succeed(&dir, &format!("load --dir . --meters 2000 --seconds 10 --seed {seed}"));
            }
        });

        install(&distant);
        is_held_up_by("Upgrade to a release in between first");
        fail(&dir, &format!("upgrade --dir . --job {}", distant.display()), "Upgrade Weir first");

        // One machine is killed on the way, and so comes back with the new release before its turn.
        install(&next);
        fail(&dir, "restart --dir . --timeout 0s", "not done yet");
        wait_until(|| plan().contains("A newer Weir runs on m1"));
        fail(&dir, "raise-version --dir .", "a rolling restart is under way");
        cluster.kill("m3").unwrap();
        assert!(up().status.success());
        wait_until(|| !plan().contains("restarts"));
        assert!(plan().contains("cluster version 4\nA newer Weir runs on m1, m2, m3."), "{}", plan());

        install(WEIR.as_ref());
        restart();
        assert!(!plan().contains("A newer Weir"), "{}", plan());

        install(&next);
        cluster.kill("m2").unwrap();
        assert!(up().status.success());
        fail(&dir, "raise-version --dir .", "m1 runs a build that lacks version 1000");
        restart();
        assert_eq!((rehearsals(&cluster), has_newer_file(&cluster)), (0, false));
        assert!(succeed(&dir, "raise-version --dir .").contains("is at version 1000"));
        wait_until(|| rehearsals(&cluster) > 0 && has_newer_file(&cluster));

        install(WEIR.as_ref());
        is_held_up_by("cannot go back once its version has been raised");
        cluster.kill("m2").unwrap();
        let journal = fs::read(dir.join("m2/meta/voter.journal")).unwrap();
        assert!(String::from_utf8_lossy(&up().stderr).contains("cannot go back once its version has been raised"));
        assert!(fs::read(dir.join("m2/meta/voter.journal")).unwrap() == journal);
        install(&next);
        assert!(up().status.success());

        // All that while the job has run the program that it began with.
        assert_eq!(cluster.status().program, Some(program));
        succeed(&dir, &format!("upgrade --dir . --job {}", next.display()));
    });
    assert!(succeed(&dir, "verify --dir .").contains("Every bill is right"));
}

fn rehearsals(cluster: &LocalCluster) -> u64 {
    let config = cluster.config();
    weir_runtime::real::run(cluster.dir(), async |host| {
        Voters::new(&host, config.id, &config.addresses(Role::Meta)).query(ListBuilds).await.unwrap().rehearsals
    })
}

fn has_newer_file(cluster: &LocalCluster) -> bool {
    let log = |machine| fs::read_to_string(cluster.dir().join(machine).join("logs/log.log")).unwrap();
    cluster.machines().any(|machine| log(machine).contains("writing a page of the log's index in format 255"))
}
