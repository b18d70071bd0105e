//! Turns the counts that ride on the answers to polls into rates. Most sums are made only when somebody asks.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use weir_health::FACTOR;
use weir_health::timeouts::HARMLESS_WAIT;

use super::machine::push_bounded;
use crate::protocol::{Gauges, StageTimes, WorkerIndex};
use crate::report::{Graph, HotKey, Load, Part, PartKind, StageReport};

/// Some operators emit only at barriers, so rates are taken over two of the default intervals.
const KEPT_GAUGES: usize = 14;
/// Shares of time follow a change sooner than that.
const GAUGES_FOR_TIMES: usize = 5;
const GAUGES_FOR_SPEED: usize = 4;
const KEPT_ANSWERS: usize = 24;
/// Answers that differ by less show no wait for the processor.
const UNEVEN_ANSWERS: Duration = Duration::from_millis(10);
/// A worker that gets less than one part in so many of a processor does not compute.
const LITTLE: u32 = 8;
/// Timers that are late for less than this share of the time are so on any machine.
const USUAL_STALLS: f64 = 0.01;
/// Those that are late for more speak for themselves.
const PLAIN_STALLS: f64 = 1.0 / 16.0;
const KEPT_UPLOADS: usize = 2;
const MOST_HOT_KEYS: usize = 10;

/// What one worker has lately said, oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct History {
    gauges: VecDeque<Gauges>,
    answer_times: VecDeque<Duration>,
    uploads: VecDeque<Duration>,
}

impl History {
    pub fn note_answer(&mut self, took: Duration, gauges: Option<Gauges>) {
        push_bounded(&mut self.answer_times, took, KEPT_ANSWERS);
        if let Some(gauges) = gauges {
            push_bounded(&mut self.gauges, gauges, KEPT_GAUGES);
        }
    }

    pub fn note_upload(&mut self, took: Duration) {
        push_bounded(&mut self.uploads, took, KEPT_UPLOADS);
    }

    pub fn load(&self, parts: &[Part]) -> Load {
        let is_intake = |place: &usize| matches!(parts[*place].kind, PartKind::Source | PartKind::Exchange);
        let (answer_time, quickest_answer) = self.answer_times();
        Load {
            records_per_second: (0..parts.len()).filter(is_intake).map(|part| self.rate(part)).sum(),
            busy: self.share_of_time(|gauges| gauges.worked),
            backpressure: self.share_of_time(|gauges| times(gauges, 0).held_back),
            answer_time,
            quickest_answer,
            upload: self.uploads.iter().min().copied().filter(|_| self.uploads.len() > 1).unwrap_or_default(),
            is_unmeasured: self.gauges.len() < 2,
        }
    }

    /// What the slowest quarter of its answers take, and the quickest.
    fn answer_times(&self) -> (Duration, Duration) {
        let mut times = Vec::from(self.answer_times.clone());
        times.sort_unstable_by(|one, other| other.cmp(one));
        // By the full number, so that the few slow answers of a restore accuse nobody.
        (times.get(KEPT_ANSWERS / 4 - 1).copied().unwrap_or_default(), times.last().copied().unwrap_or_default())
    }

    /// Whether `time` has just grown by only a small part of the time that passed.
    fn has_little(&self, time: impl Fn(&Gauges) -> Duration) -> bool {
        self.gauges.len() > 1 && self.growth(2, |gauges| time(gauges).as_secs_f64()) < 1.0 / f64::from(LITTLE)
    }

    /// By how much its timers are late in a second.
    fn stalls(&self) -> f64 {
        self.growth(GAUGES_FOR_SPEED, |gauges| gauges.stalled.as_secs_f64())
    }

    /// The records in a second of work, if it has had any.
    fn speed(&self) -> Option<f64> {
        let records = self.growth(GAUGES_FOR_SPEED, |gauges| gauges.records.iter().sum::<u64>() as f64);
        (records > 0.0).then(|| records / self.growth(GAUGES_FOR_SPEED, |gauges| gauges.worked.as_secs_f64()))
    }

