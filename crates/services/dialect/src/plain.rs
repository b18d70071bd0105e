//! The casts of `boolean` and `bytea`.

use std::fmt::Write;

use crate::error::{Result, invalid_text, unsupported};
use crate::signatures::Coercion::Explicit;
use crate::signatures::Signatures;
use crate::types::Type;

pub(crate) fn register(table: &mut Signatures) {
    table.cast(Explicit, |value: bool| Ok(i32::from(value)));
    table.cast(Explicit, |value: i32| Ok(value != 0));
    table.cast(Explicit, |value: bool| Ok(value.to_string()));
    table.cast(Explicit, parse_boolean).samples(0, &["t", " TRUE ", "ye", "o", "on", "of", "0", "1", "no", "10"]);
    table.cast(Explicit, |bytes: &[u8]| Ok(bytes_to_text(bytes)));
    table.cast(Explicit, parse_bytes).samples(0, &["\\x00fF", "\\x0", "\\x", "\\xg0", "\\x+1", "a\\\\b", "ü"]);
}

fn parse_boolean(text: &str) -> Result<bool> {
    let word = text.trim_ascii().to_ascii_lowercase();
    let begins = |words: [&str; 4]| words.iter().any(|whole| whole.starts_with(&word));
    match (begins(["true", "yes", "on", "1"]), begins(["false", "no", "off", "0"])) {
        (yes, no) if yes != no => Ok(yes),
        _ => Err(invalid_text(Type::Boolean, text)),
    }
}

fn bytes_to_text(bytes: &[u8]) -> String {
    bytes.iter().fold(String::from("\\x"), |mut text, byte| {
        write!(text, "{byte:02x}").expect("a string takes every write");
        text
    })
}

pub(crate) fn parse_bytes(text: &str) -> Result<Vec<u8>> {
    let Some(digits) = text.strip_prefix("\\x") else {
        return if text.contains('\\') { Err(unsupported("bytea's escape format")) } else { Ok(text.into()) };
    };
    let digit = |digit: &u8| char::from(*digit).to_digit(16);
    let byte = |pair: &[u8]| Some((digit(pair.first()?)? * 16 + digit(pair.get(1)?)?) as u8);
    let bytes: Option<Vec<u8>> = digits.as_bytes().chunks(2).map(byte).collect();
    bytes.ok_or_else(|| invalid_text(Type::Bytes, text))
}
