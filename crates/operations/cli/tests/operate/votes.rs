//! Replacing the voters' machines, as docs/runbook.md has it.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use weir_cluster::changes::Progress;
use weir_cluster::{LocalCluster, Machine};
use weir_console::Client;

use super::incarnations::{Background, Site, until};
use crate::command::{WEIR, fail};

impl Site {
    fn change(&self, command: &str) -> String {
        self.weir(&format!("{command} --dir a --timeout 120s"))
    }

    pub fn add_and_drain(&self, new: &str, old: &str) {
        self.change(&format!("add {new} --zone {old} --roles store,log,ledger,coordinator"));
        self.change(&format!("drain {old}"));
    }

    pub fn await_voters(&self) {
        until("every voter to have caught up", || self.status("a")["catching_up"] == 0);
    }

    /// On a busy computer the successor may be in quarantine for a while, and the removal is then refused.
    pub fn remove(&self, machine: &str) {
        until("the machine to be removed", || {
            self.command(&format!("remove {machine} --dir a --timeout 60s")).status().unwrap().success()
        });
    }

    /// Runs a machine as on a host of its own, where `weir up` does not help it to the newest plan.
    pub fn machine(&self, name: &str, dir: &str) -> Background {
        Background(self.command(&format!("machine --config cluster.toml --name {name} --dir {dir}")).spawn().unwrap())
    }

    pub fn await_whole(&self) {
        until("the cluster to be whole", || {
            let output = self.command("status --config cluster.toml --json").stdout(Stdio::piped()).output().unwrap();
            let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            status["catching_up"] == 0 && status["missing_copies"] == 0
        });
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut weir = Command::new(WEIR);
        weir.current_dir(&self.0).args(arguments.split(' ')).stdout(Stdio::null());
        weir
    }
}

pub fn three_machines(options: &str) -> (Site, LocalCluster) {
    let site = Site::new();
    site.weir(&format!("up --dir a --machines 3 --workers 2 --partitions 1 --interval 300ms {options}"));
    let cluster = LocalCluster::open(WEIR, &site.path("a")).unwrap();
    (site, cluster)
}

/// `old` is a copy from before the vote of m1 moved to m4.
fn copied_before_a_move() -> (Site, LocalCluster) {
    let (site, cluster) = three_machines("");
    site.change("add m4 --zone m1 --roles store,log,ledger,coordinator");
    site.weir("down --dir a");
    site.copy("a", "old");
    site.weir("up --dir a");
    site.change("drain m1");
    site.remove("m1");
    (site, cluster)
}

#[test]
fn every_founding_machine_is_replaced_under_load_and_the_cluster_is_then_restored() {
    let (site, cluster) = three_machines("");
    let mut load = Background(site.command("load --dir a --meters 500 --seconds 30").spawn().unwrap());

    fail(&site.0, "remove m1 --dir a", "run `weir drain m1` first");
    site.add_and_drain("m4", "m1");
    cluster.kill("m2").unwrap();
    fail(&site.0, "remove m1 --dir a", "would endanger the quorum");
    assert!(site.weir("plan --dir a").contains("voters m1, m2, m3"));
    cluster.start("m2").unwrap();
    site.await_voters();
    // The command is interrupted, and the move goes on.
    _ = site.command("remove m1 --dir a --timeout 0s").status().unwrap();
    site.weir("down --dir a");
    site.start("a");
    site.remove("m1");

    // This one is lost, disk and all.
    cluster.wipe("m2").unwrap();
    site.add_and_drain("m5", "m2");
    site.remove("m2");
    site.add_and_drain("m6", "m3");
    site.remove("m3");
    assert!(site.weir("plan --dir a").contains("voters m4, m5, m6"));
    assert!(load.0.wait().unwrap().success());

    site.weir("down --dir a");
    ["a/m1", "a/m3", "a/m4"].into_iter().for_each(|folder| fs::remove_dir_all(site.path(folder)).unwrap());
    site.weir("up --dir a");
    site.await_voters();
    site.weir("down --dir a");
    site.weir("reincarnate --dir a");
    site.weir("up --dir a");
    site.await_voters();
    site.weir("backup --dir a --to backup --final");
    site.weir("down --dir a");
    site.weir("restore --dir b --from backup");
    assert!(site.weir("plan --dir b").contains("voters m1, m2, m3"));
    assert!(site.weir("verify --dir b").starts_with("Every bill is right"));
}

