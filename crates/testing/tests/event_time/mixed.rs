//! Operators that use every kind of state at once, with far too little memory, against a model.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir::{
    Current, Data, HeapSize, Interrupt, Operator, OrderedMap, Output, Pipeline, Replica, Settings, SpillingReplica,
    State, Timers, Watermarks,
};
use weir_simulator::{PlantedBug, Simulation, check_seeds};
use weir_testing::TestCluster;

use crate::event_time::{Event, PARTITIONS, SECOND, advance, read, rescale, send, settings, write};

const NAMES: i64 = 600;
const EVENTS_IN_A_ROUND: i64 = 2500;

thread_local! {
    /// What the budget and the sizes of values are multiplied by. Only a large snapshot is packed in several steps.
    static SCALE: Cell<usize> = const { Cell::new(1) };
}

#[derive(Default, Data)]
struct Name(String);

impl HeapSize for Name {
    fn heap_bytes(&self) -> usize {
        self.0.len()
    }
}

/// A hash of a key's events in their order, and ballast that grows and shrinks.
#[derive(Default, Data)]
struct History(i64, String);

impl History {
    fn add(&mut self, id: i64) -> i64 {
        *self = History((self.0 * 31 + id) % 1_000_003, "x".repeat(id as usize % 900 * SCALE.get()));
        self.0
    }
}

/// What an operator keeps borrowed while it waits for a page.
#[derive(Clone, Copy, PartialEq)]
enum Borrowed {
    Nothing,
    OwnValue,
    BroadcastValue,
    RecentValue,
    /// One of a table that the next operator reads too.
    SharedValue,
    /// The same, with an exchange between the two.
    SharedAcrossStages,
}

struct Mixed {
    simulation: Simulation,
    borrowed: Borrowed,
    histories: State<i64, History>,
    /// The ids that `end_epoch` has yet to emit.
    open: State<i64, Vec<i64>>,
    queue: OrderedMap<i64, i64, ()>,
    timers: Timers<i64>,
    names: SpillingReplica<i64, Name>,
    ticks: Replica<i64, i64>,
}

impl Operator for Mixed {
    type Key = i64;
    type Input = (i64, i64);
    /// A line, and the id of the event that it is about.
    type Output = (String, Option<i64>);

    fn process(&mut self, key: Current<i64>, event: &(i64, i64), out: &mut Output<Self>) -> Result<(), Interrupt> {
        let &(time, id) = event;
        let oldest = if id % 3 == 0 { self.queue.range(key, ..).next_lowest()?.map(|it| it.0) } else { None };
        if id % 5 == 0 {
            assert!(self.names.get(&(id / 5 % NAMES))?.is_some(), "a name is lost");
        }
        // So that barriers come while there is more to do.
        self.simulation.keep_busy(Duration::from_millis(1));
        match oldest {
            Some(oldest) => self.queue.remove(key, &oldest),
            None => self.queue.insert(key, &id, &()),
        }
        if id % 97 == 0 {
            let _tick = self.ticks.get(&0).filter(|_| self.borrowed == Borrowed::BroadcastValue);
            self.histories.change_if(|other, _| *other % 50 == 0);
        }
        if id % 11 == 0 {
            let _history = self.histories.get(key).filter(|_| self.borrowed == Borrowed::OwnValue);
            self.names.get_recent(&(id % NAMES));
        }
        let hash = self.histories.get_mut(key).add(id);
        if id % 7 == 0 {
            self.histories.remove(key);
        }
        self.open.get_mut(key).push(id);
        self.timers.set(key, time + 1 + id % 3000);
        out.emit(key, (format!("event {id} {hash} {oldest:?}"), Some(id)));
        burst(id).for_each(|id| out.emit(key, (String::new(), Some(id))));
        Ok(())
    }

    fn on_timer(&mut self, key: Current<i64>, time: i64, out: &mut Output<Self>) -> weir::Result<()> {
        let before = self.histories.get(key).map(|history| history.0);
        if time % 701 == 0 {
            self.histories.change_if(|_, _| false);
        }
        assert_eq!(self.histories.get(key).map(|history| history.0), before);
        out.emit(key, (format!("timer {} {time}", *key), None));
        Ok(())
    }

