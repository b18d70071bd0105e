//! Emptying the store of a machine that is leaving.
//!
//! Its copies still count as being there, but no longer as being enough. So each of its extents joins the queue of
//! repairs, behind all that really lack a copy, and its copy is dropped only once a whole set exists without it.

use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;

use super::{Extents, StoreId};
use crate::plan::{Blueprint, Duty, PlannedMachine};
use crate::{Catalog, Query};

/// What one store holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// How many copies.
    pub copies: u64,
    /// Their confirmed bytes.
    pub bytes: u64,
}

/// Asks for the [`Load`] of the store of the machine of this name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadOf(pub String);

impl Query for LoadOf {
    type Reply = Load;

    fn answer(&self, catalog: &Catalog) -> Load {
        catalog.extents.load_of(&self.0)
    }
}

impl Extents {
    pub(crate) fn load_of(&self, machine: &str) -> Load {
        let store = self.stores.iter().find(|store| store.machine == machine);
        store.map_or_else(Load::default, |store| Load { copies: store.copies.len() as u64, bytes: store.placed_bytes })
    }

    /// Takes each store's duty and the size of the cluster from `wanted`, unless that is still empty.
    pub(crate) fn follow_plan(&mut self, wanted: &Blueprint) {
        if wanted.machines.is_empty() {
            return;
        }
        for id in (0..self.stores.len() as u32).map(StoreId) {
            let duty = wanted.duty_of(&self.stores[id.index()].machine);
            self.stores[id.index()].has_served |= duty == Duty::Serving;
            if std::mem::replace(&mut self.stores[id.index()].duty, duty) != duty {
                reached("store-changes-duty");
                self.stop_writes_to(id);
            }
        }
        // A machine that has no voter may be switched off once it is drained, so no write may need its zone.
        let stays = |machine: &PlannedMachine| machine.duty == Duty::Serving || machine.is_voter;
        self.set_layout(wanted.layout(|machine| stays(machine) && self.counts(machine)));
    }

    /// An added store counts once it has joined and served. A cluster of one would stop writing if its second counted
    /// sooner. And one that was drained before it joined was let go just because nothing counted on it.
    pub(crate) fn counts(&self, machine: &PlannedMachine) -> bool {
        !machine.is_added || self.stores.iter().any(|store| store.machine == machine.name && store.has_served)
    }

    pub(super) fn stays(&self, store: StoreId) -> bool {
        self.stores[store.index()].duty == Duty::Serving
    }
}
