//! Functions of `bytea`.

use super::strings::end_of;
use crate::error::{Result, SqlState, unsupported};
use crate::kernel::check_text_length;
use crate::signatures::Signatures;

pub(super) fn register(table: &mut Signatures) {
    const ENCODINGS: &[&str] = &["UTF8", "utf-8", "LATIN1"];
    for name in ["length", "octet_length"] {
        table.function(name, |bytes: &[u8]| Ok(bytes.len() as i32));
    }
    for name in ["substring", "substr"] {
        table.function(name, |bytes: &[u8], start: i32| Ok(between(bytes, start, i64::MAX)));
        table.function(name, |bytes: &[u8], start: i32, count: i32| Ok(between(bytes, start, end_of(start, count)?)));
    }
    table.operator("||", |left: &[u8], right: &[u8]| Ok([left, right].concat()));
    table.function("get_byte", get_byte);
    table.function("encode", encode).samples(1, &["hex", "HEX", "escape", "base64"]);
    table.function("convert_from", read_utf8).samples(1, ENCODINGS);
    table
        .function("convert_to", |text: &str, encoding: &str| check_utf8(encoding).map(|()| text.as_bytes().to_vec()))
        .samples(1, ENCODINGS);
}

fn between(bytes: &[u8], start: i32, end: i64) -> Vec<u8> {
    let end = end.clamp(0, bytes.len() as i64);
    bytes[(i64::from(start) - 1).clamp(0, end) as usize..end as usize].to_vec()
}

fn get_byte(bytes: &[u8], index: i32) -> Result<i32> {
    let byte = usize::try_from(index).ok().and_then(|index| bytes.get(index));
    byte.map(|byte| (*byte).into()).ok_or_else(|| SqlState::OUT_OF_RANGE.error(format!("there is no byte {index}")))
}

fn encode(bytes: &[u8], format: &str) -> Result<String> {
    let escape = |byte: &u8| match byte {
        b'\\' => r"\\".to_owned(),
        1..128 => char::from(*byte).to_string(),
        _ => format!("\\{byte:03o}"),
    };
    if format.eq_ignore_ascii_case("hex") {
        check_text_length(bytes.len() * 2)?;
        let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
        Ok(digits.filter_map(|digit| char::from_digit(digit.into(), 16)).collect())
    } else if format.eq_ignore_ascii_case("escape") {
        check_text_length(bytes.len() * 4)?;
        Ok(bytes.iter().map(escape).collect())
    } else {
        Err(unsupported("encode() to anything but 'hex' or 'escape'"))
    }
}

fn read_utf8(bytes: &[u8], encoding: &str) -> Result<String> {
    check_utf8(encoding)?;
    let text = str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    text.map(str::to_owned).ok_or_else(|| SqlState::INVALID_TEXT.error("the bytes are not text in UTF8"))
}

fn check_utf8(encoding: &str) -> Result<()> {
    let is_utf8 = ["utf8", "utf-8"].iter().any(|name| encoding.eq_ignore_ascii_case(name));
    if is_utf8 { Ok(()) } else { Err(unsupported("an encoding other than UTF8")) }
}
