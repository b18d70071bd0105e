//! Views in SQL, kept up to date from the changes of their sources.
//!
//! [`Plan::new`] reads a job's statements. `weir-dialect` says what each query means, and the planner turns that into a
//! graph of [`Node`]s, which can be stored. A [`Decoder`] makes rows of a source's records, and [`Changes`] flow from node
//! to node. A node with state has a [`Sender`] before an exchange, and a [`Receiver`] with its [`Entries`] after it.
//! After each epoch a view equals what PostgreSQL answers for its query on all input so far.
//!
//! It does no I/O and knows no engine. A [`Runner`] runs a plan in memory. `journal/views.md` has the design.

mod bag;
mod changes;
mod clocks;
mod decoder;
mod entries;
mod explain;
mod expressions;
mod failures;
mod net;
mod nulls;
mod operators;
mod plan;
mod planner;
mod position;
mod rows;
mod runner;

pub use self::changes::Changes;
pub use self::clocks::{Clock, Clocks, Deadline};
pub use self::decoder::{Coordinates, Decoded, Decoder, Rules};
pub use self::entries::{Entries, Names};
pub use self::failures::{Failure, Failures};
pub use self::operators::{Receiver, Role, Sender};
pub use self::plan::{
    Dedup, Node, Plan, Provenance, Relation, RelationKind, Replacement, Sink, Source, SourceColumn, Start, Watermark,
};
pub use self::position::Position;
pub use self::rows::Rows;
pub use self::runner::{Message, Runner};