    fn end_epoch(&mut self, out: &mut Output<Self>) -> weir::Result<()> {
        let is_shared = matches!(self.borrowed, Borrowed::SharedValue | Borrowed::SharedAcrossStages);
        let mut kept = (0..NAMES).take_while(|_| is_shared).find_map(|name| self.names.get_recent(&name));
        self.open.for_each_changed(|key, ids| {
            for id in ids.drain(..) {
                if id % 50 == 0 && !is_shared {
                    let name = self.names.get_recent(&(id / 5 % NAMES)).expect("it was asked for in this epoch");
                    kept = Some(name).filter(|_| self.borrowed == Borrowed::RecentValue);
                }
                out.emit(key, (format!("ended {id}"), None));
            }
        });
        drop(kept);
        self.open.remove_changed_if(Vec::is_empty);
        Ok(())
    }
}

/// The ids that follow an event's own. Now and then they fill several batches.
fn burst(id: i64) -> std::ops::Range<i64> {
    0..if id % 1009 == 0 { 5000 } else { 0 }
}

/// It is in the same stage, so it gets records while it waits.
struct Follower(State<i64, History>, Option<SpillingReplica<i64, Name>>);

impl Operator for Follower {
    type Key = i64;
    type Input = (String, Option<i64>);
    type Output = String;

    fn process(&mut self, key: Current<i64>, input: &Self::Input, out: &mut Output<Self>) -> Result<(), Interrupt> {
        let (line, id) = input;
        if let Some(names) = self.1.as_mut().filter(|_| line.starts_with("ended")) {
            assert!(names.get(&(*key % NAMES))?.is_some(), "a name is lost");
        }
        if id.is_some_and(|id| id % 997 == 0) {
            self.0.change_if(|_, _| false);
        }
        let hash = id.map_or(0, |id| self.0.get_mut(key).add(id));
        if !line.is_empty() {
            out.emit(key, format!("{line} {hash}"));
        }
        Ok(())
    }
}

fn job(pipeline: &Pipeline, simulation: &Simulation, borrowed: Borrowed) {
    let (events, rejected) = read(pipeline, "events", Watermarks::with_lateness(Duration::ZERO));
    let (events, ticks) = events.tee();
    let ticks = ticks.into_stream().key_by_unordered(|_| (0, ())).broadcast("ticks", |count, ()| *count += 1);
    let names = weir::log::read(pipeline, "names", |record| str::from_utf8(record.value.unwrap()).unwrap().parse());
    let names = names.key_by_unordered(|number: Result<i64, _>| (number.unwrap(), ()));
    let names = names.spilling_broadcast("list of names", |name: &mut Name, ()| name.0 = "x".repeat(800 * SCALE.get()));
    let mixed = events.filter(|event| event.key >= 0).key_by(|event| (event.key, event.id)).process("mixed", |setup| {
        let (histories, open, queue) = (setup.state("histories"), setup.state("open"), setup.ordered_map("queue"));
        let (timers, names, ticks) = (setup.timers(), setup.read_spilling(&names), setup.read(&ticks));
        Mixed { simulation: simulation.clone(), borrowed, histories, open, queue, timers, names, ticks }
    });
    let is_apart = borrowed == Borrowed::SharedAcrossStages;
    let mixed = if is_apart { mixed.into_stream().key_by_unordered(|pair| pair) } else { mixed };
    let lines = mixed.process("follower", |setup| {
        Follower(
            setup.state("histories"),
            (is_apart || borrowed == Borrowed::SharedValue).then(|| setup.read_spilling(&names)),
        )
    });
    write(pipeline, [lines.into_stream().map(|(_, line)| line), rejected]);
}

#[derive(Default)]
struct Model {
    histories: [BTreeMap<i64, History>; 2],
    queues: BTreeMap<i64, BTreeSet<i64>>,
    lines: BTreeSet<String>,
}

