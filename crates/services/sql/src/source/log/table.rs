//! A topic, as DataFusion plans it.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result, project_schema};
use datafusion::datasource::TableType;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, lit};
use datafusion::physical_plan::ExecutionPlan;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use weir_dialect::{Part, Source};

use super::{Stretch, rows};
use crate::source::{Errand, Fetched, Loan, filters};

#[derive(Debug)]
pub(in crate::source) struct Topic {
    name: String,
    loan: Loan,
}

impl Topic {
    pub fn new(name: &str, loan: Loan) -> Self {
        Self { name: name.into(), loan }
    }
}

#[async_trait]
impl TableProvider for Topic {
    fn schema(&self) -> SchemaRef {
        rows::schema()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, conditions: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; conditions.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        conditions: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let condition = conjunction(conditions.iter().cloned()).unwrap_or_else(|| lit(true));
        let times = filters::range(&condition, rows::TIME);
        let errand = Errand::Locate(self.name.clone(), times.from.map(|micros| micros.div_euclid(1000)));
        let Fetched::Stretches(mut stretches) = self.loan.ask(errand).await? else {
            unreachable!("it was asked for those")
        };
        stretches.retain_mut(|Stretch { partition, offsets: own, .. }| {
            let wanted = filters::range_where(&condition, rows::OFFSET, rows::PARTITION, i64::from(*partition));
            let Some(offsets) = wanted else { return false };
            own.start = own.start.max(offsets.from.unwrap_or(0));
            own.end = own.end.min(offsets.through.map_or(i64::MAX, |last| last.saturating_add(1)));
            !own.is_empty()
        });
        let threads = stretches.len().clamp(1, session.config().target_partitions());
        let (schema, loan) = (project_schema(&rows::schema(), projection)?, self.loan.clone());
        Ok(weir_dialect::scan(Arc::new(Records { topic: self.name.clone(), stretches, schema, loan }), threads))
    }
}

#[derive(Debug)]
struct Records {
    topic: String,
    stretches: Vec<Stretch>,
    schema: SchemaRef,
    loan: Loan,
}

impl Source for Records {
    fn describe(&self) -> String {
        format!("{} partitions of log.{}", self.stretches.len(), self.topic)
    }

    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn rows(&self) -> u64 {
        self.stretches.iter().map(|it| it.offsets.end.abs_diff(it.offsets.start)).fold(0, u64::saturating_add)
    }

    fn key(&self) -> Option<usize> {
        None
    }

    fn has_slices(&self) -> bool {
        false
    }

    fn read(&self, Part { slices, slice_count, .. }: Part) -> BoxStream<'static, Result<(u32, RecordBatch)>> {
        let share = |slice: u32| self.stretches.iter().skip(slice as usize).step_by(slice_count as usize);
        let stretches = Vec::from_iter(slices.flat_map(|slice| share(slice).map(move |it| (slice, it.clone()))));
        let (schema, loan) = (self.schema.clone(), self.loan.clone());
        let read =
            move |(slice, stretch)| read(stretch, schema.clone(), loan.clone()).map_ok(move |rows| (slice, rows));
        stream::iter(stretches).flat_map(read).boxed()
    }
}

fn read(stretch: Stretch, schema: SchemaRef, loan: Loan) -> BoxStream<'static, Result<RecordBatch>> {
    let fetch = move |stretch: Stretch| {
        let (schema, loan) = (schema.clone(), loan.clone());
        async move {
            if stretch.offsets.is_empty() {
                return Result::<_>::Ok(None);
            }
            let Fetched::Records(batches, rest) = loan.ask(Errand::Fetch(stretch.clone())).await? else {
                unreachable!("a fetch gives records")
            };
            Ok(Some((stream::iter(rows::decode(batches, stretch, schema)), rest)))
        }
    };
    stream::try_unfold(stretch, fetch).try_flatten().boxed()
}
