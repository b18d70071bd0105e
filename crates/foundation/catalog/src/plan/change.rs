//! What operators ask for, and why they may be refused.

use std::fmt;

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::{Blueprint, Duty, Flaw, Plan, PlannedMachine, RemoveVoter};
use crate::sessions::{Role, Session};
use crate::{Catalog, Command, Context};

/// Ten times what has been run. Every voter deals them out one by one.
const MOST_WORKERS: u32 = 10_000;

/// A change of shape. Each says what is to be, so making it twice is the same as making it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Run this many workers in all.
    Rescale(u32),
    /// Take in a machine, with its workers.
    Add(PlannedMachine),
    /// Move the work and the copies of the machine of this name to the others.
    Drain(String),
    /// Let a drained machine serve again.
    Undrain(String),
    /// Forget a machine that has been drained.
    Remove(String),
    /// Restart every machine, a zone at a time, unless that is under way.
    Restart,
    /// Restart no more machines.
    CancelRestart,
    /// Use all that is new in the build which every machine runs. There is no way back.
    RaiseVersion,
    /// Move the vote of a machine that has been drained to another, and then forget it.
    RemoveVoter(RemoveVoter),
}

/// Makes a [`Change`] to what is wanted, or nothing at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangePlan(pub Change);

/// Why nothing was changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refusal {
    #[error("the cluster has no machine `{0}`: `weir plan` lists them")]
    NoSuchMachine(String),
    #[error("the name `{0}` is taken, or once was: choose another")]
    NameTaken(String),
    #[error("a running cluster cannot gain a voter: add the machine without the role `meta`")]
    NewVoter,
    #[error("this cluster has no coordinator, so it runs no job and has no workers")]
    NoJob,
    #[error("the job needs from 1 to {MOST_WORKERS} workers")]
    BadWorkerCount,
    #[error("the serving machines have room for {most} workers, not {wanted}: add a machine, or use fewer workers")]
    NoRoom { wanted: u32, most: u32 },
    #[error("that would leave {left} stores, and each file has {needed} copies: add and start a machine first")]
    TooFewStores { left: usize, needed: usize },
    #[error("that would leave stores in {left} zones, and each file lies in {needed}: add a machine to its zone first")]
    TooFewZones { left: usize, needed: usize },
    #[error("no other serving machine has the role `{0}`: add one that has, first")]
    LastOfRole(Role),
    #[error("{0} still has work: run `weir drain {0}` first")]
    NotDrained(String),
    #[error("{machine} still holds {copies} copies: run `weir drain {machine}`, which waits until they have moved")]
    NotEmpty { machine: String, copies: u64 },
    #[error("{machine} is still needed, since no serving machine's `{role}` is up: start one first")]
    StandsIn { machine: String, role: Role },
    #[error(
        "{0} has a vote, and no machine can take it. That needs one with a healthy store and no vote, in the zone of {0} \
         or in a zone without a voter: `weir add` and start one first"
    )]
    NoSuccessor(String),
    #[error(
        "moving the vote of {machine} would endanger the quorum, since the voter of {away} is down or catching up. Start \
         it, and wait until `weir status` shows no voter catching up"
    )]
    QuorumAtRisk { machine: String, away: String },
    #[error(
        "{0} is up, but its voter does not answer. Try again, or stop {0} to remove it without its voter's journal"
    )]
    VoterIsSilent(String),
    #[error("the vote of {0} is moving: run `weir remove {0}`, which waits until that machine is removed")]
    BeingRemoved(String),
    #[error("the machines changed while their voters were being checked: try again")]
    VotersChanged,
    #[error(
        "{0} runs the only voter, so its folder has the only copy of the catalog, and it can never be empty. To \
         replace it, stop it, and move its whole folder to the new machine (docs/changing.md)"
    )]
    OnlyVoter(String),
    #[error("{0}. {way}", way = safe_way(.0))]
    Unsafe(Flaw),
    #[error(transparent)]
    Version(#[from] crate::versions::Refusal),
}

fn safe_way(flaw: &Flaw) -> &'static str {
    match flaw {
        Flaw::TooFewVoters { found: 1, .. } => {
            "A cluster gains no voters. To grow, found a larger cluster, and move the job there with a savepoint: see \
             \"Outgrowing the voters\" in docs/changing.md"
        }
        Flaw::TooFewVoters { .. } | Flaw::VotersShareZone(_) => {
            "A cluster gains no voters. Give the machine a --zone that the cluster has, or see \"Outgrowing the voters\" in \
             docs/changing.md"
        }
        Flaw::TooFewPlaces { .. } => "First add and start a machine that can run it, in another of the cluster's zones",
    }
}

