//! Which aggregates and window functions can be kept up to date at a cost that follows the changes.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use weir_dialect::Result;

use super::query::IN_THE_READER;
use super::refuse;
use super::subqueries::conjuncts;
use crate::operators::{Call, Function, Numbering};

/// The call, and its argument.
pub(super) fn aggregate(expression: &Expr, input: &DFSchema) -> Result<(Call, Expr)> {
    let Expr::AggregateFunction(call) = expression.clone().unalias() else {
        unreachable!("the binder makes only calls")
    };
    let (name, argument) = (call.func.name(), call.params.args[0].clone());
    let kind = argument.get_type(input)?;
    let distinct = call.params.distinct || weir_dialect::is_distinct(&call.func);
    let function = match name {
        "count" => Function::Count,
        // The result of floats depends on their order, and taking one away does not undo its rounding.
        "sum" | "avg" if kind.is_floating() => {
            return Err(refuse(&format!("{name}() of floats"), "Cast them to numeric"));
        }
        "sum" | "avg" | "min" | "max" if matches!(kind, DataType::Interval(_)) => {
            return Err(refuse(&format!("{name}() of intervals"), "Use extract(epoch FROM …)"));
        }
        "sum" | "avg" if distinct && kind == DataType::LargeBinary => {
            return Err(refuse(&format!("{name}(DISTINCT …) of numerics without a scale"), "Cast them to one"));
        }
        "min" | "max" if matches!(kind, DataType::Struct(_)) => {
            return Err(refuse(&format!("{name}() of arrays"), IN_THE_READER));
        }
        "sum" => Function::Sum,
        "avg" => Function::Average,
        "min" | "bool_and" | "every" | "any_value" => Function::Least,
        "max" | "bool_or" => Function::Greatest,
        _ => return Err(refuse(&format!("{name}()"), IN_THE_READER)),
    };
    Ok((Call { function, keeps_values: distinct }, argument))
}

/// The only call of a window, which must number rows.
pub(super) fn numbering(calls: &[Expr]) -> Result<(Numbering, WindowFunction)> {
    if let [call] = calls
        && let Expr::WindowFunction(call) = call.clone().unalias()
    {
        match call.fun.name() {
            "row_number" => return Ok((Numbering::RowNumber, *call)),
            "rank" => return Ok((Numbering::Rank, *call)),
            "dense_rank" => return Ok((Numbering::DenseRank, *call)),
            _ => {}
        }
    }
    Err(refuse("OVER, but for one call of row_number, rank or dense_rank", "Use GROUP BY and a join"))
}

/// Columns of which `condition` only lets values up to some number pass, such as `n` and 3 for `n < 4 AND …`.
pub(super) fn ceilings(condition: &Expr) -> Vec<(Column, u64)> {
    let ceiling = |part: &Expr| {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = part else { return None };
        let (value, operator, limit) =
            if left.as_literal().is_some() { (right, op.swap()?, left) } else { (left, *op, right) };
        let limit = i64::try_from(limit.as_literal()?.clone()).ok()?;
        let most = match operator {
            Operator::Eq | Operator::LtEq => limit,
            Operator::Lt => limit.saturating_sub(1),
            _ => return None,
        };
        Some((copied_column(value)?.clone(), most.max(0) as u64))
    };
    conjuncts(condition).into_iter().filter_map(ceiling).collect()
}

/// The column whose value `expression` has. The binder casts a row's number to `bigint`.
pub(super) fn copied_column(expression: &Expr) -> Option<&Column> {
    match expression {
        Expr::Alias(alias) => copied_column(&alias.expr),
        Expr::Cast(cast) => copied_column(&cast.expr),
        _ => expression.try_as_col(),
    }
}
