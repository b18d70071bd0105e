//! Keyed state, hot in memory and cold in immutable files.
