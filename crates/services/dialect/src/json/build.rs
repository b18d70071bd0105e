//! The functions that make JSON of values of any type, and those that take it apart into rows.

use super::value::{array, canonical, string};
use super::{as_text, elements, members};
use crate::array::Items;
use crate::error::{Result, SqlState};
use crate::signatures::Form;
use crate::typed::Typed;
use crate::types::Type;

impl Typed {
    /// The text of its JSON form, or `NULL`.
    pub fn json_text(self) -> Result<Typed> {
        let value = self.settled()?;
        let write =
            |name, write: fn(&str) -> String, text| Typed::compute(name, move |it: &str| Ok(write(it)), vec![text]);
        Ok(match value.kind().expect("it is settled") {
            Type::Json | Type::Jsonb | Type::Boolean => value.cast(Type::Text)?,
            Type::SmallInt | Type::Integer | Type::BigInt | Type::Numeric | Type::Real | Type::Double => {
                let number = |it: &str| if it.ends_with(['N', 'y']) { string(it) } else { it.into() };
                write("json_number", number, value.cast(Type::Text)?)
            }
            Type::Timestamp | Type::TimestampTz => {
                let time = |it: &str| {
                    let lacks_minutes = matches!(it.as_bytes()[it.len() - 3], b'+' | b'-');
                    format!("\"{}{}\"", it.replacen(' ', "T", 1), if lacks_minutes { ":00" } else { "" })
                };
                write("json_time", time, value.cast(Type::Text)?)
            }
            Type::Array(_) => {
                let join = |array: &str| {
                    let array = Items::parse(array)?.values;
                    Ok(format!(
                        "[{}]",
                        array.iter().map(|it| it.as_deref().unwrap_or("null")).collect::<Vec<_>>().join(",")
                    ))
                };
                Typed::on_text("json_array", join, vec![value.map_elements(Typed::json_text)?], Type::Text)
            }
            _ => write("json_string", string, value.output_text()?),
        })
    }
}

/// The text of one member of an object.
pub(crate) fn member(key: Typed, value: Typed) -> Result<Typed> {
    if key.is_held_as_text() {
        return Err(SqlState::INVALID_ARGUMENT.error("a key must be a scalar, not an array or JSON"));
    }
    let write = |key: Option<&str>, value: Option<&str>| {
        let key = key.ok_or_else(|| SqlState::NULL_NOT_ALLOWED.error("the key of an object cannot be null"))?;
        let quote = if key.starts_with('"') { "" } else { "\"" };
        Ok(format!("{quote}{key}{quote} : {}", value.unwrap_or("null")))
    };
    Ok(Typed::compute("json_member", write, vec![key.json_text()?, value.json_text()?]))
}

/// The type that `name` is a function of, and the rest of the name.
fn family(name: &str) -> Option<(Type, &str)> {
    let jsonb = name.strip_prefix("jsonb_").map(|rest| (Type::Jsonb, rest));
    jsonb.or(name.strip_prefix("json_").map(|rest| (Type::Json, rest)))
}

/// `None` if `name` is not one of these functions.
pub(crate) fn function(name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
    let (kind, text) = match (name, family(name), arguments) {
        ("to_json" | "to_jsonb", _, [value]) if value.kind().is_some() => {
            (if name == "to_json" { Type::Json } else { Type::Jsonb }, value.clone().json_text()?)
        }
        ("array_to_json", _, [array]) if array.element().is_some() => (Type::Json, array.clone().json_text()?),
        (_, Some((kind, "build_array")), _) => {
            let join = |texts: &[Option<&str>]| Ok(Some(array(texts.iter().map(|it| it.unwrap_or("null")).collect())));
            let texts = arguments.iter().cloned().map(Typed::json_text).collect::<Result<_>>()?;
            (kind, Typed::on_texts("json_build_array", join, texts, Type::Text))
        }
        (_, Some((kind, "build_object")), _) => {
            let (pairs, []) = arguments.as_chunks() else {
                return Err(SqlState::INVALID_ARGUMENT.error("argument list must have even number of elements"));
            };
            let join = |members: &[Option<&str>]| {
                Ok(Some(format!("{{{}}}", members.iter().flatten().copied().collect::<Vec<_>>().join(", "))))
            };
            let members = pairs.iter().map(|[key, value]| member(key.clone(), value.clone())).collect::<Result<_>>()?;
            (kind, Typed::on_texts("json_build_object", join, members, Type::Text))
        }
        (_, Some((kind, rest @ ("extract_path" | "extract_path_text"))), [value, path @ ..]) if !path.is_empty() => {
            let path = path.iter().map(|step| step.clone().coerce(Type::Text)).collect::<Result<_>>()?;
            let operands = vec![value.clone().coerce(kind)?, Typed::array_of(path, Type::Text.into())?];
            return Typed::call(if rest == "extract_path" { "#>" } else { "#>>" }, Form::Operator, operands).map(Some);
        }
        _ => return Ok(None),
    };
    Ok(Some(match kind {
        Type::Jsonb => Typed::on_text("to_jsonb", |it: &str| canonical(it), vec![text], kind),
        _ => text.restore(kind),
    }))
}

/// A column as an array, with its name if it has its own.
type Named = (Option<&'static str>, Typed);

/// The columns of a function that gives rows.
pub(crate) fn set_function(name: &str, arguments: &[Typed]) -> Result<Option<Vec<Named>>> {
    let (Some((kind, rest)), [value]) = (family(name), arguments) else { return Ok(None) };
    type Parts = fn(&str) -> Result<Vec<Option<String>>>;
    let column = |label, name, element: Type, parts: Parts| {
        let list = move |it: &str| Ok(parts(it)?.into_iter().collect::<Items>().to_string());
        let array = Typed::on_text(name, list, vec![value.clone().coerce(kind)?], element.array()?);
        Ok::<_, crate::SqlError>((label, array))
    };
    let keys: Parts = |it| Ok(members(it)?.into_iter().map(|(key, _)| Some(key)).collect());
    let values: Parts = |it| Ok(members(it)?.into_iter().map(|(_, value)| Some(value.into())).collect());
    let texts: Parts = |it| members(it)?.into_iter().map(|(_, value)| as_text(value)).collect();
    let items: Parts = |it| Ok(elements(it)?.into_iter().map(|it| Some(it.into())).collect());
    let item_texts: Parts = |it| elements(it)?.into_iter().map(as_text).collect();
    let (key, value) = (Some("key"), Some("value"));
    Ok(Some(match rest {
        "array_elements" => vec![column(value, "json_elements", kind, items)?],
        "array_elements_text" => vec![column(value, "json_element_texts", Type::Text, item_texts)?],
        "object_keys" => vec![column(None, "json_keys", Type::Text, keys)?],
        "each" => vec![column(key, "json_keys", Type::Text, keys)?, column(value, "json_values", kind, values)?],
        "each_text" => {
            vec![column(key, "json_keys", Type::Text, keys)?, column(value, "json_texts", Type::Text, texts)?]
        }
        _ => return Ok(None),
    }))
}
