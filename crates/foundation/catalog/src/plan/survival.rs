//! What a shape of cluster survives.
//!
//! A cluster's size is a promise: with three zones, any one may be lost. The number of voters is fixed and so are the other
//! roles, so not every shape keeps it. Founding and every change ask [`Blueprint::flaws`], and refuse one that does not.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Blueprint, Duty, PlannedMachine};
use crate::sessions::Role;

/// The worst that a cluster rides out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Survival {
    /// Crashes and power cuts. Its only voter's disk must not be lost.
    Crashes,
    /// The loss of any one machine. One of fewer than three zones has most of the voters.
    Machine,
    /// The loss of any one zone.
    Zone,
    /// The same, even if the others restart meanwhile.
    ZoneAndRestarts,
}

impl Survival {
    /// What a cluster of this size promises.
    pub fn of_size(machines: usize, zones: usize) -> Survival {
        match (machines, zones) {
            (..3, _) => Survival::Crashes,
            (_, ..3) => Survival::Machine,
            (_, ..5) => Survival::Zone,
            _ => Survival::ZoneAndRestarts,
        }
    }

    /// The fewest voters that this takes.
    pub fn voters(self) -> usize {
        match self {
            Survival::Crashes => 1,
            Survival::Machine | Survival::Zone => 3,
            Survival::ZoneAndRestarts => 5,
        }
    }

    /// The name of all that may be lost together with `machine`.
    pub fn unit(self, machine: &PlannedMachine) -> &str {
        if self >= Survival::Zone { &machine.zone } else { &machine.name }
    }
}

/// Why a shape does not survive what its size promises.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Flaw {
    #[error("a cluster of that size needs {needed} voters, not {found}, to survive {promised}")]
    TooFewVoters { found: usize, needed: usize, promised: Survival },
    /// The boot gate makes up for only one voter at a time that has an old disk.
    #[error("zone {0} has several voters, so its disks alone could lose acknowledged records")]
    VotersShareZone(String),
    #[error("the role `{role}` would not outlast {promised}")]
    TooFewPlaces { role: Role, promised: Survival },
}

impl Blueprint {
    /// What a cluster of this size promises. It survives that if it has no [flaws](Blueprint::flaws).
    pub fn promise(&self) -> Survival {
        Survival::of_size(self.kept().count(), self.kept().map(|it| &it.zone).collect::<BTreeSet<_>>().len())
    }

    /// All that keeps this shape from its [promise](Blueprint::promise).
    pub fn flaws(&self) -> Vec<Flaw> {
        let (promised, found) = (self.promise(), self.voters());
        if promised == Survival::Crashes {
            return Vec::new();
        }
        let needed = promised.voters();
        let mut flaws = Vec::from_iter((found < needed).then_some(Flaw::TooFewVoters { found, needed, promised }));

        let mut voters = BTreeMap::<_, usize>::new();
        self.kept().filter(|it| it.is_voter).for_each(|it| *voters.entry(&it.zone).or_default() += 1);
        let shared = voters.into_iter().filter(|(_, count)| *count > 1);
        // With fewer than three zones, one cannot help it.
        let unavoidable = usize::from(promised == Survival::Machine);
        flaws.extend(shared.skip(unavoidable).map(|(zone, _)| Flaw::VotersShareZone(zone.clone())));

        for role in [Role::Store, Role::Log, Role::Ledger, Role::Coordinator, Role::Worker] {
            let can_run = |machine: &&PlannedMachine| match role {
                Role::Worker => self.workers() > 0 && machine.most_workers > 0,
                _ => machine.roles.contains(&role),
            };
            let places = self.serving().filter(can_run).map(|it| promised.unit(it)).collect::<BTreeSet<_>>().len();
            // A write needs two stores. A role that nobody has is not part of this cluster.
            if (1..if role == Role::Store { 3 } else { 2 }).contains(&places) {
                flaws.push(Flaw::TooFewPlaces { role, promised });
            }
        }
        flaws
    }

    /// The machine that runs an idle worker, since all the job's own could be lost together.
    ///
    /// It has no [place](Blueprint::places), so the coordinator takes it only as a last resort.
    pub fn spare_worker(&self) -> Option<&str> {
        let promised = Some(self.promise()).filter(|promised| *promised > Survival::Crashes)?;
        let mut units = self.serving().filter(|it| it.workers > 0).map(|it| promised.unit(it));
        let only = units.next().filter(|first| units.all(|unit| unit == *first))?;
        self.serving().find(|it| it.most_workers > 0 && promised.unit(it) != only).map(|it| it.name.as_str())
    }

    pub(super) fn voters(&self) -> usize {
        self.machines.iter().filter(|machine| machine.is_voter).count()
    }

    fn kept(&self) -> impl Iterator<Item = &PlannedMachine> {
        self.machines.iter().filter(|machine| machine.duty != Duty::Removed)
    }

    fn serving(&self) -> impl Iterator<Item = &PlannedMachine> {
        self.machines.iter().filter(|machine| machine.duty == Duty::Serving)
    }
}

impl fmt::Display for Survival {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Survival::Crashes => "crashes, but not the loss of its only voter's disk",
            Survival::Machine => "the loss of any one machine",
            Survival::Zone => "the loss of any one zone",
            Survival::ZoneAndRestarts => "the loss of any one zone, even if the others restart",
        })
    }
}
