//! A deserializer that makes a value up, and notes what it is asked for.

use std::any::type_name;
use std::mem::discriminant;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use serde::de::value::{SeqDeserializer, U32Deserializer, U64Deserializer};
use serde::de::{self, DeserializeSeed, IgnoredAny, Visitor};
use weir_packed::may_ask_for_text;

use super::fidelity::{Probe, number_in};
use super::hints::{Hint, Path};
use super::skipped::Memory;
use super::spelling::Leaf;
use super::walk::Walk;
use super::{BYTES, ENUM, Shape};
use crate::encoding::is_standard;
use crate::{EncodingError, encode};

/// How far a type that contains itself is followed, in search of a value that ends.
const DEEPEST_REPEAT: usize = 16;
/// Ends a type that contains itself under no name. An export's JSON can hold a shape of this depth.
const DEEPEST_PART: usize = 32;
/// So many that no hash set keeps their order by chance.
const LONG_LIST: usize = 16;

pub(super) type Made<T> = Result<T, EncodingError>;

/// A [`Shape`] that is being found.
#[derive(Default)]
pub(super) struct Node {
    pub kind: String,
    pub parts: Vec<(String, Node)>,
    visits: usize,
    /// Whether it is a tuple struct or variant. Serde does not tell an encoder when it skips one of their fields.
    is_unnamed: bool,
    /// The Rust type that was asked for here, unless it is one of the standard library's.
    wanted: Option<&'static str>,
    /// The Rust type that serde's derived code makes of the parts.
    pub composed: Option<&'static str>,
    /// The memory that each of those two takes.
    pub wanted_memory: Option<Memory>,
    pub composed_memory: Option<Memory>,
    /// Whether it has refused its last value, and there are others to try.
    is_refusing: bool,
    /// Whether it only stands for an alias, which serde lists among the names.
    pub is_spare: bool,
    /// Whether it calls `deserialize_any`.
    takes_any_kind: bool,
    /// The part that has ended the last walk for good.
    stuck_at: Option<usize>,
    /// How often a walk has gone straight here, past such a part.
    leaps: usize,
}

impl Node {
    pub fn has_hidden_parts(&self) -> bool {
        self.kind.is_empty() && !self.is_spare || self.parts.iter().any(|(_, part)| part.has_hidden_parts())
    }

    pub fn is_seen(&self) -> bool {
        !self.kind.is_empty() && !self.is_refusing && self.parts.iter().all(|(_, part)| part.is_seen())
    }

    pub fn has_enum(&self) -> bool {
        self.kind.starts_with(ENUM) || self.parts.iter().any(|(_, part)| part.has_enum())
    }

    pub fn has_open_kinds(&self) -> bool {
        self.takes_any_kind || self.parts.iter().any(|(_, part)| part.has_open_kinds())
    }

    /// So many passes of a sample take each variant of each enum in turn.
    pub fn most_variants(&self) -> usize {
        let own = if self.kind.starts_with(ENUM) { self.parts.len() } else { 1 };
        self.parts.iter().map(|(_, part)| part.most_variants()).fold(own, usize::max)
    }

    pub fn has_unnamed_fields(&self) -> bool {
        self.is_unnamed || self.parts.iter().any(|(_, part)| part.has_unnamed_fields())
    }

    fn is_converted(&self) -> bool {
        self.wanted.is_some() && self.wanted != self.composed
    }

    /// Whether its value is just its parts. That of a `Duration` is not: it carries nanoseconds over.
    fn keeps_its_parts(&self) -> bool {
        !self.is_converted() && (self.composed.is_some() || !self.kind.starts_with("struct "))
    }

    pub fn into_shape(self) -> Shape {
        let is_converted = self.is_converted();
        let parts = self.parts.into_iter().map(|(name, it)| (name, it.into_shape())).collect();
        Shape { kind: self.kind, parts, is_converted }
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

pub(super) fn short_name(name: &str) -> &str {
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

pub(super) struct Tracer<'a> {
    node: &'a mut Node,
    walk: &'a mut Walk,
    depth: usize,
    path: Path,
    /// Whether all that lies around it [keeps its parts](Node::keeps_its_parts).
    is_kept: bool,
}

impl<'a> Tracer<'a> {
    pub fn new(node: &'a mut Node, walk: &'a mut Walk) -> Tracer<'a> {
        Tracer { node, walk, depth: 0, path: Path::default(), is_kept: true }
    }

    fn again(&mut self) -> Tracer<'_> {
        Tracer { node: self.node, walk: self.walk, depth: self.depth, path: self.path, is_kept: self.is_kept }
    }

