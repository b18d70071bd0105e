//! Where bulk bytes lie, and who needs them.
//!
//! An extent lives while its writer's session *holds* it or something in the catalog *references* it.
//! Its writer syncs bytes on every copy, and then a command *confirms* them. So the catalog always knows
//! how much of an extent counts, and may *seal* it at that length at any time without asking anybody.
//! It does so whenever a copy is in doubt, and the writer then moves to another extent.
//!
//! Other modules' commands first check all that they name, and only then change anything:
//!
//! ```
//! # use weir_catalog::{Catalog, extents::{Refusal, Span}};
//! fn keep(catalog: &mut Catalog, span: Span) -> Result<(), Refusal> {
//!     catalog.extents.check(span)?;
//!     catalog.extents.retain(span.extent);
//!     Ok(())
//! }
//! ```

mod absences;
mod backups;
mod balance;
mod census;
mod columns;
mod drain;
mod duties;
mod fitness;
mod grace;
mod growth;
mod home;
mod losses;
mod objects;
mod offload;
mod passes;
mod placement;
mod readbacks;
mod reading;
mod repair;
mod room;
mod span;
mod stores;
#[cfg(test)]
mod tests;
mod verification;
mod writing;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached, show};
use weir_runtime::version::ClusterVersion;

pub use absences::GIVE_UP_AFTER;
pub use balance::{Appetite, CanMove, ClaimMoves, Prospect};
pub use census::{Census, Health};
pub(crate) use columns::Columns;
pub use columns::Unindexed;
pub use drain::{Load, LoadOf};
pub use duties::{Duties, DutiesFrom, DutiesSince, Duty, News, NewsFor};
pub use fitness::{Fitness, UnfitStores};
pub use grace::ListLedgerObjects;
pub use losses::{LossOf, ObjectLoss, ReportObject};
pub use objects::{
    AllocateObject, ClaimObjects, ClaimedObjects, DeadObjects, DeletableObjects, ForeignObjects, LastObject,
    NameObject, Ownership, ReadTenancy, TakeOverObjects, Tenancy,
};
pub use offload::{
    DueOffers, DueOffloads, FinishOffload, IsOfferTaken, ListOffloaded, NoteUpload, OfferObject, Offload, OffloadWork,
    PauseOffloads, ReserveOffload,
};
pub use placement::Layout;
pub use readbacks::{AskForReadback, DueReadbacks, FinishReadback, IsReadBack};
pub use reading::{ListCopies, Locate, Location, Replica};
pub use repair::{
    AbandonRepair, CanRepair, CanRepairWithin, ClaimRepairs, ClaimRepairsWithin, FinishRepair, Repair, ReportDamage,
};
pub use room::{InputLimit, InputRoom, ReadRoom, ReportRoom, room_for_copies};
pub use span::{BLOCK_BYTES, CopyId, ExtentId, Span};
pub use stores::{GiveUpOnStore, JoinAsStore, Standing, StoreId, StoreReady};
pub use verification::{Unverified, VerifyCopies};
pub use writing::{AllocateExtent, ConfirmSpan, Confirmed, DropHold, TooFewStores};

use crate::paged::PagedMap;
use crate::sessions::SessionId;
use crate::{Catalog, Context, Event};
use balance::Move;
use census::Redundancy;
use passes::Pass;
use repair::Urgency;
use stores::Store;

/// Far more than a disk holds, and so little that no sum of offsets overflows.
const LONGEST_EXTENT: u64 = 1 << 48;

/// Every extent that lives, and every store that has ever joined.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Extents {
    extents: PagedMap<ExtentId, Extent>,
    /// Indexed by [`StoreId`].
    stores: Vec<Store>,
    /// Worked out when it changes, because every process watches it.
    unfit: BTreeMap<StoreId, Fitness>,
    layout: Layout,
    holds: BTreeSet<(SessionId, ExtentId)>,
    /// The extents that need another copy, most urgent first.
    repair_queue: PagedMap<(Urgency, ExtentId), ()>,
    /// The extents that are getting another copy only to even out the stores.
    moves: BTreeMap<ExtentId, Move>,
    last_extent: ExtentId,
    last_object: u64,
    /// No object up to this one counts as a copy's.
    claimed_objects: ExtentId,
    /// The objects that were named after that one, alive or not.
    unclaimed_objects: BTreeSet<ExtentId>,
    last_copy: CopyId,
    #[serde(default)]
    inherited: objects::Inherited,
    #[serde(default)]
    spared: backups::Spared,
    #[serde(default)]
    offloads: offload::Offloads,
    #[serde(default)]
    losses: losses::Losses,
    /// The copies that are being fetched.
    #[serde(default)]
    fetches: BTreeMap<CopyId, ExtentId>,
    #[serde(default)]
    pass: Option<Pass>,
    /// How many extents have each redundancy, and the confirmed bytes of all but the objects.
    #[serde(default)]
    counts: BTreeMap<Redundancy, u64>,
    #[serde(default)]
    bytes: u64,
    #[serde(default)]
    room: room::Room,
    #[serde(default)]
    grace: grace::Grace,
    #[serde(default)]
    absences: absences::Absences,
    #[serde(default)]
    readbacks: readbacks::Readbacks,
}

