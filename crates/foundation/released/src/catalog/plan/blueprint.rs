use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Refusal;
use crate::catalog::extents::Layout;
use crate::catalog::sessions::{Role, Sessions};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blueprint {
    pub machines: Vec<PlannedMachine>,
    pub resting: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedMachine {
    pub name: String,
    pub zone: String,
    pub roles: BTreeSet<Role>,
    pub is_voter: bool,
    pub workers: u16,
    pub most_workers: u16,
    pub duty: Duty,
    pub is_added: bool,
    pub description: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duty {
    #[default]
    Serving,
    Draining,
    Removed,
}

impl Blueprint {
    pub fn machine(&self, name: &str) -> Option<&PlannedMachine> {
        self.machines.iter().find(|machine| machine.name == name)
    }

    pub fn duty_of(&self, name: &str) -> Duty {
        self.machine(name).map_or(Duty::Serving, |machine| machine.duty)
    }

    pub fn stands_back(&self, name: &str) -> bool {
        self.machine(name).is_some_and(|machine| machine.duty != Duty::Serving || self.rests(machine))
    }

    pub fn workers(&self) -> u32 {
        self.machines.iter().map(|machine| u32::from(machine.workers)).sum()
    }

    pub fn layout(&self, is_counted: impl Fn(&PlannedMachine) -> bool) -> Layout {
        let stores = || self.machines.iter().filter(|it| it.roles.contains(&Role::Store) && is_counted(it));
        Layout { machines: stores().count(), zones: stores().map(|it| &it.zone).collect::<BTreeSet<_>>().len() }
    }

    fn rests(&self, machine: &PlannedMachine) -> bool {
        self.resting.as_ref() == Some(&machine.zone)
    }

    pub fn deal(&mut self, total: u32, sessions: &Sessions) -> Result<(), Refusal> {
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
