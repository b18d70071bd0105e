//! What can befall a machine during a benchmark.

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::Serialize;
use weir_cluster::{LocalCluster, Role, Status};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Fault {
    /// All its processes are killed
    Kill,
    /// It is killed, and loses its disk
    Wipe,
    /// It freezes, with its connections open
    Pause,
}

impl Fault {
    pub fn strike(self, cluster: &LocalCluster, machine: &str) -> Result<()> {
        match self {
            Fault::Kill => cluster.kill(machine),
            Fault::Wipe => cluster.wipe(machine),
            Fault::Pause => cluster.pause(machine),
        }
    }

    pub fn mend(self, cluster: &LocalCluster, machine: &str) -> Result<()> {
        match self {
            Fault::Kill | Fault::Wipe => cluster.start(machine),
            Fault::Pause => cluster.resume(machine),
        }
    }
}

/// The name of the machine that `choice` means now.
pub(crate) fn victim(choice: &str, status: &Status) -> Result<String> {
    let role = match choice {
        "leader" => Role::Meta,
        "broker" => Role::Log,
        "coordinator" => Role::Coordinator,
        name => return Ok(name.to_owned()),
    };
    Ok(status.leader(role).with_context(|| format!("no {role} leads:\n{status}"))?.machine.clone())
}
