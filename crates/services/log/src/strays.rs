//! Decides whether a request of kafkajs may be a retry that has strayed to other partitions. No I/O happens here.
//!
//! kafkajs deals the records without a key out to the partitions in turn, and does so anew for each try. So a retry looks
//! like new records that are equal to stored ones. But after a failure it also takes its sequence numbers back, and that
//! tells the two apart as soon as it writes to the first partition again.
//!
//! So such a request is sent back until its turn brings it there. A retry then has its old number, and is recognised like any
//! other. New records have the next number, which shows that the stored ones were acknowledged.

use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::{Tokenizer, log::PartitionId};

/// A call that comes to the same partitions so often in a row has named them. One try less could be chance, among other calls.
const STEADY_TRIES: u8 = 3;
/// For each connection. A full table is emptied, which can only make for more tries.
const MOST_CALLS: usize = 1024;

/// A batch of one producer.
pub(crate) struct Dealt {
    pub partition: PartitionId,
    /// The sequence number of its first record.
    pub first: u32,
    /// The fingerprints of its records that have no key.
    pub keyless: Vec<u64>,
}

/// What one connection's producer may have stored without knowing it.
#[derive(Default)]
pub(crate) struct Strays {
    /// By partition, its last batch, as long as it has not shown that it knows of that.
    doubtful: BTreeMap<PartitionId, Dealt>,
    /// By the records of each call that was sent back: where it came last, and how often in a row.
    calls: BTreeMap<u64, (u64, u8)>,
}

impl Strays {
    pub fn note_last(&mut self, batch: Dealt) {
        if !batch.keyless.is_empty() {
            self.doubtful.insert(batch.partition, batch);
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.doubtful.values().map(|batch| size_of_val(&batch.keyless[..])).sum()
    }

    /// Whether a request with these batches for one topic is to be sent back. `is_own` picks that topic's partitions.
    pub fn holds_back(&mut self, request: &[Dealt], is_own: impl Fn(PartitionId) -> bool) -> bool {
        for batch in request {
            if self.doubtful.get(&batch.partition).is_some_and(|last| last.first != batch.first) {
                self.doubtful.remove(&batch.partition);
            }
        }
        let sent = BTreeSet::from_iter(request.iter().flat_map(|batch| &batch.keyless));
        // Where it has an old number, the sequencer compares the records.
        let is_elsewhere =
            |last: &&Dealt| is_own(last.partition) && request.iter().all(|it| it.partition != last.partition);
        if !self.doubtful.values().filter(is_elsewhere).flat_map(|last| &last.keyless).any(|it| sent.contains(it)) {
            return false;
        }
        let sum = |seed: fn(&Dealt) -> u64| {
            let hashes = request
                .iter()
                .flat_map(|it| it.keyless.iter().map(|&record| Tokenizer::new(seed(it).into()).integer(record).0));
            hashes.fold(0, u64::wrapping_add)
        };
        let (call, place) = (sum(|_| 0), sum(|batch| batch.partition.0.into()));
        if self.calls.len() >= MOST_CALLS {
            self.calls.clear();
        }
        let (last_place, tries) = self.calls.remove(&call).unwrap_or_default();
        let tries = if last_place == place { tries + 1 } else { 1 };
        self.calls.extend((tries < STEADY_TRIES).then_some((call, (place, tries))));
        tries < STEADY_TRIES
    }
}
