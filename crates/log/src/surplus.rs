use std::collections::VecDeque;

use weir_catalog::log::PartitionId;
use weir_kafka::Batch;

const MOST_BYTES: usize = 16 << 20;
const MOST_STRETCHES: usize = 256;

/// Batches that were read from the stores for a fetch, but did not fit its response.
///
/// The index locates whole entries, so a read nearly always ends past what was asked for. The consumer's next fetch
/// starts just there, and would read that entry again.
#[derive(Default)]
pub(crate) struct Surplus {
    /// Oldest first. None is empty.
    stretches: VecDeque<(PartitionId, Vec<Batch>)>,
    bytes: usize,
}

impl Surplus {
    /// Keeps neighbouring `batches`, at the cost of the oldest that nobody has come back for.
    pub fn keep(&mut self, partition: PartitionId, batches: Vec<Batch>) {
        if batches.is_empty() {
            return;
        }
        self.bytes += size(&batches);
        self.stretches.push_back((partition, batches));
        while self.bytes > MOST_BYTES || self.stretches.len() > MOST_STRETCHES {
            self.remove(0);
        }
    }

    /// Gives up the stretch that starts at `offset`, if there is one.
    pub fn take(&mut self, partition: PartitionId, offset: i64) -> Option<Vec<Batch>> {
        let place = self.stretches.iter().position(|(of, all)| *of == partition && all[0].base_offset() == offset)?;
        Some(self.remove(place))
    }

    fn remove(&mut self, place: usize) -> Vec<Batch> {
        let (_, batches) = self.stretches.remove(place).expect("the bytes belong to some stretch");
        self.bytes -= size(&batches);
        batches
    }
}

pub(crate) fn size(batches: &[Batch]) -> usize {
    batches.iter().map(|batch| batch.bytes().len()).sum()
}

#[cfg(test)]
mod tests {
    use weir_kafka::{BatchBuilder, Compression};

    use super::*;

    #[test]
    fn a_stretch_is_given_once_for_its_own_offset_and_the_oldest_make_room() {
        let mut builder = BatchBuilder::default();
        builder.push(0, None, Some(&vec![0; MOST_BYTES / 4]));
        let (batch, mut surplus) = (builder.finish(Compression::None, None), Surplus::default());
        (0..4).for_each(|partition| surplus.keep(PartitionId(partition), vec![batch.clone()]));
        let mut has = |partition, offset| surplus.take(PartitionId(partition), offset).is_some();
        assert_eq!([has(0, 0), has(1, 1), has(1, 0), has(1, 0), has(3, 0)], [false, false, true, false, true]);
    }
}
