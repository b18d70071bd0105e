//! Replacing lost copies.
//!
//! The catalog keeps a queue of extents that are short of a copy, and each store claims from it when it
//! has hands free. So the work spreads by itself, and a slow store gets little of it. An old copy is
//! dropped only once a whole set of sound ones exists without it.
//!
//! A store says how much room it can spare beside what commits need. Only an extent that is down to one copy gets more.

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::{CopyId, CopyState, Extent, ExtentId, Extents, Location, Placement, Span, StoreId};
use crate::sessions::Sessions;
use crate::{Catalog, Command, Context, Query};

/// A store looks at this many extents at the head of the queue, and as many again somewhere further on.
const SEARCH_LENGTH: usize = 256;
/// A claim ends at this many extents, or once it has this many bytes.
pub(super) const CLAIM_EXTENTS: usize = 32;
pub(super) const CLAIM_BYTES: u64 = 64 << 20;

/// The order of repair. Extents that cannot be repaired sink, so that they never hold up the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Urgency {
    failed_repairs: u8,
    copies: u8,
}

impl Extents {
    /// Drops the extent's spare copies, or queues it for repair, as its copies and their stores now stand.
    pub(super) fn review(&mut self, id: ExtentId) {
        self.call_off_move(id);
        let wanted = self.layout.copies();
        let extent = &self.extents[&id];
        let is_safe = |copy: &&Placement| {
            let is_sound = self.is_sound(copy)
                || (copy.state == CopyState::Wanted && planted("catalog-drops-copy-before-replacement"));
            is_sound && self.stores[copy.store.index()].is_trusted() && self.stays(copy.store)
        };
        let safe = self.independent(extent.copies.iter().filter(is_safe), |copy| copy.store);
        if safe.len() >= wanted && extent.copies.len() > wanted {
            let kept: Vec<CopyId> = safe.iter().take(wanted).map(|copy| copy.id).collect();
            self.drop_copies(id, |copy| !kept.contains(&copy.id));
        }
        let extent = &self.extents[&id];
        let copies = self.independent(self.expected_copies(extent), |copy| copy.store).len();
        let leaving = extent.copies.iter().filter(|copy| self.is_expected(copy) && !self.stays(copy.store)).count();
        let urgency = Urgency { failed_repairs: extent.failed_repairs, copies: (copies + leaving) as u8 };
        // An empty extent has nothing to copy. But its writer may be idle, and would keep a drain waiting for ever.
        let needs_claim = self.needs_copies(id) || (extent.is_open && leaving > 0);
        let can_wait = (2..wanted).contains(&copies) && self.lacks_only_awaited(extent);
        self.enqueue(id, (copies < wanted && needs_claim && !can_wait).then_some(urgency));
        self.count(id);
    }

    pub(super) fn enqueue(&mut self, id: ExtentId, urgency: Option<Urgency>) {
        // Writing would copy a page that a snapshot shares.
        if self.extents[&id].queued_at == urgency {
            return;
        }
        if let Some(old) = std::mem::replace(&mut self.extent_mut(id).queued_at, urgency) {
            self.repair_queue.remove(&(old, id));
        }
        if let Some(new) = urgency {
            self.repair_queue.insert((new, id), ());
        }
    }

    /// Gives `store` a copy of a sealed extent to fetch.
    pub(super) fn begin_fetch(&mut self, sessions: &Sessions, id: ExtentId, store: StoreId) -> Repair {
        let span = Span { extent: id, offset: 0, length: self.extents[&id].confirmed_bytes };
        let sources = self.locate(sessions, id).expect("only a live extent is fetched");
        Repair { copy: self.add_copy(id, store, CopyState::Wanted), span, sources }
    }

