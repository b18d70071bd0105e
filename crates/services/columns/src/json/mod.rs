//! Reads a record's value as a JSON object: from its text, or from its tokens with the same outcome.
//!
//! `serde_json` is the judge. Two quicker readers come before it, which may accept a record and never refuse one.

mod flat;
mod layout;
mod lending;
mod objects;
mod tokens;

use serde::de::DeserializeOwned;

pub use self::objects::{Layouts, Objects};

/// Reads `value` as exactly one JSON object (RFC 8259), or gives `None`.
#[inline]
pub fn object<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    lending::object(value).or_else(|| from_text(value))
}

/// Like [`object`], for a value that is not [lent](Objects::lend).
#[inline]
pub fn from_text<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    flat::object(value).or_else(|| any_object(value))
}

#[inline(never)]
fn any_object<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    // Left alone, serde would take an array for a struct, and overlook bad UTF-8 in fields that it ignores.
    let text = str::from_utf8(value).ok().filter(|text| text.trim_ascii_start().starts_with('{'))?;
    serde_json::from_str(text).ok()
}

/// A quick reader leaves this record for a full parser to judge.
#[derive(Debug)]
struct Declined;

impl std::fmt::Display for Declined {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("this needs a full parser")
    }
}

impl std::error::Error for Declined {}

impl serde::de::Error for Declined {
    fn custom<T: std::fmt::Display>(_: T) -> Declined {
        Declined
    }
}
