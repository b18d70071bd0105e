//! Keeps an operator's command that was held up from undoing a later one.
//!
//! A machine that is cut off does not hear that its caller has given up, and sends the change on once it is back. So a
//! command first asks which command came last, and its change counts only as long as no other has come since.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Query};

/// One run of an operator's command, with all its tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    /// Random, and never used for another.
    pub id: u64,
    /// The [last](LastIntent) when it began. Without that it is never too late, but it still overtakes others.
    pub after: Option<u64>,
}

impl Intent {
    /// Whether it may act, if the intent with the id `last` was the last to do so.
    pub(crate) fn may_follow(self, last: u64) -> bool {
        self.id == last || self.after.is_none_or(|after| after == last)
    }
}

/// Asks for the id of the last intent that reached the catalog in time, even if it then changed nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastIntent;

impl Query for LastIntent {
    type Reply = u64;

    fn answer(&self, catalog: &Catalog) -> u64 {
        catalog.history.last_intent
    }
}
