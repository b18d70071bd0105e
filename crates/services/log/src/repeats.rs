//! Finds out from the log itself whether a batch with an old sequence number is a retry, when its checksum does not show it.
//!
//! The number alone does not say so: sarama gives new records old numbers after a leader has moved. To acknowledge those
//! would lose them. To refuse a true retry would double it, since Java's client then sends it again in a new epoch.

use std::cmp::Ordering;
use std::{ops::Range, rc::Rc};

use weir_catalog::log::{PartitionId, UserId, Want};
use weir_kafka::{Batch, Content, Sequence};
use weir_runtime::faults::reached;

use crate::{broker::Broker, door::Guest, expansion::Expansion, history, sequencer::Fate};

/// A search that has read this much gives up.
const MOST_SEARCHED_BYTES: usize = 256 << 20;
const LARGEST_READ_BYTES: u64 = 4 << 20;

/// A batch that a producer has sent, under a number that it has used before.
pub(crate) struct Resent<'a> {
    pub broker: &'a Rc<Broker>,
    pub guest: &'a Guest,
    pub user: UserId,
    pub partition: PartitionId,
    pub batch: Batch,
}

impl Resent<'_> {
    /// It is a repeat only if the log has the same records under that number, which is at `offset` if that is known.
    pub async fn judge(&self, offset: Option<i64>) -> Fate {
        let finding = async {
            let offset = if offset.is_some() { offset } else { self.search(self.batch.sequence()?).await? };
            let Some(offset) = offset else { return Some(None) };
            Some(self.is_stored_at(offset).await?.then_some(offset))
        };
        match finding.await {
            Some(Some(offset)) => Fate::Repeated(offset),
            Some(None) => {
                reached("log-refuses-reused-sequence");
                Fate::OutOfOrder
            }
            None => Fate::Unknown,
        }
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
                offset = stretches[0].batches().last().map_or(left.end, |batch| batch.next_offset());
                bytes = (4 * stretches[0].batch_bytes() as u64).clamp(1, LARGEST_READ_BYTES);
                let sent = stretches[0].sent_by(self.user);
                for (at, sequence, records) in sent.filter(|(_, sequence, _)| sequence.producer == wanted.producer) {
                    match compare(sequence, wanted) {
                        Ordering::Equal => return Some((records == self.batch.record_count() as u32).then_some(at)),
                        Ordering::Less if compare(sequence.after(records as i32), wanted).is_gt() => return Some(None),
                        order => met = met.or(Some(order)),
                    }
                }
            }
            match met {
                Some(Ordering::Less) => (left.start, has_floor) = (offset, true),
                _ => left.end = from,
            }
        }
        // Otherwise retention or compaction may have deleted it.
        ((has_floor || bounds.start == 0) && !self.is_compacted()).then_some(None)
    }

    fn is_compacted(&self) -> bool {
        let layout = &self.broker.view.borrow().layout;
        layout.name_of(self.partition).is_some_and(|(topic, _)| layout.topics[topic].config.compacts())
    }

    async fn is_stored_at(&self, offset: i64) -> Option<bool> {
        let want = Want { partition: self.partition, offset, timestamp: i64::MIN, bytes: 1 };
        let (stretches, _held) = history::read(self.broker, self.guest, &[want], 1).await.ok()?;
        // Otherwise compaction has rewritten it, and may have left out records.
        stretches[0].sent_by(self.user).find(|&(at, ..)| at == offset)?;
        let place = u32::try_from(offset - stretches[0].first()?.base_offset()).ok()?;
        let count = self.batch.record_count() as u32;
        // A large batch is stored as several, which are in one entry of the index.
        let stored = self.content(stretches[0].batches(), place..place + count).await?;
        Some(stored == self.content([self.batch.clone()], 0..count).await?)
    }

    /// The inner `None` says that the batches end too soon.
    async fn content(&self, batches: impl IntoIterator<Item = Batch>, places: Range<u32>) -> Option<Option<u64>> {
        let mut content = Content::of(places);
        for batch in batches {
            let mut expansion = Expansion::new(self.broker, self.guest, &batch);
            expansion.reader().open(&batch, i64::MIN).ok()?;
            expansion.run(|reader| content.step(reader)).await.ok()?;
            if content.checksum().is_some() {
                break;
            }
        }
        Some(content.checksum())
    }
}

/// Sequence numbers wrap, so the nearer way round counts.
fn compare(one: Sequence, other: Sequence) -> Ordering {
    one.epoch.cmp(&other.epoch).then((one.first.wrapping_sub(other.first) << 1).cmp(&0))
}
