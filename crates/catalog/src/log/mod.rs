//! Log.

use serde::{Deserialize, Serialize};

/// Log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log {}
