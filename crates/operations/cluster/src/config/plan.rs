//! `cluster.toml` founds a cluster. From then on the catalog's plan says what it is, and the file only where it is.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_catalog::job::{ImportProgress, ImportState};
use weir_catalog::plan::{Duty, Flaw, Plan, PlannedMachine, ReadPlan, Survival};
use weir_catalog::settings::Found;
use weir_catalog::versions::ListBuilds;
use weir_meta::{Meta, Voters};
use weir_runtime::real;
use weir_runtime::version::{ClusterVersion, Versions};

use super::{Config, Machine, Node, Role, Settings};
use crate::status::QUORUM_PATIENCE;

/// In a machine's folder, the last plan that it heard of. It lets the machine start without a quorum.
const PLAN_FILE: &str = "plan";
/// What `weir format` has left there, for the machine to propose if the catalog has no plan yet.
const FOUNDING_FILE: &str = "founding";
const ASKING_PATIENCE: Duration = Duration::from_secs(15);

impl Config {
    /// The cluster as `plan` has it. Only addresses still come from this file, for the machines that are in it.
    pub fn following(&self, plan: &Plan) -> Config {
        let Some(shared) = &plan.settings else { return self.clone().with_membership(&plan.membership) };
        let (settings, connections) = Settings::from_catalog(shared);
        let describe = |planned: &PlannedMachine| {
            let mut machine = Machine::described_in(planned);
            if let Ok(own) = self.machine(&machine.name) {
                (machine.host, machine.ports, machine.advertised) =
                    (own.host.clone(), own.ports, own.advertised.clone());
            }
            machine.workers = plan.workers_of(&machine.name).unwrap_or(machine.workers);
            machine.has_spare_worker = plan.has_spare_worker(&machine.name);
            machine
        };
        let machines = plan.wanted.machines.iter().filter(|it| it.duty != Duty::Removed).map(describe).collect();
        Config { settings, connections, machines, ..self.clone() }.with_membership(&plan.membership)
    }

    /// Asks the voters what the cluster is now. This blocks, and needs the operator's credentials if it is secured.
    pub fn as_the_cluster_has_it(&self) -> Result<Config> {
        real::run_as(".".as_ref(), self.operator_credentials()?, async |host| {
            let voters = Voters::of(&host, &self.tool());
            let founded = async {
                let mut plan = voters.query(ReadPlan).await?;
                while !plan.is_founded() {
                    plan = voters.watch(ReadPlan, &plan).await?;
                }
                anyhow::Ok(plan)
            };
            let plan =
                host.timeout(ASKING_PATIENCE, founded).await.context("cannot reach the cluster: see `weir status`")?;
            Ok(self.following(&plan?))
        })
    }

    /// Fails if the cluster is closed because it may be out of date. This blocks too.
    pub fn refuse_copy(&self) -> Result<()> {
        real::run_as(".".as_ref(), self.operator_credentials()?, async |host| {
            let asked = async {
                let meta = Meta::join(&host, self.tool()).await;
                let outcome = weir_engine::stored::refuse_copy(&meta).await;
                meta.leave().await;
                outcome
            };
            // The answer may wait for the cluster's bucket or database.
            host.timeout(ASKING_PATIENCE * 4, asked).await.context("cannot reach the cluster: see `weir status`")?
        })
    }

    /// Asks the voters what the job's running program was built with, if they can be asked from here. This blocks too.
    pub fn build_of_program(&self) -> Option<Versions> {
        real::run_as(".".as_ref(), self.operator_credentials().ok()?, async |host| {
            let voters = Voters::of(&host, &self.tool());
            host.timeout(QUORUM_PATIENCE, voters.query(ListBuilds)).await.ok()?.ok()?.program
        })
    }

    /// Asks the voters how far the import has got. This blocks too.
    pub fn import_progress(&self) -> Result<ImportProgress> {
        real::run_as(".".as_ref(), self.operator_credentials()?, async |host| {
            let voters = Voters::of(&host, &self.tool());
            let answer = host.timeout(ASKING_PATIENCE, voters.query(ImportState)).await;
            Ok(answer.context("the voters do not say how far the import has got: see `weir status`")??)
        })
    }

    /// What the cluster will survive once it is founded from this. Fails if that is less than its size promises.
    pub fn check_survival(&self) -> Result<Survival> {
        self.check()?;
        let shape = self.founding()?.into_plan().wanted;
        match shape.flaws().first() {
            None => Ok(shape.promise()),
            Some(flaw @ Flaw::TooFewPlaces { .. }) => bail!(
                "no cluster was founded: {flaw}. Spread it over more machines and zones, with --brokers and --ledgers, \
                 or with `roles` and `most_workers` in cluster.toml"
            ),
            Some(flaw) => bail!(
                "no cluster was founded: {flaw}. Give \"meta\" to one machine in each of five zones, or of three if \
                 there are fewer, as `weir configure` does"
            ),
        }
    }

