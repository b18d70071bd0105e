//! Finds the counts of which a query only asks whether they are 0, as the binder does for `EXISTS` and `IN`.
//!
//! Each change of such a count would otherwise send all rows that are joined to it through the rest of the plan again.

use std::collections::HashSet;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, lit, when};

/// The columns of `plan` whose values matter, and not only whether they are above 0. A column has one name throughout.
pub(super) fn read_exactly(plan: &LogicalPlan) -> Result<HashSet<Column>> {
    let (mut exact, mut copies) = (HashSet::from_iter(plan.schema().columns()), Vec::new());
    plan.apply(|node| {
        match node {
            LogicalPlan::Projection(projection) => {
                for (value, name) in projection.expr.iter().zip(projection.schema.columns()) {
                    match copied(&value.clone().unalias())? {
                        Some(source) => copies.push((source, name)),
                        None => note_reads(value, &mut exact)?,
                    }
                }
            }
            LogicalPlan::Union(union) => exact.extend(union.inputs.iter().flat_map(|input| input.schema().columns())),
            _ => node.expressions().iter().try_for_each(|value| note_reads(value, &mut exact))?,
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    while let Some((source, _)) = copies.iter().find(|(source, name)| exact.contains(name) && !exact.contains(source)) {
        exact.insert(source.clone());
    }
    Ok(exact)
}

/// The column of `column`, or of `coalesce(column, 0)`.
fn copied(value: &Expr) -> Result<Option<Column>> {
    let Some(column) = value.column_refs().into_iter().next() else { return Ok(None) };
    let plain = Expr::Column(column.clone());
    let or_zero = when(plain.clone().is_not_null(), plain.clone()).otherwise(lit(0i64))?;
    Ok((*value == plain || *value == or_zero).then(|| column.clone()))
}

fn note_reads(value: &Expr, exact: &mut HashSet<Column>) -> Result<()> {
    let visit = |part: &Expr| {
        if let Expr::BinaryExpr(test) = part
            && test.left.try_as_col().is_some()
            && *part == Expr::gt((*test.left).clone(), lit(0i64))
        {
            return Ok(TreeNodeRecursion::Jump);
        }
        exact.extend(part.try_as_col().cloned());
        Ok(TreeNodeRecursion::Continue)
    };
    value.apply(visit).map(drop)
}
