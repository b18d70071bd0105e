//! The job outlives the file that it was deployed from, and any copy of it but the last.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use weir_cluster::machine::digest_of;
use weir_cluster::{Layout, Level, LocalCluster, Role};
use weir_runtime::real::injected::{self, Faults};

use crate::command::{WEIR, fail, succeed};
use crate::compiled::compile;
use crate::operate::upgrade::{builds, cluster, goes_on, install, kill_job, layout, layout_of, wait_until};

/// A small job's program, which the test may spoil.
fn stock(dir: &Path) -> PathBuf {
    install(dir, Path::new(WEIR).with_file_name("weir-stock").to_str().unwrap(), "job", "");
    dir.join("job")
}

fn copies(cluster: &LocalCluster, digest: &str) -> Vec<PathBuf> {
    cluster.machines().map(|machine| cluster.dir().join(machine).join("programs").join(digest).join("job")).collect()
}

#[test]
fn billing_goes_on_when_weir_is_overwritten_while_the_cluster_is_down() {
    let folder = tempfile::tempdir().unwrap();
    let (weir, dir) = (folder.path().join("weir"), folder.path().join("data"));
    install(folder.path(), WEIR, "weir", "");
    let _guard = LocalCluster::create(&weir, &dir, &layout(Layout::default())).unwrap().stopping_on_drop().unwrap();
    // Machines that cannot outlive a test keep no copy beforehand.
    let cluster = LocalCluster::open(&weir, &dir).unwrap();
    cluster.up().unwrap();
    let first = builds(&cluster);
    cluster.down().unwrap();

    let script = ["-c", "echo another build >> weir"];
    assert!(std::process::Command::new("sh").args(script).current_dir(&folder).status().unwrap().success());
    cluster.machines().for_each(|machine| cluster.start(machine).unwrap());
    goes_on(&cluster);
    assert_eq!(builds(&cluster), first);
}

#[test]
fn copies_that_are_spoilt_or_gone_are_made_again_from_any_that_is_left() {
    let folder = tempfile::tempdir().unwrap();
    let job = stock(folder.path());
    let (cluster, digest) = (cluster(Layout { is_secure: true, ..layout_of(&job) }), digest_of(&job).unwrap());
    let copies = copies(&cluster, &digest);
    let are_sound = || copies.iter().all(|copy| digest_of(copy).is_ok_and(|found| found == digest));
    fs::remove_file(job).unwrap();

    cluster.down().unwrap();
    copies.iter().for_each(|copy| fs::set_permissions(copy, Permissions::from_mode(0o600)).unwrap());
    fs::write(&copies[0], "damage").unwrap();
    fs::remove_file(&copies[1]).unwrap();
    cluster.up().unwrap();
    goes_on(&cluster);

    // Now only the running processes have it.
    copies.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    wait_until(are_sound);
    kill_job(&cluster);
    goes_on(&cluster);
}

#[test]
fn the_status_warns_of_a_copy_that_cannot_be_made() {
    let folder = tempfile::tempdir().unwrap();
    let (job, faults) = (stock(folder.path()), folder.path().join("faults"));
    let cluster = LocalCluster::create_temporary(WEIR, &layout(layout_of(&job))).unwrap();
    cluster.start_with("m1", &[(injected::VARIABLE, faults.to_str().unwrap())]).unwrap();
    cluster.up().unwrap();
    goes_on(&cluster);
    let copy = &copies(&cluster, &digest_of(&job).unwrap())[0];

    Faults { is_disk_full: true, ..Faults::default() }.save(&faults).unwrap();
    wait_until(|| cluster.status().problems.iter().any(|it| it == "The disk of m1 is full."));
    fs::remove_file(copy).unwrap();
    let is_told = |problem: &String| problem.starts_with("On m1, there is no copy of the job's program");
    wait_until(|| cluster.status().problems.iter().any(is_told));
    assert!(cluster.status().health.level > Level::Well && cluster.process("m1", Role::Worker).is_ok());
    Faults::default().save(&faults).unwrap();
    wait_until(|| copy.exists() && !cluster.status().problems.iter().any(is_told));
}

#[test]
fn a_change_of_settings_leaves_the_copy_that_an_upgrade_is_checking() {
    let (folder, cluster) = (tempfile::tempdir().unwrap(), cluster(Layout::default()));
    let [job, begun, released] = ["job", "begun", "released"].map(|name| folder.path().join(name));
    let pause = "std::thread::sleep(std::time::Duration::from_millis(50))";
    let wait = format!("while !std::fs::exists({released:?}).unwrap() {{ {pause} }}");
    compile(&job, &format!("std::fs::File::create({begun:?}).unwrap(); {wait}"));
    let litter = Vec::from_iter(copies(&cluster, "litter"));

    let is_kept = std::thread::scope(|scope| {
        scope.spawn(|| fail(cluster.dir(), &format!("upgrade --dir . --job {}", job.display()), "no answer"));
        wait_until(|| begun.exists());
        litter.iter().for_each(|path| fs::create_dir_all(path).unwrap());
        succeed(cluster.dir(), "set worker_memory_mib 512 --dir .");
        wait_until(|| !litter.iter().any(|path| path.exists()));
        let is_kept = copies(&cluster, &digest_of(&job).unwrap()).iter().any(|copy| copy.exists());
        fs::write(released, "").unwrap();
        is_kept
    });
    assert!(is_kept);
}
