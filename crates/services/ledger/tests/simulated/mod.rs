//! The ledger on simulated voters and stores.

mod cluster;
mod columns;
mod commits;
mod early;
mod floors;
mod model;
mod overlap;
mod pages;
mod planted;
mod restores;
mod room;
mod traps;
mod upkeep;
