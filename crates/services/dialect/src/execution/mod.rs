//! Joins, groups, windows and sorts of any size, in bounded memory.
//!
//! DataFusion's operators do the work, but each is given only as many rows as fit in memory. A join, a group or a window
//! needs only the rows that have equal keys to be together, and [`Keyed`] gets such parts in one of two ways:
//!
//! - A [`Source`] may give its rows in *slices*, with all rows of a key in one slice. Then nothing is moved or kept.
//! - Otherwise the rows are dealt into *buckets* by a hash of their keys, and those that do not fit go to disk.
//!
//! `optimizer/keys.rs` puts these operators into a plan, and `journal/large-queries.md` says why they are as they are.

mod buckets;
mod keyed;
mod node;
mod operation;
mod origin;
mod room;
mod scan;
mod sort;

use std::sync::{Arc, Mutex};

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::runtime::SpawnedTask;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

pub(crate) use self::keyed::{Division, Keyed};
pub(crate) use self::node::Node;
use self::node::Operator;
pub(crate) use self::operation::Operation;
pub(crate) use self::origin::in_slices;
pub use self::room::{Limits, Room};
pub(crate) use self::scan::{Gather, Scan, Slicing};
pub use self::scan::{MOST_KEYS, Part, Source, scan};
pub(crate) use self::sort::Sort;

pub(crate) type Plan = Arc<dyn ExecutionPlan>;
type Batches = BoxStream<'static, Result<RecordBatch>>;

/// Runs one partition of `plan`, but only once its first row is asked for.
fn lazily(plan: Plan, partition: usize, context: &Arc<TaskContext>) -> Batches {
    let context = context.clone();
    stream::once(async move { plan.execute(partition, context) }).try_flatten().boxed()
}

fn partition_count(plan: &Plan) -> usize {
    plan.properties().partitioning.partition_count()
}

fn partitions(plan: &Plan, context: &Arc<TaskContext>) -> Vec<Batches> {
    (0..partition_count(plan)).map(|partition| lazily(plan.clone(), partition, context)).collect()
}

/// Runs each of several `tasks` on a thread of its own.
async fn side_by_side<T: Send + 'static>(
    mut tasks: Vec<impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    if tasks.len() == 1 {
        return Ok(vec![tasks.remove(0).await?]);
    }
    let tasks = Vec::from_iter(tasks.into_iter().map(SpawnedTask::spawn));
    let outcome = async |task: SpawnedTask<_>| task.join_unwind().await.expect("only dropping a task cancels it");
    try_join_all(tasks.into_iter().map(outcome)).await
}

/// What a batch's own rows take. It may be a part of a larger one.
fn bytes_of(batch: &RecordBatch) -> usize {
    let columns = batch.columns().iter();
    columns.map(|it| it.to_data().get_slice_memory_size().unwrap_or_else(|_| it.get_array_memory_size())).sum()
}

/// Reads batches until they have over `bytes`, or the input ends.
async fn take_bytes(input: &mut Batches, bytes: usize) -> Result<Vec<RecordBatch>> {
    let (mut taken, mut taken_bytes) = (Vec::new(), 0);
    while taken_bytes <= bytes
        && let Some(batch) = input.try_next().await?
    {
        taken_bytes += bytes_of(&batch);
        taken.push(batch);
    }
    Ok(taken)
}

/// Makes one batch of several. A plan and its operators may differ on whether a column can be `NULL`, so all can.
fn concatenate(schema: &SchemaRef, batches: &[RecordBatch]) -> Result<RecordBatch> {
    let fields = schema.fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
    let schema = datafusion::arrow::datatypes::Schema::new(fields.collect::<Vec<_>>());
    Ok(datafusion::arrow::compute::concat_batches(&schema.into(), batches)?)
}

fn stream_of(batches: Vec<RecordBatch>) -> Batches {
    stream::iter(batches).map(Ok).boxed()
}

/// A plan with a partition for each of `streams`. It can be run once.
fn given(schema: SchemaRef, streams: Vec<Batches>) -> Plan {
    let streams = streams.into_iter().map(|stream| Mutex::new(Some(stream))).collect();
    Node::plan(Given { schema, streams }, Vec::new())
}

#[derive(Clone)]
struct Given {
    schema: SchemaRef,
    streams: Arc<[Mutex<Option<Batches>>]>,
}

impl Operator for Given {
    type State = ();

    fn describe(&self) -> String {
        "Given".into()
    }

    fn output(&self, _: &[Plan]) -> (SchemaRef, usize) {
        (self.schema.clone(), self.streams.len())
    }

    fn start(node: &Node<Self>, partition: usize, _: &Arc<TaskContext>) -> Batches {
        let stream = node.operator.streams[partition].lock().expect("nothing panics under this lock").take();
        stream.expect("a partition is run once")
    }
}
