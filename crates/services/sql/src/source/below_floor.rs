//! Whether a condition names a time below a table's floor.
//!
//! A column that is compared with another type is converted first, so its [range](super::filters::range) is unknown.
//! Those conversions keep the order. So the floor is converted likewise, and compared with the constant.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, Int64Array, RecordBatch};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, binary_expr, lit};

use super::filters::{self, Range};

/// The dialect's functions that bring a time or a `bigint` to the type with which it is compared.
const CONVERSIONS: [&str; 5] = ["timestamp", "timestamptz", "int8_numeric", "float8", "key"];

/// Whether the lowest value of `column` that `condition` names is below `lowest`.
pub(super) fn is_named(condition: &Expr, column: &Field, lowest: i64, session: &dyn Session) -> bool {
    let plain = condition.clone().transform_up(|part| {
        let plain = as_conjunction(&part).or_else(|| as_plain_comparison(&part, column, lowest, session));
        Ok(plain.map_or(Transformed::no(part), Transformed::yes))
    });
    let Range { from, through } = plain.map(|it| filters::range(&it.data, column.name())).unwrap_or_default();
    from.zip(through).is_none_or(|(from, through)| from <= through) && from.or(through).is_some_and(|it| it < lowest)
}

/// The dialect writes an `AND` so, if its second part could fail.
fn as_conjunction(part: &Expr) -> Option<Expr> {
    let Expr::Case(case) = part else { return None };
    let (None, [(first, second)]) = (&case.expr, &case.when_then_expr[..]) else { return None };
    (case.else_expr.as_deref() == Some(&lit(false))).then(|| (**first).clone().and((**second).clone()))
}

/// A comparison of the bare `column`, with an end on the same side of `lowest` as that of `part`.
fn as_plain_comparison(part: &Expr, column: &Field, lowest: i64, session: &dyn Session) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = part else { return None };
    let (converted, operator, constant) =
        if right.as_literal().is_some() { (left, *op, right) } else { (right, op.swap()?, left) };
    if converted.try_as_col().is_some() || !is_conversion_of(converted, column.name()) {
        return None;
    }
    constant.as_literal().filter(|it| !it.is_null())?;
    let holds = |value, operator| {
        holds_for(binary_expr((**converted).clone(), operator, (**constant).clone()), column, value, session).ok()
    };
    let (operator, is_below) = match operator {
        Operator::Gt | Operator::GtEq => (Operator::GtEq, holds(lowest - 1, operator)?),
        Operator::Lt | Operator::LtEq => (Operator::LtEq, !holds(lowest, operator)?),
        Operator::Eq => (Operator::Eq, holds(lowest - 1, Operator::GtEq)?),
        _ => return None,
    };
    // An upper end that is not below must not make the range seem empty.
    let end = if is_below {
        lowest - 1
    } else if operator == Operator::LtEq {
        i64::MAX
    } else {
        lowest
    };
    Some(binary_expr(Expr::Column(Column::new_unqualified(column.name())), operator, lit(end)))
}

fn is_conversion_of(value: &Expr, name: &str) -> bool {
    match value {
        Expr::Column(column) => column.name == name,
        Expr::ScalarFunction(call) if CONVERSIONS.contains(&call.name()) => {
            matches!(&call.args[..], [only] if is_conversion_of(only, name))
        }
        _ => false,
    }
}

/// Whether `comparison` is true where `column`, the only one in it, has `value`.
fn holds_for(comparison: Expr, column: &Field, value: i64, session: &dyn Session) -> Result<bool> {
    let unqualified = comparison.transform(|part| match part {
        Expr::Column(it) => Ok(Transformed::yes(Expr::Column(Column::new_unqualified(it.name)))),
        other => Ok(Transformed::no(other)),
    })?;
    let values = cast(&Int64Array::from(vec![value]), column.data_type())?;
    let batch = RecordBatch::try_new(Arc::new(Schema::new([Arc::new(column.clone())])), vec![values])?;
    let comparison = session.create_physical_expr(unqualified.data, &DFSchema::try_from(batch.schema())?)?;
    let outcome = comparison.evaluate(&batch)?.into_array(1)?;
    Ok(outcome.as_boolean_opt().is_some_and(|outcome| outcome.true_count() > 0))
}
