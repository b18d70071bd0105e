//! Ledger.

use serde::{Deserialize, Serialize};

/// Ledger.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {}
