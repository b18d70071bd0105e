//! All that a checkpoint or an export keeps of one partition's event time.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::FURTHEST;
use super::progress::{Limits, Progress};
use crate::dataflow::{decode_all, encode};

/// Clocks that are kept set differ by less.
const CLOCK_TOLERANCE_MS: i64 = 1000;
/// A partition follows records that are ahead of the log's time once it has had no others for this long, at most.
const AHEAD_CONFIRMATION_MS: i64 = 60_000;

pub(super) type Partitions = BTreeMap<u32, Partition>;

/// Nothing has happened later than the log appended it. So a record that says otherwise is *ahead*, and moves nothing.
/// If all are a little ahead for a while, the partition follows their append times.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Partition {
    pub progress: Progress,
    presence: Presence,
    /// Each barrier takes this before anything is saved.
    #[serde(skip)]
    pub news: News,
}

/// What is known of a partition's producers, where its progress does not show it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Presence {
    /// If its last records were all ahead, the append time of the first of them.
    ahead_since: Option<i64>,
    /// Whether it has had records before it had any progress.
    is_in_use: bool,
    /// The highest time among those, which tells whether more of them are in order.
    highest_late: Option<i64>,
    /// How often records have woken it without raising its highest time.
    wakings: u32,
    mark: Option<Mark>,
}

/// An operator's mark that holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Mark {
    at: i64,
    is_silent: bool,
}

/// What has come since the last barrier.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct News {
    pub has_records: bool,
    /// A record that counts towards the partition's progress.
    pub is_active: bool,
    /// One that shows a producer which is worth waiting for.
    pub has_producer: bool,
}

impl Partition {
    /// Notes a record that is not late, and was `appended` then.
    #[inline]
    pub fn note(&mut self, time: i64, timestamp: i64, appended: i64, limits: Limits) {
        let lead = time.saturating_sub(appended);
        if lead <= CLOCK_TOLERANCE_MS {
            self.presence.ahead_since = None;
        } else {
            // The log's clock may be what is wrong, so this must not make the partition idle, and its records late.
            self.news.is_active = true;
            self.news.has_producer |= lead <= limits.most_ahead;
            let lasted = appended.saturating_sub(*self.presence.ahead_since.get_or_insert(appended));
            if lead > limits.most_ahead || lasted < limits.confirmation.min(AHEAD_CONFIRMATION_MS) {
                return;
            }
        }
        self.news.has_producer = true;
        self.news.is_active |=
            self.progress.believe(time.min(appended).max(-FURTHEST), timestamp.min(appended), limits);
    }

    /// A late record that is in order is late only because its partition was not waited for.
    #[cold]
    pub fn note_late(&mut self, time: i64, lateness: i64) {
        let highest = self.progress.highest;
        if !self.has_begun() {
            (self.presence.is_in_use, self.news.has_producer) = (true, true);
        }
        if highest > -FURTHEST {
            self.news.has_producer |= time >= highest - lateness;
        } else if self.presence.highest_late < Some(time) {
            self.news.has_producer |= self.presence.highest_late.replace(time).is_some();
        }
    }

    /// Whether it has had a record that was counted or late.
    pub fn has_begun(&self) -> bool {
        self.progress.has_begun() || self.presence.ahead_since.is_some() || self.presence.is_in_use
    }

    /// What an operator's mark names. It grows whenever the partition moves or wakes, so no mark has to be taken back.
    pub fn place(&self) -> i64 {
        self.progress.highest + i64::from(self.presence.wakings)
    }

    /// Voids every mark so far, even one that is still on its way.
    pub fn wake(&mut self) {
        self.presence.wakings = self.presence.wakings.wrapping_add(1);
    }

    pub fn is_marked(&self) -> bool {
        self.presence.mark.is_some_and(|mark| mark.at == self.place())
    }

    /// Whether it is marked, and any record at all would wake it.
    pub fn is_marked_and_silent(&self) -> bool {
        self.presence.mark.is_some_and(|mark| mark.is_silent)
    }

    pub fn set_marked(&mut self, is_marked: bool, is_silent: bool) {
        self.presence.mark = is_marked.then_some(Mark { at: self.place(), is_silent });
    }
}

/// Each partition's progress, and then the presences that say anything, if any do. Up to 0.2.0 there were none.
pub(super) fn describe(partitions: &Partitions) -> Bytes {
    let progress = BTreeMap::from_iter(partitions.iter().map(|(number, it)| (number, it.progress)));
    let mut presences = BTreeMap::from_iter(partitions.iter().map(|(number, it)| (number, it.presence)));
    presences.retain(|_, presence| *presence != Presence::default());
    if presences.is_empty() { encode(&progress) } else { encode(&(progress, presences)) }
}

pub(super) fn described(description: &Bytes) -> anyhow::Result<Partitions> {
    let alone = std::slice::from_ref(description);
    let (progress, mut presences): (BTreeMap<u32, Progress>, BTreeMap<u32, Presence>) = match decode_all(alone) {
        Ok(mut progress) => (progress.remove(0), BTreeMap::new()),
        Err(_) => decode_all(alone)?.remove(0),
    };
    let join = |(number, progress)| {
        let presence = presences.remove(&number).unwrap_or_default();
        (number, Partition { progress, presence, news: News::default() })
    };
    Ok(progress.into_iter().map(join).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_that_are_ahead_of_their_append_times_move_it_only_to_those_and_only_after_a_while() {
        let limits = Limits { watermark: -FURTHEST, most_ahead: 100_000, confirmation: 10_000 };
        for is_restored_each_time in [false, true] {
            let mut partition = Partition::default();
            let mut note = |time, appended| {
                partition.note(time, time, appended, limits);
                if is_restored_each_time {
                    partition = described(&describe(&[(0, partition)].into())).unwrap()[&0];
                }
                partition.progress.highest
            };
            assert_eq!([note(0, 500), note(1500, 1000)], [0, 1000]);
            assert_eq!([note(50_000, 2000), note(1900, 3000), note(50_000, 13_000)], [1000, 1900, 1900]);
            assert_eq!([note(60_000, 22_999), note(60_000, 23_000), note(60_000, 24_000)], [1900, 23_000, 24_000]);
            assert_eq!(note(200_000, 25_000), 24_000);
        }
    }
}
