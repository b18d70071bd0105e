//! The aggregates that make an array or JSON of their rows. Each row becomes a piece of text, which is never `NULL`.

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::common::ScalarValue;

use super::Reducer;
use super::sorted::Finish;
use crate::error::{Result, SqlState, unsupported};
use crate::json::{canonical, member};
use crate::type_name::TypeName;
use crate::typed::Typed;
use crate::types::{Declared, Type};

pub(crate) const LISTED: [&str; 5] = ["array_agg", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg"];

/// A row's piece, how the pieces are joined, and the type of the whole. `name` is one of [`LISTED`].
pub(crate) fn listed(name: &str, arguments: &[Typed]) -> Result<(Typed, Reducer, TypeName)> {
    let kind = TypeName::from(if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json });
    let (piece, finish, result): (_, Finish, _) = match (name, arguments) {
        ("array_agg", [value]) if let Some(element) = value.type_name() => {
            let quote = |text: Option<&str>| Ok(crate::array::quoted(text).into_owned());
            let element = TypeName { declared: element.declared.and_then(Declared::without_modifier), ..element };
            (
                Typed::compute("element", quote, vec![value.clone().stored()]),
                |it, _| join(it, ["{", ",", "}"]),
                element.array()?,
            )
        }
        ("json_agg", [value]) if value.element().is_some() => {
            return Err(unsupported("json_agg of arrays (use jsonb_agg)"));
        }
        ("json_agg" | "jsonb_agg", [value]) if value.kind().is_some() => {
            let or_null = |text: Option<&str>| Ok(text.unwrap_or("null").to_owned());
            let piece = Typed::compute("json_element", or_null, vec![value.clone().json_text()?]);
            match kind.kind {
                Type::Json => (piece, |it, _| join(it, ["[", ", ", "]"]), kind),
                _ => (piece, |it, _| binary(join(it, ["[", ",", "]"])?), kind),
            }
        }
        ("json_object_agg", [key, value]) => {
            (member(key.clone(), value.clone())?, |it, _| join(it, ["{ ", ", ", " }"]), kind)
        }
        ("jsonb_object_agg", [key, value]) => {
            (member(key.clone(), value.clone())?, |it, _| binary(join(it, ["{", ",", "}"])?), kind)
        }
        _ => return Err(SqlState::UNKNOWN_FUNCTION.error(format!("{name} does not take these arguments; add a cast"))),
    };
    Ok((piece, Reducer::Sorted(finish), result))
}

fn join(pieces: &[ArrayRef], [open, separator, close]: [&str; 3]) -> datafusion::common::Result<ScalarValue> {
    let pieces: Vec<_> = pieces[0].as_string::<i32>().iter().flatten().collect();
    Ok(format!("{open}{}{close}", crate::text::join(pieces, separator)?).into())
}

fn binary(json: ScalarValue) -> datafusion::common::Result<ScalarValue> {
    Ok(canonical(json.try_as_str().flatten().unwrap_or_default())?.into())
}
