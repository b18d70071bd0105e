//! Which stores get an extent's copies.

use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use weir_runtime::faults::planted;

use super::{AllocateExtent, Extents, StoreId};
use crate::plan::{Blueprint, Duty};
use crate::sessions::{Session, Sessions};

const COPIES: usize = 3;

/// The size of a cluster by its configuration, which the stores that happen to be up cannot tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// How many machines run a store.
    pub machines: usize,
    /// How many different zones they are in.
    pub zones: usize,
}

impl Layout {
    /// How many copies a whole extent has.
    pub fn copies(self) -> usize {
        self.machines.clamp(1, if planted("catalog-keeps-two-copies") { 2 } else { COPIES })
    }

    /// With fewer copies than this, nothing is written. One is let off only if losing a zone could leave no third.
    pub fn fewest_copies(self) -> usize {
        if self.zones > COPIES { self.copies() } else { self.copies().min(2) }
    }

    /// How many copies of an extent count in one zone, so that a whole set lies in as many zones as it can.
    fn most_in_a_zone(self) -> usize {
        self.copies().saturating_sub(self.zones) + 1
    }
}

impl Extents {
    /// Up to a whole set of stores for a new extent, with the one nearest to the `writer` first unless others are better.
    /// Likewise one is in the zone of its `reader`.
    pub(super) fn place(
        &self,
        sessions: &Sessions,
        [writer, reader]: [Option<&Session>; 2],
        request: &AllocateExtent,
        seed: u64,
    ) -> Vec<StoreId> {
        let usable = self.each_store().filter(|(_, store)| store.is_ready(sessions) && store.duty != Duty::Removed);
        let usable = usable.filter(|(id, store)| !store.is_full && !request.avoid.contains(id));
        let distance = |id: StoreId| {
            let store = &self.stores[id.index()];
            writer.map(|writer| (store.machine != writer.node.machine, store.zone != writer.zone))
        };
        let mut candidates: Vec<StoreId> = usable.map(|(id, _)| id).collect();
        candidates.sort_by_cached_key(|id| (distance(*id), shuffle_key(*id, seed)));
        let mut chosen = Vec::new();
        while chosen.len() < self.layout.copies() {
            let is_in = |zone: &str, id: StoreId| self.stores[id.index()].zone == zone;
            let lacking = reader.filter(|it| !chosen.is_empty() && !chosen.iter().any(|&id| is_in(&it.zone, id)));
            // Each is worse than all after it, and better than a missing copy.
            let drawbacks = |id: StoreId| {
                let shares_zone = chosen.iter().any(|other| self.share_zone(id, *other));
                let counts = self.adds_to(id, chosen.iter().copied());
                let is_unsafe = !self.stays(id) && chosen.len() < self.layout.fewest_copies();
                let (is_disliked, is_low) =
                    (request.dislike.contains(&id), self.stores[id.index()].input_room == Some(0));
                let is_remote = lacking.is_some_and(|reader| !is_in(&reader.zone, id));
                (is_unsafe, !counts, !self.is_fit(id), !self.stays(id), is_disliked, shares_zone, is_low, is_remote)
            };
            let fitting =
                candidates.iter().copied().filter(|id| chosen.iter().all(|other| self.fail_apart(*id, *other)));
            let fewest = fitting.clone().map(drawbacks).min();
            // The emptier of two drawn at random: the emptiest of all would get every new extent at once.
            let best = fitting.filter(|id| Some(drawbacks(*id)) == fewest).take(2);
            let Some(next) = best.min_by_key(|id| (distance(*id), self.stores[id.index()].placed_bytes)) else { break };
            chosen.push(next);
        }
        chosen
    }

    /// How many copies are needed and how many `stores` give, if that is too few to write on.
    ///
    /// A drained machine may be switched off or wiped. So the serving stores must also be enough by themselves, for a
    /// cluster of their own size.
    pub(super) fn shortage(&self, stores: &[StoreId], wanted: &Blueprint) -> Option<(usize, usize)> {
        let (needed, serving) = (self.layout.fewest_copies(), stores.iter().filter(|id| self.stays(**id)).count());
        if serving >= needed {
            return None;
        } else if stores.len() < needed {
            return Some((needed, serving));
        }
        let needed = wanted.layout(|machine| machine.duty == Duty::Serving && self.counts(machine)).fewest_copies();
        (serving < needed).then_some((needed, serving))
    }

    /// Whether an extent may have copies on both. With too few zones, different machines must do.
    fn fail_apart(&self, one: StoreId, other: StoreId) -> bool {
        one != other && (self.layout.zones < self.layout.copies() || !self.share_zone(one, other))
    }

    /// Whether a copy on `store` brings those on `others` nearer to a whole set.
    pub(super) fn adds_to(&self, store: StoreId, mut others: impl Iterator<Item = StoreId>) -> bool {
        let mut in_zone = 0;
        others.all(|other| {
            in_zone += usize::from(self.share_zone(store, other));
            other != store && in_zone < self.layout.most_in_a_zone()
        })
    }

    /// Those of `items` that each add to the ones before them.
    pub(super) fn independent<T>(&self, items: impl Iterator<Item = T>, store: impl Fn(&T) -> StoreId) -> Vec<T> {
        let mut kept = Vec::new();
        for item in items {
            if self.adds_to(store(&item), kept.iter().map(&store)) {
                kept.push(item);
            }
        }
        kept
    }

    pub(super) fn share_zone(&self, one: StoreId, other: StoreId) -> bool {
        self.stores[one.index()].zone == self.stores[other.index()].zone
    }
}

fn shuffle_key(store: StoreId, seed: u64) -> u64 {
    let mut hasher = SipHasher13::new_with_keys(seed, 0);
    hasher.write(&store.0.to_le_bytes());
    hasher.finish()
}
