//! Rows that a plan reads in several places.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::datasource::{MemTable, TableType, provider_as_source, source_as_provider};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, TableScan, TableSource};
use datafusion::physical_plan::{ExecutionPlan, collect};
use futures::lock::Mutex;

use super::plan::{columns_of, projection};
use crate::call::fold_constants;
use crate::error::{Result, SqlState};
use crate::optimizer::prepare;
use crate::typed::to_text;

/// Each round is planned anew, and all rows are made before any is read.
const MAX_ROUNDS: usize = 10_000;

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
    scan_of(Kept { plan, next: None, rows: Mutex::new(None) })
}

fn scan_of(kept: Kept) -> Result<LogicalPlan> {
    let scan = LogicalPlanBuilder::scan(KEPT, provider_as_source(Arc::new(kept)), None)?.build()?;
    let columns = columns_of(&scan).zip(scan.schema().fields()).map(|(column, field)| column.alias(field.name()));
    projection(scan.clone(), columns.collect())
}

fn may_vary_over(call: &Expr, input: &DFSchema) -> bool {
    let Expr::AggregateFunction(call) = call.clone().unalias() else { return true };
    let types: Result<Vec<_>, _> = call.params.args.iter().map(|it| it.get_type(input)).collect();
    types.ok().is_none_or(|types| depends_on_order(call.func.name(), &types))
}

/// Floats add up otherwise in another order, and of equal values such as `1.0` and `1.00` the first or last is picked.
pub(super) fn depends_on_order<'t>(aggregate: &str, arguments: impl IntoIterator<Item = &'t DataType>) -> bool {
    let is_loose = |it: &DataType| {
        it.is_floating() || matches!(it, DataType::LargeBinary | DataType::Interval(_) | DataType::Struct(_))
    };
    aggregate.ends_with("_agg") || arguments.into_iter().any(is_loose)
}

/// The plan that `table` stands for, if the binder made that table so that several places get the same rows.
pub fn kept_plan(table: &dyn TableProvider) -> Option<&LogicalPlan> {
    table.downcast_ref::<Kept>().filter(|kept| kept.next.is_none()).map(|kept| &kept.plan)
}

/// The plans of the first round and of the later ones, if the binder made `table` for a recursive query.
pub fn recursive_plans(table: &dyn TableProvider) -> Option<[&LogicalPlan; 2]> {
    let kept = table.downcast_ref::<Kept>()?;
    Some([&kept.plan, &kept.next.as_ref()?.plan])
}

/// A recursive query of any form. `next` is run again and again, each time on the rows of the round before.
pub(super) fn recursion(first: LogicalPlan, next: Rounds) -> Result<LogicalPlan> {
    scan_of(Kept { plan: first, next: Some(next), rows: Mutex::new(None) })
}

#[derive(Clone, Debug)]
pub(super) struct Rounds {
    pub plan: LogicalPlan,
    /// The name of the table that stands for the round before.
    pub table: String,
    /// Whether rows that came before are dropped.
    pub is_distinct: bool,
}

#[derive(Debug)]
struct Kept {
    plan: LogicalPlan,
    next: Option<Rounds>,
    rows: Mutex<Option<MemTable>>,
}

impl Kept {
    async fn compute(&self, session: &dyn Session) -> Result<Vec<RecordBatch>> {
        let (mut all, mut seen, mut plan) = (Vec::new(), HashSet::new(), self.plan.clone());
        for _ in 0..MAX_ROUNDS {
            let context = session.task_ctx();
            let batches = collect(prepare(plan, session, &context).await?, context).await?;
            let batches = batches.into_iter().map(|batch| RecordBatch::try_new(self.schema(), batch.columns().into()));
            let mut batches = batches.collect::<Result<Vec<_>, _>>()?;
            let Some(next) = &self.next else { return Ok(batches) };
            for batch in batches.iter_mut().filter(|_| next.is_distinct) {
                let texts = batch.columns().iter().map(to_text).collect::<Result<Vec<_>>>()?;
                let rows =
                    RowConverter::new(vec![SortField::new(DataType::Utf8); texts.len()])?.convert_columns(&texts)?;
                let is_new: Vec<_> = rows.iter().map(|row| seen.insert(row.data().to_vec())).collect();
                *batch = filter_record_batch(batch, &is_new.into())?;
            }
            batches.retain(|batch| batch.num_rows() > 0);
            if batches.is_empty() {
                return Ok(all);
            }
            all.extend_from_slice(&batches);
            let round = provider_as_source(Arc::new(MemTable::try_new(self.schema(), vec![batches])?));
            plan = Filler { round: Some((next.table.clone(), round)), ..Filler::default() }.fill(next.plan.clone())?;
        }
        Err(SqlState::LIMIT_EXCEEDED.error(format!("this recursive query may have {MAX_ROUNDS} rounds")))
    }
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
            None => MemTable::try_new(self.schema(), vec![self.compute(session).await?])?,
        };
        rows.insert(table).scan(session, projection, &[], limit).await
    }
}

