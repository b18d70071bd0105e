//! Puts in the operators of `execution/`, which keep to a query's memory, and chooses the sides of joins by size.
//!
//! An estimate only ever chooses between plans that give the same rows.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, InListExpr};
use datafusion::physical_expr::{PhysicalExprRef, split_conjunction};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::{StatisticsArgs, StatisticsContext};

use crate::execution::{Division, Gather, Keyed, Node, Operation, Plan, Room, Scan, Slicing, Sort, in_slices};

/// What is assumed of a table that does not say, such as a series.
const UNKNOWN_ROWS: f64 = 100_000.0;
/// DataFusion keeps a few counters for each slice until the query ends. Larger slices are dealt into buckets.
const MOST_SLICES: u64 = 16_384;

#[derive(Debug)]
pub(super) struct DivideByKeys(pub Arc<Room>);

impl PhysicalOptimizerRule for DivideByKeys {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        Ok(plan.transform_up(|plan| self.replace(plan).map(Transformed::yes))?.data)
    }

    fn name(&self) -> &str {
        "divide_by_keys"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

impl DivideByKeys {
    fn replace(&self, plan: Plan) -> Result<Plan> {
        let Some((operation, inputs)) = Operation::of(&plan)? else { return hold_smaller_side(plan) };
        let (sizes, part_rows) = (Vec::from_iter(inputs.iter().map(rows)), self.0.part_rows());
        let (smaller, threads) = (usize::from(sizes.last() < sizes.first()), self.0.threads());
        // A join had better hold a small side, and look its keys up in the other.
        if sizes[smaller] > part_rows as f64 {
            let slices = inputs.iter().map(scanned_rows).max().unwrap_or(0).div_ceil(part_rows).clamp(1, MOST_SLICES);
            let slicing = Slicing { threads, slices_each: (slices as usize).div_ceil(threads) };
            for position in 0..operation.keys(0).len() {
                if let Some(inputs) = in_slices(&operation, &inputs, position, slicing)? {
                    let keyed = Node::plan(Keyed { operation, smaller, division: Division::Slices(position) }, inputs);
                    return Ok(Node::plan(Gather { threads }, vec![keyed]));
                }
            }
        }
        // More threads would only have to be woken.
        let is_small = sizes.iter().sum::<f64>() < (part_rows / 8) as f64;
        let division = Division::Threads(if is_small { 1 } else { threads });
        Ok(Node::plan(Keyed { operation, smaller, division }, inputs))
    }
}

/// A join that cannot be divided holds all of its left side.
fn hold_smaller_side(plan: Plan) -> Result<Plan> {
    let should_swap = || matches!(plan.children()[..], [left, right] if rows(left) > rows(right));
    if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
        join.builder().with_partition_mode(PartitionMode::CollectLeft).build_exec()
    } else if let Some(join) = plan.downcast_ref::<CrossJoinExec>().filter(|_| should_swap()) {
        join.swap_inputs()
    } else if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>().filter(|_| should_swap()) {
        join.swap_inputs()
    } else {
        Ok(plan)
    }
}

/// A guess at how many rows `plan` gives.
fn rows(plan: &Plan) -> f64 {
    let inputs = || plan.children().into_iter().map(rows);
    let largest = || inputs().fold(0.0, f64::max);
    let guess = if let Some(scan) = plan.downcast_ref::<Node<Scan>>() {
        scan.operator.source.rows() as f64
    } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        largest() * split_conjunction(filter.predicate()).into_iter().map(share_passed).product::<f64>()
    } else if plan.downcast_ref::<AggregateExec>().is_some_and(|it| it.group_expr().is_true_no_grouping()) {
        1.0
    } else if plan.downcast_ref::<Node<Keyed>>().is_some_and(|it| matches!(it.operator.operation, Operation::Group(..)))
    {
        largest() / 4.0
    } else if plan.is::<CrossJoinExec>() || plan.is::<NestedLoopJoinExec>() {
        inputs().product()
    } else if plan.is::<UnionExec>() {
        inputs().sum()
    } else if plan.children().is_empty() {
        let known = StatisticsContext::new().compute(&**plan, &StatisticsArgs::new());
        known.ok().and_then(|it| it.num_rows.get_value().copied()).map_or(UNKNOWN_ROWS, |rows| rows as f64)
    } else {
        largest()
    };
    plan.fetch().map_or(guess, |fetch| guess.min(fetch as f64))
}

fn share_passed(condition: &PhysicalExprRef) -> f64 {
    let is_equality = condition.downcast_ref::<BinaryExpr>().is_some_and(|it| *it.op() == Operator::Eq);
    if is_equality || condition.downcast_ref::<InListExpr>().is_some_and(|it| !it.negated()) { 0.02 } else { 0.3 }
}

/// The rows of the largest table in `plan`.
fn scanned_rows(plan: &Plan) -> u64 {
    match plan.downcast_ref::<Node<Scan>>() {
        Some(scan) => scan.operator.source.rows(),
        None => plan.children().into_iter().map(scanned_rows).max().unwrap_or(0),
    }
}

/// Lets sorts use the disk, but for those that keep only a few rows.
#[derive(Debug)]
pub(super) struct SortOnDisk(pub Arc<Room>);

impl PhysicalOptimizerRule for SortOnDisk {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let replace = |plan: Plan| match plan.downcast_ref::<SortExec>() {
            Some(sort) if sort.fetch().is_none_or(|fetch| fetch as u64 > self.0.part_rows()) => {
                let own = Sort::new(sort.expr().clone(), sort.fetch());
                Ok(Transformed::yes(Node::plan(own, vec![sort.input().clone()])))
            }
            _ => Ok(Transformed::no(plan)),
        };
        Ok(plan.transform_up(replace)?.data)
    }

    fn name(&self) -> &str {
        "sort_on_disk"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
