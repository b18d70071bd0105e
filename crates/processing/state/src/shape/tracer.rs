//! A deserializer that makes values up, and notes what it is asked for.
//!
//! One pass sees one variant of each enum, so passes are repeated until nothing is left to see.

use std::any::type_name;
use std::marker::PhantomData;
use std::mem::discriminant;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::Serialize;
use serde::de::value::U32Deserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};
use weir_catalog::Tokenizer;

use super::{BYTES, ENUM, Shape};
use crate::{EncodingError, encode};

const MOST_PASSES: usize = 4096;
/// How far a type that contains itself is followed, in search of a value that ends.
const DEEPEST_REPEAT: usize = 16;
/// Ends a type that contains itself under no name. An export's JSON can hold a shape of this depth.
const DEEPEST_PART: usize = 32;
const SAMPLES: usize = 12;
/// The first samples have small numbers, for types that refuse large ones.
const SMALL_SAMPLES: usize = 4;
/// So many that no hash set keeps their order by chance.
const LONG_LIST: usize = 16;
/// How many values a type is tried on beyond those that trace it, with choices and numbers left to chance.
const RANDOM_TRIES: usize = 256;

type Made<T> = Result<T, EncodingError>;

pub(super) fn trace<T: DeserializeOwned>() -> Shape {
    cover::<T>().0
}

/// The shape, and the values by which it was found.
pub(super) fn cover<T: DeserializeOwned>() -> (Shape, Vec<T>) {
    let (mut root, mut values) = (Node::default(), Vec::new());
    for pass in 0..MOST_PASSES {
        let Some(made) = make::<T>(&mut root, Walk { pass, ..Walk::default() }) else { break };
        values.extend(made);
        if root.is_seen() {
            break;
        }
    }
    (root.into_shape(), values)
}

/// `None` for each that the type refuses.
pub(super) fn samples<T: DeserializeOwned>() -> impl Iterator<Item = Option<T>> {
    let walks = (0..SAMPLES).map(|sample| Walk { pass: sample, sample, ..Walk::default() });
    walks.map_while(|walk| make(&mut Node::default(), walk)).map(Result::ok)
}

/// Whether `T` saves the numbers and texts of a sample with long lists in the order in which it was given them.
/// `None` for each sample that it refuses.
pub(super) fn keeps_order<T: Serialize + DeserializeOwned>() -> impl Iterator<Item = Option<bool>> {
    let try_sample = |sample| {
        let (node, walk) = (&mut Node::default(), &mut Walk { pass: sample, sample, ..Walk::default() });
        walk.given = Some(Vec::new());
        let mut saved = Vec::new();
        encode(&Tracer { node, walk, depth: 0 }.make(PhantomData::<T>).ok()?, &mut saved);
        let mut saved = saved.into_iter();
        Some(walk.given.take()?.into_iter().all(|given| saved.any(|byte| byte == given)))
    };
    (SMALL_SAMPLES..SAMPLES).map_while(move |sample| catch_unwind(AssertUnwindSafe(|| try_sample(sample))).ok())
}

/// What came of trying a type on made-up values.
#[derive(Clone, Copy, Default)]
pub(crate) struct Trial {
    /// The type, or the test of a value, said [`EncodingError::Unsupported`].
    pub is_unsupported: bool,
    /// Some part of the type may have been in no value that passed, or may be left out of other values in silence.
    pub has_gaps: bool,
    pub has_enum: bool,
}

/// Gives `test` values that have every part of `T` between them, as far as `T` lets them be made.
pub(crate) fn try_out<T: DeserializeOwned>(test: impl Fn(T) -> Made<()>) -> Trial {
    let (mut trial, mut root) = (Trial::default(), Node::default());
    let mut attempt = |node: &mut Node, walk| {
        let made = make::<T>(node, walk)?;
        let outcome = catch_unwind(AssertUnwindSafe(|| made.and_then(&test))).ok()?;
        trial.is_unsupported |= outcome == Err(EncodingError::Unsupported);
        Some(outcome.is_ok())
    };
    let mut has_gaps = false;
    for pass in 0..MOST_PASSES {
        let has_passed = attempt(&mut root, Walk { pass, ..Walk::default() });
        has_gaps |= has_passed != Some(true);
        if has_passed.is_none() || root.is_seen() {
            break;
        }
    }
    for pass in 0..RANDOM_TRIES {
        let walk = Walk { pass, sample: SMALL_SAMPLES + pass, is_random: true, ..Walk::default() };
        if attempt(&mut Node::default(), walk).is_none() {
            break;
        }
    }
    Trial { has_gaps: has_gaps || !root.is_seen() || root.has_unnamed_fields(), has_enum: root.has_enum(), ..trial }
}

