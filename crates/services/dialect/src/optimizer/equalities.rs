//! Makes keys of the equalities in a join's condition.
//!
//! A join says once, for all of its keys, whether `NULL` matches `NULL`. DataFusion's rule adds keys without a look at that.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::{Join, LogicalPlan};
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub(super) struct FindKeys;

impl OptimizerRule for FindKeys {
    fn name(&self) -> &str {
        "find_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    /// Where `NULL`s match, a new key only narrows the search, and its equality stays in the condition.
    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let whole = match &plan {
            LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => join.filter.clone(),
            _ => None,
        };
        Ok(ExtractEquijoinPredicate::new().rewrite(plan, config)?.update_data(|plan| match plan {
            LogicalPlan::Join(join) if whole.is_some() => LogicalPlan::Join(Join { filter: whole, ..join }),
            other => other,
        }))
    }
}
