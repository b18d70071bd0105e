use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{AppendTimes, FURTHEST};
use crate::protocol::Stage;

/// One worker's view of the job's event time. Between two epochs, all workers have the same [`Position`].
///
/// A barrier sets a target, and all timers up to it fire. If their output would not fit in memory, the epoch ends
/// with some left, and the job is *behind*. Its sources then stand still, and the next epochs only fire the rest.
#[derive(Default)]
pub(crate) struct Clock {
    position: RefCell<Position>,
    /// All that has been heard since the epoch began to close.
    reading: Cell<Reading>,
    has_fired: Cell<bool>,
    last_reading: Cell<Reading>,
}

/// What a checkpoint keeps of the clock. It belongs to the job, so it outlives every source and every program.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    /// All timers up to here have fired, and a record from before it is late.
    watermark: i64,
    /// Timers up to here are due.
    target: i64,
    /// While the job is behind, the last stage that may have fired any. All before it have fired theirs.
    behind_at: Option<Stage>,
    /// The operators that may have fired some under an earlier program, which had them in other stages.
    fired_before: BTreeSet<String>,
}

/// What some workers know of event time. A barrier carries it, and hearing the same twice changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reading {
    /// The lowest watermark of the partitions that are not idle.
    pub(super) slowest: Option<i64>,
    /// The highest watermark of any partition that is not in doubt.
    pub(super) fastest: Option<i64>,
    /// The highest two of those that are, in falling order.
    pub(super) claims: [Option<Claim>; 2],
    /// The first stage that has left timers that are due for a later epoch.
    pub(super) behind_at: Option<Stage>,
    /// Whether any partition has had a record that was not rejected.
    pub(super) has_begun: bool,
    /// Those of the sources that lead to a `dedup_by`.
    pub(super) appended: AppendTimes,
    /// For how long all have been [writable](crate::Reader::writable_for), if one may just have held producers up.
    /// It travels [behind the records](crate::exchange::Shipment::waits).
    #[serde(skip)]
    pub writable_for: Option<std::time::Duration>,
}

/// What a partition offers on the word of its first record alone. One bad record must not take the watermark away, so
/// the highest claim counts only once something else has come near it. Until then its partition is as good as empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Claim {
    pub offer: i64,
    /// How near is near enough.
    pub most_ahead: i64,
    pub is_idle: bool,
    /// The source and the partition, which tell two claims from one that is heard twice.
    pub origin: (usize, u32),
}

impl Default for Position {
    fn default() -> Position {
        Position { watermark: -FURTHEST, target: -FURTHEST, behind_at: None, fired_before: BTreeSet::new() }
    }
}

impl Position {
    /// The time that the watermark has reached, or is moving to.
    pub fn target(&self) -> i64 {
        self.target
    }

    /// The watermark, once it has moved.
    pub fn known_watermark(&self) -> Option<i64> {
        Some(self.watermark).filter(|&watermark| watermark > -FURTHEST)
    }

    pub fn has_moved(&self) -> bool {
        self.target > -FURTHEST
    }

    /// The same position, for a program whose operators are at the `new` stages in place of the `old`.
    ///
    /// One that has fired may now come after one that has not, so no stage parts the two kinds any more.
    pub fn restaged(&self, old: &BTreeMap<String, Stage>, new: &BTreeMap<String, Stage>) -> Position {
        let mut position = self.clone();
        if let Some(behind_at) = self.behind_at.filter(|_| old != new) {
            let may_have_fired = old.iter().filter(|(_, stage)| **stage <= behind_at);
            position.fired_before.extend(may_have_fired.map(|(name, _)| name.clone()));
            position.behind_at = Some(Stage::SOURCES);
        }
        position
    }
}

impl From<AppendTimes> for Reading {
    fn from(appended: AppendTimes) -> Reading {
        Reading { appended, ..Reading::default() }
    }
}

impl Reading {
    pub fn merge(self, other: Reading) -> Reading {
        let claims = || self.claims.into_iter().chain(other.claims).flatten();
        let highest = claims().max();
        Reading {
            claims: [highest, claims().filter(|&claim| Some(claim) != highest).max()],
            slowest: self.slowest.into_iter().chain(other.slowest).min(),
            fastest: self.fastest.max(other.fastest),
            behind_at: self.behind_at.into_iter().chain(other.behind_at).min(),
            has_begun: self.has_begun || other.has_begun,
            appended: self.appended.merge(other.appended),
            writable_for: self.writable_for.into_iter().chain(other.writable_for).min(),
        }
    }

    /// How far all partitions together would take a watermark that has `reached` some time.
    fn offer(self, reached: i64) -> Option<i64> {
        let [highest, second] = self.claims;
        let mut fastest = self.fastest.max(second.map(|claim| claim.offer)).unwrap_or(reached).max(reached);
        match highest {
            Some(claim) if claim.offer <= fastest + claim.most_ahead => fastest = fastest.max(claim.offer),
            Some(claim) if !claim.is_idle => return None,
            _ => {}
        }
        // With every partition idle, time goes as far as it would have if the fastest had been the last to fall idle.
        Some(self.slowest.unwrap_or(fastest))
    }
}

