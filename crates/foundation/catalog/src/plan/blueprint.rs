//! One shape of a cluster, and how workers are dealt to its machines.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Refusal;
use crate::extents::Layout;
use crate::sessions::{Role, Sessions};

/// One shape of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blueprint {
    /// Every machine that there has been, so that an old `cluster.toml` cannot bring one back.
    pub machines: Vec<PlannedMachine>,
    /// The zone that the job and the log keep away from, because it is its turn to restart.
    pub resting: Option<String>,
}

/// A machine, as far as the plan has to know it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedMachine {
    /// Its name, for good.
    pub name: String,
    /// Its zone.
    pub zone: String,
    /// What it runs besides workers and a voter.
    pub roles: BTreeSet<Role>,
    /// Whether it has a vote, which [moves](super::RemoveVoter) when it is removed.
    pub is_voter: bool,
    /// How many workers it has.
    pub workers: u16,
    /// How many it may be dealt.
    pub most_workers: u16,
    /// Whether it stays.
    pub duty: Duty,
    /// Whether it was added to the running cluster.
    pub is_added: bool,
    /// Its section of `cluster.toml`, as it was founded or added.
    pub description: String,
}

/// Whether a machine stays in the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duty {
    /// It does its share.
    #[default]
    Serving,
    /// Its work and its copies move to the others, or have moved.
    Draining,
    /// It is gone for good.
    Removed,
}

impl Blueprint {
    /// The machine called `name`.
    pub fn machine(&self, name: &str) -> Option<&PlannedMachine> {
        self.machines.iter().find(|machine| machine.name == name)
    }

    /// The duty of the machine called `name`. Until there is a plan, all serve.
    pub fn duty_of(&self, name: &str) -> Duty {
        self.machine(name).map_or(Duty::Serving, |machine| machine.duty)
    }

    /// Whether the machine called `name` should leave the leading of partitions and of the job to others.
    pub fn stands_back(&self, name: &str) -> bool {
        self.machine(name).is_some_and(|machine| machine.duty != Duty::Serving || self.rests(machine))
    }

    /// How many workers there are in all.
    pub fn workers(&self) -> u32 {
        self.machines.iter().map(|machine| u32::from(machine.workers)).sum()
    }

    /// How many workers of each machine the job should run on.
    pub fn places(&self) -> BTreeMap<String, u16> {
        let place = |it: &PlannedMachine| (it.name.clone(), if self.rests(it) { 0 } else { it.workers });
        self.machines.iter().map(place).collect()
    }

    /// The size of a cluster with the stores of the machines that are `counted`.
    pub(crate) fn layout(&self, is_counted: impl Fn(&PlannedMachine) -> bool) -> Layout {
        let stores = || self.machines.iter().filter(|it| it.roles.contains(&Role::Store) && is_counted(it));
        Layout { machines: stores().count(), zones: stores().map(|it| &it.zone).collect::<BTreeSet<_>>().len() }
    }

    fn rests(&self, machine: &PlannedMachine) -> bool {
        self.resting.as_ref() == Some(&machine.zone)
    }

    /// Spreads `total` workers evenly over the serving machines, and moves as few as that allows.
    ///
    /// With fewer workers than machines, the first goes to one that is up. The job would otherwise be left with none.
    pub(super) fn deal(&mut self, total: u32, sessions: &Sessions) -> Result<(), Refusal> {
        let room = |it: &PlannedMachine| if it.duty == Duty::Serving { it.most_workers } else { 0 };
        let most = self.machines.iter().map(|it| u32::from(room(it))).sum();
        if total > most {
            return Err(Refusal::NoRoom { wanted: total, most });
        }
        let before: Vec<u16> = self.machines.iter_mut().map(|it| std::mem::take(&mut it.workers)).collect();
        let up: BTreeSet<_> = sessions.iter().filter(|it| it.is_up).map(|it| &it.node.machine).collect();
        let mut of_zones = BTreeMap::<String, u32>::new();
        let mut left = total;
        // Each round gives every machine one more. Only the last has to choose.
        for round in 0..u16::MAX {
            let mut open: Vec<usize> = (0..before.len()).filter(|&it| room(&self.machines[it]) > round).collect();
            while left > 0 && !open.is_empty() {
                let rank = |&place: &usize| {
                    let machine = &self.machines[open[place]];
                    let (is_down, would_grow) = (!up.contains(&machine.name), before[open[place]] <= round);
                    (of_zones.get(&machine.zone).copied(), is_down, would_grow, machine.is_voter)
                };
                let is_last_round = (left as usize) < open.len();
                let place = if is_last_round { (0..open.len()).min_by_key(rank) } else { None };
                let machine = &mut self.machines[open.remove(place.unwrap_or(open.len() - 1))];
                machine.workers += 1;
                *of_zones.entry(machine.zone.clone()).or_default() += 1;
                left -= 1;
            }
            if left == 0 {
                break;
            }
        }
        Ok(())
    }
}
