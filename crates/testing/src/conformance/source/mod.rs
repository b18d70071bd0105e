//! Checks that a [`Source`] yields every record once and in order, wherever its reader crashes.
//!
//! Implement [`Input`] for an empty input of yours, and call [`check`]. It plays the workers and the coordinator:
//!
//! - each of the coordinator's calls is killed at every point at which it waits, and repeated;
//! - a reader is killed after every record, with a barrier there, and other readers share out its partitions;
//! - the input's own system crashes under a reader;
//! - partitions are added, and must be read from their beginning;
//! - records are deleted before they are read, offsets lie past the end, and the input is replaced by another of
//!   its name. A reader must then fail, and yield nothing.
//!
//! ```no_run
//! use weir_testing::conformance::source::{Input, check, on_real_host};
//!
//! fn test(my_input: impl Input) {
//!     on_real_host(async |host| check(&host, &my_input).await.unwrap());
//! }
//! ```

mod reading;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use weir::{Partitions, Source};
pub use weir_runtime::Host;

use self::reading::{Checkpoint, PATIENCE, Reading, number};
pub use super::sink::on_real_host;

/// The system that a source reads, as the suite sees it. It must start empty, with two partitions or more, and is of
/// no use afterwards. Of the last three methods, leave out those that cannot happen to it.
#[async_trait(?Send)]
pub trait Input {
    /// It yields the numbers that were appended.
    type Source: Source<Record = u64>;

    /// The source of a new process.
    fn connect(&self) -> Self::Source;

    /// Appends `numbers` durably. Also write here whatever a reader must pass over, such as aborted records.
    async fn append(&self, partition: u32, numbers: &[u64]);

    /// Kills the system, as harshly as its promises allow, and returns when it serves again.
    async fn crash(&self);

    /// Adds an empty partition, and gives its number.
    async fn add_partition(&self) -> Option<u32> {
        None
    }

    /// Deletes the records of `partition` before `offset`, as retention would. Says whether it did.
    async fn delete_before(&self, _partition: u32, _offset: i64) -> bool {
        false
    }

    /// Deletes the input, and makes an empty one of the same name. Says whether it did.
    async fn replace(&self) -> bool {
        false
    }
}

/// Runs the whole suite, and says how many faults it injected. An error names the fault and the broken promise.
pub async fn check(host: &Host, input: &impl Input) -> Result<usize> {
    let source = input.connect();
    let (identity, offsets) = (source.identity().await?, source.start().await?);
    ensure!(offsets.len() >= 2, "the suite needs an input with two partitions or more");
    let beginning = Checkpoint { identity, offsets, counts: BTreeMap::new() };
    let mut suite = Suite { host, input, beginning, written: BTreeMap::new(), faults: 0 };
    for count in [4, 1, 7] {
        suite.append_to_all(count).await;
    }
    suite.kill_the_coordinator().await.context("when the coordinator is killed")?;
    suite.kill_readers().await?;
    let end = suite.crash_the_system().await.context("when the input's system crashes")?;
    let end = suite.add_partitions(end).await.context("when a partition is added")?;
    suite.read_past_the_end(&end).await.context("when an offset lies past the end")?;
    suite.delete_records(&end).await.context("when records are deleted before they are read")?;
    suite.replace_the_input(&end).await.context("when the input is replaced")?;
    Ok(suite.faults)
}

struct Suite<'a, I> {
    host: &'a Host,
    input: &'a I,
    beginning: Checkpoint,
    /// How many records each partition has.
    written: BTreeMap<u32, u64>,
    faults: usize,
}

