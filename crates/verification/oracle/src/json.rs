//! Strict JSON, and the three things that the specification leaves open.

use std::borrow::Cow;

use serde::de::DeserializeOwned;

const SAFE_DEPTH: usize = 64;

/// Reads one JSON object, and says whether a job may also call it malformed.
pub(crate) fn parse<T: DeserializeOwned>(value: &[u8]) -> Option<(T, bool)> {
    let (plain, is_left_open) = without_oddities(value);
    // Left alone, serde would take an array for a struct, and skip bad UTF-8 in fields that it ignores.
    let text = str::from_utf8(&plain).ok().filter(|text| text.trim_start().starts_with('{'))?;
    Some((serde_json::from_str(text).ok()?, is_left_open))
}

/// Rewrites `-0` and lone surrogates, which serde would refuse, and tells whether there were any, or deep nesting.
fn without_oddities(value: &[u8]) -> (Cow<'_, [u8]>, bool) {
    let mut plain = Cow::Borrowed(value);
    // Each oddity needs one of these bytes, or the room to open and close many brackets.
    if value.len() <= 2 * SAFE_DEPTH && !value.iter().fold(false, |any, byte| any | matches!(byte, b'-' | b'\\')) {
        return (plain, false);
    }
    let (mut in_string, mut depth, mut is_deep) = (false, 0usize, false);
    let mut at = 0;
    while let Some(&byte) = value.get(at) {
        match (in_string, byte) {
            (_, b'"') => in_string = !in_string,
            (true, b'\\') => match (escaped_unit(value, at), escaped_unit(value, at + 6)) {
                (Some(0xd800..0xdc00), Some(0xdc00..0xe000)) => at += 11,
                (Some(0xd800..0xe000), _) => plain.to_mut()[at + 2..at + 6].copy_from_slice(b"fffd"),
                _ => at += 1,
            },
            (false, b'{' | b'[') => {
                depth += 1;
                is_deep |= depth > SAFE_DEPTH;
            }
            (false, b'}' | b']') => depth = depth.saturating_sub(1),
            (false, b'-') if is_minus_zero(value, at) => plain.to_mut()[at] = b' ',
            _ => {}
        }
        at += 1;
    }
    let is_left_open = is_deep || matches!(plain, Cow::Owned(_));
    (plain, is_left_open)
}

/// The code unit of the `\uXXXX` at `at`, if there is one.
fn escaped_unit(value: &[u8], at: usize) -> Option<u16> {
    let digits = value.get(at..at + 6)?.strip_prefix(b"\\u")?;
    u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
}

fn is_minus_zero(value: &[u8], at: usize) -> bool {
    let is_exponent = matches!(value[..at].last(), Some(b'e' | b'E'));
    let goes_on = matches!(value.get(at + 2), Some(b'0'..=b'9' | b'.' | b'e' | b'E'));
    value.get(at + 1) == Some(&b'0') && !is_exponent && !goes_on
}
