//! What a template's text means as JSON.

use std::cell::Cell;
use std::fmt;

use crate::Shape;
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};

/// A JSON value whose scalars are slots.
pub(super) enum Node {
    Slot(usize),
    Object(Vec<Member>),
    Array(Vec<Node>),
}

pub(super) struct Member {
    pub name: Box<str>,
    pub value: Node,
}

/// The members of the object that each value of `shape` is, provided that its tokens are valid. They are in the order of
/// the text, with any repeats.
///
/// `serde_json` judges that, from the template with a zero in each slot. So no rule of JSON is written a second time.
pub(super) fn members_of(shape: &Shape) -> Option<Vec<Member>> {
    let text = String::from_utf8(Vec::from_iter(shape.literals()).join(&b" 0 "[..])).ok()?;
    let (mut parser, slots) = (serde_json::Deserializer::from_str(&text), Cell::new(0));
    let Node::Object(members) = Slots(&slots).deserialize(&mut parser).ok()? else { return None };
    (parser.end().is_ok() && slots.get() + 1 == shape.literals().len()).then_some(members)
}

/// Reads a [`Node`], and counts the slots so far.
#[derive(Clone, Copy)]
struct Slots<'a>(&'a Cell<usize>);

impl<'de> DeserializeSeed<'de> for Slots<'_> {
    type Value = Node;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Node, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Slots<'_> {
    type Value = Node;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object, an array or a slot")
    }

    fn visit_u64<E: Error>(self, _: u64) -> Result<Node, E> {
        Ok(Node::Slot(self.0.replace(self.0.get() + 1)))
    }

    /// A name with an escape cannot be borrowed, and fails this. Its records are then read as text.
    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Node, A::Error> {
        let mut members = Vec::new();
        while let Some(name) = map.next_key::<&str>()? {
            members.push(Member { name: name.into(), value: map.next_value_seed(self)? });
        }
        Ok(Node::Object(members))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Node, A::Error> {
        std::iter::from_fn(|| items.next_element_seed(self).transpose()).collect::<Result<_, _>>().map(Node::Array)
    }
}
