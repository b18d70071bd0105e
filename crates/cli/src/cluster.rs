//! The commands that describe, start, show and stop clusters.

use std::collections::BTreeSet;
use std::env::current_exe;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use weir::Connections;
use weir_cluster::{Config, Layout, LocalCluster, Role, Settings, Spread, machine};

use crate::import::Origin;
use crate::output::say;
use crate::program::check_build;

#[derive(Args)]
pub struct Up {
    /// The cluster's folder. If it holds no cluster, one is made.
    #[arg(long)]
    dir: PathBuf,
    /// How many machines to simulate [default: 5]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    machines: Option<u16>,
    #[command(flatten)]
    options: Options,
    /// Give a new cluster certificates and users, so that every port speaks only TLS: see docs/security.md
    #[arg(long)]
    secure: bool,
    /// Start a new cluster's job from these files. For billing they are CSV: see docs/import.md
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "history")]
    import: Vec<PathBuf>,
    #[command(flatten)]
    origin: Origin,
}

/// What a new cluster may choose.
#[derive(Args)]
struct Options {
    /// How many workers in all. With 0 there is no job, only the log and the ledger [default: one a machine]
    #[arg(long)]
    workers: Option<u16>,
    /// Deal the machines to this many zones in turn. Five let any one zone fail [default: each is its own zone]
    #[arg(long, value_name = "N")]
    zones: Option<NonZero<usize>>,
    /// How many machines run a broker [default: all, up to 10, and then a quarter, up to 30]
    #[arg(long, value_name = "N")]
    brokers: Option<NonZero<usize>>,
    /// How many machines run a ledger node [default: all, up to 10]
    #[arg(long, value_name = "N")]
    ledgers: Option<NonZero<usize>>,
    /// Keep workers off the five machines that run the voters and coordinators
    #[arg(long)]
    no_workers_on_voters: bool,
    /// How many partitions each topic has [default: 16]
    #[arg(long)]
    partitions: Option<u32>,
    /// The time between checkpoints [default: 10s]
    #[arg(long, value_parser = humantime::parse_duration)]
    interval: Option<Duration>,
    /// The program of the job to run, in place of the billing job
    #[arg(long, value_name = "PATH")]
    job: Option<PathBuf>,
    /// How long the log keeps records [default: 7days]
    #[arg(long, value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// How long the ledger's _changes tables keep what an epoch wrote [default: 2h]
    #[arg(long, value_parser = humantime::parse_duration)]
    kept_changes: Option<Duration>,
    /// How much memory each worker may use for state [default: 1024]
    #[arg(long)]
    worker_memory_mib: Option<u64>,
    /// Do not start the job until `weir import` has given it its first state
    #[arg(long)]
    awaits_import: bool,
    /// Use your own Kafka, PostgreSQL or S3: a TOML file with a section `kafka`, `postgres` or `s3` for each
    #[arg(long, value_name = "FILE")]
    connections: Option<PathBuf>,
}

impl Options {
    fn spread(&self) -> Spread {
        Spread {
            zones: self.zones,
            brokers: self.brokers,
            ledgers: self.ledgers,
            spares_voters: self.no_workers_on_voters,
        }
    }

    fn connections(&self) -> Result<Option<Connections>> {
        self.connections.as_deref().map(Config::load_connections).transpose()
    }

    /// Takes from `base` what was not chosen.
    fn settings(&self, base: Settings) -> Result<Settings> {
        Ok(Settings {
            job: self.job.as_ref().map(std::path::absolute).transpose()?.or(base.job),
            interval: self.interval.unwrap_or(base.interval),
            partitions: self.partitions.unwrap_or(base.partitions),
            retention: self.retention.unwrap_or(base.retention),
            kept_changes: self.kept_changes.unwrap_or(base.kept_changes),
            worker_memory_mib: self.worker_memory_mib.unwrap_or(base.worker_memory_mib),
            awaits_import: self.awaits_import || base.awaits_import,
            ..base
        })
    }
}

