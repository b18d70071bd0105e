//! Changes of shape under load, each struck halfway, and then every bill checked.

use std::process::{Command, Stdio};
use std::time::Duration;

use weir_cluster::changes::{Progress, Request};
use weir_cluster::{Layout, LocalCluster, Role, Settings, Status};
use weir_console::Client;

use crate::command::{WEIR, fail, succeed};

const PATIENCE: Duration = Duration::from_secs(120);

struct Operator {
    cluster: LocalCluster,
    client: Client,
}

#[test]
fn changes_that_are_struck_halfway_are_finished_and_cost_no_bill() {
    let settings = Settings { interval: Duration::from_secs(1), partitions: 4, ..Settings::default() };
    let cluster = LocalCluster::temporary(WEIR, &Layout { settings, is_secure: true, ..Layout::default() }).unwrap();
    let operator = Operator { client: Client::new(cluster.config(), None).unwrap(), cluster };
    let mut load = Command::new(WEIR);
    load.current_dir(operator.cluster.dir()).args("load --dir . --meters 2000 --seconds 30".split(' '));
    let mut load = load.stdout(Stdio::null()).spawn().unwrap();

    operator.rescale_while_the_coordinator_dies_and_an_old_disk_returns();
    operator.add_a_machine_that_loses_its_disk();
    operator.drain_and_remove_it_while_the_leader_dies();
    operator.restart_through_an_outage();
    operator.replace_a_voter();

    assert!(load.wait().unwrap().success());
    assert!(succeed(operator.cluster.dir(), "verify --dir .").starts_with("Every bill is right"));
}

/// The file of a real cluster does not have the machines that were added, and they may be just those that are awaited.
#[test]
fn voters_that_wait_for_added_machines_are_reported_with_their_names() {
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 0, ..Layout::default() }).unwrap();
    succeed(cluster.dir(), "add m4 --dir . --timeout 120s");
    succeed(cluster.dir(), "add m5 --zone m1 --dir . --timeout 120s");
    cluster.down().unwrap();
    cluster.machines().for_each(|founder| cluster.start(founder).unwrap());

    let says = |status: &Status, text| status.problems.iter().any(|problem| problem.contains(text));
    let names_them = |_: &Status| {
        let status = Status::of(cluster.config());
        ["wait for the stores", "m4 is down", "m5 is down"].into_iter().all(|text| says(&status, text))
    };
    cluster.wait_until("naming the machines that it waits for", PATIENCE, names_them).unwrap();
}

impl Operator {
    fn rescale_while_the_coordinator_dies_and_an_old_disk_returns(&self) {
        self.strike_leader_during(Role::Coordinator, &Request::Rescale(12));
        self.change("rescale --workers 12");
        self.change("interval 500ms");

        self.cluster.wait_until_whole(PATIENCE).unwrap();
        let of_twelve = self.cluster.back_up("m2").unwrap();
        self.change("rescale --workers 4");
        self.cluster.restore(&of_twelve).unwrap();
        self.cluster.up().unwrap();
        let has_four = |status: &Status| status.processes.iter().filter(|it| it.role == Role::Worker).count() == 4;
        self.cluster.wait_until("on four workers", PATIENCE, |status| has_four(status) && status.is_whole()).unwrap();
        fail(self.cluster.dir(), "rescale --dir . --workers 9000", "have room for");
    }

    fn add_a_machine_that_loses_its_disk(&self) {
        let stores = || self.cluster.processes().into_iter().filter(|it| it.role == Role::Store).take(5);
        let before: Vec<_> = stores().collect();
        self.change("add m6 --roles store,log --workers 1");
        self.change("add m6 --roles store,log --workers 1");
        assert!(stores().eq(before), "the others were restarted");
        fail(self.cluster.dir(), "add m2 --dir .", "is taken");

        self.cluster.wipe("m6").unwrap();
        self.cluster.up().unwrap();
        self.change("rescale --workers 6");
        // The file does not have the new machine.
        let status = Status::of(self.cluster.config());
        assert_eq!(status.kafka.len(), 6);
        assert!(status.job.unwrap().workers.iter().any(|worker| worker.name.ends_with("m6")));
    }

    fn drain_and_remove_it_while_the_leader_dies(&self) {
        fail(self.cluster.dir(), "remove m6 --dir .", "run `weir drain m6` first");
        self.cluster.wait_until_whole(PATIENCE).unwrap();
        self.cluster.wait_until("using m6", PATIENCE, |_| self.progress().machines[5].copies > 0).unwrap();
        let of_serving = self.cluster.back_up("m6").unwrap();
        self.submit(&Request::Drain("m6".into()));
        self.cluster.status().leader(Role::Meta).unwrap().kill();
        self.change("drain m6");
        assert_eq!(self.progress().machines[5].copies, 0);
        self.change("remove m6");

        // Even from before it was drained, it does not come back.
        let folder = tempfile::tempdir().unwrap();
        let copy = format!("cp -r {}/backup-*/. {}", self.cluster.dir().display(), folder.path().display());
        assert!(Command::new("sh").args(["-c", &copy]).status().unwrap().success());
        drop(of_serving);
        let is_gone = |_: &Status| self.is_unlocked("m6");
        self.cluster.wait_until("rid of m6", PATIENCE, is_gone).unwrap();
        let run = format!("machine --config cluster.toml --name m6 --dir {}", folder.path().display());
        fail(self.cluster.dir(), &run, "has been removed");
    }

    fn restart_through_an_outage(&self) {
        self.cluster.wait_until_whole(PATIENCE).unwrap();
        self.submit(&Request::Restart);
        self.cluster.down().unwrap();
        let status = self.cluster.up().unwrap();
        assert!(status.processes.iter().all(|process| process.machine != "m6"));
        let last = self.cluster.process("m5", Role::Store).unwrap();
        assert!(self.progress().restart.is_some());
        self.change("restart");
        assert!(!last.is_running());
        assert_eq!(self.progress().interval, Duration::from_millis(500));
    }

    fn replace_a_voter(&self) {
        let voter = self.cluster.status().leader(Role::Coordinator).unwrap().machine.clone();
        assert!(self.change(&format!("drain {voter}")).contains("still runs a voter"));
        fail(self.cluster.dir(), &format!("remove {voter} --dir ."), "no machine can take it");
        self.cluster.wipe(&voter).unwrap();
        assert_eq!(self.cluster.status().missing_copies, Some(0));
        self.cluster.up().unwrap();
        self.change(&format!("drain {voter} --undo"));
        self.cluster.wait_until_whole(PATIENCE).unwrap();
    }

    /// The leader is frozen first, so that it cannot have finished.
    fn strike_leader_during(&self, role: Role, request: &Request) {
        let leader = self.cluster.process(&self.cluster.status().leader(role).unwrap().machine, role).unwrap();
        leader.pause();
        self.submit(request);
        self.cluster.kill(&leader.machine).unwrap();
        self.cluster.up().unwrap();
    }

    fn submit(&self, request: &Request) {
        self.client.post::<_, ()>("/api/changes", request).unwrap();
    }

    fn progress(&self) -> Progress {
        self.client.get("/api/plan").unwrap()
    }

    fn change(&self, command: &str) -> String {
        succeed(self.cluster.dir(), &format!("{command} --dir . --timeout 120s"))
    }

    fn is_unlocked(&self, machine: &str) -> bool {
        std::fs::File::open(self.cluster.dir().join(machine).join("lock")).unwrap().try_lock().is_ok()
    }
}
