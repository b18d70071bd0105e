//! Who goes on from a final backup without a jump. At most one may: a restored cluster, or the closed one.
//!
//! Each first writes a *claim* into the backup's place, and then looks for another's. Of two that do so, at least the
//! later sees the other. A restore that comes second jumps, as after a loss, and a closed cluster stays closed.

use anyhow::Result;
use weir_runtime::faults::planted;

use crate::Place;
use crate::listing::{Claim, Listing, Name};

/// The successor in the claims of the closed cluster itself. That of a restored one is its first timeline.
pub(crate) const REOPENED: u64 = 0;
const NOTE: &[u8] = b"A cluster has gone on from this final backup. Keep this file: without it, another restore would \
    give out the same offsets and epochs again.\n";

impl Claim {
    /// Each voter of a restored cluster claims its own part, and only once.
    pub fn is_open(self, listing: &Listing) -> bool {
        let is_free = !self.has_rival(listing) && !listing.names.contains(&Name::Claim(self));
        is_free || planted("final-backup-is-claimed-twice")
    }

    fn has_rival(self, listing: &Listing) -> bool {
        listing.claims(self.closing).any(|other| other.successor != self.successor)
    }

    /// Whether it was granted.
    pub async fn make(self, place: &Place) -> Result<bool> {
        if !self.is_open(&place.list().await?) {
            return Ok(false);
        }
        place.add(&Name::Claim(self), vec![NOTE.into()]).await?;
        Ok(!self.has_rival(&place.list().await?) || planted("final-backup-is-claimed-twice"))
    }
}
