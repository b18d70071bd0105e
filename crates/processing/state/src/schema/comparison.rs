//! Whether a type reads what another has saved.
//!
//! The [encoding](crate::encode) has no names and no tags, so bytes that were written for one type often decode as another:
//! two fields change places, or an unsigned number becomes signed and so half as large. Only the types themselves can tell.

use std::collections::{BTreeMap, BTreeSet};

use super::{Code, ENUM, Part, Schema, Shape, encoded_kind};
use crate::AddedFields;

/// How the types of a state's keys and values differ from those that saved it, though they can read it.
///
/// Only two changes are harmless: more variants at the end of an enum, and more fields of a value that have defaults.
#[derive(Debug, Default)]
pub struct Comparison {
    /// Whether a part is unknown, or code of a job's own saves it. Then the shapes do not prove that nothing has changed.
    pub is_unproved: bool,
    /// Whether the key, and the value, has more variants or fields.
    pub has_grown: [bool; 2],
    /// For each field with a default, whether the saved state lacks it.
    lacks: BTreeMap<&'static str, bool>,
    /// Which of the two is in hand.
    side: usize,
    may_lack_variants: bool,
    is_traced: bool,
}

const SIDES: [&str; 2] = ["key", "value"];

impl Comparison {
    /// Compares a key and a value. The error is the first reason why the `new` would misread the `old`,
    /// which may have been [traced](super::is_traced).
    pub fn of(old: [&Shape; 2], new: [&Schema; 2], is_traced: bool) -> Result<Comparison, String> {
        let mut comparison = Comparison { is_traced, ..Comparison::default() };
        for (side, path) in SIDES.into_iter().enumerate() {
            (comparison.side, comparison.may_lack_variants) = (side, old[side].has_unreached_parts());
            comparison.is_unproved |= new[side].has_own_code() || new[side].has_hidden_parts(0);
            comparison.compare(old[side], new[side], path)?;
        }
        Ok(comparison)
    }

    /// The fields that the saved values lack.
    pub fn added_fields(&self) -> AddedFields {
        AddedFields::new(self.lacks.iter().filter(|(_, lacks)| **lacks).map(|(&id, _)| id.to_owned()).collect())
    }

    fn compare(&mut self, old: &Shape, new: &Schema, path: &str) -> Result<(), String> {
        if old.kind.is_empty() || new.kind.is_empty() {
            self.is_unproved = true;
            return Ok(());
        }
        let is_alike = old.kind == new.recorded_kind()
            || match new.code {
                Code::Plain | Code::Converted => false,
                // The workers then check that each saved text is one which this type would write.
                Code::Library { .. } => old.is_converted && old.kind == new.kind,
                // Serde code does not show whether a list is a set.
                Code::Foreign => encoded_kind(&old.kind) == new.kind,
            };
        // Whoever adds the derive beside a `Deserialize` of their own may not know that it takes that one's place.
        let has_lost_its_code = self.is_traced && old.is_converted && new.code == Code::Plain && !new.is_transparent;
        if !is_alike || has_lost_its_code {
            let (was, is) = (&old.kind, new.recorded_kind());
            return Err(match has_lost_its_code {
                true => {
                    format!("`{path}` was saved as {was} by serde code of its own, and now lacks `#[weir(opaque)]`")
                }
                false => format!("`{path}` was {was} and is now {is}"),
            });
        }
        self.is_unproved |= old.is_converted && !matches!(new.code, Code::Library { .. });
        for ((_, old), Part { name, schema, .. }) in old.parts.iter().zip(self.saved_parts(old, new, path)?) {
            self.compare(old, schema, &if name.is_empty() { path.to_owned() } else { format!("{path}.{name}") })?;
        }
        Ok(())
    }

    /// The parts of `new` that `old` has, in order.
    fn saved_parts<'a>(&mut self, old: &Shape, new: &'a Schema, path: &str) -> Result<Vec<&'a Part>, String> {
        let (is_enum, names) = (new.kind.starts_with(ENUM), Vec::from_iter(old.parts.iter().map(|it| &*it.0)));
        let mut kept = Vec::new();
        for part in &new.parts {
            let lacks = part.default.is_some() && !names.contains(&&*part.name);
            if part.default.is_some_and(|id| self.lacks.insert(id, lacks) == Some(!lacks)) {
                return Err(format!("`{path}.{}` is new in only some of the places that have its type", part.name));
            }
            if lacks && SIDES[self.side] == "key" {
                return Err(format!("`{path}.{}` is new, and a key cannot gain a field", part.name));
            }
            kept.extend((!lacks).then_some(part));
        }
        let is_spare = |part: &(String, Shape)| part.1.kind.is_empty();
        let count = [false, true].into_iter().find_map(|with_aliases| {
            let count = count_named(&kept, &names, with_aliases).filter(|&count| is_enum || count == kept.len())?;
            old.parts[count..].iter().all(is_spare).then_some(count)
        });
        let Some(count) = count else {
            let now = Vec::from_iter(new.parts.iter().map(|part| &*part.name)).join(", ");
            let is_new = |part: &&Part| !names.contains(&&*part.name);
            let may_be_added = !is_enum
                && SIDES[self.side] == "value"
                && new.code != Code::Foreign
                && kept.iter().filter(|part| !is_new(part)).map(|part| &*part.name).eq(names.iter().copied())
                && kept.iter().copied().filter(is_new).all(|part| part.name.starts_with(|it: char| !it.is_numeric()));
            let step = if may_be_added { ", whose new fields lack `#[weir(default)]`" } else { "" };
            return Err(format!("`{path}` had ({}) and now has ({now}){step}", names.join(", ")));
        };
        // Where serde has listed aliases among the names, those do not tell which variant has which number.
        let may_have_moved = match new.code {
            Code::Foreign => count < kept.len() && new.parts().any(|variant| variant.kind.is_empty()),
            _ => old.parts[..count].iter().any(is_spare) && !old.parts.iter().all(is_spare) && !self.may_lack_variants,
        };
        if is_enum && may_have_moved {
            return Err(format!("`{path}` has or had a `serde(alias)`, and its variants may have moved"));
        }
        self.has_grown[self.side] |= count < new.parts.len();
        kept.truncate(count);
        Ok(kept)
    }
}

/// How many of `parts` it takes to give just these `names`.
fn count_named(parts: &[&Part], mut names: &[&str], with_aliases: bool) -> Option<usize> {
    let mut count = 0;
    while !names.is_empty() {
        let part = parts.get(count)?;
        let own = BTreeSet::from_iter(part.aliases.iter().copied().filter(|_| with_aliases).chain([&*part.name]));
        (BTreeSet::from_iter(names.split_off(..own.len())?.iter().copied()) == own).then_some(())?;
        count += 1;
    }
    Some(count)
}
