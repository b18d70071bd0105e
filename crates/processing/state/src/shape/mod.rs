//! What a type looks like in saved state.
//!
//! The [encoding](crate::encode) has no names and no tags, so bytes that were written for one type often decode as
//! another: two fields change places, or an unsigned number becomes signed and so half as large. Only comparing the
//! types themselves can tell. A [`Shape`] is found by letting a type deserialize itself from made-up values.

mod fidelity;
mod hints;
mod retrial;
mod skipped;
mod spelling;
#[cfg(test)]
mod tests;
mod tracer;
mod walk;
mod walks;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_catalog::Tokenizer;

pub(crate) use self::fidelity::writes_what_it_has;
use self::hints::Hints;
pub(crate) use self::retrial::Retrial;
pub use self::spelling::may_have_spellings;
pub(crate) use self::walks::try_out;
use crate::encoding::Place;

/// A type's name and its parts, as serde sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// Such as `u64`, `list` or `struct Bill`. It is empty if the type's own code kept this part from being reached.
    kind: String,
    /// Fields, variants or elements, in the order of the encoding.
    parts: Vec<(String, Shape)>,
    /// Whether code of the type's own stands between these parts and its value.
    is_converted: bool,
}

const ENUM: &str = "enum";
const BYTES: &str = "bytes";
/// Among echoes: the number of the hints' checksum, and the bit of the numbers that depend on those.
const HINTS: u8 = 63;
const HINTED: u8 = 64;

impl Shape {
    /// The shape of `T`.
    pub fn of<T: DeserializeOwned>() -> Shape {
        walks::trace::<T>().0.into_shape()
    }

    /// As much of it as Weir 0.2.0 saw, which looked behind no part that refused its first value.
    pub fn at_first_sight<T: DeserializeOwned>() -> Shape {
        walks::search::<T>(None, drop).0.into_shape()
    }

    /// A few made-up values that `T` accepts, the same in every build. Their parts differ, and some are large.
    pub fn samples<T: DeserializeOwned>() -> impl Iterator<Item = T> {
        let hints = Some(walks::trace::<T>().1).filter(|hints| !hints.by_path.is_empty());
        walks::samples(None).chain(hints.into_iter().flat_map(|hints| walks::samples(Some(hints)))).flatten()
    }

    /// Made-up values that have every field and variant of `T` between them.
    pub fn covering<T: DeserializeOwned>() -> Vec<T> {
        let mut values = Vec::new();
        walks::search(Some(Hints::default()), |made| values.extend(made));
        values
    }

    /// A checksum of what `T` saves for each made-up value that it has read, by that value's number. Types of one shape
    /// are given the same values, so this shows what their own code does to them.
    ///
    /// A checksum overlooks order. So the numbers from 128 on say whether long lists keep theirs. If there is more to `T`
    /// than [at first sight](Shape::at_first_sight), both come again, 64 higher, for values that its parts accept.
    pub fn echoes<T: Serialize + DeserializeOwned>() -> BTreeMap<u8, u64> {
        let echo = |sample: T| {
            let mut bytes = Vec::new();
            crate::encode(&sample, &mut bytes);
            // A hash map has its entries in another order each time.
            bytes.sort_unstable();
            Tokenizer::new(0).bytes(&bytes).0
        };
        let echo = |sample| catch_unwind(AssertUnwindSafe(|| echo(sample))).ok();
        let series = |first: u8, hints: Option<Hints>| {
            let echoes = (first..).zip(walks::samples(hints.clone()).map(|sample| echo(sample?)));
            let orders = (first + 128..).zip(walks::keeps_order::<T>(hints).map(|is_kept| is_kept.map(u64::from)));
            BTreeMap::from_iter(echoes.chain(orders).filter_map(|(number, echo)| Some((number, echo?))))
        };
        let (mut echoes, (root, hints)) = (series(0, None), walks::trace::<T>());
        if !hints.by_path.is_empty() || root.into_shape() != Shape::at_first_sight::<T>() {
            echoes.insert(HINTS, hints.checksum());
            echoes.extend(series(HINTED, Some(hints)));
        }
        echoes
    }

    /// Whether the shape that was recorded with `echoes` goes beyond [first sight](Shape::at_first_sight).
    pub fn is_beyond_first_sight(echoes: &BTreeMap<u8, u64>) -> bool {
        echoes.contains_key(&HINTS)
    }

