//! Which batch came before an offset.
//!
//! An offset alone names no record: after an unclean election, Apache Kafka gives it to another. A broker refuses a
//! fetch whose offset and leader epoch are not in its log. But a cluster that is put back from a backup gives out its
//! epochs again too, so the batch itself is compared.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;

use crate::batch::OldMessage;
use crate::{Batch, LeaderEpoch};

/// Of so many earlier epochs, a fingerprint knows where they ended.
const MOST_EPOCHS: usize = 64;

/// Tells a batch of Apache Kafka from any other that may get its offsets. Its text is what checkpoints keep.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    pub(super) epoch: LeaderEpoch,
    pub(super) base_offset: i64,
    pub(super) next_offset: i64,
    /// Unless compaction has rewritten the batch.
    pub(super) checksum: Option<u32>,
    /// The epochs that the reader saw before this one, latest first, each with the offset after its last batch.
    earlier: Arc<[(LeaderEpoch, i64)]>,
}

impl Fingerprint {
    /// The offset after its batch.
    pub fn next_offset(&self) -> i64 {
        self.next_offset
    }

    /// Where a reader at `offset` must fetch to get this batch again.
    pub(super) fn look_back_from(&self, offset: i64) -> i64 {
        offset.min(self.next_offset - 1)
    }

    /// Whether the two are certainly one batch.
    pub(super) fn confirms(&self, other: &Fingerprint) -> bool {
        self.checksum.is_some() && *self == Fingerprint { earlier: self.earlier.clone(), ..*other }
    }

    /// The offset after all that was read of `epoch` and those before it.
    pub(super) fn end_of(&self, epoch: LeaderEpoch) -> Option<i64> {
        self.earlier.iter().find(|(earlier, _)| *earlier <= epoch).map(|&(_, end)| end)
    }

    /// Whether it lies wholly after `other`, and a later leader wrote it.
    pub(super) fn succeeds(&self, other: &Fingerprint) -> bool {
        self.base_offset >= other.next_offset && self.epoch > other.epoch
    }

    /// Whether the two cannot be of one log. Of a batch that compaction has removed, nothing can be said.
    pub(super) fn contradicts(&self, other: &Fingerprint) -> bool {
        let overlap = self.base_offset < other.next_offset && other.base_offset < self.next_offset;
        let are_rewritten = self.checksum.zip(other.checksum).is_some_and(|(own, other)| own != other);
        overlap && (are_rewritten || (self.base_offset, self.next_offset) != (other.base_offset, other.next_offset))
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {} {}", self.epoch, self.base_offset, self.next_offset)?;
        self.checksum.map_or(Ok(()), |checksum| write!(formatter, " {checksum}"))?;
        self.earlier.iter().try_for_each(|(epoch, end)| write!(formatter, "/{epoch} {end}"))
    }
}

impl FromStr for Fingerprint {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Fingerprint, ParseIntError> {
        let mut parts = text.split('/');
        let mut words = parts.next().unwrap_or_default().split(' ');
        let epoch_and_end = |part: &str| {
            let (epoch, end) = part.split_once(' ').unwrap_or_default();
            Ok((epoch.parse()?, end.parse()?))
        };
        Ok(Fingerprint {
            epoch: words.next().unwrap_or_default().parse()?,
            base_offset: words.next().unwrap_or_default().parse()?,
            next_offset: words.next().unwrap_or_default().parse()?,
            checksum: words.next().map(str::parse).transpose()?,
            earlier: parts.map(epoch_and_end).collect::<Result<_, ParseIntError>>()?,
        })
    }
}

/// Those of a stretch of one partition, in order.
#[derive(Clone, Debug, Default)]
pub(super) struct Fingerprints(Vec<Fingerprint>);

impl Fingerprints {
    /// For a reader that starts in or after that batch.
    pub fn starting(fingerprint: Option<Fingerprint>) -> Fingerprints {
        Fingerprints(fingerprint.into_iter().collect())
    }