/// `None` if it panics, as hand-written code may on values that its own `Serialize` would never write.
fn make<T: DeserializeOwned>(node: &mut Node, mut walk: Walk) -> Option<Made<T>> {
    catch_unwind(AssertUnwindSafe(|| Tracer { node, walk: &mut walk, depth: 0 }.make(PhantomData::<T>))).ok()
}

/// A [`Shape`] that is being found.
#[derive(Default)]
struct Node {
    kind: String,
    parts: Vec<(String, Node)>,
    visits: usize,
    /// Whether it is a tuple struct or variant. Serde does not tell an encoder when it skips one of their fields.
    is_unnamed: bool,
    /// The Rust type that was asked for here, unless it is one of the standard library's.
    wanted: Option<&'static str>,
    /// The Rust type that serde's derived code makes of the parts.
    composed: Option<&'static str>,
}

impl Node {
    fn is_seen(&self) -> bool {
        !self.kind.is_empty() && self.parts.iter().all(|(_, part)| part.is_seen())
    }

    fn has_enum(&self) -> bool {
        self.kind.starts_with(ENUM) || self.parts.iter().any(|(_, part)| part.has_enum())
    }

    fn has_unnamed_fields(&self) -> bool {
        self.is_unnamed || self.parts.iter().any(|(_, part)| part.has_unnamed_fields())
    }

    fn into_shape(self) -> Shape {
        let parts = self.parts.into_iter().map(|(name, it)| (name, it.into_shape())).collect();
        Shape { kind: self.kind, parts, is_converted: self.wanted.is_some() && self.wanted != self.composed }
    }
}

/// A type's `name`, or that of what it merely wraps, unless that is a type whose encoding serde itself defines.
fn custom_name(mut name: &'static str) -> Option<&'static str> {
    const WRAPPERS: &[&str] = &["Box", "Rc", "Arc", "Cow", "Cell", "RefCell", "Mutex", "RwLock", "Reverse", "Wrapping"];
    loop {
        // A type that is declared inside a method, as `serde(with)` declares one.
        if name.starts_with('<') {
            return Some(name);
        }
        let (path, argument) = name.split_once('<').unwrap_or((name, ""));
        let (root, _) = path.split_once("::").filter(|_| !name.starts_with(['(', '[', '&']))?;
        if !["core", "alloc", "std"].contains(&root) {
            return Some(name);
        }
        path.rsplit("::").next().filter(|last| WRAPPERS.contains(last))?;
        name = argument.strip_suffix('>')?.trim_start_matches("'_, ");
    }
}

/// They are all saved alike, but a set would lose a list's repeats, and a heap its order.
fn kind_of_list(name: &str) -> &'static str {
    match name.split('<').next().and_then(|path| path.rsplit("::").next()).unwrap_or(name) {
        "BTreeSet" | "HashSet" => "set",
        "BinaryHeap" => "heap",
        _ => "list",
    }
}

#[derive(Default)]
struct Walk {
    pass: usize,
    /// In sample 0 every number is 1. A shape is traced with that.
    sample: usize,
    /// Whether chance picks the variants and what is left empty. The numbers are then 0 or 1.
    is_random: bool,
    /// How many numbers have been made up.
    drawn: u64,
    /// The named types that are being deserialized, outermost first.
    within: Vec<&'static str>,
    /// How many of them lie within themselves.
    repeats: usize,
    /// The encoded numbers and texts so far, in a walk that makes long lists.
    given: Option<Vec<u8>>,
}

impl Walk {
    fn give<T: Serialize>(&mut self, value: T) -> T {
        self.given.iter_mut().for_each(|given| encode(&value, given));
        value
    }

    fn draw(&mut self) -> u64 {
        let chance = self.chance();
        match self.sample {
            _ if self.is_random => chance % 2,
            0 => 1,
            small @ ..SMALL_SAMPLES => small as u64 + self.drawn,
            _ => chance,
        }
    }

    fn chance(&mut self) -> u64 {
        self.drawn += 1;
        Tokenizer::new(self.sample as _).integer(self.drawn).0
    }
}

