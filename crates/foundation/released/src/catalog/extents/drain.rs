use serde::{Deserialize, Serialize};

use super::{Extents, StoreId};
use crate::catalog::plan::{Blueprint, Duty, PlannedMachine};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub copies: u64,
    pub bytes: u64,
}

impl Extents {
    pub fn load_of(&self, machine: &str) -> Load {
        let store = self.stores.iter().find(|store| store.machine == machine);
        store.map_or_else(Load::default, |store| Load { copies: store.copies.len() as u64, bytes: store.placed_bytes })
    }

    pub fn follow_plan(&mut self, wanted: &Blueprint) {
        if wanted.machines.is_empty() {
            return;
        }
        for id in (0..self.stores.len() as u32).map(StoreId) {
            let duty = wanted.duty_of(&self.stores[id.index()].machine);
            self.stores[id.index()].has_served |= duty == Duty::Serving;
            if std::mem::replace(&mut self.stores[id.index()].duty, duty) != duty {
                self.stop_writes_to(id);
            }
        }
        // A machine that has no voter may be switched off once it is drained, so no write may need its zone.
        let stays = |machine: &PlannedMachine| machine.duty == Duty::Serving || machine.is_voter;
        self.set_layout(wanted.layout(|machine| stays(machine) && self.counts(machine)));
    }

    pub fn counts(&self, machine: &PlannedMachine) -> bool {
        !machine.is_added || self.stores.iter().any(|store| store.machine == machine.name && store.has_served)
    }

    pub fn stays(&self, store: StoreId) -> bool {
        self.stores[store.index()].duty == Duty::Serving
    }
}
