//! Runs an [`Operation`] on parts of its rows that fit in memory.
//!
//! It goes by the sizes that it meets. So a wrong estimate costs time, and never memory.

use std::mem::take;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{DataFusionError, NullEquality, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};

use super::buckets::{Bucket, deal};
use super::operation::aggregate;
use super::origin::{column_of, with_keys};
use super::{
    Batches, MOST_KEYS, Node, Operation, Operator, Plan, Room, bytes_of, concatenate, given, lazily, partition_count,
    partitions, side_by_side, stream_of,
};

#[derive(Clone)]
pub(crate) struct Keyed {
    pub operation: Operation,
    /// The input that is likely to have the fewest rows.
    pub smaller: usize,
    pub division: Division,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Division {
    /// Each partition of its inputs is a slice, by the key at this position.
    Slices(usize),
    /// It divides the rows itself, among this many threads.
    Threads(usize),
}

type Queue = Arc<Mutex<std::vec::IntoIter<Batches>>>;

impl Operator for Keyed {
    /// The parts that no thread has taken yet.
    type State = OnceLock<Shared<BoxFuture<'static, Result<Queue, Arc<DataFusionError>>>>>;

    fn describe(&self) -> String {
        let how = match (self.division, &self.operation) {
            (Division::Slices(_), _) => ", slice by slice",
            (_, Operation::Join(_)) => [", left side first", ", right side first"][self.smaller],
            _ => "",
        };
        self.operation.describe() + how
    }

    fn output(&self, inputs: &[Plan]) -> (SchemaRef, usize) {
        match self.division {
            Division::Slices(_) => (self.operation.schema(), partition_count(&inputs[0])),
            Division::Threads(threads) => (self.operation.schema(), threads),
        }
    }

    fn start(node: &Node<Self>, partition: usize, context: &Arc<TaskContext>) -> Batches {
        let (Keyed { operation, smaller, division }, room) = (node.operator.clone(), Room::of(context));
        let (inputs, most_bytes) = (node.inputs.clone(), room.part_bytes());
        let mut task = Task { operation, inputs, smaller, most_bytes, round: 0, context: context.clone() };
        if let Division::Slices(_) = division {
            let slice = |input: &Plan| given(input.schema(), vec![lazily(input.clone(), partition, context)]);
            task.inputs = node.inputs.iter().map(slice).collect();
            return task.run();
        }
        // All threads share what a join holds.
        if let Operation::Join(_) = task.operation {
            task.most_bytes = room.large_part_bytes();
        }
        let queue = || task.divide().map_ok(|parts| Arc::new(Mutex::new(parts.into_iter()))).map_err(Arc::new);
        let queue = node.state.get_or_init(|| queue().boxed().shared()).clone().map_err(DataFusionError::Shared);
        let parts = |queue: Queue| std::iter::from_fn(move || queue.lock().expect("nothing panics under it").next());
        queue.map_ok(move |queue| stream::iter(parts(queue)).flatten()).try_flatten_stream().boxed()
    }
}

/// An operation on all rows of some keys.
struct Task {
    operation: Operation,
    inputs: Vec<Plan>,
    smaller: usize,
    /// How much of one input it may hold.
    most_bytes: usize,
    /// How often these rows have been dealt.
    round: u64,
    context: Arc<TaskContext>,
}

impl Task {
    fn run(self) -> Batches {
        self.divide().map_ok(|parts| stream::iter(parts).flatten()).try_flatten_stream().boxed()
    }

    /// The result, in parts that can be worked out side by side.
    fn divide(mut self) -> BoxFuture<'static, Result<Vec<Batches>>> {
        Box::pin(async move {
            for side in (0..self.inputs.len()).map(|attempt| attempt ^ self.smaller).collect::<Vec<_>>() {
                if let Some(rows) = self.read_if_small(side).await? {
                    return self.finish_with(side, &rows);
                }
            }
            let Operation::Group(partial, merge) = &self.operation else { return self.deal().await };
            let reduce = |rows| reduced(rows, partial.clone(), self.most_bytes, self.context.clone());
            let states = partitions(&self.inputs[0], &self.context).into_iter().map(reduce).collect();
            let inputs = vec![given(datafusion::physical_plan::ExecutionPlan::schema(&**partial), states)];
            Self { operation: Operation::Merge(merge.clone()), inputs, ..self }.divide().await
        })
    }

    /// All rows of an input, if they fit. Otherwise it puts back what it has read.
    async fn read_if_small(&mut self, side: usize) -> Result<Option<Vec<RecordBatch>>> {
        let (total, most_bytes) = (Arc::new(AtomicUsize::new(0)), self.most_bytes);
        let read = |input: Batches| {
            let (mut input, total, mut batches) = (input.fuse(), total.clone(), Vec::new());
            async move {
                while total.load(Relaxed) <= most_bytes
                    && let Some(batch) = input.try_next().await?
                {
                    total.fetch_add(bytes_of(&batch), Relaxed);
                    batches.push(batch);
                }
                Ok((batches, input))
            }
        };
        let read = side_by_side(partitions(&self.inputs[side], &self.context).into_iter().map(read).collect()).await?;
        if total.load(Relaxed) <= most_bytes {
            return Ok(Some(read.into_iter().flat_map(|(batches, _)| batches).collect()));
        }
        let again = read.into_iter().map(|(batches, rest)| stream_of(batches).chain(rest).boxed());
        self.inputs[side] = given(self.inputs[side].schema(), again.collect());
        Ok(None)
    }