    /// Some queued extents that `store` could take a copy of. The search is short however long the queue.
    fn repairs_for(
        &self,
        sessions: &Sessions,
        store: StoreId,
        claim: ClaimRepairsWithin,
    ) -> impl Iterator<Item = ExtentId> {
        let ClaimRepairsWithin { seed, spare_bytes } = claim;
        let is_able = self.can_take_copies(sessions, store);
        let elsewhere = self.repair_queue.last_key().into_iter().flat_map(move |(last, _)| {
            let failed_repairs = ((seed >> 56) % (u64::from(last.failed_repairs) + 1)) as u8;
            let urgency = Urgency { failed_repairs, copies: (seed >> 48) as u8 % 4 };
            self.repair_queue.iter_from((urgency, self.random_extent(seed))).take(SEARCH_LENGTH)
        });
        let searched = self.repair_queue.iter().take(SEARCH_LENGTH).chain(elsewhere).take_while(move |_| is_able);
        searched.map(|((_, id), ())| *id).filter(move |id| {
            let extent = &self.extents[id];
            let is_source = |copy: &Placement| {
                copy.state != CopyState::Wanted && sessions.is_up(self.stores[copy.store.index()].session)
            };
            let fits = |taker| self.adds_to(taker, self.expected_copies(extent).map(|copy| copy.store));
            let is_better = |other| self.is_fit(other) && self.can_take_copies(sessions, other) && fits(other);
            // Its store may have returned since it was last reviewed.
            let is_short =
                || self.independent(self.expected_copies(extent), |copy| copy.store).len() < self.layout.copies();
            fits(store)
                && is_short()
                && self.is_worth(extent, spare_bytes)
                && extent.copies.iter().any(is_source)
                && (self.is_fit(store) || !self.each_store().any(|(other, _)| is_better(other)))
        })
    }

    /// Whether a store with so many `spare_bytes` should take a copy.
    fn is_worth(&self, extent: &Extent, spare_bytes: u64) -> bool {
        let left = extent.copies.iter().filter(|copy| self.is_expected(copy));
        extent.confirmed_bytes <= spare_bytes || self.independent(left, |copy| copy.store).len() < 2
    }

    /// Goes by way of a copy, since the ids of extents have wide gaps and those of copies have none.
    fn random_extent(&self, seed: u64) -> ExtentId {
        let copies = &self.stores[usize::from((seed >> 32) as u16) % self.stores.len()].copies;
        copies.iter_from(CopyId(seed % (self.last_copy.0 + 1))).next().map(|(_, extent)| *extent).unwrap_or_default()
    }

    /// The copies that need no replacement. That includes those on a store that may be back in a moment.
    fn expected_copies<'a>(&'a self, extent: &'a Extent) -> impl Iterator<Item = &'a Placement> {
        extent.copies.iter().filter(|copy| self.is_expected(copy) && self.stays(copy.store))
    }

    /// Whether it would be whole if the zone that is away returned, and no repair of it has begun.
    fn lacks_only_awaited(&self, extent: &Extent) -> bool {
        let may_count = |copy: &&Placement| {
            let is_kept = self.is_expected(copy) && self.stays(copy.store) || self.is_awaited(copy.store);
            copy.state == CopyState::Sound && is_kept
        };
        let copies = self.independent(extent.copies.iter().filter(may_count), |copy| copy.store).len();
        copies == self.layout.copies() && copies == extent.copies.len()
    }

    fn is_expected(&self, copy: &Placement) -> bool {
        copy.state != CopyState::Damaged && !self.stores[copy.store.index()].is_given_up
    }

    pub(super) fn can_take_copies(&self, sessions: &Sessions, store: StoreId) -> bool {
        self.stores[store.index()].is_ready(sessions) && !self.stores[store.index()].is_full && self.stays(store)
    }
}

/// Asks whether [`ClaimRepairs`] would find anything, which costs the voters less than trying it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CanRepair {
    /// Who would claim.
    pub store: StoreId,
    /// As in [`ClaimRepairs`].
    pub seed: u64,
}

impl Query for CanRepair {
    type Reply = bool;

    fn answer(&self, catalog: &Catalog) -> bool {
        CanRepairWithin(self.store, ClaimRepairsWithin { seed: self.seed, spare_bytes: u64::MAX }).answer(catalog)
    }
}

/// The same for a [`ClaimRepairsWithin`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CanRepairWithin(pub StoreId, pub ClaimRepairsWithin);

