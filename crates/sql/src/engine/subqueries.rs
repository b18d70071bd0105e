//! Lets scans skip by the value of a subquery.
//!
//! DataFusion runs `WHERE epoch = (SELECT max(epoch) FROM epochs)` by reading every epoch and comparing. Here the
//! subquery runs first, so the scan is planned with a constant.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::physical_plan::common::collect;

/// Replaces the scalar subqueries in conditions with their values, where they stand on their own and have one.
pub(super) async fn evaluate_in_filters<Started: Future<Output = Result<SendableRecordBatchStream>>>(
    plan: LogicalPlan,
    run: impl Fn(LogicalPlan) -> Started,
) -> Result<LogicalPlan> {
    let mut values = HashMap::new();
    for subquery in candidates(&plan)? {
        let first_two = LogicalPlanBuilder::from(subquery.clone()).limit(0, Some(2))?.build()?;
        // Whatever fails here is left in the plan, which reports the error if it ever needs the value.
        if let Ok(Some(value)) = only_value(run(first_two)).await {
            values.insert(subquery, value);
        }
    }
    if values.is_empty() {
        return Ok(plan);
    }
    let replace = |expression: Expr| match &expression {
        Expr::ScalarSubquery(inner) if let Some(value) = values.get(&inner.subquery) => {
            Ok(Transformed::yes(lit(value.clone())))
        }
        _ => Ok(Transformed::no(expression)),
    };
    let replaced = plan.transform_down_with_subqueries(|node| match node {
        LogicalPlan::Filter(_) => node.map_expressions(|condition| {
            Ok(condition.transform_down(replace)?.update_data(weir_dialect::fold_constants))
        }),
        _ => Ok(Transformed::no(node)),
    });
    Ok(replaced?.data)
}

fn candidates(plan: &LogicalPlan) -> Result<Vec<Arc<LogicalPlan>>> {
    let mut found = Vec::new();
    plan.apply_with_subqueries(|node| match node {
        LogicalPlan::Filter(filter) => filter.predicate.apply(|expression| {
            if let Expr::ScalarSubquery(inner) = expression
                && stands_alone(&inner.subquery)?
            {
                found.push(inner.subquery.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        }),
        _ => Ok(TreeNodeRecursion::Continue),
    })?;
    Ok(found)
}

fn stands_alone(subquery: &LogicalPlan) -> Result<bool> {
    let outcome = subquery.apply_with_subqueries(|node| {
        Ok(if node.contains_outer_reference() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(outcome? != TreeNodeRecursion::Stop && subquery.schema().fields().len() == 1)
}

async fn only_value(started: impl Future<Output = Result<SendableRecordBatchStream>>) -> Result<Option<ScalarValue>> {
    let mut batches = collect(started.await?).await?;
    batches.retain(|batch| batch.num_rows() > 0);
    match &batches[..] {
        [batch] if batch.num_rows() == 1 => ScalarValue::try_from_array(batch.column(0), 0).map(Some),
        _ => Ok(None),
    }
}
