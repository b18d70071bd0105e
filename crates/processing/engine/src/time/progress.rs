//! How far in event time one partition has come, by its records alone.

use serde::{Deserialize, Serialize};

use super::FURTHEST;

/// A longer leap is less likely to be true, and does more harm if it is not. One of a day takes 86 s to be believed,
/// and one of a year nine hours.
const LEAP_PER_SPAN: i64 = 1000;

/// So many leaps in a row outweigh a first record, however long they are. It may come from a clock that was never set.
/// They also outweigh a time of day that the job is far ahead of already.
const OUTWEIGHING_LEAPS: u8 = 10;

/// One partition's progress.
///
/// A record far ahead of those before it is a *leap*. Either time has passed in silence, or its producer's clock is
/// wrong, and believing that would make all other records late for good. So the partition follows a leap only once
/// it has had nothing but leaps for a while, as measured by their own times.
///
/// Records alone cannot show that they are from the future, however many agree. So a record past the *horizon* is a
/// leap too, and the partition waits for the time of day to catch up. That can only hold the watermark back.
///
/// Until the job has a watermark, a partition's first record cannot be compared with anything. It stands *alone* until
/// another bears it out, and the [clock](super::clock::Claim) compares it with the other partitions meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    /// The highest event time that is believed.
    pub highest: i64,
    /// The last timestamp that was believed. Records about times before it are history, and never leap.
    timestamp: i64,
    /// The leaps since then.
    leaps: Option<Leaps>,
    /// Whether it has had only leaps since a record that came when nothing was known.
    is_alone: bool,
    /// Whether a record has been believed since the last barrier.
    #[serde(skip)]
    pub is_active: bool,
}

/// Leaps in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// `most_ahead` past the time of day.
    pub horizon: i64,
}

impl Default for Progress {
    fn default() -> Progress {
        Progress { highest: -FURTHEST, timestamp: -FURTHEST, leaps: None, is_alone: false, is_active: false }
    }
}

impl Progress {
    /// Notes a record that is in time.
    #[inline]
    pub fn note(&mut self, time: i64, timestamp: i64, limits: Limits) {
        if self.is_in_doubt() {
            self.judge_first(time, limits);
        }
        if let Some(leaps) = self.leaps
            && self.is_leap(time, limits)
            && time - leaps.lowest >= self.span(leaps, limits)
        {
            self.follow(leaps, time, limits);
        }
        let known = self.known(limits);
        if self.is_leap(time, limits) {
            self.leaps = Some(self.leaps.map_or(Leaps::of(time), |leaps| leaps.and(time, limits.most_ahead)));
            // A slow clock must not make a partition idle that goes on in ordinary steps.
            self.is_active |= time <= known + limits.most_ahead;
        } else {
            // A timestamp that leaps may be as wrong as a time that does, and must not vouch for the next record.
            let is_in_step = self.timestamp == -FURTHEST || timestamp <= known + limits.most_ahead;
            let timestamp = if is_in_step && timestamp <= limits.horizon { timestamp } else { self.timestamp };
            let (highest, is_alone) = (self.highest.max(time), known == -FURTHEST);
            *self = Progress { highest, timestamp, leaps: None, is_alone, is_active: true };
        }
    }

    /// The `limits` for a record for which a second clock gives another `horizon`.
    ///
    /// The earlier one holds, unless the job is past it already. Then that clock is slow, and would stop nothing.
    pub fn heed(&self, horizon: i64, limits: Limits) -> Limits {
        let (earlier, later) = (horizon.min(limits.horizon), horizon.max(limits.horizon));
        Limits { horizon: if self.known(limits) <= earlier { earlier } else { later }, ..limits }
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

    /// Follows `leaps`, which the next one at `time` has borne out, as far as the time of day allows.
    fn follow(&mut self, leaps: Leaps, time: i64, limits: Limits) {
        // This machine's clock may be what is wrong, so it must not make the partition idle, and its records late.
        self.is_active = true;
        let now = limits.horizon - limits.most_ahead;
        let (highest, leaps) = if time <= limits.horizon {
            // A record bears out no leap that lies ahead of it. That may be from a clock which has been set since.
            (leaps.reach.min(time), None)
        } else if leaps.lowest <= now {
            // Their clock is still too far ahead. Following it to the horizon would make punctual records late.
            (leaps.reach.min(now), (leaps.reach > now).then_some(Leaps { lowest: now, ..leaps }))
        } else if self.known(limits) > limits.horizon && leaps.count >= OUTWEIGHING_LEAPS {
            (leaps.reach, None)
        } else {
            return;
        };
        *self = Progress { highest, leaps, is_alone: false, ..*self };
    }

    #[inline]
    fn is_leap(&self, time: i64, limits: Limits) -> bool {
        let known = self.known(limits);
        time > known + limits.most_ahead && known > -FURTHEST || time > limits.horizon && known <= limits.horizon
    }

    #[inline]
    fn known(&self, limits: Limits) -> i64 {
        self.highest.max(self.timestamp).max(limits.watermark)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = Limits { watermark: -FURTHEST, most_ahead: 100, confirmation: 10, horizon: FURTHEST };

    /// Where a partition stands after records whose timestamps are `timestamp`, or else their own times.
    fn highest(times: &[i64], timestamp: Option<i64>) -> i64 {
        let mut progress = Progress::default();
        times.iter().for_each(|&time| progress.note(time, timestamp.unwrap_or(time), LIMITS));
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
        (0..50).map(|step| 1000 + 7 * step).for_each(|time| progress.note(time, time, limits));
        assert_eq!(progress.highest, 1343);
    }

    #[test]
    fn a_timestamp_that_leaps_vouches_for_nothing_even_in_the_past() {
        let mut progress = Progress::default();
        for (time, timestamp) in [(0, 0), (1, 1), (2, 9000), (9000, 9000)] {
            progress.note(time, timestamp, LIMITS);
        }
        assert_eq!(progress.highest, 2);
    }

    #[test]
    fn leaps_past_the_horizon_are_followed_once_the_time_of_day_has_come() {
        let mut progress = Progress::default();
        let mut note = |time, horizon| {
            progress.note(time, time, Limits { horizon, ..LIMITS });
            progress.highest
        };
        assert_eq!([note(0, 100), note(1, 100)], [0, 1]);
        assert!((500..600).all(|time| note(time, 100) == 1));
        assert_eq!(note(600, 700), 600);
    }

    #[test]
    fn sparse_records_are_followed_one_behind_unless_they_are_history() {
        assert_eq!(highest(&[0, 1000, 2000, 3000], None), 2000);
        assert_eq!(highest(&[0, 1000, 2000, 3000], Some(3000)), 3000);
    }
}
