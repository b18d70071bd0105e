use serde::{Deserialize, Serialize};
use weir_catalog::jobs::JobId;
use weir_catalog::plan::Membership;
use weir_catalog::sessions::{ClusterId, NodeId, Role};
use weir_runtime::{Address, Deployment, Realm};

/// All that a process needs in order to join its cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The cluster.
    pub cluster: ClusterId,
    /// Which of the clusters with that id.
    #[serde(default)]
    pub deployment: Deployment,
    /// Where its voters listen, in the order of their slots.
    pub voters: Vec<Address>,
    /// The moves of votes that those addresses take into account.
    #[serde(default)]
    pub membership: Membership,
    /// The name of the process's machine.
    pub machine: String,
    /// The zone of that machine.
    pub zone: String,
    /// What the process does.
    pub role: Role,
    /// Tells it from others of its role on its machine.
    pub index: u32,
    /// Where it listens, if it does.
    pub address: Option<Address>,
    /// The job that it serves, and that its commands and queries are for. Its session ends with that job.
    #[serde(default, skip_serializing_if = "JobId::is_first")]
    pub job: JobId,
}

impl Identity {
    /// The identity of a command or a test, which listens nowhere.
    pub fn tool(cluster: ClusterId, voters: Vec<Address>) -> Identity {
        let (deployment, membership, machine, zone, job) = Default::default();
        Identity {
            cluster,
            deployment,
            voters,
            membership,
            machine,
            zone,
            role: Role::Tool,
            index: 0,
            address: None,
            job,
        }
    }

    /// What its cluster's processes know each other by.
    pub fn realm(&self) -> Realm {
        self.cluster.realm().deployed_as(self.deployment)
    }

    /// The process's name across its restarts.
    pub fn node(&self) -> NodeId {
        NodeId { machine: self.machine.clone(), role: self.role, index: self.index, job: self.job }
    }
}
