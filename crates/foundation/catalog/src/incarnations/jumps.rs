//! The offsets that a partition has passed over, whatever made it do so. Whoever counts records, or looks for missing ones,
//! goes by these.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Gaps, first_offset};
use crate::Catalog;
use crate::job::Epoch;
use crate::log::PartitionId;

/// Offsets of one partition that never had a record. It may be empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Jump {
    pub offsets: Range<i64>,
    /// The first epoch after the loss that made it. There is none if its topic was [brought back](crate::log::UndeleteTopic).
    pub loss: Option<Epoch>,
}

impl Catalog {
    /// Those of a partition, even of a deleted topic. They do not overlap. One that was made after a loss has jumped from 0.
    pub(crate) fn jumps(&self, partition: PartitionId) -> impl Iterator<Item = Jump> {
        let (losses, place) = (&self.incarnations.losses, partition.0 as usize);
        let is_older = move |later: usize| losses.get(later).is_none_or(|later| place < later.ends.len());
        let of_losses = losses.iter().zip(1..).filter(move |&(_, later)| is_older(later)).map(move |(loss, _)| Jump {
            offsets: loss.ends.get(place).copied().unwrap_or(0)..first_offset(loss.epochs.next),
            loss: Some(loss.epochs.next),
        });
        of_losses.chain(self.log.passed_over(partition).map(|offsets| Jump { offsets, loss: None }))
    }

    /// How many of these `offsets` a partition has given to records.
    pub(crate) fn records_within(&self, partition: PartitionId, offsets: Range<i64>) -> u64 {
        Jumps(self.jumps(partition).map(|jump| jump.offsets).collect()).records_within(offsets)
    }
}

/// All that one partition has passed over.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Jumps(pub Vec<Range<i64>>);

impl Jumps {
    /// How many of these `offsets` are left.
    pub fn records_within(&self, offsets: Range<i64>) -> u64 {
        let within = |range: &Range<i64>| (range.end.min(offsets.end) - range.start.max(offsets.start)).max(0) as u64;
        within(&(0..i64::MAX)).saturating_sub(self.0.iter().map(within).sum())
    }

    /// The offset after the last one before `end` that is left.
    pub fn end_of_records(&self, end: i64) -> i64 {
        let before = |&end: &i64| Some(self.0.iter().find(|jump| jump.contains(&(end - 1)))?.start);
        std::iter::successors(Some(end), before).last().unwrap_or(end)
    }
}

impl Gaps {
    /// Those of each partition that has any, by its topic and its number.
    pub fn jumps(&self) -> BTreeMap<(&str, i32), Jumps> {
        let mut all = BTreeMap::<_, Jumps>::new();
        for gap in self.offsets.iter().chain(&self.undeleted) {
            all.entry((gap.topic.as_str(), gap.partition)).or_default().0.push(gap.first_offset..gap.next_offset);
        }
        all
    }
}
