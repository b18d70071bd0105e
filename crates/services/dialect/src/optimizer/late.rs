//! Computes a value as late as it can, so that it cannot fail for a row which is dropped first, or which does not need it.
//!
//! PostgreSQL does the same when it merges a subquery into its reader. No value is computed for more rows than before.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::logical_plan::{Filter, Projection};
use datafusion::logical_expr::{Expr, LogicalPlan, lit, when};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::conditions::has_subquery;
use super::has_call;

/// Each reader of a value gets a copy of it, so nested subqueries could double its size again and again.
const MOST_PARTS: usize = 100;

/// Columns that are no longer computed, each with what to compute in its place.
type Postponed = HashMap<Column, Expr>;

#[derive(Debug)]
pub(super) struct ComputeLate;

impl OptimizerRule for ComputeLate {
    fn name(&self) -> &str {
        "compute_late"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let (columns, mut late) = (plan.schema().columns(), Postponed::new());
        let mut values = Vec::from_iter(columns.iter().cloned().map(Expr::Column));
        let input = match plan.clone() {
            LogicalPlan::Projection(node) => {
                values = node.expr;
                // A view's own key is found by seeing that a group's key follows from a column.
                let keys = values.iter().filter_map(|value| match value.clone().unalias() {
                    Expr::ScalarFunction(call) if call.name() == "key" => call.args[0].try_as_col().cloned(),
                    _ => None,
                });
                postpone(node.input, &Vec::from_iter(keys), false, &mut late)?
            }
            LogicalPlan::Filter(node) => {
                let input = postpone(node.input, &[], false, &mut late)?;
                LogicalPlan::Filter(Filter::try_new(filled(node.predicate, &late), input)?).into()
            }
            LogicalPlan::Join(mut node) => {
                let keys = node.on.iter().flat_map(|(left, right)| [left, right]).flat_map(Expr::column_refs);
                let (keys, kind) = (Vec::from_iter(keys.cloned()), node.join_type);
                node.left = postpone(node.left, &keys, matches!(kind, JoinType::Right | JoinType::Full), &mut late)?;
                node.right = postpone(node.right, &keys, matches!(kind, JoinType::Left | JoinType::Full), &mut late)?;
                node.filter = node.filter.map(|condition| filled(condition, &late));
                LogicalPlan::Join(node).recompute_schema()?.into()
            }
            _ => return Ok(Transformed::no(plan)),
        };
        if late.is_empty() {
            return Ok(Transformed::no(plan));
        }
        let values = values.into_iter().zip(columns).map(|(value, column)| match filled(value.unalias(), &late) {
            value if value.try_as_col() == Some(&column) => value,
            value => value.alias_qualified(column.relation, column.name),
        });
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(values.collect(), input)?)))
    }
}

/// Has a projection pass on what its calls read, in place of their values, but for the columns that all rows have `needed`.
fn postpone(
    plan: Arc<LogicalPlan>,
    needed: &[Column],
    is_padded: bool,
    late: &mut Postponed,
) -> Result<Arc<LogicalPlan>> {
    let LogicalPlan::Projection(node) = &*plan else { return Ok(plan) };
    let can_wait = |(value, column): &(&Expr, Column)| {
        has_call(value) && !needed.contains(column) && !value.is_volatile() && !has_subquery(value) && is_small(value)
    };
    let (waiting, staying): (Vec<_>, Vec<_>) = node.expr.iter().zip(node.schema.columns()).partition(can_wait);
    let Some((_, first)) = waiting.first() else { return Ok(plan) };
    let mut passed = Vec::from_iter(staying.into_iter().map(|(value, column)| (value.clone(), column)));
    // Under new names, since the other side of a join may read the same table.
    let mut pass = |source: Expr| match passed.iter().find(|(value, _)| value.clone().unalias() == source) {
        Some((_, column)) => Expr::Column(column.clone()),
        None => {
            let column = Column::new_unqualified(format!("{}/{}", first.name, passed.len()));
            passed.push((source.alias(&column.name), column.clone()));
            Expr::Column(column)
        }
    };
    for (value, column) in &waiting {
        let rename = |part: Expr| Ok(Transformed::yes(if part.try_as_col().is_some() { pass(part) } else { part }));
        let mut value = (*value).clone().unalias().transform_up(rename)?.data;
        if is_padded {
            let null = crate::typed::Typed::null(node.schema.qualified_field_from_column(column)?.1.data_type());
            value = when(pass(lit(true)), value).otherwise(null.expr)?;
        }
        late.insert(column.clone(), value);
    }
    let values = passed.into_iter().map(|(value, _)| value).collect();
    Ok(LogicalPlan::Projection(Projection::try_new(values, node.input.clone())?).into())
}

fn filled(expression: Expr, late: &Postponed) -> Expr {
    let fill =
        |part: Expr| Ok(Transformed::yes(part.try_as_col().and_then(|it| late.get(it)).cloned().unwrap_or(part)));
    expression.transform_up(fill).expect("filling does not fail").data
}

fn is_small(expression: &Expr) -> bool {
    let mut parts = 0;
    let count = |_: &Expr| {
        parts += 1;
        Ok(TreeNodeRecursion::Continue)
    };
    expression.apply(count).is_ok() && parts <= MOST_PARTS
}
