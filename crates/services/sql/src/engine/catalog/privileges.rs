//! `has_table_privilege` and its like. Nobody may write.

use std::sync::Arc;

use weir_dialect::{CatalogFunction, Reg, Stability, Type, quote_identifier};

use super::Catalog;
use super::names::missing;
use super::relations::Relation;
use crate::error::{Result, SqlState};
use crate::variables::DATABASE;

/// Each function, what it asks about if that is not the database, the rights that users have, and those that they lack.
const FUNCTIONS: [(&str, Option<Reg>, &str, &str); 7] = [
    ("has_table_privilege", Some(Reg::Class), "select", "insert update delete truncate references trigger"),
    ("has_any_column_privilege", Some(Reg::Class), "select", "insert update references"),
    ("has_column_privilege", Some(Reg::Class), "select", "insert update references"),
    ("has_schema_privilege", Some(Reg::Namespace), "usage", "create"),
    ("has_type_privilege", Some(Reg::Type), "usage", ""),
    ("has_database_privilege", None, "connect temp temporary", "create"),
    ("pg_has_role", Some(Reg::Role), "member usage", ""),
];

/// They take perhaps a user, then an object, for one of them a column, and the rights. All but those may be numbers.
pub(super) fn find(catalog: &Arc<Catalog>, name: &str, arguments: &[Option<Type>]) -> Option<CatalogFunction> {
    let (name, kind, granted, denied) = FUNCTIONS.into_iter().find(|it| it.0 == name)?;
    let has_column = name == "has_column_privilege";
    let object = arguments.len().checked_sub(2 + usize::from(has_column)).filter(|at| *at <= 1)?;
    let is_number: Vec<_> = arguments.iter().map(|it| !matches!(it, None | Some(Type::Text))).collect();
    let parameters =
        (0..arguments.len()).map(|at| if is_number[at] && at + 1 < arguments.len() { Type::Oid } else { Type::Text });
    let (parameters, catalog) = (parameters.map(Into::into).collect(), catalog.clone());
    let body = move |texts: &[Option<&str>]| {
        let Some(texts) = texts.iter().copied().collect::<Option<Vec<_>>>() else { return Ok(None) };
        let number = |at: usize, kind| match kind {
            _ if is_number[at] => Ok(texts[at].parse().ok().filter(|oid| catalog.written_name(kind, *oid).is_some())),
            Reg::Class | Reg::Type => catalog.number_or_fail(kind, texts[at]).map(Some),
            _ => catalog.number(kind, &quote_identifier(texts[at])).map(Some).ok_or_else(|| missing(kind, texts[at])),
        };
        let user = if object == 1 {
            number(0, Reg::Role)?
        } else {
            catalog.number(Reg::Role, &quote_identifier(catalog.user()))
        };
        let found = match kind {
            Some(kind) => number(object, kind)?,
            None if is_number[object] => Some(super::rows::DATABASE_OID).filter(|oid| oid.to_string() == texts[object]),
            None if texts[object] == DATABASE => Some(super::rows::DATABASE_OID),
            None => {
                return Err(SqlState::UNKNOWN_DATABASE.error(format!("database \"{}\" does not exist", texts[object])));
            }
        };
        let Some(oid) = found else { return Ok(None) };
        if has_column && !catalog.has_column(oid, texts[object + 1], is_number[object + 1])? {
            return Ok(None);
        }
        let is_forbidden = |it: &Relation| it.oid == oid && catalog.tables.forbidden.contains(&it.ledger_name());
        let is_granted = has_any(texts[texts.len() - 1], granted, denied)?
            && !(kind == Some(Reg::Class) && catalog.relations().iter().any(is_forbidden));
        Ok(Some((is_granted && user.is_some() && (kind != Some(Reg::Role) || user == found)).to_string()))
    };
    let (result, stability) = (Type::Boolean.into(), Stability::Repeatable);
    Some(CatalogFunction { name, parameters, result, stability, body: Arc::new(body) })
}

impl Catalog {
    /// A name that no column has is an error.
    fn has_column(&self, table: u32, column: &str, is_number: bool) -> Result<bool> {
        let mut columns = self.relations().iter().filter(|it| it.oid == table).flat_map(|it| &it.columns).zip(1..);
        match columns.any(
            |((own, _), position): (_, u32)| {
                if is_number { position.to_string() == column } else { own.name == column }
            },
        ) {
            false if !is_number => Err(SqlState::UNKNOWN_COLUMN.error(format!("column \"{column}\" does not exist"))),
            is_found => Ok(is_found),
        }
    }
}

/// `rights` are separated by commas.
fn has_any(rights: &str, granted: &str, denied: &str) -> Result<bool> {
    let is_in = |list: &str, right: &str| list.split_whitespace().any(|it| it == right);
    rights.to_lowercase().split(',').map(str::trim).try_fold(false, |has, right| {
        let plain = right.trim_end_matches(" with grant option").trim_end_matches(" with admin option");
        match is_in(granted, plain) || is_in(denied, plain) {
            true => Ok(has || is_in(granted, right)),
            false => Err(SqlState::INVALID_ARGUMENT.error(format!("unrecognized privilege type: \"{right}\""))),
        }
    })
}
