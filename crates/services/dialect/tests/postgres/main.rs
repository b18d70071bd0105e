//! Compares the dialect with a real PostgreSQL: each query must give the same answer there, or be refused here.
//!
//! `WEIR_SEED` picks other draws, `WEIR_ROUNDS` multiplies their number, and `WEIR_ONLY=round,+` keeps to some names.

mod aggregates;
mod expressions;
mod grammar;
mod keys;
mod pair;
mod queries;
mod sliced;
mod values;
