//! Faults that strike at a named place in the code. The process freezes there, and is then killed or left to wake.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_cluster::{Process, Role};
use weir_runtime::real::injected::Trap;

use super::Nemesis;
use super::processes::describe;

/// How long a trap stays set. One that nobody reaches is not a fault.
const TRAP_TIME: Duration = Duration::from_secs(6);
/// The same for the work that brokers look for only every 10 s.
const SETTLING_TRAP_TIME: Duration = Duration::from_secs(25);

/// The steps of every checkpoint.
const COMMIT_POINTS: &[&str] = &[
    "worker-before-snapshot",
    "worker-after-snapshot",
    "ledger-before-prepare",
    "ledger-after-prepare",
    "coordinator-before-manifest",
    "coordinator-before-decision",
    "coordinator-after-decision",
    "ledger-before-commit",
    "ledger-after-commit",
    "coordinator-after-commit",
];

/// Other places that a cluster under load keeps passing.
const STORAGE_POINTS: &[&str] = &[
    "log-before-staging",
    "log-before-sequencing",
    "log-after-sequencing",
    "meta-before-append",
    "meta-after-append",
    "store-before-append",
    "store-after-append",
    "store-client-before-confirm",
    "store-client-after-confirm",
    "archive-before-write",
    "archive-after-write",
    "ledger-before-install-merge",
    "ledger-after-install-merge",
];

const RECODING_POINTS: &[&str] = &["log-before-rewrite", "log-after-rewrite"];
const OFFLOAD_POINTS: &[&str] =
    &["offload-before-upload", "offload-after-upload", "offload-before-finish", "offload-after-finish"];

/// Places that are passed only after a process of that role has died.
const RECOVERY_POINTS: &[(&str, Role)] = &[
    ("coordinator-after-new-generation", Role::Worker),
    ("ledger-before-fence", Role::Worker),
    ("coordinator-after-fence", Role::Worker),
    ("coordinator-after-finishing-commits", Role::Worker),
    ("coordinator-after-aborts", Role::Worker),
    ("meta-before-replace", Role::Meta),
    ("meta-during-replace", Role::Meta),
    ("meta-after-replace", Role::Meta),
    ("store-before-create", Role::Store),
    ("store-after-create", Role::Store),
];

impl Nemesis<'_> {
    pub(super) fn make_zombie(&mut self, dice: &mut SmallRng) -> Result<Option<String>> {
        let point = COMMIT_POINTS.choose(dice).expect("there are points");
        Ok(self.trap(point, None, TRAP_TIME)?.map(|process| format!("{} is paused at {point}", describe(&process))))
    }

    pub(super) fn crash_at_point(&mut self, dice: &mut SmallRng) -> Result<Option<String>> {
        let usual = [COMMIT_POINTS, COMMIT_POINTS, STORAGE_POINTS].concat().into_iter().map(|point| (point, None));
        let rare = RECOVERY_POINTS.iter().map(|&(point, role)| (point, Some(role)));
        let (point, role) = usual.chain(rare).choose(dice).expect("there are points");
        let reach = dice.random_range(0..6);
        let bait = self.cluster.processes().into_iter().filter(|process| Some(process.role) == role).choose(dice);
        self.trap(point, bait, TRAP_TIME)?.map(|process| self.kill_at(point, &process, reach)).transpose()
    }

    pub(super) fn crash_while_settling(&mut self, dice: &mut SmallRng) -> Result<Option<String>> {
        let of_bucket = OFFLOAD_POINTS.iter().filter(|_| self.cluster.config().connections.s3.is_some());
        let point = RECODING_POINTS.iter().chain(of_bucket).choose(dice).expect("there are points");
        let victim = self.trap(point, None, SETTLING_TRAP_TIME)?;
        victim.map(|process| self.kill_at(point, &process, dice.random_range(0..6))).transpose()
    }

    fn kill_at(&mut self, point: &str, process: &Process, reach: i32) -> Result<String> {
        let company = match reach {
            0 => self.kill_all().map(|_| ", and all others with it")?,
            1 | 2 => self.kill_machine(self.index_of(process)).map(|_| ", and its machine with it")?,
            _ => "",
        };
        process.kill();
        Ok(format!("{} is killed at {point}{company}", describe(process)))
    }

    /// Returns the first process to reach `point`, frozen there. `bait` is killed once the trap is set.
    fn trap(&mut self, point: &str, bait: Option<Process>, time: Duration) -> Result<Option<Process>> {
        let claim = self.folder().join(format!("trap-{}", self.recorder.now()));
        self.set_trap(Some(Trap { point: point.to_owned(), claim: claim.clone() }))?;
        if let Some(bait) = bait {
            self.harm(self.index_of(&bait));
            self.tell(&format!("    {} is killed, so that {point} is reached", describe(&bait)));
            bait.kill();
        }
        let began = Instant::now();
        while !claim.exists() && began.elapsed() < time {
            std::thread::sleep(Duration::from_millis(5));
        }
        // Claiming the trap here settles the race with a process that is just now reaching it.
        let is_sprung = fs::File::create_new(&claim).is_err();
        self.set_trap(None)?;
        let victim = is_sprung.then(|| self.frozen_claimant(&claim)).flatten();
        match &victim {
            Some(process) => _ = self.harm(self.index_of(process)),
            None => self.tell(&format!("    nobody reached {point}")),
        }
        Ok(victim)
    }

    fn frozen_claimant(&self, claim: &std::path::Path) -> Option<Process> {
        let began = Instant::now();
        while began.elapsed() < TRAP_TIME {
            let pid = fs::read_to_string(claim).ok().and_then(|pid| pid.parse().ok());
            if let Some(process) = self.cluster.processes().into_iter().find(|it| Some(it.pid) == pid && it.paused) {
                return Some(process);
            }
        }
        None
    }

    fn set_trap(&mut self, trap: Option<Trap>) -> Result<()> {
        self.machines.iter_mut().for_each(|patient| patient.injected.trap = trap.clone());
        self.impose()
    }
}
