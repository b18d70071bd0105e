//! Giving up on stores that stay away, as the leader's ticks pass. Before cluster version 3, the other stores do that.
//!
//! A whole zone seldom loses its disks, and copying it takes a large part of all that is stored. So its stores are given
//! up on like any other, but their copies are *awaited* for a while, and replaced only if an extent has lost more.
//! Once such a store is back, each of its copies counts when it has been [verified](super::verification).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;

use super::{Extents, StoreId};
use crate::sessions::Sessions;

/// How long a store may be away before it is given up on, unless the stores [say otherwise](super::JoinAsStore).
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(15);
/// A zone is awaited for so many times as long, which is ten minutes.
const ZONE_FACTOR: u64 = 40;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Absences {
    /// The stores that are not ready, and whose copies are not being replaced yet.
    pub stores: BTreeMap<StoreId, Absence>,
    pub give_up_after: Option<Duration>,
}

/// Its times are those for which the cluster has run, so an outage of the voters does not count.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Absence {
    since_ms: u64,
    /// When its whole zone was last seen to be away.
    with_zone_at_ms: Option<u64>,
}

impl Extents {
    /// Whether the copies of a store that has been given up on are left where they are, since its zone may return.
    pub(super) fn is_awaited(&self, store: StoreId) -> bool {
        self.absences.stores.contains_key(&store) && self.stays(store)
    }

    /// The machines whose stores have been given up on, and whether the copies of each are still awaited.
    pub fn given_up(&self) -> impl Iterator<Item = (&str, bool)> {
        let stores = self.each_store().filter(|(_, store)| store.is_given_up);
        stores.map(|(id, store)| (store.machine.as_str(), self.is_awaited(id)))
    }

    pub(super) fn note_absences(&mut self, sessions: &Sessions, now_ms: u64) {
        self.absences.stores.retain(|id, _| !self.stores[id.index()].is_ready(sessions));
        // With none to copy to, nothing is gained. And a store that is given up on need not vouch for the catalog.
        let are_all_away = !self.stores.iter().any(|store| store.is_ready(sessions));
        for id in Vec::from_iter(self.absent_stores(sessions)) {
            if are_all_away || !self.absences.stores.contains_key(&id) {
                self.absences.stores.insert(id, Absence { since_ms: now_ms, with_zone_at_ms: None });
            }
        }
    }

    pub(super) fn give_up_on_overdue(&mut self, sessions: &Sessions, now_ms: u64) {
        let patience = self.absences.give_up_after.unwrap_or(GIVE_UP_AFTER);
        let patience_ms = u64::try_from(patience.as_millis()).unwrap_or(u64::MAX);
        let mut has_changed = false;
        for id in self.in_zones_that_are_away(sessions) {
            self.absences.stores.entry(id).and_modify(|absence| absence.with_zone_at_ms = Some(now_ms));
        }
        for (id, Absence { since_ms, with_zone_at_ms }) in self.absences.stores.clone() {
            let away_ms = now_ms.saturating_sub(since_ms);
            // Once the rest of its zone is back, it has as long to follow as any single store has.
            let is_with_zone = with_zone_at_ms.is_some_and(|at_ms| now_ms.saturating_sub(at_ms) < patience_ms);
            let is_awaited = is_with_zone && away_ms / ZONE_FACTOR < patience_ms;
            if away_ms < patience_ms || is_awaited && self.stores[id.index()].is_given_up {
                continue;
            }
            self.give_up(id);
            if is_awaited {
                reached("zone-is-awaited");
                self.doubt_copies(id);
            } else {
                self.absences.stores.remove(&id);
            }
            has_changed = true;
        }
        if has_changed {
            self.review_all();
        }
    }

    /// The absent stores of each zone that has several, and none that is ready.
    fn in_zones_that_are_away(&self, sessions: &Sessions) -> Vec<StoreId> {
        let ready = self.stores.iter().filter(|store| store.is_ready(sessions));
        let present = BTreeSet::from_iter(ready.map(|store| store.zone.as_str()));
        let mut absent = BTreeMap::<&str, Vec<StoreId>>::new();
        for id in self.absences.stores.keys().filter(|id| self.stays(**id)) {
            absent.entry(&self.stores[id.index()].zone).or_default().push(*id);
        }
        absent.retain(|zone, stores| stores.len() > 1 && !present.contains(zone));
        absent.into_values().flatten().collect()
    }
}
