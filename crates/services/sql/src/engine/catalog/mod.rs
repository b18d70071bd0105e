//! `pg_catalog` and `information_schema`, for `\d` and for drivers' metadata.
//!
//! They are plain tables and functions, which the dialect binds as it does any other. So a query of them means what it means
//! in PostgreSQL. They have only the tables and columns that say something true of the ledger: naming another is an error.

mod functions;
mod idioms;
mod tables;
mod types;

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::datatypes::Field;
use datafusion::catalog::SchemaProvider;
use futures::FutureExt;
use weir_dialect::{CatalogTable, Declared, Kernel, Type};

pub(super) use self::idioms::{restate, simpler_statement};
use crate::error::{Result, SqlState};
use crate::values::Column;

/// The schemas, with PostgreSQL's numbers for them.
const SCHEMAS: [(&str, i32); 3] = [("pg_catalog", 11), ("public", 2200), ("information_schema", 13000)];
/// PostgreSQL keeps the numbers below this for itself.
const FIRST_OID: i32 = 16384;

pub(super) struct Catalog {
    ledger: Arc<dyn SchemaProvider>,
    /// Who asks.
    pub user: Arc<str>,
    /// Most queries never need them.
    relations: OnceLock<Arc<[Relation]>>,
}

/// A table of the ledger's, or of the catalog's own.
struct Relation {
    oid: i32,
    schema: &'static str,
    name: String,
    is_view: bool,
    /// Each with whether it can be `NULL`.
    columns: Vec<(Column, bool)>,
}

impl Catalog {
    pub fn of(ledger: Arc<dyn SchemaProvider>, user: &str) -> Self {
        Self { ledger, user: user.into(), relations: OnceLock::new() }
    }

    fn relations(&self) -> &Arc<[Relation]> {
        self.relations.get_or_init(|| {
            let (mut names, mut seen) = (self.ledger.table_names(), HashSet::new());
            names.sort();
            // A number that two names would get goes to neither, so a new table never takes over an old one's.
            let mut taken: HashSet<_> =
                names.iter().map(|name| oid_of(name, 0)).filter(|oid| !seen.insert(*oid)).collect();
            let ledger = names.into_iter().filter_map(|name| {
                let table =
                    self.ledger.table(&name).now_or_never().expect("looking up a table does not wait").ok()??;
                let oid = (0..).map(|attempt| oid_of(&name, attempt)).find(|oid| taken.insert(*oid))?;
                let columns =
                    table.schema().fields().iter().map(|it| column(it, Declared::of_column(it.data_type()))).collect();
                Some(Relation { oid, schema: "public", name, is_view: false, columns })
            });
            tables::relations().chain(ledger).collect()
        })
    }
}

impl weir_dialect::Catalog for Catalog {
    fn table(&self, schema: &str, name: &str) -> Result<Option<CatalogTable>> {
        tables::find(schema, name).map(|table| table.filled(self.relations())).transpose()
    }

    fn function(&self, name: &str, arguments: usize) -> Option<(&'static str, Vec<Type>, Type, Kernel)> {
        functions::find(name, arguments, self.user.clone(), || self.relations().clone())
    }
}

fn column(field: &Field, declared: Option<Declared>) -> (Column, bool) {
    (Column::new(field.name(), field.data_type()).declared_as(declared), field.is_nullable())
}

/// `\d` finds a table's number with one query and its columns with the next, which another backend may run, and after an
/// upgrade. So the number comes from the table's name alone, by FNV-1a.
fn oid_of(name: &str, attempt: u8) -> i32 {
    let hash =
        name.bytes().chain([attempt]).fold(0x811c_9dc5u32, |hash, it| (hash ^ u32::from(it)).wrapping_mul(0x0100_0193));
    FIRST_OID + (hash % (i32::MAX - FIRST_OID) as u32) as i32
}

impl Relation {
    /// The one that `written` names, as in `bills` or `"public"."bills"`.
    fn named<'a>(all: &'a [Relation], written: &str) -> Result<&'a Relation> {
        let unquoted = |part: &str| match part.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(quoted) => quoted.to_owned(),
            None => part.to_ascii_lowercase(),
        };
        let parts: Vec<_> = written.split('.').map(unquoted).collect();
        let found = all.iter().find(|relation| match &parts[..] {
            [name] => relation.name == *name && relation.is_visible(),
            [schema, name] => relation.name == *name && relation.schema == schema,
            _ => false,
        });
        found.ok_or_else(|| SqlState::UNKNOWN_TABLE.error(format!("relation \"{written}\" does not exist")))
    }

    /// Whether it can be named without its schema.
    fn is_visible(&self) -> bool {
        self.schema != "information_schema"
    }
}
