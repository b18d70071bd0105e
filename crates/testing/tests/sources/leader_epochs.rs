//! What a reader says of its offsets comes back to whoever reads on from the checkpoint.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use weir::ledger::Ledger;
use weir::{Partitions, Pipeline, Reader, Source};

/// Has no records. It notes each partition's epoch as it is handed back.
struct Quiet(Rc<RefCell<Vec<(u32, i32)>>>);

struct QuietReader(BTreeMap<u32, i64>);

#[test]
fn leader_epochs_come_back_from_the_checkpoint_each_to_the_reader_of_its_partition() {
    let resumed = Rc::new(RefCell::new(Vec::new()));
    let noted = resumed.clone();
    let job = move |pipeline: &Pipeline| {
        drop(pipeline.source("quiet", Quiet(noted.clone())));
        Ledger::new(pipeline);
    };
    weir_testing::run(job, async move |cluster| {
        cluster.commit().await;
        resumed.take();
        cluster.machines()[0].cut_power();
        cluster.simulation().until(Duration::from_secs(30), "a recovery", || resumed.borrow().len() >= 3).await;
        resumed.borrow_mut().sort();
        assert_eq!(resumed.take(), [(0, 110), (1, 120), (2, 130)]);
    });
}

#[async_trait(?Send)]
impl Partitions for Quiet {
    async fn start(&self) -> anyhow::Result<BTreeMap<u32, i64>> {
        Ok([(0, 10), (1, 20), (2, 30)].into())
    }

    async fn release(&self, _offsets: &BTreeMap<u32, i64>) -> anyhow::Result<()> {
        Ok(())
    }
}

impl Source for Quiet {
    type Record = ();
    type Reader = QuietReader;

    fn resume_after(&self, leader_epochs: BTreeMap<u32, i32>) {
        self.0.borrow_mut().extend(leader_epochs);
    }

    fn open(&self, offsets: BTreeMap<u32, i64>) -> QuietReader {
        QuietReader(offsets)
    }
}

impl Reader<()> for QuietReader {
    fn poll_read(&mut self, _task: &mut Context<'_>, _records: &mut Vec<()>) -> Poll<anyhow::Result<()>> {
        Poll::Pending
    }

    fn offsets(&self, _unused: usize) -> BTreeMap<u32, i64> {
        self.0.clone()
    }

    fn leader_epoch(&self, _partition: u32, offset: i64) -> Option<i32> {
        Some(100 + offset as i32)
    }

    fn backlog(&self) -> Option<u64> {
        Some(0)
    }
}
