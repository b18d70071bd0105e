//! A cluster on this computer: one `weir machine` for each simulated machine, on loopback.

pub(crate) mod anchors;
mod copies;
mod draft;
mod levers;
mod log;
mod ports;
mod restore;
mod up;

use std::fs;
use std::io::{PipeReader, PipeWriter};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use weir_catalog::plan::Plan;
use weir_engine::Connections;
use weir_runtime::Address;

pub use levers::Backup;
pub use restore::RestoredLayout;

use crate::config::{founding_in, remembered_plan};
use crate::process::ProcessTable;
use crate::{Config, Machine, Process, Role, Settings, Spread, Status, machine};

const CONFIG_FILE: &str = "cluster.toml";
const HOST: &str = "127.0.0.1";

/// A cluster whose folder holds `cluster.toml`, and a folder for each machine.
///
/// Its methods block, so call them outside any async runtime.
pub struct LocalCluster {
    weir: PathBuf,
    dir: PathBuf,
    /// As in the file.
    file: Config,
    config: Config,
    /// The machines that this process started, and so must reap.
    children: Mutex<Vec<(String, Child)>>,
    /// Machines that read from this pipe end when it closes, even if this process is killed.
    lifeline: Option<(PipeReader, PipeWriter)>,
    temporary: Option<TempDir>,
    /// What the machines that this process starts get in their environment.
    variables: Vec<(&'static str, PathBuf)>,
}

/// The size and settings of a new local cluster.
#[derive(Clone, Debug)]
pub struct Layout {
    /// How many machines. They are named `m1`, `m2` and so on.
    pub machines: u16,
    /// How many workers in all. With none there is no job, but there are the billing job's topics.
    pub workers: u16,
    /// The outside systems that stand in for built-in ones.
    pub connections: Connections,
    /// Whether it gets credentials, and so speaks only TLS.
    pub is_secure: bool,
    /// The rest.
    pub settings: Settings,
}

impl Default for Layout {
    fn default() -> Layout {
        Layout {
            machines: 5,
            workers: 5,
            connections: Connections::default(),
            is_secure: false,
            settings: Settings::default(),
        }
    }
}

impl LocalCluster {
    /// Starts a new cluster in a temporary folder, and waits until it serves. `weir` is the path of that program.
    ///
    /// Dropping it stops everything and deletes the folder. During a panic it first prints the ends of the logs.
    pub fn temporary(weir: impl AsRef<Path>, layout: &Layout) -> Result<LocalCluster> {
        let cluster = LocalCluster::create_temporary(weir, layout)?;
        cluster.up()?;
        Ok(cluster)
    }

    /// Like [`LocalCluster::temporary`], but starts nothing.
    pub fn create_temporary(weir: impl AsRef<Path>, layout: &Layout) -> Result<LocalCluster> {
        let folder = tempfile::Builder::new().prefix("weir-").tempdir()?;
        let mut cluster = LocalCluster::create(weir, folder.path(), layout)?.stopping_on_drop()?;
        cluster.temporary = Some(folder);
        Ok(cluster)
    }

    /// Whether `dir` holds a cluster.
    pub fn exists(dir: &Path) -> bool {
        dir.join(CONFIG_FILE).exists()
    }

    /// Where the description of the cluster in `dir` is.
    pub fn config_path(dir: &Path) -> PathBuf {
        dir.join(CONFIG_FILE)
    }

    /// Describes and formats a new cluster in `dir`, on ports that are free. It starts nothing.
    pub fn create(weir: impl AsRef<Path>, dir: &Path, layout: &Layout) -> Result<LocalCluster> {
        LocalCluster::create_spread(weir, dir, layout, Spread::default())
    }