#[test]
fn a_file_that_names_no_present_voter_leads_to_the_cluster_and_a_removed_voter_stays_out() {
    let (site, cluster) = three_machines("--secure");
    cluster.pause("m1").unwrap();
    assert!(Command::new("cp").arg("-r").args(["a/m1", "old"].map(|it| site.path(it))).status().unwrap().success());
    cluster.resume("m1").unwrap();
    for (new, old) in [("m4", "m1"), ("m5", "m2"), ("m6", "m3")] {
        site.add_and_drain(new, old);
        site.remove(old);
    }
    site.change("add m7 --zone m1");
    let progress: Progress = Client::new(&cluster.current_config(), None).unwrap().get("/api/plan").unwrap();
    let section = Machine::section_of(&progress.machines.last().unwrap().planned);
    fs::write(site.path("cluster.toml"), fs::read_to_string(site.path("a/cluster.toml")).unwrap() + &section).unwrap();
    std::os::unix::fs::symlink(site.path("a/credentials"), site.path("credentials")).unwrap();

    assert!(site.weir("plan --config cluster.toml").contains("voters m4, m5, m6"));
    site.weir("backup --config cluster.toml --to backup");
    fail(&site.0, "machine --config cluster.toml --name m1 --dir old", "has been removed");

    // There is no quorum until a machine that is in no file, and has lost its folder, has found its vote.
    site.await_voters();
    cluster.wipe("m4").unwrap();
    cluster.kill("m5").unwrap();
    cluster.start("m5").unwrap();
    let _m4 = Background(site.command("machine --config cluster.toml --name m4 --dir empty").spawn().unwrap());
    site.await_voters();
    site.bill("a");
}

#[test]
fn a_move_is_given_up_with_the_journals_that_the_operator_takes_out() {
    let (site, _) = copied_before_a_move();
    site.weir("down --dir a");
    site.copy("a/m3", "old/m3");
    fs::remove_dir_all(site.path("old/m3/meta")).unwrap();
    fs::create_dir(site.path("old/m3/meta")).unwrap();
    site.weir("reincarnate --dir old");
    site.weir("up --dir old");
    assert!(site.weir("plan --dir old").contains("voters m1, m2, m3"));
    site.bill("old");
}

#[test]
fn journals_from_before_a_move_are_reincarnated_with_the_successors() {
    reincarnate_with_later_folders(&["m4"]);
}

#[test]
fn journals_from_before_a_move_are_reincarnated_with_a_later_one_of_another_voter() {
    reincarnate_with_later_folders(&["m3"]);
}

#[test]
fn journals_from_after_a_move_are_reincarnated_with_the_predecessors() {
    reincarnate_with_later_folders(&["m3", "m4"]);
}

/// The `later` machines' folders are from after the vote of m1 moved to m4, and the others' from before.
fn reincarnate_with_later_folders(later: &[&str]) {
    let (site, _) = copied_before_a_move();
    site.await_voters();
    site.weir("down --dir a");
    later.iter().for_each(|machine| site.copy(&format!("a/{machine}"), &format!("old/{machine}")));
    site.weir("reincarnate --dir old");
    site.weir("up --dir old");
    until("every voter to have caught up", || site.status("old")["catching_up"] == 0);
    site.bill("old");
}

#[test]
fn a_successor_that_a_restore_overlooks_does_not_pass_on_its_move() {
    restore_beside("m4");
}

#[test]
fn another_voter_that_a_restore_overlooks_does_not_pass_on_a_move() {
    restore_beside("m3");
}

fn restore_beside(overlooked: &str) {
    let (site, cluster) = copied_before_a_move();
    ["m2", "m3", "m4"].into_iter().filter(|it| *it != overlooked).for_each(|it| cluster.kill(it).unwrap());
    let log = |path| fs::read_to_string(site.path(path)).unwrap_or_default();
    until("m1 to stop", || log("a/m1/logs/machine.log").contains("has been removed"));
    fs::copy(site.path("a/cluster.toml"), site.path("cluster.toml")).unwrap();
    site.weir("reincarnate --dir old");
    let _restored = [site.machine("m1", "old/m1"), site.machine("m2", "old/m2")];
    until("it to be noticed", || log("old/m2/logs/meta.log").contains("If a restore has left it out"));
    // By then a machine without a quorum has asked around.
    std::thread::sleep(Duration::from_secs(4));

    site.weir("down --dir a");
    let _others = [site.machine("m3", "empty"), site.machine("m4", "old/m4")];
    site.await_whole();
    assert!(site.weir("plan --config cluster.toml").contains("voters m1, m2, m3"));
}

