//! For how long each partition of a topic has had no record, though producers could have written one.
//!
//! That is a fact of the topic, which all of its sources share, and which the checkpoint keeps. Records that are read again
//! do not change it. An outage that a reader sees starts the wait anew. Nobody sees one while the job is down, so
//! afterwards producers get about as long to come back as the job has taken.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use weir::Pipeline;
use weir_runtime::faults::planted;
use weir_runtime::{Host, Moment};

use crate::progress::Marks;

/// No producer backs off for long after a shorter fault.
const OUTAGE: Duration = Duration::from_secs(5);

/// What the job's own reader knows of a partition before a barrier.
#[derive(Clone, Copy)]
pub(crate) struct Sight {
    pub offset: i64,
    /// Whether some sources have yet to get that far.
    pub is_replaying: bool,
    /// See [`weir::Reader::writable_for`].
    pub writable_for: Duration,
    /// Whether its leader answers.
    pub is_answered: bool,
}

/// That of one topic, on one worker.
pub(crate) struct Quiet {
    host: Host,
    /// The longest `idle_after` of the topic's sources.
    longest_wait: Duration,
    /// In the checkpoint: for how many milliseconds a partition was quiet, at which offset, and at what time of day.
    kept: [Marks; 3],
    partitions: RefCell<BTreeMap<u32, Partition>>,
}

struct Partition {
    /// Where the job was at the latest barrier. Records before this are being read again.
    offset: i64,
    has_had_records: bool,
    quiet_for: Duration,
    /// For how long it has been writable in this generation.
    writable_for: Duration,
    /// How long that must be before it can be idle. `None` until it has been writable at all.
    hold: Option<Duration>,
    /// The latest barrier, and the latest at which it was writable and answered.
    noted_at: Option<(Moment, Moment)>,
    is_sound: bool,
    /// Whether a fault may have kept producers waiting for it since the latest epoch.
    was_out: bool,
}

impl Quiet {
    pub fn new(pipeline: &Pipeline, topic: &str, longest_wait: Duration) -> Quiet {
        let kept = ["length", "offset", "time"].map(|it| Marks::new(pipeline, format!("the {it} of quiet in {topic}")));
        Quiet { host: pipeline.environment().host.clone(), longest_wait, kept, partitions: RefCell::default() }
    }

    /// Says at which `offset` this generation begins to read `partition`.
    pub fn begin(&self, partition: u32, offset: i64) {
        let [length_ms, end, _] = self.kept.each_ref().map(|it| it.get(partition));
        let length_ms = length_ms.filter(|_| end == Some(offset) && !planted("quiet-is-forgotten"));
        self.partitions.borrow_mut().entry(partition).or_insert_with(|| Partition {
            offset,
            has_had_records: false,
            quiet_for: milliseconds(length_ms.unwrap_or(0)),
            writable_for: Duration::ZERO,
            hold: None,
            noted_at: None,
            is_sound: false,
            was_out: false,
        });
    }

    /// Notes a record that fits a source with a watermark.
    pub fn hear(&self, partition: u32, offset: i64) {
        if let Some(it) = self.partitions.borrow_mut().get_mut(&partition) {
            it.has_had_records |= offset >= it.offset;
        }
    }

    /// Call this before each barrier.
    pub fn note(&self, partition: u32, Sight { offset, is_replaying, writable_for, is_answered }: Sight) {
        let (now, mut partitions) = (self.host.now(), self.partitions.borrow_mut());
        let it = partitions.get_mut(&partition).expect("it has begun");
        let ((noted_at, sound_at), was_sound) = (it.noted_at.unwrap_or((now, now)), it.is_sound);
        it.is_sound = is_answered && !writable_for.is_zero();
        it.noted_at = Some((now, if it.is_sound { now } else { sound_at }));
        let is_out = (now - sound_at).saturating_sub(writable_for * u32::from(it.is_sound)) > OUTAGE;
        it.was_out |= is_out;

        let ([length_ms, end, time_ms], now_ms) = (&self.kept, self.host.wall_clock_ms());
        let passed = if it.hold.is_some() { writable_for.min(now - noted_at) } else { writable_for };
        // A leader that has merely moved was never seen to falter.
        let has_failed = it.hold.is_some() && passed < now - noted_at && (is_out || !was_sound || !it.is_sound);
        // A source that has yet to catch up hears of new records only later.
        let has_had_records = std::mem::take(&mut it.has_had_records) || is_replaying && offset > it.offset;
        it.quiet_for = match (has_had_records, has_failed) {
            (true, _) => Duration::ZERO,
            (_, true) => passed,
            _ => it.quiet_for + passed,
        };
        (it.offset, it.writable_for) = (offset, it.writable_for + passed);
        if it.hold.is_none() && !writable_for.is_zero() {
            let counted_until_ms = time_ms.get(partition).filter(|_| it.quiet_for > passed).unwrap_or(now_ms);
            let away = milliseconds(now_ms.saturating_sub(counted_until_ms));
            it.hold = Some(away.saturating_sub(writable_for + OUTAGE).min(self.longest_wait));
        }
        let Some(hold) = it.hold else { return };
        length_ms.set(partition, it.quiet_for.as_millis() as i64);
        if !it.quiet_for.is_zero() {
            end.set(partition, offset);
            // The next generation owes producers what is left of the hold.
            time_ms.set(partition, now_ms - hold.saturating_sub(it.writable_for).as_millis() as i64);
        }
    }

    /// Whether `partition` has been quiet for that `long`, as of the latest [`Quiet::note`].
    pub fn has_lasted(&self, partition: u32, long: Duration) -> bool {
        let it = &self.partitions.borrow()[&partition];
        it.is_sound && it.hold.is_some_and(|hold| it.writable_for >= hold.min(long)) && it.quiet_for >= long
    }

    /// Whether any of this worker's partitions may have kept producers waiting in this epoch.
    pub fn was_any_out(&self) -> bool {
        self.partitions.borrow().values().any(|it| it.was_out)
    }

    /// A producer that waits for one partition sends nothing to the others. So if any worker's `was_out`, all waits begin anew.
    pub fn end_epoch(&self, was_out: bool) {
        for (&partition, it) in self.partitions.borrow_mut().iter_mut() {
            it.was_out = false;
            if was_out {
                it.quiet_for = Duration::ZERO;
                self.kept[0].set(partition, 0);
            }
        }
    }
}

fn milliseconds(count: i64) -> Duration {
    Duration::from_millis(count.max(0) as u64)
}
