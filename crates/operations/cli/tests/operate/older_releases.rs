//! Follows "Upgrading from older releases" in docs/changing.md.
//!
//! The older releases are copies of `weir` that have only their cluster versions: see `Versions::own`.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::backups::PILOT;
use super::incarnations::{Site, until};
use super::next_release::stamped;
use super::upgrade::next_program;
use crate::command::{WEIR, fail};

const OLD_PROGRAM: &str = "the job's program was built with Weir 0.2.0";
const BILLED: &str = "SELECT count(*), sum(readings) FROM bills";

impl Site {
    /// What stands for 0.2.0, and what stands for 0.3.0.
    fn older_releases(&self) -> [PathBuf; 2] {
        ['a', 'b'].map(|digit| stamped(self.0.path(), digit))
    }

    fn install(&self, release: impl AsRef<Path>) {
        _ = fs::remove_file(self.path("installed"));
        symlink(release, self.path("installed")).unwrap();
    }

    fn run_installed(&self, arguments: &str) {
        let mut weir = Command::new(self.path("installed"));
        let output = weir.current_dir(&self.0).args(arguments.split(' ')).output().unwrap();
        assert!(output.status.success(), "weir {arguments}: {}", String::from_utf8_lossy(&output.stderr));
    }

    /// Both `weir restart` and the machines refuse this build, so the cluster `live` keeps all of its processes.
    fn assert_not_upgraded(&self, cause: &str) {
        let before = fs::read_link(self.path("installed")).unwrap();
        let pids = || {
            let processes = self.status("live")["processes"].take();
            Vec::from_iter(processes.as_array().unwrap().iter().map(|process| process["pid"].clone()))
        };
        let running = pids();
        self.install(WEIR);
        fail(&self.0, "restart --dir live", cause);
        assert!(!self.weir("plan --dir live").contains("restarts"));

        let older =
            Command::new(&before).current_dir(&self.0).args("restart --dir live --timeout 0s".split(' ')).output();
        assert!(String::from_utf8_lossy(&older.unwrap().stderr).contains("not done yet"));
        until("the machine to refuse", || self.weir("plan --dir live").contains(cause));
        self.weir("restart --dir live --cancel");
        assert_eq!(pids(), running);
        self.install(before);
    }
}

#[test]
fn a_rolling_upgrade_needs_the_release_before_at_its_own_version() {
    let site = Site::new();
    let [second, third] = site.older_releases();
    site.install(&second);
    site.run_installed(&format!("up --dir live {PILOT} --job {}", second.display()));
    site.assert_not_upgraded("the cluster runs Weir 0.2.0");

    site.install(&third);
    site.run_installed("down --dir live");
    assert!(
        !Command::new(site.path("installed"))
            .current_dir(&site.0)
            .args(["up", "--dir", "live"])
            .status()
            .unwrap()
            .success()
    );
    site.run_installed(&format!("upgrade --dir live --job {}", third.display()));
    site.run_installed("up --dir live");
    site.assert_not_upgraded("the cluster is at version 1");

    site.run_installed("raise-version --dir live");
    site.install(WEIR);
    site.weir("restart --dir live --timeout 180s");
    assert!(site.weir("raise-version --dir live").contains("is at version 4"));
    site.bill("live");
}

#[test]
fn a_cluster_of_the_second_release_comes_through_a_stop_and_its_program_never_runs_again() {
    let site = Site::new();
    let [second, _] = site.older_releases();
    site.install(&second);
    site.run_installed(&format!("up --dir live {PILOT}"));
    site.run_installed("load --dir live --meters 20 --seconds 20 --speed 100");
    site.run_installed("savepoint take before --dir live");
    site.run_installed("down --dir live");

    fail(&site.0, "up --dir live", OLD_PROGRAM);
    site.await_problem("live", "run `weir upgrade --job PATH`");
    assert!(site.status("live")["job"].is_null());
    fail(&site.0, &format!("upgrade --dir live --job {}", second.display()), OLD_PROGRAM);
    site.weir(&format!("upgrade --dir live --job {WEIR}"));
    site.weir("restart --dir live --timeout 180s");
    assert!(site.weir("raise-version --dir live").contains("is at version 4"));
    site.bill("live");

    site.weir("savepoint export --dir live before by-current");
    let rebuilt = next_program(site.0.path());
    site.weir(&format!("savepoint export --dir live before by-rebuilt --job {}", rebuilt.display()));
    fail(&site.0, &format!("savepoint export --dir live before by-old --job {}", second.display()), OLD_PROGRAM);
}

#[test]
fn a_backup_with_a_program_of_the_second_release_is_restored_and_its_job_waits_for_an_upgrade() {
    let site = Site::new();
    let [second, _] = site.older_releases();
    site.install(&second);
    site.run_installed(&format!("up --dir live {PILOT}"));
    site.run_installed("load --dir live --meters 20 --seconds 20 --speed 100");
    site.run_installed("verify --dir live");
    let billed = site.ask("live", BILLED).unwrap();
    site.run_installed("backup --dir live --to backup --final");
    site.run_installed("down --dir live");

    let said = site.weir("restore --dir new --from backup --machines 3");
    for words in ["no offset or epoch jumps", OLD_PROGRAM, "run `weir upgrade --job PATH`", "is up"] {
        assert!(said.contains(words), "{said}");
    }
    assert!(site.status("new")["job"].is_null());
    assert_eq!(site.ask("new", BILLED), Ok(billed));

    site.weir(&format!("upgrade --dir new --job {}", next_program(site.0.path()).display()));
    site.bill("new");
}
