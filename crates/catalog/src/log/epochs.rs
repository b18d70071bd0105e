//! Leader epochs, by which a Kafka consumer finds out that the log has gone back.
//!
//! After a restore from a backup, or a loss that was accepted, offsets are given out again. The catalog cannot know that
//! this has happened. But it takes a restart of several voters, so each such restart begins an epoch, and notes where the
//! partitions ended. A consumer that hears of a new epoch asks where its own ended, and goes back if it has read further.
//!
//! Only the wall clock outlasts a restore, so epochs are numbered by that. They do not change when a partition moves.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{Log, PartitionId};
use crate::{Catalog, Query};

/// Epochs count seconds from the start of 2026.
const FIRST_SECOND: i64 = 1_767_225_600;
/// A clock that is far ahead leaves room to count on.
const HIGHEST_BY_CLOCK: i64 = 2_000_000_000;
const REMEMBERED_EPOCHS: usize = 32;

/// The same for all partitions. Those that were given out are above 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaderEpoch(pub i32);

impl LeaderEpoch {
    /// The epoch that a client names. One that has none says -1, or leaves it at 0.
    pub fn named(number: i32) -> Option<LeaderEpoch> {
        (number > 0).then_some(LeaderEpoch(number))
    }
}

/// Oldest first, each with the end of every partition that there was, by [`PartitionId`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct EndedEpochs(VecDeque<(LeaderEpoch, Vec<i64>)>);

impl Log {
    pub(crate) fn begin_leader_epoch(&mut self, now_ms: i64) {
        let (EndedEpochs(ended), epoch) = (&mut self.ended_epochs, &mut self.layout.leader_epoch);
        if ended.len() == REMEMBERED_EPOCHS {
            ended.pop_front();
        }
        ended.push_back((*epoch, self.partitions.iter().map(|partition| partition.bounds.end).collect()));
        let by_clock = (now_ms / 1000 - FIRST_SECOND).clamp(0, HIGHEST_BY_CLOCK) as i32;
        *epoch = LeaderEpoch(by_clock.max(epoch.0.saturating_add(1)));
        self.layout_changed();
    }

    fn end_of(&self, partition: PartitionId, asked: LeaderEpoch) -> (LeaderEpoch, i64) {
        let (EndedEpochs(ended), index) = (&self.ended_epochs, partition.0 as usize);
        // An epoch of a lost history branched off from the one before it. One that is forgotten ended no later than any
        // that is remembered, so no consumer goes back without cause.
        let nearest = ended.iter().rfind(|(epoch, _)| *epoch <= asked).or(ended.front());
        match nearest.filter(|_| asked != self.layout.leader_epoch) {
            Some((epoch, ends)) => (asked.min(*epoch), ends.get(index).copied().unwrap_or(0)),
            None => (asked, self.partitions.get(index).map_or(0, |partition| partition.bounds.end)),
        }
    }
}

/// Asks, for each partition, how far it is the same as what was read in that epoch.
///
/// Each answer is the latest epoch of this history that is no later, and the offset at which that ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochEnds(pub Vec<(PartitionId, LeaderEpoch)>);

impl Query for EpochEnds {
    type Reply = Vec<(LeaderEpoch, i64)>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Self::Reply {
        self.0.iter().map(|&(partition, epoch)| log.end_of(partition, epoch)).collect()
    }
}
