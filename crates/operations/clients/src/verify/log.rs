//! Reads the log, one epoch's worth at a time.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use tokio::sync::mpsc::Sender;
use weir_kafka::{Batch, BatchReader, Client, Consumer, ConsumerSettings, Error, TopicPartition};
use weir_oracle::{LogSlice, Part, Position, Share, Topic};
use weir_runtime::Host;

use super::Gaps;
use crate::{Offsets, Target};

/// How much all partitions together ask for at once. More would only queue in the network, and look like silence.
const ALL_FETCHES_BYTES: usize = 256 << 20;
/// The network is kept full, so answers take long. And a partition that is read to its end should cost few messages.
const SLOW_ANSWER: Duration = Duration::from_secs(5);

pub(super) fn expired((topic, partition): (Topic, i32)) -> anyhow::Error {
    anyhow!(
        "cannot check the ledger: records in partition {partition} of {} have expired before they were checked. \
         This says nothing against the ledger",
        topic.name()
    )
}

/// One thread's share of the partitions.
pub(super) struct Reader {
    source: Source,
    cursors: Vec<Cursor>,
}

struct Source {
    host: Host,
    client: Client,
    settings: ConsumerSettings,
    patience: Duration,
}

impl Reader {
    /// `ends` says how far each partition of the log will be read in all.
    pub fn new(host: &Host, target: &Target, partitions: Vec<(Topic, i32)>, ends: &Offsets, gaps: &Gaps) -> Reader {
        let usual = ConsumerSettings::default();
        let max_partition_bytes = usual.max_partition_bytes.min(ALL_FETCHES_BYTES / ends.len());
        let settings = ConsumerSettings { max_partition_bytes, max_wait: SLOW_ANSWER, ..usual };
        let client = target.log(host);
        Reader {
            source: Source { host: host.clone(), client, settings, patience: target.patience },
            cursors: partitions.into_iter().map(|partition| Cursor::new(partition, ends[&partition], gaps)).collect(),
        }
    }

