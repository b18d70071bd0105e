//! Which history the catalog has lived through, so that one which was lost can be told from it.
//!
//! Voters can forget only by starting again, so a new *timeline* begins whenever one has. If too many came back with
//! old disks, the changes that follow reuse the indexes of those that were lost, but on another timeline.

use std::cmp::Ordering;
use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::Catalog;
use crate::changes::Rewound;
use crate::incarnations::STRIDE;

/// Names one change in one history. Of two in the same history, the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Its place in the voters' log.
    pub index: u64,
    /// The timeline that it was on.
    pub timeline: u64,
    /// The number of the latest [incarnation](crate::incarnations) that had followed a loss by then, or 0.
    /// Each restore since adds one.
    #[serde(default)]
    pub incarnation: u64,
}

/// The number of a timeline that a restore has begun ends in so many zero bits.
const RESTORE_BITS: u32 = 24;
/// An incarnation that is further ahead than this has jumped there.
const MOST_RESTORES: u64 = 1000;

impl Position {
    /// Whether a restore has written it. The first leader begins another timeline before it answers anybody.
    fn is_as_restored(self) -> bool {
        self.incarnation > 0 && self.timeline.trailing_zeros() >= RESTORE_BITS
    }

    fn has_jumped_beyond(self, other: Position) -> bool {
        self.incarnation.saturating_sub(other.incarnation) > MOST_RESTORES
    }
}

impl Ord for Position {
    fn cmp(&self, other: &Position) -> Ordering {
        (self.incarnation, self.index, self.timeline).cmp(&(other.incarnation, other.index, other.timeline))
    }
}

impl PartialOrd for Position {
    fn partial_cmp(&self, other: &Position) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// For each voter, a number that is new whenever it starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterRuns(pub Vec<u64>);

/// The catalog's timelines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timelines {
    latest: Position,
    /// The first position of each, oldest first. None is forgotten, since a disk that knows better may return at any time.
    starts: Vec<Position>,
    runs: VoterRuns,
}

impl Default for Timelines {
    fn default() -> Timelines {
        Timelines { latest: Position::default(), starts: [Position::default()].into(), runs: VoterRuns::default() }
    }
}

impl Timelines {
    /// The position of the latest change.
    pub fn latest(&self) -> Position {
        self.latest
    }

    /// The runs of the voters when the present timeline began.
    pub fn runs(&self) -> &VoterRuns {
        &self.runs
    }

    /// Whether the change at `seen` is part of this history.
    pub fn check(&self, seen: Position) -> Result<(), Rewound> {
        let found = match self.starts.iter().rfind(|start| start.index <= seen.index) {
            _ if seen.index > self.latest.index => self.latest.index,
            Some(start) if *start != (Position { index: start.index, ..seen }) => start.index.saturating_sub(1),
            _ => return Ok(()),
        };
        // Nobody was told of anything on a restore's own timeline, so a folder from another restore proves no loss.
        let is_of_another_restore = seen.is_as_restored() && self.latest.index > 0;
        let is_given_up = seen.incarnation < self.latest.incarnation || is_of_another_restore;
        Err(Rewound { seen: seen.index, found, is_given_up })
    }

    pub(crate) fn advance(&mut self, index: u64) {
        self.latest.index = index;
    }

    /// Makes the latest change the first of a new timeline, which takes over after the change at `previous`.
    ///
    /// The indexes in between are those of new leaders' empty entries. In a history that was lost, changes had them.
    pub(crate) fn begin(&mut self, previous: Position, runs: VoterRuns) {
        let mut hasher = SipHasher13::new();
        runs.0.iter().for_each(|run| hasher.write(&run.to_le_bytes()));
        (self.latest.timeline, self.runs) = (hasher.finish(), runs);
        self.starts.push(Position { index: previous.index + 1, ..self.latest });
    }

    /// Makes the timeline that has just begun that of a restore, and the first of the next incarnation.
    pub(crate) fn mark_as_restored(&mut self) {
        self.latest.timeline <<= RESTORE_BITS;
        self.leave_behind(self.latest.incarnation + 1);
    }

    /// Makes the timeline that has just begun the first of `incarnation`.
    pub(crate) fn leave_behind(&mut self, incarnation: u64) {
        self.latest.incarnation = incarnation;
        self.starts.last_mut().into_iter().for_each(|start| *start = Position { index: start.index, ..self.latest });
    }
}

impl Catalog {
    /// Like [`Timelines::check`]. A higher incarnation proves a loss only if it can have followed the present one, which
    /// takes a whole stride. Any other has branched off before, as a rehearsal of this restore has.
    pub fn check_seen(&self, seen: Position) -> Result<(), Rewound> {
        let timelines = &self.history.timelines;
        let is_branch =
            seen.has_jumped_beyond(timelines.latest) && seen.incarnation < self.incarnations.number() + STRIDE;
        timelines.check(seen).map_err(|rewound| Rewound { is_given_up: rewound.is_given_up || is_branch, ..rewound })
    }

    /// Whether this catalog is just as a restore has written it, and `seen` is from before that.
    pub fn is_restored_since(&self, seen: Position) -> bool {
        let latest = self.history.timelines.latest;
        latest.is_as_restored() && seen.index > 0 && seen.incarnation < latest.incarnation
    }

    /// Whether `seen` can be judged only once this restored catalog has begun its incarnation, and so has a number.
    pub fn is_too_early_for(&self, seen: Position) -> bool {
        let latest = self.history.timelines.latest;
        latest.is_as_restored() && seen.has_jumped_beyond(latest)
    }
}

impl VoterRuns {
    /// How many voters have started again since `earlier`.
    pub fn restarts_since(&self, earlier: &VoterRuns) -> usize {
        self.0.iter().enumerate().filter(|(slot, run)| earlier.0.get(*slot) != Some(run)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::changes::Change;
    use crate::fixture::Fixture;
    use crate::sessions::Role;

    #[test]
    fn two_histories_give_out_different_sessions() {
        let [one, other] = [1, 2].map(|run| {
            let mut fixture = Fixture::new(1, 1);
            fixture.change(Change::BeginTimeline(VoterRuns(vec![run])));
            fixture.register(0, 0, Role::Worker, 0)
        });
        assert_ne!(one, other);
    }

    #[test]
    fn a_lost_change_is_missed_though_a_new_leaders_empty_entry_has_its_index() {
        let mut catalog = Fixture::new(1, 1).catalog;
        let kept = catalog.history.timelines.latest();
        catalog.apply(kept.index + 2, 0, Change::BeginTimeline(VoterRuns(vec![1])));
        let (timelines, lost) = (&catalog.history.timelines, Position { index: kept.index + 1, ..kept });
        assert_eq!([kept, lost, timelines.latest()].map(|it| timelines.check(it).is_ok()), [true, false, true]);
    }
}
