//! One job with every kind of event-time operator, through crashes and rescaling, against plain loops over its input.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir::{
    Current, Interrupt, Operator, Output, Pipeline, Settings, State, Stream, Timed, Timers, Watermarks, Window, Windows,
};
use weir_testing::{TestCluster, run_with};

use crate::event_time::{Event, PARTITIONS, SECOND, advance, disturb_storm, read, rescale, send, settings, write};

const LATENESS: i64 = 300;
const GAP: i64 = 150;
const WITHIN: std::ops::RangeInclusive<i64> = -40..=90;
const ROUNDS: i64 = 8;
const EVENTS_IN_A_ROUND: i64 = 500;
const END: i64 = 1_000_000;

fn milliseconds(count: i64) -> Duration {
    Duration::from_millis(count as u64)
}

/// Counts each key's events by deadline, and says how many there were when the deadline has come.
struct Deadlines {
    counts: State<i64, BTreeMap<i64, i64>>,
    timers: Timers<i64>,
}

fn deadline(time: i64) -> i64 {
    time - time.rem_euclid(250) + 700
}

impl Operator for Deadlines {
    type Key = i64;
    type Input = (i64, ());
    type Output = (i64, i64);

    fn process(&mut self, key: Current<i64>, (time, ()): &(i64, ()), _: &mut Output<Self>) -> Result<(), Interrupt> {
        *self.counts.get_mut(key).entry(deadline(*time)).or_default() += 1;
        self.timers.set(key, deadline(*time));
        self.timers.set(key, deadline(*time) + 1);
        self.timers.cancel(key, deadline(*time) + 1);
        Ok(())
    }

    fn on_timer(&mut self, key: Current<i64>, time: i64, output: &mut Output<Self>) -> weir::Result<()> {
        let (earliest, count) = self.counts.get_mut(key).pop_first().expect("a timer fires once");
        assert_eq!(earliest, time, "timers fire in order");
        output.emit(key, (time, count));
        Ok(())
    }
}

fn sums(events: Timed<(i64, i64)>, name: &str, windows: Windows) -> Timed<(i64, Window, i64)> {
    events.window(name, windows, |pair| pair, |sum, more| *sum += more)
}

fn show(name: &'static str, results: Timed<(i64, Window, i64)>) -> Stream<String> {
    results
        .into_stream()
        .map(move |(_, (key, window, sum))| format!("{name} {key} {} {} {sum}", window.start, window.end))
}

fn job(pipeline: &Pipeline) {
    let watermarks = Watermarks::with_lateness(milliseconds(LATENESS)).idle_after(Duration::MAX);
    let (lefts, rejected_lefts) = read(pipeline, "left", watermarks);
    let (rights, rejected_rights) = read(pipeline, "right", watermarks);
    let [lefts, rights] = [lefts, rights].map(|events| events.filter(|it| it.key >= 0).map(|it| (it.key, it.id)));
    let (lefts, for_tumbling) = lefts.tee();
    let (lefts, for_sliding) = lefts.tee();
    let (lefts, for_sessions) = lefts.tee();
    let (lefts, for_timers) = lefts.tee();

    let tumbling = sums(for_tumbling, "tumbling", Windows::tumbling(milliseconds(400)));
    let (sliding, again) = sums(for_sliding, "sliding", Windows::sliding(milliseconds(1000), milliseconds(300))).tee();
    let chained = sums(again.map(|(key, _, sum)| (key % 3, sum)), "chained", Windows::tumbling(milliseconds(500)));
    let sessions = sums(for_sessions, "sessions", Windows::sessions(milliseconds(GAP)));
    let pairs = lefts.interval_join("join", rights, WITHIN, |left| left, |right| right, |left, right| (*left, *right));
    let (deadlines, late) = (for_timers.key_by(|(key, _)| (key, ())))
        .process("deadlines", |setup| Deadlines { counts: setup.state("counts"), timers: setup.timers() })
        .into_stream()
        .timed(|(_, (time, _))| *time);
    let timed =
        sums(deadlines.map(|(key, (_, count))| (key % 5, count)), "timed", Windows::tumbling(milliseconds(100)));
    let results = [
        show("tumbling", tumbling),
        show("sliding", sliding),
        show("chained", chained),
        show("sessions", sessions),
        show("timed", timed),
        pairs.into_stream().map(|(time, (key, (left, right)))| format!("pair {key} {left} {right} {time}")),
        late.map(|result| format!("a timer's result was late: {result:?}")),
    ];
    write(pipeline, results.into_iter().chain([rejected_lefts, rejected_rights]));
}

