//! Follows a column down to the scan whose key it is, to have that scan read only some keys, or read in slices.

use datafusion::arrow::array::ArrayRef;
use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;

use super::{Division, Gather, Keyed, Node, Operation, Plan, Scan, Slicing};

pub(super) fn column_of(expression: &PhysicalExprRef) -> Option<usize> {
    expression.downcast_ref::<Column>().map(Column::index)
}

/// The input and its column that `column` of `plan` is a copy of.
///
/// It is given only if dropping the input's rows with some value there drops just the plan's rows with that value.
fn origin(plan: &Plan, column: usize) -> Option<(usize, usize)> {
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        return Some((0, column_of(&projection.expr()[column].expr)?));
    }
    let is_plain = |filter: &FilterExec| filter.projection().is_none() && filter.fetch().is_none();
    if plan.downcast_ref().is_some_and(is_plain) || plan.is::<Node<Gather>>() || plan.is::<CooperativeExec>() {
        return Some((0, column));
    }
    let Node { operator: Keyed { operation, .. }, inputs, .. } = plan.downcast_ref::<Node<Keyed>>()?;
    let (keys, left_columns) = (operation.keys(0), inputs[0].schema().fields().len());
    match operation {
        Operation::Group(..) => Some((0, column_of(keys.get(column)?)?)),
        Operation::Window(..) => keys.iter().any(|key| column_of(key) == Some(column)).then_some((0, column)),
        Operation::Join(join) if !join.contains_projection() => {
            let (side, column) = if column < left_columns { (0, column) } else { (1, column - left_columns) };
            (!operation.keeps_unmatched(1 - side)).then_some((side, column))
        }
        _ => None,
    }
}

fn with_inputs(plan: &Plan, inputs: Vec<Plan>) -> Result<Plan> {
    plan.clone().replace_children(inputs, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute))
}

/// `plan`, which may now leave out the rows whose `column` is none of `keys`, if that spares it reading them.
pub(super) fn with_keys(plan: &Plan, column: usize, keys: &ArrayRef) -> Result<Option<Plan>> {
    if let Some(Node { operator: scan, .. }) = plan.downcast_ref::<Node<Scan>>() {
        let narrowed = || Node::plan(Scan { keys: Some(keys.clone()), ..scan.clone() }, Vec::new());
        return Ok((scan.source.key() == Some(column) && scan.keys.is_none()).then(narrowed));
    }
    let Some((side, column)) = origin(plan, column) else { return Ok(None) };
    let mut inputs = Vec::from_iter(plan.children().into_iter().cloned());
    let Some(narrowed) = with_keys(&inputs[side], column, keys)? else { return Ok(None) };
    inputs[side] = narrowed;
    with_inputs(plan, inputs).map(Some)
}

/// Each of `inputs` with a partition for each slice by its `operation`'s key at `position`, if all can be read so.
pub(crate) fn in_slices(
    operation: &Operation,
    inputs: &[Plan],
    position: usize,
    slicing: Slicing,
) -> Result<Option<Vec<Plan>>> {
    let input = |(side, input)| match column_of(&operation.keys(side)[position]) {
        Some(column) => sliced_by(input, column, slicing),
        None => Ok(None),
    };
    inputs.iter().enumerate().map(input).collect()
}

fn sliced_by(plan: &Plan, column: usize, slicing: Slicing) -> Result<Option<Plan>> {
    if let Some(Node { operator: scan, .. }) = plan.downcast_ref::<Node<Scan>>() {
        let sliced = || Node::plan(Scan { slicing, ..scan.clone() }, Vec::new());
        return Ok((scan.source.key() == Some(column) && scan.source.has_slices()).then(sliced));
    }
    let Some((side, column)) = origin(plan, column) else { return Ok(None) };
    let inputs = match plan.downcast_ref::<Node<Keyed>>() {
        Some(Node { operator: Keyed { operation, division: Division::Slices(position), .. }, inputs, .. })
            if column_of(&operation.keys(side)[*position]) == Some(column) =>
        {
            in_slices(operation, inputs, *position, slicing)?
        }
        Some(_) => None,
        None if plan.is::<Node<Gather>>() => return sliced_by(plan.children()[0], column, slicing),
        None => sliced_by(plan.children()[0], column, slicing)?.map(|input| vec![input]),
    };
    inputs.map(|inputs| with_inputs(plan, inputs)).transpose()
}
