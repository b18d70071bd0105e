use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Blueprint, Duty, PlannedMachine};
use crate::catalog::sessions::Role;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Survival {
    Crashes,
    Machine,
    Zone,
    ZoneAndRestarts,
}

impl Survival {
    pub fn of_size(machines: usize, zones: usize) -> Survival {
        match (machines, zones) {
            (..3, _) => Survival::Crashes,
            (_, ..3) => Survival::Machine,
            (_, ..5) => Survival::Zone,
            _ => Survival::ZoneAndRestarts,
        }
    }

    pub fn voters(self) -> usize {
        match self {
            Survival::Crashes => 1,
            Survival::Machine | Survival::Zone => 3,
            Survival::ZoneAndRestarts => 5,
        }
    }

    fn unit(self, machine: &PlannedMachine) -> &str {
        if self >= Survival::Zone { &machine.zone } else { &machine.name }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Flaw {
    #[error("a cluster of that size needs {needed} voters, not {found}, to survive {promised}")]
    TooFewVoters { found: usize, needed: usize, promised: Survival },
    #[error("zone {0} has several voters, so its disks alone could lose acknowledged records")]
    VotersShareZone(String),
    #[error("the role `{role}` would not outlast {promised}")]
    TooFewPlaces { role: Role, promised: Survival },
}

impl Blueprint {
    pub fn promise(&self) -> Survival {
        Survival::of_size(self.kept().count(), self.kept().map(|it| &it.zone).collect::<BTreeSet<_>>().len())
    }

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

    pub fn voters(&self) -> usize {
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
