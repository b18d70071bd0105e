//! Moves each condition as near to the scans as it can go, and never changes which rows meet it.
//!
//! DataFusion's rule for this also simplifies and infers conditions, wrongly: it drops `1 < x` beside `x >= 1`, and moves
//! `HAVING false` below a total, which has a row even so. This one is short because a column has one name throughout a
//! plan, until a projection renames it.

use std::collections::HashMap;
use std::mem::take;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::logical_plan::{Filter, Join, TableScan, Window};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, LogicalPlan, TableProviderFilterPushDown};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::has_call;
use super::padding::{narrowest_kind, padded_count, without_unknown};

#[derive(Debug)]
pub(super) struct PushConditions;

impl OptimizerRule for PushConditions {
    fn name(&self) -> &str {
        "push_conditions"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    /// Moves the conditions past one operator. The optimizer then comes to them again.
    fn rewrite(&self, mut plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let mut conditions = Vec::new();
        while let LogicalPlan::Filter(filter) = plan {
            conditions.splice(0..0, split_conjunction_owned(filter.predicate).into_iter().map(without_unknown));
            plan = Arc::unwrap_or_clone(filter.input);
        }
        let mut drawn: Vec<_> = conditions.extract_if(.., |condition| condition.is_volatile()).collect();
        push(&mut conditions, &mut plan)?;
        conditions.append(&mut drawn);
        Ok(Transformed::yes(filtered(plan, conditions)?))
    }
}

/// Leaves in `conditions` those that must stay above `plan`.
fn push(conditions: &mut Vec<Expr>, plan: &mut LogicalPlan) -> Result<()> {
    match plan {
        LogicalPlan::Projection(projection) => {
            let sources = projection.expr.iter().map(|value| value.clone().unalias());
            let pairs = projection.schema.columns().into_iter().zip(sources);
            let is_plain = |source: &Expr| source.try_as_col().or(padded_count(source)).is_some();
            let sources: HashMap<_, _> = pairs.filter(|(_, source)| is_plain(source)).collect();
            let moved = take_reading(conditions, |column| sources.contains_key(column));
            add_filter(&mut projection.input, moved.into_iter().map(|it| renamed(it, &sources)).collect())
        }
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => add_filter(&mut sort.input, take(conditions)),
        LogicalPlan::Union(union) => {
            let moved = take(conditions);
            union.inputs.iter_mut().try_for_each(|input| add_filter(input, moved.clone()))
        }
        LogicalPlan::Aggregate(aggregate) if !aggregate.group_expr.is_empty() => {
            let moved = take_reading(conditions, |column| has(&aggregate.group_expr, column));
            add_filter(&mut aggregate.input, moved)
        }
        LogicalPlan::Window(window) => {
            let moved = take_reading(conditions, |column| partitions_all(window, column));
            add_filter(&mut window.input, moved)
        }
        LogicalPlan::Unnest(unnest) => {
            let moved = take_reading(conditions, |column| !unnest.exec_columns.contains(column));
            add_filter(&mut unnest.input, moved)
        }
        LogicalPlan::Join(join) => push_into_join(conditions, join),
        LogicalPlan::TableScan(scan) if scan.fetch.is_none() => push_into_scan(conditions, scan),
        _ => Ok(()),
    }
}

fn push_into_join(conditions: &mut Vec<Expr>, join: &mut Join) -> Result<()> {
    join.join_type = narrowest_kind(join, conditions);
    let mut on = join.filter.take().map(split_conjunction_owned).unwrap_or_default();
    let in_left = |column: &Column| join.left.schema().has_column(column);
    let in_right = |column: &Column| join.right.schema().has_column(column);
    let (mut left, mut right) = match join.join_type {
        JoinType::Inner => {
            on.append(conditions);
            let sides = (take_reading(&mut on, in_left), take_reading(&mut on, in_right));
            conditions.extend(on.extract_if(.., |condition| has_subquery(condition)));
            sides
        }
        // `WHERE` drops rows of the side that is kept whole, and `ON` those of the other.
        JoinType::Left => (take_reading(conditions, in_left), take_reading(&mut on, in_right)),
        JoinType::Right => (take_reading(&mut on, in_left), take_reading(conditions, in_right)),
        _ => (Vec::new(), Vec::new()),
    };
    let keys = || join.on.iter().filter(|(left, right)| left.try_as_col().and(right.try_as_col()).is_some());
    let for_right = implied(&left, keys().map(|(left, right)| (left, right)));
    let for_left = implied(&right, keys().map(|(left, right)| (right, left)));
    left.extend(for_left.into_iter().filter(|_| join.join_type != JoinType::Left));
    right.extend(for_right.into_iter().filter(|_| join.join_type != JoinType::Right));
    join.filter = conjunction(on);
    add_filter(&mut join.left, left).and(add_filter(&mut join.right, right))
}

/// What holds of one side's keys holds of the keys that match them. A call could fail on those that do not.
fn implied<'a>(conditions: &[Expr], keys: impl Iterator<Item = (&'a Expr, &'a Expr)>) -> Vec<Expr> {
    let others: HashMap<_, _> =
        keys.filter_map(|(own, other)| Some((own.try_as_col()?.clone(), other.clone()))).collect();
    let mut plain = conditions.iter().filter(|it| it.any_column_refs() && !has_call(it)).cloned().collect();
    take_reading(&mut plain, |column| others.contains_key(column)).into_iter().map(|it| renamed(it, &others)).collect()
}