    fn note(&mut self, kind: &str, names: impl IntoIterator<Item: ToString>) {
        if self.node.kind.is_empty() {
            self.node.kind = kind.to_owned();
            self.node.parts = names.into_iter().map(|name| (name.to_string(), Node::default())).collect();
        }
        self.node.visits += 1;
    }

    pub fn make<'de, S: DeserializeSeed<'de>>(mut self, seed: S) -> Made<S::Value> {
        self.node.wanted = custom_name(type_name::<S::Value>());
        // A weak pointer keeps nothing of what it reads.
        self.is_kept &= !type_name::<S::Value>().contains("::Weak<");
        self.node.wanted_memory = Some(Memory::of::<S::Value>());
        let value = self.again().attempt(|tracer| seed.deserialize(tracer))?;
        if let Some([given, encoded]) = self.walk.wrapped.take()
            && number_in(&value) == Some(given)
        {
            self.walk.awkward.get_or_insert_default().push(encoded);
        }
        Ok(value)
    }

    /// Makes up a number, a text or bytes.
    fn leaf<T: Leaf>(self, value: impl FnOnce(u64, &Walk) -> T) -> T {
        let is_wrapped = self.walk.probe == Probe::Wrappers
            && self.is_kept
            && self.node.is_converted()
            && self.walk.hint.is_none()
            && self.node.wanted_memory.is_some_and(|memory| memory == Memory::of::<T>() && memory.is_like_a_number());
        let is_kept = self.walk.awkward.is_some() && self.keeps_its_parts();
        self.walk.is_awkward = is_kept || is_wrapped;
        let value = value(self.walk.draw(), self.walk);
        self.walk.is_awkward = is_kept;
        self.walk.wrapped = is_wrapped.then(|| {
            let mut encoded = Vec::new();
            encode(&value, &mut encoded);
            [value.hashed(), encoded]
        });
        self.walk.give(value)
    }

