//! What a job's checkpoints consist of, and whether another program can carry on from them.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::{Deserialize, Serialize};
use weir_catalog::Tokenizer;
use weir_state::Key;
use weir_state::{AddedFields, Comparison, Data, Schema, Shape, echoes, encode, is_traced, samples};

use crate::protocol::Stage;
use crate::time::Past;

/// All of a job that outlives its program. Every checkpoint records the layout of the program that took it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// The digest of the program, if its machine said.
    pub program: Option<String>,
    pub states: BTreeMap<String, StateLayout>,
    pub sources: BTreeSet<String>,
    pub sinks: BTreeSet<String>,
    /// The columns of each destination that has any.
    pub tables: BTreeMap<String, String>,
    /// Where each operator that has state stands. A clock that is behind refers to these.
    pub stages: BTreeMap<String, Stage>,
    /// For the state of each window or join, its operator, and the sources and operators whose records reach that.
    pub upstream: BTreeMap<String, (String, BTreeSet<String>)>,
    #[serde(skip)]
    pub leeway: Leeway,
}

/// How a checkpoint may differ from the program that carries on from it. An import or an export has none.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Leeway {
    /// The destinations that [can add columns](crate::Destination::can_add_columns).
    pub tables: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StateLayout {
    pub kind: String,
    pub key: Shape,
    pub value: Shape,
    /// The tokens of some made-up keys, by a hash of each key. They show a change in how keys are placed.
    pub placement: BTreeMap<u64, u64>,
    /// The [`echoes`] of the key and of the value. They show a change inside a type that was vouched for.
    pub echoes: [BTreeMap<u8, u64>; 2],
    /// What the job has [declared](crate::Pipeline::declare_version).
    pub version: Option<u32>,
    /// Those of the key and the value. A program knows these only of its own states.
    #[serde(skip)]
    schemas: Schemas,
}

/// They are not recorded, so two layouts do not differ in them.
#[derive(Clone, Debug, Default)]
struct Schemas([Schema; 2]);

impl PartialEq for Schemas {
    fn eq(&self, _: &Schemas) -> bool {
        true
    }
}

/// How a program that fits a checkpoint differs from the one that took it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The states, sources, sinks, tables and columns that the checkpoint does not have.
    pub added: BTreeSet<String>,
    /// Those that the job does without from now on.
    pub dropped: BTreeSet<String>,
}

impl Changes {
    /// Among what an upgrade drops, it stands for all states, sources, sinks and tables that the new program lacks.
    pub const ANY_PART: &str = "any part";
}

/// Every reason why a program cannot carry on from a checkpoint.
#[derive(Debug, thiserror::Error)]
#[error("{}. Nothing was changed. See docs/changing.md", .0.join("; "))]
pub(crate) struct Misfit(Vec<String>);

impl Layout {
    /// Refuses a program that would misread anything of this layout, or lose anything but what it `drops`.
    pub fn admit(&self, past: Past<'_>, new: &Layout, drops: &BTreeSet<String>) -> Result<Changes, Misfit> {
        let changes = Changes { added: new.names_beyond(self), dropped: self.names_beyond(new) };
        let lost = changes.dropped.difference(drops).filter(|_| !drops.contains(Changes::ANY_PART)).map(|name| {
            let caveat = if name.starts_with(SINK) { ", and a sink cannot be dropped unasked" } else { "" };
            format!(
                "it holds `{name}`, which this job does not have{caveat}: give that its old name and parameters \
                 back, or let it go with `weir upgrade {}`",
                drop_option(name)
            )
        });
        let tables = self.tables.iter().filter_map(|(name, old)| {
            let (can_add, new) = (new.leeway.tables.contains(name), new.tables.get(name).filter(|new| *new != old)?);
            let fits = can_add && added_columns(old, new).or(added_columns(new, old)).is_some();
            let other_way = if can_add { "only add nullable columns at the end, or " } else { "" };
            (!fits).then(|| {
                format!(
                    "`{name}` had ({old}) and now has ({new}): {other_way}write the new rows to a table with a new name"
                )
            })
        });
        let states = self.states.keys().filter_map(|name| self.check_state(new, name).err()).flat_map(|it| it.0);
        let problems: Vec<_> = states.chain(tables).chain(lost).chain(past.missed(self, new, drops)).collect();
        if problems.is_empty() { Ok(changes) } else { Err(Misfit(problems)) }
    }

    /// Refuses a program that has the state `name`, and would misread it.
    pub fn check_state(&self, new: &Layout, name: &str) -> Result<(), Misfit> {
        let is_same_program = self.program == new.program;
        let both = self.states.get(name).zip(new.states.get(name));
        let problem = both.and_then(|(old, new)| old.difference(new, is_same_program));
        problem.map_or(Ok(()), |problem| Err(Misfit(vec![format!("in the state `{name}`, {problem}")])))
    }

    /// The fields that the values of the state `name` have in the `new` program, which this admits, and lack here.
    pub fn added_fields(&self, new: &Layout, name: &str) -> AddedFields {
        let both = self.states.get(name).zip(new.states.get(name));
        both.and_then(|(old, new)| old.compare(new).ok()).unwrap_or_default().added_fields()
    }

    /// The sources that move the watermark.
    pub fn timed_sources(&self) -> impl Iterator<Item = &String> {
        self.sources.iter().filter(|source| self.states.contains_key(&watermarks_part(source)))
    }

