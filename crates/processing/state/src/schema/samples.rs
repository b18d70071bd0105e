//! Made-up values of a type, built as bytes from its schema. They show what its `Hash`, its tokens and its conversions do.
//!
//! Checkpoints since 0.1.0 hold what came of the first twelve, so how those are made must never change.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use weir_catalog::Tokenizer;

use super::{ANOTHER, BYTES, Code, ENUM, Schema, TEXT};
use crate::encoding::{FILLER, encode_serde, try_encode};
use crate::{Data, Written, try_decode};

pub(super) const SAMPLES: usize = 12;
/// The first samples have small numbers, for types that refuse large ones.
pub(super) const SMALL_SAMPLES: usize = 4;
/// How far a type that contains itself is followed, and how often in one value.
const DEEPEST_REPEAT: usize = 16;
const MOST_REPEATS: usize = 64;
/// So many that no hash set keeps their order by chance.
const LONG_LIST: usize = 16;
/// Where the numbers of [`echoes`] begin. Earlier releases made other values of some types, and those begin apart.
const COMMON_ECHOES: u8 = 0;
const OWN_ECHOES: u8 = 32;
const ORDER_ECHOES: u8 = 160;
/// No release that traced its shapes has an echo with this number.
const NOT_TRACED: u8 = 191;

/// A few made-up values that `T` accepts, the same in every build. Their parts differ, and some are large.
pub fn samples<T: Data>() -> impl Iterator<Item = T> {
    let schema = Schema::of::<T>();
    (0..SAMPLES).filter_map(move |number| Sample::new(number).make(&schema))
}

/// A checksum of what `T` saves for each made-up value that it has read, by that value's number. Types of one shape are given
/// the same values, so this shows what their own code does to them. The last numbers say whether long lists keep their order.
pub fn echoes<T: Data>() -> BTreeMap<u8, u64> {
    let schema = Schema::of::<T>();
    let is_special = |it: &Schema| {
        it.kind.is_empty() || it.kind.starts_with(ANOTHER) || it.parts.iter().any(|part| !part.aliases.is_empty())
    };
    let first = if schema.has_any(is_special) { OWN_ECHOES } else { COMMON_ECHOES };
    let saved = |sample: &mut Sample| {
        let (value, mut bytes) = (sample.make::<T>(&schema)?, Vec::new());
        catch_unwind(AssertUnwindSafe(|| try_encode(&Written::of(&value), &mut bytes))).ok()?.ok().map(|()| bytes)
    };
    let mut echoes = BTreeMap::from([(NOT_TRACED, 0)]);
    for number in 0..SAMPLES {
        if let Some(mut bytes) = saved(&mut Sample::new(number)) {
            // A hash map has its entries in another order each time.
            bytes.sort_unstable();
            echoes.insert(first + number as u8, Tokenizer::new(0).bytes(&bytes).0);
        }
        let mut long = Sample { has_long_lists: true, ..Sample::new(number) };
        if let Some(bytes) = saved(&mut long).filter(|_| number >= SMALL_SAMPLES) {
            echoes.insert(ORDER_ECHOES + number as u8, u64::from(bytes == long.bytes));
        }
    }
    echoes
}

/// Whether the shape that was recorded with these [`echoes`] was found by running serde code, as up to release 0.3.0.
pub fn is_traced(echoes: &BTreeMap<u8, u64>) -> bool {
    !echoes.contains_key(&NOT_TRACED)
}

/// How one value is made up.
#[derive(Default)]
pub(super) struct Sample {
    /// In sample 0 every number is 1.
    pub number: usize,
    /// Which variant each enum takes.
    pub variant: usize,
    /// Whether chance picks the variants and what is left empty. The numbers are then 0 or 1.
    pub is_random: bool,
    /// Whether the outermost lists have many items.
    pub has_long_lists: bool,
    /// What is given in place of the number or text with this count.
    pub odd: Option<(u64, LookAlike)>,
    /// How many numbers have been made up.
    pub drawn: u64,
    /// Each number and text as a hasher would get it.
    pub leaves: Vec<Vec<u8>>,
    pub bytes: Vec<u8>,
    /// How many types lie within themselves just now, and how many have so far.
    pub repeats: [usize; 2],
}

#[derive(Clone, Copy)]
pub(super) struct LookAlike {
    pub number: u64,
    pub text: &'static str,
}

impl Sample {
    pub fn new(number: usize) -> Sample {
        Sample { number, variant: number, ..Sample::default() }
    }

    /// `None` if the type refuses it. Its own code may also panic on a value that it would never write.
    pub fn make<T: Data>(&mut self, schema: &Schema) -> Option<T> {
        self.add(schema, &[])?;
        self.bytes.extend(self.bytes.is_empty().then_some(FILLER));
        catch_unwind(AssertUnwindSafe(|| try_decode(&mut &self.bytes[..]))).ok()?
    }

