//! Values of each type, in their text forms.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use weir_dialect::{Form, Signature, Type};

/// The first few of each type are ordinary.
pub const ORDINARY: usize = 4;

pub fn edges(kind: Type) -> Vec<&'static str> {
    let all = match kind {
        Type::Boolean => "t|f|t|f",
        Type::SmallInt => "2|1|7|3|0|-1|-7|181|182|32767|-32768",
        Type::Integer => "2|1|7|3|0|-1|-7|12|31|32|2024|32768|46341|2147483647|-2147483648",
        Type::BigInt => {
            "2|1|7|3|0|-1|-7|64|2147483648|3037000500|9007199254740993|9223372036854775807|-9223372036854775808"
        }
        Type::Numeric => {
            "2|1.5|7.25|0.10|0|0.000|1|1.00|-1|0.5|-0.5|2.5|-2.5|0.9|1.1|1.00000001|9999|10000|0.0001|0.00009999|10|100|1000000|\
             0.000000000001|32767.5|2147483647.5|-9223372036854775808.5|99999999999999999999999999.999999999999|1e40|\
             1e-40|1e309|123456789012345678901234567890.123456789012345678901234567890"
        }
        Type::Real => {
            "2|1.5|7.25|0.5|0|-0|1|-1|0.1|2.5|-3.5|1234567.89|16777217|3.4028235e38|1e-45|1e-5|NaN|Infinity|-Infinity"
        }
        Type::Double => {
            "2|1.5|7.25|0.5|0|-0|1|-1|0.1|2.5|-3.5|1234567.89|1e15|1e14|1e23|0.0001|1e-5|2147483647.5|9223372036854775807|\
             1.7976931348623157e308|5e-324|710|NaN|Infinity|-Infinity"
        }
        Type::Text => "abc|a|Hello, World|b||  padded |ABC|a%c|a_b\\|it's|fülle|日本語|12|a,b,,c|two\nlines",
        Type::Bytes => "\\x616263|\\x61|\\x00ff|\\x62|\\x|\\x00|\\xc3bc|\\x6100",
        Type::Date => {
            "2027-01-05|2024-02-29|2026-12-31|2027-03-31|1970-01-01|1969-12-31|2000-01-01|0001-01-01|9999-12-31"
        }
        Type::Time => "12:30:00|01:02:03.5|18:00|06:15:59.999999|00:00|23:59:59.999999|24:00",
        Type::Timestamp | Type::TimestampTz => {
            "2027-01-05 01:08:00|2024-02-29 12:00:00.5|2026-12-31 23:59:59.999999|2027-01-05 00:00|2027-03-28 02:30|\
             2027-10-31 02:30|2027-03-14 07:00|1970-01-01 00:00|1969-12-31 23:59:59.5|0001-01-01 00:00|9999-12-31 23:59:59"
        }
        Type::Interval => {
            "1 day|2 hours 30 minutes|3 days 04:05:06.789|15 minutes|0|24 hours|1 mon|30 days|1 year 2 mons|-1 day|\
             1 mon -1 day|-00:00:00.000001|100000 hours|2147483647 days|178000000 years"
        }
        Type::Oid => "2|1|7|3|0|2147483647|2147483648|4294967295|-7",
        Type::Json | Type::Jsonb => {
            r#"{"a": 1, "b": [1, 2.0, null]}|[1, "a", {"a": "x\ny"}]|{ "meter":{"a":true} ,"é":"é", "0": 0, "a":2,"a":"3"}|[[1], 1.00]|"a"|1|1.0|-2e1|null|true|false|[]|{}|""|[null]|{"a": 1.0}"#
        }
        Type::Array(_) => r#"{a,b}|{b}|{meter,a}|{"",NULL}|{}|[0:1]={a,"b c"}"#,
    };
    all.split('|').collect()
}

pub fn draw(random: &mut StdRng, kind: Type) -> String {
    let digits = |random: &mut StdRng, most: usize| -> String {
        (0..random.random_range(1..=most)).map(|_| random.random_range('0'..='9')).collect()
    };
    let sign = if random.random_ratio(1, 4) { "-" } else { "" };
    match kind {
        _ if random.random_ratio(2, 3) => edges(kind).choose(random).unwrap().to_string(),
        Type::SmallInt => format!("{sign}{}", digits(random, 4)),
        Type::Integer => format!("{sign}{}", digits(random, 9)),
        Type::BigInt => format!("{sign}{}", digits(random, 18)),
        Type::Real if random.random() => format!("{:e}", f32::from_bits(random.random())),
        Type::Double if random.random() => format!("{:e}", f64::from_bits(random.random())),
        Type::Numeric | Type::Real | Type::Double => {
            format!("{sign}{}.{}e{}", digits(random, 8), digits(random, 12), random.random_range(-8..8))
        }
        _ => edges(kind).choose(random).unwrap().to_string(),
    }
}

pub fn samples(signature: &Signature, position: usize) -> Option<&'static [&'static str]> {
    signature.samples.iter().find(|(parameter, _)| *parameter == position).map(|(_, values)| *values)
}

/// A constant for one of the signature's parameters. In round 0 it is an ordinary one.
pub fn argument(random: &mut StdRng, signature: &Signature, position: usize, round: usize) -> String {
    let kind = signature.parameters[position];
    let text = match samples(signature, position) {
        Some(values) if round < values.len() => values[round].to_string(),
        Some(values) => values.choose(random).unwrap().to_string(),
        None if round < 2 => edges(kind)[(round + position) % ORDINARY].to_string(),
        None if random.random_ratio(1, 20) => return format!("NULL::{}", kind.short_name()),
        None => draw(random, kind),
    };
    constant(&text, kind)
}

pub fn constant(text: &str, kind: Type) -> String {
    format!("'{}'::{}", text.replace('\'', "''"), kind.short_name())
}

/// The signature's call on `arguments`. It can stand in any place.
pub fn call(signature: &Signature, arguments: &[String]) -> String {
    let name = signature.name;
    match (signature.form, arguments) {
        (Form::Cast(_), [value]) => format!("CAST({value} AS {name})"),
        (Form::Operator, [value]) => format!("({name} {value})"),
        (Form::Operator, [left, right]) => format!("({left} {name} {right})"),
        (Form::OrderedSet, [sorted, direct @ ..]) => {
            format!("{name}({}) WITHIN GROUP (ORDER BY {sorted})", direct.join(", "))
        }
        // In quotes, a name such as `position` is not a keyword.
        _ => format!("\"{name}\"({})", arguments.join(", ")),
    }
}

pub fn subject(signature: &Signature) -> String {
    format!("{}{:?}", signature.name, signature.parameters)
}
