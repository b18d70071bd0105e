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

use crate::clocks::Deadline;
use crate::decoder::Metadata;
use crate::operators::{Operator, Role};

const FORMAT: u32 = 1;
/// That of a plan that needs cluster version 3, since 0.3.0 would ignore or refuse some of it.
const SECOND_FORMAT: u32 = 2;
/// That of one with a kernel that came with cluster version 4.
const THIRD_FORMAT: u32 = 3;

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
    /// Left to whoever runs it. Plans of 0.2.0 and 0.3.0 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provenance: Option<Provenance>,
    /// The topics of the sources that say `repeats = 'allow'`. That changes no node.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub repeating_topics: BTreeSet<String>,
    /// For each materialized view that others read, directly or through plain views, the first of those.
    /// Plans of 0.2.0 and 0.3.0 do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub readers: Option<BTreeMap<String, String>>,
}

/// Where the state of a job's parts comes from. Releases before 0.4.0 could build state from only some of a source's
/// records, and did not reliably note which. A part that is named nowhere here has all of them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Provenance {
    /// The parts that may lack records. Only views and sinks that have not changed since use them.
    pub unproved: BTreeSet<String>,
    /// Those that the upgrade to this plan has to show to be new or whole, each with a view that depends on that.
    pub to_prove: BTreeMap<String, String>,
    /// Those that the upgrade takes back from the reserve.
    pub returning: BTreeSet<String>,
    /// The sources whose place the upgrade gives to others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replacements: Vec<Replacement>,
    /// Whether no earlier release, and no job in Rust, has had a hand in the cluster's job. All parts are whole then.
    pub is_unbroken: bool,
    /// Whether the first parts of the job are those that the cluster began with.
    pub began_in_sql: bool,
}

/// A source of the previous job, and another of its topic that a view, a sink or the whole job now reads in its place.
#[derive(Clone, Serialize, Deserialize)]
pub struct Replacement {
    /// That of the old source's node.
    pub id: u128,
    /// What the previous job calls it. There is at least one.
    pub names: Vec<String>,
    /// What it declares.
    pub source: Source,
    /// The id of the other's node.
    pub by: u128,
    /// Whether the previous job lacks that.
    pub is_added: bool,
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
    /// When its keys or rows are due. They are a part of its id, so a node has always freed the same state, or none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) deadlines: Vec<Deadline>,
}

impl Node {
    /// Whether its state depends on `now()`.
    pub fn reads_now(&self) -> bool {
        self.deadlines.iter().any(Deadline::reads_now)
    }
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
    /// Whether it is a plain view that `CREATE INDEX` names.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_indexed: bool,
    /// If it is new or changed: a plain view that it reads, and whose index the job could fill without the log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub free_index: Option<String>,
    /// If `ALTER` has marked it: the position of the node that [inherits](Node::inherits_from) its rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inherited: Option<usize>,
    /// If it is a materialized view without a key: when a row is final, so that its copies need no longer be counted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline: Option<Deadline>,
}

impl Relation {
    /// The one that its sinks read, and views that are new or changed.
    pub fn node_for_readers(&self) -> usize {
        self.inherited.unwrap_or(self.node)
    }

    /// Whether its node runs even if nothing reads it.
    pub fn is_kept(&self) -> bool {
        self.kind != RelationKind::View || self.is_indexed
    }

    /// Whether the `earlier` plan keeps it too, with the same statement and the same inputs.
    pub fn is_unchanged_in(&self, earlier: &Plan) -> bool {
        earlier.relation(&self.name).is_some_and(|old| old.definition == self.definition && old.is_kept())
    }

    /// Whether one of its columns has the name that another had in the `earlier` plan. That changes all of its rows.
    pub fn moves_a_name(&self, earlier: &Plan) -> bool {
        let old = earlier.relation(&self.name).into_iter().flat_map(|it| it.schema.fields());
        old.enumerate().any(|(place, column)| self.schema.index_of(column.name()).is_ok_and(|now| now != place))
    }
}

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
    /// In the order of its statement.
    pub columns: Vec<SourceColumn>,
    /// Without one, it starts where the topic began when the job first read it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start: Option<Start>,
    /// Whether it does without the records that compaction had removed before it read them for the first time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allows_compaction: bool,
    /// If a time may be a number: so many microseconds after 1970 are its unit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_unit: Option<i64>,
    /// Which of its records are late.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub watermark: Option<Watermark>,
}

impl Source {
    /// Its option `idle_after`.
    pub fn idle_after(&self) -> Option<Duration> {
        self.watermark?.idle_after
    }

