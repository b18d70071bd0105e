//! What a store should have on its disk.

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::stores::Store;
use super::{CopyId, CopyState, ExtentId, Extents, StoreId};
use crate::{Catalog, Query};

/// A store may have a million duties, and is told of so many at a time.
const PAGE: usize = 2048;

/// Asks for a store's [`News`], which is small enough to watch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewsFor(pub StoreId);

/// All that may call for a store to act.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    /// Grows whenever its duties change.
    pub revision: u64,
    /// Whether the catalog counts on it.
    pub is_trusted: bool,
    /// Whether the catalog takes it for full.
    pub is_full: bool,
    /// The stores that it is to give up on if they stay away. From cluster version 3 there are none.
    pub absent: Vec<StoreId>,
    /// Whether any extent waits for a store to copy it.
    pub has_repairs: bool,
    /// From cluster version 3, whether any store is away whose copies are not being replaced yet.
    #[serde(default)]
    pub has_absent: bool,
    /// Whether it has copies to [verify](super::VerifyCopies).
    #[serde(default)]
    pub has_unverified: bool,
}

impl Query for NewsFor {
    type Reply = News;

    fn answer(&self, Catalog { extents, sessions, plan, .. }: &Catalog) -> News {
        let stores_give_up = plan.version < ClusterVersion::THIRD;
        extents.stores.get(self.0.index()).map_or_else(News::default, |store| News {
            revision: store.revision,
            is_trusted: store.is_trusted(),
            is_full: store.is_full,
            absent: if stores_give_up { extents.absent_stores(sessions).collect() } else { Vec::new() },
            has_repairs: !extents.repair_queue.is_empty(),
            has_absent: !extents.absences.stores.is_empty(),
            has_unverified: store.is_trusted() && store.unverified.is_some(),
        })
    }
}

/// Asks how a store's duties have changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DutiesSince {
    /// Who asks.
    pub store: StoreId,
    /// The revision of the last answer that it took in, if any.
    pub revision: Option<u64>,
}

/// The answer to [`DutiesSince`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Duties {
    /// To be sent with the next question.
    pub revision: u64,
    /// Whether `changes` lists every duty, and not just those that changed.
    pub is_whole_list: bool,
    /// Where that list goes on, if it is long. [`DutiesFrom`] gives the rest.
    pub rest: Option<CopyId>,
    /// Each copy's duty, or `None` for a copy that has been dropped.
    pub changes: Vec<(CopyId, Option<Duty>)>,
    /// Every copy up to this one has been allocated. One that is not a duty now never will be.
    pub last_copy: CopyId,
}

/// A copy that a store must keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duty {
    /// What it is a copy of.
    pub extent: ExtentId,
    /// How much of it counts, once that is final.
    pub sealed_bytes: Option<u64>,
    /// What the catalog believes of it.
    pub state: CopyState,
}

impl Query for DutiesSince {
    /// `None` for a store that has never joined.
    type Reply = Option<Duties>;

    fn answer(&self, catalog: &Catalog) -> Option<Duties> {
        let extents = &catalog.extents;
        let store = extents.stores.get(self.store.index())?;
        let with_duty = |copy: &CopyId| (*copy, extents.duty(store, *copy));
        let behind = self.revision.and_then(|revision| store.revision.checked_sub(revision));
        let skipped = behind.and_then(|behind| store.changes.len().checked_sub(behind as usize));
        let (changes, rest) = match skipped {
            Some(skipped) => (store.changes.range(skipped..).map(with_duty).collect(), None),
            None => DutiesFrom(self.store, CopyId::default()).answer(catalog),
        };
        let (revision, last_copy) = (store.revision, extents.last_copy);
        Some(Duties { revision, is_whole_list: skipped.is_none(), rest, changes, last_copy })
    }
}

/// Asks for a store's duties from this copy on.
///
/// They may be newer than the [`Duties`] that they complete. That does no harm, since a copy that was dropped never
/// returns, and the store hears again of all that has changed since that revision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DutiesFrom(pub StoreId, pub CopyId);

impl Query for DutiesFrom {
    /// Some duties, and where the list goes on.
    type Reply = (Vec<(CopyId, Option<Duty>)>, Option<CopyId>);

    fn answer(&self, Catalog { extents, .. }: &Catalog) -> Self::Reply {
        let Some(store) = extents.stores.get(self.0.index()) else { return Default::default() };
        let mut copies = store.copies.iter_from(self.1).map(|(copy, _)| *copy);
        (copies.by_ref().take(PAGE).map(|copy| (copy, extents.duty(store, copy))).collect(), copies.next())
    }
}

impl Extents {
    fn duty(&self, store: &Store, copy: CopyId) -> Option<Duty> {
        let id = *store.copies.get(&copy)?;
        let extent = &self.extents[&id];
        let placement = extent.copies.iter().find(|placement| placement.id == copy);
        let state = placement.expect("a store's copies are its extents' copies").state;
        Some(Duty { extent: id, sealed_bytes: extent.sealed_bytes(), state })
    }
}
