//! A worker's part: it reads, and judges each record as it comes.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use weir::{Reader, Source};
use weir_runtime::{Host, Moment};

/// How long a source may take over anything.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// A reader need not wake its task when only its backlog has changed.
const GLANCE: Duration = Duration::from_millis(100);
const NUMBERS_IN_A_PARTITION: u64 = 1_000_000;

/// The record at `place` in `partition`.
pub fn number(partition: u32, place: u64) -> u64 {
    u64::from(partition) * NUMBERS_IN_A_PARTITION + place
}

fn locate(number: u64) -> (u32, u64) {
    ((number / NUMBERS_IN_A_PARTITION) as u32, number % NUMBERS_IN_A_PARTITION)
}

#[derive(Clone)]
pub struct Checkpoint {
    pub identity: Option<String>,
    pub offsets: BTreeMap<u32, i64>,
    /// How many records of each partition lie before its offset.
    pub counts: BTreeMap<u32, u64>,
}

impl Checkpoint {
    pub fn only(&self, partition: u32) -> Checkpoint {
        Checkpoint { offsets: [(partition, self.offsets[&partition])].into(), ..self.clone() }
    }

    pub fn share_out(&self, workers: usize) -> impl Iterator<Item = Checkpoint> {
        (0..workers).map(move |worker| {
            let offsets = self.offsets.clone().into_iter().skip(worker).step_by(workers).collect();
            Checkpoint { offsets, ..self.clone() }
        })
    }
}

pub struct Reading<S: Source> {
    host: Host,
    reader: S::Reader,
    /// Its counts follow the reader, and its offsets only name the partitions.
    progress: Checkpoint,
    _source: S,
}

/// The reader's own error, as opposed to a broken promise.
type Failure = anyhow::Error;

impl<S: Source<Record = u64>> Reading<S> {
    pub fn open(host: &Host, source: S, checkpoint: &Checkpoint) -> Reading<S> {
        checkpoint.identity.iter().for_each(|identity| source.insist_on(identity));
        let reader = source.open(checkpoint.offsets.clone());
        Reading { host: host.clone(), reader, progress: checkpoint.clone(), _source: source }
    }

    /// The barrier may fall in the middle of what one read gave.
    pub async fn until_barrier_after(mut self, mut wanted: usize) -> Result<Checkpoint> {
        let (deadline, mut unused) = (self.host.now() + PATIENCE, 0);
        while wanted > 0 {
            let records = self.read(deadline).await.context("records are missing")??;
            let used = records.len().min(wanted);
            self.accept(&records[..used])?;
            (wanted, unused) = (wanted - used, records.len() - used);
        }
        self.checkpoint(unused)
    }

    pub async fn until_end(&mut self, written: &BTreeMap<u32, u64>) -> Result<Checkpoint> {
        self.until_end_or_failure(written).await?.context("the reader failed")
    }

    pub async fn until_end_or_failure(&mut self, written: &BTreeMap<u32, u64>) -> Result<Result<Checkpoint, Failure>> {
        let deadline = self.host.now() + PATIENCE;
        loop {
            let Checkpoint { offsets, counts, .. } = &self.progress;
            let has_all = offsets.keys().all(|partition| counts.get(partition) == written.get(partition));
            if has_all && self.reader.backlog() == Some(0) {
                return self.checkpoint(0).map(Ok);
            }
            let complaint = if has_all { "the backlog never falls to 0" } else { "records are missing" };
            match self.read(deadline).await.context(complaint)? {
                Ok(records) => self.accept(&records)?,
                Err(failure) => return Ok(Err(failure)),
            }
        }
    }

    pub async fn until_failure(mut self) -> Result<()> {
        let deadline = self.host.now() + PATIENCE;
        while let Ok(records) = self.read(deadline).await.context("the reader does not fail")? {
            ensure!(records.is_empty(), "the reader goes on with the record {}, and does not fail", records[0]);
        }
        Ok(())
    }

    /// Gives `None` after `deadline`.
    async fn read(&mut self, deadline: Moment) -> Option<Result<Vec<u64>, Failure>> {
        self.host.yield_now().await;
        let mut records = Vec::new();
        let read = self.host.timeout(GLANCE, poll_fn(|task| self.reader.poll_read(task, &mut records))).await;
        (self.host.now() < deadline).then(|| read.unwrap_or(Ok(())).map(|()| records))
    }

    fn accept(&mut self, records: &[u64]) -> Result<()> {
        for (partition, place) in records.iter().copied().map(locate) {
            ensure!(self.progress.offsets.contains_key(&partition), "partition {partition} is not this reader's");
            let due = self.progress.counts.entry(partition).or_default();
            if place != *due {
                let sin = if place < *due { "repeats" } else { "skips" };
                bail!("the reader {sin} records: partition {partition} gave its record {place} when {due} was due");
            }
            *due += 1;
        }
        Ok(())
    }

    fn checkpoint(&self, unused: usize) -> Result<Checkpoint> {
        let offsets = self.reader.offsets(unused);
        ensure!(
            offsets.keys().eq(self.progress.offsets.keys()),
            "the offsets are not those of the reader's partitions"
        );
        Ok(Checkpoint { offsets, ..self.progress.clone() })
    }
}
