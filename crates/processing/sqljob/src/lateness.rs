//! Which records of a source are late, and how far its watermark may go.
//!
//! A record is late if it is too far behind the earlier ones of its partition, or below the previous epoch's watermark.
//! The watermark is the least of the partitions', so the second rule concerns only those that were idle or are new. It is
//! what makes freeing state safe, whatever has been taken for idle.
//!
//! From cluster version 4 on, the checkpoint has a digest of the offsets that the source has accepted. By that, a source
//! that [replaces](crate::replacements) it is shown to count the same records.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use datafusion::arrow::temporal_conversions::timestamp_us_to_datetime;
use serde::{Deserialize, Serialize};
use weir::{Data, Pipeline};
use weir_runtime::faults::{planted, reached};
use weir_views::{Clock, Clocks, Watermark};

use crate::catch_up::CatchUp;
use crate::progress::Marks;
use crate::quiet::Quiet;

/// Begins the reason that `rejects` gives for a late record. Stored rows have it, so it cannot change.
pub(crate) const LATE: &str = "it is late: ";
/// A record that is ahead of its append time counts as that far behind it, up to so many microseconds.
const MOST_DOUBT: i64 = 10_000_000;
/// The years 1000 to 8999. Times such as 9999-12-31 stand for none, and their windows would end beyond all dates.
const TIMES: Range<i64> = -30_610_224_000_000_000..221_845_392_000_000_000;
/// Stands for the digest of a partition in which not every verdict is known to have followed from its own records.
const UNKNOWN: i64 = -1;

/// Those of one record, in microseconds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Times {
    /// That of the watermark's column.
    pub event: i64,
    pub appended: i64,
    /// Whether that is when it was read, and so may be later than the whole backlog behind it.
    pub is_only_read: bool,
}

/// How far some partitions of a source have got.
#[derive(Clone, Copy, Default, Serialize, Deserialize, Data)]
pub(crate) struct Reached {
    /// The time and the number of the slowest that is not idle.
    pub slowest: Option<(i64, u32)>,
    pub greatest: i64,
    /// The same as `slowest`, were none idle.
    pub slowest_of_all: Option<(i64, u32)>,
    /// Whether a fault may have kept producers waiting for any.
    pub was_out: bool,
}

/// That of one source, on one worker.
pub(crate) struct Lateness {
    part: usize,
    clock: Clock,
    pub watermark: Watermark,
    /// Each partition's time, in the checkpoint.
    times: Marks,
    digests: Marks,
    /// The partitions that the checkpoint has times of, but that the topic lacks. Only one worker has these.
    former_partitions: Vec<u32>,
    /// Those that this worker reads.
    partitions: RefCell<BTreeMap<u32, Partition>>,
    /// That of its topic, if any source of that has `idle_after`.
    quiet: Option<Rc<Quiet>>,
    /// The previous epoch's watermark, once a record has needed it.
    floor: RefCell<OnceCell<i64>>,
    /// Whether it has reported, and has yet to hear the others.
    is_closed: Cell<bool>,
    catch_up: Rc<CatchUp>,
}

struct Partition {
    /// The greatest of its accepted records, or `i64::MIN`.
    time: i64,
    /// What that becomes once no record is left to read.
    time_at_end: i64,
    digest: i64,
    is_idle: bool,
}

impl Lateness {
    pub fn new(
        pipeline: &Pipeline,
        (part, clock): (usize, Clock),
        (topic, watermark): (&str, Watermark),
        quiet: Option<Rc<Quiet>>,
        catch_up: &Rc<CatchUp>,
    ) -> Self {
        let name = &catch_up.parts[part].name;
        let (times, digests) = (times_of(pipeline, name), digests_of(pipeline, name));
        let present = crate::starts::partitions(&pipeline.starts_of(topic));
        let is_former =
            |partition: &u32| pipeline.share().0 == 0 && !present.is_empty() && !present.contains(partition);
        let former_partitions = times.all().into_keys().filter(is_former).collect();
        let ((partitions, floor, is_closed), catch_up) = (Default::default(), catch_up.clone());
        Lateness {
            part,
            clock,
            watermark,
            times,
            digests,
            former_partitions,
            partitions,
            quiet,
            floor,
            is_closed,
            catch_up,
        }
    }

    /// Takes the next record of its partition, or says why it is rejected.
    pub fn judge(&self, (number, offset): (u32, i64), times: Times, clocks: &RefCell<Clocks>) -> Result<(), String> {
        assert!(!self.is_closed.get(), "no record is read between a barrier and its watermarks");
        let floor = *self.floor.borrow().get_or_init(|| clocks.borrow().get(&self.clock).copied().unwrap_or(i64::MIN));
        self.quiet.iter().for_each(|quiet| quiet.hear(number, offset));
        self.with(number, |partition| {
            let own = partition.time.saturating_sub(self.watermark.delay);
            if !TIMES.contains(&times.event) {
                return Err("the time of a watermark must lie in the years 1000 to 8999".to_owned());
            } else if times.event < own {
                return Err(format!("{LATE}its partition had passed {}", describe(own)));
            } else if times.event < floor && !planted("woken-partition-has-no-floor") {
                reached("record-is-below-the-floor");
                partition.digest = UNKNOWN;
                return Err(format!("{LATE}the watermark had passed {} without its partition", describe(floor)));
            }
            partition.accept(offset, times);
            Ok(())
        })
    }

