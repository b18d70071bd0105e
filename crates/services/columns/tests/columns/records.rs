//! Blocks of records from a seed: a few shapes whose fields each have a style, with some strays and some damage.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::checks::Sent;

const NAMES: &str = r#"id id at time name ratio is kind list inner other A B C 7 é \u0069d a\"b  a_rather_long_name_1"#;
/// Those near the edges of what is stored as a number, and near those of JSON.
const ODD_TOKENS: &str = r#"0 -0 00 007 -07 - +1 1. .5 1.0 -0.0 0.00 -0.001 00.5 1e3 1E+3 1.5e-7 1e999 1.2.3 1-2 12a 0x1f
    255 256 4294967295 4294967296 9223372036854775807 9223372036854775808 -9223372036854775807 -9223372036854775808
    9999999999999999999 18446744073709551615 18446744073709551617 100000000000000000000000000001 0.30000000000000004
    99999999999999999.9 999999999999999999.9 0.00000000000000001 0.000000000000000001 9007199254.740993 16777217.0
    null true false nul nulls True NaN "" "A" "B" "7" "é" "\"" "\\" "\n" "\u00e9" "\ud800" "\x" "a:" ":" " {} [] "null""#;

enum Piece {
    Literal(String),
    /// With a style, and a number that the style may use.
    Field(u8, u64),
}

pub fn of_seed(seed: u64) -> Vec<Sent> {
    let random = &mut StdRng::seed_from_u64(seed);
    let shapes = Vec::from_iter((0..*[1, 1, 2, 3, 80].choose(random).unwrap()).map(|_| shape(random)));
    let oddness = *[0.0, 0.01, 0.2].choose(random).unwrap();
    let [key_style, header_style, time_style] = [(); 3].map(|()| random.random_range(0..2 * STYLES));
    let (count, key_field) = (*[1, 2, 5, 30, 30, 100, 600].choose(random).unwrap(), random.random_range(0..2));
    let record = |number: u64| {
        let (mut value, mut tokens) = (Vec::new(), Vec::new());
        for piece in shapes.choose(random).unwrap() {
            match *piece {
                Piece::Literal(ref text) => value.extend(text.as_bytes()),
                Piece::Field(style, base) => {
                    let style = if random.random_bool(oddness) { random.random_range(0..STYLES) } else { style };
                    tokens.push(token(random, style, base, number));
                    value.extend(tokens.last().unwrap());
                }
            }
        }
        while !value.is_empty() && random.random_bool(oddness) {
            let at = random.random_range(0..value.len());
            let byte = b"0-.\",:{}[] \\\0\xff".choose(random).filter(|_| random.random_bool(0.7));
            value.splice(at..at + random.random_range(0..2), byte.copied());
        }
        let unquoted = tokens.get(key_field).map(|it| it.iter().copied().filter(|&byte| byte != b'"').collect());
        let mut part = |style: u8, otherwise| match if random.random_bool(oddness) { random.random() } else { style } {
            style @ ..STYLES => Some(token(random, style, seed, number)),
            200.. => random.random_bool(0.5).then(Vec::new),
            _ => otherwise,
        };
        let (key, headers) = (part(key_style, unquoted), part(header_style, None));
        let timestamp = if time_style < 4 { random.random() } else { (1 << 40) + number as i64 / 7 };
        Sent { timestamp, key, value: Some(value).filter(|_| !random.random_bool(oddness)), headers }
    };
    (0..count).map(record).collect()
}

fn shape(random: &mut StdRng) -> Vec<Piece> {
    let mut pieces = Vec::new();
    match random.random_range(0..10) {
        0 => pieces.push(field(random)),
        1 => (0..4).for_each(|_| {
            pieces.extend([field(random), Piece::Literal([",", " ", "="].choose(random).unwrap().to_string())])
        }),
        _ => nest(random, true, &mut pieces),
    }
    pieces
}

fn nest(random: &mut StdRng, is_object: bool, pieces: &mut Vec<Piece>) {
    let (space, names) = (["", "", " ", "\n\t"].choose(random).unwrap(), Vec::from_iter(NAMES.split(' ')));
    pieces.push(Piece::Literal(format!("{space}{}", if is_object { '{' } else { '[' })));
    for number in 0..random.random_range(0..5) {
        let name = if is_object { format!("\"{}\"{space}:", names.choose(random).unwrap()) } else { String::new() };
        pieces.push(Piece::Literal(format!("{}{name}{space}", if number > 0 { "," } else { "" })));
        match random.random_range(0..12) {
            choice @ 0..2 => nest(random, choice == 0, pieces),
            _ => pieces.push(field(random)),
        }
    }
    pieces.push(Piece::Literal(format!("{}{space}", if is_object { '}' } else { ']' })));
}

fn field(random: &mut StdRng) -> Piece {
    Piece::Field(random.random_range(0..STYLES), random.random::<u64>() >> random.random_range(1..64))
}

const STYLES: u8 = 17;

fn token(random: &mut StdRng, style: u8, base: u64, number: u64) -> Vec<u8> {
    let (any, sign) = (random.random_range(0..=base), ["", "-"].choose(random).unwrap());
    let text = match style {
        0 => base.to_string(),
        1 => (base + number).to_string(),
        2 => format!("{sign}{any}"),
        3 => (any % 3).to_string(),
        4 => format!("{sign}{}.{:02}", any / 100, any % 100),
        5 => (any as f64 / 10f64.powi(random.random_range(0..20))).to_string(),
        6 => ["true", "false", "null"].choose(random).unwrap().to_string(),
        7 => format!("\"{}\"", ["A", "B", "north", "Zürich", ""].choose(random).unwrap()),
        8 => format!("\"order-{any}\""),
        9 => format!("\"{:016x}-{:06x}\"", random.random::<u64>(), any),
        10 => format!("\"{any:X}\""),
        11 => format!("\"2026-12-01T08:{:02}:{:02}.{}Z\"", number / 60, number % 60, any % 1000),
        12 => format!(
            "\"aba{}aba\"",
            Vec::from_iter((0..any % 90).map(|_| *["a", "b", "ab "].choose(random).unwrap())).concat()
        ),
        13 => return [any.to_le_bytes(), number.to_le_bytes()].concat(),
        14 => return (0..any % 300).map(|_| random.random()).collect(),
        _ => Vec::from_iter(ODD_TOKENS.split_whitespace()).choose(random).unwrap().to_string(),
    };
    text.into_bytes()
}