/// A key, the start and the end of a window, and a sum.
type Sums = BTreeMap<(i64, i64, i64), i64>;

fn fixed_windows(records: impl Iterator<Item = (i64, i64, i64)>, size: i64, slide: i64) -> Sums {
    let mut sums = Sums::new();
    for (key, time, value) in records {
        for start in (time - size + 1..=time).filter(|start| start % slide == 0) {
            *sums.entry((key, start, start + size)).or_default() += value;
        }
    }
    sums
}

fn sessions(mut events: Vec<Event>) -> Sums {
    events.sort_by_key(|event| (event.key, event.time));
    let runs = events.chunk_by(|earlier, later| earlier.key == later.key && later.time - earlier.time < GAP);
    runs.map(|run| ((run[0].key, run[0].time, run[run.len() - 1].time + GAP), run.iter().map(|it| it.id).sum()))
        .collect()
}

fn expected(lefts: &[Event], rights: &[Event]) -> Vec<String> {
    let records = || lefts.iter().map(|event| (event.key, event.time, event.id));
    let sliding = fixed_windows(records(), 1000, 300);
    let all = [
        ("tumbling", fixed_windows(records(), 400, 400)),
        ("chained", fixed_windows(sliding.iter().map(|((key, _, end), sum)| (key % 3, end - 1, *sum)), 500, 500)),
        ("sliding", sliding),
        ("sessions", sessions(lefts.to_vec())),
        ("timed", fixed_windows(records().map(|(key, time, _)| (key % 5, deadline(time), 1)), 100, 100)),
    ];
    let mut lines = Vec::new();
    for (name, sums) in all {
        lines.extend(sums.into_iter().map(|((key, start, end), sum)| format!("{name} {key} {start} {end} {sum}")));
    }
    for left in lefts {
        for right in rights.iter().filter(|right| right.key == left.key && WITHIN.contains(&(right.time - left.time))) {
            lines.push(format!("pair {} {} {} {}", left.key, left.id, right.id, left.time.max(right.time)));
        }
    }
    lines
}

/// Only these are further out of order than the job allows.
fn is_straggler(id: i64) -> bool {
    id % 20 == 0
}

/// Times start below zero, and are coarse, so that many fall on an edge. One key is hot.
fn draw(cluster: &TestCluster, number: i64, side: i64) -> (u32, Event) {
    let below = |limit: i64| cluster.simulation().number(0..=limit as u64 - 1) as i64;
    let id = 2 * number + side;
    let delay = if is_straggler(id) { below(500) } else { below(LATENESS / 10 + 1) };
    let time = (number / 3 - delay) * 10 - 2_000;
    (below(PARTITIONS.into()) as u32, Event { id, time, key: if below(4) == 0 { 0 } else { below(30) } })
}

