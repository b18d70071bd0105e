//! The text form of an array of one dimension, such as `{a,"b c",NULL}` or `[0:1]={7,8}`.

use std::borrow::Cow;
use std::fmt;

use crate::error::{Result, SqlState, unsupported};

/// An array, with each element as text.
#[derive(Clone, Debug, PartialEq)]
pub struct Items {
    /// The subscript of the first.
    pub first: i32,
    /// The elements.
    pub values: Vec<Option<String>>,
}

impl<T: Into<String>> FromIterator<Option<T>> for Items {
    fn from_iter<I: IntoIterator<Item = Option<T>>>(values: I) -> Self {
        Self { first: 1, values: values.into_iter().map(|value| value.map(Into::into)).collect() }
    }
}

impl Items {
    /// Reads the text form.
    pub fn parse(text: &str) -> Result<Self> {
        let malformed = || SqlState::INVALID_TEXT.error(format!("malformed array literal: \"{text:.100}\""));
        let (bounds, body) = match text.trim_ascii().strip_prefix('[') {
            Some(rest) => rest.split_once("]=").map(|(bounds, body)| (Some(bounds), body)).ok_or_else(malformed)?,
            None => (None, text),
        };
        let inside = body.trim_ascii().strip_prefix('{').and_then(|it| it.strip_suffix('}')).ok_or_else(malformed)?;
        let (mut rest, mut values) = (inside.trim_ascii_start(), Vec::new());
        if rest.starts_with('{') {
            return Err(unsupported("an array of several dimensions"));
        }
        while !rest.is_empty() {
            let (element, after) = first_element(rest).ok_or_else(malformed)?;
            values.push(element);
            rest = match after.trim_ascii_start() {
                "" => "",
                after if after.starts_with('\\') => return Err(unsupported("a backslash outside quotes in an array")),
                after => after
                    .strip_prefix(',')
                    .map(str::trim_ascii_start)
                    .filter(|it| !it.is_empty())
                    .ok_or_else(malformed)?,
            };
        }
        let Some(bounds) = bounds else { return Ok(Self { first: 1, values }) };
        let (first, last) = bounds.split_once(':').unwrap_or(("1", bounds));
        match (first.parse::<i32>(), last.parse::<i32>()) {
            (Ok(first), Ok(last))
                if first <= last && last < i32::MAX && last.abs_diff(first) as usize + 1 == values.len() =>
            {
                Ok(Self { first, values })
            }
            _ => Err(malformed()),
        }
    }

    /// Reads an `int2vector` or an `oidvector`, such as `1 2`.
    pub fn of_vector(text: &str) -> Self {
        Self { first: 0, ..text.split_ascii_whitespace().map(Some).collect() }
    }

    /// The subscript of the last.
    pub(crate) fn last(&self) -> i32 {
        self.first.saturating_add(self.values.len() as i32 - 1)
    }

    pub(crate) fn get(&self, subscript: i32) -> Option<String> {
        self.values.get(usize::try_from(i64::from(subscript) - i64::from(self.first)).ok()?)?.clone()
    }
}

/// An element, as it stands in its array.
pub(crate) fn quoted(value: Option<&str>) -> Cow<'_, str> {
    let Some(text) = value else { return "NULL".into() };
    let is_special = |it: char| matches!(it, '"' | '\\' | '{' | '}' | ',' | ' ' | '\t'..='\r');
    if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special) {
        return format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")).into();
    }
    text.into()
}

impl fmt::Display for Items {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        if self.first != 1 && !self.values.is_empty() {
            write!(output, "[{}:{}]=", self.first, self.last())?;
        }
        write!(output, "{{{}}}", self.values.iter().map(|it| quoted(it.as_deref())).collect::<Vec<_>>().join(","))
    }
}

/// The element at the start of `text`, and what follows it.
fn first_element(text: &str) -> Option<(Option<String>, &str)> {
    let Some(quoted) = text.strip_prefix('"') else {
        let (word, after) = text.split_at(text.find([',', '"', '\\', '{', '}']).unwrap_or(text.len()));
        let word = Some(word.trim_ascii_end()).filter(|word| !word.is_empty() || after.starts_with('\\'))?;
        return Some(((!word.eq_ignore_ascii_case("null")).then(|| word.into()), after));
    };
    let (mut characters, mut element) = (quoted.chars(), String::new());
    loop {
        match characters.next()? {
            '"' => return Some((Some(element), characters.as_str())),
            '\\' => element.push(characters.next()?),
            other => element.push(other),
        }
    }
}
