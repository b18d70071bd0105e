use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::{AllocateExtent, Extents, StoreId};
use crate::catalog::plan::Duty;
use crate::catalog::sessions::Sessions;

const COPIES: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub machines: usize,
    pub zones: usize,
}

impl Layout {
    pub fn copies(self) -> usize {
        self.machines.clamp(1, COPIES)
    }

    pub fn fewest_copies(self) -> usize {
        if self.zones > COPIES { self.copies() } else { self.copies().min(2) }
    }

    fn most_in_a_zone(self) -> usize {
        self.copies().saturating_sub(self.zones) + 1
    }
}

impl Extents {
    pub fn place(&self, sessions: &Sessions, home: Option<&str>, request: &AllocateExtent, seed: u64) -> Vec<StoreId> {
        let usable = self.each_store().filter(|(_, store)| store.is_ready(sessions) && store.duty != Duty::Removed);
        let usable = usable.filter(|(id, store)| !store.is_full && !request.avoid.contains(id));
        // A drained machine may be switched off, so it must never have the only copy.
        let usable = usable.filter(|(id, _)| self.stays(*id) || self.layout.copies() > 1);
        let is_away = |id: StoreId| Some(self.stores[id.index()].machine.as_str()) != home;
        let mut candidates: Vec<StoreId> = usable.map(|(id, _)| id).collect();
        candidates.sort_by_cached_key(|id| (is_away(*id), shuffle_key(*id, seed)));
        let mut chosen = Vec::new();
        while chosen.len() < self.layout.copies() {
            // Each is worse than all after it, and better than a missing copy.
            let drawbacks = |id: StoreId| {
                let shares_zone = chosen.iter().any(|other| self.share_zone(id, *other));
                let counts = self.adds_to(id, chosen.iter().copied());
                (!counts, !self.is_fit(id), !self.stays(id), request.dislike.contains(&id), shares_zone)
            };
            let fitting =
                candidates.iter().copied().filter(|id| chosen.iter().all(|other| self.fail_apart(*id, *other)));
            let fewest = fitting.clone().map(drawbacks).min();
            // The emptier of two drawn at random: the emptiest of all would get every new extent at once.
            let best = fitting.filter(|id| Some(drawbacks(*id)) == fewest).take(2);
            let Some(next) = best.min_by_key(|id| (is_away(*id), self.stores[id.index()].placed_bytes)) else { break };
            chosen.push(next);
        }
        chosen
    }

    fn fail_apart(&self, one: StoreId, other: StoreId) -> bool {
        one != other && (self.layout.zones < self.layout.copies() || !self.share_zone(one, other))
    }

    pub fn adds_to(&self, store: StoreId, mut others: impl Iterator<Item = StoreId>) -> bool {
        let mut in_zone = 0;
        others.all(|other| {
            in_zone += usize::from(self.share_zone(store, other));
            other != store && in_zone < self.layout.most_in_a_zone()
        })
    }

    pub fn independent<T>(&self, items: impl Iterator<Item = T>, store: impl Fn(&T) -> StoreId) -> Vec<T> {
        let mut kept = Vec::new();
        for item in items {
            if self.adds_to(store(&item), kept.iter().map(&store)) {
                kept.push(item);
            }
        }
        kept
    }

    pub fn share_zone(&self, one: StoreId, other: StoreId) -> bool {
        self.stores[one.index()].zone == self.stores[other.index()].zone
    }
}

fn shuffle_key(store: StoreId, seed: u64) -> u64 {
    let mut hasher = SipHasher13::new_with_keys(seed, 0);
    hasher.write(&store.0.to_le_bytes());
    hasher.finish()
}
