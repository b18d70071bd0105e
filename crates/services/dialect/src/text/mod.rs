//! Text, and its patterns. It is always UTF-8, and sorts by its bytes, as in PostgreSQL's collation "C".

mod bytes;
mod like;
mod number_template;
mod quote;
mod regex;
mod regex_syntax;
mod samples;
mod strings;
#[cfg(test)]
mod tests;

pub use self::quote::quote_identifier;
use self::regex::Pattern;
pub(crate) use self::regex::{extract_group, extract_group_as_java, means_the_same_in_java};
use self::strings::Side;
pub(crate) use self::strings::join;
use crate::numeric::Numeric;
use crate::signatures::{Form, Signature, Signatures};
use crate::types::Type;

pub(crate) fn register(table: &mut Signatures) {
    register_parts(table);
    register_changes(table);
    register_joins(table);
    register_like(table);
    register_regex(table);
    register_numbers(table);
    bytes::register(table);
    quote::register(table);
}

fn register_parts(table: &mut Signatures) {
    for name in ["length", "char_length", "character_length"] {
        table.function(name, |text: &str| Ok(strings::length(text)));
    }
    table.function("octet_length", |text: &str| Ok(text.len() as i32));
    for name in ["substring", "substr"] {
        table.function(name, |text: &str, start: i32| Ok(strings::rest_from(text, start).to_owned()));
        table.function(name, |text: &str, start: i32, count: i32| {
            strings::substring(text, start, count).map(str::to_owned)
        });
    }
    table.function("left", |text: &str, count: i32| Ok(strings::left(text, count).to_owned()));
    table.function("right", |text: &str, count: i32| strings::right(text, count).map(str::to_owned));
    for name in ["position", "strpos"] {
        table.function(name, |text: &str, sought: &str| Ok(strings::position(text, sought))).samples(1, samples::PARTS);
    }
    table.function("starts_with", |text: &str, start: &str| Ok(text.starts_with(start))).samples(1, samples::PARTS);
    table.operator("^@", |text: &str, start: &str| Ok(text.starts_with(start))).samples(1, samples::PARTS);
    table
        .function("split_part", |text: &str, separator: &str, field: i32| {
            strings::split_part(text, separator, field).map(str::to_owned)
        })
        .samples(0, samples::TEXTS)
        .samples(1, samples::PARTS);
    table.function("ascii", |text: &str| Ok(text.chars().next().map_or(0, |first| first as i32)));
}

fn register_changes(table: &mut Signatures) {
    table.function("upper", strings::upper);
    table.function("lower", strings::lower);
    table.function("initcap", strings::capitalise).samples(0, samples::TEXTS);
    table.function("reverse", |text: &str| Ok(text.chars().rev().collect::<String>()));
    for (name, side) in [("ltrim", Side::Left), ("rtrim", Side::Right), ("btrim", Side::Both)] {
        table.function(name, move |text: &str| strings::trim(text, " ", side));
        table.function(name, move |text: &str, set: &str| strings::trim(text, set, side)).samples(1, samples::PARTS);
    }
    for (name, side) in [("lpad", Side::Left), ("rpad", Side::Right)] {
        table
            .function(name, move |text: &str, width: i32| strings::pad(text, width, " ", side))
            .samples(1, samples::COUNTS);
        table
            .function(name, move |text: &str, width: i32, fill: &str| strings::pad(text, width, fill, side))
            .samples(1, samples::COUNTS);
    }
    table.function("repeat", strings::repeat).samples(1, samples::COUNTS);
    table.function("replace", strings::replace).samples(0, samples::TEXTS).samples(1, samples::PARTS);
    table.function("translate", strings::translate).samples(1, samples::PARTS);
    table.function("overlay", strings::overlay);
    table.function("overlay", |text: &str, placed: &str, start: i32| {
        strings::overlay(text, placed, start, strings::length(placed))
    });
}

fn register_joins(table: &mut Signatures) {
    table.operator("||", |left: &str, right: &str| join([left, right], ""));
    table.variadic("concat", 0, |values| join(values.iter().flatten().copied(), ""));
    table.variadic("concat_ws", 1, |values| {
        values[0].map(|separator| join(values[1..].iter().flatten().copied(), separator)).transpose()
    });
    table.function("format", |template: &str| strings::format(template, &[])).samples(0, samples::FORMATS);
    table
        .variadic("format", 1, |values| values[0].map(|template| strings::format(template, &values[1..])).transpose())
        .samples(0, samples::FORMATS);
}

