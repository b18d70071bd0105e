//! Decides whether a batch that begins a producer's new epoch is refused as a duplicate. No I/O happens here.
//!
//! librdkafka and Java's client begin a new epoch when one record fails, and number afresh the batches that they have in
//! doubt. If such a batch is stored already, it looks just like new records that are equal to the stored ones. To store it
//! could double records, and to drop it could lose some. So it is refused, and its producer hears of that.
//!
//! The rule is narrow, so that it never blocks a producer whose records really are equal. A batch is refused only if
//!
//! - its first record equals one in the producer's last five batches in that partition, timestamp included,
//! - those batches hold no two equal records, and
//! - the producer has not been told so, for that record, in three earlier epochs.
//!
//! `journal/bugs/L8-new-epochs.md` has the rules that failed.

use std::collections::BTreeMap;

use weir_catalog::log::{PartitionId, ProducerId};

/// One would not do, since a refusal may be lost on its way.
const MOST_REFUSALS: u8 = 3;
/// For each user: about 1 MiB. A full table is emptied, which can only make for more refusals.
const MOST_SUSPECTS: usize = 16_384;

/// The [fingerprints](weir_kafka::BatchReader::step_fingerprints) of the records in a producer's last batches, sorted.
pub(crate) struct Stored(Vec<u64>);

impl Stored {
    pub fn new(mut fingerprints: Vec<u64>) -> Stored {
        fingerprints.sort_unstable();
        Stored(fingerprints)
    }

    /// How many records at the start of `sent` are among these.
    pub fn count_leading(&self, sent: &[u64]) -> usize {
        sent.iter().take_while(|record| self.0.binary_search(record).is_ok()).count()
    }

    pub fn has_equal_records(&self) -> bool {
        self.0.windows(2).any(|pair| pair[0] == pair[1])
    }
}

/// A batch that begins an epoch with a record that is stored.
#[derive(Clone, Copy)]
pub(crate) struct Suspect {
    pub producer: ProducerId,
    pub partition: PartitionId,
    pub epoch: i16,
    /// The fingerprint of that record.
    pub first_record: u64,
}

pub(crate) struct Verdict {
    pub is_refused: bool,
    /// Whether the batch has had this verdict before.
    pub is_retry: bool,
}

/// The latest suspect of each of one user's producers in each partition.
#[derive(Default)]
pub(crate) struct Suspects(BTreeMap<(ProducerId, PartitionId), Case>);

struct Case {
    first_record: u64,
    epoch: i16,
    /// Whether the producer has been sent the refusal in `epoch`, and in how many before it.
    is_told: bool,
    earlier_refusals: u8,
}

impl Suspects {
    /// Retries in one epoch get the same verdict.
    pub fn judge(&mut self, suspect: Suspect, sends_equal_records: bool) -> Verdict {
        let Suspect { producer, partition, epoch, first_record } = suspect;
        if self.0.len() >= MOST_SUSPECTS {
            self.0.clear();
        }
        let fresh = || Case { first_record, epoch: i16::MIN, is_told: false, earlier_refusals: 0 };
        let case = self.0.entry((producer, partition)).or_insert_with(fresh);
        if case.first_record != first_record {
            *case = fresh();
        }
        let is_retry = epoch <= case.epoch;
        if !is_retry {
            case.earlier_refusals = case.earlier_refusals.saturating_add(case.is_told.into());
            (case.epoch, case.is_told) = (epoch, false);
        }
        let is_insisted_on = epoch == case.epoch && case.earlier_refusals >= MOST_REFUSALS;
        Verdict { is_refused: !sends_equal_records && !is_insisted_on, is_retry }
    }

    /// A refusal that is [put off](crate::doubt) tells the producer nothing, and so does not count.
    pub fn note_told(&mut self, Suspect { producer, partition, epoch, first_record }: Suspect) {
        if let Some(case) = self.0.get_mut(&(producer, partition)) {
            case.is_told |= (case.epoch, case.first_record) == (epoch, first_record);
        }
    }
}
