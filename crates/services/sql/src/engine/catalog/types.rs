//! The names of types.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;
use weir_dialect::TypeName;

use super::fixed;
use crate::values::digits;
use crate::variables::split_names;

/// What `format_type` gives. `None` for a type that the catalog lacks.
pub(super) fn formatted(oid: u32, modifier: Option<i32>) -> Option<String> {
    let kind = fixed::find("pg_type", "oid", oid)?;
    let (name, given) = (kind.get("typname"), modifier.filter(|it| *it >= 0));
    if name.starts_with('_') {
        return Some(formatted(kind.get("typelem").parse().ok()?, modifier)? + "[]");
    }
    let plain = match TypeName::named(name) {
        Some(TypeName { kind, declared: None }) => kind.to_string(),
        _ if name == "varchar" => "character varying".into(),
        _ if name == "bpchar" && modifier == given => "character".into(),
        _ if name == "char" => "\"char\"".into(),
        _ => name.into(),
    };
    Some(match (name, given) {
        ("numeric", Some(modifier)) => {
            digits(modifier).map_or(plain, |(all, places)| format!("numeric({all},{places})"))
        }
        ("varchar" | "bpchar", Some(modifier @ 5..)) => format!("{plain}({})", modifier - 4),
        ("time" | "timestamp" | "timestamptz", Some(places)) => plain.replacen(' ', &format!("({places}) "), 1),
        _ => plain,
    })
}

/// The number of the type that a statement would name so.
pub(super) fn named(written: &str) -> Option<u32> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(written).ok()?;
    let parsed = parser.parse_data_type().ok().filter(|_| parser.peek_token().token == Token::EOF)?;
    let name = match TypeName::of(&parsed) {
        Ok(kind) => kind.name(),
        Err(_) if parsed.to_string().starts_with("CHAR") => "bpchar".into(),
        Err(_) => split_names(written, '.')?.pop()?,
    };
    fixed::find("pg_type", "typname", name).map(fixed::Fixed::oid)
}