    /// Like [`LocalCluster::create`], with a choice of zones, brokers and ledger nodes.
    pub fn create_spread(weir: impl AsRef<Path>, dir: &Path, layout: &Layout, spread: Spread) -> Result<LocalCluster> {
        let (dir, _turn) = draft::take_folder(dir)?;
        // An empty cluster could be taken for the restored one.
        machine::refuse_unfinished(&dir)?;
        let config = draft::describe(&dir, layout, spread, &[], 0)?;
        let file = Config { settings: Settings::default(), connections: Connections::default(), ..config.clone() };
        draft::begin(&file, &dir)?;
        for machine in &config.machines {
            machine::format(&config, &machine.name, &dir.join(&machine.name))?;
        }
        if let Some(security) = &config.security {
            config.create_credentials(&dir.join(&security.credentials))?;
        }
        // From here on, a folder that is missing is one that was wiped.
        draft::finish(&dir)?;
        LocalCluster::open_any(weir, &dir)
    }

    /// The cluster in `dir`, whether it runs or not. What it starts outlives this process.
    ///
    /// It fails if the cluster runs [from another folder](LocalCluster::runs_elsewhere), which all would then go to.
    pub fn open(weir: impl AsRef<Path>, dir: &Path) -> Result<LocalCluster> {
        let cluster = LocalCluster::open_any(weir, dir)?;
        cluster.refuse_copy()?;
        Ok(cluster)
    }

    /// Like [`LocalCluster::open`], also for a copy. It is for stopping what runs in `dir`.
    pub fn open_any(weir: impl AsRef<Path>, dir: &Path) -> Result<LocalCluster> {
        ensure!(LocalCluster::exists(dir), "there is no cluster in {0}: `weir up --dir {0}` makes one", dir.display());
        LocalCluster::described_by(Config::load(&dir.join(CONFIG_FILE))?, weir, dir)
    }

    /// Moves the claims on its ports to the copy in `dir`, whose original will never run again.
    pub fn succeed_original(dir: &Path) -> Result<()> {
        let file = Config::load(&dir.join(CONFIG_FILE))?;
        ports::take_from_original(&dir.canonicalize()?, &as_last_known(&file, dir))
    }

    fn described_by(file: Config, weir: impl AsRef<Path>, dir: &Path) -> Result<LocalCluster> {
        Ok(LocalCluster {
            weir: std::path::absolute(weir)?,
            dir: dir.canonicalize()?,
            config: as_last_known(&file, dir),
            file,
            children: Mutex::default(),
            lifeline: None,
            temporary: None,
            variables: Vec::new(),
        })
    }

    /// Has the machines that it starts from now on list their [requests to the bucket](weir::BUCKET_REQUESTS_VARIABLE).
    /// Gives the file.
    pub fn list_bucket_requests(&mut self) -> PathBuf {
        let path = self.dir.join("bucket-requests.txt");
        self.variables.push((weir::BUCKET_REQUESTS_VARIABLE, path.clone()));
        path
    }

    /// Makes the cluster stop when this is dropped, or this process ends in any way.
    pub fn stopping_on_drop(mut self) -> Result<LocalCluster> {
        self.lifeline = Some(std::io::pipe()?);
        Ok(self)
    }

    /// Its folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Its description, with the changes that had been made when it was opened.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// Its description, with the newest changes that any of its machines has heard of.
    pub fn current_config(&self) -> Config {
        as_last_known(&self.file, &self.dir)
    }

    /// Its description as it was founded, if a machine still knows that.
    pub fn founding_config(&self) -> Option<Config> {
        let founding = self.file.machines.iter().find_map(|machine| founding_in(&self.dir.join(&machine.name)))?;
        Some(self.file.following(&founding.into_plan()))
    }

    /// Gives a machine that is to be added its ports and, in a secured cluster, its certificate.
    pub fn equip(&self, machine: &mut Machine) -> Result<()> {
        // The file still names the machines that were removed, and one that returns has its ports from there.
        ports::assign(&self.dir, machine, &[self.current_config().machines, self.file.machines.clone()].concat(), 0)?;
        if self.config.security.is_some() {
            self.config.authority()?.issue_to_machine(&machine.name, &machine.certified_hosts())?;
        }
        Ok(())
    }

