//! Which scans are shown all the conditions that choose among their rows.
//!
//! Only such a scan can tell that its query reads changes from the beginning. Any other may have a bound that it does not see.

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::table::Table;

/// Tells each such table in `plan`. Whatever is not understood is left untold, and so costs an error, never a row.
pub(crate) fn mark_informed_scans(plan: &LogicalPlan) -> Result<()> {
    mark(plan, false)
}

fn mark(plan: &LogicalPlan, is_filtered: bool) -> Result<()> {
    let mut is_join = matches!(plan, LogicalPlan::Join(_));
    plan.apply_expressions(|expression| {
        expression.apply(|part| {
            match part {
                Expr::ScalarSubquery(inner) if inner.outer_ref_columns.is_empty() => mark(&inner.subquery, false)?,
                Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_) => is_join = true,
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    let mark_inputs = |is_filtered| plan.inputs().into_iter().try_for_each(|input| mark(input, is_filtered));
    match plan {
        _ if is_join => {}
        LogicalPlan::TableScan(scan) => {
            if let Ok(provider) = source_as_provider(&scan.source)
                && let Some(table) = provider.downcast_ref::<Table>()
            {
                table.note_informed();
            }
        }
        LogicalPlan::Filter(_) => mark_inputs(true)?,
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Sort(_) | LogicalPlan::Union(_) => {
            mark_inputs(is_filtered)?;
        }
        // A condition may not get past a group, a window or a limit.
        _ if is_filtered => {}
        _ => mark_inputs(false)?,
    }
    Ok(())
}
