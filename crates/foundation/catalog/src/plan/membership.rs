//! Which machine has each voter's slot, and how a vote moves when its machine is removed.
//!
//! The number of slots never changes, so Raft sees only a restart. [`RemoveVoter`] gives the slot to a *successor*. That
//! fetches the journal of its *predecessor*, passes the boot gate, and sends [`TookOver`], which removes the old machine.
//!
//! A quorum may need the successor, so it cannot be needed for finding that. Hence every process passes on the newest
//! [`Membership`] that it has heard of.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::Address;
use weir_runtime::faults::{planted, reached};

use super::{Duty, Plan, PlannedMachine, Refusal};
use crate::sessions::Role;
use crate::{Catalog, Command, Context};

/// Who the voters are. It is empty for as long as they are those that the cluster was founded with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Of two, the one with the greater version holds.
    pub version: MembershipVersion,
    /// By slot.
    pub members: Vec<Member>,
}

/// Orders [memberships](Membership), even those of a history that was given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MembershipVersion {
    /// As in a [position](crate::timelines::Position).
    pub(crate) incarnation: u64,
    changes: u64,
}

/// The machine that has one slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The name of the first machine that had the slot.
    pub founder: String,
    /// Its own name.
    pub machine: String,
    /// Where its voter listened when a vote last moved.
    pub address: Address,
    /// How often this vote has moved.
    pub tenure: u32,
    /// Whom it takes over from, until it has caught up.
    pub predecessor: Option<Predecessor>,
}

/// A machine that a vote is leaving.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    /// Its name.
    pub machine: String,
    /// Where its journal is to be had, unless that has been given up.
    pub address: Option<Address>,
}

impl Membership {
    /// Whether any vote has moved.
    pub fn has_moves(&self) -> bool {
        !self.members.is_empty()
    }

    /// How often the vote in `slot` has moved.
    pub fn tenure(&self, slot: usize) -> u32 {
        self.members.get(slot).map_or(0, |member| member.tenure)
    }

    /// The machine that the vote in `slot` is leaving.
    pub fn predecessor(&self, slot: usize) -> Option<&Predecessor> {
        self.members.get(slot)?.predecessor.as_ref()
    }

    /// The slot that `machine` has, if any vote has moved.
    pub fn slot_of(&self, machine: &str) -> Option<usize> {
        self.members.iter().position(|member| member.machine == machine)
    }

    /// The slot whose vote is leaving `machine`.
    pub fn slot_leaving(&self, machine: &str) -> Option<usize> {
        (0..self.members.len()).find(|&slot| self.predecessor(slot).is_some_and(|it| it.machine == machine))
    }
}

/// Removes a drained machine that has a vote. It says what the sender has just seen of the voters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoveVoter {
    /// The machine's name.
    pub machine: String,
    /// Whether its voter did not answer.
    pub is_silent: bool,
    /// The slots whose voters answered, and had caught up.
    pub ready: BTreeSet<usize>,
    /// The membership under which they were asked.
    pub seen_under: MembershipVersion,
    /// Where each machine's voter listens, or would.
    pub addresses: BTreeMap<String, Address>,
}

impl Plan {
    /// Whether `machine` has a vote, or is handing one over.
    pub fn needs_voter_of(&self, machine: &str) -> bool {
        self.wanted.machine(machine).is_some_and(|it| it.is_voter) || self.membership.slot_leaving(machine).is_some()
    }

