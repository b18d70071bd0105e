//! Finds the schema of a foreign type, by noting what its `Deserialize` asks for.
//!
//! It only lets an upgrade be refused early. What it cannot reach stays unknown, and [seals](crate::seal_entry) cover that.

use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::de::value::U32Deserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};
use weir_catalog::Tokenizer;
use weir_packed::may_ask_for_text;

use super::{BYTES, Code, DEEPEST_PART, ENUM, Part, Schema, TEXT};
use crate::{EncodingError, Unfit};

/// One walk sees one variant of each enum, and ends at the first part that refuses its value.
const MOST_WALKS: u64 = 1024;
const TEXTS: &[&str] = &["1", "2024-01-02T03:04:05Z", "2024-01-02", "2024-01-02T03:04:05", "https://example.com/"];

type Made<T> = Result<T, EncodingError>;

/// The schema of what `Read` asks for. A flaw is blamed on `Named`.
pub(crate) fn trace<Read: DeserializeOwned, Named>() -> Schema {
    let (schema, asks_for_kinds) = walk_through(&|tracer| Read::deserialize(tracer).map(drop));
    Schema { flaw: asks_for_kinds.then(Unfit::asks_for_kinds::<Named>), ..schema }
}

fn walk_through(read: &dyn Fn(Tracer<'_>) -> Made<()>) -> (Schema, bool) {
    let (mut root, mut asks_for_kinds) = (Node::default(), false);
    for number in 0..MOST_WALKS {
        let walk = &mut Walk { chance: number, within: Vec::new() };
        let outcome = catch_unwind(AssertUnwindSafe(|| read(Tracer { node: &mut root, walk, depth: 0 })));
        asks_for_kinds |= matches!(outcome, Ok(Err(EncodingError::Unsupported)));
        // Each panic is logged, and one says enough.
        if outcome.is_err() || root.is_known() {
            break;
        }
    }
    (root.into_schema().all_of(Code::Foreign), asks_for_kinds)
}

#[derive(Default)]
struct Node {
    kind: String,
    parts: Vec<(String, Node)>,
    /// How often its value has been refused. A text is another after each.
    refusals: usize,
}

impl Node {
    fn is_known(&self) -> bool {
        !self.kind.is_empty() && self.parts.iter().all(|(_, part)| part.is_known())
    }

    fn into_schema(self) -> Schema {
        Schema::new(&self.kind, self.parts.into_iter().map(|(name, part)| Part::new(&name, part.into_schema())))
    }
}

struct Walk {
    chance: u64,
    /// The names of the types that are being read.
    within: Vec<&'static str>,
}

struct Tracer<'a> {
    node: &'a mut Node,
    walk: &'a mut Walk,
    depth: usize,
}

const NO_PARTS: [&str; 0] = [];

impl<'a> Tracer<'a> {
    fn note(&mut self, kind: &str, names: impl IntoIterator<Item: ToString>) {
        if self.node.kind.is_empty() {
            self.node.kind = kind.to_owned();
            self.node.parts = names.into_iter().map(|name| (name.to_string(), Node::default())).collect();
        }
    }

    fn part<T>(&mut self, place: usize, read: impl FnOnce(Tracer<'_>) -> Made<T>) -> Made<T> {
        let part = self.node.parts.get_mut(place).filter(|_| self.depth < DEEPEST_PART);
        let (_, node) = part.ok_or(EncodingError::Invalid)?;
        read(Tracer { node, walk: self.walk, depth: self.depth + 1 }).inspect_err(|_| node.refusals += 1)
    }

    /// A name that comes again may be the same type or another, so that part stays unknown.
    fn named<T>(self, name: &'static str, read: impl FnOnce(Tracer<'_>) -> Made<T>) -> Made<T> {
        if self.walk.within.contains(&name) {
            return Err(EncodingError::Invalid);
        }
        self.walk.within.push(name);
        read(Tracer { node: self.node, walk: self.walk, depth: self.depth }).inspect(|_| _ = self.walk.within.pop())
    }

    fn chance(&mut self) -> usize {
        self.walk.chance = Tokenizer::new(0).integer(self.walk.chance).0;
        self.walk.chance as usize
    }

    /// Whether an option, a list or a map gets an element. Without one, what follows it is reached even if the element refuses.
    fn is_filled(&mut self) -> bool {
        !self.node.is_known() && self.chance().is_multiple_of(2)
    }

    fn elements(self, count: usize) -> Elements<'a> {
        Elements { tracer: self, places: 0..count }
    }
}

