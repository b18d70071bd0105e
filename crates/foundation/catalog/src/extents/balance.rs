//! Moving copies to a store that holds well under its share.
//!
//! A move is a repair that nobody needs. The *taker* fetches a fourth copy, and [`FinishRepair`] swaps it for the
//! *giver's*. Until then the extent has all its old copies, so a move can be called off at any time, and
//! whatever has the extent reviewed does call it off. So no repair ever counts on a move, or waits for one.
//!
//! A writer may hold an extent, and so keep it open, long after its last write. So a claim seals what it takes, as
//! that of a repair does. A writer that was still using the extent must then repeat a write, so sealed ones go first.
//!
//! [`FinishRepair`]: super::FinishRepair

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::repair::{CLAIM_BYTES, CLAIM_EXTENTS};
use super::{CopyId, ExtentId, Extents, Placement, Repair, StoreId};
use crate::sessions::Sessions;
use crate::{Catalog, Command, Context, Query};

/// A store starts to fill when it lacks one part in this many of its share.
const PARTS_OF_A_SHARE: u64 = 4;
/// It stops when it lacks this many times less.
const HYSTERESIS: u64 = 4;
/// A search looks at this many copies on each of this many stores, however many there are.
const SEARCH_LENGTH: usize = 128;
const SEARCHED_GIVERS: usize = 8;

/// A move that is under way.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Move {
    giver: StoreId,
    old: CopyId,
    new: CopyId,
}

/// How eager a store is for other stores' copies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Appetite {
    /// It does not start to fill unless it lacks more than this, however small its share, or full disks stop all writes.
    pub slack_bytes: u64,
    /// Whether it was [short](Prospect::is_short) when it last asked.
    pub is_filling: bool,
    /// Any number. It picks the copies that are searched.
    pub seed: u64,
}

/// Asks whether [`ClaimMoves`] would find anything, which costs the voters less than trying it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CanMove(pub StoreId, pub Appetite);

/// The answer to [`CanMove`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prospect {
    /// Whether the store holds well under its share.
    pub is_short: bool,
    /// Whether it could take a copy now.
    pub has_moves: bool,
}

impl Query for CanMove {
    type Reply = Prospect;

    fn answer(&self, Catalog { extents, sessions, .. }: &Catalog) -> Prospect {
        let CanMove(store, appetite) = *self;
        if store.index() >= extents.stores.len() {
            return Prospect::default();
        }
        Prospect {
            is_short: extents.shortfall(store, appetite).is_some(),
            has_moves: !extents.moves_for(sessions, store, appetite).is_empty(),
        }
    }
}

/// Gives the sender, a store, some copies to take over from a fuller one. It ends each as it does a repair.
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

/// How far a store is from its share.
#[derive(Clone, Copy)]
struct Shortfall {
    bytes: u64,
    /// A difference of this much or less is not worth a move.
    margin: u64,
}

/// Which extents a search may offer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Choice {
    Sealed,
    OpenToo,
}

impl Extents {
    fn begin_move(&mut self, sessions: &Sessions, id: ExtentId, old: Placement, taker: StoreId) -> Repair {
        if self.is_open(id) {
            reached("move-sealed-extent");
            self.seal(id);
        }
        let mut repair = self.begin_fetch(sessions, id, taker);
        // A giver has one taker at a time. Reading from it first puts that limit on its disk and its link too.
        repair.sources.replicas.iter_mut().for_each(|replica| replica.is_doubtful = replica.copy != old.id);
        self.moves.insert(id, Move { giver: old.store, old: old.id, new: repair.copy });
        if planted("catalog-drops-copy-before-move") {
            self.drop_copies(id, |copy| copy.id == old.id);
        }
        repair
    }

    /// If the extent was being moved, puts the old copy last, which makes it the one that a review finds spare.
    pub(super) fn finish_move(&mut self, id: ExtentId) -> bool {
        let Some(Move { old, .. }) = self.moves.remove(&id) else { return false };
        self.extent_mut(id).copies.sort_by_key(|copy| copy.id == old);
        true
    }

    pub(super) fn call_off_move(&mut self, id: ExtentId) {
        if let Some(Move { new, .. }) = self.moves.remove(&id) {
            reached("move-called-off");
            self.drop_copies(id, |copy| copy.id == new);
        }
    }

    /// `None` unless `store` holds well under its share.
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

    /// Between the mean of all stores and that of its own zone. Among few zones of unequal size, the two stay apart.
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

    /// Some copies of one giver that `taker` should have in its place.
    fn moves_for(&self, sessions: &Sessions, taker: StoreId, appetite: Appetite) -> Vec<(ExtentId, Placement)> {
        let has_absent = self.absent_stores(sessions).next().is_some() || !self.absences.stores.is_empty();
        let is_calm = self.repair_queue.is_empty() && !self.is_reviewing() && !has_absent;
        let is_able = self.can_take_copies(sessions, taker) && self.is_fit(taker);
        let Some(shortfall) = self.shortfall(taker, appetite).filter(|_| is_calm && is_able) else { return Vec::new() };
        let givers = self.givers();
        let searches = [Choice::Sealed, Choice::OpenToo].into_iter();
        let searches = searches.flat_map(|choice| givers.iter().map(move |giver| (*giver, choice)));
        let mut offers = searches.map(|(giver, choice)| self.offer(giver, taker, shortfall, choice, appetite.seed));
        offers.find(|offer| !offer.is_empty()).unwrap_or_default()
    }

    /// The fullest store of each zone that has no taker yet. What fits depends on the zone, so one of each will do.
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

    /// It never leaves the giver with less than the taker. So each move evens the stores out, and moving ends.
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
        for (_, id) in copies.iter_from(start).chain(copies.iter()).take(SEARCH_LENGTH.min(copies.len())) {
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

    /// The giver's copy, if the extent is whole, and would lie in as many zones with the taker's.
    fn movable(&self, id: ExtentId, giver: StoreId, taker: StoreId, choice: Choice) -> Option<Placement> {
        let extent = &self.extents[&id];
        // Sealing an empty extent would drop its copies.
        let is_chosen = !extent.is_open || (choice == Choice::OpenToo && extent.confirmed_bytes > 0);
        let is_safe = |copy: &Placement| self.is_sound(copy) && self.stores[copy.store.index()].is_trusted();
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
