//! The stores, and how far their copies are trusted.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_runtime::Address;
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::ClusterVersion;

use super::{CopyId, CopyState, ExtentId, Extents, Layout};
use crate::paged::PagedMap;
use crate::plan::Duty;
use crate::sessions::{SessionId, Sessions};
use crate::{Catalog, Command, Context};

/// A store that is further behind than this many changes is sent its whole list of duties.
const REMEMBERED_CHANGES: usize = 1024;

/// The store of one machine, through all its restarts and changes of disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreId(pub u32);

impl StoreId {
    pub(super) fn index(self) -> usize {
        self.0 as usize
    }
}

/// What decides a store's part as a witness of the catalog's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    /// Which store it is.
    pub id: StoreId,
    /// The session with which it last joined.
    pub session: SessionId,
    /// Whether the cluster counts on it: it has neither been given up on, nor left.
    pub is_counted: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Store {
    pub(super) machine: String,
    pub(super) zone: String,
    pub(super) address: Address,
    pub(super) session: SessionId,
    /// This session has compared its disk with `copies`, and reported what is lacking.
    pub(super) is_checked: bool,
    /// It has been away for so long that its copies are being replaced, unless they are [awaited](super::absences).
    pub(super) is_given_up: bool,
    pub(super) is_full: bool,
    /// Its machine's, by the plan.
    pub(super) duty: Duty,
    /// Whether that has been to serve, at some time since it first joined.
    pub(super) has_served: bool,
    pub(super) copies: PagedMap<CopyId, ExtentId>,
    pub(super) placed_bytes: u64,
    /// How many changes `copies` has seen. The last of them are in `changes`.
    pub(super) revision: u64,
    pub(super) changes: VecDeque<CopyId>,
    /// What it last [reported](super::ReportRoom).
    #[serde(default)]
    pub(super) input_room: Option<u64>,
    /// The copies that count only once it has [verified](super::verification) them.
    #[serde(default)]
    pub(super) unverified: Option<Range<CopyId>>,
}

impl Store {
    /// Whether its copies were there when it was last heard from.
    pub(super) fn is_trusted(&self) -> bool {
        self.is_checked && !self.is_given_up
    }

    pub(super) fn is_ready(&self, sessions: &Sessions) -> bool {
        self.is_trusted() && sessions.is_up(self.session)
    }

    pub(super) fn note_change(&mut self, copy: CopyId) {
        if self.changes.len() == REMEMBERED_CHANGES {
            self.changes.pop_front();
        }
        self.changes.push_back(copy);
        self.revision += 1;
    }
}

impl Extents {
    pub(super) fn each_store(&self) -> impl Iterator<Item = (StoreId, &Store)> {
        (0..).map(StoreId).zip(&self.stores)
    }

    /// The stores that are not ready, but have not been given up on.
    pub(super) fn absent_stores(&self, sessions: &Sessions) -> impl Iterator<Item = StoreId> {
        self.each_store().filter(|(_, store)| !store.is_given_up && !store.is_ready(sessions)).map(|(id, _)| id)
    }

    /// Whether any store has ever joined.
    pub fn has_stores(&self) -> bool {
        !self.stores.is_empty()
    }

    /// Each store's machine, zone and standing.
    pub fn standings(&self) -> impl Iterator<Item = (&str, &str, Standing)> {
        self.each_store().map(|(id, store)| {
            // A machine may be switched off as soon as it is drained.
            let has_left = store.duty == Duty::Removed || store.duty == Duty::Draining && store.copies.is_empty();
            let standing = Standing { id, session: store.session, is_counted: !store.is_given_up && !has_left };
            (store.machine.as_str(), store.zone.as_str(), standing)
        })
    }

    /// The machines, apart from those that are `done`, whose stores the cluster counts on, and whether one zone has all.
    pub fn stores_other_than(&self, done: impl Fn(&str) -> bool) -> (Vec<&str>, bool) {
        let others = self.standings().filter(|(machine, _, standing)| standing.is_counted && !done(machine));
        let (machines, ids): (_, Vec<_>) = others.map(|(machine, _, standing)| (machine, standing.id)).unzip();
        (machines, self.are_one_zone(ids.into_iter()))
    }

    /// Whether one zone has all of `stores`. With fewer than three zones, each machine counts as one.
    pub fn are_one_zone(&self, mut stores: impl Iterator<Item = StoreId>) -> bool {
        stores.next().is_none_or(|first| stores.all(|id| !self.adds_to(id, std::iter::once(first))))
    }

    /// Whether `stores` could take a write between them. Of two, one will do.
    pub fn are_enough_to_witness(&self, mut stores: impl Iterator<Item = StoreId>) -> bool {
        let needed = if self.layout.machines > 2 { self.layout.fewest_copies() } else { 1 };
        let mut independent = Vec::new();
        stores.any(|id| {
            independent.extend(self.adds_to(id, independent.iter().copied()).then_some(id));
            independent.len() >= needed
        })
    }

