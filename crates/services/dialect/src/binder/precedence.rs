//! Refuses an expression that the parser has grouped otherwise than PostgreSQL would.
//!
//! The parser reads `-2 ^ 2` as `-(2 ^ 2)`, and `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`.
//! [`parse`](crate::parse) mends the common cases, and this checks all.

use sqlparser::ast::{BinaryOperator, CastKind, Expr, UnaryOperator};

use crate::error::{Result, SqlState};

/// From loosest to tightest, as in "Operator Precedence" in PostgreSQL's manual.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Precedence {
    Or,
    And,
    Not,
    Is,
    Comparison,
    Like,
    Other,
    Sum,
    Product,
    Power,
    AtTimeZone,
    Sign,
    Cast,
}

/// An operator, and the operands at its two ends.
struct Shape<'a> {
    precedence: Precedence,
    left: Option<&'a Expr>,
    right: Option<&'a Expr>,
}

/// Checks the outermost operator of `expression` against its neighbours.
pub(super) fn check(expression: &Expr) -> Result<()> {
    let Some(Shape { precedence, left, right }) = shape(expression) else { return Ok(()) };
    let chains = !matches!(precedence, Precedence::Is | Precedence::Comparison | Precedence::Like);
    // An operand's operators matter for as long as their own operands lie next to this operator.
    let mut before = std::iter::successors(left.and_then(shape), |it| shape(it.right?)).filter(|it| it.right.is_some());
    let mut after = std::iter::successors(right.and_then(shape), |it| shape(it.left?)).filter(|it| it.left.is_some());
    if before.all(|it| it.precedence > precedence || chains && it.precedence == precedence)
        && after.all(|it| it.precedence > precedence)
    {
        return Ok(());
    }
    Err(SqlState::NOT_SUPPORTED
        .error(format!("add parentheses to show what is meant by: {:.200}", expression.to_string())))
}

/// Whether the outermost operator of its last operand should have been applied after its own.
pub(crate) fn takes_too_much(expression: &Expr) -> bool {
    let Some(Shape { precedence, right: Some(right), .. }) = shape(expression) else { return false };
    shape(right).is_some_and(|it| it.precedence <= precedence)
}

fn shape(expression: &Expr) -> Option<Shape<'_>> {
    let (precedence, left, right) = match expression {
        Expr::BinaryOp { left, op, right } => (of_operator(op), Some(left), Some(right)),
        Expr::AnyOp { left, compare_op, .. } | Expr::AllOp { left, compare_op, .. } => {
            (of_operator(compare_op), Some(left), None)
        }
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => (Precedence::Not, None, Some(expr)),
        Expr::UnaryOp { expr, .. } => (Precedence::Sign, None, Some(expr)),
        Expr::IsNull(operand)
        | Expr::IsNotNull(operand)
        | Expr::IsTrue(operand)
        | Expr::IsNotTrue(operand)
        | Expr::IsFalse(operand)
        | Expr::IsNotFalse(operand)
        | Expr::IsUnknown(operand)
        | Expr::IsNotUnknown(operand) => (Precedence::Is, Some(operand), None),
        Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
            (Precedence::Is, Some(left), Some(right))
        }
        Expr::InList { expr, .. } | Expr::InSubquery { expr, .. } => (Precedence::Like, Some(expr), None),
        Expr::Between { expr, high: right, .. }
        | Expr::Like { expr, pattern: right, .. }
        | Expr::ILike { expr, pattern: right, .. }
        | Expr::SimilarTo { expr, pattern: right, .. } => (Precedence::Like, Some(expr), Some(right)),
        Expr::AtTimeZone { timestamp, time_zone } => (Precedence::AtTimeZone, Some(timestamp), Some(time_zone)),
        Expr::Cast { kind: CastKind::DoubleColon, expr, .. } => (Precedence::Cast, Some(expr), None),
        // The parser makes one node of `NOT EXISTS (…)`, which stands in for its own operand here.
        Expr::Exists { negated: true, .. } => {
            return Some(Shape { precedence: Precedence::Not, left: None, right: Some(&ATOM) });
        }
        _ => return None,
    };
    Some(Shape { precedence, left: left.map(|it| &**it), right: right.map(|it| &**it) })
}

static ATOM: Expr = Expr::Tuple(Vec::new());

fn of_operator(operator: &BinaryOperator) -> Precedence {
    use BinaryOperator::*;
    match operator {
        Or => Precedence::Or,
        And => Precedence::And,
        Eq | NotEq | Lt | LtEq | Gt | GtEq => Precedence::Comparison,
        Plus | Minus => Precedence::Sum,
        Multiply | Divide | Modulo => Precedence::Product,
        PGExp => Precedence::Power,
        _ => Precedence::Other,
    }
}
