//! What a checkpoint records of a type.

use serde::{Deserialize, Serialize};

use super::{Code, DEEPEST_PART, ENUM, Schema};

/// A type's name and its parts, as a checkpoint records them.
///
/// Up to release 0.3.0, a shape was found by running the type's serde code. Such a shape has unknown parts where that code
/// refused a made-up value, lists aliases among its names, and calls dates and decimals converted texts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// Such as `u64`, `list`, `struct Bill` or `NaiveDate`. It is empty if this part is unknown.
    pub(super) kind: String,
    /// Fields, variants or elements, in the order of the encoding.
    pub(super) parts: Vec<(String, Shape)>,
    /// Whether code of the type's own stands between these parts and its value.
    pub(super) is_converted: bool,
}

impl Schema {
    /// What a checkpoint records of it.
    pub fn shape(&self) -> Shape {
        self.shape_at(0)
    }

    fn shape_at(&self, depth: usize) -> Shape {
        if depth > DEEPEST_PART {
            return Shape::default();
        }
        Shape {
            kind: self.recorded_kind().to_owned(),
            parts: self.parts.iter().map(|part| (part.name.clone(), part.schema.shape_at(depth + 1))).collect(),
            is_converted: matches!(self.code, Code::Converted | Code::Foreign),
        }
    }

    pub(super) fn recorded_kind(&self) -> &str {
        if let Code::Library { name, .. } = self.code { name } else { &self.kind }
    }
}

impl Shape {
    /// Whether a field is unknown behind code that may have refused its made-up value. Others only stand for aliases.
    pub(super) fn has_unreached_parts(&self) -> bool {
        let hides_the_next = |pair: &[(String, Shape)]| pair[0].1.has_own_code() && pair[1].1.kind.is_empty();
        !self.kind.starts_with(ENUM) && self.parts.windows(2).any(hides_the_next)
            || self.parts.iter().any(|(_, part)| part.has_unreached_parts())
    }

    fn has_own_code(&self) -> bool {
        self.is_converted || self.parts.iter().any(|(_, part)| part.has_own_code())
    }
}
