//! Cutting, padding, searching and joining text. Positions count characters, from 1.

use super::quote::{quote_identifier, quote_literal};
use crate::error::{Result, SqlState, unsupported};
use crate::kernel::check_text_length;

/// The most work for one row of a function whose time is the product of its arguments' lengths. It is about a second.
const MAX_STEPS: usize = 1 << 28;

/// Refuses work that may take over [`MAX_STEPS`], before it is begun.
pub(super) fn check_steps(steps: usize) -> Result<()> {
    if steps > MAX_STEPS {
        return Err(SqlState::LIMIT_EXCEEDED.error("the text is too long for this pattern; shorten one of them"));
    }
    Ok(())
}

pub(super) fn length(text: &str) -> i32 {
    text.chars().count() as i32
}

/// The text split after so many characters, or at its nearer end.
fn split(text: &str, characters: i64) -> (&str, &str) {
    let skipped = usize::try_from(characters).unwrap_or(0);
    text.split_at(text.char_indices().nth(skipped).map_or(text.len(), |(index, _)| index))
}

pub(super) fn rest_from(text: &str, start: i32) -> &str {
    split(text, i64::from(start) - 1).1
}

pub(super) fn substring(text: &str, start: i32, count: i32) -> Result<&str> {
    Ok(rest_from(split(text, end_of(start, count)?).0, start))
}

/// How many come before the end of the `count` from `start` on.
pub(super) fn end_of(start: i32, count: i32) -> Result<i64> {
    if count < 0 {
        return Err(SqlState::SUBSTRING.error("negative substring length not allowed"));
    }
    Ok(i64::from(start) - 1 + i64::from(count))
}

pub(super) fn left(text: &str, count: i32) -> &str {
    split(text, i64::from(count) + if count < 0 { length(text).into() } else { 0 }).0
}

pub(super) fn right(text: &str, count: i32) -> Result<&str> {
    // PostgreSQL overflows here, and gives the whole text.
    let negated = count.checked_neg().ok_or_else(|| unsupported("right() of the smallest integer"))?;
    Ok(split(text, i64::from(negated) + if count < 0 { 0 } else { length(text).into() }).1)
}

pub(super) fn position(text: &str, sought: &str) -> i32 {
    text.find(sought).map_or(0, |index| length(&text[..index]) + 1)
}

pub(super) fn overlay(text: &str, placed: &str, start: i32, count: i32) -> Result<String> {
    let end = start.checked_add(count).ok_or_else(|| SqlState::OUT_OF_RANGE.error("integer out of range"))?;
    join([substring(text, 1, start.saturating_sub(1))?, placed, rest_from(text, end)], "")
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Left,
    Right,
    Both,
}

pub(super) fn trim(text: &str, characters: &str, side: Side) -> Result<String> {
    check_steps(text.len() * characters.len())?;
    let unwanted = |character| characters.contains(character);
    let text = if side == Side::Right { text } else { text.trim_start_matches(unwanted) };
    Ok(if side == Side::Left { text } else { text.trim_end_matches(unwanted) }.to_owned())
}

pub(super) fn pad(text: &str, width: i32, fill: &str, side: Side) -> Result<String> {
    let text = split(text, width.into()).0;
    if fill.is_empty() {
        return Ok(text.to_owned());
    }
    let missing = width.max(0) - length(text);
    let (whole, part) = (repeat(fill, missing / length(fill))?, left(fill, missing % length(fill)));
    join(if side == Side::Left { [&whole, part, text] } else { [text, &whole, part] }, "")
}

pub(super) fn repeat(text: &str, times: i32) -> Result<String> {
    let times = usize::try_from(times).unwrap_or(0);
    check_text_length(text.len().saturating_mul(times))?;
    Ok(text.repeat(times))
}

pub(super) fn replace(text: &str, old: &str, new: &str) -> Result<String> {
    if old.is_empty() { Ok(text.to_owned()) } else { join(text.split(old), new) }
}

pub(super) fn translate(text: &str, old: &str, new: &str) -> Result<String> {
    check_steps(text.len() * (old.len() + new.len()))?;
    let translated = |character| match old.chars().position(|listed| listed == character) {
        Some(index) => new.chars().nth(index),
        None => Some(character),
    };
    Ok(text.chars().filter_map(translated).collect())
}

