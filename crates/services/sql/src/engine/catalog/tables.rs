//! The catalog's tables and their rows.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, StringArray};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::datasource::MemTable;
use pgwire::api::Type;
use weir_dialect::{CatalogTable, Declared};

use super::types::{self, C_COLLATION, DEFAULT_COLLATION, TYPES};
use super::{Relation, SCHEMAS, column};
use crate::error::Result;
use crate::values::Column;
use crate::variables::{DATABASE, USER};

/// PostgreSQL's numbers for its first user, for its encoding UTF-8, and for its usual kind of table.
pub(super) const OWNER: i32 = 10;
pub(super) const UTF8: i32 = 6;
const HEAP: i32 = 2;

const NULL: &str = "\\N";

pub(super) struct Table {
    oid: i32,
    name: &'static str,
    /// Each is a name and a type, and then perhaps the value that it has in every row.
    columns: &'static str,
    /// Each has the other columns' values, with `|` between them.
    rows: fn(&[Relation]) -> Vec<String>,
}

const fn table(oid: i32, name: &'static str, columns: &'static str, rows: fn(&[Relation]) -> Vec<String>) -> Table {
    Table { oid, name, columns, rows }
}

/// PostgreSQL numbers its views from here on.
const FIRST_VIEW: i32 = 12000;

static TABLES: [Table; 14] = [
    table(2615, "pg_catalog.pg_namespace", "oid oid, nspname name, nspowner oid", |_| {
        SCHEMAS.map(|(name, oid)| format!("{oid}|{name}|{OWNER}")).into()
    }),
    table(
        1259,
        "pg_catalog.pg_class",
        "oid oid, relname name, relnamespace oid, reloftype oid 0, relowner oid, relam oid, reltablespace oid 0, \
         reltoastrelid oid 0, relhasindex bool f, relpersistence char p, relkind char, relnatts int2, relchecks int2 0, \
         relhasrules bool, relhastriggers bool f, relhassubclass bool f, relrowsecurity bool f, \
         relforcerowsecurity bool f, relreplident char, relispartition bool f",
        |all| all.iter().map(class).collect(),
    ),
    table(
        1249,
        "pg_catalog.pg_attribute",
        "attrelid oid, attname name, atttypid oid, attlen int2, attnum int2, attndims int4 0, atttypmod int4, \
         attnotnull bool, atthasdef bool f, attidentity char, attgenerated char, attisdropped bool f, attcollation oid",
        |all| each_column(all, attribute),
    ),
    table(
        1247,
        "pg_catalog.pg_type",
        "oid oid, typname name, typnamespace oid 11, typlen int2, typtype char b, typcategory char, typdelim char ,, \
         typrelid oid 0, typelem oid, typarray oid, typnotnull bool f, typbasetype oid 0, typtypmod int4 -1, \
         typcollation oid",
        |_| TYPES.iter().flat_map(type_and_array).collect(),
    ),
    table(
        1262,
        "pg_catalog.pg_database",
        "oid oid 5, datname name, datdba oid, encoding int4, datlocprovider char c, datistemplate bool f, \
         datallowconn bool t, datcollate text C, datctype text C, daticulocale text \\N, datacl text \\N",
        |_| vec![format!("{DATABASE}|{OWNER}|{UTF8}")],
    ),
    table(2601, "pg_catalog.pg_am", "oid oid, amname name heap", |_| vec![HEAP.to_string()]),
    table(3456, "pg_catalog.pg_collation", "oid oid, collname name, collnamespace oid 11", |_| {
        vec![format!("{DEFAULT_COLLATION}|default"), format!("{C_COLLATION}|C")]
    }),
    table(2604, "pg_catalog.pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin text", |_| Vec::new()),
    table(2609, "pg_catalog.pg_description", "objoid oid, classoid oid, objsubid int4, description text", |_| {
        Vec::new()
    }),
    table(2611, "pg_catalog.pg_inherits", "inhrelid oid, inhparent oid, inhseqno int4", |_| Vec::new()),
    table(FIRST_VIEW, "pg_catalog.pg_tables", "schemaname name, tablename name, tableowner name", |all| {
        all.iter().filter(|it| !it.is_view).map(|it| format!("{}|{}|{USER}", it.schema, it.name)).collect()
    }),
    table(13001, "information_schema.schemata", "catalog_name name, schema_name name, schema_owner name", |_| {
        SCHEMAS.map(|(name, _)| format!("{DATABASE}|{name}|{USER}")).into()
    }),
    table(
        13002,
        "information_schema.tables",
        "table_catalog name, table_schema name, table_name name, table_type varchar",
        |all| {
            let kind = |it: &Relation| if it.is_view { "VIEW" } else { "BASE TABLE" };
            all.iter().map(|it| format!("{DATABASE}|{}|{}|{}", it.schema, it.name, kind(it))).collect()
        },
    ),
    table(
        13003,
        "information_schema.columns",
        "table_catalog name, table_schema name, table_name name, column_name name, ordinal_position int4, \
         column_default varchar \\N, is_nullable varchar(3), data_type varchar, character_maximum_length int4, \
         numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, datetime_precision int4, udt_name name",
        |all| each_column(all, standard_column),
    ),
];

pub(super) fn find(schema: &str, name: &str) -> Option<&'static Table> {
    TABLES.iter().find(|table| table.name.split_once('.') == Some((schema, name)))
}

pub(super) fn relations() -> impl Iterator<Item = Relation> {
    TABLES.iter().map(|table| {
        let (schema, name) = table.name.split_once('.').expect("it names its schema");
        let columns = table.columns().map(|(field, declared, _)| column(&field, declared)).collect();
        Relation { oid: table.oid, schema, name: name.into(), is_view: table.oid >= FIRST_VIEW, columns }
    })
}

