//! Copies records that must outlast the shared extents into [segments](Rewrite), and compacts.
//!
//! A segment has its own dictionary, pieces and page, all in one extent.

use anyhow::Result;
use weir_catalog::log::{Compaction, DueCopies, DueRecodings, LEAST_SETTLED_BYTES, Rewrite, Rewriting};
use weir_columns::recoded::LARGEST_DICTIONARY;
use weir_kafka::{Batch, BatchError, BatchReader, Progress, Sieve};
use weir_runtime::{
    Moment,
    faults::{planted, reached},
    version::ClusterVersion,
};
use weir_store::AppenderOptions;

use super::draft::Draft;
use super::output::{self, Output};
use super::source::{Found, Source};
use super::{end_of_turn, latest::Latest, recoding::recode};
use crate::{broker::Broker, recoded::keys::Keys};

#[derive(Debug, thiserror::Error)]
#[error("the disks lack the room for what a compaction would leave")]
pub(super) struct LacksRoom;

/// Gives the partition's [version](Rewriting::version) afterwards.
///
/// A plain copy loses nothing by stopping, so it ends with the first step after `break_at`. A compaction would have to
/// begin again, so it [takes a break](Walker::take_break) instead.
pub(super) async fn rewrite(broker: &Broker, mut work: Rewriting, break_at: Moment) -> Result<u64> {
    let mut walker = Walker { broker, source: Source::new(broker), reader: BatchReader::default(), break_at };
    let mut latest = Latest::default();
    if let Some(compaction) = work.compaction {
        walker.find_stale_tombstones(&mut work, compaction, &mut latest).await?;
        let found = walker.find_latest(&mut work, compaction, &mut latest).await?;
        let share = (found.end - found.clean_end) as f64 / (compaction.end - compaction.clean_end).max(1) as f64;
        anyhow::ensure!(
            compaction.room.is_none_or(|room| latest.record_bytes as f64 <= room as f64 * share),
            LacksRoom
        );
        work.compaction = Some(found);
    }
    let (mut draft, mut sieve, mut offset) = (Draft::default(), Sieve::default(), work.from);
    while offset < work.to {
        let end = work.to;
        let (pieces, next) = walker.read(&mut work, offset, end).await?;
        for (entry, piece) in &pieces {
            let mut batches = piece.iter().flat_map(|piece| piece.batches()).peekable();
            while let Some(compaction) = work.compaction
                && let Some(batch) = batches.next_if(|batch| batch.base_offset() < compaction.end)
            {
                walker.walk(&batch, |reader| sieve.step(reader, &batch, |it| latest.keeps(it, compaction))).await?;
                draft.extend(sieve.done.drain(..));
            }
            let start = batches.peek().map(Batch::base_offset);
            if start.is_some() || piece.is_err() {
                sieve.finish();
                draft.extend(sieve.done.drain(..));
            }
            match piece {
                Ok(piece) => {
                    draft.add(
                        batches.collect(),
                        entry.max_timestamp,
                        piece.claims().filter(|it| Some(it.offset) >= start),
                    );
                }
                &Err(extent) => {
                    draft.add_unmoved(*entry, extent);
                    latest.has_passed_loss = true;
                }
            }
        }
        offset = next;
        if offset == work.to || draft.bytes >= broker.settings.segment_bytes {
            sieve.finish();
            draft.extend(sieve.done.drain(..));
            let leaves_tombstones = latest.leaves_tombstones().filter(|_| offset == work.to);
            commit(broker, Rewriting { to: offset, ..work }, std::mem::take(&mut draft), leaves_tombstones).await?;
            (work.from, work.version) = (offset, work.version + 1);
            if work.compaction.is_none() && broker.host.now() >= break_at {
                break;
            }
        }
    }
    Ok(work.version)
}

async fn commit(broker: &Broker, step: Rewriting, draft: Draft, leaves_tombstones: Option<bool>) -> Result<()> {
    let (encoded, _) = super::encode(broker, draft, Keys::new(Vec::new(), LARGEST_DICTIONARY)?).await?;
    let mut rewrite = Rewrite { step, segment: None, unmoved: encoded.unmoved.clone(), leaves_tombstones };
    let (is_empty, mut holds) = (encoded.pieces.is_empty(), Vec::new());
    let outputs = [Output { partition: step.partition, encoded, parts: Vec::new(), pages: Vec::new() }];
    if would_settle(broker, &outputs[0])
        && let Some((stored, in_bucket)) = output::offload(broker, &outputs, None).await
    {
        (rewrite.segment, holds) = (Some(stored[0].entry), in_bucket);
    }
    let appender =
        broker.store.appender(AppenderOptions { roll_bytes: u64::MAX, ..AppenderOptions::default() }).yielding();
    while rewrite.segment.is_none() && !is_empty {
        let stored;
        (stored, holds) = output::write(broker, &outputs, [&appender; 2]).await;
        // Otherwise a store has failed in between.
        rewrite.segment = Some(stored[0].entry).filter(|it| holds.iter().all(|hold| hold.extent() == it.span.extent));
    }
    let is_done = super::commit(broker, rewrite).await;
    drop(holds);
    anyhow::ensure!(is_done, "they have changed meanwhile, or are held");
    reached(if step.compaction.is_some() { "log-compacts" } else { "log-copies" });
    Ok(())
}

