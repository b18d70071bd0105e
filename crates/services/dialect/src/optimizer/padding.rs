//! Conditions that no row meets which an outer join has padded with `NULL`s. Under one, the join need not pad.
//!
//! `IN` and `EXISTS` are bound as an outer join with a count. As an inner join, it can look up the subquery's few keys.

use datafusion::common::{Column, JoinType, ScalarValue};
use datafusion::logical_expr::logical_plan::Join;
use datafusion::logical_expr::{BinaryExpr, Case, Expr, Operator, lit};

/// The kind of join that gives the same rows as `join` under `conditions`.
pub(super) fn narrowest_kind(join: &Join, conditions: &[Expr]) -> JoinType {
    let needed = Vec::from_iter(conditions.iter().flat_map(never_null));
    let [needs_left, needs_right] =
        [&join.left, &join.right].map(|side| needed.iter().any(|column| side.schema().has_column(column)));
    match (join.join_type, needs_left, needs_right) {
        (JoinType::Left, _, true) | (JoinType::Right, true, _) | (JoinType::Full, true, true) => JoinType::Inner,
        (JoinType::Full, true, false) => JoinType::Left,
        (JoinType::Full, false, true) => JoinType::Right,
        (kind, ..) => kind,
    }
}

/// Columns that are not `NULL` where `condition` is true.
fn never_null(condition: &Expr) -> Vec<&Column> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Gt, right })
            if let Some(count) = padded_count(left).filter(|_| **right == lit(0i64)) =>
        {
            vec![count]
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => {
            [left, right].into_iter().filter_map(|side| side.try_as_col()).collect()
        }
        Expr::IsNotNull(value) => Vec::from_iter(value.try_as_col()),
        _ => Vec::new(),
    }
}

/// The column in `coalesce(column, 0)`.
pub(super) fn padded_count(value: &Expr) -> Option<&Column> {
    let Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(otherwise) }) = value else { return None };
    let [(when, then)] = &when_then_expr[..] else { return None };
    then.try_as_col().filter(|_| **otherwise == lit(0i64) && matches!(&**when, Expr::IsNotNull(it) if it == then))
}

/// A condition that is true where `condition` is. It drops the branches by which `IN` tells false from unknown.
pub(super) fn without_unknown(condition: Expr) -> Expr {
    let is_untrue = |it: &Expr| matches!(it.as_literal(), Some(ScalarValue::Boolean(None | Some(false))));
    match condition {
        Expr::Case(Case { expr: None, mut when_then_expr, else_expr })
            if let [(_, first), others @ ..] = &when_then_expr[..]
                && **first == lit(true)
                && others.iter().map(|(_, then)| then).chain(&else_expr).all(|it| is_untrue(it)) =>
        {
            *when_then_expr.swap_remove(0).0
        }
        other => other,
    }
}
