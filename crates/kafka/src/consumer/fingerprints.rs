//! Which batch came before an offset.
//!
//! An offset alone names no record: after an unclean election, Apache Kafka gives it to another. A broker refuses a
//! fetch whose offset and leader epoch are not in its log. But a cluster that is put back from a backup gives out its
//! epochs again too, so the batch itself is compared.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use bytes::Bytes;

use crate::{Batch, LeaderEpoch};

/// Tells a batch of Apache Kafka from any other that may get its offsets. Its text is what checkpoints keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    pub(super) epoch: LeaderEpoch,
    pub(super) base_offset: i64,
    pub(super) next_offset: i64,
    /// Unless compaction has rewritten the batch.
    pub(super) checksum: Option<u32>,
    /// The epoch that the reader saw before this one, and the offset after its last batch.
    pub(super) earlier: Option<(LeaderEpoch, i64)>,
}

impl Fingerprint {
    /// Where a reader at `offset` must fetch to get this batch again.
    pub(super) fn look_back_from(&self, offset: i64) -> i64 {
        offset.min(self.next_offset - 1)
    }

    /// Whether the two are certainly one batch.
    pub(super) fn confirms(&self, other: &Fingerprint) -> bool {
        self.checksum.is_some() && *self == Fingerprint { earlier: self.earlier, ..*other }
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
        self.earlier.map_or(Ok(()), |(epoch, end)| write!(formatter, "/{epoch} {end}"))
    }
}

impl FromStr for Fingerprint {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Fingerprint, ParseIntError> {
        let (own, earlier) = text.split_once('/').unwrap_or((text, ""));
        let mut words = own.split(' ');
        Ok(Fingerprint {
            epoch: words.next().unwrap_or_default().parse()?,
            base_offset: words.next().unwrap_or_default().parse()?,
            next_offset: words.next().unwrap_or_default().parse()?,
            checksum: words.next().map(str::parse).transpose()?,
            earlier: match earlier.split_once(' ') {
                Some((epoch, end)) => Some((epoch.parse()?, end.parse()?)),
                None => None,
            },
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
        let batches = std::iter::from_fn(|| Batch::split_from(&mut records).ok().flatten());
        let fingerprint = |batch: Batch| {
            let (base_offset, next_offset) = (batch.base_offset(), batch.next_offset());
            Some(Fingerprint {
                epoch: batch.leader_epoch()?,
                base_offset,
                next_offset,
                checksum: batch.original_checksum(),
                earlier: None,
            })
        };
        Fingerprints(batches.filter_map(fingerprint).collect())
    }

    /// Notes in each where the epoch before its own ended, given the batch that was read before them all.
    pub fn following(mut self, mut last: Option<Fingerprint>) -> Fingerprints {
        for next in &mut self.0 {
            next.earlier =
                last.and_then(|it| if it.epoch == next.epoch { it.earlier } else { Some((it.epoch, it.next_offset)) });
            last = Some(*next);
        }
        self
    }

    pub fn first(&self) -> Option<&Fingerprint> {
        self.0.first()
    }

    /// Goes on with the stretch that starts at `offset`, and forgets all that no offset from there on needs.
    pub fn continue_with(&mut self, offset: i64, next: &Fingerprints) {
        self.0.retain(|it| it.next_offset >= offset);
        let known = self.0.last().map(|it| it.next_offset);
        self.0.extend(next.0.iter().filter(|it| Some(it.next_offset) > known));
    }

    /// That of the first batch which reaches up to `offset`.
    pub fn at(&self, offset: i64) -> Option<Fingerprint> {
        self.0.get(self.0.partition_point(|it| it.next_offset < offset)).copied()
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
