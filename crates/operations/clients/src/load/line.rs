//! The line format of workloads, from `docs/billing.md`.

use std::borrow::Cow;

use anyhow::{Context, Result};
use weir_oracle::Topic;

/// One record, and when to send it.
#[derive(Debug, PartialEq)]
pub struct Line<'a> {
    /// Nothing for set-up.
    pub send_ms: Option<u64>,
    /// Where it goes.
    pub topic: Topic,
    /// Its key, unless that is null.
    pub key: Option<Cow<'a, [u8]>>,
    /// Its Kafka timestamp.
    pub timestamp_ms: i64,
    /// Its value, unless that is null.
    pub value: Option<Cow<'a, [u8]>>,
}

impl Line<'_> {
    /// Reads a line that has no line break at its end.
    pub fn parse(line: &[u8]) -> Result<Line<'_>> {
        let parse = || {
            let mut fields = line.splitn(5, |&byte| byte == b'\t');
            Some(Line {
                send_ms: match fields.next()? {
                    b"-1" => None,
                    time => Some(text(time)?),
                },
                topic: fields.next().and_then(|name| Topic::ALL.into_iter().find(|it| it.name().as_bytes() == name))?,
                key: unescape(fields.next()?)?,
                timestamp_ms: text(fields.next()?)?,
                value: unescape(fields.next()?)?,
            })
        };
        parse().with_context(|| {
            let line = String::from_utf8_lossy(&line[..line.len().min(200)]);
            format!("the workload printed {line:?}, which is not send_ms, topic, key, timestamp_ms and value")
        })
    }
}

fn text<T: std::str::FromStr>(field: &[u8]) -> Option<T> {
    str::from_utf8(field).ok()?.parse().ok()
}

/// The inner `None` is a null.
fn unescape(field: &[u8]) -> Option<Option<Cow<'_, [u8]>>> {
    if field == br"\N" {
        return Some(None);
    } else if !field.contains(&b'\\') {
        return Some(Some(field.into()));
    }
    let mut pieces = field.split(|&byte| byte == b'\\');
    let mut bytes = pieces.next()?.to_vec();
    for piece in pieces {
        let (digits, rest) = piece.strip_prefix(b"x")?.split_at_checked(2)?;
        bytes.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?);
        bytes.extend(rest);
    }
    Some(Some(bytes.into()))
}
