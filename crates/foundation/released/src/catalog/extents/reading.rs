use crate::catalog::Address;
use serde::{Deserialize, Serialize};

use super::{CopyId, CopyState, Extent, ExtentId, Extents, Placement, StoreId};
use crate::catalog::sessions::{SessionId, Sessions};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub extent: ExtentId,
    pub sealed_bytes: Option<u64>,
    pub replicas: Vec<Replica>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub copy: CopyId,
    pub store: StoreId,
    pub machine: String,
    pub session: SessionId,
    pub address: Address,
    pub is_doubtful: bool,
}

impl Extents {
    pub fn locate(&self, sessions: &Sessions, id: ExtentId) -> Option<Location> {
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
    pub fn sealed_bytes(&self) -> Option<u64> {
        (!self.is_open).then_some(self.confirmed_bytes)
    }
}
