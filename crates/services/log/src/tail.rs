use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use weir_catalog::log::{LEAST_COMPACTION_LAG_MS, PartitionId};
use weir_kafka::Batch;
use weir_runtime::Moment;

/// What a batch's bookkeeping costs, so that many tiny ones are bounded too.
const BATCH_OVERHEAD_BYTES: usize = 64;
/// An older batch may have been compacted. A consumer that got it from here could miss the tombstones of its keys.
const LONGEST_STAY: Duration = Duration::from_millis(LEAST_COMPACTION_LAG_MS);

/// The batches that this broker committed last, from which a consumer that keeps up is served without any request.
#[derive(Default)]
pub(crate) struct Tail {
    capacity_bytes: usize,
    bytes: usize,
    /// In order of offset. There is a gap wherever another broker led for a while.
    partitions: BTreeMap<PartitionId, VecDeque<Kept>>,
    /// The partition of each batch and when it came, oldest first.
    ages: VecDeque<(PartitionId, Moment)>,
}

struct Kept {
    /// Also in the batch's header, but a search through those would miss the processor's cache at every step.
    next_offset: i64,
    batch: Batch,
}

impl Tail {
    pub fn resize(&mut self, capacity_bytes: usize, now: Moment) {
        self.capacity_bytes = capacity_bytes;
        self.evict(now);
    }

    pub fn push(&mut self, partition: PartitionId, batch: Batch, now: Moment) {
        let batches = self.partitions.entry(partition).or_default();
        let end = batches.back().map_or(0, |kept| kept.next_offset);
        assert!(batch.base_offset() >= end, "{partition:?} was given offset {} twice", batch.base_offset());
        self.bytes += cost(&batch);
        batches.push_back(Kept { next_offset: batch.next_offset(), batch });
        self.ages.push_back((partition, now));
        self.evict(now);
    }

    /// Drops the oldest batches, as far as they have no room or have stayed too long.
    pub fn evict(&mut self, now: Moment) {
        while let Some((partition, _)) =
            self.ages.pop_front_if(|(_, came)| self.bytes > self.capacity_bytes || now - *came >= LONGEST_STAY)
        {
            let batches = self.partitions.get_mut(&partition).expect("each age is that of a batch");
            self.bytes -= cost(&batches.pop_front().expect("each age is that of a batch").batch);
            // Or every partition would keep room for as many batches as it ever had.
            if batches.len() < batches.capacity() / 4 {
                batches.shrink_to(2 * batches.len());
            }
        }
    }

    /// The batches from the one that holds `offset` up to the first gap. There are none if it is not here.
    pub fn read(&self, partition: PartitionId, mut offset: i64) -> impl Iterator<Item = &Batch> {
        let batches =
            self.partitions.get(&partition).filter(|all| all.back().is_some_and(|last| last.next_offset > offset));
        let later = batches.map(|all| all.range(all.partition_point(|kept| kept.next_offset <= offset)..));
        let follows = move |kept: &&Kept| kept.batch.base_offset() <= std::mem::replace(&mut offset, kept.next_offset);
        later.into_iter().flatten().take_while(follows).map(|kept| &kept.batch)
    }
}

fn cost(batch: &Batch) -> usize {
    batch.bytes().len() + BATCH_OVERHEAD_BYTES
}