impl Command for ChangePlan {
    type Reply = Result<Plan, Refusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let mut plan = catalog.plan.clone();
        plan.make(&self.0, catalog)?;
        let flaws = |shape: &Blueprint| {
            // An added machine that has never come stands in for no other.
            let mut shape = shape.clone();
            let absent = shape.machines.iter_mut().filter(|it| it.duty == Duty::Serving && !catalog.has_come(it));
            absent.for_each(|machine| machine.duty = Duty::Draining);
            shape.flaws()
        };
        let known = flaws(&catalog.plan.wanted);
        if let Some(flaw) = flaws(&plan.wanted).into_iter().find(|flaw| !known.contains(flaw)) {
            return Err(Refusal::Unsafe(flaw));
        }
        if plan != catalog.plan {
            plan.reason = self.0.to_string();
            if catalog.plan.version < ClusterVersion::THIRD && plan.version >= ClusterVersion::THIRD {
                catalog.log.note_earlier_peaks(context.now_ms);
                catalog.log.note_earlier_segments();
            }
            catalog.plan = plan;
            catalog.keep_order_for_sql();
            catalog.revise_plan();
            catalog.enact_if_no_job_runs();
        }
        Ok(catalog.plan.clone())
    }
}

impl Catalog {
    /// Whether `machine` was there at the founding, or has started since it was added.
    fn has_come(&self, machine: &PlannedMachine) -> bool {
        let is_own = |session: &Session| session.node.machine == machine.name && session.node.role != Role::Tool;
        let has_no_store = self.plan.version >= ClusterVersion::SECOND && !machine.roles.contains(&Role::Store);
        self.extents.counts(machine) || (has_no_store && self.sessions.iter().any(is_own))
    }
}

impl Plan {
    fn make(&mut self, change: &Change, catalog: &Catalog) -> Result<(), Refusal> {
        match change {
            Change::RaiseVersion => self.version = catalog.version_to_raise_to()?,
            Change::Rescale(workers) => return self.wanted.rescale(*workers, catalog),
            Change::Add(machine) => return self.wanted.add(machine),
            Change::Drain(name) => return self.wanted.drain(name, catalog),
            Change::Undrain(name) if self.membership.slot_leaving(name).is_some() => {
                return Err(Refusal::BeingRemoved(name.clone()));
            }
            Change::Undrain(name) => return self.wanted.undrain(name, catalog),
            Change::Remove(name) => return self.remove(name, catalog),
            Change::RemoveVoter(removal) => return self.remove_voter(removal, catalog),
            Change::Restart => self.begin_restart(),
            Change::CancelRestart => (self.restart, self.wanted.resting) = (None, None),
        }
        Ok(())
    }

    pub(super) fn remove(&mut self, name: &str, catalog: &Catalog) -> Result<(), Refusal> {
        if self.wanted.duty_of(name) == Duty::Removed {
            return Ok(());
        }
        self.check_removable(name, catalog)?;
        if self.needs_voter_of(name) {
            return Err(Refusal::VotersChanged);
        }
        self.forget(name);
        Ok(())
    }

    pub(super) fn forget(&mut self, name: &str) {
        self.wanted.machines.iter_mut().filter(|it| it.name == name).for_each(|it| it.duty = Duty::Removed);
        self.strike_off(name);
    }

    pub(super) fn check_removable(&self, name: &str, catalog: &Catalog) -> Result<(), Refusal> {
        let is_needed = |role: &Role| {
            let machines = || catalog.sessions.up(*role).map(|session| &session.node.machine);
            machines().any(|it| it == name) && machines().all(|it| self.wanted.duty_of(it) != Duty::Serving)
        };
        let needed = [Role::Log, Role::Ledger, Role::Coordinator].into_iter().find(is_needed);
        let machine = self.wanted.machine(name).ok_or_else(|| Refusal::NoSuchMachine(name.to_owned()))?;
        let copies = catalog.extents.load_of(name).copies;
        if machine.is_voter && self.wanted.voters() == 1 {
            return Err(Refusal::OnlyVoter(name.to_owned()));
        } else if machine.duty == Duty::Serving || self.in_force.duty_of(name) == Duty::Serving {
            return Err(Refusal::NotDrained(name.to_owned()));
        } else if copies > 0 {
            return Err(Refusal::NotEmpty { machine: name.to_owned(), copies });
        } else if let Some(role) = needed {
            return Err(Refusal::StandsIn { machine: name.to_owned(), role });
        }
        Ok(())
    }
}

