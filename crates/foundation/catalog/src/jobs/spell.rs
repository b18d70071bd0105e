//! Keeps the catalog from acting on a single reading.

use serde::{Deserialize, Serialize};

/// Since when every tick has found something to be so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Spell(Option<u64>);

impl Spell {
    /// Takes a reading, and says whether the spell has lasted `least_ms`.
    pub fn lasts(&mut self, is_so: bool, now_ms: u64, least_ms: u64) -> bool {
        self.0 = is_so.then(|| self.0.unwrap_or(now_ms));
        self.0.is_some_and(|since_ms| now_ms.saturating_sub(since_ms) >= least_ms)
    }

    pub fn is_over(&self) -> bool {
        self.0.is_none()
    }
}
