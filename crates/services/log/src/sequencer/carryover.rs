//! Lets a producer carry on in a topic that was deleted and made again. No I/O.
//!
//! It knows the topic by name, so its first batch there has a sequence number above 0. So has the second batch of a new
//! producer whose first is only late, and to take that would reorder them. But a client sends its batches again in order.
//! So a stream may begin with a batch that keeps coming while no earlier one does.

use std::collections::BTreeMap;

use weir_catalog::log::StreamId;

use super::Claim;

/// Fewer than it takes for a client to [hear of a gap](crate::doubt).
const TRIES: u8 = 3;
/// For one partition. Producers that have gone leave theirs behind, so any one makes room for the next.
const MOST_STREAMS: usize = 1024;

/// For each stream that has yet to begin, the epoch and number of its earliest batch, and how often that has come.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Carryover(BTreeMap<StreamId, (i16, u32, u8)>);

impl Carryover {
    /// Sees each batch of a stream that has none stored, and says whether the stream may begin with it.
    pub fn may_begin(&mut self, claim: &Claim) -> bool {
        if self.0.len() >= MOST_STREAMS && !self.0.contains_key(&claim.stream) {
            self.0.pop_last();
        }
        let (epoch, first, tries) = self.0.entry(claim.stream).or_insert((claim.epoch, claim.first, 0));
        if claim.epoch > *epoch || (claim.epoch == *epoch && claim.first < *first) {
            (*epoch, *first, *tries) = (claim.epoch, claim.first, 0);
        }
        let is_earliest = (claim.epoch, claim.first) == (*epoch, *first);
        *tries = tries.saturating_add(is_earliest.into());
        is_earliest && *tries >= TRIES
    }
}
