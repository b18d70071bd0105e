//! The values of a statement's constants and parameters.

use pgwire::api::Type;
use weir_dialect::Items;
use weir_ledger::Value;

use crate::statement::{Operand, Source};
use crate::values::{Class, Parameter};

/// A longer parameter is left to a backend.
const MOST_BYTES: usize = 32 << 10;

/// Each method gives `None` for what is null or invalid, or would have to be converted.
pub(crate) struct Arguments<'a> {
    pub types: &'a [u32],
    pub parameters: &'a [Parameter],
    /// The session's, unless that is UTC.
    pub zone: Option<&'a str>,
}

impl Arguments<'_> {
    /// The value of `operand`, where it meets a value of the class `wanted`.
    pub fn one(&self, operand: &Operand, wanted: Class) -> Option<Value> {
        let (text, class) = self.text(operand, wanted, false)?;
        class.read(&text, self.zone)
    }

    /// The same for an array.
    pub fn many(&self, operand: &Operand, wanted: Class) -> Option<Vec<Value>> {
        let (text, class) = self.text(operand, wanted, true)?;
        Items::parse(&text).ok()?.values.iter().map(|text| class.read(text.as_ref()?, self.zone)).collect()
    }

    pub fn integer(&self, operand: &Operand, wanted: Class) -> Option<i64> {
        let Value::Integer(number) = self.one(operand, wanted)? else { return None };
        Some(number)
    }

    /// With the narrowest class that it must be a value of.
    fn text(&self, operand: &Operand, wanted: Class, is_array: bool) -> Option<(String, Class)> {
        let (text, own) = match &operand.source {
            Source::Number(text) => (text.clone(), Some((Class::Integer(64), false))),
            Source::Text(text) => (Some(text).filter(|it| it.len() <= MOST_BYTES)?.clone(), None),
            Source::Parameter(index) => {
                let (kind, parameter) = (Type::from_oid(*self.types.get(*index)?)?, self.parameters.get(*index)?);
                let own =
                    Class::of(&kind).filter(|_| parameter.value.as_ref().is_some_and(|it| it.len() <= MOST_BYTES))?;
                (parameter.text(&kind)?, Some(own))
            }
        };
        let classes = || own.into_iter().chain(operand.cast);
        classes().all(|(class, has_items)| class.is_like(wanted) && has_items == is_array).then_some(())?;
        let bits = |class: &Class| if let Class::Integer(bits) = class { *bits } else { 0 };
        Some((text, classes().map(|(class, _)| class).min_by_key(bits).unwrap_or(wanted)))
    }
}
