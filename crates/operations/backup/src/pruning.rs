//! Which files a backup can do without. A pass asks this after it has written its point, and the first of a session also
//! before it writes anything. The newest point and the moments that are kept stay whole either way.

use weir_catalog::Catalog;
use weir_catalog::extents::{ExtentId, Span};
use weir_runtime::faults::planted;

use crate::listing::{Listing, Name};
use crate::moments::Moments;
use crate::point::programs_of;

/// What a pass that was taken for dead may still do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Later {
    /// No point that it writes would be the place's newest.
    Harmless,
    /// It may write a point that is newer than the newest, and that needs files of which no moment knows.
    Possible,
}

/// A place, and what it is to keep.
pub(crate) struct Pruning<'a> {
    /// The cluster's, as this pass has copied it.
    pub catalog: &'a Catalog,
    pub listing: &'a Listing,
    /// They include the `newest` point, if there is one.
    pub moments: &'a Moments,
    pub newest: u64,
    pub later: Later,
}

/// The pieces of the extents that have left the stores for ever. The `listing` must be older than the `catalog`.
pub(crate) fn dead_pieces(catalog: &Catalog, listing: &Listing) -> Vec<Name> {
    let has_left = |extent| !catalog.extents.contains(extent) || catalog.extents.is_offloaded(extent);
    let is_dead = |name: &&Name| matches!(name, Name::Piece(piece) if has_left(piece.extent));
    listing.names.iter().filter(is_dead).cloned().collect()
}

impl Pruning<'_> {
    /// The points to delete first, and the files to delete then. Of the pieces, only `dead` ones are among those.
    pub fn choose(&self, dead: &[Name]) -> (Vec<Name>, Vec<Name>) {
        let (is_alone, programs) = (self.later == Later::Harmless, programs_of(self.catalog));
        let is_replaced = |name: &&Name| match name {
            Name::Point(index) => *index < self.newest,
            Name::Program(digest) => is_alone && programs.iter().all(|(program, _)| program.digest != *digest),
            Name::Draft(_) => true,
            Name::Label(_) | Name::Claim(_) | Name::Entry(_) | Name::Piece(_) => false,
        };
        let can_go = |name: &&Name| {
            let Name::Piece(piece) = name else { return false };
            // No point needs an extent again once an earlier one has done without it.
            let is_outlived = is_alone || self.moments.have_known(piece.extent);
            is_outlived && self.listing.names.contains(name) && !self.is_last_of_its_object(piece.extent)
        };
        let is_kept = |name: &&Name| match name {
            Name::Piece(_) if planted("backup-keeps-only-older-points") => false,
            name => self.moments.need(name),
        };
        let unneeded = self.listing.names.iter().filter(is_replaced).chain(dead.iter().filter(can_go));
        unneeded.filter(|name| !is_kept(name)).cloned().partition(|name| matches!(name, Name::Point(_)))
    }

    /// Until the place has the object that `extent` has moved to, its pieces may be all there is of those records.
    fn is_last_of_its_object(&self, extent: ExtentId) -> bool {
        let extents = &self.catalog.extents;
        let whole = |object| Span { extent: object, offset: 0, length: extents.confirmed_bytes(extent) };
        extents.object_of(extent).is_some_and(|object| !self.listing.cover(whole(object)).1)
    }
}