    /// Appends a value of `schema`, which lies `within` these types.
    fn add(&mut self, schema: &Schema, within: &[&Schema]) -> Option<()> {
        let within = &[within, &[schema]].concat();
        let add_parts = |this: &mut Sample| schema.parts().try_for_each(|part| this.add(part, within));
        match schema.encoded_kind() {
            "" => None,
            "option" => {
                let is_filled = self.is_filled();
                encode_serde(&is_filled, &mut self.bytes);
                if is_filled { add_parts(self) } else { Some(()) }
            }
            kind @ ("list" | "map") => {
                let is_long = kind == "list" && std::mem::take(&mut self.has_long_lists);
                let count = usize::from(self.is_filled()) * if is_long { LONG_LIST } else { 1 };
                encode_serde(&count, &mut self.bytes);
                (0..count).try_for_each(|_| add_parts(self))?;
                self.has_long_lists |= is_long;
                Some(())
            }
            kind if kind.starts_with(ENUM) => {
                let is_random = self.is_random && self.repeats[0] == 0;
                let turn = if is_random { self.chance() as usize } else { self.variant + self.repeats[0] };
                let variant = turn.checked_rem(schema.parts.len())?;
                encode_serde(&variant, &mut self.bytes);
                self.add(&schema.parts[variant].schema, within)
            }
            kind if let Some(name) = kind.strip_prefix(ANOTHER) => {
                let is_it =
                    |it: &&&Schema| matches!(it.kind.split_once(' '), Some(("struct" | "enum", own)) if own == name);
                self.repeats = self.repeats.map(|count| count + 1);
                (self.repeats[0] <= DEEPEST_REPEAT && self.repeats[1] <= MOST_REPEATS).then_some(())?;
                self.add(within.iter().rfind(is_it)?, within).map(|()| self.repeats[0] -= 1)
            }
            kind if kind == "()" || kind == "tuple" || kind.starts_with("struct") => add_parts(self),
            kind => self.add_leaf(kind, schema.code),
        }
    }

    fn add_leaf(&mut self, kind: &str, code: Code) -> Option<()> {
        let (number, odd) = (self.draw(), self.odd());
        // A zero that is odd has a sign.
        let float = if odd.is_some() && number == 0 { -0.0 } else { number as f64 };
        macro_rules! numbers {
            ($($type:ident = $value:expr),*) => {
                match kind {
                    $(stringify!($type) => return self.put(&($value as $type), &($value as $type).to_ne_bytes()),)*
                    _ => {}
                }
            };
        }
        numbers!(u8 = number, u16 = number, u32 = number, u64 = number, u128 = number, f64 = float);
        numbers!(i8 = number, i16 = number, i32 = number, i64 = number, i128 = number);
        numbers!(f32 = (number as f32).copysign(float as f32));
        let letter = u32::from(b'0') + (number % 64) as u32;
        let bytes = match (kind, odd, code) {
            ("bool", ..) => return self.put(&(number % 2 == 1), &[number as u8 % 2]),
            ("char", ..) => return self.put(&letter, &letter.to_ne_bytes()),
            (TEXT | BYTES, Some(odd), _) => odd.text.into(),
            (TEXT, _, Code::Library { example: Some(example), .. }) => example.into(),
            // Digits are the likeliest to be accepted, and only letters show whether case matters.
            (TEXT, ..) if number <= u32::MAX.into() => number.to_string().into_bytes(),
            (TEXT, ..) => format!("{number:X}-key").into_bytes(),
            (BYTES, ..) => number.to_le_bytes().repeat(2),
            _ => return None,
        };
        self.put(&bytes, &bytes)
    }

    fn put(&mut self, value: &impl serde::Serialize, hashed: &[u8]) -> Option<()> {
        encode_serde(value, &mut self.bytes);
        self.leaves.push(hashed.to_vec());
        Some(())
    }

    /// Whether an option, a list or a map gets an element.
    fn is_filled(&mut self) -> bool {
        self.repeats[0] == 0 && !(self.is_random && self.chance().is_multiple_of(4))
    }

    fn odd(&self) -> Option<LookAlike> {
        self.odd.filter(|(part, _)| *part == self.drawn).map(|(_, odd)| odd)
    }

    fn draw(&mut self) -> u64 {
        let chance = self.chance();
        match (self.odd(), self.number) {
            (Some(odd), _) => odd.number,
            _ if self.is_random => chance % 2,
            (_, 0) => 1,
            (_, small @ ..SMALL_SAMPLES) => small as u64 + self.drawn,
            _ => chance,
        }
    }

    fn chance(&mut self) -> u64 {
        self.drawn += 1;
        Tokenizer::new(self.number as _).integer(self.drawn).0
    }
}