/// Why a command may not name some bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Nobody held or referenced the extent.
    #[error("{0} has been deleted, because nothing kept it alive")]
    Gone(ExtentId),
    /// The bytes were never confirmed, or their extent was sealed before they could be.
    #[error("{0} are not confirmed as durable; write them again")]
    Unconfirmed(Span),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Extent {
    confirmed_bytes: u64,
    is_open: bool,
    /// The writer's hold counts as one.
    references: u64,
    copies: Vec<Placement>,
    failed_repairs: u8,
    queued_at: Option<Urgency>,
    #[serde(default)]
    counted_as: Option<Redundancy>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Placement {
    id: CopyId,
    store: StoreId,
    state: CopyState,
}

/// What the catalog believes of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CopyState {
    /// It has every confirmed byte.
    Sound,
    /// It is absent, short or corrupt. Its good blocks may be the last, so it stays until it is replaced.
    Damaged,
    /// Its store is fetching it.
    Wanted,
}

pub(crate) fn handle_event(catalog: &mut Catalog, event: Event, context: &Context) {
    match event {
        Event::SessionEnded(session) => catalog.extents.end_session(session),
        Event::Tick => {
            catalog.extents.review_batch();
            catalog.extents.grace.tick(context.running_ms);
            catalog.reckon_room(context.running_ms);
        }
        _ => {}
    }
    catalog.extents.follow_sessions(&catalog.sessions);
    if catalog.plan.version >= ClusterVersion::THIRD {
        catalog.extents.note_absences(&catalog.sessions, context.running_ms);
        if event == Event::Tick {
            catalog.extents.give_up_on_overdue(&catalog.sessions, context.running_ms);
        }
    }
}

impl Extents {
    /// How long an extent is, or 0 if it does not live. An object has a length only if it was [named](NameObject) with one.
    pub fn confirmed_bytes(&self, extent: ExtentId) -> u64 {
        self.extents.get(&extent).map_or(0, |extent| extent.confirmed_bytes)
    }

    /// The same, but nothing for an object, whose bytes were never on the stores.
    fn counted_bytes(&self, extent: ExtentId) -> u64 {
        if extent.is_object() { 0 } else { self.confirmed_bytes(extent) }
    }

    /// Those that `session` holds.
    pub(crate) fn held_by(&self, session: SessionId) -> impl Iterator<Item = ExtentId> {
        self.holds.range((session, ExtentId(0))..=(session, ExtentId(u64::MAX))).map(|(_, extent)| *extent)
    }

    /// Whether the stores have to keep any bytes of `extent`.
    pub fn needs_copies(&self, extent: ExtentId) -> bool {
        self.counted_bytes(extent) > 0 && !self.is_offloaded(extent)
    }

    /// Whether `span` is alive and confirmed, so that a command may reference it.
    pub fn check(&self, span: Span) -> Result<(), Refusal> {
        let extent = self.extents.get(&span.extent).ok_or(Refusal::Gone(span.extent))?;
        // Nobody learns the span of an object until its upload has been acknowledged.
        if span.end() > extent.confirmed_bytes && !span.extent.is_object() {
            return Err(Refusal::Unconfirmed(span));
        }
        Ok(())
    }

    /// Whether [`Extents::confirm`] may be called for `span`, which its writer has synced on every copy.
    pub fn check_confirm(&self, span: Span) -> Result<(), Refusal> {
        let extent = self.extents.get(&span.extent).ok_or(Refusal::Gone(span.extent))?;
        if span.end() <= LONGEST_EXTENT && (extent.is_open || planted("catalog-confirms-sealed-extent")) {
            return Ok(());
        }
        self.check(span).inspect_err(|_| reached("extent-sealed-before-confirmation"))
    }

    /// Makes `span`, and all before it in its extent, count as durable. An object does so from its upload on.
    ///
    /// # Panics
    /// Unless [`Extents::check_confirm`] allows it.
    pub fn confirm(&mut self, span: Span) {
        self.check_confirm(span).expect("a span is checked before it is confirmed");
        if span.extent.is_object() {
            return;
        }
        let extent = self.extent_mut(span.extent);
        let before = extent.confirmed_bytes;
        extent.confirmed_bytes = before.max(span.end());
        if span.end() > before {
            let written = extent.copies.iter().filter(|copy| copy.state != CopyState::Wanted);
            show(|| Confirmed { span, copies: written.map(|copy| copy.id).collect() });
        }
        for copy in &self.extents[&span.extent].copies {
            let placed_bytes = &mut self.stores[copy.store.index()].placed_bytes;
            *placed_bytes = placed_bytes.saturating_add(span.end().saturating_sub(before));
        }
        self.bytes = self.bytes.wrapping_add(span.end().saturating_sub(before));
        if before == 0 {
            self.review(span.extent);
        }
    }

