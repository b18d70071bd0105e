//! `COPY … TO STDOUT`, with its options in parentheses or in the older form without.

use super::Statement;
use super::control::query;
use super::words::Words;
use crate::error::{Result, SqlState};
use crate::values::{Copy, Delimited};

/// An option's name, and its values.
type Setting = (String, Vec<String>);

/// `None` for any other `COPY`.
pub(super) fn copy(words: &mut Words) -> Option<Result<Statement>> {
    let mut options = Vec::from_iter(words.take("binary").then(|| ("format".into(), vec!["binary".into()])));
    let inside = words.parenthesized();
    let query = match inside {
        Some(mut inside) => query(&mut inside)?,
        None => {
            let table = words.table()?;
            let columns = words.parenthesized().map_or(Some("*"), |mut inside| {
                let written = inside.as_written();
                inside.list(",", Words::name).and(inside.end()).and(written)
            })?;
            format!("SELECT {columns} FROM {table}").into()
        }
    };
    words.expect("to stdout")?;
    words.take("with");
    if let Some(mut inside) = words.parenthesized() {
        options.extend(inside.list(",", option)?);
        inside.end()?;
    } else {
        while words.end().is_none() {
            options.push(older_option(words)?);
        }
    }
    Some(form(&options).map(|form| Statement::Copy { query, form }))
}

fn option(words: &mut Words) -> Option<Setting> {
    let name = words.name()?;
    let values = match words.parenthesized() {
        Some(mut inside) => inside.list(",", Words::name).filter(|_| inside.end().is_some())?,
        None if words.take("*") => Vec::new(),
        None => Vec::from_iter(words.value()),
    };
    Some((name, values))
}

fn older_option(words: &mut Words) -> Option<Setting> {
    if words.take("force quote") {
        return Some(("force_quote".into(), if words.take("*") { Vec::new() } else { words.list(",", Words::name)? }));
    }
    Some(match words.take_any(&["binary", "csv", "header", "delimiter", "null", "quote", "escape", "encoding"])? {
        format @ ("binary" | "csv") => ("format".into(), vec![format.into()]),
        "header" => ("header".into(), Vec::new()),
        name => {
            words.take("as");
            (name.into(), vec![words.string()?])
        }
    })
}

fn form(options: &[Setting]) -> Result<Copy> {
    let invalid = |message: String| SqlState::INVALID_ARGUMENT.error(message);
    let values = |name: &str| options.iter().find(|(known, _)| known == name).map(|(_, values)| &values[..]);
    let text = |name: &str| match values(name) {
        None => Ok(None),
        Some([value]) => Ok(Some(value.as_str())),
        Some(_) => Err(SqlState::SYNTAX.error(format!("{name} requires a parameter"))),
    };
    let byte = |name: &str, default: u8| match text(name)?.map(str::as_bytes) {
        None => Ok(default),
        Some([byte]) => Ok(*byte),
        Some(_) => Err(SqlState::NOT_SUPPORTED.error(format!("COPY {name} must be a single one-byte character"))),
    };
    let format = text("format")?.unwrap_or("text");
    const OPTIONS: [&str; 8] = ["format", "encoding", "delimiter", "null", "header", "quote", "escape", "force_quote"];
    let allowed = match format {
        "binary" => &OPTIONS[..2],
        "text" => &OPTIONS[..5],
        "csv" => &OPTIONS[..],
        _ => return Err(invalid(format!("COPY format \"{format}\" not recognized"))),
    };
    for (index, (name, _)) in options.iter().enumerate() {
        if options[..index].iter().any(|(earlier, _)| earlier == name) {
            return Err(SqlState::SYNTAX.error("conflicting or redundant options"));
        }
        if !allowed.contains(&name.as_str()) {
            return Err(SqlState::NOT_SUPPORTED.error(format!("COPY TO in {format} format has no option \"{name}\"")));
        }
    }
    if text("encoding")?.is_some_and(|name| !crate::variables::is_utf8(name)) {
        return Err(SqlState::NOT_SUPPORTED.error("COPY can only write UTF8"));
    }
    if format == "binary" {
        return Ok(Copy::Binary);
    }
    let header = match values("header").map(|values| values.concat().to_lowercase()).as_deref() {
        None | Some("false" | "off" | "0") => false,
        Some("" | "true" | "on" | "1") => true,
        Some(_) => return Err(SqlState::SYNTAX.error("header requires a Boolean value")),
    };
    let (is_csv, quote) = (format == "csv", byte("quote", b'"')?);
    let delimiter = byte("delimiter", if is_csv { b',' } else { b'\t' })?;
    let null = text("null")?.unwrap_or(if is_csv { "" } else { "\\N" });
    let is_taken = match is_csv {
        true => delimiter == quote,
        false => matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9'),
    };
    if is_taken || matches!(delimiter, b'\r' | b'\n') {
        return Err(invalid(format!("COPY delimiter cannot be {:?}", char::from(delimiter))));
    }
    if null.bytes().any(|it| [b'\r', b'\n', delimiter].contains(&it) || is_csv && it == quote) {
        return Err(invalid("COPY null cannot contain a line's end, the delimiter or the quote".into()));
    }
    Ok(Copy::Delimited(Delimited {
        delimiter,
        null: null.into(),
        header,
        quote_and_escape: is_csv.then_some((quote, byte("escape", quote)?)),
        always_quoted: values("force_quote").map(Vec::from),
    }))
}
