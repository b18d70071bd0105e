//! Which of two records in different partitions is the later. Nothing here believes a clock.
//!
//! Once a job has [asked for it](KeepOrder), append times are a hybrid logical clock. A broker gives each flush a [`Stamp`]
//! above the [latest](LatestStamp) that had been committed when the flush began. So a record that was sent after another
//! was acknowledged has the higher stamp.
//!
//! Any other record is placed only within some seconds of the cluster's running time, by its [`ClockErrors`].

use serde::{Deserialize, Serialize};
use weir_runtime::version::ClusterVersion;

use super::clock_errors::TOLERANCE_MS;
use super::index::Partition;
use super::{ClockErrors, Log};
use crate::job::JobRelease;
use crate::{Catalog, Command, Context, Query};

/// A stamp may be this far ahead of its broker's clock. Beyond that, a new era lets append times go back.
const MOST_AHEAD_MS: i64 = 4000;
/// A partition's records before so many eras lose their stamps.
const MOST_ERAS: usize = 64;

/// A flush's place among all others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// Grows when the log's clock is set back. A flush of era 0 has no place.
    pub era: u32,
    /// The append time of its batches.
    pub appended_ms: i64,
}

impl Stamp {
    /// A higher one, for a broker whose clock says `now_ms`.
    #[must_use]
    pub fn next(self, now_ms: i64) -> Stamp {
        match self.era > 0 && self.appended_ms < now_ms.saturating_add(MOST_AHEAD_MS) {
            true => Stamp { appended_ms: now_ms.max(self.appended_ms + 1), ..self },
            false => Stamp { era: self.era.saturating_add(1), appended_ms: now_ms },
        }
    }
}

/// Has the brokers stamp all flushes from now on. That costs each flush a query.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeepOrder;

impl Command for KeepOrder {
    type Reply = ();

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) {
        log.change_rules(|rules| rules.keeps_order = true);
    }
}

impl Catalog {
    /// A job in SQL would ask only some time after the cluster version is raised.
    pub(crate) fn keep_order_for_sql(&mut self) {
        let is_sql = JobRelease.answer(self).program.is_some_and(|program| program.plan.is_some());
        if is_sql && self.plan.version >= ClusterVersion::SECOND {
            self.log.change_rules(|rules| rules.keeps_order = true);
        }
    }
}

/// Asks for the highest stamp that has been committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LatestStamp;

impl Query for LatestStamp {
    type Reply = Stamp;

    fn answer(&self, catalog: &Catalog) -> Stamp {
        catalog.log.latest_stamp
    }
}

/// Offsets of one partition, each with the era of the records from there on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Eras(Vec<(i64, u32)>);

impl Eras {
    fn at(&self, offset: i64) -> u32 {
        self.0[..self.0.partition_point(|&(from, _)| from <= offset)].last().map_or(0, |&(_, era)| era)
    }

    pub fn note(&mut self, offset: i64, era: u32) {
        if self.at(offset) != era {
            self.0.push((offset, era));
            self.0.drain(..self.0.len().saturating_sub(MOST_ERAS));
        }
    }
}

/// Asks for the [`Chronicle`] of each partition of a topic.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadChronicles(pub String);

/// What the append times of one partition mean.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chronicle {
    /// It covers the records before this offset.
    pub end: i64,
    eras: Eras,
    errors: ClockErrors,
    origin_ms: i64,
    /// A batch before this offset may have the records of several flushes, and the append time of the last.
    blurred_end: i64,
    /// A running time by which those had all been appended.
    blurred_by_ms: i64,
}

impl Query for ReadChronicles {
    type Reply = Vec<Chronicle>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Vec<Chronicle> {
        let ids = log.layout.topics.get(&self.0).into_iter().flat_map(|topic| topic.ids());
        ids.filter_map(|id| log.partitions.get(id.0 as usize)).map(|partition| log.chronicle_of(partition)).collect()
    }
}

impl Log {
    fn chronicle_of(&self, partition: &Partition) -> Chronicle {
        // The times of a job's output are not compared with the running time.
        let (blurred_end, blurred_by_ms) = match partition.is_output {
            true => (partition.bounds.end, i64::MAX),
            false => (partition.segments.sifted_end(), self.clock_ms as i64),
        };
        Chronicle {
            end: partition.bounds.end,
            eras: partition.eras.clone(),
            errors: partition.clock_errors.clone(),
            origin_ms: self.clock_origin_ms.unwrap_or(0),
            blurred_end,
            blurred_by_ms,
        }
    }
}

impl Chronicle {
    /// That of the record at `offset`, whose batch has the append time `appended_ms`, if it has one.
    pub fn stamp(&self, offset: i64, appended_ms: i64) -> Option<Stamp> {
        Some(Stamp { era: self.eras.at(offset), appended_ms }).filter(|it| it.era > 0 && offset >= self.blurred_end)
    }

    /// A running time before that record was committed, and one after.
    pub fn bounds_ms(&self, offset: i64, appended_ms: i64) -> (i64, i64) {
        if offset < self.blurred_end {
            return (i64::MIN, self.blurred_by_ms);
        }
        let about_ms = appended_ms.saturating_sub(self.errors.error_ms(offset)).saturating_sub(self.origin_ms);
        (about_ms.saturating_sub_unsigned(TOLERANCE_MS + 1), about_ms.saturating_add_unsigned(TOLERANCE_MS + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamps_rise_whatever_the_clock_says_and_stay_near_it() {
        let mut stamp = Stamp::default();
        for (now_ms, era) in [(50_000, 1), (50_000, 1), (49_000, 1), (900_000, 1), (60_000, 2), (-7, 3), (0, 3)] {
            let next = stamp.next(now_ms);
            assert!(next > stamp && next.era == era && (0..=MOST_AHEAD_MS).contains(&(next.appended_ms - now_ms)));
            stamp = next;
        }
    }

    #[test]
    fn records_of_forgotten_eras_have_none() {
        let mut eras = Eras::default();
        (1..=100).for_each(|era| eras.note(10 * i64::from(era), era));
        assert_eq!([0, 369, 370, 999, 5000].map(|offset| eras.at(offset)), [0, 0, 37, 99, 100]);
    }
}
