//! The ledger on simulated voters and stores.

mod cluster;
mod commits;
mod model;
mod overlap;
mod planted;
mod traps;
mod upkeep;
