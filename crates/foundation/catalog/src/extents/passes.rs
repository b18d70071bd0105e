//! Reviewing every extent, a batch at a time, after a store or the size of the cluster has changed.
//!
//! The first batch is done at once, which is all of a small catalog. The rest follow with the ticks. No copy's safety
//! waits for that: writes to the store are stopped at once, and a spare copy is dropped only by a review, which looks at
//! the stores as they are then. An extent that has yet to be reviewed is only late to join or leave the queue of repairs.

use serde::{Deserialize, Serialize};

use super::{ExtentId, Extents};

/// A few milliseconds of a voter's time.
pub(super) const BATCH: usize = 4096;

/// A pass over all extents that is under way.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Pass {
    next: ExtentId,
    /// More has changed since it began, so another must follow. Starting over instead might never reach the end.
    is_outdated: bool,
    /// Whether the change is one of zones or of the layout, which decide whether two copies count as two.
    pub has_new_zones: bool,
}

impl Extents {
    pub(crate) fn is_reviewing(&self) -> bool {
        self.pass.is_some()
    }

    pub(super) fn review_all(&mut self) {
        match &mut self.pass {
            Some(pass) => pass.is_outdated = true,
            None => {
                self.pass = Some(Pass::default());
                self.review_batch();
            }
        }
    }

    pub(super) fn review_all_for_zones(&mut self) {
        Vec::from_iter(self.moves.keys().copied()).into_iter().for_each(|extent| self.review(extent));
        self.review_all();
        self.pass.iter_mut().for_each(|pass| pass.has_new_zones = true);
    }

    pub(super) fn review_batch(&mut self) {
        let Some(pass) = self.pass else { return };
        let ids = Vec::from_iter(self.extents.iter_from(pass.next).take(BATCH + 1).map(|(id, _)| *id));
        for &id in ids.iter().take(BATCH) {
            // A review would call the move off. Those that the change concerns have been already.
            if self.moves.contains_key(&id) { self.count(id) } else { self.review(id) }
        }
        self.pass = match ids.get(BATCH) {
            Some(&next) => Some(Pass { next, ..pass }),
            None => pass.is_outdated.then_some(Pass { has_new_zones: pass.has_new_zones, ..Pass::default() }),
        };
    }
}
