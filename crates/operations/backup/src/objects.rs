//! Copying the objects of the cluster's bucket, which may have lost or cut some.

use std::cell::RefCell;

use anyhow::{Context, Result};
use bytes::Bytes;
use weir_catalog::extents::{BLOCK_BYTES, LossOf, Span};
use weir_catalog::sessions::ClusterId;
use weir_catalog::{Catalog, Query};
use weir_runtime::faults::{planted, reached};
use weir_store::blocks;

use crate::Place;
use crate::listing::{Listing, Piece};
use crate::place::Flaw;

/// Where one pass finds objects.
pub(crate) struct ObjectSource<'a> {
    pub cluster: ClusterId,
    pub catalog: &'a Catalog,
    pub bucket: Option<&'a Place>,
    pub place: &'a Place,
    pub listing: &'a Listing,
    /// The objects of the log that it could not read, and that the catalog does not know to be lost.
    pub unread: RefCell<Vec<(Span, anyhow::Error)>>,
}

impl ObjectSource<'_> {
    /// All of an object. The answer is nothing only if that is [lost for the cluster too](is_lost), or `unread`.
    pub async fn read(&self, object: Span) -> Result<Option<(Piece, Vec<Bytes>)>> {
        let (bucket, extent) = (self.bucket, object.extent);
        let bucket = bucket.context("the cluster has data in a bucket, but its settings name none")?;
        let count = |stored: &[u8]| stored.len() as u64 / blocks::stored_bytes(1);
        let is_sound = |stored: &[u8]| blocks::are_sound(extent, 0..count(stored).max(object.blocks().end), stored);
        let error = match bucket.read(&weir_state::object_name(self.cluster, extent), is_sound).await {
            Ok(stored) => return Ok(Some((Piece { extent, first: 0, end: count(&stored) }, vec![stored]))),
            Err(error) => error,
        };
        if error.is::<Flaw>() {
            if let Some(stored) = self.rebuild(object).await? {
                reached("backup-rebuilds-an-object");
                return Ok(Some((Piece { extent, first: 0, end: object.blocks().end }, stored)));
            } else if is_lost(self.catalog, object) {
                return Ok(None);
            }
        }
        let error = error.context(format!("cannot copy from {}", bucket.location()));
        if !error.is::<Flaw>() || self.catalog.extents.extent_in(extent).is_none() || planted("backup-reports-no-loss")
        {
            return Err(error);
        }
        self.unread.borrow_mut().push((object, error));
        Ok(None)
    }

    /// Makes an object of the log from the pieces that were copied before its extent left the stores, if they are all there.
    async fn rebuild(&self, object: Span) -> Result<Option<Vec<Bytes>>> {
        let Some(extent) = self.catalog.extents.extent_in(object.extent) else { return Ok(None) };
        let ((cover, true), mut rebuilt) = (self.listing.cover(Span { extent, ..object }), Vec::new()) else {
            return Ok(None);
        };
        for (piece, wanted) in cover {
            let (first, count, mut data) = (wanted.start, wanted.end - wanted.start, Vec::new());
            let span = Span { extent, offset: first * BLOCK_BYTES, length: count * BLOCK_BYTES };
            blocks::decode(span, first, &self.place.read_piece(piece, wanted).await?, &mut data);
            rebuilt.push(blocks::encode(object.extent, first, count, &mut &data[..]));
        }
        Ok(Some(rebuilt))
    }
}

/// Whether two machines have found an object of the log missing or damaged. The cluster goes on without it, so a backup does.
fn is_lost(catalog: &Catalog, object: Span) -> bool {
    LossOf(object.extent).answer(catalog).is_some_and(|loss| loss.only_finder.is_none())
        && catalog.extents.extent_in(object.extent).is_some()
}

/// Whether a backup lacks some of `span` because the cluster's bucket did. 0.2.0 copied a cut object as it was.
pub(crate) fn is_lacking(catalog: &Catalog, listing: &Listing, span: Span) -> bool {
    let (pieces, is_whole) = listing.cover(span);
    span.extent.is_object() && !is_whole && (!pieces.is_empty() || is_lost(catalog, span))
}