impl Clock {
    pub fn watermark(&self) -> i64 {
        self.position.borrow().watermark
    }

    /// The time before which a record is late that sets out from `stage`, towards the operators called `successors`.
    ///
    /// While the job is behind, that is the target if a successor may have fired up to it. Otherwise there may still be
    /// timers to fire before here, whose results must be let through.
    pub fn watermark_after(&self, stage: Stage, successors: &BTreeSet<String>) -> i64 {
        let Position { watermark, target, behind_at, fired_before } = &*self.position.borrow();
        if *behind_at > Some(stage) || !fired_before.is_disjoint(successors) { *target } else { *watermark }
    }

    /// One of `operators` that may have fired up to the target before an upgrade, while the job is still behind.
    pub fn fired_under_earlier_program(&self, operators: &BTreeSet<String>) -> Option<String> {
        self.position.borrow().fired_before.intersection(operators).next().cloned()
    }

    /// Whether timers of an earlier barrier have yet to fire.
    pub fn is_behind(&self) -> bool {
        self.position.borrow().behind_at.is_some()
    }

    /// What the next barrier carries.
    pub fn reading(&self) -> Reading {
        self.reading.get()
    }

    /// Takes in what this worker's sources offer, or what a stage's barriers have brought from all the others.
    pub fn hear(&self, others: Reading) {
        self.reading.set(self.reading.get().merge(others));
    }

    /// Up to when timers fire, in a stage that has heard its barriers. None do after one has been left behind,
    /// since its output may be their input.
    pub fn due(&self) -> Option<i64> {
        self.reading.get().behind_at.is_none().then(|| self.target())
    }

    /// Says whether timers that are due are left behind. Some fire in each epoch anyway, so that the job gets on.
    pub fn leaves_timers(&self, stage: Stage, is_memory_short: bool) -> bool {
        let is_behind = self.has_fired.get() && is_memory_short;
        self.hear(Reading { behind_at: is_behind.then_some(stage), ..Reading::default() });
        is_behind
    }

    /// Leaves the timers that are due behind, though none has fired.
    pub fn fall_behind(&self, stage: Stage) {
        self.hear(Reading { behind_at: Some(stage), ..Reading::default() });
    }

    pub fn note_fired(&self) {
        self.has_fired.set(true);
    }

    /// Moves on, after the last stage has heard whether anybody is behind.
    pub fn end_epoch(&self) {
        self.last_reading.set(self.reading.get());
        let (target, left_at) = (self.target(), self.reading.take().behind_at);
        // An earlier stage may fall behind again, with timers that were set since. What has fired stays fired.
        let mut position = self.position.borrow_mut();
        (position.target, position.behind_at) = (target, left_at.and(left_at.max(position.behind_at)));
        if left_at.is_none() {
            position.watermark = target;
            position.fired_before.clear();
        }
        self.has_fired.set(false);
    }

    fn target(&self) -> i64 {
        let reached = self.position.borrow().target;
        let offered = self.reading.get().offer(reached).filter(|_| !self.is_behind());
        reached.max(offered.unwrap_or(reached))
    }

    /// What all partitions offered at the barrier of the epoch that ended last.
    pub fn last_reading(&self) -> Reading {
        self.last_reading.get()
    }

    pub fn position(&self) -> Position {
        self.position.borrow().clone()
    }

    pub fn restore(&self, position: Position) {
        self.position.replace(position);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_needs_another_partition_near_it_however_often_it_is_heard() {
        let claim = |partition, offer| Reading {
            claims: [Some(Claim { offer, most_ahead: 100, is_idle: true, origin: (0, partition) }), None],
            ..Reading::default()
        };
        let offer = |one: Reading, other| one.merge(other).merge(one).offer(0);
        assert_eq!(offer(claim(0, 900), claim(0, 900)), Some(0));
        assert_eq!(offer(claim(0, 900), claim(1, 900)), Some(900));
        assert_eq!(offer(claim(0, 900), claim(1, 800)), Some(900));
        assert_eq!(offer(claim(0, 900), claim(1, 799)), Some(799));
    }

    #[test]
    fn a_clock_that_is_behind_follows_its_operators_to_their_new_stages() {
        let stages = |first, second| [("first".to_owned(), Stage(first)), ("second".to_owned(), Stage(second))].into();
        let behind = Position { watermark: 0, target: 9, behind_at: Some(Stage(1)), ..Position::default() };
        let clock = Clock::default();
        let before = |(stage, name): (u8, &str)| clock.watermark_after(Stage(stage), &[name.to_owned()].into());
        clock.restore(behind.restaged(&stages(1, 2), &stages(2, 3)));
        assert_eq!([(1, "first"), (2, "second")].map(before), [9, 0]);
        clock.restore(clock.position().restaged(&stages(2, 3), &stages(4, 2)));
        assert_eq!([(3, "first"), (1, "second")].map(before), [9, 0]);
        clock.restore(behind.restaged(&stages(1, 2), &BTreeMap::new()));
        assert!(clock.is_behind());
    }
}
