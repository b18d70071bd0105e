//! Views in SQL, kept up to date from the changes of their sources.
//!
//! [`Plan::new`] reads a job's statements. `weir-dialect` says what each query means, and the planner turns that into a
//! graph of a few operators. A [`Runner`] takes one epoch's [`Changes`] of the sources at a time, and gives those of the
//! views. After each epoch a view equals what PostgreSQL answers for its query on all input so far.
//!
//! It does no I/O, and nothing runs it on a cluster yet. `journal/views.md` has the design, and what the engine must add.

mod changes;
mod entries;
mod expressions;
mod failures;
mod operators;
mod plan;
mod planner;
mod rows;
mod runner;

pub use self::changes::Changes;
pub use self::failures::Failure;
pub use self::plan::{Plan, Relation, RelationKind};
pub use self::runner::Runner;