impl Blueprint {
    fn rescale(&mut self, workers: u32, catalog: &Catalog) -> Result<(), Refusal> {
        if !self.has_serving(Role::Coordinator) {
            return Err(Refusal::NoJob);
        } else if !(1..=MOST_WORKERS).contains(&workers) {
            return Err(Refusal::BadWorkerCount);
        }
        self.deal(workers, &catalog.sessions)
    }

    fn add(&mut self, new: &PlannedMachine) -> Result<(), Refusal> {
        if let Some(old) = self.machine(&new.name) {
            let is_repeat = old.is_added && old.duty != Duty::Removed && old.description == new.description;
            return if is_repeat { Ok(()) } else { Err(Refusal::NameTaken(new.name.clone())) };
        } else if new.is_voter {
            return Err(Refusal::NewVoter);
        } else if (new.workers > 0 || new.roles.contains(&Role::Coordinator)) && !self.has_serving(Role::Coordinator) {
            return Err(Refusal::NoJob);
        } else if self.workers() + u32::from(new.workers) > MOST_WORKERS {
            return Err(Refusal::BadWorkerCount);
        }
        self.machines.push(PlannedMachine { duty: Duty::Serving, is_added: true, ..new.clone() });
        Ok(())
    }

    fn drain(&mut self, name: &str, catalog: &Catalog) -> Result<(), Refusal> {
        let voters = self.voters();
        let machine = self.present(name)?;
        if machine.is_voter && voters == 1 {
            return Err(Refusal::OnlyVoter(name.to_owned()));
        } else if std::mem::replace(&mut machine.duty, Duty::Draining) == Duty::Draining {
            return Ok(());
        }
        let roles = machine.roles.clone();
        let whole = self.layout(|it| it.duty != Duty::Removed && catalog.extents.counts(it));
        let left = self.layout(|it| it.duty == Duty::Serving && catalog.extents.counts(it));
        let needed = whole.copies();
        if left.machines < needed {
            return Err(Refusal::TooFewStores { left: left.machines, needed });
        } else if left.zones < whole.zones.min(needed) {
            return Err(Refusal::TooFewZones { left: left.zones, needed: whole.zones.min(needed) });
        } else if let Some(role) = roles.into_iter().find(|role| !self.has_serving(*role)) {
            return Err(Refusal::LastOfRole(role));
        }
        self.deal(self.workers(), &catalog.sessions)
    }

    fn undrain(&mut self, name: &str, catalog: &Catalog) -> Result<(), Refusal> {
        match std::mem::replace(&mut self.present(name)?.duty, Duty::Serving) {
            Duty::Serving => Ok(()),
            _ => self.deal(self.workers(), &catalog.sessions),
        }
    }

    fn present(&mut self, name: &str) -> Result<&mut PlannedMachine, Refusal> {
        let machine = self.machines.iter_mut().find(|it| it.name == name && it.duty != Duty::Removed);
        machine.ok_or_else(|| Refusal::NoSuchMachine(name.to_owned()))
    }

    fn has_serving(&self, role: Role) -> bool {
        self.machines.iter().any(|machine| machine.duty == Duty::Serving && machine.roles.contains(&role))
    }
}

impl fmt::Display for Change {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Change::Rescale(workers) => write!(out, "rescaling to {workers} workers"),
            Change::Add(machine) => write!(out, "adding {}", machine.name),
            Change::Drain(name) => write!(out, "draining {name}"),
            Change::Undrain(name) => write!(out, "taking {name} back into service"),
            Change::Remove(name) | Change::RemoveVoter(RemoveVoter { machine: name, .. }) => {
                write!(out, "removing {name}")
            }
            Change::Restart => write!(out, "restarting one zone at a time"),
            Change::CancelRestart => write!(out, "calling off the restart"),
            Change::RaiseVersion => write!(out, "raising the cluster version"),
        }
    }
}
