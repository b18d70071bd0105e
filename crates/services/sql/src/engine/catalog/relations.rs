//! The tables and views that the catalog describes, with their numbers and keys.

use std::collections::HashSet;

use futures::FutureExt;
use weir_dialect::{Declared, Type, TypeName, quote_identifier};

use super::{Catalog, TEMPORARY, fixed, types};
use crate::objects::Definition;
use crate::values::Column;

/// PostgreSQL keeps the numbers below this for itself.
const FIRST_OID: u32 = 16384;
const NOT_DUMPED: &str =
    "These rows expire, so a dump of Weir has none. Export them with COPY: see Dumps in the changelog of Weir 0.4.0";

pub(super) struct Relation {
    pub oid: u32,
    pub schema: String,
    pub name: String,
    pub is_view: bool,
    /// Each with whether it can be `NULL`.
    pub columns: Vec<(Column, bool)>,
    pub key: Option<Key>,
}

/// A primary key, or a unique one if it may have `NULL`s. As in PostgreSQL, it is a constraint and an index of the same name.
pub(super) struct Key {
    pub name: String,
    pub index: u32,
    pub constraint: u32,
    /// Positions among the table's, from 0.
    pub columns: Vec<usize>,
    pub is_primary: bool,
}

impl Key {
    pub fn kind(&self) -> &'static str {
        if self.is_primary { "PRIMARY KEY" } else { "UNIQUE" }
    }
}

impl Catalog {
    pub(super) fn list_relations(&self) -> Vec<Relation> {
        let (mut names, mut seen) = (self.tables.schema.table_names(), HashSet::new());
        names.sort();
        // A number that two names would get goes to neither, so a new table never takes over an old one's.
        let mut taken: HashSet<_> = names.iter().map(|name| oid_of(name, 0)).filter(|oid| !seen.insert(*oid)).collect();
        let mut number = |name: &str| (0..).map(|attempt| oid_of(name, attempt)).find(|oid| taken.insert(*oid));
        let mut all: Vec<_> = fixed::TABLES.iter().filter(|it| it.oid != 0).map(own_relation).collect();
        let first = all.len();
        all.extend(names.iter().filter_map(|name| self.ledger_relation(name, number(name)?)));
        // A dump loads only if no index is named like a table or like another index.
        let mut taken_names: HashSet<_> = names.iter().cloned().collect();
        for relation in all[first..].iter_mut().filter(|it| !it.is_view) {
            let columns = self.tables.keys.get(&relation.ledger_name()).filter(|(key, _)| !key.is_empty()).cloned();
            relation.key = columns.and_then(|(columns, is_primary)| {
                let is_free = |name: &String| taken_names.insert(ledger_name(&relation.schema, name));
                let name = key_names(&relation.name, is_primary).find(is_free)?;
                let [index, constraint] = ["index", "constraint"].map(|it| number(&format!("{it} {}", relation.oid)));
                Some(Key { name, index: index?, constraint: constraint?, columns, is_primary })
            });
            for &column in relation.key.iter().filter(|key| key.is_primary).flat_map(|key| &key.columns) {
                relation.columns[column].1 = false;
            }
        }
        all.extend(self.profile.objects.temporaries.iter().filter_map(|it| {
            Some(Relation {
                oid: number(&format!("temporary {}", it.name))?,
                schema: TEMPORARY.into(),
                name: it.name.clone(),
                is_view: matches!(it.definition, Definition::View { .. }),
                columns: it.columns.iter().map(|column| (column.clone(), true)).collect(),
                key: None,
            })
        }));
        all
    }

    fn ledger_relation(&self, name: &str, oid: u32) -> Option<Relation> {
        let schema =
            self.tables.schema.table(name).now_or_never().expect("looking up a table does not wait").ok()??.schema();
        let columns = schema.fields().iter().map(|field| {
            let kind =
                TypeName { kind: Type::of(field.data_type())?, declared: Declared::of_column(field.data_type()) };
            Some((Column::new(field.name(), kind), field.is_nullable()))
        });
        let is_view = self.tables.streams.contains(name);
        let qualified = name.split_once('.').filter(|(schema, _)| self.tables.schemas.iter().any(|it| it == schema));
        let (schema, name) = qualified.unwrap_or(("public", name));
        Some(Relation {
            oid,
            schema: schema.into(),
            name: name.into(),
            is_view,
            columns: columns.collect::<Option<_>>()?,
            key: None,
        })
    }
}

/// The names that PostgreSQL would try for the key of `table`, in order.
fn key_names(table: &str, is_primary: bool) -> impl Iterator<Item = String> {
    let kind = if is_primary { "pkey" } else { "ukey" };
    let endings = [format!("_{kind}")].into_iter().chain((1..).map(move |number| format!("_{kind}{number}")));
    endings.map(|ending| format!("{}{ending}", &table[..table.floor_char_boundary(63 - ending.len())]))
}

fn ledger_name(schema: &str, name: &str) -> String {
    if schema == "public" { name.into() } else { format!("{schema}.{name}") }
}

fn own_relation(table: &fixed::Table) -> Relation {
    let columns = table.columns.iter().map(|it| (Column::new(it.name, it.kind), it.is_nullable)).collect();
    Relation {
        oid: table.oid,
        schema: table.schema.into(),
        name: table.name.into(),
        is_view: table.is_view,
        columns,
        key: None,
    }
}

/// `\d` finds a table's number with one query and its columns with the next, which another backend may run, and after an
/// upgrade. So the number comes from the table's name alone, by FNV-1a.
pub(super) fn oid_of(name: &str, attempt: u8) -> u32 {
    let hash =
        name.bytes().chain([attempt]).fold(0x811c_9dc5u32, |hash, it| (hash ^ u32::from(it)).wrapping_mul(0x0100_0193));
    FIRST_OID + hash % (i32::MAX as u32 - FIRST_OID)
}

impl Relation {
    /// Its name among the ledger's tables.
    pub fn ledger_name(&self) -> String {
        ledger_name(&self.schema, &self.name)
    }

    pub fn key_columns(&self) -> impl Iterator<Item = &Column> {
        self.key.iter().flat_map(|key| &key.columns).map(|at| &self.columns[*at].0)
    }

    /// As in `account, month`.
    pub fn key_list(&self) -> String {
        self.key_columns().map(|column| quote_identifier(&column.name)).collect::<Vec<_>>().join(", ")
    }

    /// The statement that would make its key's index, in which it is called `written`.
    pub fn index_definition(&self, written: &str) -> Option<String> {
        let name = quote_identifier(&self.key.as_ref()?.name);
        Some(format!("CREATE UNIQUE INDEX {name} ON {written} USING btree ({})", self.key_list()))
    }

    /// What a dump has of a stream. In PostgreSQL it gives a view with the same columns, which fails and says why.
    pub fn stream_definition(&self) -> String {
        let columns = self.columns.iter().map(|(column, _)| {
            let kind = types::formatted(column.kind.oid(), Some(column.modifier));
            format!(
                "NULL::{} AS {}",
                kind.expect("the catalog has every column's type"),
                quote_identifier(&column.name)
            )
        });
        format!(" SELECT {}\n  WHERE '{NOT_DUMPED}'::text::boolean;", Vec::from_iter(columns).join(",\n    "))
    }

    pub fn qualified_name(&self) -> String {
        format!("{}.{}", quote_identifier(&self.schema), quote_identifier(&self.name))
    }
}
