//! Far more windows, sessions, joined records, timers and expiring values than fit in the workers' memory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir::{Current, Data, Expiring, Interrupt, Operator, Output, Pipeline, Settings, Timers, Watermarks, Windows};
use weir_simulator::{PlantedBug, Simulation, check_seeds};
use weir_testing::{TestCluster, run_with};

use crate::event_time::{Event, PARTITIONS, SECOND, advance, read, rescale, send, settings, write};
use crate::moving::{export, import};

const KEYS: i64 = 4000;
const BUDGET: u64 = 256 << 10;
const VALUE_BYTES: usize = 1000;

thread_local! {
    /// How many values are in memory.
    static VALUES: Cell<usize> = const { Cell::new(0) };
}

#[derive(Clone, Default, Data)]
struct Count(i64, String, #[weir(cache)] InMemory);

struct InMemory;

impl Default for InMemory {
    fn default() -> InMemory {
        VALUES.set(VALUES.get() + 1);
        InMemory
    }
}

impl Clone for InMemory {
    fn clone(&self) -> InMemory {
        Default::default()
    }
}

impl Drop for InMemory {
    fn drop(&mut self) {
        VALUES.set(VALUES.get() - 1);
    }
}

fn one(event: Event) -> (i64, Count) {
    (event.key, Count(1, "x".repeat(VALUE_BYTES), Default::default()))
}

/// Numbers each key's events. It remembers one for as long as its id says, and then a timer fires.
struct Numbering(Expiring<i64, Count>, Timers<i64>);

impl Operator for Numbering {
    type Key = i64;
    type Input = (i64, i64);
    type Output = String;

    fn process(
        &mut self,
        key: Current<i64>,
        &(time, id): &(i64, i64),
        out: &mut Output<Self>,
    ) -> Result<(), Interrupt> {
        let before = self.0.get(key).map_or(0, |count| count.0);
        let mut count = self.0.get_mut(key, time + id);
        assert_eq!(count.0, before);
        (count.0, count.1) = (before + 1, "x".repeat(VALUE_BYTES));
        self.1.set(key, time + id);
        out.emit(key, format!("event {} {time} {}", *key, count.0));
        Ok(())
    }

    fn on_timer(&mut self, key: Current<i64>, time: i64, out: &mut Output<Self>) -> weir::Result<()> {
        out.emit(key, format!("timer {} {time} {}", *key, self.0.get(key).is_some()));
        Ok(())
    }
}

fn numbering(pipeline: &Pipeline) {
    let (events, rejected) = read(pipeline, "events", Watermarks::with_lateness(Duration::ZERO));
    let lines = (events.filter(|event| event.key >= 0).key_by(|event| (event.key, event.id)))
        .process("number", |setup| Numbering(setup.expiring_state("counts"), setup.timers()));
    write(pipeline, [lines.into_stream().map(|(_, line)| line), rejected]);
}

fn windows_and_join(pipeline: &Pipeline) {
    let (events, rejected) = read(pipeline, "events", Watermarks::with_lateness(Duration::ZERO));
    let (events, for_windows) = events.filter(|event| event.key >= 0).tee();
    let ((lefts, rights), (for_sliding, for_sessions)) = (events.tee(), for_windows.tee());
    let windows = [
        (for_sliding, "window", Windows::sliding(20 * SECOND, 10 * SECOND)),
        (for_sessions, "session", Windows::sessions(10 * SECOND)),
    ];
    let windows = windows.map(|(events, name, windows)| {
        let counts = events.window(name, windows, one, |sum, more| sum.0 += more.0).into_stream();
        counts.map(move |(_, (key, window, count))| format!("{name} {key} {} {}", window.end, count.0))
    });
    let pairs = lefts.interval_join("join", rights, 1..=10_000, one, one, |_, _| ()).into_stream();
    write(pipeline, windows.into_iter().chain([pairs.map(|(time, (key, ()))| format!("pair {key} {time}")), rejected]));
}

async fn send_to_all(cluster: &TestCluster, time: i64) {
    send(cluster, "events", (0..KEYS).map(|key| (key as u32 % PARTITIONS, Event { id: 5000, time, key }))).await;
    cluster.commit().await;
}

/// Moves the watermark far on, and expects `lines` for each key.
async fn finish(cluster: &TestCluster, lines: &[&str]) {
    advance(cluster, "events", 100_000).await;
    let for_key = |key: i64| lines.iter().map(move |line| line.replace("KEY", &key.to_string()));
    expect(cluster, (0..KEYS).flat_map(for_key).collect()).await;
}

async fn expect(cluster: &TestCluster, mut lines: Vec<String>) {
    cluster.simulation().sleep(20 * SECOND).await;
    let rows = cluster.rows("lines").await;
    lines.sort();
    let difference = rows.iter().zip(&lines).find(|(row, line)| row != line);
    assert_eq!((difference, rows.len()), (None, lines.len()), "the rows are not the model's");
}

fn check_budget(job: fn(&Pipeline), lines: &'static [&str]) {
    run_with(Settings { workers: 2, memory_budget: BUDGET, ..settings() }, job, async |cluster| {
        for (time, workers) in [(0, 2), (1000, 1)] {
            rescale(cluster, workers);
            send_to_all(cluster, time).await;
            let bytes = VALUES.get() * VALUE_BYTES;
            assert!(bytes <= workers * BUDGET as usize, "{workers} workers have {bytes} bytes in memory");
        }
        rescale(cluster, 2);
        finish(cluster, lines).await;
        assert_eq!(VALUES.get(), 0, "values have stayed beyond their time");
    });
}

const NUMBERED: [&str; 4] = ["event KEY 0 1", "event KEY 1000 2", "timer KEY 5000 true", "timer KEY 6000 true"];

#[test]
fn windows_sessions_and_joins_keep_to_the_budget() {
    check_budget(
        windows_and_join,
        &["window KEY 10000 2", "window KEY 20000 2", "session KEY 11000 2", "pair KEY 1000"],
    );
}

#[test]
fn timers_and_expiring_values_keep_to_the_budget() {
    check_budget(numbering, &NUMBERED);
}

#[test]
fn they_carry_on_in_another_cluster_that_has_no_room_for_them() {
    let moved = Rc::new(RefCell::new(None));
    let slot = moved.clone();
    run_with(settings(), numbering, async move |cluster| {
        send_to_all(cluster, 0).await;
        send_to_all(cluster, 1000).await;
        let mut exported = export(cluster, numbering).await;
        // An export of 0.1.0 does not have a key's timers side by side.
        exported.1.sort_by_key(|(state, entry)| (state.clone(), Vec::from_iter(entry.iter().rev().copied())));
        slot.replace(Some(exported));
    });
    let settings = Settings { workers: 2, memory_budget: 50_000, awaits_import: true, ..settings() };
    run_with(settings, numbering, async move |cluster| {
        import(cluster, numbering, &moved.take().unwrap()).await;
        finish(cluster, &NUMBERED[2..]).await;
    });
}

async fn expiry_story(simulation: Simulation) {
    let settings = Settings { memory_budget: simulation.pick(&[20_000, 1 << 30]), ..settings() };
    let cluster = TestCluster::on_with(simulation.clone(), settings, numbering).await;
    let (mut model, mut timers, mut lines) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for time in (0..12_000).step_by(1000) {
        advance(&cluster, "events", time).await;
        cluster.commit().await;
        let keys = (0..200).filter(|_| simulation.chance(0.3));
        let events = Vec::from_iter(keys.map(|key| (0, Event { id: simulation.number(1..=8000) as i64, time, key })));
        model.retain(|_, (until, _)| *until > time);
        for &(_, Event { id, key, .. }) in &events {
            let (until, count) = model.entry(key).or_insert((0, 0));
            (*until, *count) = ((time + id).max(*until), *count + 1);
            lines.push(format!("event {key} {time} {count}"));
            timers.insert((key, time + id), format!("timer {key} {} true", time + id));
        }
        send(&cluster, "events", events).await;
        if time % 3000 == 0 {
            simulation.crash_at("worker-after-snapshot");
            rescale(&cluster, simulation.pick(&[2, 3, 5]));
        }
        cluster.commit().await;
    }
    advance(&cluster, "events", 100_000).await;
    expect(&cluster, lines.into_iter().chain(timers.into_values()).collect()).await;
}

#[test]
fn a_value_expires_at_its_time_whenever_its_room_is_given_back() {
    check_seeds(0..4, expiry_story);
}

#[test]
fn one_that_counts_until_it_is_cleared_out_is_caught() {
    PlantedBug::new("value-counts-until-it-is-cleared", "the rows are not the model's")
        .assert_caught(0..4, expiry_story);
}
