use std::cell::Cell;

use serde::{Deserialize, Serialize};

use super::FURTHEST;

/// One worker's view of the job's event time. Between two epochs, all workers have the same [`Position`].
///
/// A barrier sets a target, and all timers up to it fire. If their output would not fit in memory, the epoch ends
/// with some left, and the job is *behind*. Its sources then stand still, and the next epochs only fire the rest.
#[derive(Default)]
pub(crate) struct Clock {
    position: Cell<Position>,
    /// All that has been heard since the epoch began to close.
    reading: Cell<Reading>,
    has_fired: Cell<bool>,
}

/// What a snapshot keeps of the clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Position {
    /// All timers up to here have fired, and a record from before it is late.
    watermark: i64,
    /// Timers up to here are due.
    target: i64,
    is_behind: bool,
}

/// What some workers know of event time. A barrier carries it, and hearing the same twice changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reading {
    /// The lowest watermark of the partitions that are not idle.
    pub(super) slowest: Option<i64>,
    /// The highest watermark of any partition.
    pub(super) fastest: Option<i64>,
    /// Whether timers that are due were left for a later epoch.
    pub(super) is_behind: bool,
}

impl Default for Position {
    fn default() -> Position {
        Position { watermark: -FURTHEST, target: -FURTHEST, is_behind: false }
    }
}

impl Reading {
    pub fn merge(self, other: Reading) -> Reading {
        Reading {
            slowest: self.slowest.into_iter().chain(other.slowest).min(),
            fastest: self.fastest.max(other.fastest),
            is_behind: self.is_behind || other.is_behind,
        }
    }
}

impl Clock {
    pub fn watermark(&self) -> i64 {
        self.position.get().watermark
    }

    /// The watermark, once it has moved.
    pub fn known_watermark(&self) -> Option<i64> {
        Some(self.watermark()).filter(|&watermark| watermark > -FURTHEST)
    }

    /// Whether timers of an earlier barrier have yet to fire.
    pub fn is_behind(&self) -> bool {
        self.position.get().is_behind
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
        (!self.reading.get().is_behind).then(|| self.target())
    }

    /// Says whether timers that are due are left behind. Some fire in each epoch anyway, so that the job gets on.
    pub fn leaves_timers(&self, is_memory_short: bool) -> bool {
        let is_behind = self.has_fired.get() && is_memory_short;
        self.hear(Reading { is_behind, ..Reading::default() });
        is_behind
    }

    pub fn note_fired(&self) {
        self.has_fired.set(true);
    }

    /// Moves on, after the last stage has heard whether anybody is behind.
    pub fn end_epoch(&self) {
        let (target, is_behind) = (self.target(), self.reading.take().is_behind);
        let watermark = if is_behind { self.watermark() } else { target };
        self.position.set(Position { watermark, target, is_behind });
        self.has_fired.set(false);
    }

    fn target(&self) -> i64 {
        let Reading { slowest, fastest, .. } = self.reading.get();
        // With every partition idle, time goes as far as it would have if the fastest had been the last to fall idle.
        let offered = slowest.or(fastest).filter(|_| !self.is_behind());
        self.position.get().target.max(offered.unwrap_or(i64::MIN))
    }

    pub(super) fn position(&self) -> Position {
        self.position.get()
    }

    pub(super) fn restore(&self, position: Position) {
        self.position.set(self.position.get().max(position));
    }
}
