//! `json` and `jsonb`. The first is held as it was written, and the second as it is written back.

mod build;
mod value;

pub(crate) use self::build::{function, member, set_function};
use self::value::{Value, array, checked, member_of, object, string};
pub(crate) use self::value::{canonical, canonical_within, key};
use crate::array::Items;
use crate::error::{Result, SqlError, SqlState};
use crate::kernel::{IntoKernel, Kernel};
use crate::signatures::Coercion::Explicit;
use crate::signatures::Form::{Cast, Function, Operator};
use crate::signatures::Signatures;
use crate::types::Type::{self, Boolean, Integer, Json, Jsonb, Text};

const TEXTS: Type = Type::Array(&Text);
const KEYS: &[&str] = &["a", "b", "meter", "", "é", "0"];
const PATHS: &[&str] = &["{a}", "{b,1}", "{0}", "{-1,a}", "{}", "{a,NULL}", "{b,x}", "{meter,a}", "{b,+0}"];
const SCALARS: &[&str] = &["1", "-2.50", "1e3", "true", "null", "\"1\"", "[1]", "40000.5"];
const TEXT_FORMS: &[&str] = &[
    r#" {"b" : [1.0, -0, 1E+2, 1e-2], "a":null, "b":"\u00e9\n\/\ud83d\ude00\u001f"} "#,
    r#"{"aa": 1, "b": 2, "ab": {"x": 1, "x": 2}}"#,
    "[1,]",
    "01",
    "1.",
    "",
    "nul",
    "{'a': 1}",
    "1 2",
    r#""\u0000""#,
    "\"a\tb\"",
];

pub(crate) fn register(table: &mut Signatures) {
    let same = |text: &str| Ok(text.to_owned());
    table
        .on_text("json", Cast(Explicit), &[Text], Json, |it: &str| checked(it).map(|_| it.to_owned()))
        .samples(0, TEXT_FORMS);
    table.on_text("jsonb", Cast(Explicit), &[Text], Jsonb, |it: &str| canonical(checked(it)?)).samples(0, TEXT_FORMS);
    table.on_text("jsonb", Cast(Explicit), &[Json], Jsonb, |it: &str| canonical(it));
    table.on_text("json", Cast(Explicit), &[Jsonb], Json, same);
    for (kind, type_of, length) in
        [(Json, "json_typeof", "json_array_length"), (Jsonb, "jsonb_typeof", "jsonb_array_length")]
    {
        table.on_text("text", Cast(Explicit), &[kind], Text, same);
        table.on_text(type_of, Function, &[kind], Text, |it: &str| Ok(Value::of(it)?.type_name().to_owned()));
        table.on_text(length, Function, &[kind], Integer, |it: &str| Ok(elements(it)?.len() as i32));
        register_parts(table, kind);
    }
    register_scalars(table);
    register_jsonb_operators(table);
}

fn register_parts(table: &mut Signatures, kind: Type) {
    for (step, path, result) in [("->", "#>", kind), ("->>", "#>>", Text)] {
        let give = move |part: Option<&str>| part_as(result, part);
        let by_key = move |it: &str, key: &str| give(member_of(it, key)?);
        let by_index = move |it: &str, index: i32| match Value::of(it)? {
            Value::Array(elements) => give(nth(&elements, index)),
            Value::Object(_) => Ok(None),
            // A scalar is stored as an array of one.
            _ => give(nth(&[it], index).filter(|_| kind == Jsonb)),
        };
        table.on_text(step, Operator, &[kind, Text], result, by_key).samples(1, KEYS);
        table.on_text(step, Operator, &[kind, Integer], result, by_index).samples(1, &["0", "1", "-1", "2", "-9"]);
        table
            .on_text(path, Operator, &[kind, TEXTS], result, move |it: &str, path: &str| give(follow(it, path)?))
            .samples(1, PATHS);
    }
}

/// The kernel of `json -> text` or `->>` in a view. As in PostgreSQL, any key that is no possible text fails it.
///
/// A stored kernel must go on failing for the rows for which it once did, or their failures could never be taken back.
pub(crate) fn stored_step(name: &str) -> Option<(&'static str, Kernel)> {
    let name = ["->", "->>"].into_iter().find(|it| *it == name)?;
    let step = move |it: &str, key: &str| part_as(if name == "->" { Json } else { Text }, Value::of(it)?.member(key));
    Some((name, crate::held::on_text(step.into_kernel().2)))
}

fn part_as(result: Type, part: Option<&str>) -> Result<Option<String>> {
    match part {
        Some(part) if result == Text => as_text(part),
        _ => Ok(part.map(|it| it.trim_ascii().to_owned())),
    }
}

fn register_scalars(table: &mut Signatures) {
    fn number(text: &str) -> Result<crate::numeric::Numeric> {
        match Value::of(text)? {
            Value::Number(digits) => digits.parse(),
            other => Err(wrong_type("cannot cast jsonb", &other, "to a number")),
        }
    }
    macro_rules! integers {
        ($($int:ty => $kind:ident),*) => {$(
            let cast = |it: &str| crate::integer::fits(number(it)?.to_integer::<$int>());
            table.on_text(Type::$kind.short_name(), Cast(Explicit), &[Jsonb], Type::$kind, cast).samples(0, SCALARS);
        )*};
    }
    integers!(i16 => SmallInt, i32 => Integer, i64 => BigInt);
    table.on_text("numeric", Cast(Explicit), &[Jsonb], Type::Numeric, number).samples(0, SCALARS);
    let float = |it: &str| crate::float::parse::<f64>(&number(it)?.to_string());
    table.on_text("float8", Cast(Explicit), &[Jsonb], Type::Double, float).samples(0, SCALARS);
    let boolean = |it: &str| match Value::of(it)? {
        Value::Boolean(value) => Ok(value),
        other => Err(wrong_type("cannot cast jsonb", &other, "to type boolean")),
    };
    table.on_text("bool", Cast(Explicit), &[Jsonb], Boolean, boolean).samples(0, SCALARS);
}

