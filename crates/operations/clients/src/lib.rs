//! Feeds and checks the billing job from outside, over the Kafka and PostgreSQL protocols alone.
//!
//! Nothing here may depend on the engine, its state, or the billing job: a checker that shared their code would share
//! their mistakes.

mod access;
mod coverage;
mod ledger;
pub mod load;
pub mod verify;

use std::time::Duration;

use weir_runtime::{Address, Host};

pub use access::{Access, LedgerConnection};
pub use coverage::{Offsets, offsets_by_epoch};
pub use ledger::{Ledger, Row};

/// A cluster, as its clients know it.
#[derive(Clone, Debug)]
pub struct Target {
    /// Some of the log's brokers.
    pub kafka: Vec<Address>,
    /// Some of the ledger's nodes.
    pub ledger: Vec<Address>,
    /// How long the cluster may make no progress before a client gives up.
    pub patience: Duration,
    /// What gets a client in.
    pub access: Access,
}

/// Runs a client on this thread, until it is done.
pub fn block_on<T>(client: impl AsyncFnOnce(Host) -> T) -> T {
    weir_runtime::real::run(".".as_ref(), client)
}
