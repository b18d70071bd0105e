use std::cmp::Reverse;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::repair::{CLAIM_BYTES, CLAIM_EXTENTS};
use super::{CopyId, CopyState, ExtentId, Extents, Placement, Repair, StoreId};
use crate::catalog::sessions::Sessions;
use crate::catalog::{Catalog, Command, Context};

const PARTS_OF_A_SHARE: u64 = 4;
const HYSTERESIS: u64 = 4;
const SEARCH_LENGTH: usize = 128;
const SEARCHED_GIVERS: usize = 8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Move {
    pub giver: StoreId,
    pub old: CopyId,
    pub new: CopyId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Appetite {
    pub slack_bytes: u64,
    pub is_filling: bool,
    pub seed: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimMoves(pub Appetite);

impl Command for ClaimMoves {
    type Reply = Vec<Repair>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Vec<Repair> {
        let Catalog { extents, sessions, .. } = catalog;
        let Some(taker) = extents.store_of(context.session) else { return Vec::new() };
        let moves = extents.moves_for(sessions, taker, self.0);
        moves.into_iter().map(|(id, old)| extents.begin_move(sessions, id, old, taker)).collect()
    }
}

#[derive(Clone, Copy)]
pub struct Shortfall {
    pub bytes: u64,
    pub margin: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Choice {
    Sealed,
    OpenToo,
}

impl Extents {
    fn begin_move(&mut self, sessions: &Sessions, id: ExtentId, old: Placement, taker: StoreId) -> Repair {
        if self.is_open(id) {
            self.seal(id);
        }
        let mut repair = self.begin_fetch(sessions, id, taker);
        // A giver has one taker at a time. Reading from it first puts that limit on its disk and its link too.
        repair.sources.replicas.iter_mut().for_each(|replica| replica.is_doubtful = replica.copy != old.id);
        self.moves.insert(id, Move { giver: old.store, old: old.id, new: repair.copy });

        repair
    }

    pub fn call_off_move(&mut self, id: ExtentId) {
        if let Some(Move { new, .. }) = self.moves.remove(&id) {
            self.drop_copies(id, |copy| copy.id == new);
        }
    }

    fn shortfall(&self, store: StoreId, Appetite { slack_bytes, is_filling, .. }: Appetite) -> Option<Shortfall> {
        let share = *self.share(store).end();
        // Room on too few stores is of no use to a writer, until moves have made some on the others.
        let roomy = self.each_store().filter(|(_, store)| !store.is_full).map(|(id, _)| id);
        let is_jammed = self.independent(roomy, |id| *id).len() < self.layout.fewest_copies();
        let slack_bytes = if is_jammed { 0 } else { slack_bytes };
        let margin = slack_bytes.max(share / PARTS_OF_A_SHARE) / if is_filling { HYSTERESIS } else { 1 };
        let bytes = share.saturating_sub(self.placed_bytes(store));
        (bytes > margin).then_some(Shortfall { bytes, margin })
    }

    fn share(&self, store: StoreId) -> RangeInclusive<u64> {
        let (of_all, of_zone) = (self.mean_bytes(|_| true), self.mean_bytes(|other| self.share_zone(store, other)));
        of_all.min(of_zone)..=of_all.max(of_zone)
    }

    fn mean_bytes(&self, is_counted: impl Fn(StoreId) -> bool) -> u64 {
        let counted = self.each_store().filter(|(id, store)| !store.is_given_up && self.stays(*id) && is_counted(*id));
        let (sum, count) =
            counted.fold((0u64, 0), |(sum, count), (_, store)| (sum.saturating_add(store.placed_bytes), count + 1));
        sum / count.max(1)
    }

    fn moves_for(&self, sessions: &Sessions, taker: StoreId, appetite: Appetite) -> Vec<(ExtentId, Placement)> {
        let is_calm = self.repair_queue.is_empty() && self.absent_stores(sessions).next().is_none();
        let is_able = self.can_take_copies(sessions, taker) && self.is_fit(taker);
        let Some(shortfall) = self.shortfall(taker, appetite).filter(|_| is_calm && is_able) else { return Vec::new() };
        let givers = self.givers();
        let searches = [Choice::Sealed, Choice::OpenToo].into_iter();
        let searches = searches.flat_map(|choice| givers.iter().map(move |giver| (*giver, choice)));
        let mut offers = searches.map(|(giver, choice)| self.offer(giver, taker, shortfall, choice, appetite.seed));
        offers.find(|offer| !offer.is_empty()).unwrap_or_default()
    }

    fn givers(&self) -> Vec<StoreId> {
        let mut is_busy = vec![false; self.stores.len()];
        self.moves.values().for_each(|under_way| is_busy[under_way.giver.index()] = true);
        let idle =
            self.each_store().filter(|(id, store)| store.is_trusted() && self.is_fit(*id) && !is_busy[id.index()]);
        let mut idle: Vec<StoreId> = idle.map(|(id, _)| id).collect();
        idle.sort_by_key(|id| Reverse(self.placed_bytes(*id)));
        let mut givers = Vec::new();
        for store in idle {
            if givers.len() < SEARCHED_GIVERS && givers.iter().all(|giver| !self.share_zone(*giver, store)) {
                givers.push(store);
            }
        }
        givers
    }

    fn offer(
        &self,
        giver: StoreId,
        taker: StoreId,
        shortfall: Shortfall,
        choice: Choice,
        seed: u64,
    ) -> Vec<(ExtentId, Placement)> {
        let difference = self.placed_bytes(giver).saturating_sub(self.placed_bytes(taker));
        let (mut offer, mut bytes) = (Vec::new(), 0);
        if difference <= shortfall.margin {
            return offer;
        }
        let surplus = self.placed_bytes(giver).saturating_sub(*self.share(giver).start());
        let (copies, start) = (&self.stores[giver.index()].copies, CopyId(seed % (self.last_copy.0 + 1)));
        for (_, id) in copies.range(start..).chain(copies.range(..start)).take(SEARCH_LENGTH) {
            if offer.len() == CLAIM_EXTENTS || bytes >= CLAIM_BYTES.min(shortfall.bytes).min(surplus) {
                break;
            }
            let with_this = bytes + self.extents[id].confirmed_bytes;
            if let Some(old) = self.movable(*id, giver, taker, choice).filter(|_| with_this <= difference / 2) {
                offer.push((*id, old));
                bytes = with_this;
            }
        }
        offer
    }

    fn movable(&self, id: ExtentId, giver: StoreId, taker: StoreId, choice: Choice) -> Option<Placement> {
        let extent = &self.extents[&id];
        // Sealing an empty extent would drop its copies.
        let is_chosen = !extent.is_open || (choice == Choice::OpenToo && extent.confirmed_bytes > 0);
        let is_safe = |copy: &Placement| copy.state == CopyState::Sound && self.stores[copy.store.index()].is_trusted();
        let is_whole = extent.copies.len() == self.layout.copies() && extent.copies.iter().all(is_safe);
        let in_zone_of = |store| extent.copies.iter().filter(|copy| self.share_zone(copy.store, store)).count();
        let keeps_zones = self.share_zone(giver, taker) || in_zone_of(taker) == 0 || in_zone_of(giver) > 1;
        let fits = keeps_zones && extent.copies.iter().all(|copy| copy.store != taker);
        extent.copies.iter().find(|copy| copy.store == giver).copied().filter(|_| is_chosen && is_whole && fits)
    }

    fn placed_bytes(&self, store: StoreId) -> u64 {
        self.stores[store.index()].placed_bytes
    }
}