    pub(super) fn remove_voter(&mut self, removal: &RemoveVoter, catalog: &Catalog) -> Result<(), Refusal> {
        let name = &removal.machine;
        if !self.needs_voter_of(name) {
            return self.remove(name, catalog);
        }
        let is_lost = removal.is_silent && !catalog.sessions.iter().any(|it| it.is_up && it.node.machine == *name);
        if let Some(slot) = self.membership.slot_leaving(name) {
            let is_awaited = self.membership.predecessor(slot).is_some_and(|it| it.address.is_some());
            return if is_lost && is_awaited { self.set_predecessor(slot, removal, None) } else { Ok(()) };
        }
        self.check_removable(name, catalog)?;
        let successor = self.successor_of(name, catalog).ok_or_else(|| Refusal::NoSuccessor(name.clone()))?;
        if removal.is_silent && !is_lost {
            return Err(Refusal::VoterIsSilent(name.clone()));
        }

        let address_of = |machine: &String| removal.addresses.get(machine).cloned().ok_or(Refusal::VotersChanged);
        if !self.membership.has_moves() {
            for PlannedMachine { name, .. } in self.wanted.machines.iter().filter(|it| it.is_voter) {
                let (founder, machine, address) = (name.clone(), name.clone(), address_of(name)?);
                self.membership.members.push(Member { founder, machine, address, tenure: 0, predecessor: None });
            }
        }
        let slot = self.membership.slot_of(name).ok_or(Refusal::VotersChanged)?;
        if let Some(other) = self.membership.members.iter().find_map(|it| it.predecessor.as_ref()).filter(|_| !is_lost)
        {
            return Err(Refusal::BeingRemoved(other.machine.clone()));
        }
        // A successor that was lost before it had caught up takes its predecessor with it.
        if let Some(former) = self.membership.members[slot].predecessor.take() {
            self.forget(&former.machine);
        }
        self.set_predecessor(slot, removal, Some(address_of(name)?).filter(|_| !is_lost))?;
        for machine in self.wanted.machines.iter_mut().filter(|it| it.name == *name || it.name == successor) {
            machine.is_voter = machine.name == successor;
        }
        let member = &mut self.membership.members[slot];
        (member.machine, member.tenure) = (successor, member.tenure + 1);
        self.membership.members.iter_mut().try_for_each(|it| address_of(&it.machine).map(|found| it.address = found))
    }

    /// Fails unless the other voters can do without this one. With no journal at an `address`, they must also let its
    /// successor through the boot gate, which takes a majority.
    fn set_predecessor(&mut self, slot: usize, removal: &RemoveVoter, address: Option<Address>) -> Result<(), Refusal> {
        let Membership { version, members } = &mut self.membership;
        let away = (0..members.len()).filter(|other| *other != slot && !removal.ready.contains(other));
        let away = Vec::from_iter(away.map(|other| members[other].machine.as_str()));
        let spare = if address.is_some() { 0 } else { (members.len() / 2).saturating_sub(1) };
        if removal.seen_under != *version {
            return Err(Refusal::VotersChanged);
        } else if away.len() > spare && !planted("vote-moves-without-a-quorum") {
            reached("move-would-endanger-the-quorum");
            return Err(Refusal::QuorumAtRisk { machine: removal.machine.clone(), away: away.join(" and ") });
        }
        reached(if address.is_some() { "vote-is-handed-over" } else { "vote-leaves-a-lost-machine" });
        members[slot].predecessor = Some(Predecessor { machine: removal.machine.clone(), address });
        version.changes += 1;
        Ok(())
    }

    /// A machine of the same zone if there is one, or else of a zone without a voter. Voters count on each other's stores.
    fn successor_of(&self, name: &str, catalog: &Catalog) -> Option<String> {
        let (machines, zone) = (&self.wanted.machines, &self.wanted.machine(name)?.zone);
        let taken =
            BTreeSet::from_iter(machines.iter().filter(|it| it.is_voter && it.zone != *zone).map(|it| &it.zone));
        let fit = catalog.sessions.up(Role::Store).filter(|session| session.is_fit());
        let fit = BTreeSet::from_iter(fit.map(|session| &session.node.machine));
        let free = machines.iter().filter(|it| it.duty == Duty::Serving && !it.is_voter);
        let able = free.filter(|it| fit.contains(&it.name) && !taken.contains(&it.zone));
        able.min_by_key(|it| (it.zone != *zone, it.workers)).map(|it| it.name.clone())
    }

    fn remove_predecessor(&mut self, slot: usize) {
        if let Some(predecessor) = self.membership.members[slot].predecessor.take() {
            self.membership.version.changes += 1;
            self.forget(&predecessor.machine);
        }
    }
}

/// A successor has caught up, so its predecessor is removed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TookOver {
    /// Its slot.
    pub slot: usize,
    /// Its [tenure](Member::tenure).
    pub tenure: u32,
}

impl Command for TookOver {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _: &Context) {
        let membership = &catalog.plan.membership;
        if membership.tenure(self.slot) == self.tenure && membership.predecessor(self.slot).is_some() {
            reached("vote-has-moved");
            catalog.plan.remove_predecessor(self.slot);
            catalog.revise_plan();
            catalog.enact_if_no_job_runs();
        }
    }
}
