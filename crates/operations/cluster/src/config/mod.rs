//! `cluster.toml`: who a cluster is, and where its machines are.
//!
//! All else in it is read once, to found the cluster. From then on the catalog has it: see [`Config::following`].

mod check;
mod machine;
mod names;
mod plan;
mod role;
mod security;
mod settings;
mod spread;
mod stale;
#[cfg(test)]
mod tests;
mod voters;

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use weir_backup::Backup;
use weir_catalog::job::ImportPart;
use weir_catalog::plan::Membership;
use weir_catalog::sessions::ClusterId;
use weir_engine::Connections;
use weir_meta::Identity;
use weir_runtime::{Address, Deployment, Format, Realm};

pub use machine::{Machine, Ports};
pub use names::show_setting;
pub(crate) use plan::{
    forget_plan, founding_in, remember_founding, remember_plan, remembered_plan, remembered_version,
};
pub use role::{Node, Role};
pub use security::Security;
pub use settings::Settings;
pub use spread::Spread;

const FORMAT: Format = Format { name: "cluster.toml", oldest: 1, version: 1 };

/// A launch travels in one environment variable, which Linux allows 128 KiB. The catalog tells of the other brokers.
const MOST_FIRST_BROKERS: usize = 256;

fn first_format() -> u32 {
    1
}

/// The description of a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The version of this file's format.
    #[serde(default = "first_format")]
    pub format: u32,
    /// 128 random bits that tell this cluster from all others. They also key its hashes, so they are a secret.
    pub id: ClusterId,
    /// Tells a cluster that was restored on other machines from its original.
    #[serde(default, skip_serializing_if = "Deployment::is_first")]
    pub deployment: Deployment,
    /// How many voters the cluster is to be founded with. It shows if a copy of the file has lost some of its machines.
    pub voters: Option<usize>,
    /// What applies to all machines.
    #[serde(default)]
    pub settings: Settings,
    /// Where the credentials are. Without it nothing is encrypted, and nobody has to log in.
    ///
    /// With it every port has TLS, and users have rights. It is off for a cluster on loopback because it costs about
    /// 11% more CPU, and somebody who is only trying Weir out would have to handle certificates. Turn it on whenever
    /// others can reach the ports. See `journal/transport.md` and `journal/strangers.md`.
    pub security: Option<Security>,
    /// The outside systems that stand in for built-in ones, each a section of its own.
    #[serde(flatten)]
    pub connections: Connections,
    /// The machines. The order of those with the role `meta` numbers the voters, and must never change.
    #[serde(rename = "machine")]
    pub machines: Vec<Machine>,
    /// Who the voters are, once one has moved. Only the plan says so.
    #[serde(default, skip_serializing_if = "voters::is_first")]
    pub membership: Membership,
}

impl Config {
    /// The environment variable that tells a machine's processes where it keeps this for them. They never read the file.
    pub const VARIABLE: &str = "WEIR_CLUSTER";

    /// Reads and checks a file. It may be out of date: see [`Config::as_the_cluster_has_it`].
    pub fn load(path: &Path) -> Result<Config> {
        let text = weir_runtime::text::read(path)?;
        let mut config: Config =
            text.parse().with_context(|| format!("{} is not a valid description of a cluster", path.display()))?;
        if let Some(security) = &mut config.security {
            security.credentials = path.canonicalize()?.with_file_name("").join(&security.credentials);
        }
        Ok(config)
    }

    /// What the machine that started this process knew of its cluster.
    pub fn from_environment() -> Result<Config> {
        let path = std::env::var(Config::VARIABLE).context("only `weir machine` can start this process")?;
        parse(&std::fs::read_to_string(path).context("cannot read what the machine knows of its cluster")?)
    }

    /// Reads a file that has only the sections for outside systems.
    pub fn load_connections(path: &Path) -> Result<Connections> {
        let text = weir_runtime::text::read(path)?;
        parse(&text).with_context(|| format!("{} is not a valid description of connections", path.display()))
    }

    /// Checks this, and writes it durably to a file that must not exist yet.
    pub fn save(&self, path: &Path) -> Result<()> {
        self.check()?;
        let text = format!("{}\n{}", include_str!("header.toml"), self.without_defaults()?);
        let write = || {
            let mut file = std::fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
            crate::sync_parent(path)
        };
        write().with_context(|| format!("cannot create {}", path.display()))
    }

    /// The file's text. A default is left out, or the file would be out of date as soon as anybody changed that.
    fn without_defaults(&self) -> Result<String> {
        let (text, defaults) = (toml::to_string(self)?, toml::to_string(&Settings::default())?);
        let is_empty_section = |line| line == "[settings]" && self.settings == Settings::default();
        let lines = text.lines().filter(|&line| !is_empty_section(line) && !defaults.lines().any(|it| it == line));
        Ok(lines.map(|line| format!("{line}\n")).collect::<String>().replace("\n\n\n", "\n\n"))
    }