impl Query for CanRepairWithin {
    type Reply = bool;

    fn answer(&self, Catalog { extents, sessions, .. }: &Catalog) -> bool {
        self.0.index() < extents.stores.len() && extents.repairs_for(sessions, self.0, self.1).next().is_some()
    }
}

/// Gives the sender, a store, some copies to fetch. It ends each with [`FinishRepair`] or [`AbandonRepair`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimRepairs {
    /// Any number. It picks the part of the queue that is searched after its head.
    pub seed: u64,
}

/// Takes the place of [`ClaimRepairs`] from cluster version 4.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClaimRepairsWithin {
    /// As in [`ClaimRepairs`].
    pub seed: u64,
    /// The most that the copies may take together, unless their extents have only one left.
    pub spare_bytes: u64,
}

/// A copy to fetch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Repair {
    /// The new copy.
    pub copy: CopyId,
    /// The bytes to fetch.
    pub span: Span,
    /// Where they are.
    pub sources: Location,
}

impl Command for ClaimRepairs {
    type Reply = Vec<Repair>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Vec<Repair> {
        ClaimRepairsWithin { seed: self.seed, spare_bytes: u64::MAX }.apply(catalog, context)
    }
}

impl Command for ClaimRepairsWithin {
    type Reply = Vec<Repair>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Vec<Repair> {
        let Catalog { extents, sessions, .. } = catalog;
        let Some(store) = extents.store_of(context.session) else { return Vec::new() };
        let (mut repairs, mut bytes) = (Vec::<Repair>::new(), 0u64);
        for id in extents.repairs_for(sessions, store, self).take(CLAIM_EXTENTS).collect::<Vec<_>>() {
            let is_worth_it = extents.is_worth(&extents.extents[&id], self.spare_bytes.saturating_sub(bytes));
            if bytes >= CLAIM_BYTES || !is_worth_it || repairs.iter().any(|repair| repair.span.extent == id) {
                continue;
            }
            extents.seal(id);
            if extents.extents[&id].confirmed_bytes == 0 {
                continue;
            }
            let repair = extents.begin_fetch(sessions, id, store);
            extents.review(id);
            bytes = bytes.saturating_add(repair.span.length);
            repairs.push(repair);
        }
        repairs
    }
}

/// The sender has verified and synced these copies. One that is no longer wanted is ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishRepair(pub Vec<(ExtentId, CopyId)>);

impl Command for FinishRepair {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _context: &Context) {
        for (extent, copy) in self.0 {
            if catalog.extents.change_state(extent, copy, CopyState::Wanted, CopyState::Sound) {
                reached(if catalog.extents.finish_move(extent) { "copy-moved" } else { "copy-repaired" });
                catalog.extents.extent_mut(extent).failed_repairs = 0;
                catalog.extents.review(extent);
            }
        }
    }
}

/// The sender could not fetch these copies. Extents that needed them go to the back of the queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbandonRepair(pub Vec<(ExtentId, CopyId)>);

impl Command for AbandonRepair {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _context: &Context) {
        let extents = &mut catalog.extents;
        for (id, copy) in self.0 {
            let Some(extent) = extents.extents.get_mut(&id) else { continue };
            let is_abandoned = |placement: &Placement| placement.id == copy && placement.state == CopyState::Wanted;
            if !extent.copies.iter().any(is_abandoned) {
                continue;
            }
            if !extents.moves.contains_key(&id) {
                reached("repair-abandoned");
                extent.failed_repairs = extent.failed_repairs.saturating_add(1);
            }
            extents.drop_copies(id, is_abandoned);
            extents.review(id);
        }
    }
}

/// These copies are absent, short or corrupt. Anybody may say so.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportDamage(pub Vec<(ExtentId, CopyId)>);

impl Command for ReportDamage {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _context: &Context) {
        for (extent, copy) in self.0 {
            if catalog.extents.change_state(extent, copy, CopyState::Sound, CopyState::Damaged) {
                reached("copy-damaged");
                catalog.extents.seal(extent);
                catalog.extents.review(extent);
            }
        }
    }
}
