//! SQL over the ledger, on real clusters, with real clients.

#![allow(clippy::disallowed_methods, reason = "these tests run real processes on the real clock")]

mod analyst;
mod audit;
mod bad_input;
mod catalog;
mod client;
mod closing;
mod drivers;
mod epochs;
mod exactness;
mod expired_rows;
mod fixture;
mod large;
mod limits;
mod lookups;
mod retention;
mod sessions;
mod statements;
mod topics;
mod transactions;
mod upgrades;
mod whole_results;
mod wire_values;
