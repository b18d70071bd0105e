//! `ARRAY[…]`, subscripts, and `ANY` and `ALL` of an array.

use std::cell::Cell;
use std::rc::Rc;

use datafusion::logical_expr::Expr as Planned;
use sqlparser::ast::{AccessExpr, Expr, Subscript};

use super::Binder;
use super::condition::{Quantifier, compare_each, test};
use super::names::identifier;
use crate::array::Items;
use crate::error::{Result, SqlState, unsupported};
use crate::resolve::common_type;
use crate::type_name::TypeName;
use crate::typed::Typed;
use crate::types::{Declared, Type};

impl Binder<'_> {
    /// `ARRAY[…]`, whose elements are cast to `element` if the array is at once cast to that.
    pub(super) fn array(&mut self, items: &[Expr], element: Option<TypeName>) -> Result<Typed> {
        let values = self.expressions(items)?;
        let values = match element {
            Some(element) => values.into_iter().map(|value| element.cast(value)).collect::<Result<_>>()?,
            None => Typed::unify(values)?,
        };
        let unknown = || SqlState::UNKNOWN_TYPE_OF_PARAMETER.error("cannot determine type of empty array");
        let element = element.or(values.first().and_then(Typed::type_name)).ok_or_else(unknown)?;
        Typed::array_of(values, element)
    }

    /// `value = ANY (array)` and the like.
    pub(super) fn quantified_array(
        &mut self,
        value: Typed,
        comparison: &str,
        quantifier: Quantifier,
        array: Typed,
    ) -> Result<Planned> {
        let elements = match (&array.inferred, array.kind()) {
            (Some(inferred), None) => {
                let element = Rc::new(Cell::new(None));
                let outcome =
                    test(comparison, value, Typed { inferred: Some(element.clone()), ..Typed::unknown(None) })?;
                inferred.set(Some(element.get().unwrap_or(Type::Text).array()?));
                return Ok(outcome);
            }
            // A NULL array compares as one with a NULL in it.
            (None, None) => {
                let texts = Items::parse(array.text().unwrap_or("{NULL}"))?.values;
                Some(texts.iter().map(|text| Typed::unknown(text.as_deref())).collect())
            }
            _ => array.constant_elements()?,
        };
        if let Some(elements) = elements {
            // The operator must exist even if there are no elements.
            let null = array.element().map(|it| Typed::null(&it.kind.data_type())).unwrap_or(Typed::unknown(None));
            test(comparison, value.clone(), null)?;
            return compare_each(&value, comparison, quantifier, elements);
        }
        let value = match value.kind() {
            None => value.cast(array.element_or_fail()?.kind)?,
            Some(_) => value,
        };
        let is_any = quantifier == Quantifier::Any;
        let found =
            array.any_element(value, is_any, |value, element| test(comparison, value, element).map(Typed::boolean))?;
        Ok(if is_any { found.expr } else { Planned::Not(found.expr.into()) })
    }

    /// `root[1]`, `table.column[1:2]`, `(root).field` and the like.
    pub(super) fn access(&mut self, root: &Expr, mut chain: &[AccessExpr]) -> Result<Typed> {
        let mut value = match root {
            Expr::Identifier(first) => {
                let mut parts = vec![first.clone()];
                while let [AccessExpr::Dot(Expr::Identifier(part)), rest @ ..] = chain {
                    parts.push(part.clone());
                    chain = rest;
                }
                self.column(&parts)?
            }
            Expr::Nested(_) | Expr::CompoundIdentifier(_) | Expr::Subquery(_) => self.expression(root)?,
            _ => return Err(SqlState::SYNTAX.error("syntax error: put parentheses around what has the subscript")),
        };
        for step in chain {
            value = match step {
                AccessExpr::Dot(Expr::Identifier(field)) => subscripted_field(value, &identifier(field)?)?,
                AccessExpr::Subscript(_) if chain.len() > 1 && value.kind() != Some(Type::Jsonb) => {
                    return Err(unsupported("an array of several dimensions"));
                }
                AccessExpr::Subscript(Subscript::Index { index }) => self.index(value, index)?,
                AccessExpr::Subscript(Subscript::Slice { lower_bound, upper_bound, stride: None }) => {
                    let mut bound = |it: &Option<Expr>, end: i32| {
                        it.as_ref().map_or(Ok(Typed::constant(end)), |it| self.subscript(it))
                    };
                    value.slice(bound(lower_bound, i32::MIN)?, bound(upper_bound, i32::MAX)?)?
                }
                _ => return Err(unsupported(format_args!("{root}{step}"))),
            };
        }
        Ok(value)
    }

    fn index(&mut self, value: Typed, index: &Expr) -> Result<Typed> {
        match (value.kind(), value.declared) {
            (Some(Type::Jsonb), _) => {
                let step = self.expression(index)?.settled()?;
                super::refuse_if(!matches!(step.kind(), Some(Type::Text | Type::Integer)), "this subscript")?;
                let path = Typed::array_of(vec![step.cast(Type::Text)?], Type::Text.into())?;
                super::expression::operator("#>", vec![value, path])
            }
            (Some(Type::Text), Some(Declared::Name)) => {
                let byte = |name: &str, at: i32| match name.as_bytes().get(at as usize) {
                    Some(128..) => Err(unsupported("a \"char\" that is not ASCII")),
                    byte => Ok((0..64)
                        .contains(&at)
                        .then(|| byte.map(|it| char::from(*it)).into_iter().collect::<String>())),
                };
                Ok(Typed::compute("byte", byte, vec![value, self.subscript(index)?]).declared_as(Some(Declared::Char)))
            }
            _ => value.subscript(self.subscript(index)?),
        }
    }

    fn subscript(&mut self, subscript: &Expr) -> Result<Typed> {
        let subscript = self.expression(subscript)?;
        common_type([subscript.kind(), Some(Type::Integer)].into_iter())?;
        subscript.cast(Type::Integer)
    }
}

/// A field of what `_pg_expandarray` gives: `x` is the element, and `n` its position.
fn subscripted_field(record: Typed, field: &str) -> Result<Typed> {
    super::refuse_if(record.declared != Some(Declared::Subscripted), "a field of a record")?;
    let array = record.declared_as(None);
    let position = crate::array::function("array_lower", &[array.clone(), Typed::constant(1)])?.expect("it exists");
    match field {
        "n" => Ok(position),
        "x" => array.subscript(position),
        _ => Err(SqlState::UNKNOWN_COLUMN.error(format!("could not identify column \"{field}\" in record data type"))),
    }
}
