//! `weir up`: a cluster on this computer.

use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use weir_cluster::machine::{own_command, sql};
use weir_cluster::{Config, Layout, LocalCluster, Role, Settings, Status};

use super::options::{Options, zones_of};
use crate::import::Origin;
use crate::output::say;
use crate::program::{check_build, check_deployed_build, undeployed};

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
    // Off by default: `Config::security` says what it gains and costs, and when to turn it on (`journal/transport.md`).
    /// Give a new cluster certificates and users, so that every port speaks only TLS: see docs/security.md
    #[arg(long)]
    secure: bool,
    /// Start a new cluster's job from these files. For billing they are CSV: see docs/import.md
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "history")]
    import: Vec<PathBuf>,
    #[command(flatten)]
    origin: Origin,
}

impl Up {
    pub fn run(mut self) -> Result<()> {
        let input = self.origin.input(&self.import, self.options.job.as_deref())?;
        self.options.awaits_import |= input.is_some();
        let cluster = if LocalCluster::exists(&self.dir) { self.reopen()? } else { self.create()? };
        let mut is_checked = false;
        let mut status = cluster.up_checking(|status| {
            if let Some(program) = status.program.as_ref().filter(|_| !is_checked) {
                is_checked = check_deployed_build(&cluster, program)?;
            }
            Ok(())
        })?;
        match input {
            Some(input) if status.awaits_import => {
                input.import_into(cluster.config(), None)?;
                status = cluster.up()?;
            }
            Some(_) => say!("The job has its state already, so nothing was imported.")?,
            None => {}
        }
        tell_addresses(&cluster, &self.dir, &status)?;
        if cluster.config().workers() > 0 && cluster.config().settings.job.is_none() {
            say!("It was founded with the billing job. For one of your own, give --job and a new --dir.")?;
        }
        status
            .problems
            .iter()
            .chain(&status.program.as_ref().and_then(undeployed))
            .try_for_each(|problem| say!("{problem}"))?;
        Ok(())
    }

    fn create(&self) -> Result<LocalCluster> {
        self.options.check_statements()?;
        if let Some(job) = self.options.job.as_ref().filter(|job| !sql::is_sql(job)) {
            ensure!(job.is_file(), "--job {} is not a program: build the job, and give its path", job.display());
            check_build(&std::path::absolute(job)?)?;
        }
        let machines = self.machines.unwrap_or(Layout::default().machines);
        let workers = self.options.workers.unwrap_or(machines);
        let connections = self.options.connections()?.unwrap_or_default();
        let settings = self.options.settings(Settings::default())?;
        let layout = Layout { machines, workers, connections, is_secure: self.secure, settings };
        LocalCluster::create_spread(own_command()?, &self.dir, &layout, self.options.spread())
    }

    fn reopen(&self) -> Result<LocalCluster> {
        let cluster = LocalCluster::open(own_command()?, &self.dir)?;
        let config = cluster.config();
        let founding = cluster.founding_config();
        ensure!(
            self.agrees_with(config)? || self.agrees_with(founding.as_ref().unwrap_or(config))?,
            "the cluster in {} was made with other options. Nothing was changed. Leave the options out. To change \
             the running cluster, see `weir set`, `weir rescale` and `weir add`, or `weir upgrade` for --job",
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

/// Says how clients reach `cluster`, which has just come up in `dir`.
pub fn tell_addresses(cluster: &LocalCluster, dir: &Path, status: &Status) -> Result<()> {
    let (broker, ledger) = (&status.kafka[0], &status.ledger[0]);
    say!("The cluster in {} is up.", dir.display())?;
    say!("  log      kcat -b {broker} -L")?;
    let postgres = cluster.config().connections.postgres.as_ref();
    let reader = if cluster.config().security.is_some() { weir_security::Authority::READER } else { "weir" };
    let (user, database) = postgres.map_or((reader, "weir"), |postgres| (&postgres.user, &postgres.database));
    say!("  ledger   psql -h {} -p {} -U {user} {database}", ledger.host, ledger.port)?;
    say!("  console  {}", status.console)?;
    if let Some(security) = &cluster.config().security {
        let root = security.credentials.display();
        say!("It is secured. Clients must trust {root}/authority.pem, and log in with")?;
        say!("one of the passwords in {root}/passwords. docs/security.md shows how.")?;
    }
    Ok(())
}
