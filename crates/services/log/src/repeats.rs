//! Finds out from the log itself whether a batch with an old sequence number is a retry.
//!
//! The number alone does not say so: sarama gives new records old numbers after a leader has moved. To acknowledge those
//! would lose them. To refuse a true retry would double it, since Java's client then sends it again in a new epoch.

use std::cmp::Ordering;
use std::{ops::Range, rc::Rc};

use weir_catalog::log::{Fate, PartitionId, Want};
use weir_kafka::{Batch, Content, Sequence};
use weir_runtime::faults::reached;

use crate::{broker::Broker, door::Guest, expansion::Expansion, history};

/// A search that has read this much gives up.
const MOST_SEARCHED_BYTES: usize = 256 << 20;
const LARGEST_READ_BYTES: u64 = 4 << 20;

/// A batch that a producer has sent, under a number that it has used before.
pub(crate) struct Resent<'a> {
    pub broker: &'a Rc<Broker>,
    pub guest: &'a Guest,
    pub partition: PartitionId,
    pub batch: Batch,
}

impl Resent<'_> {
    /// Makes `fate` a repeat only if the log has the same records under that number. `None` if it cannot be told.
    pub async fn judge(&self, fate: Fate) -> Option<Fate> {
        let offset = match fate {
            Fate::Repeated(offset) if offset < self.start() => return Some(fate),
            Fate::Repeated(offset) => Some(offset),
            Fate::RepeatedLongAgo => self.search(self.batch.sequence()?).await?,
            _ => return Some(fate),
        };
        if let Some(offset) = offset
            && self.is_stored_at(offset).await?
        {
            return Some(Fate::Repeated(offset));
        }
        reached("log-refuses-reused-sequence");
        Some(Fate::OutOfOrder)
    }

    fn start(&self) -> i64 {
        self.broker.view.borrow().bounds(self.partition).start
    }

    /// The offset of the batch that was stored as `wanted`, if one was.
    ///
    /// A producer's numbers rise with the offsets. So this looks back in growing steps, and then bisects.
    async fn search(&self, wanted: Sequence) -> Option<Option<i64>> {
        reached("log-searches-for-repeat");
        let bounds = self.broker.view.borrow().bounds(self.partition);
        let (mut left, mut has_floor) = (bounds.start..bounds.end, false);
        let (mut step, mut searched_bytes) = (16_i64, 0);
        while !left.is_empty() {
            let from = if has_floor { left.start.midpoint(left.end) } else { left.start.max(left.end - step) };
            step = step.saturating_mul(4).min(left.end);
            // Reads on from there, up to the producer's next batch.
            let (mut offset, mut bytes, mut met) = (from, 1, None);
            while met.is_none() && offset < left.end {
                let want = Want { partition: self.partition, offset, timestamp: i64::MIN, bytes };
                let (stretches, _held) = history::read(self.broker, self.guest, &[want], bytes).await.ok()?;
                searched_bytes += stretches[0].batch_bytes();
                if offset < self.start() || searched_bytes > MOST_SEARCHED_BYTES {
                    return None;
                }
                (offset, bytes) = (left.end, (4 * stretches[0].batch_bytes() as u64).clamp(1, LARGEST_READ_BYTES));
                for batch in stretches[0].batches() {
                    offset = batch.next_offset();
                    match batch.sequence().filter(|it| it.producer == wanted.producer).map(|it| compare(it, wanted)) {
                        Some(Ordering::Equal) => {
                            return Some(
                                (batch.record_count() == self.batch.record_count()).then(|| batch.base_offset()),
                            );
                        }
                        Some(order) => met = met.or(Some(order)),
                        None => {}
                    }
                }
            }
            match met {
                Some(Ordering::Less) => (left.start, has_floor) = (offset, true),
                _ => left.end = from,
            }
        }
        // Otherwise retention may have deleted it.
        (has_floor || bounds.start == 0).then_some(None)
    }

    async fn is_stored_at(&self, offset: i64) -> Option<bool> {
        let want = Want { partition: self.partition, offset, timestamp: i64::MIN, bytes: 1 };
        let (stretches, _held) = history::read(self.broker, self.guest, &[want], 1).await.ok()?;
        let (stored, count) = (stretches[0].first()?, self.batch.record_count() as u32);
        let place = u32::try_from(offset - stored.base_offset()).ok()?;
        Some(self.content(&stored, place..place + count).await? == self.content(&self.batch, 0..count).await?)
    }

    async fn content(&self, batch: &Batch, places: Range<u32>) -> Option<u64> {
        let (mut expansion, mut content) = (Expansion::new(self.broker, self.guest, batch), Content::of(places));
        expansion.reader.open(batch, i64::MIN).ok()?;
        expansion.run(|reader| content.step(reader)).await.ok()?;
        Some(content.finish())
    }
}

/// Sequence numbers wrap, so the nearer way round counts.
fn compare(one: Sequence, other: Sequence) -> Ordering {
    one.epoch.cmp(&other.epoch).then((one.first.wrapping_sub(other.first) << 1).cmp(&0))
}
