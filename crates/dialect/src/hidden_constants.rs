//! Keeps DataFusion from merging comparisons with constants while it pushes filters down.
//!
//! It does that without being asked, and wrongly: `x <= 3 AND 3 > x` becomes `x <= 3`, `x > 1 AND x > NULL` becomes
//! `x > 1`, and `x = 1 AND 1 = x` becomes false. It does not recognise a constant inside a cast.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan, cast};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub(crate) enum Constants {
    /// Casts each constant that is or may become an operand to its own type.
    Hide,
    /// Takes those casts away, so that scans can skip by the constants.
    Reveal,
}

impl OptimizerRule for Constants {
    fn name(&self) -> &str {
        "hide_or_reveal_constants"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let rewrite = |part: Expr| match (self, part) {
            (Self::Hide, part @ (Expr::BinaryExpr(_) | Expr::Alias(_))) => part.map_children(|operand| {
                Ok(match operand.as_literal().map(|constant| constant.data_type()) {
                    Some(data_type) => Transformed::yes(cast(operand, data_type)),
                    None => Transformed::no(operand),
                })
            }),
            // The binder never casts a constant.
            (Self::Reveal, Expr::Cast(cast)) if cast.expr.as_literal().is_some() => Ok(Transformed::yes(*cast.expr)),
            (_, part) => Ok(Transformed::no(part)),
        };
        plan.map_expressions(|expression| expression.transform_up(rewrite))
    }
}