    pub(super) fn store_of(&self, session: SessionId) -> Option<StoreId> {
        self.each_store().find_map(|(id, store)| (store.session == session).then_some(id))
    }

    /// Any restart may be a return from an old or empty disk, which has forgotten what it acknowledged.
    pub(super) fn distrust(&mut self, id: StoreId) {
        self.stores[id.index()].is_checked = false;
        if !planted("catalog-trusts-restarted-store") {
            self.stop_writes_to(id);
        }
    }

    pub(super) fn set_layout(&mut self, layout: Layout) {
        if std::mem::replace(&mut self.layout, layout) != layout {
            self.review_all_for_zones();
        }
    }

    /// Every extent must be reviewed afterwards.
    pub(super) fn give_up(&mut self, store: StoreId) {
        reached("store-given-up");
        self.stores[store.index()].is_given_up = true;
        self.end_writes_to(store);
    }

    pub(super) fn stop_writes_to(&mut self, store: StoreId) {
        self.end_writes_to(store);
        self.review_all();
    }

    fn end_writes_to(&mut self, store: StoreId) {
        // Only an extent that is held can be open.
        self.those_on(store, self.holds.iter().map(|(_, extent)| extent))
            .into_iter()
            .for_each(|extent| self.seal(extent));
        self.call_off_fetches(store);
    }

    /// Takes back the copies that `store` is fetching, so that others can claim them, and ends the moves of its extents.
    pub(super) fn call_off_fetches(&mut self, store: StoreId) {
        for extent in self.those_on(store, self.fetches.values()) {
            self.drop_copies(extent, |copy| copy.store == store && copy.state == CopyState::Wanted);
            self.review(extent);
        }
    }

    fn those_on<'a>(&self, store: StoreId, extents: impl Iterator<Item = &'a ExtentId>) -> Vec<ExtentId> {
        extents.filter(|id| self.extents[id].copies.iter().any(|copy| copy.store == store)).copied().collect()
    }
}

/// Makes the sender its machine's store. Its copies count as missing until it sends [`StoreReady`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinAsStore {
    /// The size of the cluster, for one whose plan lists no machines, as in a test of the stores alone.
    pub layout: Layout,
    /// How long any store may be away, for a test that cannot wait for [`GIVE_UP_AFTER`](super::GIVE_UP_AFTER).
    #[serde(default)]
    pub give_up_after: Option<Duration>,
}

impl JoinAsStore {
    /// The command of a store that is as patient as any.
    pub fn new(layout: Layout) -> JoinAsStore {
        JoinAsStore { layout, give_up_after: None }
    }
}

impl Command for JoinAsStore {
    /// `None` if the sender's session has no address.
    type Reply = Option<StoreId>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Option<StoreId> {
        let session = catalog.sessions.get(context.session)?;
        let (zone, address) = (session.zone.clone(), session.address.clone()?);
        let extents = &mut catalog.extents;
        let known = extents.each_store().find_map(|(id, store)| (store.machine == session.node.machine).then_some(id));
        let id = known.unwrap_or(StoreId(extents.stores.len() as u32));
        let has_new_zone = extents.stores.get(id.index()).is_some_and(|store| store.zone != zone);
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
                copies: PagedMap::default(),
                placed_bytes: 0,
                revision: 0,
                changes: VecDeque::new(),
                input_room: None,
                unverified: None,
            });
        }
        if catalog.plan.wanted.machines.is_empty() {
            extents.set_layout(self.layout);
        }
        if catalog.plan.version >= ClusterVersion::THIRD {
            extents.absences.give_up_after = self.give_up_after;
        }
        extents.follow_plan(&catalog.plan.wanted);
        if planted("stale-file-sets-copies") {
            extents.set_layout(self.layout);
        }
        extents.distrust(id);
        if has_new_zone {
            extents.review_all_for_zones();
        }
        extents.follow_sessions(&catalog.sessions);
        Some(id)
    }
}

/// The sender, a store, has reported every copy that it lacks. It says so again when it was given up on,
/// and when its disk fills or empties.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreReady {
    /// Whether it should be spared new copies.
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
        extents.absences.stores.remove(&id);
        if !was_trusted {
            extents.review_all();
        }
    }
}

/// Starts replacing the copies of a store that has been away for long. Does nothing if it is back.
///
/// From cluster version 3 nobody sends it, since the catalog keeps the time itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GiveUpOnStore(pub StoreId);

impl Command for GiveUpOnStore {
    type Reply = ();

    fn apply(self, catalog: &mut Catalog, _context: &Context) {
        let Some(store) = catalog.extents.stores.get(self.0.index()) else { return };
        if !store.is_given_up && !store.is_ready(&catalog.sessions) {
            catalog.extents.give_up(self.0);
            catalog.extents.absences.stores.remove(&self.0);
            catalog.extents.review_all();
        }
    }
}
