//! Finds what a serde type consists of, by letting it deserialize itself from made-up values.
//!
//! The samples of released versions hold checksums of these shapes, and these values. So neither may change.

use std::any::type_name;
use std::marker::PhantomData;

use serde::de::value::U32Deserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Error as _, Visitor};

/// One walk through a type sees one variant of each enum.
const MOST_WALKS: usize = 4096;
/// How far a type that contains itself is followed, in search of a value that ends.
const DEEPEST_REPEAT: usize = 16;
/// Ends a type that contains itself under no name.
const DEEPEST_PART: usize = 32;

type Error = de::value::Error;
type Made<T> = Result<T, Error>;

/// A type's name and its parts, as serde sees them.
#[derive(Debug)]
#[expect(dead_code, reason = "its `Debug` form is what counts")]
pub struct Shape {
    /// Such as `u64`, `list` or `struct Bill`. It is empty if this part was not reached.
    kind: String,
    parts: Vec<(String, Shape)>,
    /// Whether code of the type's own stands between these parts and its value.
    is_converted: bool,
}

/// The shape of `T`, and made-up values that have every field and variant between them.
pub fn trace<T: DeserializeOwned>() -> (Shape, Vec<T>) {
    let (mut root, mut values) = (Node::default(), Vec::new());
    for pass in 0..MOST_WALKS {
        let walk = &mut Walk { pass, within: Vec::new(), repeats: 0 };
        values.extend(Tracer { node: &mut root, walk, depth: 0 }.make(PhantomData::<T>));
        if root.is_seen() {
            break;
        }
    }
    (root.into_shape(), values)
}

struct Walk {
    pass: usize,
    /// The named types that are being deserialized, and how many of them lie within themselves.
    within: Vec<&'static str>,
    repeats: usize,
}

/// A [`Shape`] that is being found.
#[derive(Default)]
struct Node {
    kind: String,
    parts: Vec<(String, Node)>,
    visits: usize,
    /// The Rust type that was asked for here, unless it is one of the standard library's.
    wanted: Option<&'static str>,
    /// The Rust type that serde's derived code makes of the parts.
    composed: Option<&'static str>,
}

impl Node {
    fn is_seen(&self) -> bool {
        !self.kind.is_empty() && self.parts.iter().all(|(_, part)| part.is_seen())
    }

    fn into_shape(self) -> Shape {
        let is_converted = self.wanted.is_some() && self.wanted != self.composed;
        let parts = self.parts.into_iter().map(|(name, it)| (name, it.into_shape())).collect();
        Shape { kind: self.kind, parts, is_converted }
    }
}

fn give_up<T>() -> Made<T> {
    Err(Error::custom("no value can be made up"))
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

fn short_name(name: &str) -> &str {
    name.split('<').next().and_then(|path| path.rsplit("::").next()).unwrap_or(name)
}

/// They are all saved alike, but a set would lose a list's repeats, and a heap its order.
fn kind_of_list(name: &str) -> &'static str {
    match short_name(name) {
        "BTreeSet" | "HashSet" => "set",
        "BinaryHeap" => "heap",
        _ => "list",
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
        let Some((_, node)) = part else { return give_up() };
        Ok(Tracer { node, walk: self.walk, depth: self.depth + 1 })
    }

    /// Whether an option, a list or a map gets an element. Without one it is sure to be made, so that what follows it is
    /// reached even if the element refuses.
    fn is_filled(&mut self) -> bool {
        self.walk.repeats == 0 && !self.node.is_seen() && self.node.visits % 2 == 1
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
            return give_up();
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
        let unseen = self.node.parts.iter().enumerate().filter(|(_, (_, variant))| !variant.is_seen());
        let is_searching = self.walk.repeats == 0;
        let unseen = unseen.min_by_key(|(_, (_, variant))| variant.visits).filter(|_| is_searching);
        unseen.map_or((self.walk.pass + self.walk.repeats) % self.node.parts.len().max(1), |(place, _)| place)
    }
}

const NO_PARTS: [&str; 0] = [];

macro_rules! plain {
    ($($method:ident => $kind:expr, $visit:ident($value:expr);)*) => {$(
        fn $method<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
            let is_non_zero = type_name::<V::Value>().starts_with("core::num::nonzero::");
            self.note(&[if is_non_zero { "non-zero " } else { "" }, $kind].concat(), NO_PARTS);
            visitor.$visit($value)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Tracer<'_> {
    type Error = Error;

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
        deserialize_str => "text", visit_string("1".to_owned());
        deserialize_string => "text", visit_string("1".to_owned());
        deserialize_bytes => "bytes", visit_byte_buf(1u64.to_le_bytes().repeat(2));
        deserialize_byte_buf => "bytes", visit_byte_buf(1u64.to_le_bytes().repeat(2));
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
        let count = usize::from(self.is_filled());
        visitor.visit_seq(Elements { tracer: self, places: vec![0; count].into_iter() })
    }

    fn deserialize_map<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
        self.note("map", ["key", "value"]);
        let count = usize::from(self.is_filled());
        visitor.visit_map(Elements { tracer: self, places: [0, 1].repeat(count).into_iter() })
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
            tracer.note(&format!("enum {name}"), variants);
            let place = tracer.next_variant();
            visitor.visit_enum(Variant { place, tracer: tracer.part(place)? })
        })
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Made<V::Value> {
        give_up()
    }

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
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Made<Option<S::Value>> {
        let Some(place) = self.places.next() else { return Ok(None) };
        self.tracer.part(place)?.make(seed).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Made<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Made<S::Value> {
        de::SeqAccess::next_element_seed(self, seed)?.map_or_else(give_up, Ok)
    }
}

struct Variant<'a> {
    place: usize,
    tracer: Tracer<'a>,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Made<(S::Value, Self)> {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.place as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(mut self) -> Made<()> {
        self.tracer.note("()", NO_PARTS);
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Made<S::Value> {
        self.tracer.make(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Made<V::Value> {
        de::Deserializer::deserialize_tuple(self.tracer, length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(mut self, fields: &[&str], visitor: V) -> Made<V::Value> {
        self.tracer.note("struct", fields);
        visitor.visit_seq(self.tracer.elements(fields.len()))
    }
}