struct Tracer<'a> {
    node: &'a mut Node,
    walk: &'a mut Walk,
    depth: usize,
}

impl<'a> Tracer<'a> {
    fn note(&mut self, kind: &str, names: impl IntoIterator<Item: ToString>) {
        if self.node.kind.is_empty() {
            self.node.kind = kind.to_owned();
            self.node.parts = names.into_iter().map(|name| (name.to_string(), Node::default())).collect();
        }
        self.node.visits += 1;
    }

    fn make<'de, S: DeserializeSeed<'de>>(self, seed: S) -> Made<S::Value> {
        self.node.wanted = custom_name(type_name::<S::Value>());
        seed.deserialize(self)
    }

    /// A visitor that somebody has written may make anything of the parts. So may a `Deserialize` that calls what
    /// `serde(remote)` has derived, which lies in no `impl` of that trait.
    fn compose<'de, V: Visitor<'de>>(&mut self) {
        let home = type_name::<V>().split_once("::__Visitor").and_then(|(path, _)| path.rsplit_once("::_::<impl "));
        let implemented = home.and_then(|(_, it)| Some(it.split_once(" for ")?.0));
        // If another `impl` is named first, that only surrounds the type.
        let is_derived = implemented.is_some_and(|it| it.contains("Deserialize") && !it.contains("<impl "));
        self.node.composed = is_derived.then(type_name::<V::Value>);
    }

    fn part(&mut self, place: usize) -> Made<Tracer<'_>> {
        let part = self.node.parts.get_mut(place).filter(|_| self.depth < DEEPEST_PART);
        Ok(Tracer { node: &mut part.ok_or(EncodingError::Invalid)?.1, walk: self.walk, depth: self.depth + 1 })
    }

    /// Whether an option, a list or a map gets an element. Without one it is sure to be made, so that what follows it is
    /// reached even if the element refuses.
    fn is_filled(&mut self) -> bool {
        if self.walk.is_random {
            return self.walk.repeats == 0 && !self.walk.chance().is_multiple_of(4);
        }
        // In a long list, each element must differ from the others.
        self.walk.repeats == 0 && (self.walk.given.is_some() || !self.node.is_seen() && self.node.visits % 2 == 1)
    }

    fn elements(self, count: usize) -> Elements<'a> {
        Elements { tracer: self, places: Vec::from_iter(0..count).into_iter() }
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
        let (node, depth) = if is_repeat { (&mut scratch, 0) } else { (self.node, self.depth) };
        let made = make(Tracer { node, walk: self.walk, depth });
        self.walk.repeats -= usize::from(is_repeat);
        self.walk.within.pop();
        made
    }

    /// A variant that has more to show, the least visited first. Failing that, each in turn.
    fn next_variant(&mut self) -> usize {
        if self.walk.is_random && self.walk.repeats == 0 {
            return self.walk.chance() as usize % self.node.parts.len().max(1);
        }
        let unseen = self.node.parts.iter().enumerate().filter(|(_, (_, variant))| !variant.is_seen());
        let is_searching = self.walk.repeats == 0 && self.walk.sample == 0;
        let unseen = unseen.min_by_key(|(_, (_, variant))| variant.visits).filter(|_| is_searching);
        unseen.map_or((self.walk.pass + self.walk.repeats) % self.node.parts.len().max(1), |(place, _)| place)
    }
}

const NO_PARTS: [&str; 0] = [];

macro_rules! plain {
    ($($method:ident => $kind:expr, $visit:ident(|$number:ident| $value:expr);)*) => {$(
        fn $method<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
            let is_non_zero = type_name::<V::Value>().starts_with("core::num::nonzero::");
            self.note(&[if is_non_zero { "non-zero " } else { "" }, $kind].concat(), NO_PARTS);
            let $number = self.walk.draw();
            visitor.$visit(self.walk.give($value))
        }
    )*};
}

/// Digits are the likeliest to be accepted, and only letters show whether case matters.
fn text(number: u64) -> String {
    if number <= u32::MAX.into() { number.to_string() } else { format!("{number:X}-key") }
}

