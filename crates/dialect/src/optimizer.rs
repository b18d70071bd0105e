//! What DataFusion may do to a plan.
//!
//! Only its rules that move or drop work are admitted. Those that rewrite expressions follow its own semantics.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::SessionStateBuilder;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{BinaryExpr, Case, Expr, LogicalPlan, Operator, lit};
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::push_down_limit::PushDownLimit;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::prelude::SessionConfig;

use crate::hidden_constants::Constants;

/// A session that runs the plans of [`bind`](crate::bind) as they are meant.
pub fn session(mut config: SessionConfig) -> SessionStateBuilder {
    let options = config.options_mut();
    options.optimizer.max_passes = 1;
    // The plan and its operators may differ on whether a column can be NULL.
    options.execution.skip_physical_aggregate_schema_check = true;
    SessionStateBuilder::new().with_config(config).with_analyzer_rules(Vec::new()).with_optimizer_rules(vec![
        Arc::new(ExtractEquijoinPredicate::new()),
        Arc::new(EliminateCrossJoin::new()),
        Arc::new(PushDownLimit::new()),
        Arc::new(Constants::Hide),
        Arc::new(PushDownFilter::new()),
        Arc::new(Constants::Reveal),
        Arc::new(ExtractEquijoinPredicate::new()),
        Arc::new(OptimizeProjections::new()),
        Arc::new(GuardCalls),
    ])
}

/// Lets `x <> 0 AND 1 / x > 2` skip the division where `x` is 0. DataFusion would evaluate both sides for all rows.
#[derive(Debug)]
struct GuardCalls;

impl OptimizerRule for GuardCalls {
    fn name(&self) -> &str {
        "guard_calls"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match plan {
            LogicalPlan::Filter(_) => plan.map_expressions(|condition| Ok(Transformed::yes(guarded(condition)))),
            _ => Ok(Transformed::no(plan)),
        }
    }
}

/// A condition that is true where `condition` is.
fn guarded(condition: Expr) -> Expr {
    let choose = |test: Expr, then: Expr, otherwise: Expr| {
        Expr::Case(Case::new(None, vec![(test.into(), then.into())], Some(otherwise.into())))
    };
    match condition {
        Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => {
            let (calls, plain): (Vec<_>, Vec<_>) = split_conjunction_owned(condition).into_iter().partition(has_call);
            let all = plain.into_iter().reduce(Expr::and).into_iter().chain(calls.into_iter().map(guarded));
            all.reduce(|earlier, next| choose(earlier, next, lit(false))).expect("AND has two sides")
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) if has_call(&right) => {
            choose(guarded(*left), lit(true), guarded(*right))
        }
        _ => condition,
    }
}

fn has_call(expression: &Expr) -> bool {
    expression.exists(|part| Ok(matches!(part, Expr::ScalarFunction(_)))).expect("looking does not fail")
}
