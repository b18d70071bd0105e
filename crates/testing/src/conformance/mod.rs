//! Suites that check a connector against what the engine relies on, with crashes at every step.

pub mod sink;
pub mod source;
