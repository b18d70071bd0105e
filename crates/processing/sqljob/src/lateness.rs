//! Which records of a source are late, and how far its watermark may go.
//!
//! A record is late if it is too far behind the earlier ones of its partition, or below the previous epoch's watermark.
//! The watermark is the least of the partitions', so the second rule concerns only those that were idle or are new. It is
//! what makes freeing state safe, whatever has been taken for idle.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use datafusion::arrow::temporal_conversions::timestamp_us_to_datetime;
use weir::Pipeline;
use weir_runtime::faults::{planted, reached};
use weir_runtime::{Host, Moment};
use weir_views::{Clock, Clocks, Watermark};

use crate::catch_up::CatchUp;
use crate::progress::Marks;

/// A record raises its partition's time at most to so many microseconds past its append time.
const MOST_AHEAD: i64 = 1_000_000;
/// The years 1000 to 8999. Times such as 9999-12-31 stand for none, and their windows would end beyond all dates.
const TIMES: Range<i64> = -30_610_224_000_000_000..221_845_392_000_000_000;

/// Of some partitions: the time and the number of the slowest that is not idle, and the greatest time of all.
pub(crate) type Reached = (Option<(i64, u32)>, i64);

/// That of one source, on one worker.
pub(crate) struct Lateness {
    part: usize,
    clock: Clock,
    watermark: Watermark,
    /// Each partition's time, in the checkpoint.
    kept: Marks,
    /// Those that this worker reads.
    partitions: RefCell<BTreeMap<u32, Partition>>,
    /// The previous epoch's watermark, once a record has needed it.
    floor: RefCell<OnceCell<i64>>,
    /// Whether it has reported, and has yet to hear the others.
    is_closed: Cell<bool>,
    catch_up: Rc<CatchUp>,
    host: Host,
}

struct Partition {
    /// The greatest of its accepted records, or `i64::MIN`.
    time: i64,
    has_had_records: bool,
    quiet_since: Moment,
    is_idle: bool,
}

impl Lateness {
    pub fn new(
        pipeline: &Pipeline,
        (part, clock): (usize, Clock),
        watermark: Watermark,
        catch_up: &Rc<CatchUp>,
    ) -> Self {
        let kept = Marks::new(pipeline, format!("the times of {}", catch_up.parts[part].name));
        let (partitions, floor, is_closed) = Default::default();
        let (catch_up, host) = (catch_up.clone(), pipeline.environment().host.clone());
        Lateness { part, clock, watermark, kept, partitions, floor, is_closed, catch_up, host }
    }

    /// Takes the next record of `partition`, or says why it is rejected. Its times are in microseconds.
    pub fn judge(&self, partition: u32, time: i64, appended: i64, clocks: &RefCell<Clocks>) -> Result<(), String> {
        assert!(!self.is_closed.get(), "no record is read between a barrier and its watermarks");
        let floor = *self.floor.borrow().get_or_init(|| clocks.borrow().get(&self.clock).copied().unwrap_or(i64::MIN));
        self.with(partition, |partition| {
            partition.has_had_records = true;
            let own = partition.time.saturating_sub(self.watermark.delay);
            if !TIMES.contains(&time) {
                return Err("the time of a watermark must lie in the years 1000 to 8999".to_owned());
            } else if time < own {
                return Err(format!("it is late: its partition had passed {}", describe(own)));
            } else if time < floor && !planted("woken-partition-has-no-floor") {
                reached("record-is-below-the-floor");
                return Err(format!("it is late: the watermark had passed {} without its partition", describe(floor)));
            } else if time > partition.time {
                partition.time = partition.time.max(time.min(appended.saturating_add(MOST_AHEAD)));
            }
            Ok(())
        })
    }

    /// Notes before a barrier that this worker reads `partition`. If that has no more records, producers have been able to
    /// write to it for so long.
    pub fn note(&self, partition: u32, writable_for: Option<Duration>) {
        let now = self.host.now();
        self.with(partition, |partition| {
            if std::mem::take(&mut partition.has_had_records) {
                partition.quiet_since = now;
            }
            let quiet_for = writable_for.map(|it| it.min(now - partition.quiet_since));
            partition.is_idle = self.watermark.idle_after.zip(quiet_for).is_some_and(|(least, it)| it >= least);
        });
    }

    pub fn end_epoch(&self) -> Reached {
        self.is_closed.set(true);
        let partitions = self.partitions.borrow();
        partitions.iter().for_each(|(number, it)| self.kept.set(*number, it.time));
        let active = partitions.iter().filter(|(_, it)| !it.is_idle).map(|(number, it)| (it.time, *number));
        (active.min(), partitions.values().map(|it| it.time).max().unwrap_or(i64::MIN))
    }

    /// The watermark that all workers' `reports` allow, and the partition that holds it. If all are idle, none does.
    pub fn agree(&self, reports: impl Iterator<Item = Reached> + Clone) -> (Option<i64>, Option<u32>) {
        self.is_closed.set(false);
        self.floor.take();
        let slowest = reports.clone().filter_map(|(slowest, _)| slowest).min();
        let time = slowest.map(|(time, _)| time).or(reports.map(|(_, greatest)| greatest).max());
        (time.filter(|time| *time > i64::MIN).map(|time| time - self.watermark.delay), slowest.map(|it| it.1))
    }

    fn with<T>(&self, partition: u32, work: impl FnOnce(&mut Partition) -> T) -> T {
        work(self.partitions.borrow_mut().entry(partition).or_insert_with(|| {
            let is_new = self.catch_up.duty(self.part).is_new || planted("partitions-time-is-forgotten");
            let time = self.kept.get(partition).filter(|_| !is_new).unwrap_or(i64::MIN);
            Partition { time, has_had_records: false, quiet_since: self.host.now(), is_idle: false }
        }))
    }
}

fn describe(micros: i64) -> String {
    format!("{:?}Z", timestamp_us_to_datetime(micros).unwrap_or_default())
}