    /// Adds a reference, which keeps `extent` alive until a matching [`Extents::release`].
    ///
    /// # Panics
    /// If the extent is gone: check first.
    pub fn retain(&mut self, extent: ExtentId) {
        self.extent_mut(extent).references += 1;
    }

    /// Takes back a reference. When none is left and the writer has let go, the extent is deleted.
    ///
    /// # Panics
    /// If the extent is gone, which means that it was released more often than it was retained.
    pub fn release(&mut self, id: ExtentId) {
        if self.extent_mut(id).references == 1 && self.spared.adopts(id) {
            return;
        }
        let extent = self.extent_mut(id);
        extent.references -= 1;
        if extent.references == 0 {
            self.drop_copies(id, |_| true);
            self.enqueue(id, None);
            self.count_as(id, None);
            self.bytes = self.bytes.wrapping_sub(self.counted_bytes(id));
            self.moves.remove(&id);
            self.forget_offload(id);
            self.grace.note_death(id);
            self.extents.remove(&id);
        }
    }

    pub(crate) fn references_besides_holds(&self) -> impl Iterator<Item = (ExtentId, i64)> {
        let held: BTreeSet<ExtentId> = self.holds.iter().map(|(_, extent)| *extent).collect();
        let holds = move |id| i64::from(held.contains(&id)) + i64::from(self.spared.contains(id));
        self.extents.iter().map(move |(id, extent)| (*id, extent.references as i64 - holds(*id)))
    }

    /// A block's checksum covers the last 32 bits of its extent's id. So after a random `step`, a copy that another
    /// history wrote under the same name is found damaged.
    pub(crate) fn skip_ids(&mut self, step: u32) {
        self.last_extent.0 += u64::from(step);
    }

    /// What all copies of an extent take, in whole blocks with their checksums.
    pub(crate) fn disk_bytes(&self, extent: ExtentId) -> u64 {
        self.extents.get(&extent).map_or(0, |extent| extent.copies.len() as u64) * self.copy_bytes(extent)
    }

    /// What one copy of `extent` takes, or its object, with checksums.
    pub(crate) fn copy_bytes(&self, extent: ExtentId) -> u64 {
        self.confirmed_bytes(extent).div_ceil(BLOCK_BYTES) * BLOCK_BYTES.next_power_of_two()
    }

    /// Whether `extent` is alive.
    pub fn contains(&self, extent: ExtentId) -> bool {
        self.extents.contains_key(&extent)
    }

    /// Whether more bytes of `extent` may yet be confirmed.
    pub fn is_open(&self, extent: ExtentId) -> bool {
        self.extents.get(&extent).is_some_and(|extent| extent.is_open)
    }

    /// The length of `extent`, if it is alive and can grow no more.
    pub(crate) fn sealed_bytes(&self, extent: ExtentId) -> Option<u64> {
        self.extents.get(&extent).filter(|extent| !extent.is_open).map(|extent| extent.confirmed_bytes)
    }

    /// Lets go of all that `session` held, and stops trusting its copies if it was a store.
    fn end_session(&mut self, session: SessionId) {
        let held = self.holds.range((session, ExtentId(0))..=(session, ExtentId(u64::MAX)));
        for (_, extent) in held.copied().collect::<Vec<_>>() {
            self.drop_hold(session, extent);
        }
        self.end_offloads_of(session);
        if let Some(store) = self.store_of(session) {
            self.distrust(store);
        }
    }

    fn drop_hold(&mut self, session: SessionId, extent: ExtentId) {
        if self.holds.remove(&(session, extent)) {
            self.readbacks.remove(&extent);
            self.seal(extent);
            self.release(extent);
        }
    }

    /// Fixes the extent's length at what is confirmed.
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
        self.fetches.extend((state == CopyState::Wanted).then_some((copy.id, id)));
        copy.id
    }

    fn drop_copies(&mut self, id: ExtentId, is_dropped: impl Fn(&Placement) -> bool) {
        let extent = self.extents.get_mut(&id).expect("only a live extent has copies");
        for copy in extent.copies.extract_if(.., |copy| is_dropped(copy)) {
            let store = &mut self.stores[copy.store.index()];
            store.copies.remove(&copy.id);
            self.fetches.remove(&copy.id);
            store.placed_bytes = store.placed_bytes.saturating_sub(extent.confirmed_bytes);
            store.note_change(copy.id);
        }
    }

    /// Changes a copy's state if it is `from`, and says whether it was.
    fn change_state(&mut self, id: ExtentId, copy: CopyId, from: CopyState, to: CopyState) -> bool {
        let mut copies = self.extents.get_mut(&id).into_iter().flat_map(|extent| &mut extent.copies);
        let Some(placement) = copies.find(|placement| placement.id == copy && placement.state == from) else {
            return false;
        };
        placement.state = to;
        self.fetches.remove(&copy);
        self.stores[placement.store.index()].note_change(copy);
        true
    }

    fn extent_mut(&mut self, id: ExtentId) -> &mut Extent {
        self.extents.get_mut(&id).unwrap_or_else(|| panic!("{id} is used after its last reference was released"))
    }
}