/// Fills in what a plan leaves open, also in the plans whose rows it keeps. Those that change are run anew.
#[derive(Default)]
pub(super) struct Filler {
    /// By the placeholders' ids.
    values: HashMap<String, Expr>,
    /// The name and the rows of a recursive query's round before.
    round: Option<(String, Arc<dyn TableSource>)>,
    /// By the address of each kept plan that has been met, what takes its place.
    replaced: HashMap<usize, Option<Arc<dyn TableSource>>>,
    left_open: BTreeMap<String, Expr>,
    is_volatile: bool,
}

impl Filler {
    pub fn of_values(values: HashMap<String, Expr>) -> Self {
        Self { values, ..Self::default() }
    }

    /// The placeholders in `plan` by their ids, and whether it draws random numbers.
    pub fn survey(plan: &LogicalPlan) -> Result<(BTreeMap<String, Expr>, bool)> {
        let mut filler = Self::default();
        filler.fill(plan.clone())?;
        Ok((filler.left_open, filler.is_volatile))
    }

    pub fn fill(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        Ok(self.in_plan(plan)?.data)
    }

    fn in_plan(&mut self, plan: LogicalPlan) -> datafusion::common::Result<Transformed<LogicalPlan>> {
        plan.transform_up_with_subqueries(|node| match node {
            LogicalPlan::TableScan(scan) => Ok(match self.source_for(&scan)? {
                Some(source) => Transformed::yes(LogicalPlan::TableScan(TableScan { source, ..scan })),
                None => Transformed::no(LogicalPlan::TableScan(scan)),
            }),
            node => node.map_expressions(|expression| self.in_expression(expression)),
        })
    }

    fn in_expression(&mut self, expression: Expr) -> datafusion::common::Result<Transformed<Expr>> {
        self.is_volatile |= expression.is_volatile();
        let filled = expression.transform_up(|part| {
            let Expr::Placeholder(placeholder) = &part else { return Ok(Transformed::no(part)) };
            if let Some(value) = self.values.get(&placeholder.id) {
                return Ok(Transformed::yes(value.clone()));
            }
            self.left_open.insert(placeholder.id.clone(), part.clone());
            Ok(Transformed::no(part))
        })?;
        Ok(if filled.transformed { filled.update_data(fold_constants) } else { filled })
    }

    fn source_for(&mut self, scan: &TableScan) -> datafusion::common::Result<Option<Arc<dyn TableSource>>> {
        if let Some((_, rows)) = self.round.as_ref().filter(|(name, _)| name == scan.table_name.table()) {
            return Ok(Some(rows.clone()));
        }
        let provider = source_as_provider(&scan.source)?;
        let Some(kept) = provider.downcast_ref::<Kept>() else { return Ok(None) };
        let address = std::ptr::from_ref(kept).addr();
        if let Some(known) = self.replaced.get(&address) {
            return Ok(known.clone());
        }
        let Transformed { data: plan, mut transformed, .. } = self.in_plan(kept.plan.clone())?;
        let mut next = kept.next.clone();
        if let Some(next) = &mut next {
            let filled = self.in_plan(next.plan.clone())?;
            (next.plan, transformed) = (filled.data, transformed || filled.transformed);
        }
        let source = transformed.then(|| provider_as_source(Arc::new(Kept { plan, next, rows: Mutex::new(None) })));
        self.replaced.insert(address, source.clone());
        Ok(source)
    }
}
