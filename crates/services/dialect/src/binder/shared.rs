//! Rows that a plan reads in several places.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::{MemTable, TableType, provider_as_source};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder};
use datafusion::physical_plan::{ExecutionPlan, collect};
use futures::lock::Mutex;

use super::plan::{columns_of, projection};
use crate::error::Result;
use crate::optimizer::prepare;

/// The name of the table that stands for a plan whose rows are kept.
pub(super) const KEPT: &str = "kept";

/// A plan whose copies all give the same rows.
///
/// Most plans do. One that could break a tie or draw a number differently each time is run once, and its rows are kept.
pub(super) fn share(plan: LogicalPlan) -> Result<LogicalPlan> {
    let may_vary = |node: &LogicalPlan| match node {
        LogicalPlan::Limit(_) | LogicalPlan::Window(_) => true,
        LogicalPlan::Aggregate(node) => node.aggr_expr.iter().any(|call| may_vary_over(call, node.input.schema())),
        _ => node.expressions().iter().any(Expr::is_volatile),
    };
    let visit =
        |node: &LogicalPlan| Ok(if may_vary(node) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue });
    if plan.apply_with_subqueries(visit)? != TreeNodeRecursion::Stop {
        return Ok(plan);
    }
    keep(plan)
}

/// A plan that is run once, when the query is prepared. The optimizer moves nothing into it.
pub(super) fn keep(plan: LogicalPlan) -> Result<LogicalPlan> {
    let table = provider_as_source(Arc::new(Kept { plan, rows: Mutex::new(None) }));
    let scan = LogicalPlanBuilder::scan(KEPT, table, None)?.build()?;
    let columns = columns_of(&scan).zip(scan.schema().fields()).map(|(column, field)| column.alias(field.name()));
    projection(scan.clone(), columns.collect())
}

/// The plan that `table` stands for, if the binder made that table so that several places get the same rows.
pub fn kept_plan(table: &dyn TableProvider) -> Option<&LogicalPlan> {
    table.downcast_ref::<Kept>().map(|kept| &kept.plan)
}

fn may_vary_over(call: &Expr, input: &DFSchema) -> bool {
    let Expr::AggregateFunction(call) = call.clone().unalias() else { return true };
    let types: Result<Vec<_>, _> = call.params.args.iter().map(|it| it.get_type(input)).collect();
    types.ok().is_none_or(|types| depends_on_order(call.func.name(), &types))
}

/// Floats add up otherwise in another order, and of equal values such as `1.0` and `1.00` the first or last is picked.
pub(super) fn depends_on_order<'t>(aggregate: &str, arguments: impl IntoIterator<Item = &'t DataType>) -> bool {
    let is_loose = |it: &DataType| it.is_floating() || matches!(it, DataType::LargeBinary | DataType::Interval(_));
    aggregate == "string_agg" || arguments.into_iter().any(is_loose)
}

#[derive(Debug)]
struct Kept {
    plan: LogicalPlan,
    rows: Mutex<Option<MemTable>>,
}

#[async_trait]
impl TableProvider for Kept {
    fn schema(&self) -> SchemaRef {
        let fields = self.plan.schema().fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
        Arc::new(datafusion::arrow::datatypes::Schema::new(fields.collect::<Vec<_>>()))
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        _: &[Expr],
        limit: Option<usize>,
    ) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
        let mut rows = self.rows.lock().await;
        let table = match rows.take() {
            Some(table) => table,
            None => {
                let context = session.task_ctx();
                let batches = collect(prepare(self.plan.clone(), session, &context).await?, context).await?;
                let batches =
                    batches.into_iter().map(|batch| RecordBatch::try_new(self.schema(), batch.columns().into()));
                MemTable::try_new(self.schema(), vec![batches.collect::<Result<_, _>>()?])?
            }
        };
        rows.insert(table).scan(session, projection, &[], limit).await
    }
}
