//! Records that an operator makes up in `end_epoch`, while a barrier's windows take several epochs to fire.

use std::collections::BTreeMap;
use std::time::Duration;

use weir::{Current, Interrupt, Operator, Output, Pipeline, Settings, State, Timers, Watermarks, Windows};
use weir_testing::run_with;

use crate::event_time::{Event, SECOND, advance, disturb_storm, read, send, settings, write};

const KEYS: i64 = 3000;
const TICKERS: i64 = 4;

/// Each key that it has seen emits a new number in every epoch. Once the windows are firing, it also sets so many
/// timers that its own, earlier stage falls behind.
struct Ticker {
    /// How many numbers it has emitted, and how many epochs have ended since its first timer.
    counts: State<i64, (i64, Option<i64>)>,
    timers: Timers<i64>,
}

fn tick(key: Current<i64>, ticks: &mut i64, output: &mut Output<Ticker>) {
    *ticks += 1;
    output.emit(key, *ticks * TICKERS + *key);
}

impl Operator for Ticker {
    type Key = i64;
    type Input = (i64, ());
    type Output = i64;

    fn process(&mut self, key: Current<i64>, _: &(i64, ()), _: &mut Output<Self>) -> Result<(), Interrupt> {
        self.counts.get_mut(key);
        self.timers.set(key, 1000);
        Ok(())
    }

    fn on_timer(&mut self, key: Current<i64>, _: i64, output: &mut Output<Self>) -> weir::Result<()> {
        let (ticks, epochs) = &mut *self.counts.get_mut(key);
        epochs.get_or_insert(0);
        tick(key, ticks, output);
        Ok(())
    }

    fn end_epoch(&mut self, output: &mut Output<Self>) -> weir::Result<()> {
        self.counts.change_if(|_, _| true);
        self.counts.for_each_changed(|key, (ticks, epochs)| {
            tick(key, ticks, output);
            *epochs = epochs.map(|epochs| epochs + 1);
            if *epochs == Some(2) {
                (1..500).for_each(|time| self.timers.set(key, time));
            }
        });
        Ok(())
    }
}

/// Events and ticks all fall in the first second. Each key's window lists its ticks.
fn job(pipeline: &Pipeline) {
    let (events, rejected) = read(pipeline, "events", Watermarks::with_lateness(Duration::ZERO));
    let (events, copies) = events.filter(|event| event.key >= 0).tee();
    let ticks = (copies.filter(|event| event.key < TICKERS).key_by(|event| (event.key, ())))
        .process("ticker", |setup| Ticker { counts: setup.state("counts"), timers: setup.timers() });
    let (ticks, made) = ticks.into_stream().map(|(_, tick)| tick).tee();
    let (ticks, late) = ticks.timed(|_| 500);
    let lists = (ticks.map(|tick| (tick * 37 % KEYS, vec![tick])).merge(events.map(|event| (event.key, Vec::new()))))
        .window("lists", Windows::tumbling(SECOND), |pair| pair, |list, more| list.extend(more));
    let results = lists.into_stream().flat_map(|(_, (key, _, ticks))| {
        ticks.into_iter().map(|tick| format!("counted {tick}")).chain([format!("window {key}")])
    });
    let (made, late) = (made.map(|tick| format!("made {tick}")), late.map(|tick| format!("late {tick}")));
    write(pipeline, [results, made, late, rejected]);
}

fn check(is_disturbed: bool) {
    run_with(Settings { memory_budget: 4_000, batch_records: 3, ..settings() }, job, async move |cluster| {
        send(cluster, "events", (0..KEYS).map(|key| (key as u32 % 4, Event { id: key, time: 0, key }))).await;
        cluster.commit().await;
        advance(cluster, "events", 5000).await;
        if is_disturbed {
            disturb_storm(cluster).await;
        }
        cluster.simulation().sleep(30 * SECOND).await;
        assert!(cluster.simulation().times_reached("timers-wait-for-the-next-epoch") > 10);

        let (rows, mut numbers) = (cluster.rows("lines").await, BTreeMap::<&str, Vec<i64>>::new());
        for (kind, number) in rows.iter().map(|row| row.split_once(' ').unwrap()) {
            numbers.entry(kind).or_default().push(number.parse().unwrap());
        }
        let sorted = |kinds: &[&str]| {
            let mut all: Vec<i64> = kinds.iter().flat_map(|kind| numbers[kind].clone()).collect();
            all.sort();
            all
        };
        assert_eq!(numbers["window"].len(), KEYS as usize, "a window gives one result");
        assert!(sorted(&["window"]).into_iter().eq(0..KEYS));
        assert_eq!(sorted(&["counted", "late"]), sorted(&["made"]));
    });
}

#[test]
fn a_record_from_the_end_of_an_epoch_is_late_or_counted_while_timers_are_spread() {
    check(false);
}

#[test]
fn it_is_so_through_crashes_and_rescaling() {
    check(true);
}
