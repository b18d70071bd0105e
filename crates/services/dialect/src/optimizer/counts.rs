//! Answers `count(*)` of a whole table from what the table knows, and reads only the rows that it has not counted.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal, lit};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::projection::ProjectionExec;

use crate::execution::{Node, Plan, Scan};

#[derive(Debug)]
pub(super) struct UseKnownCounts;

impl PhysicalOptimizerRule for UseKnownCounts {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        Ok(plan.transform_up(use_known_count)?.data)
    }

    fn name(&self) -> &str {
        "use_known_counts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn use_known_count(plan: Plan) -> Result<Transformed<Plan>> {
    let Some((known, rest)) = counted_scan(&plan).and_then(|scan| scan.source.count()) else {
        return Ok(Transformed::no(plan));
    };
    let read_rest = |plan: Plan| {
        let Some(Node { operator: scan, .. }) = plan.downcast_ref::<Node<Scan>>() else {
            return Ok(Transformed::no(plan));
        };
        Ok(Transformed::yes(Node::plan(Scan { source: rest.clone(), ..scan.clone() }, Vec::new())))
    };
    let (schema, counts) = (plan.schema(), plan.transform_up(read_rest)?.data);
    let totals = schema.fields().iter().enumerate().map(|(index, field)| {
        let total = BinaryExpr::new(Arc::new(Column::new(field.name(), index)), Operator::Plus, lit(known as i64));
        (Arc::new(total) as PhysicalExprRef, field.name().clone())
    });
    Ok(Transformed::yes(Arc::new(ProjectionExec::try_new(totals, counts)?)))
}

/// The scan of which `plan` counts all rows, if that is all it does.
fn counted_scan(plan: &Plan) -> Option<&Scan> {
    let total = plan.downcast_ref::<AggregateExec>().filter(|it| *it.mode() == AggregateMode::Final)?;
    let partial = total.input().downcast_ref::<AggregateExec>().filter(|it| it.group_expr().is_true_no_grouping())?;
    if !partial.aggr_expr().iter().all(|call| counts_rows(call)) || partial.filter_expr().iter().any(Option::is_some) {
        return None;
    }
    let mut input = partial.input();
    while let Some(projection) = input.downcast_ref::<ProjectionExec>() {
        input = projection.input();
    }
    input.downcast_ref::<Node<Scan>>().map(|scan| &scan.operator)
}

fn counts_rows(call: &AggregateFunctionExpr) -> bool {
    let is_never_null = |it: &PhysicalExprRef| it.downcast_ref::<Literal>().is_some_and(|it| !it.value().is_null());
    call.fun().name() == "count" && !call.is_distinct() && call.expressions().iter().all(is_never_null)
}
