//! Turns rows into the `CopyData` messages of `COPY … TO STDOUT`: one for each row, as PostgreSQL sends them.

use serde::{Deserialize, Serialize};

use super::rows::{RowEncoder, reserve_length, set_length};
use super::{Column, Format};
use crate::error::{Result, SqlState};

/// The signature, and then no flags and no extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

/// The form in which `COPY` writes rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Copy {
    Binary,
    Delimited(Delimited),
}

/// Text or CSV.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Delimited {
    pub delimiter: u8,
    pub null: String,
    pub header: bool,
    /// Only CSV has them.
    pub quote_and_escape: Option<(u8, u8)>,
    /// The columns that are quoted even where they need not be. An empty list means all.
    pub always_quoted: Option<Vec<String>>,
}

impl Copy {
    pub fn format(&self) -> Format {
        if *self == Self::Binary { Format::Binary } else { Format::Text }
    }
}

pub(crate) struct CopyWriter<'a> {
    form: &'a Copy,
    always_quoted: Vec<bool>,
    /// Drivers expect the binary header in one message with what follows it.
    prefix: &'static [u8],
    value: Vec<u8>,
}

impl<'a> CopyWriter<'a> {
    /// Appends the line of names, if one is wanted.
    pub fn start(form: &'a Copy, columns: &[Column], output: &mut Vec<u8>) -> Result<Self> {
        let Copy::Delimited(delimited) = form else {
            return Ok(Self { form, always_quoted: Vec::new(), prefix: BINARY_HEADER, value: Vec::new() });
        };
        let named = delimited.always_quoted.as_ref();
        if let Some(name) = named.into_iter().flatten().find(|name| columns.iter().all(|it| it.name != **name)) {
            return Err(SqlState::UNKNOWN_COLUMN.error(format!("column \"{name}\" does not exist")));
        }
        if delimited.header {
            line(output, delimited, columns.len(), |output, at| {
                delimited.put(output, columns[at].name.as_bytes(), false, columns.len());
            });
        }
        let is_quoted = |it: &Column| named.is_some_and(|names| names.is_empty() || names.contains(&it.name));
        Ok(Self { form, always_quoted: columns.iter().map(is_quoted).collect(), prefix: &[], value: Vec::new() })
    }

    pub fn put(&mut self, rows: &RowEncoder, output: &mut Vec<u8>, row: usize) {
        let Copy::Delimited(delimited) = self.form else {
            return message(output, std::mem::take(&mut self.prefix), |output| rows.put_values(output, row));
        };
        let width = self.always_quoted.len();
        line(output, delimited, width, |output, at| {
            self.value.clear();
            match rows.put_value(&mut self.value, row, at) {
                true => delimited.put(output, &self.value, self.always_quoted[at], width),
                false => output.extend_from_slice(delimited.null.as_bytes()),
            }
        });
    }

    pub fn finish(self, output: &mut Vec<u8>) {
        if *self.form == Copy::Binary {
            message(output, self.prefix, |output| output.extend_from_slice(&(-1i16).to_be_bytes()));
        }
    }
}

impl Delimited {
    /// Appends one of a row's `width` values.
    fn put(&self, output: &mut Vec<u8>, value: &[u8], is_quoted: bool, width: usize) {
        let Some((quote, escape)) = self.quote_and_escape else { return self.put_escaped(output, value) };
        let is_special = |byte: &u8| [self.delimiter, quote, b'\n', b'\r'].contains(byte);
        // Alone on its line, `\.` would end the data.
        let is_ambiguous = value == self.null.as_bytes() || width == 1 && value == b"\\.";
        if !is_quoted && !is_ambiguous && !value.iter().any(is_special) {
            return output.extend_from_slice(value);
        }
        output.push(quote);
        for &byte in value {
            output.extend((byte == quote || byte == escape).then_some(escape));
            output.push(byte);
        }
        output.push(quote);
    }

    fn put_escaped(&self, output: &mut Vec<u8>, value: &[u8]) {
        let is_special = |byte: u8| matches!(byte, 8..=13 | b'\\') || byte == self.delimiter;
        if !value.iter().copied().any(is_special) {
            return output.extend_from_slice(value);
        }
        for &byte in value {
            output.extend(is_special(byte).then_some(b'\\'));
            output.push(if matches!(byte, 8..=13) { b"btnvfr"[usize::from(byte) - 8] } else { byte });
        }
    }
}

fn line(output: &mut Vec<u8>, form: &Delimited, width: usize, mut put: impl FnMut(&mut Vec<u8>, usize)) {
    message(output, &[], |output| {
        for at in 0..width {
            output.extend((at > 0).then_some(form.delimiter));
            put(output, at);
        }
        output.push(b'\n');
    });
}

fn message(output: &mut Vec<u8>, prefix: &[u8], body: impl FnOnce(&mut Vec<u8>)) {
    output.push(b'd');
    let start = reserve_length(output);
    output.extend_from_slice(prefix);
    body(output);
    set_length(output, start, start);
}