    /// Notes before a barrier that this worker reads `partition`, and whether the source has had all of its records.
    pub fn note(&self, number: u32, is_at_end: bool) {
        let waiting = self.quiet.as_ref().zip(self.watermark.idle_after);
        self.with(number, |partition| {
            partition.is_idle = is_at_end && waiting.is_some_and(|(quiet, long)| quiet.has_lasted(number, long));
            if is_at_end {
                partition.time = partition.time.max(partition.time_at_end);
            }
        });
    }

    pub fn end_epoch(&self) -> Reached {
        self.is_closed.set(true);
        let partitions = self.partitions.borrow();
        let former = self.former_partitions.iter().filter(|_| self.catch_up.duty(self.part).is_new);
        let former = former.filter(|it| !partitions.contains_key(it)).map(|&number| (number, i64::MIN, 0));
        for (number, time, digest) in partitions.iter().map(|(&number, it)| (number, it.time, it.digest)).chain(former)
        {
            self.times.set(number, time);
            if self.catch_up.is_fourth {
                self.digests.set(number, digest);
            }
        }
        let all = || partitions.iter().map(|(number, it)| (it.is_idle, (it.time, *number)));
        Reached {
            slowest: all().filter(|(is_idle, _)| !is_idle).map(|it| it.1).min(),
            greatest: partitions.values().map(|it| it.time).max().unwrap_or(i64::MIN),
            slowest_of_all: all().map(|it| it.1).min(),
            was_out: self.quiet.as_ref().is_some_and(|it| it.was_any_out()),
        }
    }

    /// The watermark that all workers' `reports` allow, and the partition that holds it. If all are idle, none does.
    pub fn agree(&self, reports: impl Iterator<Item = Reached> + Clone) -> (Option<i64>, Option<u32>) {
        self.is_closed.set(false);
        self.floor.take();
        let was_out = reports.clone().any(|it| it.was_out) && !planted("outage-concerns-only-its-partition");
        self.quiet.iter().for_each(|quiet| quiet.end_epoch(was_out));
        let slowest = reports.clone().filter_map(|it| if was_out { it.slowest_of_all } else { it.slowest }).min();
        let time = slowest.map(|(time, _)| time).or(reports.map(|it| it.greatest).max());
        (time.and_then(|time| self.watermark_at(time)), slowest.map(|it| it.1))
    }

    /// The watermark once its partitions have reached `time`.
    pub fn watermark_at(&self, time: i64) -> Option<i64> {
        (time > i64::MIN).then(|| time - self.watermark.delay)
    }

    /// One of this worker's partitions in which it is not known to have accepted just the records that the `other` has.
    pub fn differs_from(&self, other: &Lateness) -> Option<u32> {
        let (own, others) = (self.partitions.borrow(), other.partitions.borrow());
        let is_same = |number, it: &Partition| others.get(number).is_some_and(|other| other.digest == it.digest);
        own.iter().find(|(number, it)| it.digest == UNKNOWN || !is_same(number, it)).map(|(number, _)| *number)
    }

    fn with<T>(&self, partition: u32, work: impl FnOnce(&mut Partition) -> T) -> T {
        work(self.partitions.borrow_mut().entry(partition).or_insert_with(|| {
            let is_new = self.catch_up.duty(self.part).is_new || planted("partitions-time-is-forgotten");
            let time = self.times.get(partition).filter(|_| !is_new);
            let digest = time.map_or(0, |_| self.digests.get(partition).unwrap_or(UNKNOWN));
            Partition { time: time.unwrap_or(i64::MIN), time_at_end: i64::MIN, digest, is_idle: false }
        }))
    }
}

impl Partition {
    /// Nothing has happened later than the log appended it, and the records behind this one may have been on their way by
    /// then. So a record that is ahead leaves them room.
    fn accept(&mut self, offset: i64, Times { event, appended, is_only_read }: Times) {
        let lead = event.saturating_sub(appended);
        let time = if lead > 0 { appended - lead.min(MOST_DOUBT) } else { event };
        let raised = if is_only_read && lead > MOST_DOUBT { &mut self.time_at_end } else { &mut self.time };
        *raised = time.max(*raised);
        if self.digest != UNKNOWN {
            // It is stored, so this must not change. Each step maps digests one to one, so a difference lasts.
            let mixed = (self.digest ^ offset).wrapping_add(1).wrapping_mul(0x2545_f491_4f6c_dd1d) & i64::MAX;
            self.digest = mixed ^ (mixed >> 31);
        }
    }
}

/// Whether the checkpoint proves that each verdict of the source `name` has followed from its own partition's records.
pub(crate) fn has_digests(pipeline: &Pipeline, name: &str) -> bool {
    let digests = digests_of(pipeline, name).all();
    !digests.is_empty() && digests.values().all(|digest| *digest != UNKNOWN)
}

/// The earliest time that the checkpoint has of the source `name` in the present partitions of its `topic`.
pub(crate) fn slowest_time(pipeline: &Pipeline, name: &str, topic: &str) -> Option<i64> {
    let times = times_of(pipeline, name);
    crate::starts::partitions(&pipeline.starts_of(topic)).into_iter().map(|it| times.get(it)).min().flatten()
}

fn times_of(pipeline: &Pipeline, name: &str) -> Marks {
    Marks::new(pipeline, format!("the times of {name}"))
}

fn digests_of(pipeline: &Pipeline, name: &str) -> Marks {
    Marks::new(pipeline, format!("the accepted records of {name}"))
}

fn describe(micros: i64) -> String {
    format!("{:?}Z", timestamp_us_to_datetime(micros).unwrap_or_default())
}
