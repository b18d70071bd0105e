//! What a query's conditions say about the epochs, keys and offsets that a scan needs.
//!
//! The answers may be too wide, but never too narrow: DataFusion applies the conditions again.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use weir_catalog::ledger::Bounds;
use weir_dialect::MOST_KEYS;
use weir_ledger::{ColumnSchema, ColumnType, Epoch, EpochFilter, Relation, Value};

use super::columns::key_value;

/// Ends that are included, where there are any.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Range {
    pub from: Option<i64>,
    pub through: Option<i64>,
}

/// The range of `epoch` outside which `condition` is never true.
pub(super) fn epochs(condition: &Expr) -> EpochFilter {
    let (Range { from, through }, epoch) = (range(condition, "epoch"), |it: i64| Epoch(it.try_into().unwrap_or(0)));
    EpochFilter { from: from.map(epoch), through: through.map(epoch) }
}

/// The ranges of the columns of `relation`, but for `epoch`, outside which `condition` is never true.
pub(super) fn ranges(condition: &Expr, relation: &Relation) -> Vec<(usize, Bounds<i64>)> {
    let of_column = |(position, column): (usize, &ColumnSchema)| {
        let is_integer = matches!(column.kind, ColumnType::BigInt | ColumnType::Timestamp);
        let Range { from, through } = range(condition, &column.name);
        let bounds = Bounds { first: from.unwrap_or(i64::MIN), last: through.unwrap_or(i64::MAX) };
        (is_integer && position != relation.epoch_column && from.or(through).is_some()).then_some((position, bounds))
    };
    relation.columns.iter().enumerate().filter_map(of_column).collect()
}

/// The range of a `bigint`, a timestamp or a date outside which `condition` is never true.
pub(super) fn range(condition: &Expr, column: &str) -> Range {
    let side = |side: &Expr| range(side, column);
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => intersection(side(left), side(right)),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => hull(side(left), side(right)),
        Expr::InList(list) if !list.negated && is_column(&list.expr, column) => {
            list.list.iter().map(|item| compared(Operator::Eq, item.as_literal())).reduce(hull).unwrap_or_default()
        }
        _ => comparison(condition, column)
            .map(|(operator, constant)| compared(operator, Some(constant)))
            .unwrap_or_default(),
    }
}

/// The [`range`] of `column` among the rows whose `bigint` column `known` has `value`. It is `None` if no such row is wanted.
pub(super) fn range_where(condition: &Expr, column: &str, known: &str, value: i64) -> Option<Range> {
    let side = |side: &Expr| range_where(side, column, known, value);
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            Some(intersection(side(left)?, side(right)?))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            side(left).into_iter().chain(side(right)).reduce(hull)
        }
        _ => (!rules_out(condition, known, value)).then(|| range(condition, column)),
    }
}

/// Whether a comparison or a list is sure not to be true where `column` has `value`.
fn rules_out(condition: &Expr, column: &str, value: i64) -> bool {
    let is_outside =
        |Range { from, through }| from.is_some_and(|it| value < it) || through.is_some_and(|it| value > it);
    match (condition, comparison(condition, column)) {
        (Expr::Not(inner), _) => names(inner, column, value),
        (Expr::InList(list), _) if !list.negated && is_column(&list.expr, column) => {
            list.list.iter().all(|item| is_outside(compared(Operator::Eq, item.as_literal())))
        }
        (_, Some((Operator::NotEq, constant))) => *constant == ScalarValue::Int64(Some(value)),
        _ => is_outside(range(condition, column)),
    }
}

/// Whether `condition` is true where `column` has `value`, because it lists that value.
fn names(condition: &Expr, column: &str, value: i64) -> bool {
    let constant = ScalarValue::Int64(Some(value));
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            names(left, column, value) || names(right, column, value)
        }
        Expr::InList(list) if !list.negated && is_column(&list.expr, column) => {
            list.list.iter().any(|item| item.as_literal() == Some(&constant))
        }
        _ => comparison(condition, column) == Some((Operator::Eq, &constant)),
    }
}

fn compared(operator: Operator, constant: Option<&ScalarValue>) -> Range {
    let number = match constant {
        Some(&(ScalarValue::Int64(Some(number)) | ScalarValue::TimestampMicrosecond(Some(number), _))) => number,
        Some(&ScalarValue::Date32(Some(days))) => days.into(),
        _ => return Range::default(),
    };
    let end = |shift: i64| Some(number.saturating_add(shift));
    let (from, through) = match operator {
        Operator::Eq => (end(0), end(0)),
        Operator::Gt => (end(1), None),
        Operator::GtEq => (end(0), None),
        Operator::Lt => (None, end(-1)),
        Operator::LtEq => (None, end(0)),
        _ => (None, None),
    };
    Range { from, through }
}

fn intersection(one: Range, other: Range) -> Range {
    Range { from: one.from.max(other.from), through: one.through.into_iter().chain(other.through).min() }
}

fn hull(one: Range, other: Range) -> Range {
    let through = one.through.zip(other.through).map(|(one, other)| one.max(other));
    Range { from: one.from.min(other.from), through }
}

/// The distinct values of `column` for which `condition` can be true, if they are known and few.
pub(super) fn keys(condition: &Expr, column: &ColumnSchema) -> Option<Vec<Value>> {
    let mut keys = listed_keys(condition, column).filter(|keys| keys.len() <= MOST_KEYS)?;
    keys.sort_by(|one, other| one.partial_cmp(other).expect("keys are never floats"));
    keys.dedup();
    Some(keys)
}

fn listed_keys(condition: &Expr, column: &ColumnSchema) -> Option<Vec<Value>> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            [left, right].into_iter().filter_map(|side| listed_keys(side, column)).min_by_key(Vec::len)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            Some([listed_keys(left, column)?, listed_keys(right, column)?].concat())
        }
        Expr::InList(list) if !list.negated && is_column(&list.expr, &column.name) => {
            list.list.iter().map(|item| key_value(item.as_literal()?, column.kind)).collect()
        }
        _ => match comparison(condition, &column.name)? {
            (Operator::Eq, constant) => Some(vec![key_value(constant, column.kind)?]),
            _ => None,
        },
    }
}

/// Reads `condition` as: the column, an operator, a constant.
fn comparison<'a>(condition: &'a Expr, column: &str) -> Option<(Operator, &'a ScalarValue)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    match (is_column(left, column), is_column(right, column)) {
        (true, _) => Some((*op, right.as_literal()?)),
        (_, true) => Some((op.swap()?, left.as_literal()?)),
        _ => None,
    }
}

fn is_column(expression: &Expr, name: &str) -> bool {
    matches!(expression, Expr::Column(column) if column.name == name)
}
