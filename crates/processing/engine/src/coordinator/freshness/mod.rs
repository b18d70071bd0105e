//! How old the oldest input is that has not been committed.
//!
//! Records' own timestamps are their producers' word, and a worker that is held back does not see the log grow. So
//! the sources are asked where they end, twice in an interval. The first offset that is not committed lies between
//! two such marks, and its place between them says when it arrived. All times are milliseconds since 1970.

#[cfg(test)]
mod tests;

use std::time::Duration;

use crate::checkpoint::Offsets;
use crate::report::Lag;

/// With more, every other one is dropped. An old backlog's age is then known less exactly.
const MOST_MARKS: usize = 64;
/// Input that has waited for longer at a barrier was not just on its way.
const HARMLESS_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Freshness {
    /// Oldest first, and never empty.
    marks: Vec<Mark>,
    /// Until when the newest mark is trusted. Sources that say nothing may have anything.
    next_mark_ms: i64,
    committed: Offsets,
    /// When the barrier of the latest commit was injected.
    barrier_ms: i64,
    /// The offsets of the checkpoint that is being completed.
    pub completing: Offsets,
    /// Whether the latest commit had no input.
    pub is_idle: bool,
    covers_ms: i64,
    /// What an earlier coordinator covered, if clocks have been set back to before that. It lasts until a commit.
    future_covers_ms: Option<i64>,
    peak: Duration,
    /// For how long the oldest input had waited at the barriers of the last two commits.
    delays: [Duration; 2],
}

#[derive(Debug)]
struct Mark {
    at_ms: i64,
    ends: Offsets,
}

impl Freshness {
    /// For a job that starts at `now_ms`. What the sources already have counts as having arrived then.
    pub fn new(now_ms: i64) -> Freshness {
        Freshness {
            marks: vec![Mark { at_ms: now_ms, ends: Offsets::new() }],
            next_mark_ms: now_ms,
            committed: Offsets::new(),
            barrier_ms: now_ms,
            completing: Offsets::new(),
            is_idle: true,
            covers_ms: now_ms,
            future_covers_ms: None,
            peak: Duration::ZERO,
            delays: Default::default(),
        }
    }

    /// Goes on from where an earlier coordinator had got. It must come before any mark.
    pub fn recall(&mut self, covers_ms: i64) {
        self.future_covers_ms = Some(covers_ms).filter(|it| *it > self.covers_ms);
        let covers_ms = covers_ms.min(self.covers_ms);
        (self.marks[0].at_ms, self.barrier_ms, self.covers_ms) = (covers_ms, covers_ms, covers_ms);
        self.next_mark_ms = covers_ms;
    }

    /// Notes the offsets that a generation starts from.
    pub fn resume(&mut self, offsets: &Offsets) {
        if self.committed.is_empty() {
            self.marks[0].ends.clone_from(offsets);
        }
        self.committed.clone_from(offsets);
    }

    /// Notes that the sources ended at `ends` or before at `at_ms`, and will next be asked after `period`.
    pub fn mark(&mut self, at_ms: i64, ends: Offsets, period: Duration) {
        if self.marks.len() == MOST_MARKS {
            self.marks = std::mem::take(&mut self.marks).into_iter().step_by(2).collect();
        }
        self.marks.push(Mark { at_ms, ends });
        self.next_mark_ms = at_ms + period.as_millis() as i64;
        self.update();
    }

    /// Notes that the checkpoint whose barrier was injected at `barrier_ms` is visible.
    pub fn commit(&mut self, now_ms: i64, barrier_ms: i64) {
        self.future_covers_ms = None;
        self.peak = between(self.covers_ms, now_ms);
        self.is_idle = self.committed == self.completing;
        (self.committed, self.barrier_ms) = (std::mem::take(&mut self.completing), barrier_ms);
        self.update();
        self.delays = [self.delays[1], between(self.covers_ms, barrier_ms)];
    }

    /// Whether some worker reads its input more slowly than it comes.
    pub fn is_falling_behind(&self) -> bool {
        self.delays[1] > self.delays[0].max(HARMLESS_DELAY)
    }

    pub fn committed(&self) -> &Offsets {
        &self.committed
    }

    /// All input that had arrived by then is committed.
    pub fn covers_ms(&self) -> i64 {
        self.covers_ms
    }

    /// The same for the diary. A time in the future stays there, since it tells readers that the lag is not known.
    pub fn handed_on_ms(&self) -> i64 {
        self.future_covers_ms.unwrap_or(self.covers_ms)
    }

    pub fn lag(&self, now_ms: i64) -> Lag {
        let newest = self.marks.last().expect("there is always a mark");
        let beyond = |(source, partition, offset)| Some(newest.end(source, partition)?.saturating_sub(offset).max(0));
        Lag {
            now: between(self.covers_ms, now_ms),
            peak: self.peak,
            uncommitted_records: self.partitions().filter_map(beyond).sum::<i64>() as u64,
            sources_silent_for: self.sources_silent_for(now_ms),
        }
    }

    pub fn sources_silent_for(&self, now_ms: i64) -> Duration {
        between(self.marks.last().expect("there is always a mark").at_ms, now_ms)
    }

    /// When the oldest record arrived that a mark has seen and no commit covers, with its source and its partition.
    pub fn oldest_unread(&self) -> Option<(i64, &str, u32)> {
        let arrival = |(source, partition, offset)| Some((self.arrival(source, partition, offset)?, source, partition));
        self.partitions().filter_map(arrival).min()
    }

    fn update(&mut self) {
        let oldest_ms = self.oldest_unread().map_or(i64::MAX, |(at_ms, ..)| at_ms);
        self.covers_ms = oldest_ms.min(self.barrier_ms).min(self.next_mark_ms);
        let spent = self.marks.partition_point(|mark| mark.at_ms < self.covers_ms).saturating_sub(1);
        self.marks.drain(..spent);
    }

    /// When the record at `offset` arrived, if it has.
    fn arrival(&self, source: &str, partition: u32, offset: i64) -> Option<i64> {
        let place = self.marks.iter().position(|mark| mark.end(source, partition).is_some_and(|end| end > offset))?;
        let (before, after) = (&self.marks[place.saturating_sub(1)], &self.marks[place]);
        let first = before.end(source, partition).unwrap_or(offset).min(offset);
        let share = (offset + 1 - first) as f64 / (after.end(source, partition)? - first) as f64;
        Some(before.at_ms + (share * (after.at_ms - before.at_ms) as f64) as i64)
    }

    /// Each partition with its first offset that is not committed. That is 0 in one that the job has yet to take up.
    fn partitions(&self) -> impl Iterator<Item = (&str, u32, i64)> {
        self.committed.iter().flat_map(|(source, offsets)| {
            let marked = self.marks.last().and_then(|newest| newest.ends.get(source)).into_iter().flatten();
            let unknown = marked.filter(|(partition, _)| !offsets.contains_key(partition)).map(|(it, _)| (it, &0));
            offsets.iter().chain(unknown).map(|(&partition, &offset)| (source.as_str(), partition, offset))
        })
    }
}

impl Mark {
    fn end(&self, source: &str, partition: u32) -> Option<i64> {
        self.ends.get(source)?.get(&partition).copied()
    }
}

fn between(earlier_ms: i64, later_ms: i64) -> Duration {
    Duration::from_millis(later_ms.saturating_sub(earlier_ms).max(0) as u64)
}
