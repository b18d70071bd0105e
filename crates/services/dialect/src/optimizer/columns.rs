//! Leaves out the columns that nothing reads.
//!
//! DataFusion's rule for this also drops keys of groups that it takes to follow from other keys, and it takes a key that
//! was unique before a join to be unique after it. This one deduces nothing: it goes by the columns' names.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::logical_plan::{Aggregate, Join, Projection, Union, Window};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableScanBuilder};
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};

type Columns = HashSet<Column>;

#[derive(Debug)]
pub(super) struct PruneColumns;

impl OptimizerRule for PruneColumns {
    fn name(&self) -> &str {
        "prune_columns"
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        whole(plan)
    }
}

fn whole(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let all = plan.schema().columns().into_iter().collect();
    narrowed(plan, &all).map(Transformed::yes)
}

/// The same rows, with just those of the columns that are `wanted`, in their order.
fn narrowed(plan: impl Into<Arc<LogicalPlan>>, wanted: &Columns) -> Result<LogicalPlan> {
    let plan = Arc::unwrap_or_clone(plan.into());
    let kept: Vec<_> = plan.schema().columns().into_iter().filter(|column| wanted.contains(column)).collect();
    let plan = pruned(plan, &kept.iter().cloned().collect())?;
    if plan.schema().columns() == kept {
        return Ok(plan);
    }
    Projection::try_new(kept.into_iter().map(Expr::Column).collect(), plan.into()).map(LogicalPlan::Projection)
}

/// The same rows, with at least the `wanted` columns.
fn pruned(plan: LogicalPlan, wanted: &Columns) -> Result<LogicalPlan> {
    let columns = plan.schema().columns();
    // A node's own expressions make its last columns.
    let used = |expressions: Vec<Expr>| -> Vec<Expr> {
        let outputs = &columns[columns.len() - expressions.len()..];
        // A call such as `set_config` has its effect though nothing reads its value.
        let used =
            expressions.into_iter().zip(outputs).filter(|(it, output)| wanted.contains(output) || it.is_volatile());
        used.map(|(it, _)| it).collect()
    };
    let plan = match plan {
        LogicalPlan::Projection(node) => {
            let values = used(node.expr);
            let input = pruned(Arc::unwrap_or_clone(node.input), &read_by(&values).collect())?;
            LogicalPlan::Projection(Projection::try_new(values, input.into())?)
        }
        // Every key stays, whether it is read or not.
        LogicalPlan::Aggregate(node) => match (node.group_expr, used(node.aggr_expr)) {
            (keys, calls) if keys.is_empty() && calls.is_empty() => LogicalPlanBuilder::empty(true).build()?,
            (keys, calls) => {
                let input = narrowed(node.input, &read_by(&keys).chain(read_by(&calls)).collect())?;
                LogicalPlan::Aggregate(Aggregate::try_new(input.into(), keys, calls)?)
            }
        },
        LogicalPlan::Window(node) => {
            let calls = used(node.window_expr);
            let input = narrowed(node.input, &read_by(&calls).chain(wanted.iter().cloned()).collect())?;
            if calls.is_empty() {
                return Ok(input);
            }
            LogicalPlan::Window(Window::try_new(calls, input.into())?)
        }
        LogicalPlan::TableScan(scan) if scan.projection.is_none() => {
            let positions = (0..columns.len()).filter(|index| wanted.contains(&columns[*index])).collect();
            LogicalPlan::TableScan(TableScanBuilder::from(scan).with_projection(Some(positions)).build()?)
        }
        LogicalPlan::Unnest(node) => {
            let input = narrowed(node.input, &node.exec_columns.iter().chain(wanted).cloned().collect())?;
            LogicalPlanBuilder::from(input).unnest_columns_with_options(node.exec_columns, node.options)?.build()?
        }
        LogicalPlan::Union(node) => {
            let inputs = node.inputs.into_iter().map(|input| narrowed(input, wanted).map(Arc::new));
            LogicalPlan::Union(Union::try_new(inputs.collect::<Result<_>>()?)?)
        }
        LogicalPlan::Filter(_) | LogicalPlan::Sort(_) | LogicalPlan::Limit(_) | LogicalPlan::Join(_) => {
            let needed = read_by(&plan.expressions()).chain(wanted.iter().cloned()).collect();
            plan.map_children(|input| narrowed(input, &needed).map(Transformed::yes))?.data.recompute_schema()?
        }
        _ => plan.map_children(whole)?.data,
    };
    Ok(without_unused_total(plan).map_subqueries(whole)?.data)
}

/// A total that nothing reads is one row without columns, and pairing other rows with that changes nothing.
fn without_unused_total(plan: LogicalPlan) -> LogicalPlan {
    fn is_one_bare_row(plan: &LogicalPlan) -> bool {
        match plan {
            LogicalPlan::Projection(node) => node.expr.is_empty() && is_one_bare_row(&node.input),
            LogicalPlan::EmptyRelation(node) => node.produce_one_row && node.schema.fields().is_empty(),
            _ => false,
        }
    }
    match plan {
        LogicalPlan::Join(Join { left, right, join_type: JoinType::Inner, filter: None, on, .. })
            if on.is_empty() && is_one_bare_row(&right) =>
        {
            Arc::unwrap_or_clone(left)
        }
        other => other,
    }
}

fn read_by(expressions: &[Expr]) -> impl Iterator<Item = Column> {
    expressions.iter().flat_map(Expr::column_refs).cloned()
}
