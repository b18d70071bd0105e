//! What a running machine offers to its console.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use weir_catalog::ledger::{Head, SurveyWaiting, Waiting};
use weir_catalog::plan::Plan;
use weir_meta::Voters;
use weir_runtime::real::Redirections;
use weir_runtime::{Host, Moment};

use super::disk::{DiskGauge, DiskReading};
use super::folder::Folder;
use super::gauge::{Gauge, Reading};
use super::tallies::Tallies;
use super::{Launcher, ProgramReport, Programs};
use crate::process::ProcessTable;
use crate::status::QUORUM_PATIENCE;
use crate::{Config, Machine, Overview, Peers, Process, Role, Status};

/// Where a console lists its machine's processes, for the status reports of others.
pub const PROCESSES_PATH: &str = "/processes.json";
/// Where it tells what they have used.
pub const USAGE_PATH: &str = "/usage.json";
/// Where it tells what their connections have carried.
pub const SOCKETS_PATH: &str = "/sockets.json";
/// Where it tells how full and how slow its disk is.
pub const DISK_PATH: &str = "/disk.json";
/// Where it tells what its `cluster.toml` says in vain.
pub const FILE_PATH: &str = "/file.json";
/// Where it tells whether it could start its processes again.
pub const PROSPECTS_PATH: &str = "/prospects.json";
/// Where it tells the last plan that it has heard of, to those who cannot find the voters.
pub const KNOWN_PLAN_PATH: &str = "/plan.json";
const MOST_QUESTIONS: usize = 2;

/// Whether a machine has what it needs to start its processes, now and after a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prospects {
    pub(crate) program: ProgramReport,
    /// It has yet to make its first copy of the job's program, or to find that it cannot.
    pub(crate) is_copying: bool,
    /// What does no harm while its processes run, in words.
    pub(crate) warnings: Vec<String>,
    /// Why it does not take its turn in a rolling restart.
    pub(crate) restart_hindrance: Option<String>,
    /// Why it cannot read from the bucket. It looks only while there is no job to tell of that.
    #[serde(default)]
    pub(crate) bucket_problem: Option<String>,
}

/// The machine that this process supervises. It lives on the supervisor's thread, and works only when asked.
pub struct Site {
    /// The supervisor's clock and sockets.
    pub host: Host,
    folder: Rc<Folder>,
    /// The way to the catalog.
    pub voters: Voters,
    /// The way to other machines.
    pub peers: Peers,
    /// Where its `weir` lay when it started.
    pub(super) weir: PathBuf,
    /// It ends with the test or the demo that started it.
    pub(super) is_temporary: bool,
    pub(crate) programs: Programs,
    pub(super) redirections: Redirections,
    pub(super) tallies: Tallies,
    pub(super) restart_hindrance: RefCell<Option<String>>,
    pub(super) bucket_problem: RefCell<Option<String>>,
    pub(super) serving: super::serving::Serving,
    /// The changes that it has yet to answer.
    pub requests: super::Requests,
    /// Bounds the processes that check a change.
    pub(crate) checking: Semaphore,
    /// Bounds those that look up a key. Readers start these, so no change waits for them.
    pub(crate) looking: Semaphore,
    pub(super) config_path: PathBuf,
    /// What that file held at the start, with the addresses that machines have moved to since.
    file: RefCell<Config>,
    /// The last that it has heard of.
    pub(super) plan: RefCell<Plan>,
    config: RefCell<Rc<Config>>,
    pub(super) name: String,
    /// Those of its processes when they were last listed. While all still run, there is no need to search for more.
    pids: RefCell<Vec<u32>>,
    gauge: RefCell<Gauge>,
    disk: Rc<DiskGauge>,
    /// The last lag that was known, and when, so that it goes on growing without a quorum.
    lag: Cell<Option<(Duration, Moment)>>,
}

impl Site {
    pub(super) fn new(
        host: &Host,
        launcher: &Launcher,
        plan: &Plan,
        name: &str,
        folder: Rc<Folder>,
        config_path: PathBuf,
    ) -> std::io::Result<Site> {
        let config = launcher.file.following(plan);
        Ok(Site {
            host: host.clone(),
            folder,
            voters: Voters::of(host, &config.tool()),
            peers: Peers::new(host, config.realm()),
            weir: launcher.weir.clone(),
            is_temporary: launcher.is_temporary,
            programs: Programs::default(),
            redirections: Redirections::new()?,
            tallies: Tallies::new()?,
            restart_hindrance: RefCell::default(),
            bucket_problem: RefCell::default(),
            serving: Default::default(),
            requests: Default::default(),
            file: RefCell::new(launcher.file.clone()),
            checking: Semaphore::new(MOST_QUESTIONS),
            looking: Semaphore::new(MOST_QUESTIONS),
            config_path,
            plan: RefCell::new(plan.clone()),
            config: RefCell::new(Rc::new(config)),
            name: name.to_owned(),
            pids: RefCell::default(),
            gauge: RefCell::new(Gauge::new()),
            disk: Rc::default(),
            lag: Cell::new(None),
        })
    }

    /// The machine's folder.
    pub(crate) fn dir(&self) -> PathBuf {
        self.folder.present_path()
    }

    /// The cluster's description, with the changes that this machine has heard of.
    pub fn config(&self) -> Rc<Config> {
        self.config.borrow().clone()
    }