fn register_like(table: &mut Signatures) {
    for (name, negated) in [("~~", false), ("!~~", true), ("~~*", false), ("!~~*", true)] {
        let like = if name.ends_with('*') { like::like_ignoring_case } else { like::like };
        table
            .operator(name, move |text: &str, pattern: &str| Ok(like(text, pattern)? != negated))
            .samples(0, samples::TEXTS)
            .samples(1, samples::LIKE);
    }
    table.function("like_escape", like::with_backslash).samples(0, samples::LIKE).samples(1, samples::ESCAPES);
    table
        .function("similar_to_escape", like::similar_to_regex)
        .samples(0, samples::SIMILAR)
        .samples(1, samples::ESCAPES);
    table
        .function("similar_to_escape", |pattern: &str| like::similar_to_regex(pattern, "\\"))
        .samples(0, samples::SIMILAR);
}

fn register_regex(table: &mut Signatures) {
    fn with_samples(signature: &mut Signature) -> &mut Signature {
        signature.samples(0, samples::TEXTS).samples(1, samples::REGEXES)
    }
    for (name, flags, negated) in [("~", "", false), ("!~", "", true), ("~*", "i", false), ("!~*", "i", true)] {
        with_samples(table.operator(name, move |text: &str, pattern: &str| {
            Ok(Pattern::new(pattern, flags)?.is_found_in(text)? != negated)
        }));
    }
    let is_like = |text: &str, pattern: &str, flags: &str| Pattern::new(pattern, flags)?.is_found_in(text);
    with_samples(table.function("regexp_like", move |text: &str, pattern: &str| is_like(text, pattern, "")));
    with_samples(table.function("regexp_like", is_like)).samples(2, samples::FLAGS);
    with_samples(table.function("regexp_count", |text: &str, pattern: &str| Pattern::new(pattern, "")?.count(text)));
    with_samples(table.function("regexp_substr", |text: &str, pattern: &str| Pattern::new(pattern, "")?.find(text)));
    with_samples(table.function("substring", |text: &str, pattern: &str| Pattern::new(pattern, "")?.extract(text)));
    table.refuse("substring", Form::Function, &[Type::Text; 3]);

    let replace = |text: &str, pattern: &str, new: &str, flags: &str| {
        let limit = if flags.contains('g') { usize::MAX } else { 1 };
        Pattern::new(pattern, &flags.replace('g', ""))?.replace(text, new, limit)
    };
    let replace_first = move |text: &str, pattern: &str, new: &str| replace(text, pattern, new, "");
    with_samples(table.function("regexp_replace", replace_first)).samples(2, samples::REPLACEMENTS);
    with_samples(table.function("regexp_replace", replace))
        .samples(2, samples::REPLACEMENTS)
        .samples(3, samples::FLAGS);
}

fn register_numbers(table: &mut Signatures) {
    use self::number_template::{write_float, write_numeric};
    let templates = samples::NUMBER_TEMPLATES;
    table.function("to_char", |number: Numeric, template: &str| write_numeric(&number, template)).samples(1, templates);
    table
        .function("to_char", |number: i64, template: &str| write_numeric(&number.into(), template))
        .samples(1, templates);
    table
        .function("to_char", |number: i32, template: &str| write_numeric(&i64::from(number).into(), template))
        .samples(1, templates);
    table.function("to_char", write_float).samples(1, templates);
    table.refuse("to_char", Form::Function, &[Type::Real, Type::Text]);
    table.function("to_hex", |number: i32| Ok(format!("{number:x}")));
    table.function("to_hex", |number: i64| Ok(format!("{number:x}")));
    let sizes = &["10239", "10240", "10485247", "10485248", "-10752", "11258999068426240"];
    table.function("pg_size_pretty", |bytes: i64| Ok(pretty_size(bytes))).samples(0, sizes);
    table.refuse("pg_size_pretty", Form::Function, &[Type::Numeric]);
    table.function("chr", strings::character);
}

/// In the first unit of which there are under 10,240, to the nearest one.
fn pretty_size(bytes: i64) -> String {
    let mut sizes = ["bytes", "kB", "MB", "GB", "TB", "PB"].into_iter().zip(0..).map(|(unit, power)| {
        let one = 1i128 << (10 * power);
        ((i128::from(bytes) + i128::from(bytes.signum()) * (one / 2)) / one, unit)
    });
    let (count, unit) =
        sizes.find(|(count, unit)| count.abs() < 10_240 || *unit == "PB").expect("the last unit takes all");
    format!("{count} {unit}")
}