    /// Sends, for each epoch in turn, the records that it adds.
    pub async fn send_epochs(
        mut self,
        share: &Share,
        starts: &Offsets,
        epochs: &BTreeMap<u64, Offsets>,
        output: &Sender<Result<LogSlice>>,
    ) -> Result<()> {
        self.cursors.iter_mut().for_each(|it| it.next_offset = starts.get(&it.partition).copied().unwrap_or(0));
        for offsets in epochs.values() {
            let mut slice = LogSlice::for_share(share);
            let push = |position, timestamp, value: Option<&[u8]>| slice.push(position, timestamp, value);
            self.read_until(|cursor| offsets[&cursor.partition], push).await?;
            if output.send(Ok(slice)).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    /// Reads partitions of `contracts` to their ends.
    pub async fn billed_meters(mut self, part: Part) -> Result<Vec<i64>> {
        let mut meters = Vec::new();
        let note = |_, _, value: Option<&[u8]>| meters.extend(value.and_then(|value| part.billed_meter(value)));
        self.read_until(|cursor| cursor.last_end, note).await?;
        Ok(meters)
    }

    async fn read_until(&mut self, end: impl Fn(&Cursor) -> i64, sink: impl Sink) -> Result<()> {
        let sink = RefCell::new(sink);
        let reads = self.cursors.iter_mut().map(|cursor| cursor.read_until(end(cursor), &self.source, &sink));
        try_join_all(reads).await.map(drop)
    }
}

/// Takes a record's position, timestamp and value.
trait Sink: FnMut(Position, i64, Option<&[u8]>) {}

impl<F: FnMut(Position, i64, Option<&[u8]>)> Sink for F {}

/// Each partition has a consumer of its own, so that none runs far ahead of the epoch that is being read.
struct Cursor {
    partition: (Topic, i32),
    /// Only from the first record that is wanted to the last.
    consumer: Option<Consumer>,
    fetched: VecDeque<Batch>,
    next_offset: i64,
    last_end: i64,
    /// Only these offsets may lack a record, and they must.
    gaps: BTreeMap<i64, i64>,
    /// The consumer has given all that lies before this.
    fetched_to: i64,
    reader: BatchReader,
}

impl Cursor {
    fn new(partition: (Topic, i32), last_end: i64, gaps: &Gaps) -> Cursor {
        let (fetched, reader) = Default::default();
        Cursor {
            partition,
            consumer: None,
            fetched,
            next_offset: 0,
            last_end,
            gaps: gaps.of(partition),
            fetched_to: 0,
            reader,
        }
    }

    async fn read_until(&mut self, end: i64, source: &Source, sink: &RefCell<impl Sink>) -> Result<()> {
        while self.next_offset < end {
            // The log itself must show that a gap is empty. The ledger's word would also excuse records that the job skipped.
            let gap_end = self.gaps.get(&self.next_offset).copied();
            if let Some(next) = gap_end.filter(|&next| !self.fetched.is_empty() || self.fetched_to >= next) {
                let first = self.fetched.front().map_or(next, Batch::base_offset).max(self.next_offset);
                ensure!(first >= next, "the log has a record at offset {first}, which log_gaps lists");
                self.next_offset = next;
            } else if self.fetched.is_empty() {
                let (topic, partition) = self.partition;
                self.fetch(source).await.with_context(|| {
                    format!("cannot read offset {} in partition {partition} of {}", self.next_offset, topic.name())
                })?;
            } else {
                self.take_from_batch(end, &mut *sink.borrow_mut())?;
            }
        }
        self.consumer.take_if(|_| end == self.last_end);
        Ok(())
    }

    async fn fetch(&mut self, source: &Source) -> Result<()> {
        let consumer = self.consumer.get_or_insert_with(|| {
            let assignment = vec![(TopicPartition::new(self.partition.0.name(), self.partition.1), self.next_offset)];
            Consumer::new(&source.client, source.settings.clone(), assignment)
        });
        match source.host.timeout(source.patience, consumer.next()).await? {
            Err(Error::OffsetOutOfRange { .. }) => return Err(expired(self.partition)),
            fetched => {
                let fetched = fetched?;
                self.fetched_to = fetched.next_offset;
                self.fetched.extend(fetched.batches.into_iter().filter(|batch| batch.record_count() > 0));
            }
        }
        Ok(())
    }

    /// Leaves the batch where it is if it reaches beyond `end`.
    fn take_from_batch(&mut self, end: i64, sink: &mut impl Sink) -> Result<()> {
        let (topic, partition) = self.partition;
        let end = self.gaps.range(self.next_offset..).next().map_or(end, |(&first, _)| first.min(end));
        for record in self.reader.records(&self.fetched[0], self.next_offset)? {
            let record = record?;
            let position = Position { topic, partition, offset: self.next_offset };
            ensure!(record.offset == self.next_offset, "the log has no record at {position:?}");
            if record.offset == end {
                return Ok(());
            }
            sink(position, record.timestamp, record.value);
            self.next_offset += 1;
        }
        self.fetched.pop_front();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use weir_kafka::{BatchBuilder, Compression};

    use super::*;

    /// The partition has the offsets 0 to 2. They have been fetched, so no broker is needed.
    fn read_with_gap(first: i64) -> Result<()> {
        let mut builder = BatchBuilder::default();
        (0..3).for_each(|_| builder.push(0, None, None));
        let (partition, end) = ((Topic::Readings, 0), 1000);
        let silent = std::net::TcpListener::bind("127.0.0.1:0")?;
        let target = Target {
            kafka: vec![silent.local_addr()?.to_string().parse().unwrap()],
            ledger: Vec::new(),
            patience: Duration::ZERO,
            access: Default::default(),
        };
        let gaps = Gaps([(partition, [(first, end)].into())].into());
        crate::block_on(async |host| {
            let mut reader = Reader::new(&host, &target, vec![partition], &[(partition, end)].into(), &gaps);
            let cursor = &mut reader.cursors[0];
            cursor.fetched.push_back(builder.finish(Compression::None, None));
            cursor.fetched_to = end;
            cursor.read_until(end, &reader.source, &RefCell::new(|_, _, _: Option<&[u8]>| {})).await
        })
    }

    #[test]
    fn a_gap_is_believed_only_if_the_log_has_no_record_in_it() {
        read_with_gap(3).unwrap();
        for first in 0..3 {
            let expected = format!("the log has a record at offset {first}, which log_gaps lists");
            assert_eq!(read_with_gap(first).unwrap_err().to_string(), expected);
        }
    }
}
