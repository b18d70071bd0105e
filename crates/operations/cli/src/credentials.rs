//! The commands that make and renew certificates.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use weir_cluster::{Config, Security};
use weir_security::{Authority, SharedNames};

use crate::output::say;

#[derive(Subcommand)]
pub enum Command {
    /// Secure a cluster: make its authority, a folder for each machine and for operators, and its first users.
    Create {
        #[command(flatten)]
        place: Place,
        /// For a restore: keep the authority and the users of this folder `credentials`, so that clients need no change
        #[arg(long, value_name = "FOLDER")]
        from: Option<PathBuf>,
        #[command(flatten)]
        names: Names,
    },
    /// Make the folder of a machine that is new, or has a new host.
    Issue(Issue),
    /// Give every machine and the operators a new key and certificate.
    Renew {
        #[command(flatten)]
        signing: Signing,
        #[command(flatten)]
        names: Names,
    },
}

#[derive(Args)]
pub struct Names {
    /// More names or addresses for every machine's certificate, such as a service's. They stay until you give others, or ''
    #[arg(long, value_name = "NAME,…")]
    also_named: Option<SharedNames>,
}

#[derive(Args)]
pub struct Place {
    /// The folder of a cluster on this computer
    #[arg(long, conflicts_with = "config")]
    dir: Option<PathBuf>,
    /// The cluster.toml of real machines
    #[arg(long, default_value = "cluster.toml")]
    config: PathBuf,
}

#[derive(Args)]
pub struct Signing {
    #[command(flatten)]
    place: Place,
    /// How long the certificates last [default: 730days]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    valid_for: Option<Duration>,
}

#[derive(Args)]
pub struct Issue {
    #[command(flatten)]
    signing: Signing,
    /// The machine's name, or `operator` for operators' computers
    #[arg(long)]
    name: String,
    /// The name or IP address at which others reach it, and after a comma its advertised one [default: as in cluster.toml]
    #[arg(long)]
    host: Option<String>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Create { place, from, names } => create(&place.config_file(), from.as_deref(), names),
            Command::Issue(issue) => issue.run(),
            Command::Renew { signing, names } => {
                let (_, authority) = signing.open()?;
                names.also_named.iter().try_for_each(|names| authority.set_shared_names(names))?;
                let folders = authority.renew()?;
                folders.iter().try_for_each(|folder| say!("Renewed {}", folder.display()))?;
                Ok(say!("Copy each folder to its holder. Running processes take it up, with no restart.")?)
            }
        }
    }
}

fn create(path: &Path, original: Option<&Path>, names: Names) -> Result<()> {
    let config = Config::load(path)?;
    let root = match &config.security {
        Some(security) => security.credentials.clone(),
        None => path.with_file_name(Security::default().credentials),
    };
    match original {
        Some(original) => config.inherit_credentials(original, &root)?,
        None => config.create_credentials(&root)?,
    }
    if let Some(names) = names.also_named {
        let authority = Authority::open(&root)?;
        authority.set_shared_names(&names)?;
        authority.renew()?;
    }
    if config.security.is_none() {
        add_section(path).with_context(|| format!("cannot add [security] to {}", path.display()))?;
    }
    let (root, path) = (root.display(), path.display());
    say!("The cluster in {path} is secured. In {root}:")?;
    say!("  NAME/           each machine's own: copy only that one to it, along with the changed {path}")?;
    say!("  operator/       for a computer that runs `weir status` or `weir import`. It has all rights")?;
    say!("  authority.pem   for every client to trust")?;
    say!("  passwords/      of the users admin, producer and reader")?;
    say!("  authority.key   signs certificates: keep it safe, and off the machines")?;
    if original.is_some() {
        say!("Clients keep their authority.pem and their passwords.")?;
    }
    Ok(say!("Machines that are running without credentials must all be restarted. See docs/security.md.")?)
}

/// Appends, so that the operator's comments stay.
fn add_section(path: &Path) -> std::io::Result<()> {
    weir_runtime::text::append(path, &format!("\n[security]\ncredentials = {:?}\n", Security::default().credentials))
}

impl Place {
    pub fn config_file(&self) -> PathBuf {
        self.dir.as_ref().map_or_else(|| self.config.clone(), |dir| dir.join("cluster.toml"))
    }
}

impl Signing {
    fn open(&self) -> Result<(Config, Authority)> {
        let config = Config::load(&self.place.config_file())?;
        let authority = config.authority()?.issuing_for(self.valid_for.unwrap_or(Authority::LIFETIME));
        Ok((config, authority))
    }
}

impl Issue {
    fn run(self) -> Result<()> {
        let (config, authority) = self.signing.open()?;
        let folder = match (self.name.as_str(), &self.host) {
            (Authority::OPERATOR, None) => authority.issue_to_operator()?,
            (name, Some(host)) => authority.issue_to_machine(name, host)?,
            (name, None) => {
                let machine = config.machine(name).context("give --host for a machine that is new")?;
                authority.issue_to_machine(name, &machine.certified_hosts())?
            }
        };
        Ok(say!("Wrote {}. Copy it to its holder, into the same place beside cluster.toml.", folder.display())?)
    }
}