    /// Runs the code of this part's type, on what its hint says.
    fn attempt<T>(self, make: impl FnOnce(Tracer<'_>) -> Made<T>) -> Made<T> {
        let (mut make, mut value) = (Some(make), None);
        self.attempt_any(&mut |tracer| make.take().expect("it runs once")(tracer).map(|made| value = Some(made)))?;
        value.ok_or(EncodingError::Invalid)
    }

    /// This is compiled once, and not for each part of each type.
    fn attempt_any(mut self, make: &mut dyn FnMut(Tracer<'_>) -> Made<()>) -> Made<()> {
        let Some(hint) = self.walk.hints.as_ref().map(|hints| hints.by_path.get(&self.path).copied()) else {
            return make(self);
        };
        self.node.is_refusing = false;
        if hint == Some(Hint::Panics) && !self.node.kind.is_empty() {
            return self.walk.give_up();
        }
        let (outer, repeats, within) = (self.walk.hint, self.walk.repeats, self.walk.within.len());
        self.walk.hint = hint.filter(|hint| hint.candidate().is_some()).or(outer);
        self.walk.is_explained = false;
        let made = match self.walk.is_searching {
            true => catch_unwind(AssertUnwindSafe(|| make(self.again()))).ok(),
            false => Some(make(self.again())),
        };
        (self.walk.hint, self.walk.repeats) = (outer, repeats);
        self.walk.within.truncate(within);
        match made {
            None => self.learn(hint, Hint::Panics),
            Some(Err(EncodingError::Invalid)) if self.walk.is_searching && !self.walk.is_explained => {
                let real_texts = self.walk.hints.as_ref().map_or(0, |hints| hints.real_texts.len());
                let next = Hint::after(hint, &self.node.kind, !self.node.parts.is_empty(), real_texts);
                self.learn(hint, next)
            }
            Some(made) => made,
        }
    }

    fn learn<T>(self, before: Option<Hint>, hint: Hint) -> Made<T> {
        self.node.is_refusing = hint.candidate().is_some();
        self.walk.has_new_hint |= before != Some(hint);
        self.walk.hints.get_or_insert_default().by_path.insert(self.path, hint);
        self.walk.give_up()
    }

    /// Makes the fields of a struct in turn. If one has stood in the way, it shows a later one instead: derived code takes
    /// them in any order from a map.
    fn fields<'de, V: Visitor<'de>>(mut self, count: usize, visitor: V) -> Made<V::Value> {
        let stuck_at = self.node.stuck_at.take().filter(|_| type_name::<V>().contains("::__Visitor"));
        let later = self.node.parts.iter_mut().enumerate().filter(|(place, _)| stuck_at.is_some_and(|it| it < *place));
        if let Some((place, (_, part))) = later.filter(|(_, (_, it))| !it.is_seen()).min_by_key(|(_, (_, it))| it.leaps)
        {
            part.leaps += 1;
            return visitor.visit_map(Leap { place, tracer: self.part(place)? });
        }
        let value = visitor.visit_seq(self.again().elements(count))?;
        self.node.parts.iter_mut().for_each(|(_, part)| part.is_spare = part.kind.is_empty());
        Ok(value)
    }

    /// A visitor that somebody has written may make anything of the parts. So may a `Deserialize` that calls what
    /// `serde(remote)` has derived, which lies in no `impl` of that trait.
    fn compose<'de, V: Visitor<'de>>(&mut self) {
        let home = type_name::<V>().split_once("::__Visitor").and_then(|(path, _)| path.rsplit_once("::_::<impl "));
        let implemented = home.and_then(|(_, it)| Some(it.split_once(" for ")?.0));
        // If another `impl` is named first, that only surrounds the type.
        let is_derived = implemented.is_some_and(|it| it.contains("Deserialize") && !it.contains("<impl "));
        self.node.composed = is_derived.then(type_name::<V::Value>);
        self.node.composed_memory = is_derived.then(Memory::of::<V::Value>);
    }

    fn part(&mut self, place: usize) -> Made<Tracer<'_>> {
        let is_kept = self.keeps_its_parts();
        let part = self.node.parts.get_mut(place).filter(|_| self.depth < DEEPEST_PART);
        let Some((_, node)) = part else { return self.walk.give_up() };
        Ok(Tracer { node, walk: self.walk, depth: self.depth + 1, path: self.path.part(place), is_kept })
    }

    fn keeps_its_parts(&self) -> bool {
        self.is_kept && self.node.keeps_its_parts()
    }

    /// Whether an option, a list or a map gets an element. Without one it is sure to be made, so that what follows it is
    /// reached even if the element refuses.
    fn is_filled(&mut self) -> bool {
        if self.walk.hint.is_some() || self.walk.awkward.is_some() && !self.walk.is_random {
            return self.walk.repeats == 0;
        }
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
            return self.walk.give_up();
        }
        self.walk.all_repeats += usize::from(is_repeat);
        self.walk.within.push(type_name::<T>());
        self.walk.repeats += usize::from(is_repeat);
        let (node, depth) = if is_repeat { (&mut scratch, 0) } else { (self.node, self.depth) };
        let is_kept = self.is_kept && !is_repeat;
        let made = make(Tracer { node, walk: self.walk, depth, path: Path::of::<T>(), is_kept });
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
    ($($method:ident => $kind:expr, $visit:ident(|$number:ident $(, $walk:ident)?| $value:expr);)*) => {$(
        fn $method<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
            let is_non_zero = type_name::<V::Value>().starts_with("core::num::nonzero::");
            self.note(&[if is_non_zero { "non-zero " } else { "" }, $kind].concat(), NO_PARTS);
            visitor.$visit(self.leaf(|$number, _walk| {
                $(let $walk = _walk;)?
                $value
            }))
        }
    )*};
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
        deserialize_f32 => "f32", visit_f32(|number, walk| walk.narrow_float(number));
        deserialize_f64 => "f64", visit_f64(|number, walk| walk.float(number));
        deserialize_char => "char", visit_char(|number| char::from(b'0' + (number % 64) as u8));
        deserialize_str => "text", visit_string(|number, walk| walk.text(number));
        deserialize_string => "text", visit_string(|number, walk| walk.text(number));
        deserialize_bytes => BYTES, visit_byte_buf(|number, walk| walk.bytes(number));
        deserialize_byte_buf => BYTES, visit_byte_buf(|number, walk| walk.bytes(number));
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
        part.attempt(|part| visitor.visit_some(part))
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
        self.note(kind_of_list(type_name::<V::Value>()), ["element"]);
        let shows_order = self.walk.awkward.is_some() && self.node.kind == "list" && self.keeps_its_parts();
        let is_long = (self.walk.given.is_some() || shows_order) && self.node.visits == 1;
        let count = usize::from(self.is_filled()) * if is_long { LONG_LIST } else { 1 };
        visitor.visit_seq(Elements { tracer: self, places: vec![0; count].into_iter() })
    }

    fn deserialize_map<V: Visitor<'de>>(mut self, visitor: V) -> Made<V::Value> {
        self.note("map", ["key", "value"]);
        let is_long = self.walk.probe == Probe::Maps && self.keeps_its_parts() && self.node.visits == 1;
        let count = usize::from(self.is_filled()) * if is_long { LONG_LIST } else { 1 };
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
        let is_duration = type_name::<V::Value>() == type_name::<Duration>() && self.node.wanted.is_none();
        if is_duration && self.is_kept && self.walk.awkward.is_some() {
            return visitor.visit_seq(SeqDeserializer::new(self.walk.awkward_duration().into_iter()));
        }
        self.named(name, |mut tracer| {
            tracer.note(&format!("struct {name}"), fields);
            tracer.fields(fields.len(), visitor)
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
            let ending = tracer.walk.endings.get(type_name::<V::Value>()).filter(|_| tracer.walk.is_cut_short());
            let place = ending.copied().filter(|_| tracer.walk.repeats > 0).unwrap_or_else(|| tracer.next_variant());
            let place = tracer.walk.variant_counts.get(type_name::<V::Value>()).map_or(place, |count| place % count);
            let is_kept = tracer.keeps_its_parts();
            if let Some(all) = tracer.walk.awkward.as_mut().filter(|_| is_kept) {
                encode(&place, all.push_mut(Vec::new()));
            }
            let value = visitor.visit_enum(Variant { place, tracer: tracer.part(place)? })?;
            tracer.walk.endings.entry(type_name::<V::Value>()).or_insert(place);
            Ok(value)
        })
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Made<V::Value> {
        let hint = self.walk.hints.as_ref().and_then(|hints| hints.by_path.get(&self.path));
        if !may_ask_for_text::<V::Value>() || hint == Some(&Hint::TakesNone) {
            return Err(EncodingError::Unsupported);
        }
        self.node.takes_any_kind = true;
        // Whatever it makes of a number must be written as text too.
        if self.walk.is_random && self.walk.pass % 2 == 1 {
            visitor.visit_u64(0)
        } else {
            self.deserialize_str(visitor)
        }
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
    places: std::vec::IntoIter<usize>,
}

