//! A job's sources and views, as one graph of operators.

use datafusion::arrow::datatypes::{DataType, SchemaRef};

use crate::operators::Operator;

/// A job that has been checked, and can run.
pub struct Plan {
    /// Each comes after its inputs.
    pub(crate) nodes: Vec<Node>,
    /// In the order of their statements.
    pub relations: Vec<Relation>,
}

/// A source or a view.
pub struct Relation {
    /// As queries name it.
    pub name: String,
    /// Its columns.
    pub schema: SchemaRef,
    /// Which statement made it.
    pub kind: RelationKind,
    /// The node that gives its changes.
    pub(crate) node: usize,
}

/// The statement that made a [`Relation`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RelationKind {
    /// `CREATE SOURCE`
    Source {
        /// Where its records are.
        topic: String,
        /// The positions of the columns of its primary key. With none, rows are only ever added.
        key: Vec<usize>,
    },
    /// `CREATE VIEW`, which only other views read.
    View,
    /// `CREATE MATERIALIZED VIEW`
    MaterializedView,
}

pub(crate) struct Node {
    pub operator: Operator,
    pub inputs: Vec<usize>,
    pub types: Vec<DataType>,
    /// It never takes a row back, so those after it need not keep what only a deletion would bring to light.
    pub only_adds: bool,
}