#[test]
fn an_empty_machine_finds_successors_whose_addresses_have_changed_since() {
    let (site, cluster) = three_machines("");
    for (new, old) in [("m4", "m1"), ("m5", "m2"), ("m6", "m3")] {
        site.add_and_drain(new, old);
        site.remove(old);
    }
    let progress: Progress = Client::new(&cluster.current_config(), None).unwrap().get("/api/plan").unwrap();
    let successors = progress.machines.iter().filter(|it| it.planned.is_voter);
    let sections = String::from_iter(successors.map(|it| Machine::section_of(&it.planned)));
    site.weir("down --dir a");
    let file = fs::read_to_string(site.path("a/cluster.toml")).unwrap() + &sections.replace("127.0.0.1", "127.0.0.2");
    fs::write(site.path("cluster.toml"), file).unwrap();

    let _machines = [site.machine("m4", "a/m4"), site.machine("m5", "empty"), site.machine("m6", "a/m6")];
    until("m5 to hear from the leader", || site.path("empty/plan").exists());
    site.await_whole();
}

#[test]
fn a_following_backup_finds_the_cluster_again_after_all_votes_have_moved() {
    let (site, cluster) = three_machines("");
    fs::copy(site.path("a/cluster.toml"), site.path("cluster.toml")).unwrap();
    let follower = site.follow("--config cluster.toml --to backup");
    let replace_all = |first: usize| {
        for zone in 1..=3 {
            let (new, old) = (first + zone - 1, first + zone - 4);
            site.change(&format!("add m{new} --zone m{zone} --roles store,log,ledger,coordinator"));
            site.change(&format!("drain m{old}"));
            site.remove(&format!("m{old}"));
        }
    };
    let await_record = |number: u64| {
        site.send("a", "word", 1);
        until("the record to be backed up", || {
            let check = site.command("restore --check --json --from backup").stdout(Stdio::piped()).output().unwrap();
            let summary: serde_json::Value = serde_json::from_slice(&check.stdout).unwrap_or_default();
            summary["end_offsets"]["readings"][0] == number
        });
    };

    // Its file names no machine that is left, so it has to remember the voters.
    replace_all(4);
    await_record(1);
    fs::rename(site.path("backup"), site.path("away")).unwrap();
    std::thread::sleep(Duration::from_secs(12));
    fs::rename(site.path("away"), site.path("backup")).unwrap();
    await_record(2);

    // Now it misses the moves, so it has to read the file again.
    follower.signal("-STOP");
    replace_all(7);
    let progress: Progress = Client::new(&cluster.current_config(), None).unwrap().get("/api/plan").unwrap();
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("cluster.toml"), file + &Machine::section_of(&progress.machines.last().unwrap().planned))
        .unwrap();
    follower.signal("-CONT");
    // A pass waits so long for the voters that it knows, before anything looks for others.
    std::thread::sleep(Duration::from_secs(60));
    await_record(3);
}

#[test]
fn a_restore_with_the_old_file_has_the_machines_and_votes_of_the_backup() {
    let (site, _cluster) = three_machines("");
    site.add_and_drain("m4", "m1");
    site.remove("m1");
    site.bill("a");
    site.weir("backup --dir a --to backup --final");
    site.weir("down --dir a");
    fs::copy(site.path("a/cluster.toml"), site.path("cluster.toml")).unwrap();

    let restore = |name: &str| format!("restore --config cluster.toml --from backup --name {name} --dir new-{name}");
    fail(&site.0, &restore("m1"), "Restore the machines that it had, m2, m3, m4");
    let [_m2, m3, _m4] = ["m2", "m3", "m4"].map(|name| {
        assert!(site.weir(&restore(name)).contains("no offset or epoch jumps"));
        site.machine(name, &format!("new-{name}"))
    });
    site.await_whole();
    drop(m3);
    let _m3 = site.machine("m3", "empty");
    until("m3 to hear from the leader", || site.path("empty/plan").exists());
    site.await_whole();
    assert!(site.weir("plan --config cluster.toml").contains("voters m2, m3, m4"));
    assert!(site.weir("verify --config cluster.toml").starts_with("Every bill is right"));
}

#[test]
fn a_restored_cluster_takes_new_machines_after_a_vote_has_moved() {
    let (site, _) = three_machines("");
    site.weir("backup --dir a --to backup");
    site.destroy("a");
    site.weir("restore --dir a --from backup");
    site.add_and_drain("m4", "m1");
    site.remove("m1");
    site.add_and_drain("m5", "m2");
}
