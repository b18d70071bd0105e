//! How far in event time one partition has come, by its records alone.

use serde::{Deserialize, Serialize};

use super::FURTHEST;
use crate::Data;

/// A longer leap is less likely to be true, and does more harm if it is not. One of a day takes 86 s to be believed,
/// and one of a year nine hours.
const LEAP_PER_SPAN: i64 = 1000;

/// So many leaps in a row outweigh a first record, however long they are. It may come from a clock that was never set.
const OUTWEIGHING_LEAPS: u8 = 10;

/// One partition's progress.
///
/// A record far ahead of those before it is a *leap*. Either time has passed in silence, or its producer's clock is
/// wrong, and believing that would make all other records late for good. So the partition follows a leap only once
/// it has had nothing but leaps for a while, as measured by their own times.
///
/// Until the job has a watermark, a partition's first record cannot be compared with anything. It stands *alone* until
/// another bears it out, and the [clock](super::clock::Claim) compares it with the other partitions meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Data)]
pub(super) struct Progress {
    /// The highest event time that is believed.
    pub highest: i64,
    /// The last timestamp that was believed. Records about times before it are history, and never leap.
    timestamp: i64,
    /// The leaps since then.
    leaps: Option<Leaps>,
    /// Whether it has had only leaps since a record that came when nothing was known.
    is_alone: bool,
}

/// Leaps in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Data)]
struct Leaps {
    lowest: i64,
    /// How far they lead from there without leaping again.
    reach: i64,
    count: u8,
}

impl Leaps {
    fn of(time: i64) -> Leaps {
        Leaps { lowest: time, reach: time, count: 1 }
    }

    fn and(self, time: i64, most_ahead: i64) -> Leaps {
        let reach = match time {
            _ if time + most_ahead < self.lowest => time,
            _ if time > self.reach + most_ahead => self.reach,
            _ => self.reach.max(time),
        };
        Leaps { lowest: self.lowest.min(time), reach, count: self.count.saturating_add(1) }
    }
}

/// What a record is judged by, in milliseconds.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub watermark: i64,
    pub most_ahead: i64,
    /// How much event time the leaps must span at least.
    pub confirmation: i64,
}

impl Default for Progress {
    fn default() -> Progress {
        Progress { highest: -FURTHEST, timestamp: -FURTHEST, leaps: None, is_alone: false }
    }
}

impl Progress {
    pub fn has_begun(&self) -> bool {
        self.highest > -FURTHEST || self.leaps.is_some()
    }

    /// Notes a record that is neither late nor ahead. Says whether that or an earlier one has now been believed.
    #[inline]
    pub fn believe(&mut self, time: i64, timestamp: i64, limits: Limits) -> bool {
        let mut is_believed = false;
        if self.is_in_doubt() {
            self.judge_first(time, limits);
        }
        if let Some(leaps) = self.leaps
            && self.is_leap(time, limits)
            && time - leaps.lowest >= self.span(leaps, limits)
        {
            // A record bears out no leap that lies ahead of it. That may be from a clock which has been set since.
            *self = Progress { highest: leaps.reach.min(time), leaps: None, is_alone: false, ..*self };
            is_believed = true;
        }
        let known = self.known(limits);
        if self.is_leap(time, limits) {
            self.leaps = Some(self.leaps.map_or(Leaps::of(time), |leaps| leaps.and(time, limits.most_ahead)));
        } else {
            // A timestamp that leaps may be as wrong as a time that does, and must not vouch for the next record.
            let is_in_step = self.timestamp == -FURTHEST || timestamp <= known + limits.most_ahead;
            let timestamp = if is_in_step { timestamp } else { self.timestamp };
            let (highest, is_alone) = (self.highest.max(time), known == -FURTHEST);
            *self = Progress { highest, timestamp, leaps: None, is_alone };
            is_believed = true;
        }
        is_believed
    }