    /// What its node's id is made of. State is right however long the wait for idleness is, so that length may change.
    pub(crate) fn identity(&self) -> Source {
        let idle_after = self.idle_after().and(Some(Duration::ZERO));
        Source { watermark: self.watermark.map(|it| Watermark { idle_after, ..it }), ..self.clone() }
    }
}

/// `WATERMARK FOR`, and the option `idle_after`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Watermark {
    /// The position of its column.
    pub column: usize,
    /// By how many microseconds a record may be behind the earlier ones of its partition.
    pub delay: i64,
    /// For how long a partition without records holds the watermark back, unless that is for ever.
    pub idle_after: Option<Duration>,
}

/// The options `start_at` and `start_offsets`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Start {
    /// In each partition, the first record whose timestamp is at least so many milliseconds after 1970.
    At(i64),
    /// By partition. The others start as they would without this.
    Offsets(BTreeMap<u32, i64>),
}

/// The options `dedup_by` and `dedup_for`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Dedup {
    /// For how long an id is remembered, by the log's time.
    pub horizon: Duration,
    /// The positions of the id's columns.
    pub columns: Vec<usize>,
}

/// One column of a [`Source`].
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SourceColumn {
    /// As queries name it.
    pub name: String,
    pub(crate) kind: StoredType,
    pub(crate) not_null: bool,
    /// The precision and the scale of a `numeric`.
    pub(crate) digits: Option<(i32, i32)>,
    /// That of a `varchar`.
    pub(crate) length: Option<usize>,
    /// A time is rounded to so many digits of a second.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) places: Option<u8>,
    /// What it holds in place of a field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) metadata: Option<Metadata>,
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
        let (nodes, relations, sinks, provenance, repeating_topics, readers) = Default::default();
        Self { format: FORMAT, nodes, relations, sinks, provenance, repeating_topics, readers: Some(readers) }
    }

    /// Gives it the earliest format that has all of its nodes.
    pub(crate) fn choose_format(&mut self) {
        let mut topics = BTreeSet::new();
        let is_plain = |it: &Source| {
            let has_new_column = it.columns.iter().any(|it| it.places.is_some() || it.metadata.is_some());
            it.start.is_none() && !it.allows_compaction && it.time_unit.is_none() && !has_new_column
        };
        let fits_first = self.sources().all(|(_, source)| is_plain(source) && topics.insert(&source.topic));
        let inherits = self.nodes.iter().any(|node| node.inherits_from().is_some());
        let nodes = String::from_utf8_lossy(&json(&self.nodes)).into_owned();
        let calls = |kernel: &str| nodes.contains(&format!(r#"{{"Call":["{kernel}""#));
        self.format = if calls("java_regexp_extract") || calls("java_zone") {
            THIRD_FORMAT
        } else if fits_first && !inherits && !calls("regexp_extract") && !self.has_clocks() {
            FORMAT
        } else {
            SECOND_FORMAT
        };
    }

    /// Whether a view compares a value with `now()`.
    pub fn reads_now(&self) -> bool {
        self.nodes.iter().any(Node::reads_now)
    }

    /// Whether its epochs depend on any [`Clock`](crate::Clock).
    pub fn has_clocks(&self) -> bool {
        self.reads_now() || self.sources().any(|(_, source)| source.watermark.is_some())
    }

    /// Whether 0.3.0 could not run it.
    pub fn needs_version_3(&self) -> bool {
        self.format >= SECOND_FORMAT
    }

    /// Whether no release before 0.4.0 could run it.
    pub fn needs_version_4(&self) -> bool {
        self.format >= THIRD_FORMAT
    }

    /// Each with the position of its node.
    pub fn sources(&self) -> impl Iterator<Item = (usize, &Source)> {
        let nodes = self.nodes.iter().enumerate();
        nodes.filter_map(|(place, node)| if let Role::Source(it) = node.role() { Some((place, it)) } else { None })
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
            Ok(Head { format }) if !(FORMAT..=THIRD_FORMAT).contains(&format) => Err(unreadable(format!(
                "it has format {format}, and this release reads up to {THIRD_FORMAT}. Run the newer release"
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

    /// Whether any rows of `node` would have to come from a topic, given which nodes with state `are_filled`.
    pub fn reads_the_log(&self, node: usize, are_filled: impl Fn(&Node) -> bool) -> bool {
        let mut pending = BTreeSet::from([node]);
        while let Some(node) = pending.pop_last().map(|position| &self.nodes[position]) {
            match node.role() {
                Role::Source(_) => return true,
                Role::Keyed if are_filled(node) && !node.forgets() => {}
                _ => pending.extend(&node.inputs),
            }
        }
        false
    }

    /// The source or view of this name.
    pub fn relation(&self, name: &str) -> Option<&Relation> {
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
