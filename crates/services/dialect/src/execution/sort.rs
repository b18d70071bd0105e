//! Sorts each partition. What does not fit in memory is written in sorted runs, which are then merged.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{SortColumn, lexsort_to_indices, take_record_batch};
use datafusion::arrow::datatypes::{Int64Type, SchemaRef, TimestampMicrosecondType};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::{EquivalenceProperties, LexOrdering};
use datafusion::physical_plan::limit::LimitStream;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::sorts::streaming_merge::StreamingMergeBuilder;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use super::room::TempFile;
use super::{Batches, Node, Operator, Plan, Room, bytes_of, concatenate, lazily, partition_count, take_bytes};

/// So many runs of one size are merged into a larger one, since each takes a file and a batch in memory.
const MOST_RUNS: usize = 32;

#[derive(Clone)]
pub(crate) struct Sort {
    order: LexOrdering,
    /// How many rows to give of each partition.
    fetch: Option<usize>,
}

impl Sort {
    pub fn new(order: LexOrdering, fetch: Option<usize>) -> Self {
        Self { order, fetch }
    }
}

impl Operator for Sort {
    type State = ();

    fn describe(&self) -> String {
        format!("Sort by {}", self.order)
    }

    fn output(&self, inputs: &[Plan]) -> (SchemaRef, usize) {
        (inputs[0].schema(), partition_count(&inputs[0]))
    }

    fn facts(&self, schema: SchemaRef) -> EquivalenceProperties {
        EquivalenceProperties::new_with_orderings(schema, [self.order.clone()])
    }

    fn start(node: &Node<Self>, partition: usize, context: &Arc<TaskContext>) -> Batches {
        let (Sort { order, fetch }, schema) = (node.operator.clone(), node.inputs[0].schema());
        let sorter = Sorter { order, schema: schema.clone(), room: Room::of(context), context: context.clone() };
        let sorted = sorter.sort(lazily(node.inputs[0].clone(), partition, context)).try_flatten_stream();
        LimitStream::new(Box::pin(RecordBatchStreamAdapter::new(schema, sorted)), 0, fetch, unread_metrics()).boxed()
    }
}

fn unread_metrics() -> BaselineMetrics {
    BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), 0)
}

struct Sorter {
    order: LexOrdering,
    schema: SchemaRef,
    room: Arc<Room>,
    context: Arc<TaskContext>,
}

impl Sorter {
    async fn sort(self, input: Batches) -> Result<Batches> {
        let (mut input, most_bytes) = (input.fuse().boxed(), self.room.large_part_bytes());
        // Each with the number of merges that it has been through. That falls from the first to the last.
        let (mut runs, mut merges): (Vec<Batches>, Vec<u32>) = Default::default();
        let mut batch_rows = self.context.session_config().batch_size();
        loop {
            let batches = take_bytes(&mut input, most_bytes).await?;
            let is_last = batches.iter().map(bytes_of).sum::<usize>() <= most_bytes;
            let rows = concatenate(&self.schema, &batches)?;
            drop(batches);
            if !is_last {
                // A merge holds a batch of each run.
                batch_rows = (rows.num_rows() / MOST_RUNS).clamp(1, batch_rows);
            }
            let run = self.sort_in_memory(rows, batch_rows)?;
            if is_last {
                runs.push(run);
                return self.merge(runs, batch_rows);
            }
            runs.push(self.write(run).await?);
            merges.push(0);
            while let Some(first) = merges.len().checked_sub(MOST_RUNS)
                && merges[first] == merges[merges.len() - 1]
            {
                let merged = self.merge(runs.split_off(first), batch_rows)?;
                runs.push(self.write(merged).await?);
                merges.truncate(first + 1);
                merges[first] += 1;
            }
        }
    }

    fn sort_in_memory(&self, rows: RecordBatch, batch_rows: usize) -> Result<Batches> {
        let keys = self.order.iter().map(|key| key.evaluate_to_sort_column(&rows)).collect::<Result<Vec<_>>>()?;
        let order = order_of_integers(&keys).map_or_else(|| lexsort_to_indices(&keys, None), Ok)?;
        let starts = stream::iter((0..order.len()).step_by(batch_rows));
        let batch = move |start| take_record_batch(&rows, &order.slice(start, batch_rows.min(order.len() - start)));
        Ok(starts.map(batch).err_into().boxed())
    }

    async fn write(&self, mut run: Batches) -> Result<Batches> {
        let (file, mut places) = (TempFile::create(&self.room)?, Vec::new());
        while let Some(batch) = run.try_next().await? {
            places.extend(file.append(&[batch])?);
        }
        Ok(stream::iter(places).map(move |place| file.read(place)).boxed())
    }

    fn merge(&self, mut runs: Vec<Batches>, batch_rows: usize) -> Result<Batches> {
        if runs.len() == 1 {
            return Ok(runs.remove(0));
        }
        let schema = concatenate(&self.schema, &[])?.schema();
        let runs = runs.into_iter().map(|run| Box::pin(RecordBatchStreamAdapter::new(schema.clone(), run)) as _);
        let merged = StreamingMergeBuilder::new()
            .with_streams(runs.collect())
            .with_schema(schema)
            .with_expressions(&self.order)
            .with_metrics(unread_metrics())
            .with_batch_size(batch_rows)
            .with_reservation(MemoryConsumer::new("merge").register(self.context.memory_pool()));
        Ok(merged.build()?.boxed())
    }
}

/// The order of the rows, if all keys are integers or times without `NULL`s, and fit in one number with a row's position.
///
/// Sorting such numbers is several times quicker than comparing rows column by column.
fn order_of_integers(keys: &[SortColumn]) -> Option<UInt32Array> {
    let (mut packed, mut free_bits) = (vec![0u128; keys.first()?.values.len()], u128::BITS - u32::BITS);
    for SortColumn { values: column, options } in keys {
        let integers = column.as_primitive_opt::<Int64Type>().map(|it| it.values());
        let values = integers.or_else(|| Some(column.as_primitive_opt::<TimestampMicrosecondType>()?.values()))?;
        let (lowest, highest) = (*values.iter().min()?, *values.iter().max()?);
        let bits = u64::BITS - highest.abs_diff(lowest).leading_zeros();
        free_bits = free_bits.checked_sub(bits).filter(|_| column.null_count() == 0)?;
        let first = if options.is_some_and(|it| it.descending) { highest } else { lowest };
        packed.iter_mut().zip(values).for_each(|(key, value)| *key = *key << bits | u128::from(value.abs_diff(first)));
    }
    packed.iter_mut().zip(0..).for_each(|(key, row)| *key = *key << u32::BITS | row);
    packed.sort_unstable();
    Some(packed.into_iter().map(|key| key as u32).collect())
}
