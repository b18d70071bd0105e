//! How far each voter's disk is known to have got, by which an old disk is recognised.
//!
//! A voter's *reach* is the last entry that it has synced and knows to be committed. No sound disk ever loses that
//! entry. Every envelope carries the highest reach that its sender knows of each voter, and journals keep them.
//!
//! A voter whose log ends before its own reach has *gone back*. It is then treated like one with an empty disk: its
//! report lets nobody through the gate until it has passed itself. So a majority of old disks waits, and overwrites
//! nothing, as soon as it hears from one voter that knows better.

use serde::{Deserialize, Serialize};

use crate::LogId;
use crate::gate::Incarnation;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub index: u64,
    /// That of the incarnation which got so far, or 0 if it is not known.
    pub nonce: u64,
}

impl Reach {
    /// Whether the voter has gone back, if its `incarnation` says that its log ends at `last`.
    ///
    /// What that incarnation has reached itself proves nothing, since it may have got there after it spoke.
    pub fn is_lost_by(self, incarnation: Incarnation, last: LogId) -> bool {
        last.index < self.index && incarnation.nonce != self.nonce
    }

    pub fn raise_to(&mut self, other: Reach) {
        if other.index > self.index {
            *self = other;
        }
    }
}
