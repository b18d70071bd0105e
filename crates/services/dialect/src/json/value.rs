//! A JSON value, taken apart one level at a time. `serde_json` checks the syntax, and the parts keep their text.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, StringArray};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::error::{Result, SqlError, SqlState};
use crate::kernel::MAX_TEXT_BYTES;
use crate::numeric::storage;
use crate::order::push_ordered;
use crate::typed::{from_text, to_text};
use crate::types::Type;

/// Each level reads its text again.
const MAX_DEPTH: usize = 200;

pub(super) enum Value<'a> {
    Null,
    Boolean(bool),
    Number(&'a str),
    String(String),
    Array(Vec<&'a str>),
    /// In the order written, with any repeats.
    Object(Vec<(String, &'a str)>),
}

fn invalid(error: serde_json::Error) -> SqlError {
    SqlState::INVALID_TEXT.error(format!("invalid input syntax for type json: {error}"))
}

/// `text` without the space around it, if it is JSON.
pub(super) fn checked(text: &str) -> Result<&str> {
    serde_json::from_str::<&RawValue>(text).map(RawValue::get).map_err(invalid)
}

pub(super) fn string(text: &str) -> String {
    serde_json::to_string(text).expect("every text has a JSON form")
}

fn unquoted(string: &str) -> Result<String> {
    let text: String = serde_json::from_str(string).map_err(invalid)?;
    if text.contains('\0') {
        Err(SqlState::new("22P05").error("\\u0000 cannot be converted to text"))
    } else {
        Ok(text)
    }
}

impl<'a> Value<'a> {
    /// `text` has been [`checked`].
    pub fn of(text: &'a str) -> Result<Self> {
        let text = text.trim_ascii();
        Ok(match text.as_bytes().first() {
            Some(b'n') => Self::Null,
            Some(b't' | b'f') => Self::Boolean(text == "true"),
            Some(b'"') => Self::String(unquoted(text)?),
            Some(b'[') => {
                let elements: Vec<&RawValue> = serde_json::from_str(text).map_err(invalid)?;
                Self::Array(elements.into_iter().map(RawValue::get).collect())
            }
            Some(b'{') => {
                let members = written_members(text)?.into_iter().map(|(key, value)| Ok((unquoted(key)?, value)));
                Self::Object(members.collect::<Result<_>>()?)
            }
            _ => Self::Number(text),
        })
    }

    pub fn type_name(&self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Boolean(_) => "boolean",
            Self::Number(_) => "number",
            Self::String(_) => "string",
            Self::Array(_) => "array",
            Self::Object(_) => "object",
        }
    }

    pub fn member(&self, key: &str) -> Option<&'a str> {
        let Self::Object(members) = self else { return None };
        members.iter().rfind(|(own, _)| own == key).map(|(_, value)| *value)
    }

    pub fn is_container(&self) -> bool {
        matches!(self, Self::Array(_) | Self::Object(_))
    }
}

/// The value under `key`, if `text` is an object. Its other keys need not be possible as texts, as `"\u0000"` is not.
pub(super) fn member_of<'a>(text: &'a str, key: &str) -> Result<Option<&'a str>> {
    if !text.trim_ascii_start().starts_with('{') {
        return Value::of(text).map(|_| None);
    }
    let found = written_members(text)?.into_iter().rfind(|(own, _)| unquoted(own).is_ok_and(|own| own == key));
    Ok(found.map(|(_, value)| value))
}

fn written_members(object: &str) -> Result<Vec<(&str, &str)>> {
    serde_json::Deserializer::from_str(object).deserialize_map(Members).map_err(invalid)
}

struct Members;

impl<'de> Visitor<'de> for Members {
    type Value = Vec<(&'de str, &'de str)>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry::<&RawValue, &RawValue>().transpose())
            .map(|member| member.map(|(key, value)| (key.get(), value.get())))
            .collect()
    }
}

/// As `jsonb` is written: with the last of each key, short keys first, and one way to write each number and string.
pub(crate) fn canonical(text: &str) -> Result<String> {
    canonical_within(text, &mut { MAX_TEXT_BYTES })
}

/// The same, unless writing its numbers out adds more bytes than there is `room` for. Those are taken from it.
pub(crate) fn canonical_within(text: &str, room: &mut usize) -> Result<String> {
    canonical_at(text, 0, room)
}

fn canonical_at(text: &str, depth: usize, room: &mut usize) -> Result<String> {
    if depth > MAX_DEPTH {
        return Err(SqlState::LIMIT_EXCEEDED.error(format!("a jsonb value may be {MAX_DEPTH} levels deep")));
    }
    let mut inner = |text| canonical_at(text, depth + 1, room);
    Ok(match Value::of(text)? {
        Value::Null | Value::Boolean(_) => text.trim_ascii().into(),
        Value::Number(digits) if !digits.contains(['e', 'E']) && !digits.starts_with("-0") => digits.into(),
        Value::Number(digits) => {
            let written = to_text(&number(digits)?)?.as_string::<i32>().value(0).to_owned();
            let too_long =
                || SqlState::LIMIT_EXCEEDED.error("the numbers of a jsonb value are too long once written out");
            *room = room.checked_sub(written.len().saturating_sub(digits.len())).ok_or_else(too_long)?;
            written
        }
        Value::String(text) => string(&text),
        Value::Array(elements) => array(elements.into_iter().map(inner).collect::<Result<Vec<_>>>()?),
        Value::Object(members) => {
            object(members.into_iter().map(|(key, value)| Ok((key, inner(value)?))).collect::<Result<_>>()?)
        }
    })
}

fn number(digits: &str) -> Result<ArrayRef> {
    from_text(&(Arc::new(StringArray::from(vec![digits])) as _), Type::Numeric)
}

pub(super) fn array<T: std::borrow::Borrow<str>>(elements: Vec<T>) -> String {
    format!("[{}]", elements.join(", "))
}

/// The `jsonb` object of values that are canonical.
pub(super) fn object<T: fmt::Display>(mut members: Vec<(String, T)>) -> String {
    members.reverse();
    members.sort_by(|(one, _), (other, _)| (one.len(), one).cmp(&(other.len(), other)));
    members.dedup_by(|(later, _), (first, _)| later == first);
    let members: Vec<_> = members.iter().map(|(key, value)| format!("{}: {value}", string(key))).collect();
    format!("{{{}}}", members.join(", "))
}

/// Bytes that compare as `jsonb` values do. In PostgreSQL an empty array comes before all else, if it is the whole value.
pub(crate) fn key(text: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if text != "[]" {
        push_key(&mut bytes, text)?;
    }
    Ok(bytes)
}

fn push_key(bytes: &mut Vec<u8>, text: &str) -> Result<()> {
    match Value::of(text)? {
        Value::Null => bytes.push(0),
        Value::String(text) => {
            bytes.push(1);
            push_ordered(bytes, text.as_bytes());
        }
        Value::Number(digits) => {
            bytes.push(2);
            push_ordered(bytes, storage::keys(&number(digits)?)?.as_binary::<i32>().value(0));
        }
        Value::Boolean(value) => bytes.extend([3, value.into()]),
        Value::Array(elements) => {
            bytes.extend([4].into_iter().chain(elements.len().to_be_bytes()));
            elements.into_iter().try_for_each(|element| push_key(bytes, element))?;
        }
        Value::Object(members) => {
            bytes.extend([5].into_iter().chain(members.len().to_be_bytes()));
            for (key, value) in members {
                push_ordered(bytes, key.as_bytes());
                push_key(bytes, value)?;
            }
        }
    }
    Ok(())
}
