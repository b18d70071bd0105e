//! The lists that `ANY` and `ALL` take. Arrays are not values anywhere else.

use datafusion::sql::sqlparser::ast::{ArrayElemTypeDef, CastKind, DataType, Expr};

use super::Binder;
use super::constant::TypeName;
use crate::error::{Result, SqlState, unsupported};
use crate::typed::Typed;

impl Binder<'_> {
    /// The elements of `ARRAY[…]`, of `'{…}'`, or of a cast of those. Their types may still be open.
    pub(super) fn elements(&mut self, array: &Expr) -> Result<Vec<Typed>> {
        match array {
            Expr::Nested(inner) => self.elements(inner),
            Expr::Array(array) if array.named => Typed::unify(self.expressions(&array.elem)?),
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(element, None)),
                ..
            } => {
                let element = TypeName::of(element)?;
                let elements = match &**expr {
                    Expr::Array(array) if array.named => self.expressions(&array.elem)?,
                    other => self.elements(other)?,
                };
                elements.into_iter().map(|value| element.cast(value)).collect()
            }
            Expr::Value(value)
                if let Some(text) = self.constant(&value.value).ok().filter(|it| it.kind().is_none()) =>
            {
                // A NULL array compares as one with a NULL in it.
                let text = text.expr.as_literal().and_then(|text| text.try_as_str()?).unwrap_or("{NULL}");
                Ok(split_array(text)?.iter().map(|element| Typed::unknown(element.as_deref())).collect())
            }
            _ => Err(unsupported("ANY or ALL of anything but a subquery, a constant array or a parameter")),
        }
    }
}

/// The elements of an array of one dimension in its text form, such as `{a,"b c",NULL}`.
pub fn split_array(text: &str) -> Result<Vec<Option<String>>> {
    let malformed = || SqlState::INVALID_TEXT.error(format!("malformed array of one dimension: \"{text:.100}\""));
    let inside = text.trim_ascii().strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).ok_or_else(malformed)?;
    let (mut rest, mut elements) = (inside.trim_ascii_start(), Vec::new());
    while !rest.is_empty() {
        let (element, after) = first_element(rest).ok_or_else(malformed)?;
        elements.push(element);
        rest = match after.trim_ascii_start() {
            "" => "",
            after => {
                after.strip_prefix(',').map(str::trim_ascii_start).filter(|it| !it.is_empty()).ok_or_else(malformed)?
            }
        };
    }
    Ok(elements)
}

/// The element at the start of `text`, and what follows it.
fn first_element(text: &str) -> Option<(Option<String>, &str)> {
    let Some(quoted) = text.strip_prefix('"') else {
        let (word, after) = text.split_at(text.find([',', '"', '\\', '{', '}']).unwrap_or(text.len()));
        let word = Some(word.trim_ascii_end()).filter(|word| !word.is_empty())?;
        return Some(((!word.eq_ignore_ascii_case("null")).then(|| word.into()), after));
    };
    let (mut characters, mut element) = (quoted.chars(), String::new());
    loop {
        match characters.next()? {
            '"' => return Some((Some(element), characters.as_str())),
            '\\' => element.push(characters.next()?),
            other => element.push(other),
        }
    }
}