macro_rules! leaves {
    ($($method:ident => $kind:expr, $visit:ident($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
            self.note($kind, NO_PARTS);
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Tracer<'_> {
    type Error = EncodingError;

    leaves! {
        deserialize_unit => "()", visit_unit();
        deserialize_bool => "bool", visit_bool(true);
        deserialize_i8 => "i8", visit_i8(1);
        deserialize_i16 => "i16", visit_i16(1);
        deserialize_i32 => "i32", visit_i32(1);
        deserialize_i64 => "i64", visit_i64(1);
        deserialize_i128 => "i128", visit_i128(1);
        deserialize_u8 => "u8", visit_u8(1);
        deserialize_u16 => "u16", visit_u16(1);
        deserialize_u32 => "u32", visit_u32(1);
        deserialize_u64 => "u64", visit_u64(1);
        deserialize_u128 => "u128", visit_u128(1);
        deserialize_f32 => "f32", visit_f32(1.0);
        deserialize_f64 => "f64", visit_f64(1.0);
        deserialize_char => "char", visit_char('1');
        deserialize_bytes => BYTES, visit_bytes(&[1; 16]);
        deserialize_byte_buf => BYTES, visit_bytes(&[1; 16]);
    }

    fn deserialize_str<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
        self.note(TEXT, NO_PARTS);
        visitor.visit_str(TEXTS[self.node.refusals % TEXTS.len()])
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Made<V::Value> {
        self.deserialize_str(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
        self.note("option", [""]);
        if self.is_filled() { self.part(0, |part| visitor.visit_some(part)) } else { visitor.visit_none() }
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
        self.note("list", ["element"]);
        let count = usize::from(self.is_filled());
        visitor.visit_seq(self.elements(count))
    }

    fn deserialize_map<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
        self.note("map", ["key", "value"]);
        let count = 2 * usize::from(self.is_filled());
        visitor.visit_map(self.elements(count))
    }

    fn deserialize_tuple<V: Visitor<'de>>(mut self, length: usize, visitor: V) -> Made<V::Value> {
        self.note("tuple", 0..length);
        visitor.visit_seq(self.elements(length))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(mut self, name: &'static str, visitor: V) -> Made<V::Value> {
        self.note(&format!("struct {name}"), NO_PARTS);
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &'static str, visitor: V) -> Made<V::Value> {
        self.named(name, |mut tracer| {
            tracer.note(&format!("struct {name}"), [""]);
            tracer.part(0, |part| visitor.visit_newtype_struct(part))
        })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        length: usize,
        visitor: V,
    ) -> Made<V::Value> {
        self.named(name, |mut tracer| {
            tracer.note(&format!("struct {name}"), 0..length);
            visitor.visit_seq(tracer.elements(length))
        })
    }

    fn deserialize_struct<V: Visitor<'de>>(self, name: &'static str, fields: &[&str], visitor: V) -> Made<V::Value> {
        self.named(name, |mut tracer| {
            tracer.note(&format!("struct {name}"), fields);
            visitor.visit_seq(tracer.elements(fields.len()))
        })
    }

    fn deserialize_enum<V: Visitor<'de>>(self, name: &'static str, variants: &[&str], visitor: V) -> Made<V::Value> {
        self.named(name, |mut tracer| {
            tracer.note(&[ENUM, name].concat(), variants);
            // Mostly one that has more to show.
            let first = tracer.chance() % variants.len().max(1);
            let mut places = (first..variants.len()).chain(0..first);
            let unknown = places.find(|&place| tracer.node.parts.get(place).is_some_and(|it| !it.1.is_known()));
            let place = unknown.filter(|_| !tracer.chance().is_multiple_of(4)).unwrap_or(first);
            tracer.part(place, |tracer| visitor.visit_enum(Variant { place, tracer }))
        })
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Made<V::Value> {
        if may_ask_for_text::<V::Value>() { self.deserialize_str(visitor) } else { Err(EncodingError::Unsupported) }
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, _: V) -> Made<V::Value> {
        Err(EncodingError::Unsupported)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, _: V) -> Made<V::Value> {
        Err(EncodingError::Unsupported)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Makes one value of each of some parts.
struct Elements<'a> {
    tracer: Tracer<'a>,
    places: std::ops::Range<usize>,
}

impl<'de> de::SeqAccess<'de> for Elements<'_> {
    type Error = EncodingError;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Made<Option<S::Value>> {
        self.places.next().map(|place| self.tracer.part(place, |part| seed.deserialize(part))).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_> {
    type Error = EncodingError;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Made<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Made<S::Value> {
        de::SeqAccess::next_element_seed(self, seed)?.ok_or(EncodingError::Invalid)
    }
}

struct Variant<'a> {
    place: usize,
    tracer: Tracer<'a>,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = EncodingError;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Made<(S::Value, Self)> {
        Ok((seed.deserialize(U32Deserializer::<EncodingError>::new(self.place as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = EncodingError;

    fn unit_variant(mut self) -> Made<()> {
        self.tracer.note("()", NO_PARTS);
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Made<S::Value> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Made<V::Value> {
        de::Deserializer::deserialize_tuple(self.tracer, length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(mut self, fields: &[&str], visitor: V) -> Made<V::Value> {
        self.tracer.note("struct", fields);
        visitor.visit_seq(self.tracer.elements(fields.len()))
    }
}
