//! A million timers that are all due at one barrier.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir::{
    Commit, Current, Destination, Generation, Interrupt, Operator, Output, Pipeline, QueueBound, Result, Settings,
    Sink, Timers, Transaction, Watermarks,
};
use weir_runtime::Host;
use weir_testing::{TestCluster, run_with};

use crate::event_time::{Event, SECOND, advance, read, rescale, send, settings, write};

const KEYS: i64 = 1000;
const TIMERS_OF_A_KEY: i64 = 1000;
const TIMERS: usize = (KEYS * TIMERS_OF_A_KEY) as usize;
/// Half of it is for output, and the sink here takes a byte for each record.
const MEMORY_BUDGET: u64 = 60_000;

/// What the test sees of all workers.
#[derive(Default)]
struct Seen {
    prepared: RefCell<BTreeMap<Transaction, Vec<i64>>>,
    committed: RefCell<Vec<i64>>,
    most_buffered: Cell<usize>,
    /// The most timers that a worker fired without letting another of its tasks run.
    longest_burst: Cell<usize>,
}

struct Storm {
    timers: Timers<i64>,
    host: Host,
    burst: Rc<Cell<usize>>,
    seen: Rc<Seen>,
}

impl Operator for Storm {
    type Key = i64;
    type Input = (i64, ());
    type Output = i64;

    fn process(&mut self, key: Current<i64>, _: &(i64, ()), _: &mut Output<Self>) -> Result<(), Interrupt> {
        (0..TIMERS_OF_A_KEY).for_each(|number| self.timers.set(key, 1000 + number));
        Ok(())
    }

    fn on_timer(&mut self, key: Current<i64>, time: i64, output: &mut Output<Self>) -> Result<()> {
        if self.burst.replace(self.burst.get() + 1) == 0 {
            let burst = self.burst.clone();
            self.host.spawn(async move { burst.set(0) }).detach();
        }
        self.seen.longest_burst.update(|longest| longest.max(self.burst.get()));
        output.emit(key, *key * TIMERS_OF_A_KEY + time - 1000);
        Ok(())
    }
}

#[derive(Clone)]
struct Numbers {
    buffer: Rc<RefCell<Vec<i64>>>,
    seen: Rc<Seen>,
}

impl Destination<i64> for Numbers {
    fn name(&self) -> String {
        "numbers".to_owned()
    }

    fn write(&mut self, records: &[i64]) -> Result<()> {
        self.buffer.borrow_mut().extend(records);
        self.seen.most_buffered.update(|most| most.max(self.buffer.borrow().len()));
        Ok(())
    }
}

#[async_trait(?Send)]
impl Sink for Numbers {
    fn pre_commit(&self, transaction: Transaction) -> LocalBoxFuture<'static, Result<()>> {
        self.seen.prepared.borrow_mut().insert(transaction, self.buffer.take());
        Box::pin(std::future::ready(Ok(())))
    }

    fn buffered_bytes(&self) -> u64 {
        self.buffer.borrow().len() as u64
    }

    async fn fence(&self, _: Generation) -> Result<()> {
        Ok(())
    }

    async fn commit(&self, commit: Commit<'_>) -> Result<()> {
        let mut prepared = self.seen.prepared.borrow_mut();
        self.seen
            .committed
            .borrow_mut()
            .extend(commit.transactions.iter().flat_map(|it| prepared.remove(it)).flatten());
        Ok(())
    }

    async fn abort_before(&self, _: Generation) -> Result<()> {
        Ok(())
    }
}

/// All results go to one worker, so that the others can only know by being told that its memory is full.
fn job(pipeline: &Pipeline, seen: &Rc<Seen>) {
    let (events, rejected) = read(pipeline, "events", Watermarks::with_lateness(Duration::ZERO));
    write(pipeline, [rejected]);
    let numbers = Numbers { buffer: Rc::default(), seen: seen.clone() };
    pipeline.sink("numbers", Rc::new(numbers.clone()));
    let host = pipeline.environment().host.clone();
    (events.filter(|event| event.key >= 0).key_by(|event| (event.key, ())))
        .process("storm", |setup| Storm { timers: setup.timers(), host, burst: Rc::default(), seen: seen.clone() })
        .into_stream()
        .key_by_unordered(|(_, number)| (0u8, number))
        .into_stream()
        .map(|(_, number)| number)
        .write_to(numbers);
}

async fn until_committed(cluster: &TestCluster, seen: &Seen, count: usize) {
    cluster.simulation().until(120 * SECOND, "timers fire", || seen.committed.borrow().len() >= count).await;
}

#[test]
fn a_million_timers_fire_once_each_in_bounded_slices_and_bounded_memory_through_a_rescale() {
    let seen = Rc::new(Seen::default());
    let watched = seen.clone();
    let settings =
        Settings { memory_budget: MEMORY_BUDGET, queue_bound: Some(QueueBound::Bytes(8 << 10)), ..settings() };
    run_with(
        settings,
        move |pipeline| job(pipeline, &watched),
        async move |cluster| {
            send(cluster, "events", (0..KEYS).map(|key| (key as u32 % 4, Event { id: key, time: 0, key }))).await;
            cluster.commit().await;
            advance(cluster, "events", 5000).await;
            until_committed(cluster, &seen, TIMERS / 3).await;
            assert_eq!(cluster.report().await.unwrap().recoveries.len(), 1, "the storm made the job restart");
            assert!(seen.committed.borrow().len() < TIMERS / 2);

            // The watermark has not reached it yet, but timers after it have fired.
            send(cluster, "events", [(0, Event { id: 7, time: 1001, key: 0 })]).await;
            rescale(cluster, 3);
            until_committed(cluster, &seen, TIMERS).await;
            assert_eq!(cluster.rows("lines").await, ["late 7"]);

            let mut committed = seen.committed.take();
            committed.sort();
            assert!(committed.into_iter().eq(0..TIMERS as i64));
            assert!(seen.longest_burst.get() <= 32 * 512, "{} timers without a pause", seen.longest_burst.get());
            assert!(seen.most_buffered.get() < 100_000, "{} results in memory", seen.most_buffered.get());
        },
    );
}
