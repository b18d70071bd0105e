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
    /// The object that has taken their place, if the extent is offloaded.
    #[serde(default)]
    pub object: Option<ExtentId>,
    /// Tells the writer of a new extent that it has no copy in the writer's zone, though that has stores.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_far: bool,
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
    /// That machine's zone.
    #[serde(default)]
    pub zone: String,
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
            let (machine, zone, address) = (store.machine.clone(), store.zone.clone(), store.address.clone());
            Replica { copy: copy.id, store: copy.store, machine, zone, session: store.session, address, is_doubtful }
        };
        let replicas = extent.copies.iter().filter(|copy| copy.state != CopyState::Wanted).map(replica).collect();
        let object = self.offloads.objects.get(&id).copied();
        Some(Location { extent: id, sealed_bytes: extent.sealed_bytes(), replicas, object, is_far: false })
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

/// Asks which copies a machine's store may have. Any other file there is an orphan, and will be deleted.
///
/// It lists them all at once, so it is for tests and audits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCopies {
    /// The machine's name.
    pub machine: String,
}

impl Query for ListCopies {
    type Reply = Vec<(CopyId, ExtentId)>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        let stores = catalog.extents.stores.iter().filter(|store| store.machine == self.machine);
        stores.flat_map(|store| store.copies.iter()).map(|(copy, extent)| (*copy, *extent)).collect()
    }

    fn is_long(&self, _: &Catalog) -> bool {
        true
    }
}
