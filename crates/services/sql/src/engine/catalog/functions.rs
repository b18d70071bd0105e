//! The functions that `psql` and drivers call on the catalog. Each refuses the arguments for which it is not sure.

use std::sync::Arc;

use weir_dialect::{IntoKernel, Kernel, Type};

use super::tables::{OWNER, UTF8};
use super::{Relation, SCHEMAS, types};
use crate::error::{Result, SqlError, SqlState};
use crate::variables::USER;

/// The function's name, the types of its parameters and its result, and its kernel.
pub(super) fn find(
    name: &str,
    arguments: usize,
    asker: Arc<str>,
    relations: impl FnOnce() -> Arc<[Relation]>,
) -> Option<(&'static str, Vec<Type>, Type, Kernel)> {
    // The columns on which these are called are always NULL: the ledger has no defaults, and no lists of rights.
    let of_nothing = || Err::<String, _>(unsure("this value"));
    // Whoever can ask has the owner's rights, which are only to read.
    let known = move |user: &str| if user == USER || *user == *asker { Ok(()) } else { Err(unsure("this user")) };
    let (name, (parameters, result, kernel)) = match (name, arguments) {
        ("pg_get_expr", 2) => ("pg_get_expr", (move |_: &str, _: u32| of_nothing()).into_kernel()),
        ("pg_get_expr", 3) => ("pg_get_expr", (move |_: &str, _: u32, _: bool| of_nothing()).into_kernel()),
        ("array_to_string", 2) => ("array_to_string", (move |_: &str, _: &str| of_nothing()).into_kernel()),
        ("format_type", 2) => ("format_type", format_type.into_kernel()),
        ("pg_get_userbyid", 1) => ("pg_get_userbyid", user_name.into_kernel()),
        ("pg_encoding_to_char", 1) => ("pg_encoding_to_char", encoding_name.into_kernel()),
        ("has_schema_privilege", 2) => ("has_schema_privilege", may_use.into_kernel()),
        ("has_schema_privilege", 3) => {
            let may = move |user: &str, it: &str, to: &str| known(user).and_then(|()| may_use(it, to));
            ("has_schema_privilege", may.into_kernel())
        }
        ("has_table_privilege", 2) => {
            let all = relations();
            ("has_table_privilege", (move |it: &str, to: &str| may_read(&all, it, to)).into_kernel())
        }
        ("has_table_privilege", 3) => {
            let all = relations();
            let may = move |user: &str, it: &str, to: &str| known(user).and_then(|()| may_read(&all, it, to));
            ("has_table_privilege", may.into_kernel())
        }
        ("pg_table_is_visible", 1) => {
            let all = relations();
            let is_visible = move |oid: u32| Ok(all.iter().find(|it| it.oid as u32 == oid).map(Relation::is_visible));
            ("pg_table_is_visible", is_visible.into_kernel())
        }
        _ => return None,
    };
    Some((name, parameters, result, kernel))
}

fn format_type(oid: u32, modifier: Option<i32>) -> Result<String> {
    let name = if oid == 0 { Some("-".into()) } else { types::formatted(oid, modifier) };
    name.ok_or_else(|| unsure("this type"))
}

fn user_name(oid: u32) -> Result<String> {
    if oid == OWNER as u32 { Ok(USER.into()) } else { Err(unsure("this user")) }
}

fn encoding_name(number: i32) -> Result<String> {
    if number == UTF8 { Ok("UTF8".into()) } else { Err(unsure("this encoding")) }
}

fn may_use(schema: &str, right: &str) -> Result<bool> {
    if !SCHEMAS.iter().any(|(known, _)| *known == schema) {
        return Err(unsure("this schema"));
    }
    has_right(right, "usage", &["create"])
}

fn may_read(all: &[Relation], table: &str, right: &str) -> Result<bool> {
    Relation::named(all, table)?;
    has_right(right, "select", &["insert", "update", "delete", "truncate", "references", "trigger"])
}

fn has_right(right: &str, granted: &str, denied: &[&str]) -> Result<bool> {
    match right.to_ascii_lowercase().as_str() {
        right if right == granted || denied.contains(&right) => Ok(right == granted),
        _ => Err(unsure("this privilege")),
    }
}

fn unsure(what: &str) -> SqlError {
    SqlState::NOT_SUPPORTED.error(format!("the ledger's catalog knows nothing of {what}"))
}