impl Model {
    fn add(&mut self, Event { id, time, key }: Event) {
        let queue = self.queues.entry(key).or_default();
        let oldest = if id % 3 == 0 { queue.pop_first() } else { None };
        queue.extend(oldest.is_none().then_some(id));
        let [hash, whole] = self.histories.each_mut().map(|histories| histories.entry(key).or_default().add(id));
        if id % 7 == 0 {
            self.histories[0].remove(&key);
        }
        burst(id).for_each(|id| _ = self.histories[1].entry(key).or_default().add(id));
        let timer = format!("timer {key} {} 0", time + 1 + id % 3000);
        self.lines.extend([format!("event {id} {hash} {oldest:?} {whole}"), format!("ended {id} 0"), timer]);
    }
}

async fn story(simulation: Simulation, borrowed: Borrowed) {
    SCALE.set(if matches!(borrowed, Borrowed::OwnValue | Borrowed::BroadcastValue) { 30 } else { 1 });
    let memory_budget = simulation.pick(&[100_000, 400_000]) * SCALE.get() as u64;
    let queue_bound = (borrowed == Borrowed::SharedAcrossStages).then_some(weir::QueueBound::Bytes(4096));
    let (settings, busy) = (Settings { workers: 3, memory_budget, queue_bound, ..settings() }, simulation.clone());
    let cluster = TestCluster::on_with(simulation.clone(), settings, move |it| job(it, &busy, borrowed)).await;
    cluster.send_all("names", (0..NAMES).map(|name| ("", name.to_string()))).await;
    cluster.commit().await;
    let (mut model, keys) = (Model::default(), simulation.pick(&[1000, 6000]));
    for round in 0..6 {
        let ids = round * EVENTS_IN_A_ROUND..(round + 1) * EVENTS_IN_A_ROUND;
        let events = Vec::from_iter(ids.map(|id| Event { id, time: id, key: simulation.number(0..=keys) as i64 }));
        events.iter().for_each(|&event| model.add(event));
        for some in events.chunks(50) {
            send(&cluster, "events", some.iter().map(|&event| (event.key as u32 % PARTITIONS, event))).await;
            simulation.sleep(Duration::from_millis(simulation.number(0..=100))).await;
        }
        match simulation.number(0..=4) {
            0 => simulation.crash_at("worker-after-snapshot"),
            1 => simulation.crash_at("coordinator-after-decision"),
            2 => rescale(&cluster, simulation.pick(&[1, 2, 3])),
            _ => {}
        }
    }
    advance(&cluster, "events", 100_000).await;
    cluster.commit().await;
    simulation.sleep(20 * SECOND).await;
    let rows = cluster.rows("lines").await;
    let difference = rows.iter().zip(&model.lines).find(|(row, line)| row != line);
    assert_eq!((difference, rows.len()), (None, model.lines.len()), "the rows are not the model's");
}

#[test]
fn all_kinds_of_state_together_agree_with_a_model() {
    check_seeds(0..4, async |simulation| story(simulation, Borrowed::Nothing).await);
}

#[test]
fn an_operator_may_wait_with_its_own_value_borrowed() {
    check_seeds(0..2, async |simulation| story(simulation, Borrowed::OwnValue).await);
}

#[test]
fn an_operator_may_wait_with_a_broadcast_value_borrowed() {
    check_seeds(0..4, async |simulation| story(simulation, Borrowed::BroadcastValue).await);
}

#[test]
fn also_if_the_next_operator_needs_a_page_of_that_table() {
    check_seeds(0..4, async |simulation| story(simulation, Borrowed::SharedValue).await);
}

#[test]
fn also_if_that_operator_comes_after_an_exchange() {
    check_seeds(0..4, async |simulation| story(simulation, Borrowed::SharedAcrossStages).await);
}

#[test]
fn also_if_it_needs_another_page_of_that_very_table() {
    check_seeds(0..4, async |simulation| story(simulation, Borrowed::RecentValue).await);
}

#[test]
fn a_record_that_overtakes_its_queue_is_caught() {
    PlantedBug::new("record-overtakes-its-queue", "the rows are not the model's")
        .assert_caught(0..4, async |simulation| story(simulation, Borrowed::Nothing).await);
}
