//! What readers and operators ask.

use serde::{Deserialize, Serialize};
use weir_runtime::Address;

use super::{CopyId, CopyState, Extent, ExtentId, Extents, Placement, StoreId};
use crate::sessions::{SessionId, Sessions};
use crate::{Catalog, Query};

/// Where an extent's copies are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The extent.
    pub extent: ExtentId,
    /// Its final length, once it has one.
    pub sealed_bytes: Option<u64>,
    /// Its copies, but for those that are still being fetched.
    pub replicas: Vec<Replica>,
}

/// One copy, and how to reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    /// The copy.
    pub copy: CopyId,
    /// The store that has it.
    pub store: StoreId,
    /// That store's machine.
    pub machine: String,
    /// That store's latest session.
    pub session: SessionId,
    /// Where that store listens.
    pub address: Address,
    /// The copy is damaged or its store is not ready, so others should be tried first.
    pub is_doubtful: bool,
}

impl Extents {
    pub(super) fn locate(&self, sessions: &Sessions, id: ExtentId) -> Option<Location> {
        let extent = self.extents.get(&id)?;
        let replica = |copy: &Placement| {
            let store = &self.stores[copy.store.index()];
            let is_doubtful = copy.state == CopyState::Damaged || !store.is_ready(sessions);
            let (machine, address) = (store.machine.clone(), store.address.clone());
            Replica { copy: copy.id, store: copy.store, machine, session: store.session, address, is_doubtful }
        };
        let replicas = extent.copies.iter().filter(|copy| copy.state != CopyState::Wanted).map(replica).collect();
        Some(Location { extent: id, sealed_bytes: extent.sealed_bytes(), replicas })
    }
}

impl Extent {
    pub(super) fn sealed_bytes(&self) -> Option<u64> {
        (!self.is_open).then_some(self.confirmed_bytes)
    }
}

/// Asks where some extents are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Locate(pub Vec<ExtentId>);

impl Query for Locate {
    /// In the order asked, with `None` for an extent that is gone.
    type Reply = Vec<Option<Location>>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        self.0.iter().map(|extent| catalog.extents.locate(&catalog.sessions, *extent)).collect()
    }
}

/// Asks how the stores are doing.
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
    /// Their confirmed bytes, counted once.
    pub bytes: u64,
    /// How many stores are up and have checked their disks.
    pub ready_stores: usize,
    /// How many stores take no new copies, for lack of space.
    pub full_stores: usize,
}

impl Query for Census {
    type Reply = Health;

    fn answer(&self, catalog: &Catalog) -> Health {
        let extents = &catalog.extents;
        let is_ready: Vec<bool> = extents.stores.iter().map(|store| store.is_ready(&catalog.sessions)).collect();
        let mut health = Health {
            extents: extents.extents.len() as u64,
            ready_stores: is_ready.iter().filter(|is_ready| **is_ready).count(),
            full_stores: extents.stores.iter().filter(|store| store.is_full).count(),
            ..Health::default()
        };
        for extent in extents.extents.values().filter(|extent| extent.confirmed_bytes > 0) {
            let sound =
                extent.copies.iter().filter(|copy| copy.state == CopyState::Sound && is_ready[copy.store.index()]);
            let count = extents.independent(sound, |copy| copy.store).len();
            health.missing_copies += u64::from(count < extents.layout.copies());
            health.unavailable += u64::from(count == 0);
            health.bytes = health.bytes.saturating_add(extent.confirmed_bytes);
        }
        health
    }
}

/// Asks which copies a machine's store may have. Any other file there is an orphan, and will be deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCopies {
    /// The machine's name.
    pub machine: String,
}

impl Query for ListCopies {
    type Reply = Vec<(CopyId, ExtentId)>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        let stores = catalog.extents.stores.iter().filter(|store| store.machine == self.machine);
        stores.flat_map(|store| &store.copies).map(|(copy, extent)| (*copy, *extent)).collect()
    }
}
