use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Extents, StoreId};
use crate::catalog::sessions::Sessions;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fitness {
    Fit,
    Suspect,
    Down,
}

impl Extents {
    pub fn is_fit(&self, store: StoreId) -> bool {
        !self.unfit.contains_key(&store)
    }

    pub fn follow_sessions(&mut self, sessions: &Sessions) {
        let unfit = self.each_store().filter(|(_, store)| !sessions.is_fit(store.session));
        let fitness = |session| if sessions.is_up(session) { Fitness::Suspect } else { Fitness::Down };
        let unfit: BTreeMap<_, _> = unfit.map(|(id, store)| (id, fitness(store.session))).collect();
        let is_new_suspect = |id: &StoreId| unfit[id] == Fitness::Suspect && self.is_fit(*id);
        let new_suspects: Vec<_> = unfit.keys().copied().filter(is_new_suspect).collect();
        self.unfit = unfit;
        new_suspects.into_iter().for_each(|store| self.call_off_fetches(store));
    }
}
