//! Extents.

use serde::{Deserialize, Serialize};

/// Extents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Extents {}
