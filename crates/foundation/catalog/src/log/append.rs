use serde::{Deserialize, Serialize};
use weir_runtime::faults::reached;

use super::{BrokerId, Log, Page, PartitionId, Sequence};
use crate::extents::{Refusal, Span};
use crate::{Catalog, Command, Context};

/// Commits one flush of a broker. Until this is applied, the staged bytes are no part of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    /// The staged bytes: all of `batches` and then all of `pages`, back to back.
    pub chunk: Span,
    /// Grouped by partition, and in order of arrival within each.
    pub batches: Vec<StagedBatch>,
    /// Pages that an earlier reply asked for.
    pub pages: Vec<StagedPage>,
}

/// What the sequencer needs to know of a record batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StagedBatch {
    /// Where it is to go.
    pub partition: PartitionId,
    /// Its size.
    pub bytes: u32,
    /// How many records it has.
    pub records: u32,
    /// The size of the largest, as [`LogLimits::max_record_bytes`](super::LogLimits::max_record_bytes) counts it.
    pub largest_record_bytes: u32,
    /// Their highest timestamp.
    pub max_timestamp: i64,
    /// Present if its producer is idempotent.
    pub sequence: Option<Sequence>,
    /// Whether it breaks one of its topic's [rules](super::Rules). It is then only looked for among the stored ones.
    pub breaks_rule: bool,
}

/// A [`Page`] that has been stored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StagedPage {
    /// Whose entries it holds.
    pub partition: PartitionId,
    /// Its size.
    pub bytes: u32,
    /// The level of its entries.
    pub level: u8,
    /// Their first offset.
    pub base_offset: i64,
    /// The offset after their last.
    pub next_offset: i64,
}

/// The outcome of an [`Append`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Appended {
    /// One for each batch, in order.
    pub fates: Vec<Fate>,
    /// To be stored with the next flush. If they are not, they are asked for again.
    pub pages: Vec<Page>,
}

/// What became of a batch. Only the first kind changed the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It is in the log, from this offset.
    Appended(i64),
    /// It already was, from this offset.
    Repeated(i64),
    /// Its number was used too long ago to say where. Only the log can tell whether it was for the same records.
    RepeatedLongAgo,
    /// Its sequence number is not the next.
    OutOfOrder,
    /// Its producer has since begun a new epoch.
    StaleEpoch,
    /// Its producer was never known, or was idle until forgotten.
    UnknownProducer,
    /// It is its producer's first for the partition, and its user has too many such pairs. That will pass.
    TooManyProducers,
    /// It is no repeat, and has a record that is over the limit.
    TooLarge,
    /// Another broker leads the partition. Taking the batch would be safe, but that broker's readers would not hear.
    NotLeader,
    /// It is no repeat, and breaks a rule.
    BreaksRule,
}

impl Command for Append {
    type Reply = Result<Appended, Refusal>;

    fn apply(self, Catalog { log, extents, .. }: &mut Catalog, context: &Context) -> Self::Reply {
        let sizes = self.batches.iter().map(|batch| batch.bytes).chain(self.pages.iter().map(|page| page.bytes));
        let chunk = Span { length: sizes.map(u64::from).sum(), ..self.chunk };
        extents.check_confirm(chunk)?;
        extents.confirm(chunk);

        let mut offset = chunk.offset;
        let mut next_span = |bytes: u32| {
            offset += u64::from(bytes);
            Span { extent: chunk.extent, offset: offset - u64::from(bytes), length: bytes.into() }
        };
        let broker = log.layout.broker_of(context.session).map(|broker| broker.id);
        let fates =
            Vec::from_iter(self.batches.iter().map(|batch| log.sequence(batch, next_span(batch.bytes), broker)));
        let wasted = self.batches.iter().zip(&fates).filter(|(_, fate)| !matches!(fate, Fate::Appended(_)));
        let wasted_bytes = wasted.map(|(batch, _)| u64::from(batch.bytes)).sum();
        log.history.note_write(extents, chunk, wasted_bytes, context.index);
        for page in &self.pages {
            let span = next_span(page.bytes);
            if let Some(partition) = log.partitions.get_mut(page.partition.0 as usize) {
                partition.fold(page, span);
            }
        }
        let touched = self.batches.chunk_by(|one, other| one.partition == other.partition);
        Ok(Appended { fates, pages: touched.flat_map(|batches| log.full_pages(batches[0].partition)).collect() })
    }
}

impl Log {
    fn sequence(&mut self, batch: &StagedBatch, span: Span, broker: Option<BrokerId>) -> Fate {
        let partition = self.partitions.get_mut(batch.partition.0 as usize);
        let Some(partition) = partition.filter(|partition| broker.is_some() && partition.leader == broker) else {
            reached("log-append-by-former-leader");
            return Fate::NotLeader;
        };
        if batch.breaks_rule {
            return self.producers.recognise(batch).unwrap_or(Fate::BreaksRule);
        }
        if batch.largest_record_bytes as usize > self.layout.limits.max_record_bytes {
            // The limit may have been lowered since the batch was stored.
            return self.producers.recognise(batch).unwrap_or(Fate::TooLarge);
        }
        if let Some(sequence) = batch.sequence
            && let Err(fate) = self.producers.admit(batch, sequence, partition.bounds.end, self.clock_ms)
        {
            return fate;
        }
        Fate::Appended(partition.push(span, batch.records, batch.max_timestamp))
    }

    fn full_pages(&self, partition: PartitionId) -> impl Iterator<Item = Page> {
        let pages = self.partitions.get(partition.0 as usize).map(|it| it.full_pages(self.policy.page_entries));
        pages.into_iter().flatten().map(move |entries| Page { partition, entries: entries.to_vec() })
    }
}
