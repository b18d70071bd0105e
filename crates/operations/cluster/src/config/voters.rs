//! Where the voters are. `cluster.toml` names those that the cluster was founded with, and their votes may have moved.

use std::time::Duration;

use futures::{StreamExt, stream};
use weir_catalog::plan::{Member, Membership, Plan};
use weir_meta::{Identity, Roster};
use weir_runtime::{Address, Host, real};

use super::{Config, Machine, Role};
use crate::Peers;
use crate::machine::KNOWN_PLAN_PATH;

const ASKED_AT_ONCE: usize = 8;
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) fn is_first(membership: &Membership) -> bool {
    *membership == Membership::default()
}

impl Config {
    /// What a command needs in order to reach the voters.
    pub fn tool(&self) -> Identity {
        let (deployment, membership) = (self.deployment, self.membership.clone());
        Identity { deployment, membership, ..Identity::tool(self.id, self.addresses(Role::Meta)) }
    }

    /// The settings of `machine`'s voter, if it has a vote or is handing one over.
    pub fn voter(&self, machine: &Machine) -> Option<weir_meta::Settings> {
        let (name, membership) = (&machine.name, self.membership.clone());
        let (slot, tenure) = match (membership.slot_of(name), membership.slot_leaving(name)) {
            (Some(slot), _) => (slot, membership.tenure(slot)),
            (_, Some(slot)) => (slot, membership.tenure(slot) - 1),
            _ => (self.machines_with(Role::Meta).position(|voter| voter.name == *name)?, 0),
        };
        let mut addresses = self.addresses(Role::Meta);
        addresses[slot] = machine.address(Role::Meta);
        // A vote moves only to a machine with a store, and some machine always has one.
        let founding_stores =
            self.machines_with(Role::Meta).filter(|voter| voter.roles.contains(&Role::Store)).count().max(1);
        Some(weir_meta::Settings {
            deployment: self.deployment,
            founding_stores,
            roster: self.roster(),
            tenure,
            membership,
            machine: name.clone(),
            ..weir_meta::Settings::new(self.id, addresses, slot)
        })
    }

    pub(crate) fn roster(&self) -> Roster {
        match &self.membership.members[..] {
            [] => Roster::of(self.machines_with(Role::Meta).map(|voter| voter.name.as_str())),
            members => Roster::of(members.iter().map(|member| member.founder.as_str())),
        }
    }

    /// A machine may hear of a move before it hears of the machine that the vote has moved to.
    pub(super) fn address_of(&self, member: &Member) -> Address {
        self.machine(&member.machine).map_or_else(|_| member.address.clone(), |machine| machine.address(Role::Meta))
    }

    /// Gives the role `meta` to just the machines that have a vote in `membership`.
    pub(super) fn with_membership(mut self, membership: &Membership) -> Config {
        for machine in self.machines.iter_mut().filter(|_| membership.has_moves()) {
            machine.roles.retain(|role| *role != Role::Meta);
            machine.roles.splice(..0, membership.slot_of(&machine.name).map(|_| Role::Meta));
        }
        Config { membership: membership.clone(), ..self }
    }

    /// This file, or the cluster as one of its machines knows it if votes have moved. This blocks, and needs no quorum.
    pub(crate) fn after_moves(self) -> Config {
        let Ok(credentials) = self.operator_credentials() else { return self };
        let plan = real::run_as(".".as_ref(), credentials, async |host| self.plan_after_moves(&host, "").await);
        plan.map(|plan| self.following(&plan)).unwrap_or(self)
    }

    /// The plan that some machine other than `asker` has last heard of, if votes have moved in it.
    ///
    /// Any voter tells where the others are. This is for a file that names none that is left, or while there is no quorum.
    pub(crate) async fn plan_after_moves(&self, host: &Host, asker: &str) -> Option<Plan> {
        let peers = Peers::new(host, self.realm());
        let ask = async |machine| host.timeout(PATIENCE, peers.get::<Plan>(machine, KNOWN_PLAN_PATH)).await.ok()?;
        let (last, first) = self.machines.split_at(host.random() as usize % self.machines.len());
        let others = first.iter().chain(last).filter(|machine| machine.name != asker);
        let answers = stream::iter(others).map(ask).buffer_unordered(ASKED_AT_ONCE);
        let mut plans = answers.filter_map(|plan| std::future::ready(plan.filter(Plan::is_founded)));
        host.timeout(3 * PATIENCE, plans.next()).await.ok()?.filter(|plan| plan.membership.has_moves())
    }
}