    fn rate(&self, part: usize) -> f64 {
        self.growth(KEPT_GAUGES, |gauges| gauges.records.get(part).copied().unwrap_or(0) as f64)
    }

    fn share_of_time(&self, time: impl Fn(&Gauges) -> Duration) -> f32 {
        self.growth(GAUGES_FOR_TIMES, |gauges| time(gauges).as_secs_f64()).min(1.0) as f32
    }

    /// By how much `value` has grown in a second, over the last `count` gauges.
    fn growth(&self, count: usize, value: impl Fn(&Gauges) -> f64) -> f64 {
        match (self.gauges.get(self.gauges.len().saturating_sub(count)), self.gauges.back()) {
            (Some(first), Some(last)) if last.at > first.at => {
                (value(last) - value(first)).max(0.0) / (last.at - first.at).as_secs_f64()
            }
            _ => 0.0,
        }
    }
}

/// A worker that is slow, and hardly computes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Starved {
    pub worker: WorkerIndex,
    /// Whether its timers are far later than the others'. If not, the job's code may block, or all hosts be crowded.
    pub is_machines_fault: bool,
}

/// The workers that are slow for want of a processor: they are far slower to answer than the others, and not because
/// they compute. Nor is it because an operator blocks, which would take the others as long for each record.
/// One that hardly works must have late timers too, since an uneven network delays its answers just the same.
pub(super) fn starved(workers: &[History]) -> impl Iterator<Item = Starved> {
    let mut speeds = Vec::from_iter(workers.iter().filter_map(History::speed));
    let mut answers = Vec::from_iter(workers.iter().map(|worker| worker.answer_times().0));
    let mut stalls = Vec::from_iter(workers.iter().map(History::stalls));
    speeds.sort_by(f64::total_cmp);
    stalls.sort_by(f64::total_cmp);
    answers.sort_unstable();
    let usual_speed = speeds.get(speeds.len() / 2).copied().unwrap_or(0.0);
    let usual_answer = answers.get(answers.len().saturating_sub(1) / 2).copied().unwrap_or_default();
    let usual_stalls = stalls.get(stalls.len().saturating_sub(1) / 2).copied().unwrap_or(0.0);
    workers.iter().enumerate().filter_map(move |(index, worker)| {
        let (slow, quickest) = worker.answer_times();
        let is_slow_at_work = f64::from(FACTOR) * worker.speed().unwrap_or(0.0) < usual_speed;
        let is_kept_from_running = worker.stalls() > f64::from(FACTOR) * usual_stalls;
        let stands_out = slow > (usual_answer * FACTOR).max(quickest + UNEVEN_ANSWERS)
            && if worker.has_little(|gauges| gauges.worked) { is_kept_from_running } else { is_slow_at_work };
        // The less a worker runs, the longer it would take to give enough slow answers. And an only one has no peers.
        let latest = worker.answer_times.iter().rev().take(2).max().copied().unwrap_or_default();
        let is_plain = worker.stalls() > PLAIN_STALLS
            && match workers.len() {
                1 => slow > HARMLESS_WAIT,
                _ => is_kept_from_running && latest > HARMLESS_WAIT.max(usual_answer * FACTOR),
            };
        let is_machines_fault = is_kept_from_running && worker.stalls() > USUAL_STALLS;
        ((stands_out || is_plain) && worker.has_little(|gauges| gauges.computed))
            .then_some(Starved { worker: WorkerIndex(index), is_machines_fault })
    })
}

