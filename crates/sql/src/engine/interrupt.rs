//! Makes sure that a query which nobody waits for any more really stops.
//!
//! A task can only be aborted when it yields, and DataFusion yields when it reads its input. A join can compute for
//! hours without reading any.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use datafusion::arrow::datatypes::DataType::Boolean;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{ColumnarValue, Expr, LogicalPlan, Volatility, create_udf};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coop::CooperativeExec;

use crate::error::SqlState;

#[derive(Clone, Default)]
pub(super) struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    pub fn raise(&self) {
        self.0.store(true, Relaxed);
    }

    /// Optimizes `plan`, so that its joins yield between the batches that they give, and look at the flag between those
    /// that they discard.
    pub async fn physical_plan(&self, plan: &LogicalPlan, state: &SessionState) -> Result<Arc<dyn ExecutionPlan>> {
        let plan = state.optimize(plan)?.transform_up_with_subqueries(|node| match node {
            LogicalPlan::Join(mut join) if join.filter.is_some() => {
                join.filter = join.filter.map(|condition| self.guard(condition));
                Ok(Transformed::yes(LogicalPlan::Join(join)))
            }
            other => Ok(Transformed::no(other)),
        })?;
        let plan = state.query_planner().create_physical_plan(&plan.data, state).await?;
        let plan = plan.transform_up(|node| match node.name().ends_with("JoinExec") {
            true => Ok(Transformed::yes(Arc::new(CooperativeExec::new(node)) as _)),
            false => Ok(Transformed::no(node)),
        })?;
        Ok(plan.data)
    }

    fn guard(&self, condition: Expr) -> Expr {
        let raised = self.0.clone();
        let pass_through = move |arguments: &[ColumnarValue]| match raised.load(Relaxed) {
            true => Err(SqlState::CANCELLED.error("the query was cancelled").into()),
            false => Ok(arguments[0].clone()),
        };
        create_udf("unless_cancelled", vec![Boolean], Boolean, Volatility::Volatile, Arc::new(pass_through))
            .call(vec![condition])
    }
}
