//! Sessions.

use serde::{Deserialize, Serialize};

/// Sessions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sessions {}

/// One run of one process. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);
