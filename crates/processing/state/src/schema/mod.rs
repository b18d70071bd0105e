//! What a [`Data`] type consists of.
//!
//! A program knows the [`Schema`] of each of its types. A checkpoint records a part of that, the [`Shape`], with which the
//! next program's schema is [compared](Comparison).

mod comparison;
mod samples;
mod shape;
mod spelling;
#[cfg(test)]
mod tests;
mod tracer;

use std::any::TypeId;
use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::de::DeserializeOwned;

pub use self::comparison::Comparison;
pub use self::samples::{echoes, is_traced, samples};
pub use self::shape::Shape;
pub use self::spelling::may_have_spellings;
pub(crate) use self::tracer::trace;
use crate::{Data, Unfit};

pub(crate) const TEXT: &str = "text";
pub(crate) const BYTES: &str = "bytes";
const ENUM: &str = "enum ";
const NON_ZERO: &str = "non-zero ";
/// Stands before the name of a type that lies within itself.
const ANOTHER: &str = "another ";
/// An export's JSON can hold a shape of this depth. What lies deeper is recorded as unknown.
const DEEPEST_PART: usize = 32;

/// A type's name and its parts.
#[derive(Clone, Debug, Default)]
pub struct Schema {
    /// How it is encoded, such as `u64`, `list` or `struct Bill`. It is empty if that is unknown.
    kind: String,
    /// Fields, variants or elements, in the order of the encoding.
    parts: Vec<Part>,
    code: Code,
    /// Whether it has a field that is not saved.
    has_cache: bool,
    /// Whether it stands for a struct around it.
    is_transparent: bool,
    /// Why no value of it can be read.
    flaw: Option<Unfit>,
}

/// A field, a variant or an element.
#[doc(hidden)]
#[derive(Clone, Debug, Default)]
pub struct Part {
    name: String,
    aliases: &'static [&'static str],
    /// Its name among [`AddedFields`](crate::AddedFields), if older state may lack it.
    default: Option<&'static str>,
    schema: Schema,
}

/// Whose code makes a value of its parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Code {
    /// The derive's, or the standard library's.
    #[default]
    Plain,
    /// Weir's, for another crate's type of this name. It may take only certain texts, such as the example.
    Library { name: &'static str, example: Option<&'static str> },
    /// The job's own conversion.
    Converted,
    /// Serde code that Weir cannot see. All parts within it are foreign too.
    Foreign,
}

impl Schema {
    /// The schema of `T`.
    pub fn of<T: Data>() -> Schema {
        T::describe_data(&mut Describer::default())
    }

    #[doc(hidden)]
    pub fn new(kind: &str, parts: impl IntoIterator<Item = Part>) -> Schema {
        Schema { kind: kind.to_owned(), parts: parts.into_iter().collect(), ..Schema::default() }
    }

    #[doc(hidden)]
    pub fn with_cache(self) -> Schema {
        Schema { has_cache: true, ..self }
    }

    #[doc(hidden)]
    pub fn transparent(self) -> Schema {
        Schema { is_transparent: true, ..self }
    }

    /// That of a standard type, whose serde code is trusted.
    pub(crate) fn of_standard<T: DeserializeOwned>() -> Schema {
        trace::<T, T>().all_of(Code::Plain)
    }

    pub(crate) fn of_library(self, name: &'static str, example: Option<&'static str>) -> Schema {
        Schema { code: Code::Library { name, example }, ..self }
    }

    pub(crate) fn non_zero(self) -> Schema {
        Schema { kind: [NON_ZERO, &self.kind].concat(), ..self }
    }

    pub(crate) fn converted(self) -> Schema {
        Schema { code: if self.code == Code::Foreign { Code::Foreign } else { Code::Converted }, ..self }
    }

    fn all_of(self, code: Code) -> Schema {
        let parts = self.parts.into_iter().map(|part| Part { schema: part.schema.all_of(code), ..part }).collect();
        Schema { parts, code, ..self }
    }

    /// Its kind, but for what does not change its encoding.
    pub(crate) fn encoded_kind(&self) -> &str {
        encoded_kind(&self.kind)
    }

    pub(crate) fn parts(&self) -> impl Iterator<Item = &Schema> {
        self.parts.iter().map(|part| &part.schema)
    }