async fn check(cluster: &TestCluster, workers: usize) {
    let (simulation, mut sent) = (cluster.simulation(), [Vec::new(), Vec::new()]);
    for round in 0..ROUNDS {
        for (side, topic) in ["left", "right"].into_iter().enumerate() {
            let numbers = round * EVENTS_IN_A_ROUND..(round + 1) * EVENTS_IN_A_ROUND;
            let events: Vec<_> = numbers.map(|number| draw(cluster, number, side as i64)).collect();
            sent[side].extend(events.iter().map(|(_, event)| *event));
            send(cluster, topic, events).await;
        }
        match round % 4 {
            0 => simulation.crash_at("worker-after-snapshot"),
            1 => simulation.crash_at("coordinator-after-decision"),
            2 => cluster.crash_a_machine(),
            _ => {}
        }
        cluster.commit().await;
        if round % 4 == 2 {
            simulation.sleep(6 * SECOND).await;
        }
        rescale(cluster, [workers, 2, workers, 1, 3, workers][round as usize % 6]);
    }
    advance(cluster, "left", END).await;
    advance(cluster, "right", END).await;
    cluster.commit().await;
    simulation.sleep(20 * SECOND).await;

    let rows = cluster.rows("lines").await;
    let late: BTreeSet<i64> = rows.iter().filter_map(|row| row.strip_prefix("late ")?.parse().ok()).collect();
    assert!(late.iter().all(|&id| is_straggler(id)), "a record within the lateness was late: {late:?}");
    assert!((20..sent[0].iter().filter(|event| is_straggler(event.id)).count()).contains(&late.len()), "{late:?}");
    sent.iter_mut().for_each(|events| events.retain(|event| !late.contains(&event.id)));
    let mut lines = expected(&sent[0], &sent[1]);
    lines.extend(late.iter().map(|id| format!("late {id}")));
    lines.sort();
    let difference = rows.iter().zip(&lines).find(|(row, line)| row != line);
    assert_eq!((difference, rows.len()), (None, lines.len()));
}

#[test]
fn results_equal_the_model_through_crashes_and_rescaling() {
    run_with(settings(), job, async |cluster| check(cluster, 5).await);
}

#[test]
fn results_equal_the_model_while_workers_borrow_keys() {
    run_with(settings(), job, async |cluster| {
        cluster.simulation().plant("a-worker-is-always-away");
        check(cluster, 5).await;
        assert!(["workers-borrow-keys", "sheet-is-kept"].iter().all(|it| cluster.simulation().times_reached(it) > 0));
    });
}

#[test]
fn results_equal_the_model_when_barriers_are_relayed() {
    let settings = Settings { workers: 11, most_direct_workers: Some(1), batch_records: 7, ..settings() };
    run_with(settings, job, async |cluster| check(cluster, 11).await);
}

#[test]
fn results_equal_the_model_when_a_barrier_has_more_timers_than_fit_in_an_epoch() {
    run_with(Settings { memory_budget: 4_000, batch_records: 3, ..settings() }, job, async |cluster| {
        check(cluster, 5).await;
        assert!(cluster.simulation().times_reached("timers-wait-for-the-next-epoch") > 20);
    });
}

#[test]
fn results_equal_the_model_when_one_barrier_has_all_the_timers_and_faults_come_while_they_fire() {
    let settings = Settings { memory_budget: 4_000, batch_records: 3, most_direct_workers: Some(1), ..settings() };
    run_with(settings, job, async |cluster| {
        let mut sent = Vec::new();
        for (side, topic) in (0..).zip(["left", "right"]) {
            let events: Vec<_> = (0..ROUNDS * EVENTS_IN_A_ROUND).map(|number| draw(cluster, number, side)).collect();
            sent.push(events.iter().map(|(_, event)| *event).collect::<Vec<_>>());
            // The first partition stays empty, and so holds the watermark.
            send(cluster, topic, events.into_iter().map(|(partition, event)| (partition.max(1), event))).await;
        }
        advance(cluster, "left", END).await;
        cluster.commit().await;
        advance(cluster, "right", END).await;
        disturb_storm(cluster).await;
        cluster.simulation().sleep(60 * SECOND).await;
        let (rows, mut lines) = (cluster.rows("lines").await, expected(&sent[0], &sent[1]));
        lines.sort();
        let difference = rows.iter().zip(&lines).find(|(row, line)| row != line);
        assert_eq!((difference, rows.len()), (None, lines.len()));
    });
}