impl<'de> de::Deserializer<'de> for Tracer<'_> {
    type Error = EncodingError;

    plain! {
        deserialize_bool => "bool", visit_bool(|number| number % 2 == 1);
        deserialize_i8 => "i8", visit_i8(|number| number as i8);
        deserialize_i16 => "i16", visit_i16(|number| number as i16);
        deserialize_i32 => "i32", visit_i32(|number| number as i32);
        deserialize_i64 => "i64", visit_i64(|number| number as i64);
        deserialize_i128 => "i128", visit_i128(|number| number.into());
        deserialize_u8 => "u8", visit_u8(|number| number as u8);
        deserialize_u16 => "u16", visit_u16(|number| number as u16);
        deserialize_u32 => "u32", visit_u32(|number| number as u32);
        deserialize_u64 => "u64", visit_u64(|number| number);
        deserialize_u128 => "u128", visit_u128(|number| number.into());
        deserialize_f32 => "f32", visit_f32(|number| number as f32);
        deserialize_f64 => "f64", visit_f64(|number| number as f64);
        deserialize_char => "char", visit_char(|number| char::from(b'0' + (number % 64) as u8));
        deserialize_str => "text", visit_string(|number| text(number));
        deserialize_string => "text", visit_string(|number| text(number));
        deserialize_bytes => BYTES, visit_byte_buf(|number| number.to_le_bytes().repeat(2));
        deserialize_byte_buf => BYTES, visit_byte_buf(|number| number.to_le_bytes().repeat(2));
    }

    fn deserialize_unit<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
        self.note("()", NO_PARTS);
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
        self.note("option", [""]);
        if !self.is_filled() {
            return visitor.visit_none();
        }
        let part = self.part(0)?;
        let inner = type_name::<V::Value>().split_once('<').and_then(|(_, inner)| inner.strip_suffix('>'));
        part.node.wanted = inner.and_then(custom_name);
        visitor.visit_some(part)
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
        self.note(kind_of_list(type_name::<V::Value>()), ["element"]);
        let is_long = self.walk.given.is_some() && self.node.visits == 1;
        let count = usize::from(self.is_filled()) * if is_long { LONG_LIST } else { 1 };
        visitor.visit_seq(Elements { tracer: self, places: vec![0; count].into_iter() })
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
        self.compose::<V>();
        self.note(&format!("struct {name}"), NO_PARTS);
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(mut self, name: &'static str, visitor: V) -> Made<V::Value> {
        self.compose::<V>();
        self.named(name, |mut tracer| {
            tracer.note(&format!("struct {name}"), [""]);
            // This way in tells which type the field has, and the other does not.
            visitor.visit_seq(tracer.elements(1))
        })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        mut self,
        name: &'static str,
        length: usize,
        visitor: V,
    ) -> Made<V::Value> {
        self.compose::<V>();
        self.named(name, |mut tracer| {
            tracer.note(&format!("struct {name}"), 0..length);
            tracer.node.is_unnamed = true;
            visitor.visit_seq(tracer.elements(length))
        })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        mut self,
        name: &'static str,
        fields: &[&str],
        visitor: V,
    ) -> Made<V::Value> {
        self.compose::<V>();
        self.named(name, |mut tracer| {
            tracer.note(&format!("struct {name}"), fields);
            visitor.visit_seq(tracer.elements(fields.len()))
        })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        mut self,
        name: &'static str,
        variants: &[&str],
        visitor: V,
    ) -> Made<V::Value> {
        self.compose::<V>();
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
    places: std::vec::IntoIter<usize>,
}

impl<'de> de::SeqAccess<'de> for Elements<'_> {
    type Error = EncodingError;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Made<Option<S::Value>> {
        self.places.next().map(|place| self.tracer.part(place)?.make(seed)).transpose()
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
        let variant = seed.deserialize(U32Deserializer::new(self.place as u32))?;
        // Aliases leave names without a number of their own, which `serde(other)` would hide by taking any number.
        let is_its_own = !type_name::<S::Value>().ends_with("::__Field")
            || format!("{:?}", discriminant(&variant)).ends_with(&format!("({})", self.place));
        is_its_own.then_some((variant, self)).ok_or(EncodingError::Invalid)
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = EncodingError;

    fn unit_variant(mut self) -> Made<()> {
        self.tracer.note("()", NO_PARTS);
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Made<S::Value> {
        self.tracer.make(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Made<V::Value> {
        self.tracer.node.is_unnamed = true;
        de::Deserializer::deserialize_tuple(self.tracer, length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(mut self, fields: &[&str], visitor: V) -> Made<V::Value> {
        self.tracer.note("struct", fields);
        visitor.visit_seq(self.tracer.elements(fields.len()))
    }
}
