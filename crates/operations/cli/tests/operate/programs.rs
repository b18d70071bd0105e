//! Files that pass for the job's program, and are not.

use std::fs;
use std::time::Duration;

use weir_cluster::LocalCluster;
use weir_cluster::machine::digest_of;

use crate::command::{WEIR, fail, succeed};
use crate::compiled::compile;
use crate::operate::upgrade::{cluster, goes_on, install, layout, layout_of, next_program, wait_until};

#[test]
fn a_savepoint_is_exported_only_by_the_program_that_took_it_or_the_one_that_is_deployed() {
    let folder = tempfile::tempdir().unwrap();
    let (files, next) = (folder.path(), next_program(folder.path()));
    let cluster = cluster(layout_of(&next));
    let (dir, shown) = (cluster.dir(), files.display());
    succeed(dir, "savepoint take --dir . old");
    install(files, "next", "first", "");
    install(files, "next", "next", "never deployed");
    fail(dir, "savepoint export --config cluster.toml old a", "nothing was exported");
    fail(dir, &format!("savepoint export --dir . old a --job {shown}/next"), "nothing was exported");
    assert!(!dir.join("a").exists());

    install(files, "first", "second", "deployed");
    succeed(dir, &format!("upgrade --dir . --job {shown}/second"));
    succeed(dir, "savepoint export --dir . old a");
    succeed(dir, &format!("savepoint export --dir . old b --job {shown}/first"));
}

#[test]
fn a_savepoint_keeps_its_program_through_an_upgrade_that_drops_a_state() {
    let folder = tempfile::tempdir().unwrap();
    let next = next_program(folder.path());
    let cluster = cluster(layout_of(&next));
    let (dir, copy) = (cluster.dir(), cluster.dir().join("m1/programs").join(digest_of(&next).unwrap()));
    succeed(dir, "savepoint take --dir . old");
    fs::remove_file(next).unwrap();
    succeed(dir, &format!("upgrade --dir . --job {WEIR} --drop revisions/count"));
    goes_on(&cluster);
    succeed(dir, "savepoint export --dir . old exported");

    assert!(copy.exists());
    succeed(dir, "savepoint delete --dir . old");
    wait_until(|| !copy.exists());
}

#[test]
fn a_script_or_a_launcher_never_runs_the_job() {
    let folder = tempfile::tempdir().unwrap();
    let (files, shown) = (folder.path(), folder.path().display());
    let next = next_program(files);
    install(files, "/bin/true", "script", "");
    fs::write(files.join("script"), format!("#!/bin/sh\nexec {} \"$@\"\n", next.display())).unwrap();
    install(files, "script", "script", "");
    let launch = format!("std::process::Command::new({next:?}).args(std::env::args().skip(1))");
    compile(&files.join("launcher"), &format!("_ = std::os::unix::process::CommandExt::exec({launch});"));

    fail(files, "up --dir data --job script", "is a script");
    let cluster = LocalCluster::create_temporary(WEIR, &layout(layout_of(&files.join("script")))).unwrap();
    assert!(cluster.up().unwrap_err().to_string().contains("is a script"));
    install(files, "launcher", "script", "");
    wait_until(|| cluster.log_tails(100).contains("is a launcher"));
    assert_eq!(cluster.status().epoch.unwrap_or(0), 0);

    let dir = cluster.dir();
    fail(dir, &format!("upgrade --dir . --job {shown}/launcher"), "is a launcher");
    succeed(dir, &format!("upgrade --dir . --job {shown}/next"));
    goes_on(&cluster);
}

#[test]
fn a_rolling_restart_says_that_it_waits_for_a_job_that_cannot_run() {
    let folder = tempfile::tempdir().unwrap();
    install(folder.path(), "/bin/false", "broken", "");
    let cluster = LocalCluster::create_temporary(WEIR, &layout(layout_of(&folder.path().join("broken")))).unwrap();
    cluster.machines().for_each(|machine| cluster.start(machine).unwrap());
    cluster.wait_until("given a program", Duration::from_secs(120), |status| status.program.is_some()).unwrap();
    fail(cluster.dir(), "restart --dir .", "the job does not run");
    succeed(cluster.dir(), &format!("upgrade --dir . --job {WEIR}"));
    succeed(cluster.dir(), "restart --dir . --timeout 120s");
}

#[test]
fn a_stand_in_must_have_what_it_is_to_check() {
    let server = weir_servers::postgres::Server::start("max_prepared_transactions = 3");
    let cluster = crate::operate::stale_files::three_machines(&crate::operate::stale_files::postgres_section(&server));
    crate::operate::stale_files::await_commits(&cluster);
    next_program(cluster.dir());
    let stock = std::path::Path::new(WEIR).with_file_name("weir-stock");
    fail(cluster.dir(), &format!("set postgres.host localhost --job {} --dir .", stock.display()), "since it lacks");
    succeed(cluster.dir(), "set postgres.host localhost --job next --dir .");
}

/// A cluster that awaits an import, and whose job's `main` is `body`.
fn started_with(folder: &std::path::Path, body: &str) -> LocalCluster {
    compile(&folder.join("job"), body);
    let mut layout = layout(layout_of(&folder.join("job")));
    layout.settings.awaits_import = true;
    let cluster = LocalCluster::create_temporary(WEIR, &layout).unwrap();
    cluster.machines().for_each(|machine| cluster.start(machine).unwrap());
    cluster.wait_until("given a program", Duration::from_secs(120), |status| status.program.is_some()).unwrap();
    cluster
}

#[test]
fn an_importer_that_ends_early_with_success_has_imported_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = started_with(folder.path(), "");
    for part in ["", "--part 0/2"] {
        fail(cluster.dir(), &format!("import --dir . {part} cluster.toml"), "nothing was imported");
    }
}

#[test]
fn up_says_that_the_job_of_an_existing_cluster_is_of_another_build() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = started_with(folder.path(), r#"println!("weir-job other")"#);
    fail(cluster.dir(), "up --dir .", "program was built for an earlier release of Weir");
    succeed(cluster.dir(), &format!("upgrade --dir . --job {WEIR}"));
    succeed(cluster.dir(), "up --dir .");
}