/// The graph of `parts`, with the rates and loads of all workers.
pub(super) fn graph(parts: &[Part], workers: &[History]) -> Graph {
    let rated = |(place, part): (usize, &Part)| Part {
        records_per_second: workers.iter().map(|worker| worker.rate(place)).sum(),
        ..part.clone()
    };
    let stage = |stage| {
        let busy = workers.iter().map(|worker| worker.share_of_time(|gauges| times(gauges, stage).busy));
        let held_back = workers.iter().map(|worker| worker.share_of_time(|gauges| times(gauges, stage).held_back));
        let count = workers.len().max(1) as f32;
        StageReport {
            busy: busy.clone().sum::<f32>() / count,
            busiest: busy.fold(0.0, f32::max),
            backpressure: held_back.sum::<f32>() / count,
        }
    };
    let stages = parts.iter().map(|part| usize::from(part.stage) + 1).max().unwrap_or(0);
    Graph { parts: parts.iter().enumerate().map(rated).collect(), stages: (0..stages).map(stage).collect() }
}

/// The keys that arrive most often, of those that stand out on their own worker.
pub(super) fn hot_keys(parts: &[Part], workers: &[History], name: impl Fn(usize) -> String) -> Vec<HotKey> {
    let mut keys = Vec::new();
    for (index, worker) in workers.iter().enumerate() {
        let exchanges = parts.iter().enumerate().filter(|(_, part)| part.kind == PartKind::Exchange);
        for ((place, exchange), hottest) in exchanges.zip(worker.gauges.back().iter().flat_map(|it| &it.hottest_keys)) {
            let Some((key, share)) = hottest.clone().filter(|_| worker.rate(place) > 0.0) else { continue };
            let records_per_second = worker.rate(place) * f64::from(share);
            keys.push(HotKey { key, operator: exchange.name.clone(), worker: name(index), share, records_per_second });
        }
    }
    keys.sort_by(|one, other| other.records_per_second.total_cmp(&one.records_per_second));
    // Every worker gets the keys of a broadcast.
    let mut seen = BTreeSet::new();
    keys.retain(|hot| seen.insert((hot.key.clone(), hot.operator.clone())));
    keys.truncate(MOST_HOT_KEYS);
    keys
}

fn times(gauges: &Gauges, stage: usize) -> StageTimes {
    gauges.stages.get(stage).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A worker with next to no work, of whose answers every second one takes `slow_ms`.
    fn idle_worker(slow_ms: u64, stalled_ms_per_second: u64, records_per_second: u64) -> History {
        let mut history = History::default();
        for second in 0..KEPT_ANSWERS as u64 {
            let gauges = Gauges {
                at: Duration::from_secs(second),
                worked: Duration::from_millis(second),
                computed: Duration::from_millis(second),
                stalled: Duration::from_millis(second * stalled_ms_per_second),
                records: vec![second * records_per_second],
                stages: Vec::new(),
                hottest_keys: Vec::new(),
            };
            history.note_answer(Duration::from_millis(1 + second % 2 * slow_ms), Some(gauges));
        }
        history
    }

    #[test]
    fn uneven_answers_accuse_an_idle_worker_only_if_its_timers_are_late() {
        for records in [0, 100] {
            let starved_beside_two = |worker| {
                let workers = [idle_worker(0, 4, 100), idle_worker(0, 4, 100), worker];
                Vec::from_iter(starved(&workers).map(|it| it.worker.0))
            };
            assert_eq!(starved_beside_two(idle_worker(16, 4, records)), [0; 0]);
            assert_eq!(starved_beside_two(idle_worker(16, 40, records)), [2]);
        }
    }

    #[test]
    fn a_worker_that_hardly_runs_is_found_by_its_second_answer() {
        let mut worker = idle_worker(2000, 900, 1);
        worker.gauges.truncate(2);
        worker.answer_times.truncate(2);
        let workers = [idle_worker(0, 4, 100), worker];
        assert_eq!(Vec::from_iter(starved(&workers).map(|it| (it.worker.0, it.is_machines_fault))), [(1, true)]);
    }

    #[test]
    fn workers_that_are_all_starved_alike_accuse_nobody() {
        assert_eq!(starved(&vec![idle_worker(200, 100, 100); 3]).count(), 0);
    }

    #[test]
    fn a_starved_worker_is_found_though_it_is_the_only_one() {
        assert_eq!(starved(&[idle_worker(200, 100, 100)]).count(), 1, "it is missed");
    }
}
