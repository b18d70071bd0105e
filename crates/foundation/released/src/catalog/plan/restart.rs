use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Duty, Plan, Revision};
use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    pub began_at: Revision,
    pub waiting: BTreeMap<String, BTreeSet<String>>,
}

impl Plan {
    pub fn restart_due(&self, machine: &str) -> Option<Revision> {
        let restart = self.restart.as_ref()?;
        let (zone, machines) = restart.waiting.first_key_value()?;
        (self.in_force.resting.as_ref() == Some(zone) && machines.contains(machine)).then_some(restart.began_at)
    }

    pub fn begin_restart(&mut self) {
        if self.restart.is_some() {
            return;
        }
        let mut waiting = BTreeMap::<_, BTreeSet<_>>::new();
        for machine in self.wanted.machines.iter().filter(|machine| machine.duty != Duty::Removed) {
            waiting.entry(machine.zone.clone()).or_default().insert(machine.name.clone());
        }
        self.restart = Some(Restart { began_at: self.revision, waiting });
        self.pass_turn();
    }

    pub fn strike_off(&mut self, machine: &str) {
        let zones = self.restart.iter_mut().flat_map(|restart| restart.waiting.values_mut());
        zones.for_each(|machines| _ = machines.remove(machine));
        self.pass_turn();
    }

    fn pass_turn(&mut self) {
        let Some(restart) = &mut self.restart else { return };
        restart.waiting.retain(|_, machines| !machines.is_empty());
        self.wanted.resting = restart.waiting.keys().next().cloned();
        self.restart.take_if(|restart| restart.waiting.is_empty());
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restarted {
    pub machine: String,
    pub restart: Revision,
}

impl Command for Restarted {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _: &Context) {
        if catalog.plan.restart_due(&self.machine) == Some(self.restart) {
            catalog.plan.strike_off(&self.machine);
            catalog.plan.reason = super::Change::Restart.to_string();
            catalog.revise_plan();
            catalog.enact_if_no_job_runs();
        }
    }
}
