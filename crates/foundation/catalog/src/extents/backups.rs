//! Putting off the deletion of extents that a backup has yet to copy, and placing those of a restored cluster.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_runtime::faults::{planted, reached};

use super::{CopyState, ExtentId, Extents, Span};
use crate::backups::SpareExtents;

/// The most extents that one change lets go of. A backup that dies may leave a million, and the voters must not stall.
const RELEASED_AT_ONCE: usize = 512;

/// The extents that would have been deleted but for a backup. This has a reference to each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Spared {
    scope: Option<Scope>,
    needed: BTreeSet<ExtentId>,
    unneeded: Vec<BTreeSet<ExtentId>>,
}

/// The extents that a backup has yet to copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Scope {
    from: ExtentId,
    /// The highest id on the stores, and the highest of an object. Without them there is no limit.
    until: Option<(ExtentId, ExtentId)>,
}

impl Spared {
    /// Takes over the last reference to `extent`, if a backup needs that.
    pub(super) fn adopts(&mut self, extent: ExtentId) -> bool {
        let is_older = |(stored, object)| extent <= if extent.is_object() { object } else { stored };
        let is_needed = self.scope.is_some_and(|scope| extent >= scope.from && scope.until.is_none_or(is_older));
        if is_needed {
            reached("extent-is-spared-for-backup");
            self.needed.insert(extent);
        }
        is_needed
    }

    pub(super) fn contains(&self, extent: ExtentId) -> bool {
        self.unneeded.iter().chain([&self.needed]).any(|extents| extents.contains(&extent))
    }

    fn pop_unneeded(&mut self) -> Option<ExtentId> {
        self.unneeded.retain(|extents| !extents.is_empty());
        self.unneeded.first_mut()?.pop_first()
    }
}

impl Extents {
    pub(crate) fn spare(&mut self, extents: SpareExtents) {
        let newest = (self.last_extent, self.newest_object(u64::MAX));
        let Spared { scope, needed, unneeded } = &mut self.spared;
        let mut before = std::mem::take(needed);
        *scope = match (extents, *scope) {
            (SpareExtents::All, _) => Some(Scope { from: ExtentId(0), until: None }),
            (SpareExtents::From(from), Some(Scope { until, .. })) => {
                *needed = before.split_off(&from);
                Some(Scope { from, until: until.or(Some(newest)) })
            }
            _ => None,
        };
        unneeded.push(before);
        self.release_spared();
    }

    /// Lets go of some of the extents that no backup needs any more, and says whether there may be more.
    pub(crate) fn release_spared(&mut self) -> bool {
        let extents = Vec::from_iter(std::iter::from_fn(|| self.spared.pop_unneeded()).take(RELEASED_AT_ONCE));
        // The backup may have passed an offloaded extent, and not yet its object.
        let objects = Vec::from_iter(extents.iter().filter_map(|extent| self.offloads.objects.get(extent).copied()));
        objects.iter().for_each(|object| self.retain(*object));
        let scope = self.spared.scope.take();
        extents.iter().for_each(|extent| self.release(*extent));
        self.spared.scope = scope;
        objects.into_iter().for_each(|object| self.release(object));
        extents.len() == RELEASED_AT_ONCE
    }

    pub(crate) fn is_releasing_spared(&self) -> bool {
        !self.spared.unneeded.is_empty()
    }

    pub(crate) fn contents(&self) -> impl Iterator<Item = Span> {
        // One that was named below cluster version 3 has only the length of the extent that moved there.
        let of_log = BTreeMap::from_iter(self.offloads.objects.iter().map(|(extent, object)| (*object, *extent)));
        let length = move |id: ExtentId, own| match id.is_object() && planted("backup-takes-cut-objects") {
            true => 0,
            false => of_log.get(&id).map_or(own, |&extent| self.confirmed_bytes(extent)),
        };
        let spans = self.extents.iter().map(move |(&id, it)| Span {
            extent: id,
            offset: 0,
            length: length(id, it.confirmed_bytes),
        });
        spans.filter(|span| self.needs_copies(span.extent) || span.extent.is_object())
    }

    pub(crate) fn forget_stores(&mut self) {
        for id in Vec::from_iter(self.extents.keys().copied()) {
            self.drop_copies(id, |_| true);
            self.enqueue(id, None);
        }
        (self.stores, self.unfit, self.moves, self.absences) = Default::default();
    }

    /// Gives each extent a whole set of copies, on the stores that have least.
    pub(crate) fn deal_copies(&mut self) {
        for Span { extent, .. } in Vec::from_iter(self.contents().filter(|span| !span.extent.is_object())) {
            let mut stores = Vec::from_iter(self.each_store().map(|(id, store)| (store.placed_bytes, id)));
            stores.sort_unstable();
            let mut chosen = Vec::new();
            for (_, store) in stores {
                if chosen.len() < self.layout.copies() && self.adds_to(store, chosen.iter().copied()) {
                    self.add_copy(extent, store, CopyState::Sound);
                    chosen.push(store);
                }
            }
            self.review(extent);
        }
        self.pass = None;
    }
}
