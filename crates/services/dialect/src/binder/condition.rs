//! Comparisons with lists and rows, which come down to plain comparisons.

use datafusion::logical_expr::{BinaryExpr, Expr as Planned, Operator, binary_expr, lit};
use sqlparser::ast::Expr;

use super::Binder;
use super::expression::operator;
use crate::error::{Result, SqlState, unsupported};
use crate::resolve::common_type;
use crate::typed::Typed;
use crate::types::Type;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Quantifier {
    Any,
    All,
}

impl Quantifier {
    /// Joins `conditions` in a balanced tree, so that a long list does not make a deep one.
    fn join(self, mut conditions: Vec<Planned>) -> Planned {
        if conditions.len() <= 1 {
            return conditions.pop().unwrap_or(lit(self == Self::All));
        }
        let later = self.join(conditions.split_off(conditions.len() / 2));
        binary_expr(self.join(conditions), if self == Self::Any { Operator::Or } else { Operator::And }, later)
    }
}

impl Binder<'_> {
    pub(super) fn in_list(&mut self, value: &Expr, list: &[Expr]) -> Result<Planned> {
        if let Expr::Tuple(row) = value {
            let rows = list.iter().map(|item| match item {
                Expr::Tuple(other) => self.compare_rows(row, "=", other),
                _ => Err(SqlState::TYPE_MISMATCH.error("a row can only be compared with rows")),
            });
            return Ok(Quantifier::Any.join(rows.collect::<Result<_>>()?));
        }
        let (value, mut items) = (self.expression(value)?, self.expressions(list)?);
        items = items.into_iter().map(|item| item.cut_beside(&value)).collect::<Result<_>>()?;
        // Several items without this query's columns are first given one type, together with the value.
        let is_fixed = |item: &Typed| !self.reads_own_column(item);
        let fixed = || items.iter().filter(|item| is_fixed(item));
        if let (2.., Ok(kind)) = (fixed().count(), common_type([&value].into_iter().chain(fixed()).map(Typed::kind))) {
            let converted = items.into_iter().map(|item| if is_fixed(&item) { item.coerce(kind) } else { Ok(item) });
            items = converted.collect::<Result<_>>()?;
        }
        compare_each(&value, "=", Quantifier::Any, items)
    }

    /// Whether it reads a column of the innermost `FROM`, be it through a subquery, an aggregate or a window's function.
    fn reads_own_column(&self, value: &Typed) -> bool {
        let aggregates = self.level.aggregates.iter().map(|call| (&call.output, &call.arguments));
        let calls = aggregates.chain(self.level.windows.iter().map(|call| (&call.output, &call.arguments)));
        let own = self.scopes.last().into_iter().flat_map(|scope| {
            scope.columns.iter().chain(scope.tables.iter().flat_map(|table| &table.columns)).map(|(_, column)| column)
        });
        let read = self.columns_read([&value.expr]);
        let is_read = |column: &Typed| column.expr.try_as_col().is_some_and(|column| read.contains(column));
        let arguments = calls.filter(|(output, _)| is_read(output)).flat_map(|(_, arguments)| arguments);
        own.into_iter().any(is_read) || arguments.into_iter().any(|argument| self.reads_own_column(argument))
    }

    /// `value = ANY (…)` and the like.
    pub(super) fn quantified(
        &mut self,
        value: &Expr,
        comparison: &str,
        quantifier: Quantifier,
        set: &Expr,
    ) -> Result<Planned> {
        match set {
            Expr::Subquery(query) => self.quantified_subquery(value, comparison, quantifier, query),
            Expr::Nested(inner) if !matches!(**inner, Expr::Subquery(_)) => {
                self.quantified(value, comparison, quantifier, inner)
            }
            Expr::Array(array) if array.named && !array.elem.is_empty() => compare_each(
                &self.expression(value)?,
                comparison,
                quantifier,
                Typed::unify(self.expressions(&array.elem)?)?,
            ),
            _ => {
                let (value, array) = (self.expression(value)?, self.expression(set)?);
                self.quantified_array(value, comparison, quantifier, array)
            }
        }
    }

    /// Rows compare as words do in a dictionary.
    pub(super) fn compare_rows(&mut self, left: &[Expr], comparison: &str, right: &[Expr]) -> Result<Planned> {
        if left.len() != right.len() {
            return Err(SqlState::SYNTAX.error("unequal number of entries in row expressions"));
        }
        let pairs: Vec<_> = self.expressions(left)?.into_iter().zip(self.expressions(right)?).collect();
        let compare = |name: &str, (left, right): &(Typed, Typed)| test(name, left.copy()?, right.copy()?);
        let each = || pairs.iter().map(|pair| compare(comparison, pair)).collect::<Result<_>>();
        match (comparison, pairs.split_last()) {
            ("=", _) => Ok(Quantifier::All.join(each()?)),
            ("<>", _) => Ok(Quantifier::Any.join(each()?)),
            ("<" | "<=" | ">" | ">=", Some((last, earlier))) => {
                earlier.iter().try_rfold(compare(comparison, last)?, |later, pair| {
                    Ok(compare(&comparison[..1], pair)?.or(compare("=", pair)?.and(later)))
                })
            }
            _ => Err(unsupported(format_args!("operator {comparison} on rows"))),
        }
    }
}

/// Applies an operator that must give a `boolean`.
pub(super) fn test(name: &str, left: Typed, right: Typed) -> Result<Planned> {
    Ok(operator(name, vec![left, right])?.coerce(Type::Boolean)?.expr)
}

pub(super) fn compare_each(
    value: &Typed,
    comparison: &str,
    quantifier: Quantifier,
    items: Vec<Typed>,
) -> Result<Planned> {
    let tests = items.into_iter().map(|item| test(comparison, value.copy()?, item)).collect::<Result<Vec<_>>>()?;
    // Many constants are looked up in a hash table.
    let sides: Vec<_> = tests.iter().map_while(equality).collect();
    match sides.first() {
        Some((key, _))
            if quantifier == Quantifier::Any
                && sides.len() == tests.len()
                && sides.iter().all(|(left, right)| left == key && right.as_literal().is_some()) =>
        {
            Ok((*key).clone().in_list(sides.iter().map(|(_, right)| (*right).clone()).collect(), false))
        }
        _ => Ok(quantifier.join(tests)),
    }
}

/// The two keys of a comparison with `=`.
pub(super) fn equality(condition: &Planned) -> Option<(&Planned, &Planned)> {
    match condition {
        Planned::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => Some((left, right)),
        _ => None,
    }
}

/// Whether the two being distinct is as `expected`.
pub(super) fn is_distinct(left: Typed, right: Typed, expected: bool) -> Result<Planned> {
    let equal = test("=", left, right)?;
    let (left, right) = equality(&equal).expect("= compares keys");
    let operator = if expected { Operator::IsDistinctFrom } else { Operator::IsNotDistinctFrom };
    Ok(binary_expr(left.clone(), operator, right.clone()))
}
