//! `pg_catalog` and `information_schema`, as one session sees them at one epoch.
//!
//! They are plain tables and functions, which the dialect binds as it does any other. So a query of them means what it
//! means in PostgreSQL, however a client writes it.

mod fixed;
mod functions;
mod names;
mod privileges;
mod relations;
mod rows;
mod types;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::datasource::MemTable;
use futures::FutureExt;
use sqlparser::ast::Statement;
use weir_dialect::{CatalogFunction, Found, Reg, Type, TypeName};

use self::relations::Relation;
use super::Tables;
use crate::error::{Result, SqlState};
use crate::objects::{Definition, Profile, Temporary};
use crate::source::table_of_topic;
use crate::values::{Column, batch};
use crate::variables::{Assignment, USER, Variables, shortened};

/// PostgreSQL's number for its first user, who owns everything.
const OWNER: u32 = 10;
/// The schema of a session's temporary tables and views.
const TEMPORARY: &str = "pg_temp_1";

pub(super) struct Catalog {
    pub tables: Tables,
    profile: Profile,
    /// Most queries never need them.
    relations: OnceLock<Vec<Relation>>,
    effects: Mutex<Effects>,
}

/// What the statement has done so far.
#[derive(Default)]
pub(super) struct Effects {
    /// Its calls of `set_config`, which the session has yet to hear of.
    pub assignments: Vec<Assignment>,
    /// The settings with those made. `None` unless the statement has a `set_config`.
    variables: Option<Variables>,
    /// The relations that it names without a schema, and the temporary ones.
    pub reads: Vec<String>,
    /// The ledger's tables that it reads.
    tables: BTreeSet<String>,
    /// Whether it computes nothing that a time zone could change.
    pub only_sets: bool,
    /// Whether all that it gives are the values of `set_config`.
    pub only_gives_settings: bool,
}

impl Catalog {
    pub fn new(tables: Tables, profile: Profile) -> Self {
        Self { tables, profile, relations: OnceLock::new(), effects: Mutex::default() }
    }

    pub fn user(&self) -> &str {
        self.profile.user.as_deref().unwrap_or(USER)
    }

    pub fn effects(&self) -> MutexGuard<'_, Effects> {
        self.effects.lock().expect("nothing panics under this lock")
    }

    fn relations(&self) -> &[Relation] {
        self.relations.get_or_init(|| self.list_relations())
    }

    fn find_in(&self, schema: &str, name: &str) -> Result<Option<Found>> {
        let in_ledger = |name: String| {
            let name = Some(name).filter(|name| self.tables.schema.table_exist(name));
            self.effects().tables.extend(name.clone());
            name.map(Found::Table)
        };
        let name = &if schema == "log" { table_of_topic(name) } else { shortened(name) };
        match schema {
            "public" => Ok(in_ledger(name.into())),
            "pg_catalog" | "information_schema" => {
                fixed::table(schema, name).map(|it| rows::filled(self, it)).transpose()
            }
            "pg_temp" | TEMPORARY => self.profile.objects.temporary(name).map(|it| self.temporary(it)).transpose(),
            "log" | "weir" => Ok(in_ledger(format!("{schema}.{name}"))),
            _ => {
                // The job may get such a table at any time, which would then hide one further along the path.
                self.effects().tables.insert(format!("{schema}.{name}"));
                Ok(in_ledger(format!("{schema}.{name}")))
            }
        }
    }

    /// The ledger's tables that the statement reads.
    pub fn shapes(&self) -> Vec<crate::objects::Shape> {
        self.effects().tables.iter().map(|table| (table.clone(), self.columns_of(table))).collect()
    }

    fn columns_of(&self, table: &str) -> Vec<(String, String)> {
        let table = self.tables.schema.table(table).now_or_never().expect("looking up a table does not wait");
        let schema = table.ok().flatten().map(|table| table.schema());
        schema.iter().flat_map(|it| it.fields()).map(|it| (it.name().clone(), it.data_type().to_string())).collect()
    }

    /// Whether a `*` of `table` may no longer stand for the columns that it had `before`. A view sees no added ones.
    fn has_moved_columns(&self, (table, before): &crate::objects::Shape) -> bool {
        let now = self.columns_of(table);
        !now.is_empty() && now.iter().filter(|column| before.contains(column)).ne(before)
    }

    fn temporary(&self, Temporary { name, columns, definition }: &Temporary) -> Result<Found> {
        self.effects().reads.push(name.clone());
        match definition {
            Definition::Table(rows) => found(batch(columns, rows)?, columns.iter().map(Column::type_name).collect()),
            // PostgreSQL has resolved its names and read its constants once and for all.
            Definition::View { meaning, .. } if *meaning != self.profile.variables.meaning() => {
                let message = format!("the view {name} was made with another search_path or time zone; make it again");
                Err(SqlState::NOT_SUPPORTED.error(message))
            }
            Definition::View { shapes, .. } if shapes.iter().any(|it| self.has_moved_columns(it)) => {
                let message = format!("an upgrade has changed the columns that the view {name} reads; make it again");
                Err(SqlState::NOT_SUPPORTED.error(message))
            }
            Definition::View { query, shapes, .. } => match super::syntax::parse(&String::from_utf8_lossy(query))? {
                Statement::Query(query) => {
                    let known = shapes
                        .iter()
                        .map(|(table, columns)| (table.clone(), columns.iter().map(|it| it.0.clone()).collect()));
                    Ok(Found::View(query, columns.iter().map(|it| it.name.clone()).collect(), known.collect()))
                }
                _ => unreachable!("a view is a query"),
            },
        }
    }
}

fn found(rows: RecordBatch, types: Vec<TypeName>) -> Result<Found> {
    Ok(Found::Rows(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]])?), types))
}

impl weir_dialect::Catalog for Catalog {
    fn relation(&self, schema: Option<&str>, name: &str) -> Result<(String, Found)> {
        self.effects().reads.extend(schema.is_none().then(|| name.into()));
        for schema in schema.map_or_else(|| self.path(true), |schema| vec![schema]) {
            if let Some(found) = self.find_in(schema, name)? {
                return Ok((if schema == "pg_temp" { TEMPORARY } else { schema }.to_owned(), found));
            }
        }
        if fixed::is_postgresqls(&format!("{}.{name}", schema.unwrap_or("pg_catalog"))) {
            return Err(SqlState::NOT_SUPPORTED.error(format!("the view {name} is not supported")));
        }
        let written = schema.map_or(name.into(), |schema| format!("{schema}.{name}"));
        Err(names::missing(Reg::Class, &written))
    }

    fn function(self: Arc<Self>, name: &str, arguments: &[Option<Type>]) -> Option<CatalogFunction> {
        privileges::find(&self, name, arguments).or_else(|| functions::find(self, name, arguments))
    }

    fn is_postgresqls(&self, function: &str) -> bool {
        fixed::is_postgresqls(function)
    }

    fn name_of(&self, kind: Reg, oid: u32) -> String {
        self.written_name(kind, oid).unwrap_or_else(|| oid.to_string())
    }

    fn number_of(&self, kind: Reg, name: &str) -> Result<u32> {
        self.number_or_fail(kind, name)
    }
}