    /// Does the operation in memory. `rows` are all those of `side`.
    fn finish_with(mut self, side: usize, rows: &[RecordBatch]) -> Result<Vec<Batches>> {
        let schema = self.inputs[side].schema();
        let rows = concatenate(&schema, rows)?;
        let needs_other = self.inputs.len() == 2 && self.operation.keeps_unmatched(1 - side);
        if rows.num_rows() == 0 && !needs_other {
            return Ok(Vec::new());
        }
        if self.inputs.len() == 2 && !needs_other && rows.num_rows() <= MOST_KEYS {
            self.look_up_matches(side, &rows)?;
        }
        self.inputs[side] = given(schema, vec![stream_of(vec![rows])]);
        Ok(partitions(&self.operation.plan(self.inputs, side, true)?, &self.context))
    }

    /// Has the other side of a join read only the keys of `rows`, if it can.
    fn look_up_matches(&mut self, side: usize, rows: &RecordBatch) -> Result<()> {
        let Operation::Join(join) = &self.operation else { return Ok(()) };
        for (own, other) in self.operation.keys(side).into_iter().zip(self.operation.keys(1 - side)) {
            let keys = own.evaluate(rows)?.into_array(rows.num_rows())?;
            if let Some(column) = column_of(&other)
                && (keys.null_count() == 0 || join.null_equality() == NullEquality::NullEqualsNothing)
                && let Some(narrowed) = with_keys(&self.inputs[1 - side], column, &keys)?
            {
                self.inputs[1 - side] = narrowed;
                break;
            }
        }
        Ok(())
    }

    async fn deal(self) -> Result<Vec<Batches>> {
        let mut sides = Vec::new();
        for (side, input) in self.inputs.iter().enumerate() {
            sides.push(deal(input, &self.operation.keys(side), self.round, &self.context).await?);
        }
        let bytes = |buckets: &[Bucket]| buckets.iter().map(|bucket| bucket.bytes).sum::<usize>();
        let (all_bytes, most_bytes) =
            (sides.iter().map(|side| bytes(side)).sum(), Room::of(&self.context).part_bytes());
        let mut waiting = Vec::from_iter(sides.iter().map(|_| Bucket::default()));
        let mut parts = Vec::new();
        while !sides[0].is_empty() {
            waiting
                .iter_mut()
                .zip(&mut sides)
                .for_each(|(waiting, side)| waiting.absorb(side.pop().unwrap_or_default()));
            if bytes(&waiting) > most_bytes / 4 || sides[0].is_empty() {
                parts.push(self.part(waiting.iter_mut().map(take).collect(), all_bytes, most_bytes)?);
            }
        }
        Ok(parts)
    }

    fn part(&self, buckets: Vec<Bucket>, all_bytes: usize, most_bytes: usize) -> Result<Batches> {
        let smaller = usize::from(buckets.last().map(|it| it.bytes) < buckets.first().map(|it| it.bytes));
        // Dealing again would not part the rows of one key.
        let is_one_key = 2 * buckets.iter().map(|bucket| bucket.bytes).sum::<usize>() > all_bytes;
        let is_too_large = buckets[smaller].bytes > most_bytes;
        let input = |(bucket, input): (Bucket, &Plan)| given(input.schema(), vec![bucket.into_rows()]);
        let inputs = buckets.into_iter().zip(&self.inputs).map(input).collect();
        if is_one_key && is_too_large {
            return Ok(lazily(self.operation.plan(inputs, smaller, false)?, 0, &self.context));
        }
        let (operation, context) = (self.operation.clone(), self.context.clone());
        Ok(Self { operation, inputs, smaller, most_bytes, round: self.round + 1, context }.run())
    }
}

/// Partial results of groups. It begins afresh after every `bytes` of input, so that it holds few groups.
fn reduced(input: Batches, pattern: Arc<AggregateExec>, bytes: usize, context: Arc<TaskContext>) -> Batches {
    let input = Arc::new(futures::lock::Mutex::new(input.peekable()));
    let stretches = stream::unfold(input, move |input| async move {
        std::pin::Pin::new(&mut *input.lock().await).peek().await?;
        let stretch = stream::unfold((input.clone(), 0), move |(input, taken)| async move {
            let batch = if taken > bytes { None } else { input.lock().await.next().await }?;
            let taken = taken + batch.as_ref().map_or(0, bytes_of);
            Some((batch, (input, taken)))
        });
        Some((stretch.fuse().boxed(), input))
    });
    let reduce = move |stretch| {
        let input = given(pattern.input().schema(), vec![stretch]);
        aggregate(&pattern, AggregateMode::Partial, input)?.execute(0, context.clone())
    };
    stretches.map(reduce).try_flatten().boxed()
}