impl<I: Input> Suite<'_, I> {
    async fn kill_the_coordinator(&mut self) -> Result<()> {
        let offsets = &self.beginning.offsets;
        for step in 0.. {
            let source = self.input.connect();
            let calls = async {
                source.identity().await?;
                source.start().await?;
                source.added(offsets).await?;
                source.release(offsets).await
            };
            if let Some(outcome) = until_step(step, calls).await {
                return outcome;
            }
            self.faults += 1;
            let successor = self.input.connect();
            ensure!(successor.identity().await? == self.beginning.identity, "its successor sees another identity");
            ensure!(successor.start().await? == *offsets, "its successor would start elsewhere");
            ensure!(successor.added(offsets).await?.is_empty(), "known partitions are taken for new ones");
        }
        unreachable!("the steps have no end")
    }

    async fn kill_readers(&mut self) -> Result<()> {
        for records in 0..=self.written.values().sum() {
            self.faults += 1;
            let story = async {
                let checkpoint = self.open(&self.beginning).until_barrier_after(records as usize).await?;
                for share in checkpoint.share_out(1 + records as usize % 2) {
                    self.open(&share).until_end(&self.written).await?;
                }
                anyhow::Ok(())
            };
            story.await.with_context(|| format!("when a reader is killed at a barrier after {records} records"))?;
        }
        Ok(())
    }

    async fn crash_the_system(&mut self) -> Result<Checkpoint> {
        let checkpoint = self.open(&self.beginning).until_barrier_after(5).await?;
        self.input.connect().release(&checkpoint.offsets).await?;
        let mut reading = self.open(&checkpoint);
        reading.until_end(&self.written).await?;
        self.faults += 1;
        self.input.crash().await;
        self.append_to_all(3).await;
        // A reader may give up here, since the engine would open another.
        reading.until_end_or_failure(&self.written).await?.ok();
        self.open(&checkpoint).until_end(&self.written).await
    }

    async fn add_partitions(&mut self, mut end: Checkpoint) -> Result<Checkpoint> {
        let Some(partition) = self.input.add_partition().await else { return Ok(end) };
        self.faults += 1;
        self.append(partition, 3).await;
        let noticing = async {
            loop {
                match self.input.connect().added(&end.offsets).await? {
                    added if added.is_empty() => self.host.sleep(Duration::from_millis(100)).await,
                    added => return anyhow::Ok(added),
                }
            }
        };
        let added = self.host.timeout(PATIENCE, noticing).await.context("it is never noticed")??;
        ensure!(added.keys().eq([&partition]), "partition {partition} is new, and not {:?}", added.keys());
        self.beginning.offsets.extend(&added);
        end.offsets.extend(added);
        self.open(&end).until_end(&self.written).await
    }

    async fn read_past_the_end(&mut self, end: &Checkpoint) -> Result<()> {
        self.faults += 1;
        let mut beyond = end.clone();
        beyond.offsets.values_mut().take(1).for_each(|offset| *offset += 1_000_000);
        self.open(&beyond).until_failure().await
    }

    /// Takes the last partition, which is the new one if there is one.
    async fn delete_records(&mut self, end: &Checkpoint) -> Result<()> {
        let (&partition, &offset) = end.offsets.last_key_value().expect("there are partitions");
        if !self.input.delete_before(partition, offset).await {
            return Ok(());
        }
        self.faults += 1;
        self.append(partition, 2).await;
        self.open(&self.beginning.only(partition)).until_failure().await?;

        let mut others = end.offsets.clone();
        others.remove(&partition);
        if let Ok(offsets) = self.input.connect().added(&others).await
            && !offsets.is_empty()
        {
            let as_new = Checkpoint { offsets, ..self.beginning.clone() };
            self.open(&as_new).until_failure().await.context("in a partition that the job has not seen yet")?;
        }
        self.open(end).until_end(&self.written).await.map(drop).context("after all that was needed is still there")
    }

    async fn replace_the_input(&mut self, end: &Checkpoint) -> Result<()> {
        let partition = *end.offsets.keys().next().expect("there are partitions");
        let end = end.only(partition);
        let mut witness = self.open(&end);
        witness.until_end(&self.written).await?;
        if !self.input.replace().await {
            return Ok(());
        }
        self.faults += 1;
        // So many that the old offsets are valid again.
        self.append(partition, 500).await;
        ensure!(self.input.connect().identity().await? != end.identity, "its identity stays the same");
        witness.until_failure().await.context("under an open reader")?;
        self.open(&end).until_failure().await
    }

    fn open(&self, checkpoint: &Checkpoint) -> Reading<I::Source> {
        Reading::open(self.host, self.input.connect(), checkpoint)
    }

    async fn append_to_all(&mut self, count: u64) {
        for partition in Vec::from_iter(self.beginning.offsets.keys().copied()) {
            self.append(partition, count).await;
        }
    }

    async fn append(&mut self, partition: u32, count: u64) {
        let written = self.written.entry(partition).or_default();
        let numbers: Vec<_> = (*written..*written + count).map(|place| number(partition, place)).collect();
        *written += count;
        self.input.append(partition, &numbers).await;
    }
}

/// Drops `call` when it has waited `step` times and would wait again.
async fn until_step<T>(mut step: usize, call: impl Future<Output = T>) -> Option<T> {
    let mut call = pin!(call);
    poll_fn(|task| match (call.as_mut().poll(task), step.checked_sub(1)) {
        (Poll::Ready(value), _) => Poll::Ready(Some(value)),
        (Poll::Pending, None) => Poll::Ready(None),
        (Poll::Pending, Some(left)) => {
            step = left;
            Poll::Pending
        }
    })
    .await
}