    /// Makes this the description of a cluster that is restored from `backup`. The same machines get the same one.
    pub fn deploy_anew(&mut self, backup: &Backup) {
        let consoles = Vec::from_iter(self.machines.iter().map(|machine| machine.address(Role::Machine)));
        let origin = weir_runtime::tagged::encode(&(backup.catalog().history.timelines.latest(), consoles));
        (self.id, self.deployment) = (backup.cluster(), Deployment(SipHasher13::new().hash(&origin)));
    }

    /// What its processes and commands know each other by.
    pub fn realm(&self) -> Realm {
        self.id.realm().deployed_as(self.deployment)
    }

    /// The machine called `name`.
    pub fn machine(&self, name: &str) -> Result<&Machine> {
        self.machines.iter().find(|machine| machine.name == name).with_context(|| {
            let names: Vec<_> = self.machines.iter().map(|machine| machine.name.as_str()).collect();
            format!("the cluster has no machine `{name}`: choose one of {}", names.join(", "))
        })
    }

    /// The machines that run `role`, which is not `machine` or `worker`. Voters come in the order of their slots.
    pub fn machines_with(&self, role: Role) -> impl Iterator<Item = &Machine> {
        let mut machines = Vec::from_iter(self.machines.iter().filter(|machine| machine.roles.contains(&role)));
        if role == Role::Meta {
            machines.sort_by_key(|machine| self.membership.slot_of(&machine.name));
        }
        machines.into_iter()
    }

    /// Where the processes of `role` listen.
    pub fn addresses(&self, role: Role) -> Vec<Address> {
        if role == Role::Meta && self.membership.has_moves() {
            return self.membership.members.iter().map(|member| self.address_of(member)).collect();
        }
        self.machines_with(role).map(|machine| machine.address(role)).collect()
    }

    /// What `node` of `machine` needs in order to join the cluster. Voters and machines do not join.
    pub fn identity(&self, machine: &Machine, node: Node) -> Option<Identity> {
        Some(Identity {
            machine: machine.name.clone(),
            zone: machine.zone().to_owned(),
            role: node.role.in_sessions()?,
            index: node.index.into(),
            address: Some(machine.address(node)),
            ..self.tool()
        })
    }

    /// The same for the prober of `machine`.
    pub(crate) fn prober(&self, machine: &Machine) -> Identity {
        Identity {
            machine: machine.name.clone(),
            zone: machine.zone().to_owned(),
            role: weir_catalog::sessions::Role::Prober,
            address: Some(machine.prober_address()),
            ..self.tool()
        }
    }

    /// What an import on this computer is told, or a `part` of one.
    pub fn import_launch(&self, part: Option<ImportPart>) -> weir::Launch {
        let mut identity = self.tool();
        if let Some(home) = part.and_then(|part| self.home_of(part)) {
            (identity.machine, identity.zone) = (home.name.clone(), home.zone().to_owned());
        }
        self.launch(identity, self.operator_folder())
    }

    /// What the job's program is told when it is started as `identity`, with a folder of `credentials`.
    pub(crate) fn launch(&self, identity: Identity, credentials: Option<PathBuf>) -> weir::Launch {
        let (mut kafka, workers) = (self.addresses(Role::Log), self.workers() as usize);
        kafka.truncate(MOST_FIRST_BROKERS);
        weir::Launch { identity, kafka, workers, program: Default::default(), credentials }
    }

    /// The machine that this computer is, whose store can take the first copy of `part` without the network.
    fn home_of(&self, part: ImportPart) -> Option<&Machine> {
        // With fewer parts, a whole part would fill that store far beyond the others.
        if 2 * (part.plan.parts as usize) < self.machines_with(Role::Store).count() {
            return None;
        }
        let is_here = |machine: &&Machine| std::net::UdpSocket::bind((machine.host.as_str(), 0)).is_ok();
        let here: Vec<_> = self.machines_with(Role::Store).filter(is_here).collect();
        here.get(part.index as usize % here.len().max(1)).copied()
    }

    /// How many workers there are in all. With none, the cluster runs no job.
    pub fn workers(&self) -> u32 {
        self.machines.iter().map(|machine| u32::from(machine.workers)).sum()
    }
}

impl std::str::FromStr for Config {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Config> {
        // It comes first, since another format has other fields.
        parse::<toml::Table>(text)?.get("format").map_or(Ok(()), |format| FORMAT.check(format).map(drop))?;
        let config: Config = parse(text)?;
        config.check()?;
        Ok(config)
    }
}

/// The library's own error quotes the line, which may hold the `id`, or a password that does not belong there.
fn parse<T: serde::de::DeserializeOwned>(text: &str) -> Result<T> {
    toml::from_str(text).map_err(|error| {
        let index = text[..error.span().map_or(0, |span| span.start)].matches('\n').count();
        let field = text.lines().nth(index).and_then(|line| line.split_once('='));
        let field = field.map(|(name, _)| format!(", in `{}`", name.trim())).unwrap_or_default();
        anyhow::anyhow!("line {}{field}: {}", index + 1, error.message())
    })
}
