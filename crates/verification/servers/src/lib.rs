//! Real outside servers, for tests. Each listens on loopback, and stops when it is dropped.
//!
//! `scripts/install-test-tools` installs what they need. Whatever goes wrong here panics.

pub mod kafka;
pub mod postgres;
pub mod s3;
