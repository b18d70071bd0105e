mod balance;
mod drain;
mod fitness;
mod objects;
mod placement;
mod reading;
mod repair;
mod span;
mod stores;

mod writing;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use balance::*;
pub use fitness::*;
pub use objects::*;
pub use placement::*;
pub use reading::*;
pub use repair::*;
pub use span::*;
pub use stores::*;
pub use writing::*;

use crate::catalog::sessions::SessionId;
use crate::catalog::{Catalog, Context, Event};

const LONGEST_EXTENT: u64 = 1 << 48;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Extents {
    pub extents: BTreeMap<ExtentId, Extent>,
    pub stores: Vec<Store>,
    pub unfit: BTreeMap<StoreId, Fitness>,
    pub layout: Layout,
    pub holds: BTreeSet<(SessionId, ExtentId)>,
    pub repair_queue: BTreeSet<(Urgency, ExtentId)>,
    pub moves: BTreeMap<ExtentId, Move>,
    pub last_extent: ExtentId,
    pub last_object: u64,
    pub claimed_objects: ExtentId,
    pub unclaimed_objects: BTreeSet<ExtentId>,
    pub last_copy: CopyId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("{0} has been deleted, because nothing kept it alive")]
    Gone(ExtentId),
    #[error("{0} are not confirmed as durable; write them again")]
    Unconfirmed(Span),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub confirmed_bytes: u64,
    pub is_open: bool,
    pub references: u64,
    pub copies: Vec<Placement>,
    pub failed_repairs: u8,
    pub queued_at: Option<Urgency>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub id: CopyId,
    pub store: StoreId,
    pub state: CopyState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    Sound,
    Damaged,
    Wanted,
}

pub fn handle_event(catalog: &mut Catalog, event: Event, _context: &Context) {
    if let Event::SessionEnded(session) = event {
        catalog.extents.end_session(session);
    }
    catalog.extents.follow_sessions(&catalog.sessions);
}

impl Extents {
    pub fn check(&self, span: Span) -> Result<(), Refusal> {
        let extent = self.extents.get(&span.extent).ok_or(Refusal::Gone(span.extent))?;
        // Nobody learns the span of an object until its upload has been acknowledged.
        if span.end() > extent.confirmed_bytes && !span.extent.is_object() {
            return Err(Refusal::Unconfirmed(span));
        }
        Ok(())
    }

    pub fn check_confirm(&self, span: Span) -> Result<(), Refusal> {
        let extent = self.extents.get(&span.extent).ok_or(Refusal::Gone(span.extent))?;
        if span.extent.is_object() {
            return Err(Refusal::Unconfirmed(span));
        }
        if span.end() <= LONGEST_EXTENT && (extent.is_open) {
            return Ok(());
        }
        self.check(span)
    }

    pub fn confirm(&mut self, span: Span) {
        self.check_confirm(span).expect("a span is checked before it is confirmed");
        let extent = self.extent_mut(span.extent);
        let before = extent.confirmed_bytes;
        extent.confirmed_bytes = before.max(span.end());
        for copy in &self.extents[&span.extent].copies {
            let placed_bytes = &mut self.stores[copy.store.index()].placed_bytes;
            *placed_bytes = placed_bytes.saturating_add(span.end().saturating_sub(before));
        }
        if before == 0 {
            self.review(span.extent);
        }
    }

    pub fn retain(&mut self, extent: ExtentId) {
        self.extent_mut(extent).references += 1;
    }

    pub fn release(&mut self, id: ExtentId) {
        let extent = self.extent_mut(id);
        extent.references -= 1;
        if extent.references == 0 {
            self.drop_copies(id, |_| true);
            self.enqueue(id, None);
            self.moves.remove(&id);
            self.extents.remove(&id);
        }
    }

    pub fn skip_ids(&mut self, step: u32) {
        self.last_extent.0 += u64::from(step);
    }

    pub fn contains(&self, extent: ExtentId) -> bool {
        self.extents.contains_key(&extent)
    }

    pub fn is_open(&self, extent: ExtentId) -> bool {
        self.extents.get(&extent).is_some_and(|extent| extent.is_open)
    }

    fn end_session(&mut self, session: SessionId) {
        let held = self.holds.range((session, ExtentId(0))..=(session, ExtentId(u64::MAX)));
        for (_, extent) in held.copied().collect::<Vec<_>>() {
            self.drop_hold(session, extent);
        }
        if let Some(store) = self.store_of(session) {
            self.distrust(store);
        }
    }

    fn drop_hold(&mut self, session: SessionId, extent: ExtentId) {
        if self.holds.remove(&(session, extent)) {
            self.seal(extent);
            self.release(extent);
        }
    }

    fn seal(&mut self, id: ExtentId) {
        let extent = self.extent_mut(id);
        if !std::mem::take(&mut extent.is_open) {
            return;
        }
        if extent.confirmed_bytes == 0 {
            self.drop_copies(id, |_| true);
            self.enqueue(id, None);
        }
        for copy in &self.extents[&id].copies {
            self.stores[copy.store.index()].note_change(copy.id);
        }
    }

    fn add_copy(&mut self, id: ExtentId, store: StoreId, state: CopyState) -> CopyId {
        self.last_copy.0 += 1;
        let copy = Placement { id: self.last_copy, store, state };
        let extent = self.extent_mut(id);
        extent.copies.push(copy);
        let bytes = extent.confirmed_bytes;
        let store = &mut self.stores[store.index()];
        store.copies.insert(copy.id, id);
        store.placed_bytes = store.placed_bytes.saturating_add(bytes);
        store.note_change(copy.id);
        copy.id
    }

    fn drop_copies(&mut self, id: ExtentId, is_dropped: impl Fn(&Placement) -> bool) {
        let extent = self.extents.get_mut(&id).expect("only a live extent has copies");
        for copy in extent.copies.extract_if(.., |copy| is_dropped(copy)) {
            let store = &mut self.stores[copy.store.index()];
            store.copies.remove(&copy.id);
            store.placed_bytes = store.placed_bytes.saturating_sub(extent.confirmed_bytes);
            store.note_change(copy.id);
        }
    }

    fn change_state(&mut self, id: ExtentId, copy: CopyId, from: CopyState, to: CopyState) -> bool {
        let mut copies = self.extents.get_mut(&id).into_iter().flat_map(|extent| &mut extent.copies);
        let Some(placement) = copies.find(|placement| placement.id == copy && placement.state == from) else {
            return false;
        };
        placement.state = to;
        self.stores[placement.store.index()].note_change(copy);
        true
    }

    fn extent_mut(&mut self, id: ExtentId) -> &mut Extent {
        self.extents.get_mut(&id).unwrap_or_else(|| panic!("{id} is used after its last reference was released"))
    }
}