    /// Those of the whole batches in `records`, markers and aborted ones included.
    pub fn of(mut records: Bytes) -> Fingerprints {
        let batches = std::iter::from_fn(|| {
            // These name no leader, and so have none.
            while OldMessage::begins(&records) {
                OldMessage::split_from(&mut records)?;
            }
            Batch::split_from(&mut records).ok().flatten()
        });
        let fingerprint = |batch: Batch| {
            let (base_offset, next_offset) = (batch.base_offset(), batch.next_offset());
            Some(Fingerprint {
                epoch: batch.leader_epoch()?,
                base_offset,
                next_offset,
                checksum: batch.original_checksum(),
                earlier: Arc::default(),
            })
        };
        Fingerprints(batches.filter_map(fingerprint).collect())
    }

    /// Notes in each where the epochs before its own ended, given the batch that was read before them all.
    pub fn following(mut self, mut last: Option<Fingerprint>) -> Fingerprints {
        for next in &mut self.0 {
            next.earlier = match last {
                Some(last) if last.epoch == next.epoch => last.earlier,
                Some(last) => {
                    let all = [(last.epoch, last.next_offset)].into_iter().chain(last.earlier.iter().copied());
                    all.take(MOST_EPOCHS).collect()
                }
                None => Arc::default(),
            };
            last = Some(next.clone());
        }
        self
    }

    pub fn first(&self) -> Option<&Fingerprint> {
        self.0.first()
    }

    pub fn last(&self) -> Option<&Fingerprint> {
        self.0.last()
    }

    /// Forgets those that do not reach up to `offset`.
    pub fn forget_before(&mut self, offset: i64) {
        self.0.retain(|it| it.next_offset >= offset);
    }

    /// Goes on with the stretch that starts at `offset`, and forgets all that no offset from there on needs.
    pub fn continue_with(&mut self, offset: i64, next: &Fingerprints) {
        self.forget_before(offset);
        let known = self.0.last().map(|it| it.next_offset);
        self.0.extend(next.0.iter().filter(|it| Some(it.next_offset) > known).cloned());
    }

    /// That of the first batch which reaches up to `offset`.
    pub fn at(&self, offset: i64) -> Option<Fingerprint> {
        self.0.get(self.0.partition_point(|it| it.next_offset < offset)).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Fingerprint {
        let fingerprint: Fingerprint = text.parse().unwrap();
        assert_eq!(fingerprint.to_string(), text);
        fingerprint
    }

    #[test]
    fn an_offset_is_paired_with_a_batch_that_does_not_end_before_it() {
        let mut all = Fingerprints::starting(Some(parse("1 8 10")));
        // Compaction has taken offsets 14 to 19, so the epoch of those is unknown.
        all.continue_with(10, &Fingerprints(["1 8 10", "2 10 14", "5 20 22"].map(parse).into()));
        assert_eq!([10, 11, 14, 20, 22].map(|offset| all.at(offset).unwrap().epoch), [1, 2, 2, 5, 5]);
        all.continue_with(22, &Fingerprints(["5 20 22", "5 22 30"].map(parse).into()));
        assert_eq!(all.0, ["5 20 22", "5 22 30"].map(parse));
    }

    #[test]
    fn a_fingerprint_knows_where_each_earlier_epoch_ended() {
        let all = Fingerprints(["4 10 14", "4 14 15", "7 20 22"].map(parse).into()).following(Some(parse("3 8 9/1 5")));
        let last = all.at(22).unwrap();
        assert_eq!(last, parse("7 20 22/4 15/3 9/1 5"));
        assert_eq!([0, 1, 2, 3, 6].map(|epoch| last.end_of(epoch)), [None, Some(5), Some(5), Some(9), Some(15)]);
    }

    #[test]
    fn another_batch_contradicts_a_fingerprint_and_compaction_does_not() {
        let read = parse("1 10 14 777");
        for (other, contradicts) in [
            ("1 10 14 777", false),
            ("1 10 14", false),
            ("1 14 20 888", false),
            ("1 10 14 888", true),
            ("1 13 20 777", true),
            ("1 9 14", true),
        ] {
            assert_eq!([read.contradicts(&parse(other)), parse(other).contradicts(&read)], [contradicts; 2], "{other}");
        }
    }
}