    fn find<T>(&self, pick: &impl Fn(&Schema) -> Option<T>) -> Option<T> {
        pick(self).or_else(|| self.parts().find_map(|part| part.find(pick)))
    }

    fn has_any(&self, is_wanted: impl Fn(&Schema) -> bool) -> bool {
        self.find(&|part| is_wanted(part).then_some(())).is_some()
    }

    fn has_own_code(&self) -> bool {
        self.has_any(|part| matches!(part.code, Code::Converted | Code::Foreign))
    }

    fn has_hidden_parts(&self, depth: usize) -> bool {
        self.kind.is_empty() || depth > DEEPEST_PART || self.parts().any(|part| part.has_hidden_parts(depth + 1))
    }
}

fn encoded_kind(kind: &str) -> &str {
    if let "set" | "heap" = kind { "list" } else { kind.trim_start_matches(NON_ZERO) }
}

impl Part {
    pub fn new(name: &str, schema: Schema) -> Part {
        Part { name: name.to_owned(), schema, ..Part::default() }
    }

    pub fn with_aliases(self, aliases: &'static [&'static str]) -> Part {
        Part { aliases, ..self }
    }

    pub fn with_default(self, id: &'static str) -> Part {
        Part { default: Some(id), ..self }
    }
}

/// Brings the description of a type that contains itself to an end.
#[doc(hidden)]
#[derive(Default)]
pub struct Describer {
    within: Vec<TypeId>,
}

impl Describer {
    pub fn named<T: 'static>(&mut self, name: &str, describe: fn(&mut Describer) -> Schema) -> Schema {
        self.once(TypeId::of::<T>(), describe).unwrap_or_else(|| Schema::new(&[ANOTHER, name].concat(), []))
    }

    /// For a type that is saved as another, and so has no name to refer to.
    pub fn unnamed<T: 'static>(&mut self, describe: fn(&mut Describer) -> Schema) -> Schema {
        self.once(TypeId::of::<T>(), describe).unwrap_or_default()
    }

    fn once(&mut self, id: TypeId, describe: fn(&mut Describer) -> Schema) -> Option<Schema> {
        (!self.within.contains(&id)).then(|| {
            self.within.push(id);
            let schema = describe(self);
            self.within.pop();
            schema
        })
    }
}

/// What follows from a type's schema for those who save or send its values.
#[derive(Clone, Copy, Debug)]
pub struct Traits {
    /// Whether code of the job's own saves a part of it, so that each value must be verified.
    pub has_own_code: bool,
    /// Whether it may be saved or sent as columns. Foreign code is verified only on rows.
    pub suits_columns: bool,
    /// Whether it has `Bytes`, which a row holds in one piece.
    pub has_bytes: bool,
    /// Whether any type with this schema reads saved bytes alike.
    pub(crate) is_plain: bool,
    pub(crate) has_cache: bool,
    /// Whether its shape leaves parts out, so that its values need seals.
    pub(crate) has_hidden_parts: bool,
    /// Why no value of it can be read.
    pub flaw: Option<Unfit>,
}

impl Traits {
    /// Those of `T`.
    pub fn of<T: Data>() -> Traits {
        Traits::remembered(TypeId::of::<T>(), Schema::of::<T>)
    }

    fn remembered(id: TypeId, schema: fn() -> Schema) -> Traits {
        thread_local!(static KNOWN: RefCell<BTreeMap<TypeId, Traits>> = RefCell::default());
        KNOWN.with_borrow_mut(|known| *known.entry(id).or_insert_with(|| Traits::read_from(&schema())))
    }

    fn read_from(schema: &Schema) -> Traits {
        let has_hidden_parts = schema.has_hidden_parts(0);
        Traits {
            has_own_code: schema.has_own_code(),
            suits_columns: !schema.has_any(|part| part.code == Code::Foreign),
            has_bytes: schema.has_any(|part| matches!(part.code, Code::Library { name: BYTES, .. })),
            is_plain: !has_hidden_parts && !schema.has_any(|part| part.code != Code::Plain),
            has_cache: schema.has_any(|part| part.has_cache),
            has_hidden_parts,
            flaw: schema.find(&|part| part.flaw),
        }
    }
}