    pub(super) fn follow(&self, plan: &Plan) {
        self.config.replace(Rc::new(self.file.borrow().following(plan)));
        self.plan.replace(plan.clone());
    }

    pub(super) fn file(&self) -> Config {
        self.file.borrow().clone()
    }

    pub(super) fn note_address(&self, moved: Machine) {
        let (mut file, plan) = (self.file.borrow().clone(), self.plan.borrow().clone());
        match file.machines.iter_mut().find(|machine| machine.name == moved.name) {
            Some(machine) => (machine.host, machine.ports) = (moved.host, moved.ports),
            None => file.machines.push(moved),
        }
        self.file.replace(file);
        self.follow(&plan);
    }

    /// The last plan that it has heard of.
    pub fn known_plan(&self) -> Plan {
        self.plan.borrow().clone()
    }

    pub(super) fn has_plan(&self) -> bool {
        self.plan.borrow().is_founded()
    }

    /// What its `cluster.toml` says in vain just now, in words.
    pub fn stale_parts(&self) -> Vec<String> {
        Config::stale_parts(&self.config_path, &self.plan.borrow())
    }

    /// Whether it could start its processes again.
    pub fn prospects(&self) -> Prospects {
        let runs_job = self.machine().nodes().any(|node| matches!(node.role, Role::Coordinator | Role::Worker));
        let uncopied = self.programs.uncopied.borrow().clone();
        let refusal = self.host.credentials().and_then(|credentials| credentials.refusal());
        let refusal =
            refusal.map(|cause| format!("no process could start again with the present credentials: {cause}"));
        let ending = self.host.credentials().and_then(|credentials| credentials.last_days()).map(|days| {
            format!("the certificate has {days} days left: run `weir credentials renew`, and copy the new folder there")
        });
        Prospects {
            program: if runs_job { self.programs.report.borrow().clone() } else { ProgramReport::Sound },
            is_copying: uncopied.is_none(),
            warnings: uncopied.into_iter().flatten().chain(refusal).chain(ending).collect(),
            restart_hindrance: self.restart_hindrance.borrow().clone(),
            bucket_problem: self.bucket_problem.borrow().clone().or_else(|| self.tallies.bucket_problem()),
        }
    }

    /// This machine's part of it.
    pub fn machine(&self) -> Machine {
        self.config().machine(&self.name).expect("a machine that was removed ends").clone()
    }

    /// What its broker and its ledger node have counted, in Prometheus's text format.
    pub fn counted_metrics(&self) -> String {
        self.tallies.read()
    }

    /// How the whole cluster is doing. This asks every machine.
    pub async fn status(&self) -> Status {
        Status::gather(&self.host, &self.config(), self.processes()).await
    }

    /// The status as the console shows it.
    pub async fn overview(&self) -> Overview {
        let mut status = self.status().await;
        let now = self.host.now();
        let remembered_ms = self.lag.get().map(|(lag, at)| status.at_ms - (lag + (now - at)).as_millis() as i64);
        status.diary.covers_ms = status.diary.covers_ms.or(remembered_ms);
        let overview = Overview::new(&self.config(), &status, status.at_ms);
        self.lag.set(overview.lag.map(|lag| (lag, now)));
        overview
    }

    /// This machine's disk.
    pub async fn disk(&self) -> std::io::Result<DiskReading> {
        self.disk.read(&self.host, &self.dir()).await
    }

    /// The pre-committed transactions of the ledger, or of the PostgreSQL server that stands in for it, if that answers.
    pub async fn waiting(&self) -> Option<Waiting> {
        let config = self.config();
        if let Some(postgres) = &config.connections.postgres {
            let survey = weir_postgres::survey_waiting(&self.host, config.realm(), postgres);
            let (transactions, longest) = self.host.timeout(QUORUM_PATIENCE, survey).await.ok()?.ok()?;
            return Some(Waiting { transactions, longest });
        }
        self.host.timeout(QUORUM_PATIENCE, self.voters.query(SurveyWaiting)).await.ok()?.ok()
    }

    /// Why clients had better use another machine, if they had. This costs the voters one small query.
    pub async fn hindrance(&self) -> Option<&'static str> {
        if self.requests.take().is_none() {
            return Some("this machine is about to stop");
        }
        let processes = self.processes();
        let is_running = |role: &Role| processes.iter().any(|it| it.role == *role && it.job.is_none() && !it.paused);
        if !self.machine().roles.iter().all(is_running) {
            return Some("one of this machine's processes is not running");
        }
        let answer = self.host.timeout(QUORUM_PATIENCE, self.voters.query(Head)).await;
        (!matches!(answer, Ok(Ok(_)))).then_some("this machine reaches no quorum")
    }

    /// This machine's processes, its own first.
    pub fn processes(&self) -> Vec<Process> {
        let machine = self.machine();
        let family_in = |table: ProcessTable| table.family(std::process::id(), &machine, &self.dir());
        let known = family_in(ProcessTable::of(&self.pids.borrow()));
        let expected = machine.nodes().count() + self.added_processes().len();
        let family = if known.len() > expected { known } else { family_in(ProcessTable::read()) };
        self.pids.replace(family.iter().map(|process| process.pid).collect());
        family
    }

    /// What they have used.
    pub fn usage(&self) -> Reading {
        self.gauge.borrow_mut().read(&self.processes(), &self.dir())
    }
}
