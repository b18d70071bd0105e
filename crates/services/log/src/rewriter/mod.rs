//! Copies records that must outlast the shared extents into [segments](weir_catalog::log::Rewrite), and compacts.
//!
//! No write or read waits for it. Each step is one command, so it can be cut off anywhere, and the next leader goes on.

mod latest;
mod pages;
mod segment;

use std::rc::Rc;

use weir_catalog::log::{Compaction, DueRewrites, Entry, Rewrite, Rewriting, Want};
use weir_kafka::{Batch, BatchError, BatchReader, Progress, Sieve};
use weir_runtime::faults::{crash_point, reached};

use self::{latest::Latest, segment::Segment};
use crate::{broker::Broker, history, stretch::Stretch};

const READ_BYTES: u64 = 4 << 20;

pub(crate) async fn run(broker: Rc<Broker>) {
    let appender = broker.store.appender(broker.settings.extents);
    loop {
        broker.host.sleep(broker.settings.rewrite_interval).await;
        let Some(leader) = broker.view.borrow().id_if_leader() else { continue };
        pages::store(&broker, leader, &appender).await;
        if broker.view.borrow().layout.topics.values().all(|topic| topic.config.0.is_empty()) {
            continue;
        }
        for work in broker.meta.query(DueRewrites(leader)).await {
            if let Err(error) = rewrite(&broker, work).await {
                tracing::warn!("the records of {:?} stay as they are for now: {error}", work.partition);
            }
        }
    }
}

async fn rewrite(broker: &Broker, mut work: Rewriting) -> anyhow::Result<()> {
    let mut source = Source { broker, reader: BatchReader::default() };
    let mut latest = Latest::default();
    if let Some(compaction) = work.compaction {
        work.compaction = Some(source.find_latest(&mut work, compaction, &mut latest).await?);
    }
    let (mut segment, mut sieve, mut offset) = (Segment::default(), Sieve::default(), work.from);
    while offset < work.to {
        let (pieces, next) = source.read(&work, offset, work.to).await?;
        for (entry, piece) in &pieces {
            let mut batches = piece.batches().peekable();
            while let Some(compaction) = work.compaction
                && let Some(batch) = batches.next_if(|batch| batch.base_offset() < compaction.end)
            {
                source.walk(&batch, |reader| sieve.step(reader, &batch, |it| latest.keeps(it, compaction))).await?;
                segment.extend(sieve.done.drain(..));
            }
            if let Some(start) = batches.peek().map(Batch::base_offset) {
                sieve.finish();
                segment.extend(sieve.done.drain(..));
                let claims = piece.claims().filter(|placed| placed.offset >= start);
                segment.add(&Vec::from_iter(batches), entry.max_timestamp, claims);
            }
        }
        offset = next;
        if offset == work.to || segment.bytes() >= broker.settings.segment_bytes {
            sieve.finish();
            segment.extend(sieve.done.drain(..));
            let leaves_tombstones = (offset == work.to).then_some(latest.has_kept_tombstone);
            commit(broker, Rewriting { to: offset, ..work }, std::mem::take(&mut segment), leaves_tombstones).await?;
            (work.from, work.version) = (offset, work.version + 1);
        }
    }
    Ok(())
}

async fn commit(
    broker: &Broker,
    step: Rewriting,
    segment: Segment,
    leaves_tombstones: Option<bool>,
) -> anyhow::Result<()> {
    let (segment, _hold) = segment.write(broker, step.partition).await.unzip();
    crash_point("log-before-rewrite");
    let is_done = broker.meta.execute(Rewrite { step, segment, leaves_tombstones }).await;
    crash_point("log-after-rewrite");
    anyhow::ensure!(is_done, "they have changed meanwhile, or are held");
    reached(if step.compaction.is_some() { "log-compacts" } else { "log-copies" });
    Ok(())
}

struct Source<'a> {
    broker: &'a Broker,
    reader: BatchReader,
}

impl Source<'_> {
    /// Some whole pieces from `offset` on that begin before `end`, and the offset to go on from.
    async fn read(&self, work: &Rewriting, offset: i64, end: i64) -> anyhow::Result<(Vec<(Entry, Stretch)>, i64)> {
        let bytes = READ_BYTES.min(self.broker.settings.segment_bytes);
        let want = Want { partition: work.partition, offset, timestamp: i64::MIN, bytes };
        let pieces = history::pieces(self.broker, want, end).await?;
        let next = pieces.last().map_or(work.to, |(last, _)| last.next_offset);
        anyhow::ensure!(next <= work.to, "another broker has rewritten them");
        Ok((pieces, next))
    }

    /// Notes the last offset of each key among the new records. If they have too many keys, the work ends sooner.
    async fn find_latest(
        &mut self,
        work: &mut Rewriting,
        compaction: Compaction,
        latest: &mut Latest,
    ) -> anyhow::Result<Compaction> {
        let mut offset = compaction.clean_end;
        while offset < compaction.end {
            let (pieces, next) = self.read(work, offset, compaction.end).await?;
            let batches = pieces.iter().flat_map(|(_, piece)| piece.batches());
            for batch in batches.filter(|it| it.next_offset() > compaction.clean_end) {
                if batch.base_offset() >= compaction.end {
                    return Ok(compaction);
                } else if latest.bytes >= self.broker.settings.compaction_bytes {
                    reached("log-compacts-in-parts");
                    work.to = next;
                    return Ok(Compaction { end: batch.base_offset(), ..compaction });
                }
                self.walk(&batch, |reader| reader.step(|record| latest.note(&record, compaction))).await?;
            }
            offset = next;
        }
        Ok(compaction)
    }

    /// Lets the broker's other work go on between steps.
    async fn walk(
        &mut self,
        batch: &Batch,
        mut step: impl FnMut(&mut BatchReader) -> Result<Progress, BatchError>,
    ) -> Result<(), BatchError> {
        self.reader.open(batch, i64::MIN)?;
        loop {
            self.broker.host.yield_now().await;
            if step(&mut self.reader)? == Progress::Finished {
                return Ok(());
            }
        }
    }
}