impl Up {
    pub fn run(mut self) -> Result<()> {
        if let Some(job) = &self.options.job {
            ensure!(job.is_file(), "--job {} is not a program: build the job, and give its path", job.display());
            check_build(&std::path::absolute(job)?)?;
        }
        let input = self.origin.input(&self.import, self.options.job.as_deref())?;
        self.options.awaits_import |= input.is_some();
        let cluster = if LocalCluster::exists(&self.dir) { self.reopen()? } else { self.create()? };
        let mut status = cluster.up()?;
        match input {
            Some(input) if status.awaits_import => {
                input.import_into(cluster.config(), None)?;
                status = cluster.up()?;
            }
            Some(_) => say!("The job has its state already, so nothing was imported.")?,
            None => {}
        }
        let (broker, ledger) = (&status.kafka[0], &status.ledger[0]);
        say!("The cluster in {} is up.", self.dir.display())?;
        say!("  log      kcat -b {broker} -L")?;
        let postgres = cluster.config().connections.postgres.as_ref();
        let reader = if cluster.config().security.is_some() { weir_security::Authority::READER } else { "weir" };
        let (user, database) = postgres.map_or((reader, "weir"), |postgres| (&postgres.user, &postgres.database));
        say!("  ledger   psql -h {} -p {} -U {user} {database}", ledger.host, ledger.port)?;
        say!("  console  {}", status.console)?;
        if cluster.config().workers() > 0 && cluster.config().settings.job.is_none() {
            say!("It was founded with the billing job. For one of your own, give --job and a new --dir.")?;
        }
        if let Some(security) = &cluster.config().security {
            let root = security.credentials.display();
            say!("It is secured. Clients must trust {root}/authority.pem, and log in with")?;
            say!("one of the passwords in {root}/passwords. docs/security.md shows how.")?;
        }
        status.problems.iter().try_for_each(|problem| say!("{problem}"))?;
        Ok(())
    }

    fn create(&self) -> Result<LocalCluster> {
        let machines = self.machines.unwrap_or(Layout::default().machines);
        let workers = self.options.workers.unwrap_or(machines);
        let connections = self.options.connections()?.unwrap_or_default();
        let settings = self.options.settings(Settings::default())?;
        let layout = Layout { machines, workers, connections, is_secure: self.secure, settings };
        LocalCluster::create_spread(current_exe()?, &self.dir, &layout, self.options.spread())
    }

    fn reopen(&self) -> Result<LocalCluster> {
        let cluster = LocalCluster::open(current_exe()?, &self.dir)?;
        let config = cluster.config();
        let founding = Config::load(&LocalCluster::config_path(&self.dir))?;
        if let (None, Some(job)) = (&self.options.job, &config.settings.job) {
            check_build(job)?;
        }
        ensure!(
            self.agrees_with(config)? || self.agrees_with(&founding)?,
            "the cluster in {} was made with other options. Nothing was changed. Leave the options out. To change \
             the running cluster, see `weir rescale`, `weir interval` and `weir add`, or `weir upgrade` for --job",
            self.dir.display()
        );
        Ok(cluster)
    }

    fn agrees_with(&self, config: &Config) -> Result<bool> {
        let is = |chosen: Option<NonZero<usize>>, count| chosen.is_none_or(|chosen| chosen.get() == count);
        Ok(self.machines.is_none_or(|machines| usize::from(machines) == config.machines.len())
            && self.options.workers.is_none_or(|workers| u32::from(workers) == config.workers())
            && (!self.secure || config.security.is_some())
            && is(self.options.zones, zones_of(config))
            && is(self.options.brokers, config.addresses(Role::Log).len())
            && is(self.options.ledgers, config.addresses(Role::Ledger).len())
            && !(self.options.no_workers_on_voters && config.machines_with(Role::Meta).any(|it| it.workers > 0))
            && self.options.connections()?.is_none_or(|connections| connections == config.connections)
            && self.options.settings(config.settings.clone())? == config.settings)
    }
}

