//! `cluster.toml` says how a cluster was founded, and the catalog's plan what has been changed since.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use weir_catalog::plan::{Duty, Plan, PlannedMachine};

use super::{Config, Machine, Node, Role};

/// In a machine's folder, the last plan that it heard of. It lets the machine start without a quorum.
const PLAN_FILE: &str = "plan.json";

impl Config {
    /// The cluster as `plan` has it. Addresses and roles still come from this file, for the machines that are in it.
    pub fn following(&self, plan: &Plan) -> Config {
        let mut config = self.clone();
        let added = plan.wanted.machines.iter().filter(|planned| self.machine(&planned.name).is_err());
        config.machines.extend(added.filter_map(|planned| toml::from_str(planned.description.as_ref()?).ok()));
        config.machines.retain(|machine| plan.wanted.duty_of(&machine.name) != Duty::Removed);
        for machine in &mut config.machines {
            machine.workers = plan.workers_of(&machine.name).unwrap_or(machine.workers);
        }
        config.settings.interval = plan.wanted.interval.unwrap_or(self.settings.interval);
        config
    }

    /// The cluster as the machine in `dir` last knew it.
    pub fn as_known_in(&self, dir: &Path) -> Config {
        self.following(&remembered_plan(dir))
    }

    /// What the plan has to know of `machine`, which is one of this cluster's.
    pub(crate) fn planned(&self, machine: &Machine) -> PlannedMachine {
        PlannedMachine {
            name: machine.name.clone(),
            zone: machine.zone().to_owned(),
            roles: machine.roles.iter().filter_map(|role| role.in_sessions()).collect(),
            is_voter: machine.roles.contains(&Role::Meta),
            workers: machine.workers,
            most_workers: machine.most_workers.unwrap_or(u16::MAX).min(self.free_worker_ports(machine)),
            duty: Duty::Serving,
            description: None,
        }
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

/// The plan that the machine in `dir` last heard of. A file that is lost or damaged is as good as an old one.
pub(crate) fn remembered_plan(dir: &Path) -> Plan {
    fs::read(dir.join(PLAN_FILE)).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default()
}

pub(crate) fn remember_plan(dir: &Path, plan: &Plan) -> Result<()> {
    let path = dir.join(PLAN_FILE);
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(plan)?)?;
    file.sync_all()?;
    fs::rename(draft, &path)?;
    Ok(crate::sync_parent(&path)?)
}
