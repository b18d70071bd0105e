//! Proves that a condition wants no expired epoch, where its bounds alone do not.
//!
//! A scan of changes fails unless it begins after the last expired epoch. So a condition that is not understood costs
//! its reader an error, and never a row.

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, Int64Array, RecordBatch};
use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, col};

const EPOCHS_AT_ONCE: u64 = 1 << 16;

/// Whether `condition` is sure to be true of no row of `epochs`.
pub(super) fn rules_out(condition: &Expr, epochs: &[RangeInclusive<u64>], session: &dyn Session) -> bool {
    let side = |side: &Expr| rules_out(side, epochs, session);
    let depends_only_on_epoch = condition.column_refs().iter().all(|column| column.name == "epoch");
    match condition {
        _ if depends_only_on_epoch
            && !condition.is_volatile()
            && is_never_true(condition, epochs, session).unwrap_or(false) =>
        {
            true
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => side(left) || side(right),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => side(left) && side(right),
        _ => false,
    }
}

/// Tries every epoch, so it needs to know nothing of casts or functions. A year has three million.
fn is_never_true(condition: &Expr, epochs: &[RangeInclusive<u64>], session: &dyn Session) -> Result<bool> {
    let unqualified = condition.clone().transform(|part| match part {
        Expr::Column(_) => Ok(Transformed::yes(col("epoch"))),
        other => Ok(Transformed::no(other)),
    })?;
    let batch = |first: u64, last: u64| {
        let epochs = Int64Array::from_iter_values(first as i64..=last.min(first + EPOCHS_AT_ONCE - 1) as i64);
        RecordBatch::try_from_iter([("epoch", Arc::new(epochs) as _)])
    };
    let condition = session.create_physical_expr(unqualified.data, &DFSchema::try_from(batch(1, 1)?.schema())?)?;
    let batches = |range: &RangeInclusive<u64>| {
        let last = *range.end();
        range.clone().step_by(EPOCHS_AT_ONCE as usize).map(move |first| batch(first, last))
    };
    for batch in epochs.iter().flat_map(batches) {
        let batch = batch?;
        let outcomes = condition.evaluate(&batch)?.into_array(batch.num_rows())?;
        if outcomes.as_boolean_opt().is_none_or(|outcomes| outcomes.true_count() > 0) {
            return Ok(false);
        }
    }
    Ok(true)
}
