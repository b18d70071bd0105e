//! The commands that feed the billing job, and check it.

use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use weir_clients::load::{self, Plan, Town, Workload};
use weir_clients::verify::{Progress, Reach, carry_on};
use weir_clients::{Access, Target};
use weir_cluster::{Config, LocalCluster, Role};
use weir_oracle::{History, Oracle, Part};
use weir_runtime::Address;

use crate::output::say;

/// Which cluster to talk to.
#[derive(Args)]
struct Place {
    /// The folder of a cluster on this computer
    #[arg(long, conflicts_with_all = ["config", "kafka"], required_unless_present_any = ["config", "kafka"])]
    dir: Option<PathBuf>,
    /// The cluster.toml of real machines
    #[arg(long, conflicts_with = "kafka")]
    config: Option<PathBuf>,
    /// The log's brokers
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    kafka: Vec<Address>,
    /// The ledger's nodes
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...", requires = "kafka")]
    ledger: Vec<Address>,
    /// Who to log in as, if the cluster is secured [default: show the operator's certificate]
    #[arg(long, requires = "password_file")]
    user: Option<String>,
    /// A file that holds this user's password
    #[arg(long, value_name = "FILE", requires = "user")]
    password_file: Option<PathBuf>,
    /// The cluster's authority.pem, for --user with --kafka
    #[arg(long, value_name = "FILE", requires_all = ["user", "kafka"])]
    authority_file: Option<PathBuf>,
    /// How long the cluster may make no progress
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    patience: Duration,
}

impl Place {
    /// With the cluster's description, if that was given.
    fn target(self) -> Result<(Target, Option<Config>)> {
        let patience = self.patience;
        let config = match (&self.dir, &self.config) {
            (Some(dir), _) => LocalCluster::open(std::env::current_exe()?, dir)?.config().clone(),
            // A user without the operator's certificate cannot ask the voters.
            (_, Some(path)) => {
                Config::load_for_command(path).map(|file| file.as_the_cluster_has_it().unwrap_or(file))?
            }
            _ => {
                let access = self.login(self.authority_file.clone())?.unwrap_or_default();
                return Ok((Target { kafka: self.kafka, ledger: self.ledger, patience, access }, None));
            }
        };
        anyhow::ensure!(
            config.connections.postgres.is_none(),
            "this command reads the built-in ledger, and the job writes to PostgreSQL: use checks/audit/audit"
        );
        let access = match self.login(config.authority_file())? {
            Some(login) => login,
            None => config.operator_credentials()?.into(),
        };
        let (kafka, ledger) = (config.addresses(Role::Log), config.addresses(Role::Ledger));
        Ok((Target { kafka, ledger, patience, access }, Some(config)))
    }

    fn login(&self, authority_file: Option<PathBuf>) -> Result<Option<Access>> {
        let (Some(user), Some(password_file)) = (self.user.clone(), self.password_file.clone()) else {
            return Ok(None);
        };
        let authority_file =
            authority_file.context("--user is for a secured cluster, and with --kafka needs --authority-file")?;
        Ok(Some(Access::Password { authority_file, user, password_file }))
    }
}

#[derive(Args)]
pub struct Load {
    #[command(flatten)]
    place: Place,
    /// How many meters to simulate. Each reports every 10 s
    #[arg(long, default_value_t = 10_000)]
    meters: u32,
    /// For how long
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// Chooses the meters' ids and mishaps
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// In place of the simulator, a command that prints a workload, like 'checks/workloads/run kelvane --meters 1000 ...'
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["meters", "seconds", "seed"])]
    workload: Option<String>,
    /// How many producers share the work. If there are several, the command gets `--shard I/N`
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    producers: u16,
    /// How many times faster than real time, or 0 for flat out
    #[arg(long, default_value_t = 1.0)]
    speed: f64,
}

