//! A barrier waits until its sources are at places from which they could be read on.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use weir::ledger::Ledger;
use weir::{Partitions, Pipeline, Reader, Source};

const BATCH: i64 = 10;

/// Has batches that cannot be cut, and notes the offset that was released last.
struct Batches(Rc<Cell<i64>>);

/// Reads seven records at a time: once by itself, and then only as a barrier demands.
struct SlowReader {
    offset: i64,
    may_read: Cell<bool>,
}

#[test]
fn no_checkpoint_falls_where_a_reader_owes_more_records() {
    let released = Rc::new(Cell::new(0));
    let noted = released.clone();
    let job = move |pipeline: &Pipeline| {
        drop(pipeline.source("batches", Batches(noted.clone())));
        Ledger::new(pipeline);
    };
    weir_testing::run(job, async move |cluster| {
        cluster.simulation().until(Duration::from_secs(120), "a checkpoint", || released.get() > 0).await;
        assert_eq!(released.get() % BATCH, 0);
    });
}

#[async_trait(?Send)]
impl Partitions for Batches {
    async fn start(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        Ok([(0, 0)].into())
    }

    async fn release(&self, offsets: &BTreeMap<u32, i64>) -> anyhow::Result<()> {
        self.0.set(offsets[&0]);
        Ok(())
    }
}

impl Source for Batches {
    type Record = ();
    type Reader = SlowReader;

    fn open(&self, offsets: BTreeMap<u32, i64>) -> SlowReader {
        SlowReader { offset: offsets[&0], may_read: Cell::new(true) }
    }
}

impl Reader<()> for SlowReader {
    fn poll_read(&mut self, _task: &mut Context<'_>, records: &mut Vec<()>) -> Poll<anyhow::Result<()>> {
        if !self.may_read.take() {
            return Poll::Pending;
        }
        records.extend([(); 7]);
        self.offset += 7;
        Poll::Ready(Ok(()))
    }

    fn offsets(&self, unused: usize) -> BTreeMap<u32, i64> {
        [(0, self.offset - unused as i64)].into()
    }

    fn owed(&self, unused: usize) -> usize {
        let owed = (unused as i64 - self.offset).rem_euclid(BATCH) as usize;
        self.may_read.set(owed > unused);
        owed
    }

    fn backlog(&self) -> Option<u64> {
        Some(0)
    }
}
