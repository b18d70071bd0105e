//! Counting the copies of a store again, once its zone has [returned](super::absences).
//!
//! Nothing has replaced them, and its disk may be old. So it reads them all through, in the order of their ids. It takes
//! new copies meanwhile. One that has yet to be read is not replaced, but it is missing, and no other is dropped for it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::repair::CLAIM_BYTES;
use super::{CopyId, CopyState, Extents, Placement, Span, StoreId};
use crate::{Catalog, Command, Context};

/// A batch ends at this many copies, or once it has [`CLAIM_BYTES`].
const BATCH_COPIES: usize = 256;

/// The sender, a store, has read the batch with these ids, and has [reported](super::ReportDamage) what did not match.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyCopies(pub Option<Range<CopyId>>);

/// Some copies to read through.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unverified {
    /// To be sent with the next [`VerifyCopies`].
    pub ids: Range<CopyId>,
    /// All that each must have.
    pub copies: Vec<(CopyId, Span)>,
}

impl Command for VerifyCopies {
    /// The next batch, if there is one.
    type Reply = Option<Unverified>;

    fn apply(self, Catalog { extents, .. }: &mut Catalog, context: &Context) -> Option<Unverified> {
        let store = extents.store_of(context.session)?;
        let batch = extents.next_unverified(store)?;
        // If the zone has been away again, the store starts over.
        let Some(read) = self.0.filter(|read| read.start == batch.ids.start) else { return Some(batch) };
        let (end, unverified) = (read.end.min(batch.ids.end), &mut extents.stores[store.index()].unverified);
        *unverified = unverified.take().map(|ids| end.max(ids.start)..ids.end).filter(|ids| !ids.is_empty());
        batch.copies.iter().for_each(|(_, span)| extents.review(span.extent));
        extents.next_unverified(store)
    }
}

impl Extents {
    /// Has every copy that `store` has now count only once it is verified.
    pub(super) fn doubt_copies(&mut self, store: StoreId) {
        self.stores[store.index()].unverified = Some(CopyId::default()..CopyId(self.last_copy.0 + 1));
    }

    /// Whether `copy` is known to have every confirmed byte.
    pub(super) fn is_sound(&self, copy: &Placement) -> bool {
        let unverified = &self.stores[copy.store.index()].unverified;
        copy.state == CopyState::Sound && !unverified.as_ref().is_some_and(|ids| ids.contains(&copy.id))
    }

    fn next_unverified(&self, store: StoreId) -> Option<Unverified> {
        let store = Some(&self.stores[store.index()]).filter(|store| store.is_trusted())?;
        let (all, mut copies, mut bytes) = (store.unverified.clone()?, Vec::new(), 0u64);
        for (&copy, &extent) in store.copies.iter_from(all.start).take_while(|(copy, _)| all.contains(copy)) {
            if copies.len() == BATCH_COPIES || bytes >= CLAIM_BYTES {
                return Some(Unverified { ids: all.start..copy, copies });
            }
            let span = Span { extent, offset: 0, length: self.confirmed_bytes(extent) };
            bytes = bytes.saturating_add(span.length);
            copies.push((copy, span));
        }
        Some(Unverified { ids: all, copies })
    }
}
