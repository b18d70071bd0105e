//! Runs a job that is written in SQL on the engine.
//!
//! `weir-views` plans the statements and has the operators. A [`SqlJob`] is that plan as the catalog keeps it, and lays
//! out an ordinary pipeline:
//!
//! ```text
//! topic ─► source ─► steps ═► steps ═► … ═► publish ─► table of the ledger
//!            │         │        │            ▲    ╚══► sink ─► topic
//!         rejects      └────────┴═► health ══╝
//! ```
//!
//! The operators pass changes on as they come. A view shows them at the end of an epoch, and only if it has an answer: no
//! row fails above it, and it has all of its input's past. `docs/sql-jobs.md` is for users.

mod backfill;
mod backlog;
mod catch_up;
mod clocks;
mod copying;
mod exchange;
mod graph;
mod health;
mod job;
mod lateness;
mod lending;
mod lineage;
mod now;
mod order;
mod order_trial;
mod progress;
mod provenance;
mod publish;
mod quiet;
mod read_by;
mod rejects;
mod repeats;
mod replacements;
mod replay;
mod reserve;
mod sightings;
mod sink;
mod source;
mod staging;
mod starts;
mod steps;
mod table;
mod tables;
mod watermarks;

pub use self::job::{Inheritance, SqlJob};
pub use self::order::Order;
pub use self::replay::HistoryRead;
pub use self::source::RowsRead;