    /// The names of its machines.
    pub fn machines(&self) -> impl Iterator<Item = &str> {
        self.config.machines.iter().map(|machine| machine.name.as_str())
    }

    /// The log's brokers.
    pub fn kafka(&self) -> Vec<Address> {
        self.config.addresses(Role::Log)
    }

    /// The ledger's nodes.
    pub fn ledger(&self) -> Vec<Address> {
        self.config.addresses(Role::Ledger)
    }

    /// Its processes, machine by machine, with each machine's own first. This asks none of them.
    pub fn processes(&self) -> Vec<Process> {
        let table = ProcessTable::read();
        let machines = self.current_config().machines.into_iter();
        machines.flat_map(|machine| table.machine_in(&machine, &self.dir.join(&machine.name))).collect()
    }

    /// How it is doing.
    pub fn status(&self) -> Status {
        Status::with_processes(&self.current_config(), self.processes())
    }

    /// Waits until it is whole, and every process does its work.
    pub fn wait_until_whole(&self, patience: Duration) -> Result<Status> {
        self.wait_until("whole", patience, |status| status.is_whole() && status.problems.is_empty())
    }

    /// Waits for a status that satisfies `condition`, which the error calls `goal`.
    pub fn wait_until(&self, goal: &str, patience: Duration, condition: impl Fn(&Status) -> bool) -> Result<Status> {
        let reached = crate::wait_for(patience, || Some(self.status()).filter(&condition));
        reached.with_context(|| format!("after {patience:?} the cluster is still not {goal}:\n{}", self.status()))
    }

    /// The last `lines` lines of every log that has any.
    pub fn log_tails(&self, lines: usize) -> String {
        let mut tails = String::new();
        for machine in &self.config.machines {
            for node in [Role::Machine.into()].into_iter().chain(machine.nodes()) {
                tails += &self.log_tail(&machine.name, &node.name(), lines);
            }
        }
        tails
    }

    fn log_tail(&self, machine: &str, node: &str, lines: usize) -> String {
        let log = fs::read(machine::log_path(&self.dir.join(machine), node)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let tail = log.lines().skip(log.lines().count().saturating_sub(lines));
        tail.map(|line| format!("{machine} {node}: {line}\n")).collect()
    }
}

/// The cluster in `dir` with the newest plan that any of its machines has heard of, or else as it was formatted.
fn as_last_known(file: &Config, dir: &Path) -> Config {
    file.following(&last_known_plan(file, dir))
}

fn last_known_plan(file: &Config, dir: &Path) -> Plan {
    let folders = || file.machines_with(Role::Meta).map(|voter| dir.join(&voter.name));
    // The founding voters may all have been removed. Any other machine's folder has one for a voter only if it took over.
    let is_successor = |folder: &PathBuf| folder.join(Role::Meta.name()).is_dir() && !folders().any(|it| it == *folder);
    let successors = fs::read_dir(dir).into_iter().flatten().flatten().filter(|entry| is_successor(&entry.path()));
    let of_successors = successors.filter_map(|entry| {
        let plan = remembered_plan(&entry.path());
        plan.membership.slot_of(entry.file_name().to_str()?).map(|_| plan)
    });
    let plans = folders().map(|folder| remembered_plan(&folder)).chain(of_successors).filter(|plan| plan.is_founded());
    let as_formatted = || folders().find_map(|folder| founding_in(&folder)).map(|founding| founding.into_plan());
    plans.max_by_key(|plan| (plan.revision, plan.membership.version)).or_else(as_formatted).unwrap_or_default()
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if self.lifeline.is_none() {
            return;
        }
        if let Err(error) = self.down() {
            eprintln!("{error:#}");
        }
        if std::thread::panicking() {
            eprint!("{}", self.log_tails(15));
        }
    }
}
