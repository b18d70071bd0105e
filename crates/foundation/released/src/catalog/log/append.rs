use serde::{Deserialize, Serialize};

use super::{BrokerId, Log, Page, PartitionId, Sequence};
use crate::catalog::extents::{Refusal, Span};
use crate::catalog::{Catalog, Command, Context};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub chunk: Span,
    pub batches: Vec<StagedBatch>,
    pub pages: Vec<StagedPage>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StagedBatch {
    pub partition: PartitionId,
    pub bytes: u32,
    pub records: u32,
    pub largest_record_bytes: u32,
    pub max_timestamp: i64,
    pub sequence: Option<Sequence>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StagedPage {
    pub partition: PartitionId,
    pub bytes: u32,
    pub level: u8,
    pub base_offset: i64,
    pub next_offset: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Appended {
    pub fates: Vec<Fate>,
    pub pages: Vec<Page>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Appended(i64),
    Repeated(i64),
    RepeatedLongAgo,
    OutOfOrder,
    StaleEpoch,
    UnknownProducer,
    TooManyProducers,
    TooLarge,
    NotLeader,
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
            return Fate::NotLeader;
        };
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