#[derive(Args)]
pub struct Status {
    /// The folder of a cluster on this computer
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// The cluster.toml of real machines
    #[arg(long, conflicts_with = "dir")]
    config: Option<PathBuf>,
    /// Print JSON, not a table
    #[arg(long)]
    json: bool,
}

impl Status {
    pub fn run(self) -> Result<()> {
        let status = match self.dir {
            Some(dir) => LocalCluster::open(current_exe()?, &dir)?.status(),
            None => weir_cluster::Status::of(&Config::load(&self.config.context("give --dir or --config")?)?),
        };
        let report = if self.json { serde_json::to_string(&status)? } else { status.to_string() };
        Ok(say!("{report}")?)
    }
}

#[derive(Args)]
pub struct Down {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
}

impl Down {
    pub fn run(self) -> Result<()> {
        LocalCluster::open(current_exe()?, &self.dir)?.down()?;
        say!("The cluster is down. `weir up --dir {}` starts it again.", self.dir.display())?;
        Ok(())
    }
}

#[derive(Args)]
pub struct Configure {
    /// The file to write
    #[arg(long, default_value = "cluster.toml")]
    config: PathBuf,
    /// The machines' names or IP addresses, each perhaps with @zone. They are called m1, m2 and so on, in this order
    #[arg(long, required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    #[command(flatten)]
    options: Options,
}

impl Configure {
    pub fn run(self) -> Result<()> {
        let workers = self.options.workers.unwrap_or(self.hosts.len().try_into()?);
        let mut config =
            Config::spread(&self.hosts, workers, self.options.spread(), self.options.settings(Settings::default())?)?;
        config.connections = self.options.connections()?.unwrap_or_default();
        config.save(&self.config)?;
        let (path, machines, zones) = (self.config.display(), self.hosts.len(), zones_of(&config));
        let [voters, brokers, ledgers] = [Role::Meta, Role::Log, Role::Ledger].map(|role| config.addresses(role).len());
        say!(
            "Wrote {path}: {machines} machines in {zones} zones, with {voters} voters, {brokers} brokers, \
             {ledgers} ledger nodes and {workers} workers."
        )?;
        if zones < 5 {
            say!("With fewer than five zones, the loss of one may stop the cluster: see docs/guarantees.md.")?;
        }
        say!("Make its certificates and first users:")?;
        say!("  weir credentials create --config {path}")?;
        say!("Then copy it to each machine, with that machine's credentials, and there:")?;
        say!("  weir format  --config {path} --name mN --dir DATA    # once, to found the cluster")?;
        say!("  weir machine --config {path} --name mN --dir DATA    # at every boot")?;
        Ok(())
    }
}

fn zones_of(config: &Config) -> usize {
    config.machines.iter().map(|machine| machine.zone()).collect::<BTreeSet<_>>().len()
}

#[derive(Args)]
pub struct Format {
    #[command(flatten)]
    place: Place,
}

#[derive(Args)]
struct Place {
    /// The cluster's description
    #[arg(long)]
    config: PathBuf,
    /// This machine's name in it
    #[arg(long)]
    name: String,
    /// The folder for all that this machine writes
    #[arg(long)]
    dir: PathBuf,
}

impl Format {
    pub fn run(self) -> Result<()> {
        let Place { config, name, dir } = self.place;
        machine::format(&Config::load(&config)?, &name, &dir)
    }
}

#[derive(Args)]
pub struct Machine {
    #[command(flatten)]
    place: Place,
    /// Listen beyond loopback without credentials. Whoever reaches the ports can then read and change everything
    #[arg(long)]
    insecure: bool,
    /// End when standard input does, so as not to outlive a test or a demo
    #[arg(long, hide = true)]
    until_input_ends: bool,
}

impl Machine {
    pub fn name(&self) -> &str {
        &self.place.name
    }

    pub fn run(self) -> Result<()> {
        if self.until_input_ends {
            std::thread::spawn(|| {
                let outcome = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
                std::process::exit(outcome.is_err().into());
            });
        }
        let Place { config, name, dir } = self.place;
        machine::run(&config, &name, &dir, self.insecure, weir_console::serve)
    }
}