    /// Whether no other record of this partition shows that time has come as far as `highest`.
    #[inline]
    pub fn is_in_doubt(&self) -> bool {
        self.is_alone && self.leaps.is_none()
    }

    /// Makes a leap of the first record if it is far ahead of the watermark, or without one, of the `second`.
    #[cold]
    fn judge_first(&mut self, second: i64, limits: Limits) {
        let known = if limits.watermark > -FURTHEST { limits.watermark } else { second };
        if self.highest > known + limits.most_ahead {
            (self.leaps, self.highest, self.timestamp) = (Some(Leaps::of(self.highest)), -FURTHEST, -FURTHEST);
        }
    }

    /// How much event time `leaps` must span to be believed.
    fn span(&self, leaps: Leaps, limits: Limits) -> i64 {
        let known = self.known(limits);
        let is_outweighed = known == -FURTHEST || self.is_alone && leaps.count >= OUTWEIGHING_LEAPS;
        let length = if is_outweighed { 0 } else { leaps.lowest - known };
        limits.confirmation.max(length / LEAP_PER_SPAN)
    }

    #[inline]
    fn is_leap(&self, time: i64, limits: Limits) -> bool {
        let known = self.known(limits);
        time > known + limits.most_ahead && known > -FURTHEST
    }

    #[inline]
    fn known(&self, limits: Limits) -> i64 {
        self.highest.max(self.timestamp).max(limits.watermark)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = Limits { watermark: -FURTHEST, most_ahead: 100, confirmation: 10 };

    /// Where a partition stands after records whose timestamps are `timestamp`, or else their own times.
    fn highest(times: &[i64], timestamp: Option<i64>) -> i64 {
        let mut progress = Progress::default();
        times.iter().for_each(|&time| _ = progress.believe(time, timestamp.unwrap_or(time), LIMITS));
        progress.highest
    }

    #[test]
    fn a_leap_is_followed_only_once_nothing_else_has_come_for_a_while() {
        assert_eq!(highest(&[5000, 5100], None), 5100);
        assert_eq!(highest(&[0, 101, 110], None), 0);
        assert_eq!(highest(&[0, 101, 111], None), 111);
        assert_eq!(highest(&[0, 900, 1, 910, 2, 920], None), 2);
        assert_eq!(highest(&[0, 50_000, 50_049], None), 0);
        assert_eq!(highest(&[0, 9000, 500, 510], None), 510);
    }

    #[test]
    fn a_first_record_gives_way_to_those_that_contradict_it() {
        assert_eq!(highest(&[9000, 0, 1], None), 1);
        assert_eq!(highest(&[9000, 0, 9001], None), 0);
        let after_unset_clock: Vec<i64> = [0].into_iter().chain(900_000..=900_010).collect();
        assert_eq!(highest(&after_unset_clock, None), 900_010);
        assert_eq!(highest(&[&[0], &after_unset_clock[..]].concat(), None), 0);
    }

    #[test]
    fn a_partition_catches_up_even_if_believing_a_leap_takes_as_long_as_a_leap() {
        let (mut progress, limits) = (Progress::default(), Limits { watermark: 0, confirmation: 100, ..LIMITS });
        (0..50).map(|step| 1000 + 7 * step).for_each(|time| _ = progress.believe(time, time, limits));
        assert_eq!(progress.highest, 1343);
    }

    #[test]
    fn a_timestamp_that_leaps_vouches_for_nothing_even_in_the_past() {
        let mut progress = Progress::default();
        for (time, timestamp) in [(0, 0), (1, 1), (2, 9000), (9000, 9000)] {
            progress.believe(time, timestamp, LIMITS);
        }
        assert_eq!(progress.highest, 2);
    }

    #[test]
    fn sparse_records_are_followed_one_behind_unless_they_are_history() {
        assert_eq!(highest(&[0, 1000, 2000, 3000], None), 2000);
        assert_eq!(highest(&[0, 1000, 2000, 3000], Some(3000)), 3000);
    }
}
