//! A rolling restart. The catalog keeps the turns, so it goes on whatever becomes of the command that began it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Duty, Plan, Revision};
use crate::{Catalog, Command, Context};

/// A rolling restart that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    /// Tells it from earlier ones.
    pub began_at: Revision,
    /// The machines that have yet to restart, by zone. The first zone has its turn.
    pub waiting: BTreeMap<String, BTreeSet<String>>,
}

impl Plan {
    /// The restart that `machine` should carry out now, because the job has left its zone.
    pub fn restart_due(&self, machine: &str) -> Option<Revision> {
        let restart = self.restart.as_ref()?;
        let (zone, machines) = restart.waiting.first_key_value()?;
        (self.in_force.resting.as_ref() == Some(zone) && machines.contains(machine)).then_some(restart.began_at)
    }

    pub(super) fn begin_restart(&mut self) {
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

    /// Waits no longer for `machine` to restart.
    pub(super) fn strike_off(&mut self, machine: &str) {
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

/// A machine has restarted in its turn, and has since seen the cluster whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restarted {
    /// Its name.
    pub machine: String,
    /// What [`Plan::restart_due`] told it.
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
