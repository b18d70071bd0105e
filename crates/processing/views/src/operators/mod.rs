//! The operators. The dialect's binder reduces subqueries, `DISTINCT` and set operations to these.

mod aggregate;
mod join;
mod latest;
mod rank;
mod sum;

use datafusion::arrow::datatypes::DataType;

pub(crate) use self::aggregate::{Aggregate, Call, Function};
pub(crate) use self::join::Join;
pub(crate) use self::rank::{Numbering, Rank};
use crate::changes::Changes;
use crate::entries::Entries;
use crate::expressions::Expressions;
use crate::failures::Failures;

pub(crate) enum Operator {
    /// The records of the source of that name.
    Source(String),
    /// Rows that are there from the first epoch on.
    Constant(Changes),
    /// Keeps the latest record for each value of these columns.
    Latest(Vec<usize>),
    Project(Expressions),
    Filter(Expressions),
    Union,
    Join(Join),
    Aggregate(Aggregate),
    Rank(Rank),
}

/// What an operator works with in one epoch.
pub(crate) struct Step<'a> {
    pub entries: &'a mut Entries,
    pub failures: &'a mut Failures,
    /// Of its output.
    pub types: &'a [DataType],
}

impl Operator {
    /// It is called in the first epoch, and in each in which an input has changes.
    pub fn apply(&self, inputs: &[&Changes], step: Step) -> Changes {
        match self {
            Self::Source(_) if inputs.is_empty() => Changes::none(step.types),
            Self::Source(_) | Self::Union => Changes::concat(inputs),
            Self::Constant(rows) => rows.clone(),
            Self::Latest(key) => latest::apply(key, inputs[0], step),
            Self::Project(values) => values.evaluate(inputs[0], step.failures).1,
            Self::Filter(condition) => inputs[0].take(&condition.select(inputs[0], step.failures)),
            Self::Join(join) => join.apply([inputs[0], inputs[1]], step),
            Self::Aggregate(aggregate) => aggregate.apply(inputs[0], step),
            Self::Rank(rank) => rank.apply(inputs[0], step),
        }
    }

    /// Whether it only adds rows, if its inputs only do.
    pub fn keeps_adding(&self) -> bool {
        match self {
            Self::Source(_) | Self::Constant(_) | Self::Project(_) | Self::Filter(_) | Self::Union => true,
            Self::Join(join) => join.pads == [false; 2],
            Self::Aggregate(aggregate) => aggregate.calls.is_empty(),
            Self::Latest(_) | Self::Rank(_) => false,
        }
    }
}