impl<'de> de::SeqAccess<'de> for Elements<'_> {
    type Error = EncodingError;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Made<Option<S::Value>> {
        let Some(place) = self.places.next() else { return Ok(None) };
        let made = self.tracer.part(place)?.make(seed);
        if made.is_err() && self.tracer.walk.is_searching && !self.tracer.walk.has_new_hint {
            self.tracer.node.stuck_at = Some(place);
        }
        made.map(Some)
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

    /// A search sees the value even if the key refuses.
    fn next_entry_seed<K, V>(&mut self, key: K, value: V) -> Made<Option<(K::Value, V::Value)>>
    where
        K: DeserializeSeed<'de>,
        V: DeserializeSeed<'de>,
    {
        let noted = |walk: &Walk| walk.awkward.as_ref().map_or(0, Vec::len);
        let before = noted(self.tracer.walk);
        let key = self.next_key_seed(key);
        // A later entry may have an equal key. Of this one only the key is then left, and only if equal keys look alike.
        let sure_to_stay = if is_standard::<K::Value>() { noted(self.tracer.walk) } else { before };
        let entry = match key {
            Err(error) if self.tracer.walk.is_searching => {
                self.next_value_seed(value)?;
                self.tracer.walk.is_explained = true;
                Err(error)
            }
            key => key?.map(|key| Ok((key, self.next_value_seed(value)?))).transpose(),
        };
        if let Walk { probe: Probe::Maps, awkward: Some(noted), .. } = self.tracer.walk {
            noted.truncate(sure_to_stay);
        }
        entry
    }
}

/// Shows one field of a struct, and then ends the walk.
struct Leap<'a> {
    place: usize,
    tracer: Tracer<'a>,
}

impl<'de> de::MapAccess<'de> for Leap<'_> {
    type Error = EncodingError;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Made<Option<S::Value>> {
        let field: Made<_> = seed.deserialize(U64Deserializer::new(self.place as u64));
        self.tracer.node.is_spare = field.is_err();
        field.map(Some).or_else(|_| self.tracer.walk.give_up())
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Made<S::Value> {
        self.tracer.node.is_spare = type_name::<S::Value>() == type_name::<IgnoredAny>();
        if !self.tracer.node.is_spare {
            self.tracer.again().make(seed)?;
        }
        self.tracer.walk.give_up()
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
        let variant: Made<_> = seed.deserialize(U32Deserializer::new(self.place as u32));
        // Aliases leave names without a number of their own, which `serde(other)` would hide by taking any number.
        let is_its_own = |variant: &S::Value| {
            !type_name::<S::Value>().ends_with("::__Field")
                || format!("{:?}", discriminant(variant)).ends_with(&format!("({})", self.place))
        };
        let Some(variant) = variant.ok().filter(is_its_own) else {
            self.tracer.node.is_spare = true;
            return self.tracer.walk.give_up();
        };
        Ok((variant, self))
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
        self.tracer.fields(fields.len(), visitor)
    }
}
