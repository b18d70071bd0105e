//! What a running machine offers to its console.

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use tokio::sync::Semaphore;
use weir_catalog::ledger::{Head, SurveyWaiting, Waiting};
use weir_catalog::plan::Plan;
use weir_meta::Voters;
use weir_runtime::Host;

use super::disk::{DiskGauge, DiskReading};
use super::gauge::{Gauge, Reading};
use super::{Launcher, ProgramReport, Programs};
use crate::process::ProcessTable;
use crate::status::QUORUM_PATIENCE;
use crate::{Config, Machine, Overview, Peers, Process, Role, Status};

/// Where a console lists its machine's processes, for the status reports of others.
pub const PROCESSES_PATH: &str = "/processes.json";
/// Where it tells what they have used.
pub const USAGE_PATH: &str = "/usage.json";
/// Where it tells how full and how slow its disk is.
pub const DISK_PATH: &str = "/disk.json";
/// Where it tells what its `cluster.toml` says in vain.
pub const FILE_PATH: &str = "/file.json";
/// Where it tells whether it has the job's program.
pub const PROGRAM_PATH: &str = "/program.json";
const MOST_QUESTIONS: usize = 2;

/// The machine that this process supervises. It lives on the supervisor's thread, and works only when asked.
pub struct Site {
    /// The supervisor's clock and sockets.
    pub host: Host,
    /// The machine's folder.
    pub dir: PathBuf,
    /// The way to the catalog.
    pub voters: Voters,
    /// The way to other machines.
    pub peers: Peers,
    /// Where its `weir` lay when it started.
    pub(super) weir: PathBuf,
    pub(crate) programs: Programs,
    /// Bounds the processes that check a change.
    pub(crate) checking: Semaphore,
    /// Bounds those that look up a key. Readers start these, so no change waits for them.
    pub(crate) looking: Semaphore,
    pub(super) config_path: PathBuf,
    /// The last that it has heard of.
    plan: RefCell<Plan>,
    config: RefCell<Rc<Config>>,
    name: String,
    /// Those of its processes when they were last listed. While all still run, there is no need to search for more.
    pids: RefCell<Vec<u32>>,
    gauge: RefCell<Gauge>,
    disk: Rc<DiskGauge>,
    /// How far the output was last known to cover the input, so that lag goes on growing without a quorum.
    covers_ms: Cell<Option<i64>>,
}

impl Site {
    pub(super) fn new(
        host: &Host,
        launcher: &Launcher,
        plan: &Plan,
        name: &str,
        dir: &Path,
        config_path: PathBuf,
    ) -> Site {
        let config = launcher.file.following(plan);
        Site {
            host: host.clone(),
            dir: dir.to_owned(),
            voters: Voters::new(host, config.id, &config.addresses(Role::Meta)),
            peers: Peers::new(host, config.id.realm()),
            weir: launcher.weir.clone(),
            programs: Programs::new(dir),
            checking: Semaphore::new(MOST_QUESTIONS),
            looking: Semaphore::new(MOST_QUESTIONS),
            config_path,
            plan: RefCell::new(plan.clone()),
            config: RefCell::new(Rc::new(config)),
            name: name.to_owned(),
            pids: RefCell::default(),
            gauge: RefCell::new(Gauge::new()),
            disk: Rc::default(),
            covers_ms: Cell::new(None),
        }
    }

    /// The cluster's description, with the changes that this machine has heard of.
    pub fn config(&self) -> Rc<Config> {
        self.config.borrow().clone()
    }

    pub(super) fn follow(&self, launcher: &Launcher, plan: &Plan) {
        self.config.replace(Rc::new(launcher.file.following(plan)));
        self.plan.replace(plan.clone());
    }

    pub(super) fn has_plan(&self) -> bool {
        self.plan.borrow().is_founded()
    }

    /// What its `cluster.toml` says in vain just now, in words.
    pub fn stale_parts(&self) -> Vec<String> {
        Config::stale_parts(&self.config_path, &self.plan.borrow())
    }

    /// Whether it has the job's program.
    pub fn program_report(&self) -> ProgramReport {
        let runs_job = self.machine().nodes().any(|node| matches!(node.role, Role::Coordinator | Role::Worker));
        if runs_job { self.programs.report.borrow().clone() } else { ProgramReport::Sound }
    }

    /// This machine's part of it.
    pub fn machine(&self) -> Machine {
        self.config().machine(&self.name).expect("a machine that was removed ends").clone()
    }

    /// How the whole cluster is doing. This asks every machine.
    pub async fn status(&self) -> Status {
        Status::gather(&self.host, &self.config(), self.processes()).await
    }

    /// The status as the console shows it.
    pub async fn overview(&self) -> Overview {
        let mut status = self.status().await;
        status.diary.covers_ms = status.diary.covers_ms.or(self.covers_ms.get());
        let overview = Overview::new(&self.config(), &status, self.host.wall_clock_ms());
        self.covers_ms.set(overview.lag.map(|lag| overview.at_ms - lag.as_millis() as i64));
        overview
    }

    /// This machine's disk.
    pub async fn disk(&self) -> std::io::Result<DiskReading> {
        self.disk.read(&self.host, &self.dir).await
    }

    /// The ledger's pre-committed transactions. Unknown without a quorum.
    pub async fn waiting(&self) -> Option<Waiting> {
        self.host.timeout(QUORUM_PATIENCE, self.voters.query(SurveyWaiting)).await.ok()?.ok()
    }

    /// Why clients had better use another machine, if they had. This costs the voters one small query.
    pub async fn hindrance(&self) -> Option<&'static str> {
        let processes = self.processes();
        let is_running = |role: &Role| processes.iter().any(|process| process.role == *role && !process.paused);
        if !self.machine().roles.iter().all(is_running) {
            return Some("one of this machine's processes is not running");
        }
        let answer = self.host.timeout(QUORUM_PATIENCE, self.voters.query(Head)).await;
        (!matches!(answer, Ok(Ok(_)))).then_some("this machine reaches no quorum")
    }

    /// This machine's processes, its own first.
    pub fn processes(&self) -> Vec<Process> {
        let machine = self.machine();
        let family_in = |table: ProcessTable| table.family(std::process::id(), &machine, &self.dir);
        let known = family_in(ProcessTable::of(&self.pids.borrow()));
        let family = if known.len() > machine.nodes().count() { known } else { family_in(ProcessTable::read()) };
        self.pids.replace(family.iter().map(|process| process.pid).collect());
        family
    }

    /// What they have used.
    pub fn usage(&self) -> Reading {
        self.gauge.borrow_mut().read(&self.processes(), &self.dir)
    }
}