/// A segment that is small, or of a compacted topic, will be read again, which must not wait for the bucket.
fn would_settle(broker: &Broker, Output { partition, encoded, .. }: &Output) -> bool {
    let layout = &broker.view.borrow().layout;
    layout.name_of(*partition).is_some_and(|(topic, _)| !layout.topics[topic].config.compacts())
        && encoded.pieces.iter().map(|(entry, _)| entry.bytes).sum::<u64>() >= LEAST_SETTLED_BYTES
}

struct Walker<'a> {
    broker: &'a Broker,
    source: Source<'a>,
    reader: BatchReader,
    break_at: Moment,
}

impl Walker<'_> {
    async fn read(&mut self, work: &mut Rewriting, offset: i64, end: i64) -> Result<(Vec<Found>, i64)> {
        if work.compaction.is_some()
            && self.broker.host.now() >= self.break_at
            && !planted("log-compacts-without-a-break")
        {
            Box::pin(self.take_break(work, offset)).await;
            self.break_at = end_of_turn(self.broker);
        }
        self.source.read(work, offset, end).await
    }

    /// Takes the broker's partitions towards the goal of recoding. The next is set only once all are there, this one too.
    ///
    /// The compaction reads on at `place`, so a piece must begin there. One round stops at it, and a second goes on.
    async fn take_break(&self, work: &mut Rewriting, place: i64) {
        let broker = self.broker;
        let Some(leader) = broker.view.borrow().id_if_leader() else { return };
        let (own, end) = (work.partition, end_of_turn(broker));
        let stop_at_place = |step: &mut Rewriting| {
            let is_across = step.partition == own && step.from < place && place < step.to;
            if is_across && !planted("log-rewrites-across-a-compactions-place") {
                step.to = place;
            }
            is_across
        };
        for _ in 0..2 {
            let (mut due, mut has_stopped) = (broker.meta.query(DueRecodings(leader)).await, false);
            due.retain(|it| it.work.partition != own || it.work.version == work.version);
            due.iter_mut().for_each(|it| has_stopped |= stop_at_place(&mut it.work));
            work.version = recode(broker, due).await.remove(&own).unwrap_or(work.version);
            if broker.meta.version() >= ClusterVersion::SECOND {
                let copies = broker.meta.query(DueCopies { leader, beside: *work }).await;
                for mut copy in copies {
                    has_stopped |= stop_at_place(&mut copy);
                    match rewrite(broker, copy, end).await {
                        Ok(version) if copy.partition == own => work.version = version,
                        Ok(_) => {}
                        Err(error) => {
                            tracing::warn!("the records of {:?} are not copied for now: {error}", copy.partition)
                        }
                    }
                    if broker.host.now() >= end {
                        return;
                    }
                }
            }
            if !has_stopped {
                return;
            }
        }
    }

    /// Notes the tombstones that are due to go, as far as half of the memory allows.
    async fn find_stale_tombstones(
        &mut self,
        work: &mut Rewriting,
        compaction: Compaction,
        latest: &mut Latest,
    ) -> Result<()> {
        let (mut offset, stale) =
            (work.from, Compaction { end: compaction.tombstones_end.min(compaction.clean_end), ..compaction });
        while offset < stale.end {
            let (pieces, next) = self.read(work, offset, stale.end).await?;
            for batch in pieces.iter().flat_map(|(_, piece)| piece).flat_map(|piece| piece.batches()) {
                if latest.bytes >= self.broker.settings.compaction_bytes / 2 {
                    return Ok(());
                }
                self.walk(&batch, |reader| reader.step(|record| latest.note(&record, stale))).await?;
            }
            offset = next;
        }
        Ok(())
    }

    /// Notes the last offset of each key among the new records. If they have too many keys, the work ends sooner.
    async fn find_latest(
        &mut self,
        work: &mut Rewriting,
        compaction: Compaction,
        latest: &mut Latest,
    ) -> Result<Compaction> {
        let (mut offset, bytes_before) = (compaction.clean_end, latest.bytes);
        while offset < compaction.end {
            let (pieces, next) = self.read(work, offset, compaction.end).await?;
            let batches = pieces.iter().flat_map(|(_, piece)| piece).flat_map(|piece| piece.batches());
            for batch in batches.filter(|it| it.next_offset() > compaction.clean_end) {
                if batch.base_offset() >= compaction.end {
                    return Ok(compaction);
                } else if latest.bytes >= self.broker.settings.compaction_bytes.max(bytes_before + 1) {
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
