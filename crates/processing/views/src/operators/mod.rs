//! The operators. The dialect's binder reduces subqueries, `DISTINCT` and set operations to these.
//!
//! An epoch's changes may reach a keyed operator in any number of pieces, and in any order. So a deletion can come
//! before its insertion. That does no harm, since an operator's output is a function of its state, whatever that is,
//! and it emits only the difference. Only records without positions must reach [`latest`] in their order.

mod aggregate;
mod exchange;
mod expiry;
mod join;
mod latest;
mod output;
mod partials;
mod rank;
mod threshold;
mod timers;
mod total;

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use weir_dialect::Formula;

pub(crate) use self::aggregate::{Aggregate, Call, Function};
pub use self::exchange::{Receiver, Sender};
pub(crate) use self::expiry::Gate;
pub(crate) use self::join::Join;
use self::output::Output;
pub(crate) use self::rank::{Numbering, Rank};
pub(crate) use self::threshold::Threshold;
use crate::changes::Changes;
use crate::entries::Entries;
use crate::expressions::{evaluate, select};
use crate::failures::Failures;
use crate::plan::{Node, Source};

#[derive(Serialize, Deserialize)]
pub(crate) enum Operator {
    Source(Source),
    /// Encoded rows that are there from the first epoch on.
    Constant {
        rows: Vec<Vec<u8>>,
        #[serde(skip)]
        decoded: OnceLock<Changes>,
    },
    /// Keeps the latest record for each value of these columns.
    Latest(Vec<usize>),
    Project(Vec<Formula>),
    Filter(Formula),
    Union,
    Join(Join),
    Threshold(Threshold),
    Aggregate(Aggregate),
    Rank(Rank),
    /// Passes on the rows of the source or view of this name, which an earlier release may have let lack records.
    Inherited(String),
    Gate(Gate),
}

/// What whoever runs a plan has to do for a node.
pub enum Role<'a> {
    /// Read and [decode](Source::decoder) records, and drop repeats.
    Source(&'a Source),
    /// Emit these rows once, on one worker.
    Constant(&'a Changes),
    /// Call [`Node::apply_in_pieces`] for each batch of each input.
    Stateless,
    /// Connect each input's [`Node::sender`] on each worker to the [`Node::receiver`] on the worker that owns the key.
    Keyed,
}

/// What a keyed operator works with.
struct Step<'a> {
    entries: &'a mut dyn Entries,
    failures: &'a mut Failures,
    output: Output<'a>,
}

type Send<'a> = dyn FnMut(&[u8], &[u8]) + 'a;

impl Node {
    /// What kind of node it is.
    pub fn role(&self) -> Role<'_> {
        match &*self.operator {
            Operator::Source(source) => Role::Source(source),
            Operator::Constant { rows, decoded } => Role::Constant(
                decoded.get_or_init(|| Changes::from_rows(rows.iter().map(|row| (&row[..], 1)), &self.types)),
            ),
            Operator::Project(_) | Operator::Filter(_) | Operator::Union | Operator::Inherited(_) => Role::Stateless,
            _ => Role::Keyed,
        }
    }

    /// The name of the source or view whose rows it takes as they are, though they may lack records.
    pub fn inherits_from(&self) -> Option<&String> {
        if let Operator::Inherited(name) = &*self.operator { Some(name) } else { None }
    }

    /// Emits what a node that is [stateless](Role::Stateless) makes of one batch, in several pieces if that is large.
    pub fn apply_in_pieces(&self, input: &Changes, failures: &mut Failures, emit: &mut dyn FnMut(Changes)) {
        match &*self.operator {
            Operator::Project(values) => evaluate(values, input, failures).for_each(|(_, piece)| emit(piece)),
            Operator::Filter(condition) => emit(input.take(&select(condition, input, failures))),
            Operator::Union | Operator::Inherited(_) => emit(input.clone()),
            _ => unreachable!("the node is not stateless"),
        }
    }
}