fn register_jsonb_operators(table: &mut Signatures) {
    const PARTS: &[&str] = &["{}", "[]", r#"{"a": 1.0}"#, "[1]", "1", r#"{"b": [2]}"#, r#"[{}]"#, r#""a""#, "[[1]]"];
    let holds = |whole: &str, part: &str| match (Value::of(whole)?, Value::of(part)?) {
        (Value::Array(_), scalar) if !scalar.is_container() => contains(whole, &array(vec![part])),
        _ => contains(whole, part),
    };
    table.on_text("@>", Operator, &[Jsonb; 2], Boolean, holds).samples(1, PARTS);
    table
        .on_text("<@", Operator, &[Jsonb; 2], Boolean, move |part: &str, whole: &str| holds(whole, part))
        .samples(0, PARTS);
    table.on_text("?", Operator, &[Jsonb, Text], Boolean, has_key).samples(1, KEYS);
    for (name, all) in [("?|", false), ("?&", true)] {
        let has = move |it: &str, keys: &str| {
            let found =
                Items::parse(keys)?.values.iter().flatten().map(|key| has_key(it, key)).collect::<Result<Vec<_>>>()?;
            Ok(if all { !found.contains(&false) } else { found.contains(&true) })
        };
        table.on_text(name, Operator, &[Jsonb, TEXTS], Boolean, has).samples(1, PATHS);
    }
    let join = |left: &str, right: &str| match (Value::of(left)?, Value::of(right)?) {
        (Value::Object(left), Value::Object(right)) => Ok(object([left, right].concat())),
        _ => Ok(array([left, right].into_iter().flat_map(|it| elements(it).unwrap_or_else(|_| vec![it])).collect())),
    };
    table.on_text("||", Operator, &[Jsonb; 2], Jsonb, join);
    let without = |it: &str, key: &str| match Value::of(it)? {
        Value::Object(members) => Ok(object(members.into_iter().filter(|(own, _)| own != key).collect())),
        Value::Array(elements) => Ok(array(elements.into_iter().filter(|it| *it != string(key)).collect())),
        other => Err(wrong_type("cannot delete from jsonb", &other, "")),
    };
    table.on_text("-", Operator, &[Jsonb, Text], Jsonb, without).samples(1, KEYS);
    table.refuse("-", Operator, &[Jsonb, Integer]);
}

fn wrong_type(before: &str, value: &Value, after: &str) -> SqlError {
    SqlState::INVALID_ARGUMENT.error(format!("{before} {} {after}", value.type_name()).trim_end())
}

fn elements(text: &str) -> Result<Vec<&str>> {
    match Value::of(text)? {
        Value::Array(elements) => Ok(elements),
        other => Err(wrong_type("expected a JSON array, and not", &other, "")),
    }
}

fn members(text: &str) -> Result<Vec<(String, &str)>> {
    match Value::of(text)? {
        Value::Object(members) => Ok(members),
        other => Err(wrong_type("expected a JSON object, and not", &other, "")),
    }
}

/// A string without its quotes, and `NULL` for `null`.
fn as_text(text: &str) -> Result<Option<String>> {
    let text = text.trim_ascii();
    Ok(match text.as_bytes().first() {
        Some(b'n') => None,
        Some(b'"') if let Value::String(text) = Value::of(text)? => Some(text),
        _ => Some(text.into()),
    })
}

/// A negative index counts from the end.
fn nth<'a>(elements: &[&'a str], index: i32) -> Option<&'a str> {
    let index = i64::from(index) + if index < 0 { elements.len() as i64 } else { 0 };
    elements.get(usize::try_from(index).ok()?).copied()
}

fn follow<'a>(mut text: &'a str, path: &str) -> Result<Option<&'a str>> {
    for step in Items::parse(path)?.values {
        let part = match (Value::of(text)?, step) {
            (Value::Array(elements), Some(step)) => {
                step.trim_ascii_start().parse().ok().and_then(|at| nth(&elements, at))
            }
            (value, step) => step.and_then(|key| value.member(&key)),
        };
        let Some(part) = part else { return Ok(None) };
        text = part;
    }
    Ok(Some(text))
}

fn has_key(text: &str, key: &str) -> Result<bool> {
    Ok(match Value::of(text)? {
        Value::Array(elements) => elements.contains(&string(key).as_str()),
        Value::String(own) => own == key,
        other => other.member(key).is_some(),
    })
}

fn contains(whole: &str, part: &str) -> Result<bool> {
    let mut is_contained = true;
    match (Value::of(whole)?, Value::of(part)?) {
        (whole @ Value::Object(_), Value::Object(members)) => {
            for (key, part) in members {
                is_contained &= whole.member(&key).map_or(Ok(false), |own| contains(own, part))?;
            }
        }
        (Value::Array(own), Value::Array(parts)) => {
            for part in parts {
                is_contained &=
                    own.iter().map(|it| contains(it, part)).find(|it| *it != Ok(false)).unwrap_or(Ok(false))?;
            }
        }
        (Value::Number(_), Value::Number(_)) => return Ok(key(whole)? == key(part)?),
        _ => return Ok(whole == part),
    }
    Ok(is_contained)
}