    /// The command that founds this cluster.
    pub(crate) fn founding(&self) -> Result<Found> {
        let machines = self.machines.iter().map(|machine| self.planned(machine)).collect::<Result<_>>()?;
        Ok(Found { machines, settings: self.settings.to_catalog(&self.connections) })
    }

    /// What the plan has to know of `machine`, which is one of this cluster's.
    pub(crate) fn planned(&self, machine: &Machine) -> Result<PlannedMachine> {
        Ok(PlannedMachine {
            name: machine.name.clone(),
            zone: machine.zone().to_owned(),
            roles: machine.roles.iter().filter_map(|role| role.in_sessions()).collect(),
            is_voter: machine.roles.contains(&Role::Meta),
            workers: machine.workers,
            most_workers: machine.most_workers.unwrap_or(u16::MAX).min(self.free_worker_ports(machine)),
            duty: Duty::Serving,
            is_added: false,
            // A restored cluster is made from this, and must not send its clients to the original.
            description: toml::to_string(&Machine { advertised: None, ..machine.clone() })?,
        })
    }

    /// How many workers `machine` can have before one would take a port that is in use on its host.
    fn free_worker_ports(&self, machine: &Machine) -> u16 {
        let first = machine.address(Role::Worker).port;
        let neighbours = self.machines.iter().filter(|other| other.host == machine.host);
        let ports = neighbours.flat_map(|other| {
            let nodes = other.roles.iter().chain([&Role::Machine, &Role::Worker]).map(|&role| Node::from(role));
            nodes.map(|node| other.address(node).port)
        });
        ports.filter(|&port| port > first).min().unwrap_or(u16::MAX) - first
    }
}

impl Machine {
    /// The machine as it was founded or added.
    pub fn described_in(planned: &PlannedMachine) -> Machine {
        toml::from_str(&planned.description).expect("a planned machine was described by `Config::planned`")
    }

    /// The same as a section of `cluster.toml`.
    pub fn section_of(planned: &PlannedMachine) -> String {
        let file = std::collections::BTreeMap::from([("machine", [Machine::described_in(planned)])]);
        toml::to_string(&file).expect("a description can always be written")
    }
}

/// The plan that the machine in `dir` last heard of. A file that is lost or damaged is as good as an old one.
pub(crate) fn remembered_plan(dir: &Path) -> Plan {
    read(&dir.join(PLAN_FILE)).unwrap_or_default()
}

/// The cluster version in that plan, which can be read whatever else a later release has put there.
pub(crate) fn remembered_version(dir: &Path) -> Option<ClusterVersion> {
    let mut plan: serde_json::Value = read(&dir.join(PLAN_FILE))?;
    serde_json::from_value::<Option<_>>(plan["version"].take()).ok().map(Option::unwrap_or_default)
}

pub(crate) fn remember_plan(dir: &Path, plan: &Plan) -> Result<()> {
    write(&dir.join(PLAN_FILE), plan)
}

pub(crate) fn forget_plan(dir: &Path) -> Result<()> {
    let path = dir.join(PLAN_FILE);
    fs::remove_file(&path)?;
    Ok(crate::sync_parent(&path)?)
}

/// How the machine in `dir` was formatted to found its cluster, if it was.
pub(crate) fn founding_in(dir: &Path) -> Option<Found> {
    read(&dir.join(FOUNDING_FILE))
}

pub(crate) fn remember_founding(dir: &Path, founding: &Found) -> Result<()> {
    write(&dir.join(FOUNDING_FILE), founding)
}

fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    unseal(&fs::read(path).ok()?).ok()
}

/// The first line is a checksum of the rest. A damaged digit would otherwise pass for another plan.
fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let (checksum, text) = str::from_utf8(bytes)?.split_once('\n').context("it has no checksum")?;
    ensure!(checksum == checksum_of(text), "it is damaged");
    Ok(serde_json::from_str(text)?)
}

fn checksum_of(text: &str) -> String {
    format!("{:016x}", siphasher::sip::SipHasher13::new().hash(text.as_bytes()))
}

fn write(path: &Path, value: &impl Serialize) -> Result<()> {
    let (draft, text) = (path.with_extension("new"), serde_json::to_string_pretty(value)?);
    let mut file = File::create(&draft)?;
    write!(file, "{}\n{text}", checksum_of(&text))?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    Ok(crate::sync_parent(path)?)
}
