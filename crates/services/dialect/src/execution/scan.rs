//! Reads a table, whole or slice by slice.

use std::fmt::Debug;
use std::ops::Range;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use futures::lock::Mutex;
use futures::stream::{self, BoxStream, Peekable};
use futures::{StreamExt, TryStreamExt};

use super::{Batches, Node, Operator, Plan, lazily, partition_count};

/// No [`Source`] is asked for more keys than this.
pub const MOST_KEYS: usize = 10_000;

/// Some columns of a table, which can be read in any number of slices.
pub trait Source: Debug + Send + Sync {
    /// What `EXPLAIN` calls it.
    fn describe(&self) -> String;

    /// Its columns.
    fn schema(&self) -> SchemaRef;

    /// About how many rows it has.
    fn rows(&self) -> u64;

    /// How many of its rows it knows of without reading them, if any, and a source with as many rows as that leaves.
    fn count(&self) -> Option<(u64, Arc<dyn Source>)> {
        None
    }

    /// The column by which it can look rows up, if it has that one.
    fn key(&self) -> Option<usize>;

    /// Whether the key alone decides a row's slice, in the same way as in every other source that says so.
    fn has_slices(&self) -> bool;

    /// The rows of `part`, each batch with its slice, in the order of the slices.
    fn read(&self, part: Part) -> BoxStream<'static, Result<(u32, RecordBatch)>>;
}

/// Which rows of a [`Source`] to read.
#[derive(Clone, Debug)]
pub struct Part {
    /// The slices that are wanted.
    pub slices: Range<u32>,
    /// How many slices all rows are divided into.
    pub slice_count: u32,
    /// If given, rows whose key is `NULL` or none of these may be left out.
    pub keys: Option<ArrayRef>,
}

/// The operator that reads all of `source` on so many threads.
pub fn scan(source: Arc<dyn Source>, threads: usize) -> Arc<dyn ExecutionPlan> {
    Node::plan(Scan { source, slicing: Slicing { threads, slices_each: 1 }, keys: None }, Vec::new())
}

/// Each thread reads a run of slices, one after the other. So a file that holds several is read once.
#[derive(Clone, Copy)]
pub(crate) struct Slicing {
    pub threads: usize,
    pub slices_each: usize,
}

impl Slicing {
    fn count(self) -> usize {
        self.threads * self.slices_each
    }
}

/// It has a partition for each slice.
#[derive(Clone)]
pub(crate) struct Scan {
    pub source: Arc<dyn Source>,
    pub slicing: Slicing,
    pub keys: Option<ArrayRef>,
}

type Reader = Arc<Mutex<Peekable<BoxStream<'static, Result<(u32, RecordBatch)>>>>>;

impl Operator for Scan {
    /// One for each thread.
    type State = OnceLock<Vec<Reader>>;

    fn describe(&self) -> String {
        let slices =
            if self.slicing.slices_each > 1 { format!(", in {} slices", self.slicing.count()) } else { "".into() };
        format!("Scan of {}: about {} rows{slices}", self.source.describe(), self.source.rows())
    }

    fn output(&self, _: &[Plan]) -> (SchemaRef, usize) {
        (self.source.schema(), self.slicing.count())
    }

    fn start(node: &Node<Self>, partition: usize, _: &Arc<TaskContext>) -> Batches {
        let Scan { source, slicing, keys } = &node.operator;
        let reader = |thread: usize| {
            let slices = (thread * slicing.slices_each) as u32..((thread + 1) * slicing.slices_each) as u32;
            let part = Part { slices, slice_count: slicing.count() as u32, keys: keys.clone() };
            Arc::new(Mutex::new(source.read(part).peekable()))
        };
        let readers = node.state.get_or_init(|| (0..slicing.threads).map(reader).collect());
        let (reader, wanted) = (readers[partition / slicing.slices_each].clone(), partition as u32);
        let batches = stream::unfold(reader, move |reader| async move {
            let is_due = |next: &Result<(u32, _)>| !next.as_ref().is_ok_and(|(slice, _)| *slice > wanted);
            let next = Pin::new(&mut *reader.lock().await).next_if(is_due).await?;
            Some((next, reader))
        });
        // A join has no use for the rest of a slice in which its other side has nothing.
        let own = move |(slice, batch)| std::future::ready(Ok((slice == wanted).then_some(batch)));
        batches.fuse().try_filter_map(own).boxed()
    }
}

/// Has each thread run its slices in order, as [`Scan`] expects.
#[derive(Clone)]
pub(crate) struct Gather {
    pub threads: usize,
}

impl Operator for Gather {
    type State = ();

    fn describe(&self) -> String {
        format!("Gather slices on {} threads", self.threads)
    }

    fn output(&self, inputs: &[Plan]) -> (SchemaRef, usize) {
        (inputs[0].schema(), self.threads)
    }

    fn start(node: &Node<Self>, thread: usize, context: &Arc<TaskContext>) -> Batches {
        let (input, context) = (node.inputs[0].clone(), context.clone());
        let each = partition_count(&input) / node.operator.threads;
        let slices = stream::iter(thread * each..(thread + 1) * each);
        slices.flat_map(move |slice| lazily(input.clone(), slice, &context)).boxed()
    }
}
