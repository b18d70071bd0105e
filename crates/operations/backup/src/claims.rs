//! Who goes on from a final backup without a jump. At most one may: a restored cluster, or the closed one.
//!
//! Each first writes a *claim* into the backup's place, and then looks for another's. Of two that do so, at least the
//! later sees the other. A restore that comes second jumps, as after a loss, and a closed cluster stays closed.
//! A copy of the place would not show the claims, so it counts as final only on the operator's word.

use anyhow::Result;
use weir_catalog::backups::Closing;
use weir_runtime::faults::planted;

use crate::Place;
use crate::listing::{Claim, Listing, Name};

/// The successor in the claims of the closed cluster itself. That of a restored one is its first timeline.
pub(crate) const REOPENED: u64 = 0;
/// That of a cluster which has gone on in the original's stead, with a jump.
const JUMPED: u64 = 1;
const NOTE: &[u8] = b"A cluster has gone on from this final backup. Keep this file: without it, another restore would \
    give out the same offsets and epochs again.\n";

/// The last bits of a restore's part are the voter's slot. The others name the [attempt](crate::Heir::attempt).
const SLOT_BITS: u32 = 8;

/// Has every later restore of the backup of `closing` jump. Says whether `place` is that backup's own.
pub async fn retire(place: &Place, closing: &Closing) -> Result<bool> {
    let is_here = place.is_that_of(closing, &place.list().await?);
    if is_here {
        Claim::bar(closing.number, place).await?;
    }
    Ok(is_here)
}

impl Claim {
    pub fn of_voter(closing: u64, successor: u64, attempt: u64, slot: usize) -> Claim {
        Claim { closing, successor, part: attempt << SLOT_BITS | slot as u64 }
    }

    pub fn is_of(self, attempt: u64) -> bool {
        let own = self.part >> SLOT_BITS;
        own != 0 && own << SLOT_BITS == attempt << SLOT_BITS
    }

    /// Each voter of a restored cluster claims its own part, and only for one folder.
    pub fn is_open(self, listing: &Listing) -> bool {
        let is_twin = |other: Claim| self.successor != REOPENED && other.part as u8 == self.part as u8;
        let mut others = listing.claims(self.closing).filter(|other| !other.is_of(self.part >> SLOT_BITS));
        others.all(|other| other.successor == self.successor && !is_twin(other))
            || planted("final-backup-is-claimed-twice")
    }

    /// Whether it was granted.
    pub async fn make(self, place: &Place) -> Result<bool> {
        let listing = place.list().await?;
        if !self.is_open(&listing) {
            return Ok(false);
        }
        place.add(&Name::Claim(self), vec![NOTE.into()]).await?;
        // An interrupted run may have had another description of the cluster, which other machines would take for a rival.
        let is_stale = |old: &Claim| old.is_of(self.part >> SLOT_BITS) && old.successor != self.successor;
        place.delete(&Vec::from_iter(listing.claims(self.closing).filter(is_stale).map(Name::Claim))).await?;
        let mut others = place.list().await?;
        others.names.remove(&Name::Claim(self));
        Ok(self.is_open(&others))
    }

    /// Stands in the way of every other from now on, even one whose restore is run again.
    pub async fn bar(closing: u64, place: &Place) -> Result<()> {
        place.add(&Name::Claim(Claim { closing, successor: JUMPED, part: 0 }), vec![NOTE.into()]).await
    }
}
