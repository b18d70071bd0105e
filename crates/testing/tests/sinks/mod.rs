//! The sinks against the conformance suite, and the suite against sinks with planted flaws.

mod flawed;
mod ledger;
mod order;
mod out_of_reach;
mod postgres;
pub mod topics;
