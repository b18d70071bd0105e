//! The ledger on simulated voters and stores.

mod cluster;
mod commits;
mod model;
mod overlap;
mod planted;
mod restores;
mod traps;
mod upkeep;