pub(super) fn split_part<'a>(text: &'a str, separator: &str, field: i32) -> Result<&'a str> {
    let index = match field {
        0 => return Err(SqlState::INVALID_ARGUMENT.error("field position must not be zero")),
        _ if separator.is_empty() => return Ok(if matches!(field, 1 | -1) { text } else { "" }),
        1.. => Some(field as usize - 1),
        // Separators that overlap are found from the left even so.
        _ => text.split(separator).count().checked_sub(field.unsigned_abs() as usize),
    };
    Ok(index.and_then(|index| text.split(separator).nth(index)).unwrap_or(""))
}

/// Measures the result before it makes it.
pub(crate) fn join<'a>(parts: impl IntoIterator<Item = &'a str, IntoIter: Clone>, separator: &str) -> Result<String> {
    let parts = parts.into_iter();
    let bytes = parts.clone().map(|part| part.len() + separator.len()).sum::<usize>().saturating_sub(separator.len());
    check_text_length(bytes)?;
    let mut joined = String::with_capacity(bytes);
    for (index, part) in parts.enumerate() {
        joined.extend([if index > 0 { separator } else { "" }, part]);
    }
    Ok(joined)
}

pub(super) fn append(text: &mut String, more: &str) -> Result<()> {
    check_text_length(text.len() + more.len())?;
    text.push_str(more);
    Ok(())
}

/// Takes `%s`, `%L` and `%%`, and widths as in `%-10s`.
pub(super) fn format(template: &str, values: &[Option<&str>]) -> Result<String> {
    let (mut rest, mut values, mut output) = (template, values.iter(), String::new());
    while let Some((literal, after)) = rest.split_once('%') {
        append(&mut output, literal)?;
        if let Some(after) = after.strip_prefix('%') {
            append(&mut output, "%")?;
            rest = after;
            continue;
        }
        let (side, after) = after.strip_prefix('-').map_or((Side::Left, after), |after| (Side::Right, after));
        let (width, after) = after.split_at(after.bytes().take(8).take_while(u8::is_ascii_digit).count());
        let value = values.next().ok_or_else(|| SqlState::INVALID_ARGUMENT.error("too few arguments for format()"));
        let text = match after.bytes().next() {
            Some(b's') => value?.unwrap_or("").to_owned(),
            Some(b'L') => value?.map_or_else(|| "NULL".to_owned(), quote_literal),
            Some(b'I') => {
                quote_identifier(value?.ok_or_else(|| SqlState::NULL_NOT_ALLOWED.error("a name cannot be null"))?)
            }
            _ => return Err(unsupported("in format(), anything but %s, %I, %L, %% and a width")),
        };
        append(&mut output, &pad(&text, width.parse().unwrap_or(0).max(length(&text)), " ", side)?)?;
        rest = &after[1..];
    }
    append(&mut output, rest).map(|()| output)
}

pub(super) fn character(code: i32) -> Result<String> {
    let character = u32::try_from(code).ok().filter(|code| *code != 0).and_then(char::from_u32);
    character
        .map(String::from)
        .ok_or_else(|| SqlState::INVALID_ARGUMENT.error(format!("{code} is no character's code")))
}

pub(super) fn upper(text: &str) -> Result<String> {
    refuse_foreign(text, "upper()", |letter| !letter.to_uppercase().eq([letter]))?;
    Ok(text.to_ascii_uppercase())
}

pub(super) fn lower(text: &str) -> Result<String> {
    refuse_foreign(text, "lower()", |letter| !letter.to_lowercase().eq([letter]))?;
    Ok(text.to_ascii_lowercase())
}

pub(super) fn capitalise(text: &str) -> Result<String> {
    refuse_foreign(text, "initcap()", |_| true)?;
    let before = [' '].into_iter().chain(text.chars());
    let cased = |(before, letter): (char, char)| match before.is_ascii_alphanumeric() {
        true => letter.to_ascii_lowercase(),
        false => letter.to_ascii_uppercase(),
    };
    Ok(before.zip(text.chars()).map(cased).collect())
}

pub(super) fn has_case(letter: char) -> bool {
    !letter.to_lowercase().eq(letter.to_uppercase())
}

/// Outside ASCII, what is a letter and what its other case is depends on the locale that a PostgreSQL database was
/// made with. So there is no one answer if `operation` meets a character there that `matters`.
pub(super) fn refuse_foreign(text: &str, operation: &str, matters: impl Fn(char) -> bool) -> Result<()> {
    match text.chars().find(|character| !character.is_ascii() && matters(*character)) {
        Some(character) => Err(SqlState::NOT_SUPPORTED.error(format!(
            "{operation} is not supported for '{character}', where the answer depends on a locale; translate() it first"
        ))),
        None => Ok(()),
    }
}
