//! What a type looks like in saved state.
//!
//! The [encoding](crate::encode) has no names and no tags, so bytes that were written for one type often decode as
//! another: two fields change places, or an unsigned number becomes signed and so half as large. Only comparing the
//! types themselves can tell. A [`Shape`] is found by letting a type deserialize itself from made-up values.

#[cfg(test)]
mod tests;
mod tracer;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_catalog::Tokenizer;

pub(crate) use self::tracer::try_out;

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

impl Shape {
    /// The shape of `T`.
    pub fn of<T: DeserializeOwned>() -> Shape {
        tracer::trace::<T>()
    }

    /// A few made-up values that `T` accepts, the same in every build. Their parts differ, and some are large.
    pub fn samples<T: DeserializeOwned>() -> impl Iterator<Item = T> {
        tracer::samples().flatten()
    }

    /// Made-up values that have every field and variant of `T` between them.
    pub fn covering<T: DeserializeOwned>() -> Vec<T> {
        tracer::cover().1
    }

    /// A checksum of what `T` saves for each made-up value that it has read, by that value's number. Types of one shape
    /// are given the same values, so this shows what their own code does to them.
    ///
    /// A checksum overlooks order. So the numbers from 128 on say whether long lists keep theirs.
    pub fn echoes<T: Serialize + DeserializeOwned>() -> BTreeMap<u8, u64> {
        let echo = |sample: T| {
            let mut bytes = Vec::new();
            crate::encode(&sample, &mut bytes);
            // A hash map has its entries in another order each time.
            bytes.sort_unstable();
            Tokenizer::new(0).bytes(&bytes).0
        };
        let echo = |sample| catch_unwind(AssertUnwindSafe(|| echo(sample))).ok();
        let echoes = (0..).zip(tracer::samples()).filter_map(|(number, sample)| Some((number, echo(sample?)?)));
        let orders =
            (128..).zip(tracer::keeps_order::<T>()).filter_map(|(number, is_kept)| Some((number, is_kept?.into())));
        echoes.chain(orders).collect()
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
        ["", "set", "heap", "map"].contains(&self.kind.as_str())
            || self.is_converted && self.has_list()
            || self.parts().any(Shape::may_reorder)
    }

    fn has_list(&self) -> bool {
        self.kind == "list" || self.parts().any(Shape::has_list)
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
