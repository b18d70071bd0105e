//! Runs some subqueries of one value before the rest of the plan is made.
//!
//! DataFusion would run `WHERE epoch = (SELECT max(epoch) FROM epochs)` by reading every epoch and comparing. Here the scan
//! is planned with a constant. It would also fail a query for a subquery that a `CASE` does not choose. Here the error is
//! put in the subquery's place, and raised if a row needs the value.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::physical_plan::{ExecutionPlan, collect};

use crate::call::{failure, fold_constants, literal};
use crate::error::{SqlError, too_many_rows};

type Values = HashMap<Arc<LogicalPlan>, Expr>;

/// The operators that compute `plan`, which [`bind`](crate::bind) has made. Some of its subqueries are run in `context`.
pub async fn prepare(
    plan: LogicalPlan,
    session: &dyn Session,
    context: &Arc<TaskContext>,
) -> Result<Arc<dyn ExecutionPlan>> {
    let mut values = Values::new();
    // The innermost first, so that the scans of the others have their constants too.
    for subquery in candidates(&plan)?.into_iter().rev() {
        if !values.contains_key(&subquery) {
            let value = match only_value(with_values((*subquery).clone(), &values)?, session, context).await {
                Ok(value) => literal(value),
                Err(error) => failure(error, subquery.schema().field(0).data_type().clone()),
            };
            values.insert(subquery, value);
        }
    }
    session.create_physical_plan(&with_values(plan, &values)?).await
}

/// How many subqueries of one value lie within each other in `plan`. DataFusion's time to plan doubles with each.
pub fn nested_subqueries(plan: &LogicalPlan) -> Result<usize> {
    let mut most = 0;
    plan.apply(|node| {
        node.apply_subqueries(|inner| {
            most = most.max(1 + nested_subqueries(inner)?);
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(most)
}

/// The subqueries in conditions, in choices and around nests of others, each before those inside it.
fn candidates(plan: &LogicalPlan) -> Result<Vec<Arc<LogicalPlan>>> {
    let mut found = Vec::new();
    plan.apply_with_subqueries(|node| {
        let is_condition = matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_));
        node.apply_expressions(|expression| {
            let is_wanted = is_condition || expression.exists(|part| Ok(matches!(part, Expr::Case(_))))?;
            expression.apply(|part| {
                if let Expr::ScalarSubquery(inner) = part
                    && (is_wanted || nested_subqueries(&inner.subquery)? > 1)
                {
                    found.push(inner.subquery.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(found)
}

fn with_values(plan: LogicalPlan, values: &Values) -> Result<LogicalPlan> {
    if values.is_empty() {
        return Ok(plan);
    }
    let replace = |part: Expr| match &part {
        Expr::ScalarSubquery(inner) if let Some(value) = values.get(&inner.subquery) => {
            Ok(Transformed::yes(value.clone()))
        }
        _ => Ok(Transformed::no(part)),
    };
    let in_expression = |expression: Expr| match expression.transform_down(replace)? {
        replaced if replaced.transformed => Ok(replaced.update_data(fold_constants)),
        same => Ok(same),
    };
    Ok(plan
        .transform_down_with_subqueries(|node| Ok(node.map_expressions(in_expression)?.update_data(unless_false)))?
        .data)
}

/// What no row can come of is not run, so it cannot fail.
fn unless_false(plan: LogicalPlan) -> LogicalPlan {
    match &plan {
        LogicalPlan::Filter(filter) if filter.predicate == lit(false) => {
            LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema: plan.schema().clone() })
        }
        _ => plan,
    }
}

async fn only_value(
    subquery: LogicalPlan,
    session: &dyn Session,
    context: &Arc<TaskContext>,
) -> Result<ScalarValue, SqlError> {
    let first_two = LogicalPlanBuilder::from(subquery).limit(0, Some(2))?.build()?;
    let mut batches = collect(session.create_physical_plan(&first_two).await?, context.clone()).await?;
    batches.retain(|batch| batch.num_rows() > 0);
    match &batches[..] {
        [] => Ok(ScalarValue::try_from(first_two.schema().field(0).data_type())?),
        [batch] if batch.num_rows() == 1 => Ok(ScalarValue::try_from_array(batch.column(0), 0)?),
        _ => Err(too_many_rows()),
    }
}
