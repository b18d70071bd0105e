//! The rows of the catalog's tables.

/// Some columns of a row, by name. Any other is `NULL`, or where it cannot be, false, 0 or empty.
type Row = Vec<(&'static str, String)>;

macro_rules! row {
    ($($column:ident = $value:expr),* $(,)?) => {
        vec![$((stringify!($column), $value.to_string())),*]
    };
}

mod standard;
mod system;

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, StringArray};
use weir_dialect::{Declared, Found, Items, Reg, Type, TypeName, from_text};

use super::Catalog;
use super::fixed::{NULL, Table, TableColumn};
use crate::error::Result;

/// PostgreSQL's numbers for the database that it begins with, and for its encoding UTF-8.
pub(super) const DATABASE_OID: u32 = 5;
/// PostgreSQL's number for its first tablespace.
pub(super) const TABLESPACE: u32 = 1663;
pub(super) const UTF8: i32 = 6;

pub(super) fn filled(catalog: &Catalog, table: &Table) -> Result<Found> {
    let own = if table.schema == "pg_catalog" {
        system::rows(catalog, table.name)
    } else {
        standard::rows(catalog, table.name)
    };
    let is_known = |(name, _): &(&str, String)| table.columns.iter().any(|column| column.name == *name);
    assert!(own.first().is_none_or(|row| row.iter().all(is_known)), "{} lacks a column", table.name);
    let tableoid = TableColumn { name: "tableoid", kind: Type::Oid.into(), is_nullable: false };
    let (columns, number) = (table.columns.iter().chain((!table.is_view).then_some(&tableoid)), table.oid.to_string());
    let arrays = columns.clone().enumerate().map(|(at, column)| {
        let usual = if at == table.columns.len() { &number } else { usual(column) };
        let fixed = table.rows.iter().map(|row| row.get(at).copied().unwrap_or(usual));
        let own = own.iter().map(|row| row.iter().find(|it| it.0 == column.name).map_or(usual, |it| &it.1));
        let texts = fixed.chain(own).map(|text| (text != NULL).then(|| stored(catalog, text, column.kind)).transpose());
        let texts: ArrayRef = Arc::new(texts.collect::<Result<StringArray>>()?);
        Ok((column.name, from_text(&texts, column.kind.kind)?, true))
    });
    let batch = RecordBatch::try_from_iter_with_nullable(arrays.collect::<Result<Vec<_>>>()?)?;
    super::found(batch, columns.map(|column| column.kind).collect())
}

fn usual(column: &TableColumn) -> &'static str {
    match column.kind.kind {
        _ if column.is_nullable => NULL,
        Type::Text | Type::Array(_) => "",
        _ => "0",
    }
}

/// From the way in which PostgreSQL writes a value to that in which the dialect holds it.
fn stored(catalog: &Catalog, text: &str, kind: TypeName) -> Result<String> {
    Ok(match kind.declared {
        Some(Declared::Vector) => Items::of_vector(text).to_string(),
        Some(Declared::Reg(Reg::Proc)) => catalog.number_or_fail(Reg::Proc, text)?.to_string(),
        _ => text.into(),
    })
}

/// `NULL` for `None`.
fn or_null(value: Option<impl ToString>) -> String {
    value.map_or(NULL.into(), |it| it.to_string())
}