    /// What `other` lacks. A part of another kind is another part, whatever it is called.
    fn names_beyond(&self, other: &Layout) -> BTreeSet<String> {
        let states = self.states.keys().filter(|name| !other.states.contains_key(*name));
        let tables = self.tables.keys().filter(|name| !other.tables.contains_key(*name));
        let sinks = self.sinks.difference(&other.sinks).map(|sink| sink_part(sink));
        let columns = self.tables.iter().flat_map(|(table, own)| {
            let added = other.tables.get(table).and_then(|others| added_columns(others, own));
            added.into_iter().flatten().map(move |column| format!("column {column} of {table}"))
        });
        let parts = states.chain(self.sources.difference(&other.sources)).chain(tables).cloned();
        parts.chain(sinks).chain(columns).collect()
    }
}

/// The names of the nullable columns that the description `wide` has beyond `narrow`, if they differ in nothing else.
fn added_columns<'a>(narrow: &str, wide: &'a str) -> Option<Vec<&'a str>> {
    const DELETES: &str = ", deletes";
    let (narrow, wide) = narrow.strip_suffix(DELETES).zip(wide.strip_suffix(DELETES)).unwrap_or((narrow, wide));
    let added = wide.strip_prefix(narrow)?.strip_prefix(", ")?.split(", ");
    added.map(|column| Some(column.strip_suffix(" nullable")?.split_once(' ')?.0)).collect()
}

/// Stands for an apostrophe in an advised option, whose quotes a plain one would end.
const APOSTROPHE: &str = "’";

/// The option that gives up `name`. It means the same to a shell, and to a program that takes what is between its quotes.
pub fn drop_option(name: &str) -> String {
    format!("--drop '{}'", name.replace('\'', APOSTROPHE))
}

/// The name for which a [`drop_option`] has this `value`.
pub fn dropped_name(value: &str) -> String {
    value.replace(APOSTROPHE, "'")
}

const SINK: &str = "sink ";

/// What an upgrade calls the sink `name`.
pub(crate) fn sink_part(name: &str) -> String {
    format!("{SINK}{name}")
}

/// The name of the state that says how far in event time the source `name` has come.
pub(crate) fn watermarks_part(name: &str) -> String {
    format!("{name}/watermarks")
}

/// The name under which a worker is told the [added fields](Layout::added_fields) of the state `name`. No checkpoint has it.
pub(crate) fn added_fields_part(name: &str) -> String {
    format!("\0fields added to {name}")
}

impl StateLayout {
    pub fn of<K: Key, V: Data>(kind: &str) -> StateLayout {
        let schemas = [Schema::of::<K>(), Schema::of::<V>()];
        StateLayout {
            kind: kind.to_owned(),
            key: schemas[0].shape(),
            value: schemas[1].shape(),
            placement: placement::<K>(),
            echoes: [echoes::<K>(), echoes::<V>()],
            version: None,
            schemas: Schemas(schemas),
        }
    }

    pub fn with_version(self, version: Option<u32>) -> StateLayout {
        StateLayout { version, ..self }
    }

    fn compare(&self, new: &StateLayout) -> Result<Comparison, String> {
        let versions = [self, new].map(|layout| layout.version.unwrap_or(0));
        if self.kind != new.kind {
            Err(format!("what was {} is now {}", self.kind, new.kind))
        } else if versions[0] != versions[1] {
            Err(format!("the declared version was {} and is now {}", versions[0], versions[1]))
        } else {
            Comparison::of([&self.key, &self.value], new.schemas.0.each_ref(), is_traced(&self.echoes[0]))
        }
    }

    fn difference(&self, new: &StateLayout, is_same_program: bool) -> Option<String> {
        let has_moved = |(key, token)| new.placement.get(key).is_some_and(|now| now != token);
        let compared = self.compare(new).and_then(|comparison| match self.inner_change(new, &comparison) {
            _ if self.placement.iter().any(has_moved) => Err("`Key::token` has changed".to_owned()),
            Some(part) if !is_same_program => {
                Err(format!("`{part}` has changed inside, and saves made-up values otherwise"))
            }
            _ => Ok(comparison),
        });
        let comparison = match compared {
            Ok(comparison) => comparison,
            Err(change) => {
                return Some(format!("{change}: undo that, or keep this state as it was and add one with a new name"));
            }
        };
        let is_placed_alike = self.placement.keys().any(|key| new.placement.contains_key(key));
        let is_proved = is_same_program || is_placed_alike && !comparison.is_unproved;
        (!is_proved && new.version.is_none()).then(|| {
            "a type encodes itself by hand, or did, or refuses made-up keys, so Weir cannot tell whether it has \
             changed: if it has not, say so with `Pipeline::declare_version` and the version 0"
                .to_owned()
        })
    }

    /// Which of the key and the value saves a made-up value otherwise. A type that has grown is given other values.
    fn inner_change(&self, new: &StateLayout, comparison: &Comparison) -> Option<&'static str> {
        let has_changed = |side: usize| {
            let differs = |(number, echo)| new.echoes[side].get(number).is_some_and(|now| now != echo);
            !comparison.has_grown[side] && self.echoes[side].iter().any(differs)
        };
        (0..2).find(|&side| has_changed(side)).map(|side| ["key", "value"][side])
    }
}

fn placement<K: Key>() -> BTreeMap<u64, u64> {
    let tokenizer = Tokenizer::new(0);
    let place = |key: K| {
        let mut bytes = Vec::new();
        encode(&key, &mut bytes);
        (tokenizer.bytes(&bytes).0, key.token(&tokenizer).0)
    };
    // A job's own `token` may panic on a key that the job would never make.
    samples::<K>().map_while(|key| catch_unwind(AssertUnwindSafe(|| place(key))).ok()).collect()
}
