use serde::{Deserialize, Serialize};

use super::{CopyId, CopyState, Extent, ExtentId, Extents, Location, Placement, Span, StoreId};
use crate::catalog::sessions::Sessions;
use crate::catalog::{Catalog, Command, Context};

const SEARCH_LENGTH: usize = 256;
pub const CLAIM_EXTENTS: usize = 32;
pub const CLAIM_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Urgency {
    pub failed_repairs: u8,
    pub copies: u8,
}

impl Extents {
    pub fn review(&mut self, id: ExtentId) {
        self.call_off_move(id);
        let wanted = self.layout.copies();
        let extent = &self.extents[&id];
        let is_safe = |copy: &&Placement| {
            let is_sound = copy.state == CopyState::Sound;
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
        let needs_claim = extent.confirmed_bytes > 0 || (extent.is_open && leaving > 0);
        self.enqueue(id, (copies < wanted && needs_claim).then_some(urgency));
    }

    pub fn enqueue(&mut self, id: ExtentId, urgency: Option<Urgency>) {
        if let Some(old) = std::mem::replace(&mut self.extent_mut(id).queued_at, urgency) {
            self.repair_queue.remove(&(old, id));
        }
        self.repair_queue.extend(urgency.map(|urgency| (urgency, id)));
    }

    pub fn begin_fetch(&mut self, sessions: &Sessions, id: ExtentId, store: StoreId) -> Repair {
        let span = Span { extent: id, offset: 0, length: self.extents[&id].confirmed_bytes };
        let sources = self.locate(sessions, id).expect("only a live extent is fetched");
        Repair { copy: self.add_copy(id, store, CopyState::Wanted), span, sources }
    }

    fn repairs_for(&self, sessions: &Sessions, store: StoreId, seed: u64) -> impl Iterator<Item = ExtentId> {
        let is_able = self.can_take_copies(sessions, store);
        let elsewhere = self.repair_queue.last().into_iter().flat_map(move |(last, _)| {
            let failed_repairs = ((seed >> 56) % (u64::from(last.failed_repairs) + 1)) as u8;
            let urgency = Urgency { failed_repairs, copies: (seed >> 48) as u8 % 4 };
            self.repair_queue.range((urgency, self.random_extent(seed))..).take(SEARCH_LENGTH)
        });
        let searched = self.repair_queue.iter().take(SEARCH_LENGTH).chain(elsewhere).take_while(move |_| is_able);
        searched.map(|(_, id)| *id).filter(move |id| {
            let extent = &self.extents[id];
            let is_source = |copy: &Placement| {
                copy.state != CopyState::Wanted && sessions.is_up(self.stores[copy.store.index()].session)
            };
            let fits = |taker| self.adds_to(taker, self.expected_copies(extent).map(|copy| copy.store));
            let is_better = |other| self.is_fit(other) && self.can_take_copies(sessions, other) && fits(other);
            fits(store)
                && extent.copies.iter().any(is_source)
                && (self.is_fit(store) || !self.each_store().any(|(other, _)| is_better(other)))
        })
    }

    fn random_extent(&self, seed: u64) -> ExtentId {
        let copies = &self.stores[usize::from((seed >> 32) as u16) % self.stores.len()].copies;
        copies.range(CopyId(seed % (self.last_copy.0 + 1))..).next().map(|(_, extent)| *extent).unwrap_or_default()
    }

    fn expected_copies<'a>(&'a self, extent: &'a Extent) -> impl Iterator<Item = &'a Placement> {
        extent.copies.iter().filter(|copy| self.is_expected(copy) && self.stays(copy.store))
    }

    fn is_expected(&self, copy: &Placement) -> bool {
        copy.state != CopyState::Damaged && !self.stores[copy.store.index()].is_given_up
    }

    pub fn can_take_copies(&self, sessions: &Sessions, store: StoreId) -> bool {
        self.stores[store.index()].is_ready(sessions) && !self.stores[store.index()].is_full && self.stays(store)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimRepairs {
    pub seed: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Repair {
    pub copy: CopyId,
    pub span: Span,
    pub sources: Location,
}

impl Command for ClaimRepairs {
    type Reply = Vec<Repair>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Vec<Repair> {
        let Catalog { extents, sessions, .. } = catalog;
        let Some(store) = extents.store_of(context.session) else { return Vec::new() };
        let (mut repairs, mut bytes) = (Vec::<Repair>::new(), 0u64);
        for id in extents.repairs_for(sessions, store, self.seed).take(CLAIM_EXTENTS).collect::<Vec<_>>() {
            if bytes >= CLAIM_BYTES || repairs.iter().any(|repair| repair.span.extent == id) {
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishRepair(pub Vec<(ExtentId, CopyId)>);

impl Command for FinishRepair {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _context: &Context) {
        for (extent, copy) in self.0 {
            if catalog.extents.change_state(extent, copy, CopyState::Wanted, CopyState::Sound) {
                catalog.extents.extent_mut(extent).failed_repairs = 0;
                catalog.extents.review(extent);
            }
        }
    }
}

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
                extent.failed_repairs = extent.failed_repairs.saturating_add(1);
            }
            extents.drop_copies(id, is_abandoned);
            extents.review(id);
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportDamage(pub Vec<(ExtentId, CopyId)>);

impl Command for ReportDamage {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _context: &Context) {
        for (extent, copy) in self.0 {
            if catalog.extents.change_state(extent, copy, CopyState::Sound, CopyState::Damaged) {
                catalog.extents.seal(extent);
                catalog.extents.review(extent);
            }
        }
    }
}
