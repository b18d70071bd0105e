//! A value without its Rust type, so that it can be edited from one type into another.
//!
//! A struct is a map from the names of its fields. An `Option` is nil or its content, and a newtype is its content. A
//! variant is its name, or a map from its name to its content. Tuples, lists and sets are arrays.
//!
//! All of this panics on a mistake, which is one in the conversion's code. The voter has then written nothing that it made.

use std::collections::BTreeSet;

use rmpv::Value;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_runtime::tagged;

/// Any value.
#[derive(Serialize, Deserialize)]
pub struct Tree(Value);

impl Tree {
    /// The tree of `value`.
    pub fn of(value: impl Serialize) -> Tree {
        tagged::decode(&tagged::encode(&value)).expect("it has just been encoded")
    }

    /// A map without entries.
    pub fn empty_map() -> Tree {
        Tree(Value::Map(Vec::new()))
    }

    /// Edits whatever lies at `path`, such as `log.topics.*.partitions.*`.
    ///
    /// A step is the name of a field or variant, a place in a tuple, or `*` for every value of a map or list. The path
    /// ends early at a `None`, and at another variant.
    pub fn each(&mut self, path: &str, mut edit: impl FnMut(&mut Tree)) {
        walk(&mut self.0, &Vec::from_iter(path.split('.')), &mut edit);
    }

    /// Adds a field to this struct, or replaces it.
    pub fn set(&mut self, field: &str, value: impl Serialize) {
        self.fields().retain(|(name, _)| name.as_str() != Some(field));
        self.fields().push((field.into(), Tree::of(value).0));
    }

    /// Removes a field from this struct. To rename or move it, [`Tree::set`] what this returns.
    pub fn take(&mut self, field: &str) -> Tree {
        let place = self.fields().iter().position(|(name, _)| name.as_str() == Some(field));
        Tree(self.fields().remove(place.unwrap_or_else(|| panic!("there is no field `{field}`"))).1)
    }

    /// The value as a `T`, which must read every field.
    pub fn read<T: Serialize + DeserializeOwned>(&self) -> T {
        let value = tagged::decode(&tagged::encode(self)).expect("the conversion gives today's types");
        let lost = self.lost_in(&value);
        assert!(lost.is_empty(), "the conversion would lose {lost:?}");
        value
    }

    /// The paths of those of its fields that `value` lacks.
    pub fn lost_in(&self, value: impl Serialize) -> BTreeSet<String> {
        &self.paths() - &Tree::of(value).paths()
    }

    /// The paths of all of its fields.
    fn paths(&self) -> BTreeSet<String> {
        let (mut paths, mut left) = (BTreeSet::new(), vec![(String::new(), &self.0)]);
        while let Some((path, value)) = left.pop() {
            let below = |key: &Value| format!("{path}.{}", key.as_str().unwrap_or("*"));
            match value {
                Value::Map(entries) => left.extend(entries.iter().map(|(key, value)| (below(key), value))),
                Value::Array(values) => left.extend(values.iter().map(|value| (below(&Value::Nil), value))),
                _ => {}
            }
            paths.insert(path);
        }
        paths
    }

    fn fields(&mut self) -> &mut Vec<(Value, Value)> {
        match &mut self.0 {
            Value::Map(fields) => fields,
            other => panic!("{other} is no struct"),
        }
    }
}

fn walk(value: &mut Value, path: &[&str], edit: &mut impl FnMut(&mut Tree)) {
    let Some((&step, rest)) = path.split_first() else {
        if !value.is_nil() {
            let mut tree = Tree(std::mem::replace(value, Value::Nil));
            edit(&mut tree);
            *value = tree.0;
        }
        return;
    };
    let is_variant = step.starts_with(char::is_uppercase);
    match value {
        Value::Nil => {}
        Value::String(_) if is_variant => {}
        Value::Map(entries) if step == "*" => entries.iter_mut().for_each(|(_, value)| walk(value, rest, edit)),
        Value::Array(values) if step == "*" => values.iter_mut().for_each(|value| walk(value, rest, edit)),
        Value::Array(values) => walk(&mut values[step.parse::<usize>().expect("a place in a tuple")], rest, edit),
        Value::Map(fields) => match fields.iter_mut().find(|(name, _)| name.as_str() == Some(step)) {
            Some((_, value)) => walk(value, rest, edit),
            None => assert!(is_variant, "there is no field `{step}`"),
        },
        other => panic!("{other} has no `{step}`"),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[derive(Serialize)]
    struct Old {
        cents: u64,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        #[serde(default)]
        amount: u64,
    }

    fn old() -> Tree {
        Tree::of(BTreeMap::from([(1, Some((Old { cents: 5 }, true))), (2, None)]))
    }

    #[test]
    fn a_field_is_renamed_wherever_the_path_leads() {
        let mut tree = old();
        tree.each("*.0", |bill| {
            let cents = bill.take("cents");
            bill.set("amount", cents);
        });
        assert_eq!(tree.read::<BTreeMap<_, _>>(), BTreeMap::from([(1, Some((New { amount: 5 }, true))), (2, None)]));
    }

    #[test]
    #[should_panic(expected = "would lose")]
    fn a_field_that_nobody_reads_is_not_dropped() {
        old().read::<BTreeMap<u8, Option<(New, bool)>>>();
    }
}
