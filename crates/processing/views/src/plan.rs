//! A job's sources and views, as one graph of operators, and the form in which that is stored.
//!
//! The stored form is the JSON of these types and of the operators'. With the encoding of rows and of each operator's
//! entries, it is what [`FORMAT`] names. `tests/views/stored.rs` has a sample of all three.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use siphasher::sip128::SipHasher24;
use weir_dialect::{Result, SqlState, StoredType};

use crate::operators::Operator;

const FORMAT: u32 = 1;

/// A job that has been checked, and can run.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    format: u32,
    /// Each comes after its inputs.
    pub nodes: Vec<Node>,
    /// In the order of their statements. A plain view is left out unless a materialized one needs its node.
    pub relations: Vec<Relation>,
    /// In the order of their statements.
    pub sinks: Vec<Sink>,
    /// Topics, each with a view that this upgrade moves onto state which may lack the expired records of that.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub doubts: BTreeMap<String, String>,
}

/// One operator in its place.
#[derive(Clone, Serialize, Deserialize)]
pub struct Node {
    /// A hash of what it computes and of its inputs' ids. Two nodes with one id, in any plans, can use each other's state.
    pub id: u128,
    /// The source or view that needed it first.
    pub owner: String,
    /// The positions of the nodes that it reads. One may come twice.
    pub inputs: Vec<usize>,
    /// Of its output.
    #[serde(serialize_with = "put_types", deserialize_with = "take_types")]
    pub types: Vec<DataType>,
    pub(crate) operator: Arc<Operator>,
}

/// A source or a view.
#[derive(Clone, Serialize, Deserialize)]
pub struct Relation {
    /// As queries name it.
    pub name: String,
    /// Its columns.
    #[serde(serialize_with = "put_schema", deserialize_with = "take_schema")]
    pub schema: SchemaRef,
    /// Which statement made it.
    pub kind: RelationKind,
    /// The position of the node that gives its changes.
    pub node: usize,
    /// Columns in which no two of its rows agree at the end of an epoch, if any are known. `NULL`s count as equal.
    pub key: Option<Vec<usize>>,
    /// A hash of its statement, and of the definitions of the relations that it reads.
    pub(crate) definition: u128,
    /// What its nodes may compute of plain views. A later plan looks for state by these.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) excerpts: BTreeSet<Excerpt>,
    /// Whether an upgrade has let it do without some records. A first job does not say, and nor did 0.2.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) is_partial: Option<bool>,
    /// If it may lack some: the ids of its nodes with state that lack none.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) sound_nodes: BTreeSet<u128>,
}

impl Relation {
    /// Whether one of its columns has the name that another had in the `earlier` plan. That changes all of its rows.
    pub fn moves_a_name(&self, earlier: &Plan) -> bool {
        let old = earlier.relation(&self.name).into_iter().flat_map(|it| it.schema.fields());
        old.enumerate().any(|(place, column)| self.schema.index_of(column.name()).is_ok_and(|now| now != place))
    }
}

/// A plain view, and some of its columns.
pub(crate) type Excerpt = (String, BTreeSet<String>);

/// The statement that made a [`Relation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// What `CREATE SOURCE` declares.
#[derive(Clone, Serialize, Deserialize)]
pub struct Source {
    /// Where its records are.
    pub topic: String,
    /// The positions of the columns of its primary key. With none, rows are only ever added.
    pub key: Vec<usize>,
    /// How it drops repeats.
    pub dedup: Option<Dedup>,
    pub(crate) columns: Vec<SourceColumn>,
}

/// The options `dedup_by` and `dedup_for`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Dedup {
    /// For how long an id is remembered, by the log's time.
    pub horizon: Duration,
    /// The positions of the id's columns.
    pub columns: Vec<usize>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SourceColumn {
    pub name: String,
    pub kind: StoredType,
    pub not_null: bool,
    /// The precision and the scale of a `numeric`.
    pub digits: Option<(i32, i32)>,
    /// That of a `varchar`.
    pub length: Option<usize>,
}

/// `CREATE SINK`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sink {
    /// Its own.
    pub name: String,
    /// The materialized view whose changes it writes.
    pub view: String,
    /// Where it writes them.
    pub topic: String,
}

impl Plan {
    pub(crate) fn empty() -> Self {
        Self { format: FORMAT, nodes: Vec::new(), relations: Vec::new(), sinks: Vec::new(), doubts: BTreeMap::new() }
    }

    /// The form in which it is stored.
    pub fn to_bytes(&self) -> Vec<u8> {
        json(self)
    }

    /// Reads what [`Plan::to_bytes`] wrote, in this release or an earlier one. It parses and plans no SQL.
    pub fn from_bytes(bytes: &[u8]) -> Result<Plan> {
        #[derive(Deserialize)]
        struct Head {
            format: u32,
        }
        let unreadable = |cause: String| SqlState::UNREADABLE.error(format!("cannot read the job's plan: {cause}"));
        match serde_json::from_slice(bytes) {
            Ok(Head { format }) if format != FORMAT => Err(unreadable(format!(
                "it has format {format}, and this release reads {FORMAT}. Run the newer release"
            ))),
            _ => serde_json::from_slice(bytes).map_err(|cause| unreadable(cause.to_string())),
        }
    }

    /// For each node, whether it is one of `nodes`, or is read by one, however indirectly.
    pub fn needed_by(&self, nodes: impl IntoIterator<Item = usize>) -> Vec<bool> {
        let mut is_needed = vec![false; self.nodes.len()];
        nodes.into_iter().for_each(|node| is_needed[node] = true);
        for (position, node) in self.nodes.iter().enumerate().rev() {
            for &input in &node.inputs {
                is_needed[input] |= is_needed[position];
            }
        }
        is_needed
    }

    pub(crate) fn relation(&self, name: &str) -> Option<&Relation> {
        self.relations.iter().find(|relation| relation.name == name)
    }
}

/// It is the same in every process and release.
pub(crate) fn fingerprint(value: &impl Serialize) -> u128 {
    SipHasher24::new().hash(&json(value)).as_u128()
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("the keys of its maps are text")
}

fn put_types<S: Serializer>(types: &[DataType], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(types.iter().cloned().map(StoredType))
}

fn take_types<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<DataType>, D::Error> {
    Ok(Vec::<StoredType>::deserialize(input)?.into_iter().map(|kind| kind.0).collect())
}

fn put_schema<S: Serializer>(schema: &SchemaRef, out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(schema.fields().iter().map(|field| (field.name(), StoredType(field.data_type().clone()))))
}

fn take_schema<'de, D: Deserializer<'de>>(input: D) -> Result<SchemaRef, D::Error> {
    let columns = Vec::<(String, StoredType)>::deserialize(input)?;
    Ok(Schema::new(Vec::from_iter(columns.into_iter().map(|(name, kind)| Field::new(name, kind.0, true)))).into())
}
