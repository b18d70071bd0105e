//! Which stores to keep away from, by the sessions and the [verdicts](crate::health).
//!
//! A suspect's copies still count, and are not replaced. But it gets new ones only if no other store can take them, and
//! it is read last.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Extents, StoreId};
use crate::sessions::Sessions;
use crate::{Catalog, Query};

/// How good a choice a store is, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fitness {
    /// Nothing is known against it.
    Fit,
    /// It is up, but its machine has a verdict.
    Suspect,
    /// It has fallen silent, or has stopped.
    Down,
}

/// Asks for the stores that are not fit. It is cheap enough for every process to watch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UnfitStores;

impl Query for UnfitStores {
    type Reply = BTreeMap<StoreId, Fitness>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        catalog.extents.unfit.clone()
    }
}

impl Extents {
    pub(super) fn is_fit(&self, store: StoreId) -> bool {
        !self.unfit.contains_key(&store)
    }

    pub(super) fn follow_sessions(&mut self, sessions: &Sessions) {
        let unfit = self.each_store().filter(|(_, store)| !sessions.is_fit(store.session));
        let fitness = |session| if sessions.is_up(session) { Fitness::Suspect } else { Fitness::Down };
        let unfit: BTreeMap<_, _> = unfit.map(|(id, store)| (id, fitness(store.session))).collect();
        let is_new_suspect = |id: &StoreId| unfit[id] == Fitness::Suspect && self.is_fit(*id);
        let new_suspects: Vec<_> = unfit.keys().copied().filter(is_new_suspect).collect();
        let is_down = |(_, fitness): &(&StoreId, &Fitness)| **fitness == Fitness::Down;
        let are_same_down = unfit.iter().filter(is_down).eq(self.unfit.iter().filter(is_down));
        self.unfit = unfit;
        new_suspects.into_iter().for_each(|store| self.call_off_fetches(store));
        if !are_same_down {
            self.review_all();
        }
    }
}