impl Load {
    pub fn run(self) -> Result<()> {
        ensure!(self.speed == 0.0 || self.speed >= 0.001, "--speed must be 0, or at least 0.001");
        let mut town = Town::starting_now(self.meters.into(), self.seconds.into(), self.seed);
        // The log refuses timestamps that are an hour ahead, so a town that outruns the clock by much starts earlier.
        let real_seconds = if self.speed == 0.0 { 0 } else { (town.seconds as f64 / self.speed) as u64 };
        town.start = town.start.saturating_sub(town.seconds.saturating_sub(real_seconds).saturating_sub(1800));
        let workload = self.workload.map_or(Workload::Town(town), Workload::Program);
        let plan = Plan {
            workload,
            part: Part::WHOLE,
            producers: self.producers.into(),
            speed: self.speed,
            zones: Vec::new(),
        };

        let acknowledged = Arc::new(AtomicI64::new(0));
        let counter = acknowledged.clone();
        let count = move |batch: load::Acknowledged| {
            counter.fetch_add(batch.offsets.end - batch.offsets.start, Ordering::Relaxed);
        };
        let started = Instant::now();
        let running = load::Load::set_up(&self.place.target()?.0, &plan, count)?.start(Instant::now());
        let summary = || format!("{} records in {:.0?}", acknowledged.load(Ordering::Relaxed), started.elapsed());
        while !running.is_finished() {
            show_progress(&summary());
            std::thread::sleep(Duration::from_millis(200));
        }
        show_progress("");
        running.finish()?;
        say!("The log acknowledged {}.", summary())?;
        Ok(())
    }
}

#[derive(Args)]
pub struct Verify {
    #[command(flatten)]
    place: Place,
    /// The made-up history that the job started from
    #[arg(long, value_name = "SEED,END,DAYS", requires = "history_meters")]
    imported: Option<History>,
    /// The ids of the meters that the history covers, one a line
    #[arg(long, value_name = "FILE", requires = "imported")]
    history_meters: Option<PathBuf>,
    /// Check only one of N parts, counted from 0. If all N pass, on any computers, the whole ledger is right
    #[arg(long, value_name = "I/N", default_value_t = Part::WHOLE)]
    part: Part,
    /// Carry on from what this file says was checked, and bring it up to date [default: DIR/verified, with --dir]
    #[arg(long, value_name = "FILE", conflicts_with = "part")]
    progress: Option<PathBuf>,
    /// Check every epoch again. The log must still have every record
    #[arg(long)]
    from_start: bool,
}

impl Verify {
    pub fn run(self) -> Result<()> {
        let in_dir = self.place.dir.as_ref().filter(|_| self.part == Part::WHOLE).map(|dir| dir.join("verified"));
        let file = self.progress.or(in_dir);
        let (target, config) = self.place.target()?;
        ensure!(!target.ledger.is_empty(), "--kafka needs --ledger as well");
        let lacks_history = self.imported.is_none();
        ensure!(
            !(lacks_history && config.as_ref().is_some_and(|config| config.settings.awaits_import)),
            "cannot check the ledger: the job starts from an import, and its totals depend on that. Give a made-up \
             history with --imported. One from files or from a savepoint cannot be checked"
        );
        let oracle = match (self.imported, self.history_meters) {
            (Some(history), Some(file)) => Oracle::with_history(history, read_meters(&file)?),
            _ => Oracle::default(),
        };
        let progress = |done, all| show_progress(&format!("{done} of {all} epochs"));
        let checked = match file.as_ref().filter(|_| !self.from_start) {
            Some(file) => Progress::new(oracle).or_saved(file, &target)?,
            None => Progress::new(oracle),
        };
        let is_closed = config.is_some_and(|config| weir_cluster::Status::of(&config).closed.is_some());
        let reach = if is_closed { Reach::Ledger } else { Reach::Log };
        let checked = carry_on(&target, self.part, reach, checked, progress);
        show_progress("");
        let checked = checked?;
        let verdict = checked.verdict().clone();
        // `awaits_import` may have been turned off since the import.
        ensure!(
            verdict.differences.is_empty() || !lacks_history,
            "{verdict}\nThat holds only if the job started from no import. If it did, this says nothing against the ledger"
        );
        say!("{}", verdict.passed()?)?;
        if is_closed {
            say!("The cluster is closed, so its log may have records that no epoch covers. Those were not checked.")?;
        }
        file.map_or(Ok(()), |file| checked.save(&file))
    }
}

pub fn read_meters(file: &Path) -> Result<Vec<i64>> {
    let parse = |[word]: [&str; 1]| {
        word.parse::<i64>().ok().filter(|&meter| meter >= 0).with_context(|| format!("`{word}` is not a meter's id"))
    };
    let (mut csv, mut meters) = (weir::import::Csv::new(["meter"]), Vec::new());
    for (number, line) in (1..).zip(weir_runtime::text::read(file)?.lines()) {
        meters.extend(csv.read(line, parse).with_context(|| format!("{}, line {number}", file.display()))?);
    }
    weir::import::require_rows(file, !meters.is_empty()).map(|()| meters)
}

/// Rewrites the terminal's last line.
fn show_progress(line: &str) {
    let mut terminal = std::io::stderr();
    if terminal.is_terminal() {
        let _ = write!(terminal, "\r\x1b[K{line}");
    }
}