    /// Whether two types of one shape save any value otherwise that both were given.
    pub fn do_echoes_differ(before: &BTreeMap<u8, u64>, now: &BTreeMap<u8, u64>) -> bool {
        let is_comparable =
            |number: u8| number != HINTS && (number & HINTED == 0 || before.get(&HINTS) == now.get(&HINTS));
        before.iter().any(|(number, echo)| is_comparable(*number) && now.get(number).is_some_and(|it| it != echo))
    }

    /// Whether any type of this shape reads saved bytes alike.
    pub fn is_plain(&self) -> bool {
        self.is_complete() && !self.is_packed_by_hand()
    }

    /// Whether it says all there is to say. Not so if the type packs itself into bytes, or refuses made-up values.
    pub fn is_complete(&self) -> bool {
        !["", BYTES].contains(&self.kind.as_str()) && self.parts.iter().all(|(_, part)| part.is_complete())
    }

    /// Whether a type in it turns itself into another for saving, as with `serde(from)`, `serde(with)` or a
    /// `Deserialize` of its own. That code can change while the shape stays the same.
    ///
    /// A `serde(transparent)` type looks just like one that does.
    pub fn is_packed_by_hand(&self) -> bool {
        self.is_converted || self.parts.iter().any(|(_, part)| part.is_packed_by_hand())
    }

    /// Whether a list in it may be a hash set, or be made from one.
    pub(crate) fn may_reorder(&self) -> bool {
        ["", "set", "heap"].contains(&self.kind.as_str())
            || self.is_converted && self.has_any(&["list", "map"])
            || self.parts().any(Shape::may_reorder)
    }

    /// Where its lists lie that derived code reads as they come, if it lies at `place` itself.
    pub(crate) fn plain_lists(&self, place: Place) -> Vec<Place> {
        let within = |(index, (name, part)): (usize, &(String, Shape))| {
            part.plain_lists(match self.kind.as_str() {
                "list" | "set" | "heap" | "map" => place.item(name == "key"),
                "option" => place.variant(1),
                kind if kind.starts_with(ENUM) => place.variant(index as u32),
                _ if name.is_empty() => place,
                _ => (0..=index).fold(place.fields(), |place, _| place.next()),
            })
        };
        let own = (self.kind == "list").then_some(place).into_iter();
        if self.is_converted { Vec::new() } else { own.chain(self.parts.iter().enumerate().flat_map(within)).collect() }
    }

    /// Whether a text or some bytes in it may be made from a hash map, as JSON is.
    pub(crate) fn may_scramble(&self) -> bool {
        !self.is_complete() || self.is_converted && self.has_any(&["text"]) || self.parts().any(Shape::may_scramble)
    }

    fn has_any(&self, kinds: &[&str]) -> bool {
        kinds.contains(&self.kind.as_str()) || self.parts().any(|part| part.has_any(kinds))
    }

    /// The first reason why `new` would misread what was saved as this, which is called `path`.
    ///
    /// The only change that is harmless is more variants at the end of an enum.
    pub fn difference(&self, new: &Shape, path: &str) -> Option<String> {
        if self.kind != new.kind {
            return Some(format!("`{path}` was {} and is now {}", self.kind(), new.kind()));
        }
        let (old_names, new_names) = (self.names(), new.names());
        if old_names != new_names && !(self.kind.starts_with(ENUM) && new_names.starts_with(&old_names)) {
            return Some(format!("`{path}` had ({}) and now has ({})", old_names.join(", "), new_names.join(", ")));
        }
        // Serde lists aliases among the names, which then do not tell which variant has which number.
        if old_names != new_names && new.parts.iter().any(|(_, variant)| variant.kind.is_empty()) {
            return Some(format!("`{path}` has new variants and a `serde(alias)`, so its variants may have moved"));
        }
        self.parts.iter().zip(&new.parts).find_map(|((name, old), (_, new))| match name.as_str() {
            "" => old.difference(new, path),
            name => old.difference(new, &format!("{path}.{name}")),
        })
    }

    pub(crate) fn parts(&self) -> impl Iterator<Item = &Shape> {
        self.parts.iter().map(|(_, part)| part)
    }

    pub(crate) fn kind(&self) -> &str {
        if self.kind.is_empty() { "unknown" } else { &self.kind }
    }

    fn names(&self) -> Vec<&str> {
        self.parts.iter().map(|(name, _)| name.as_str()).collect()
    }
}
