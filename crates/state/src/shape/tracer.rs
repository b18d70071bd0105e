//! A deserializer that makes values up, and notes what it is asked for.
//!
//! One pass sees one variant of each enum, so passes are repeated until nothing is left to see.

use std::any::type_name;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::de::value::U32Deserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

use super::{BYTES, ENUM, Shape};
use crate::EncodingError;

const MOST_PASSES: usize = 4096;
/// How far a type that contains itself is followed, in search of a value that ends.
const DEEPEST_REPEAT: usize = 16;

type Made<T> = Result<T, EncodingError>;

pub(super) fn trace<T: DeserializeOwned>() -> (Shape, Option<T>) {
    let (mut root, mut sample) = (Node::default(), None);
    for pass in 0..MOST_PASSES {
        let mut walk = Walk { pass, within: Vec::new(), repeats: 0 };
        // Hand-written code may panic on values that its own `Serialize` would never write.
        let made = catch_unwind(AssertUnwindSafe(|| T::deserialize(Tracer { node: &mut root, walk: &mut walk })));
        let Ok(made) = made else { break };
        sample = sample.or(made.ok());
        if root.is_seen() {
            break;
        }
    }
    (root.into_shape(), sample)
}

/// A [`Shape`] that is being found.
#[derive(Default)]
struct Node {
    kind: String,
    parts: Vec<(String, Node)>,
    visits: usize,
}

impl Node {
    fn is_seen(&self) -> bool {
        !self.kind.is_empty() && self.parts.iter().all(|(_, part)| part.is_seen())
    }

    fn into_shape(self) -> Shape {
        Shape { kind: self.kind, parts: self.parts.into_iter().map(|(name, it)| (name, it.into_shape())).collect() }
    }
}

struct Walk {
    pass: usize,
    /// The named types that are being deserialized, outermost first.
    within: Vec<&'static str>,
    /// How many of them lie within themselves.
    repeats: usize,
}

struct Tracer<'a> {
    node: &'a mut Node,
    walk: &'a mut Walk,
}

impl<'a> Tracer<'a> {
    fn note(&mut self, kind: &str, names: impl IntoIterator<Item: ToString>) {
        if self.node.kind.is_empty() {
            self.node.kind = kind.to_owned();
            self.node.parts = names.into_iter().map(|name| (name.to_string(), Node::default())).collect();
        }
        self.node.visits += 1;
    }

    fn part(&mut self, place: usize) -> Made<Tracer<'_>> {
        let (_, node) = self.node.parts.get_mut(place).ok_or(EncodingError::Invalid)?;
        Ok(Tracer { node, walk: self.walk })
    }

    /// Whether an option, a list or a map gets an element. Without one it is sure to be made, so that what follows it is
    /// reached even if the element refuses.
    fn is_filled(&self) -> bool {
        self.walk.repeats == 0 && !self.node.is_seen() && self.node.visits % 2 == 1
    }

    fn elements(self, count: usize) -> Elements<'a> {
        Elements { tracer: self, places: 0..count }
    }

    /// Runs `make` for the named type `T`. Within itself, `T` is only noted as such.
    fn named<T>(mut self, name: &str, make: impl FnOnce(Tracer<'_>) -> Made<T>) -> Made<T> {
        let (is_repeat, mut scratch) = (self.walk.within.contains(&type_name::<T>()), Node::default());
        if is_repeat {
            self.note(&format!("another {name}"), NO_PARTS);
        }
        if self.walk.repeats > DEEPEST_REPEAT {
            return Err(EncodingError::Invalid);
        }
        self.walk.within.push(type_name::<T>());
        self.walk.repeats += usize::from(is_repeat);
        let made = make(Tracer { node: if is_repeat { &mut scratch } else { self.node }, walk: self.walk });
        self.walk.repeats -= usize::from(is_repeat);
        self.walk.within.pop();
        made
    }

    /// A variant that has more to show, the least visited first. Failing that, each in turn.
    fn next_variant(&self) -> usize {
        let unseen = self.node.parts.iter().enumerate().filter(|(_, (_, variant))| !variant.is_seen());
        let unseen = unseen.min_by_key(|(_, (_, variant))| variant.visits).filter(|_| self.walk.repeats == 0);
        unseen.map_or((self.walk.pass + self.walk.repeats) % self.node.parts.len().max(1), |(place, _)| place)
    }
}

const NO_PARTS: [&str; 0] = [];

macro_rules! plain {
    ($($method:ident => $kind:expr, $visit:ident($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
            self.note($kind, NO_PARTS);
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Tracer<'_> {
    type Error = EncodingError;

    plain! {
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
        deserialize_str => "text", visit_str("1");
        deserialize_string => "text", visit_str("1");
        deserialize_bytes => BYTES, visit_bytes(&[1; 16]);
        deserialize_byte_buf => BYTES, visit_bytes(&[1; 16]);
        deserialize_unit => "()", visit_unit();
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
        self.note("option", [""]);
        if self.is_filled() { visitor.visit_some(self.part(0)?) } else { visitor.visit_none() }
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
            visitor.visit_newtype_struct(tracer.part(0)?)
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
            tracer.note(&format!("{ENUM} {name}"), variants);
            let place = tracer.next_variant();
            visitor.visit_enum(Variant { place, tracer: tracer.part(place)? })
        })
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Made<V::Value> {
        Err(EncodingError::Unsupported)
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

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
        self.places.next().map(|place| seed.deserialize(self.tracer.part(place)?)).transpose()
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
        Ok((seed.deserialize(U32Deserializer::new(self.place as u32))?, self))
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
