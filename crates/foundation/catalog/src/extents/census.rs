//! How many extents lack a copy, from counts that are kept as extents are reviewed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{ExtentId, Extents, Fitness, StoreId};
use crate::sessions::Role;
use crate::{Catalog, Query};

/// Asks how the stores are doing.
///
/// In a large catalog, the counts of missing copies are estimates for a while after a store has left or returned. But
/// `missing_copies` is never 0 while a copy is missing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Census;

/// The answer to a [`Census`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// How many extents have too few sound copies on stores that are up and have checked their disks.
    pub missing_copies: u64,
    /// How many of those have none.
    pub unavailable: u64,
    /// How many extents are alive.
    pub extents: u64,
    /// Their confirmed bytes on the stores, counted once.
    pub bytes: u64,
    /// The bytes of those that have moved to the bucket.
    #[serde(default)]
    pub offloaded_bytes: u64,
    /// How many more would move there, if the cluster has one.
    #[serde(default)]
    pub settled_extents: u64,
    /// The names, within the cluster's folder, of the objects that have been found missing or damaged.
    #[serde(default)]
    pub lost_objects: Vec<String>,
    /// If retention waits for a copy of some topics that the disks have no room for, how large that is. Otherwise 0.
    #[serde(default)]
    pub stuck_copy_bytes: u64,
    /// How many stores are up and have checked their disks.
    pub ready_stores: usize,
    /// How many stores take no new copies, for lack of space.
    pub full_stores: usize,
    /// Their machines.
    #[serde(default)]
    pub full_machines: Vec<String>,
    /// Whether the objects of a former incarnation stay in the bucket, if there is one, until `weir take-over`.
    #[serde(default)]
    pub shares_objects: bool,
    /// The machines that are to serve, and whose stores have never joined.
    #[serde(default)]
    pub unstarted_machines: Vec<String>,
}

/// How many independent sound copies an extent had when it was last reviewed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Redundancy {
    anywhere: u8,
    on_ready_stores: u8,
}

impl Query for Census {
    type Reply = Health;

    fn answer(&self, catalog @ Catalog { extents, .. }: &Catalog) -> Health {
        let mut absent_by_zone = BTreeMap::<&str, u64>::new();
        for (_, store) in
            extents.each_store().filter(|(id, store)| !extents.is_ready(*id) || store.unverified.is_some())
        {
            *absent_by_zone.entry(&store.zone).or_default() += store.copies.len() as u64;
        }
        let with_fewer_than = |copies: usize| {
            let count = |of: fn(&Redundancy) -> u8| -> u64 {
                extents.counts.iter().filter(|(it, _)| usize::from(of(it)) < copies).map(|(_, count)| count).sum()
            };
            // So a store that has returned counts at once, however many extents have yet to be reviewed.
            count(|it| it.on_ready_stores).min(count(|it| it.anywhere) + absent_by_zone.values().sum::<u64>())
        };
        let unreviewed =
            extents.pass.map(|pass| absent_by_zone.values().copied().fold(pass.has_new_zones.into(), u64::max));
        let joined = BTreeSet::from_iter(extents.stores.iter().map(|store| &store.machine));
        let unstarted = catalog.machines_serving_as(Role::Store).filter(|machine| !joined.contains(&machine.name));
        Health {
            unstarted_machines: unstarted.map(|machine| machine.name.clone()).collect(),
            missing_copies: with_fewer_than(extents.layout.copies())
                .max(unreviewed.unwrap_or(0).min(extents.extents.len() as u64)),
            unavailable: with_fewer_than(1),
            extents: extents.extents.len() as u64,
            bytes: extents.bytes.wrapping_sub(extents.offloads.bytes),
            offloaded_bytes: extents.offloads.bytes,
            settled_extents: extents.offloads.settled.len() as u64,
            lost_objects: extents.losses.keys().map(|object| format!("{:016x}", object.0)).collect(),
            stuck_copy_bytes: catalog.bytes_of_stuck_copy(),
            ready_stores: extents.each_store().filter(|(id, _)| extents.is_ready(*id)).count(),
            full_stores: extents.stores.iter().filter(|store| store.is_full).count(),
            full_machines: extents.stores.iter().filter(|it| it.is_full).map(|it| it.machine.clone()).collect(),
            shares_objects: extents.shares_objects(),
        }
    }
}

impl Extents {
    /// Brings an extent's part in the counts up to date. An empty or offloaded one has none.
    pub(super) fn count(&mut self, id: ExtentId) {
        let extent = &self.extents[&id];
        let sound = extent.copies.iter().filter(|copy| self.is_sound(copy));
        let redundancy = self.needs_copies(id).then(|| Redundancy {
            anywhere: self.independent(sound.clone(), |copy| copy.store).len() as u8,
            on_ready_stores: self.independent(sound.filter(|copy| self.is_ready(copy.store)), |copy| copy.store).len()
                as u8,
        });
        if redundancy != extent.counted_as {
            self.count_as(id, redundancy);
        }
    }

    pub(super) fn count_as(&mut self, id: ExtentId, redundancy: Option<Redundancy>) {
        if let Some(old) = std::mem::replace(&mut self.extent_mut(id).counted_as, redundancy) {
            self.counts.entry(old).and_modify(|count| *count -= 1);
        }
        if let Some(new) = redundancy {
            *self.counts.entry(new).or_default() += 1;
        }
    }

    pub(crate) fn count_all(&mut self) {
        self.bytes = self.extents.keys().fold(0, |bytes, &id| self.counted_bytes(id).wrapping_add(bytes));
        Vec::from_iter(self.extents.keys().copied()).into_iter().for_each(|id| self.count(id));
    }

    /// Whether a store that is up has a sound copy of `extent`.
    pub(crate) fn is_available(&self, extent: ExtentId) -> bool {
        let mut copies = self.extents.get(&extent).into_iter().flat_map(|extent| &extent.copies);
        copies.any(|copy| self.is_sound(copy) && self.is_ready(copy.store))
    }

    fn is_ready(&self, store: StoreId) -> bool {
        self.stores[store.index()].is_trusted() && self.unfit.get(&store) != Some(&Fitness::Down)
    }
}