/// The scan may skip rows by them. They stay above it, unless it promises to apply them exactly.
fn push_into_scan(conditions: &mut Vec<Expr>, scan: &mut TableScan) -> Result<()> {
    for condition in take(conditions) {
        let support = match has_subquery(&condition) {
            true => None,
            false => scan.source.supports_filters_pushdown(&[&condition])?.pop(),
        };
        let is_used = support.as_ref().is_some_and(|support| *support != TableProviderFilterPushDown::Unsupported);
        if is_used && !scan.filters.contains(&condition) {
            scan.filters.push(condition.clone());
        }
        if support != Some(TableProviderFilterPushDown::Exact) {
            conditions.push(condition);
        }
    }
    Ok(())
}

/// Takes out the conditions that give the same for a row wherever they are, and that read only `available` columns.
fn take_reading(conditions: &mut Vec<Expr>, available: impl Fn(&Column) -> bool) -> Vec<Expr> {
    let can_move =
        |condition: &mut Expr| !condition.is_volatile() && condition.column_refs().into_iter().all(&available);
    conditions.extract_if(.., can_move).collect()
}

fn partitions_all(window: &Window, column: &Column) -> bool {
    window.window_expr.iter().all(
        |call| matches!(call.clone().unalias(), Expr::WindowFunction(call) if has(&call.params.partition_by, column)),
    )
}

fn has(keys: &[Expr], column: &Column) -> bool {
    keys.iter().any(|key| key.try_as_col() == Some(column))
}

pub(super) fn has_subquery(condition: &Expr) -> bool {
    condition.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_)))).expect("looking does not fail")
}

fn renamed(condition: Expr, sources: &HashMap<Column, Expr>) -> Expr {
    let rename = |part: Expr| Ok(Transformed::yes(part.try_as_col().map(|it| sources[it].clone()).unwrap_or(part)));
    condition.transform_up(rename).expect("renaming does not fail").data
}

fn add_filter(input: &mut Arc<LogicalPlan>, conditions: Vec<Expr>) -> Result<()> {
    *input = filtered(Arc::unwrap_or_clone(take(input)), conditions)?.into();
    Ok(())
}

fn filtered(plan: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    match conjunction(conditions) {
        Some(condition) => Filter::try_new(condition, plan.into()).map(LogicalPlan::Filter),
        None => Ok(plan),
    }
}