impl Table {
    /// Each column, and its value if that is the same in every row.
    fn columns(&self) -> impl Iterator<Item = (Field, Option<Declared>, Option<&'static str>)> {
        self.columns.split(", ").map(|column| {
            let words: Vec<_> = column.split(' ').collect();
            let (data_type, declared) = match words[1] {
                "oid" => (DataType::UInt32, None),
                "name" => (DataType::Utf8, Some(Declared::Name)),
                "char" => (DataType::Utf8, Some(Declared::Char)),
                "varchar" => (DataType::Utf8, Some(Declared::Varchar(None))),
                "varchar(3)" => (DataType::Utf8, Some(Declared::Varchar(Some(3)))),
                "text" => (DataType::Utf8, None),
                "int2" => (DataType::Int16, None),
                "int4" => (DataType::Int32, None),
                "bool" => (DataType::Boolean, None),
                other => unreachable!("the catalog has no type {other}"),
            };
            (Field::new(words[0], data_type, true), declared, words.get(2).copied())
        })
    }

    fn schema(&self) -> SchemaRef {
        Arc::new(Schema::new(self.columns().map(|(field, ..)| field).collect::<Vec<_>>()))
    }

    pub fn filled(&self, relations: &[Relation]) -> Result<CatalogTable> {
        let rows = (self.rows)(relations);
        let mut rows: Vec<_> = rows.iter().map(|row| row.split('|')).collect();
        let arrays = self.columns().map(|(field, _, fixed)| {
            let cells = rows.iter_mut().map(|row| fixed.or_else(|| row.next()).expect("a row has every column"));
            let texts: StringArray = cells.map(|cell| Some(cell).filter(|cell| *cell != NULL)).collect();
            cast_with_options(&texts, field.data_type(), &CastOptions { safe: false, ..Default::default() })
        });
        let batch = RecordBatch::try_new(self.schema(), arrays.collect::<Result<_, _>>()?)?;
        let rows = Arc::new(MemTable::try_new(batch.schema(), vec![vec![batch]])?);
        Ok(CatalogTable { rows, declared: self.columns().map(|(_, declared, _)| declared).collect() })
    }
}

fn class(Relation { oid, schema, name, is_view, columns }: &Relation) -> String {
    let (_, namespace) = SCHEMAS.iter().find(|(known, _)| known == schema).expect("every relation is in a schema");
    let (method, kind, identity) = if *is_view { (0, 'v', 'n') } else { (HEAP, 'r', 'd') };
    format!("{oid}|{name}|{namespace}|{OWNER}|{method}|{kind}|{}|{is_view}|{identity}", columns.len())
}

/// `row` is given a column's relation, its position from 1, the column, and whether it can be `NULL`.
fn each_column(all: &[Relation], row: fn(&Relation, usize, Column, bool) -> String) -> Vec<String> {
    let rows = all.iter().flat_map(|relation| {
        let columns = relation.columns.iter().cloned().zip(1..);
        columns.map(move |((column, is_nullable), position)| row(relation, position, column, is_nullable))
    });
    rows.collect()
}

fn attribute(relation: &Relation, position: usize, column: Column, is_nullable: bool) -> String {
    let (width, Column { name, kind, modifier }) = (column.width(), column);
    let (oid, collation) = (kind.oid(), types::collation(&kind));
    format!("{}|{name}|{oid}|{width}|{position}|{modifier}|{}|||{collation}", relation.oid, !is_nullable)
}

fn standard_column(relation: &Relation, position: usize, column: Column, is_nullable: bool) -> String {
    let (bits, Column { name, kind, modifier }) = (column.width() * 8, column);
    let sizes = match (&kind, types::digits(modifier)) {
        (&Type::VARCHAR, _) if modifier >= 4 => format!("{}|{NULL}|{NULL}|{NULL}|{NULL}", modifier - 4),
        (&Type::NUMERIC, Some((precision, scale))) => format!("{NULL}|{precision}|10|{scale}|{NULL}"),
        (&Type::INT2 | &Type::INT4 | &Type::INT8, _) => format!("{NULL}|{bits}|2|0|{NULL}"),
        (&Type::FLOAT8, _) => format!("{NULL}|53|2|{NULL}|{NULL}"),
        (&Type::TIMESTAMPTZ, _) => format!("{NULL}|{NULL}|{NULL}|{NULL}|6"),
        _ => [NULL; 5].join("|"),
    };
    let data_type = types::formatted(kind.oid(), None).expect("the catalog knows every column's type");
    let (Relation { schema, name: table, .. }, is_nullable) = (relation, if is_nullable { "YES" } else { "NO" });
    format!("{DATABASE}|{schema}|{table}|{name}|{position}|{is_nullable}|{data_type}|{sizes}|{}", kind.name())
}

fn type_and_array((kind, array, _, category): &(Type, Type, &str, char)) -> [String; 2] {
    let width = Column { name: String::new(), kind: kind.clone(), modifier: -1 }.width();
    // A name can be subscripted, as an array of characters.
    let (element, collation) = (if *kind == Type::NAME { Type::CHAR.oid() } else { 0 }, types::collation(kind));
    [
        format!("{}|{}|{width}|{category}|{element}|{}|{collation}", kind.oid(), kind.name(), array.oid()),
        format!("{}|{}|-1|A|{}|0|{collation}", array.oid(), array.name(), kind.oid()),
    ]
}
