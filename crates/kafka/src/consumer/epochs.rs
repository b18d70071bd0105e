//! Which leader wrote the records before an offset.
//!
//! An offset alone names no record: after an unclean election, Apache Kafka gives it to another. With the leader's
//! epoch it does, and a broker refuses a fetch whose pair of the two is not in its log.

use bytes::Bytes;

use crate::{Batch, LeaderEpoch};

/// For a stretch of one partition, each leader's epoch and the offset after its last batch, in order.
#[derive(Clone, Debug, Default)]
pub(super) struct Epochs(Vec<(LeaderEpoch, i64)>);

impl Epochs {
    /// For a reader that starts at `offset`, after a record of `epoch`.
    pub fn starting(offset: i64, epoch: Option<LeaderEpoch>) -> Epochs {
        Epochs(epoch.map(|epoch| (epoch, offset)).into_iter().collect())
    }

    /// Those of the whole batches in `records`, markers and aborted ones included.
    pub fn of(mut records: Bytes) -> Epochs {
        let mut epochs = Epochs::default();
        while let Ok(Some(batch)) = Batch::split_from(&mut records) {
            batch.leader_epoch().inspect(|&epoch| epochs.push(epoch, batch.next_offset()));
        }
        epochs
    }

    /// Goes on with the stretch that starts at `offset`, and forgets all that no offset from there on needs.
    pub fn continue_with(&mut self, offset: i64, next: &Epochs) {
        self.0.retain(|&(_, end)| end >= offset);
        next.0.iter().for_each(|&(epoch, end)| self.push(epoch, end));
    }

    /// The first epoch whose records reach up to `offset`.
    pub fn at(&self, offset: i64) -> Option<LeaderEpoch> {
        self.0.iter().find(|&&(_, end)| end >= offset).map(|&(epoch, _)| epoch)
    }

    fn push(&mut self, epoch: LeaderEpoch, end: i64) {
        self.0.pop_if(|(last, _)| *last == epoch);
        self.0.push((epoch, end));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_is_paired_with_an_epoch_that_does_not_end_before_it() {
        let mut epochs = Epochs::starting(10, Some(1));
        // Compaction has taken offsets 14 to 19, so the epoch of those is unknown.
        epochs.continue_with(10, &Epochs(vec![(2, 14), (5, 22)]));
        assert_eq!([10, 11, 14, 20, 22].map(|offset| epochs.at(offset).unwrap()), [1, 2, 2, 5, 5]);
        epochs.continue_with(22, &Epochs(vec![(5, 30)]));
        assert_eq!(epochs.0, [(5, 30)]);
    }
}
