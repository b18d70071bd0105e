//! `LIKE` and `ILIKE`, and the translation of `SIMILAR TO` into a regular expression.

use super::strings::{check_steps, has_case, refuse_foreign};
use crate::error::{Result, SqlError, SqlState, unsupported};

/// After a mismatch only the latest `%` takes more of the text, so the time is at most the product of the lengths.
pub(super) fn like(text: &str, pattern: &str) -> Result<bool> {
    if !(pattern.len() - pattern.trim_end_matches('\\').len()).is_multiple_of(2) {
        return Err(unsupported("a LIKE pattern that ends with its escape character"));
    }
    check_steps(text.len() * pattern.len())?;
    let (mut text, mut pattern, mut retry) = (text.as_bytes(), pattern.as_bytes(), None);
    loop {
        (text, pattern) = match (text, pattern) {
            ([], []) | (_, [b'%']) => return Ok(true),
            (_, [b'%', rest @ ..]) => *retry.insert((text, rest)),
            ([], _) => return Ok(false),
            (_, [b'_', rest @ ..]) => (skip_character(text), rest),
            ([found, more @ ..], [b'\\', wanted, rest @ ..]) if found == wanted => (more, rest),
            ([found, more @ ..], [wanted, rest @ ..]) if found == wanted && *wanted != b'\\' => (more, rest),
            _ => match retry {
                Some((start, rest)) => *retry.insert((skip_character(start), rest)),
                None => return Ok(false),
            },
        };
    }
}

fn skip_character(text: &[u8]) -> &[u8] {
    // In UTF-8, the first byte's leading ones count the bytes.
    &text[text[0].leading_ones().max(1) as usize..]
}

pub(super) fn like_ignoring_case(text: &str, pattern: &str) -> Result<bool> {
    refuse_foreign(pattern, "ILIKE", has_case)?;
    refuse_foreign(text, "ILIKE", |letter| letter.to_lowercase().any(|lower| lower.is_ascii()))?;
    like(&text.to_ascii_lowercase(), &pattern.to_ascii_lowercase())
}

/// Rewrites `pattern` so that its escape character is the backslash.
pub(super) fn with_backslash(pattern: &str, escape: &str) -> Result<String> {
    let (escape, mut escaped, mut output) = (escape_character(escape)?, false, String::new());
    for character in pattern.chars() {
        let escapes = !escaped && Some(character) == escape;
        match character {
            _ if escapes => output.push('\\'),
            '\\' if !escaped => output.push_str(r"\\"),
            _ => output.push(character),
        }
        escaped = escapes;
    }
    Ok(output)
}

/// The regular expression for a pattern of `SIMILAR TO`.
pub(super) fn similar_to_regex(pattern: &str, escape: &str) -> Result<String> {
    let (escape, mut characters, mut output) = (escape_character(escape)?, pattern.chars(), String::from("^(?:"));
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => match characters.next() {
                None | Some('"') => return Err(unsupported("in SIMILAR TO, an escape at the end or before a quote")),
                Some(escaped) => output.extend(['\\', escaped]),
            },
            '[' => {
                let rest = characters.as_str();
                let class = &rest[..class_length(rest, escape).ok_or_else(unclear_class)?];
                output.extend(["[", class]);
                characters = rest[class.len()..].chars();
            }
            '%' => output.push_str(".*"),
            '_' => output.push('.'),
            '(' => output.push_str("(?:"),
            '\\' | '.' | '^' | '$' => output.extend(['\\', character]),
            _ => output.push(character),
        }
    }
    Ok(output + ")$")
}

/// Versions of PostgreSQL differ on where a class ends if it holds brackets or escapes.
fn class_length(rest: &str, escape: Option<char>) -> Option<usize> {
    let (members, _) = rest.split_once(']')?;
    let is_unclear = |member| matches!(member, '[' | '\\') || Some(member) == escape;
    let is_plain = !members.trim_start_matches('^').is_empty() && !members.contains(is_unclear) && escape != Some(']');
    is_plain.then_some(members.len() + 1)
}

fn unclear_class() -> SqlError {
    unsupported("in SIMILAR TO, a class that is not closed, or that holds brackets or escapes,")
}

fn escape_character(escape: &str) -> Result<Option<char>> {
    if escape.chars().nth(1).is_some() {
        return Err(SqlState::INVALID_ESCAPE.error("the escape string must be empty or one character"));
    }
    Ok(escape.chars().next())
}
