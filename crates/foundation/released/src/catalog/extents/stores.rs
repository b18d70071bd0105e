use std::collections::{BTreeMap, VecDeque};

use crate::catalog::Address;
use serde::{Deserialize, Serialize};

use super::{CopyId, CopyState, ExtentId, Extents, Layout};
use crate::catalog::plan::Duty;
use crate::catalog::sessions::{SessionId, Sessions};
use crate::catalog::{Catalog, Command, Context};

const REMEMBERED_CHANGES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreId(pub u32);

impl StoreId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Store {
    pub machine: String,
    pub zone: String,
    pub address: Address,
    pub session: SessionId,
    pub is_checked: bool,
    pub is_given_up: bool,
    pub is_full: bool,
    pub duty: Duty,
    pub has_served: bool,
    pub copies: BTreeMap<CopyId, ExtentId>,
    pub placed_bytes: u64,
    pub revision: u64,
    pub changes: VecDeque<CopyId>,
}

impl Store {
    pub fn is_trusted(&self) -> bool {
        self.is_checked && !self.is_given_up
    }

    pub fn is_ready(&self, sessions: &Sessions) -> bool {
        self.is_trusted() && sessions.is_up(self.session)
    }

    pub fn note_change(&mut self, copy: CopyId) {
        if self.changes.len() == REMEMBERED_CHANGES {
            self.changes.pop_front();
        }
        self.changes.push_back(copy);
        self.revision += 1;
    }
}

impl Extents {
    pub fn each_store(&self) -> impl Iterator<Item = (StoreId, &Store)> {
        (0..).map(StoreId).zip(&self.stores)
    }

    pub fn absent_stores(&self, sessions: &Sessions) -> impl Iterator<Item = StoreId> {
        self.each_store().filter(|(_, store)| !store.is_given_up && !store.is_ready(sessions)).map(|(id, _)| id)
    }

    pub fn store_of(&self, session: SessionId) -> Option<StoreId> {
        self.each_store().find_map(|(id, store)| (store.session == session).then_some(id))
    }

    pub fn distrust(&mut self, id: StoreId) {
        self.stores[id.index()].is_checked = false;

        self.stop_writes_to(id);
    }

    pub fn set_layout(&mut self, layout: Layout) {
        if std::mem::replace(&mut self.layout, layout) != layout {
            self.extents.keys().copied().collect::<Vec<_>>().into_iter().for_each(|extent| self.review(extent));
        }
    }

    pub fn stop_writes_to(&mut self, store: StoreId) {
        self.extents_on(store).into_iter().for_each(|extent| self.seal(extent));
        self.call_off_fetches(store);
    }

    pub fn call_off_fetches(&mut self, store: StoreId) {
        for extent in self.extents_on(store) {
            self.drop_copies(extent, |copy| copy.store == store && copy.state == CopyState::Wanted);
            self.review(extent);
        }
    }

    fn extents_on(&self, store: StoreId) -> Vec<ExtentId> {
        self.stores[store.index()].copies.values().copied().collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinAsStore {
    pub layout: Layout,
}

impl Command for JoinAsStore {
    type Reply = Option<StoreId>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Option<StoreId> {
        let session = catalog.sessions.get(context.session)?;
        let (zone, address) = (session.zone.clone(), session.address.clone()?);
        let extents = &mut catalog.extents;
        let known = extents.each_store().find_map(|(id, store)| (store.machine == session.node.machine).then_some(id));
        let id = known.unwrap_or(StoreId(extents.stores.len() as u32));
        if let Some(store) = extents.stores.get_mut(id.index()) {
            (store.zone, store.address, store.session) = (zone, address, context.session);
        } else {
            extents.stores.push(Store {
                machine: session.node.machine.clone(),
                zone,
                address,
                session: context.session,
                is_checked: false,
                is_given_up: false,
                is_full: false,
                duty: Duty::Serving,
                has_served: false,
                copies: BTreeMap::new(),
                placed_bytes: 0,
                revision: 0,
                changes: VecDeque::new(),
            });
        }
        if catalog.plan.wanted.machines.is_empty() {
            extents.set_layout(self.layout);
        }
        extents.follow_plan(&catalog.plan.wanted);

        extents.distrust(id);
        extents.follow_sessions(&catalog.sessions);
        Some(id)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreReady {
    pub is_full: bool,
}

impl Command for StoreReady {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, context: &Context) {
        let extents = &mut catalog.extents;
        let Some(id) = extents.store_of(context.session) else { return };
        let store = &mut extents.stores[id.index()];
        let was_trusted = store.is_trusted();
        (store.is_checked, store.is_given_up, store.is_full) = (true, false, self.is_full);
        if !was_trusted {
            extents.extents_on(id).into_iter().for_each(|extent| extents.review(extent));
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GiveUpOnStore(pub StoreId);

impl Command for GiveUpOnStore {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _context: &Context) {
        let Some(store) = catalog.extents.stores.get_mut(self.0.index()) else { return };
        if !store.is_given_up && !store.is_ready(&catalog.sessions) {
            store.is_given_up = true;
            catalog.extents.stop_writes_to(self.0);
        }
    }
}
