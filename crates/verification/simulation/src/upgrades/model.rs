//! `docs/event-time.md` and `docs/changing.md` as plain code.
//!
//! Given an epoch's watermark, each record's fate and each window's count are exact. So is the watermark itself,
//! unless partitions can be idle or timers were left for later epochs. Then it is held between two bounds.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use weir::Epoch;
use weir_runtime::faults::reached;

use super::events::{Event, Events, Place, STUCK_CLOCK_MS};
use super::program::{Fate, Line, MOST_AHEAD_MS, Rules, WINDOW_MS};
use super::sink::Written;

/// The watermark before it has moved.
const LONG_AGO: i64 = -(1 << 60);

/// Panics unless every epoch is right. If records `may_expire`, a source need not have those from before it was added.
pub(super) fn check(rules: Rules, events: &Events, epochs: &BTreeMap<Epoch, Rc<Written>>, may_expire: bool) {
    let (next_offsets, highest, open, seen, early) = Default::default();
    let [watermark, furthest, owed] = [LONG_AGO; 3];
    let mut model =
        Model { rules, events, may_expire, next_offsets, highest, open, seen, early, watermark, furthest, owed };
    assert!(epochs.keys().map(|epoch| epoch.0).eq(1..=epochs.len() as u64), "an epoch is missing");
    epochs.iter().for_each(|(epoch, written)| model.check_epoch(*epoch, written));
}

type Partition = (&'static str, u32);

struct Model<'a> {
    rules: Rules,
    events: &'a Events,
    may_expire: bool,
    next_offsets: BTreeMap<Partition, i64>,
    /// For the partitions that the last epoch had.
    highest: BTreeMap<Partition, i64>,
    /// Their records that were counted before the watermark moved, with their times.
    early: Vec<(Partition, i64)>,
    /// The count of each window that has not fired, by start and key.
    open: BTreeMap<(i64, u64), u64>,
    seen: BTreeSet<usize>,
    watermark: i64,
    /// No barrier so far can have taken the watermark beyond this.
    furthest: i64,
    /// The last barrier has taken it this far at least, by the time that the sources go on.
    owed: i64,
}

impl Model<'_> {
    fn check_epoch(&mut self, epoch: Epoch, written: &Written) {
        self.highest.retain(|(topic, _), _| written.program.sources.contains(topic));
        self.early.retain(|(partition, _)| self.highest.contains_key(partition));
        let Some(watermark) = written.watermark else {
            assert!(written.program.sources.is_empty() && written.lines.is_empty(), "{epoch} has no watermark");
            return self.open.clear();
        };
        let has_records = matches!(written.lines.first(), Some(Line::Record { .. }));
        self.check_watermark(epoch, watermark, has_records);
        self.check_offsets(epoch, written);
        for line in &written.lines {
            if let Line::Record { place, id, fate } = *line {
                self.check_record(place, id, fate);
            }
        }
        self.pass_barrier(has_records);
        for line in &written.lines {
            if let Line::Window { start, key, count } = *line {
                assert!(start + WINDOW_MS <= self.furthest, "{epoch} closes the window from {start} too early");
                assert_eq!(Some(count), self.open.remove(&(start, key)), "{epoch} has the wrong {line:?}");
            }
        }
    }

    fn check_watermark(&mut self, epoch: Epoch, watermark: i64, has_records: bool) {
        assert!(
            watermark >= self.watermark,
            "the watermark goes back from {} to {watermark} in {epoch}",
            self.watermark
        );
        assert!(watermark <= self.furthest, "the watermark of {epoch} is {watermark}, and beyond {}", self.furthest);
        assert!(watermark >= self.owed || !has_records, "the watermark of {epoch} is {watermark}, not {}", self.owed);
        let oldest = self.open.keys().next();
        assert!(oldest.is_none_or(|(start, _)| start + WINDOW_MS > watermark), "{oldest:?} is still open in {epoch}");
        self.watermark = watermark;
    }

    /// Each partition's records follow on from those of the last epoch that had it.
    fn check_offsets(&mut self, epoch: Epoch, written: &Written) {
        for &topic in &written.program.sources {
            for (&partition, &end) in &written.offsets[topic] {
                let offsets = written.lines.iter().filter_map(|line| match line {
                    Line::Record { place, .. } if (place.topic, place.partition) == (topic, partition) => {
                        Some(place.offset)
                    }
                    _ => None,
                });
                let (offsets, before) = (Vec::from_iter(offsets), self.next_offsets.insert((topic, partition), end));
                let mut start = before.unwrap_or(0);
                if let Entry::Vacant(highest) = self.highest.entry((topic, partition)) {
                    reached(if before.is_some() { "source-comes-back" } else { "source-is-added" });
                    highest.insert(LONG_AGO);
                    start = if self.may_expire { start.max(end - offsets.len() as i64) } else { start };
                }
                let is_right = start <= end && offsets.iter().copied().eq(start..end);
                assert!(is_right, "{epoch} has {offsets:?} of {topic} {partition}, in place of {start}..{end}");
            }
        }
    }

    fn check_record(&mut self, place: Place, id: usize, fate: Fate) {
        assert!(self.events.logged.get(&place).is_none_or(|logged| *logged == id), "event {id} is not at {place:?}");
        assert!(self.seen.insert(id), "event {id} is read twice");
        let event @ Event { timestamp, content } = self.events.sent[id];
        let expected = match content {
            None => Fate::Unreadable,
            Some((time, _)) if time < self.watermark => Fate::Late,
            Some((time, _)) if time > timestamp + MOST_AHEAD_MS => Fate::Future,
            Some(_) => Fate::Counted,
        };
        assert_eq!(fate, expected, "{event:?} has the wrong fate, with the watermark at {}", self.watermark);
        if let (Fate::Counted, Some((time, key))) = (fate, content) {
            *self.open.entry((time - time % WINDOW_MS, key)).or_default() += 1;
            let highest = self.highest.get_mut(&(place.topic, place.partition)).expect("the epoch has its offsets");
            if time == STUCK_CLOCK_MS {
                reached(if self.watermark > LONG_AGO { "event-leaps" } else { "event-leaps-before-any-watermark" });
            } else {
                *highest = time.max(*highest);
            }
            self.early.extend((self.watermark == LONG_AGO).then_some(((place.topic, place.partition), time)));
        }
    }

    /// A barrier takes no offers while timers are left from an earlier one, and then its epoch has no records.
    fn pass_barrier(&mut self, has_records: bool) {
        let offers = || self.highest.values().map(|highest| highest - self.rules.lateness_ms);
        let (slowest, fastest) = (offers().min().unwrap_or(LONG_AGO), offers().max().unwrap_or(LONG_AGO));
        // The watermark never begins to move on the word of one record.
        let has_moved = self.watermark > LONG_AGO;
        if has_moved || self.early.len() > 1 {
            self.furthest = self.furthest.max(if self.rules.idle_after.is_some() { fastest } else { slowest });
        }
        if has_records && (has_moved || self.early.iter().filter(|(_, time)| *time != STUCK_CLOCK_MS).count() > 1) {
            self.owed = self.owed.max(slowest);
        }
    }
}
