//! The commands for real machines: describe them, format each once, and run it.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use weir_cluster::backups::Location;
use weir_cluster::machine::Succession;
use weir_cluster::{Config, LocalCluster, Role, Settings, machine};

use super::options::{Options, zones_of};
use crate::output::say;

/// The options that say what a cluster does, and not which machines it has.
const SETTINGS: [&str; 8] =
    ["partitions", "interval", "job", "retention", "kept_changes", "worker_memory_mib", "awaits_import", "connections"];

#[derive(Args)]
pub struct Configure {
    /// The file to write
    #[arg(long, default_value = "cluster.toml")]
    config: PathBuf,
    /// The machines' names or IP addresses, each perhaps with @zone. They are called m1, m2 and so on, in this order
    #[arg(long, required = true, value_delimiter = ',')]
    hosts: Vec<String>,
    /// Describe the machines on which this backup is to be restored. The cluster keeps its id, its job and its settings
    #[arg(long, value_name = "PLACE", conflicts_with_all = SETTINGS)]
    from: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
}

impl Configure {
    pub fn run(mut self) -> Result<()> {
        // The list may have been pasted together from a file, with all that an editor leaves there.
        let hosts = self.hosts.iter().map(|host| host.trim_start_matches('\u{feff}').trim().to_owned());
        self.hosts = hosts.filter(|host| !host.is_empty()).collect();
        anyhow::ensure!(!self.hosts.is_empty(), "--hosts names no machine");
        // The job's path is that on the machines, which this computer may not be one of.
        if self.options.job.as_ref().is_some_and(|job| job.exists()) {
            self.options.check_statements()?;
        }
        let workers = self.options.workers.unwrap_or(self.hosts.len().try_into()?);
        let mut config =
            Config::spread(&self.hosts, workers, self.options.spread(), self.options.settings(Settings::default())?)?;
        config.connections = self.options.connections()?.unwrap_or_default();
        let mut was_secured = false;
        if let Some(from) = &self.from {
            was_secured = Location::parse(from)?.read(None, async |backup| {
                config.deploy_anew(backup);
                Ok(backup.circumstances().is_secured)
            })?;
        }
        config.check_clear_text(&Default::default())?;
        let survival = config.check_survival()?;
        config.save(&self.config)?;
        let (path, machines, zones) = (self.config.display(), self.hosts.len(), zones_of(&config));
        let [voters, brokers, ledgers] = [Role::Meta, Role::Log, Role::Ledger].map(|role| config.addresses(role).len());
        say!(
            "Wrote {path}: {machines} machines in {zones} zones, with {voters} voters, {brokers} brokers, \
             {ledgers} ledger nodes and {workers} workers."
        )?;
        say!("It survives {survival}. Its number of voters is fixed, so see docs/guarantees.md before you found it.")?;
        if was_secured {
            say!("Make its certificates from the original's folder `credentials`, so that clients keep their logins:")?;
            say!("  weir credentials create --config {path} --from OLD_CREDENTIALS")?;
        } else {
            say!("Make its certificates and first users:")?;
            say!("  weir credentials create --config {path}")?;
        }
        say!("Then copy it to each machine, with that machine's credentials, and there:")?;
        match self.from {
            Some(_) => say!("  weir restore --config {path} --name mN --dir DATA --from PLACE    # once")?,
            None => say!("  weir format  --config {path} --name mN --dir DATA    # once, to found the cluster")?,
        }
        say!("  weir machine --config {path} --name mN --dir DATA    # at every boot")?;
        say!("Once it runs, change its settings with `weir set`, and not in this file.")?;
        Ok(())
    }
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
pub struct Reincarnate {
    /// The folder of a cluster on this computer, or of one real machine
    #[arg(long)]
    dir: PathBuf,
    /// The cluster was stopped, copied, and has not run since. Nothing jumps, and the copy takes over its database and bucket
    #[arg(long)]
    nothing_lost: bool,
    /// Open a closed cluster though its final backup is out of reach. That must never be restored again without --jump
    #[arg(long, conflicts_with = "nothing_lost")]
    without_backup: bool,
}

impl Reincarnate {
    pub fn run(self) -> Result<()> {
        let (succession, outcome) = match self.nothing_lost {
            true => (Succession::NothingLost, "takes over its database and its bucket, and no epoch or offset jumps"),
            false => (Succession::AfterLoss, "gives up all that came later, and its epochs and offsets jump"),
        };
        for folder in machine::reincarnate(&self.dir, succession, self.without_backup)? {
            say!("Marked {}.", folder.display())?;
        }
        if self.nothing_lost && LocalCluster::exists(&self.dir) {
            // The folders are marked, and only the ports of a later restore depend on this.
            if let Err(error) = LocalCluster::succeed_original(&self.dir) {
                say!("The original's folder keeps its claim on the ports: {error:#}.")?;
            }
        }
        say!("Once every machine is marked, start them. The cluster then {outcome}.")?;
        if !self.nothing_lost {
            say!("If it has a bucket, all that is there now stays until you run `weir take-over`.")?;
        }
        Ok(())
    }
}

#[derive(Args)]
pub struct TakeOver {
    #[command(flatten)]
    target: weir_console::Target,
}

impl TakeOver {
    pub fn run(self) -> Result<()> {
        let () = self.target.client()?.post_idempotent(weir_cluster::bucket::TAKE_OVER_PATH, &())?;
        Ok(say!("The bucket's folder is now this cluster's alone. The next sweep deletes all that it does not need.")?)
    }
}

#[derive(Args)]
pub struct Machine {
    #[command(flatten)]
    place: Place,
    // This spares real machines their certificates, and the 11% of CPU that TLS costs (`journal/transport.md`). It is
    // off because it opens everything to the network. Turn it on only for a trial on a network that nobody else
    // reaches.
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
        machine::run(&config, &name, &dir, self.insecure, self.until_input_ends, weir_console::serve)
    }

    pub fn check(self) -> Result<()> {
        let Place { config, name, dir } = self.place;
        machine::check(&config, &name, &dir, self.insecure)
    }
}
