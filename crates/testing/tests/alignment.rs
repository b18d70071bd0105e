//! Barriers when the input, a link or a sink is slow.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir::ledger::Ledger;
use weir::{Commit, Destination, Generation, Pipeline, QueueBound, Result, Settings, Sink, Transaction};
use weir_engine::report::{Delay, Straggler};
use weir_runtime::Host;
use weir_testing::{TestCluster, run, run_with};

use crate::number::Number;

const SECOND: Duration = Duration::from_secs(1);

/// What the test sees of, and does to, all workers' sinks.
#[derive(Default)]
struct Tap {
    pre_commit_time: Cell<Duration>,
    /// The epoch and the number of records of each transaction.
    pre_commits: RefCell<Vec<(u64, u64)>>,
    written: Cell<u64>,
}

/// A sink that takes a byte of memory for each record.
#[derive(Clone)]
struct Tapped {
    tap: Rc<Tap>,
    host: Host,
    records: Rc<Cell<u64>>,
}

impl Destination<u64> for Tapped {
    fn name(&self) -> String {
        "tapped".to_owned()
    }

    fn write(&mut self, records: &[u64]) -> Result<()> {
        self.records.update(|count| count + records.len() as u64);
        self.tap.written.update(|count| count + records.len() as u64);
        Ok(())
    }
}

#[async_trait(?Send)]
impl Sink for Tapped {
    fn pre_commit(&self, transaction: Transaction) -> LocalBoxFuture<'static, Result<()>> {
        self.tap.pre_commits.borrow_mut().push((transaction.epoch.0, self.records.take()));
        Box::pin(futures::FutureExt::map(self.host.sleep(self.tap.pre_commit_time.get()), Ok))
    }

    fn buffered_bytes(&self) -> u64 {
        self.records.get()
    }

    async fn fence(&self, _: Generation) -> Result<()> {
        Ok(())
    }

    async fn commit(&self, _: Commit<'_>) -> Result<()> {
        Ok(())
    }

    async fn abort_before(&self, _: Generation) -> Result<()> {
        Ok(())
    }
}

/// Sends each number through an exchange, to the ledger and to the tapped sink.
fn copying(tap: &Rc<Tap>) -> impl Fn(&Pipeline) + use<> {
    let tap = tap.clone();
    move |pipeline| {
        let read =
            weir::log::read(pipeline, "numbers", |record| str::from_utf8(record.value.unwrap()).unwrap().parse());
        let (numbers, copies) = read.key_by(|number| (number.unwrap(), ())).into_stream().map(|(key, ())| key).tee();
        numbers.map(Number).write_to(Ledger::new(pipeline).table());
        let sink = Tapped { tap: tap.clone(), host: pipeline.environment().host.clone(), records: Rc::default() };
        pipeline.sink("tapped", Rc::new(sink.clone()));
        copies.write_to(sink);
    }
}

fn settings() -> Settings {
    Settings { workers: 5, interval: SECOND, partitions: 4, ..Settings::default() }
}

async fn send(cluster: &TestCluster, numbers: std::ops::Range<u64>) {
    cluster.send_all("numbers", numbers.map(|number| (number.to_string(), number.to_string()))).await;
}

async fn expect_each_once(cluster: &TestCluster, count: u64) {
    let mut expected: Vec<_> = (0..count).map(|number| number.to_string()).collect();
    expected.sort();
    assert!(cluster.rows("numbers").await == expected);
}

async fn next_straggler(cluster: &TestCluster) -> Straggler {
    let looking = async {
        loop {
            cluster.simulation().sleep(SECOND / 10).await;
            if let Some(straggler) = cluster.report().await.and_then(|report| report.straggler) {
                return straggler;
            }
        }
    };
    cluster.simulation().within(60 * SECOND, "a slow checkpoint", looking).await
}

#[test]
fn barriers_go_on_through_empty_partitions_and_a_log_that_does_not_answer() {
    run(copying(&Rc::default()), async |cluster| {
        send(cluster, 0..1).await;
        let first = cluster.commit().await;
        cluster.machines().iter().for_each(|machine| machine.process("log").pause());
        cluster.simulation().sleep(20 * SECOND).await;
        assert!(cluster.epoch().await.0 >= first.0 + 15);
    });
}

#[test]
fn epochs_carry_records_though_each_checkpoint_outlasts_the_interval() {
    let tap = Rc::new(Tap { pre_commit_time: Cell::new(3 * SECOND), ..Tap::default() });
    run(copying(&tap), async move |cluster| {
        let first = cluster.commit().await.0 + 2;
        for round in 0..30 {
            send(cluster, 100 * round..100 * (round + 1)).await;
            cluster.simulation().sleep(SECOND).await;
        }
        let last = cluster.epoch().await.0;
        assert!(last >= first + 5);
        for epoch in first..=last {
            assert!(tap.pre_commits.borrow().iter().any(|&(of, records)| of == epoch && records > 0), "{epoch}");
        }
        expect_each_once(cluster, 3000).await;
    });
}

#[test]
fn while_a_sink_stalls_for_five_minutes_no_barriers_pile_up_and_the_input_waits_in_the_log() {
    const BUDGET: u64 = 8000;
    let tap = Rc::new(Tap::default());
    run_with(Settings { memory_budget: BUDGET, ..settings() }, copying(&tap), async move |cluster| {
        cluster.commit().await;
        tap.pre_commit_time.set(300 * SECOND);
        let straggler = next_straggler(cluster).await;
        assert!(matches!(straggler.cause, Delay::Upload), "{straggler}");
        tap.pre_commit_time.set(Duration::ZERO);

        send(cluster, 0..30_000).await;
        cluster.simulation().sleep(290 * SECOND).await;
        assert_eq!(tap.pre_commits.borrow().iter().map(|(epoch, _)| *epoch).max(), Some(straggler.epoch.0));
        assert!(tap.written.get() < 5 * BUDGET / 2 / 4, "{} rows are in memory", tap.written.get());
        expect_each_once(cluster, 30_000).await;
        assert_eq!(cluster.report().await.unwrap().recoveries.len(), 1);
    });
}

#[test]
fn a_barrier_that_falls_inside_a_read_leaves_the_rest_for_the_next_epoch() {
    let tap = Rc::new(Tap::default());
    run_with(
        Settings { queue_bound: Some(QueueBound::Bytes(16)), ..settings() },
        copying(&tap),
        async move |cluster| {
            cluster.commit().await;
            cluster.machines()[4].set_link_delay(SECOND / 20);
            send(cluster, 0..8000).await;
            for _ in 0..2 {
                cluster.simulation().sleep(3 * SECOND).await;
                assert!(cluster.simulation().times_reached("barrier-falls-inside-a-read") > 0);
                cluster.machines()[0].process("worker-0").crash();
            }
            expect_each_once(cluster, 8000).await;
        },
    );
}

#[test]
fn the_report_names_a_worker_that_holds_back_its_barrier() {
    run(copying(&Rc::default()), async |cluster| {
        let first = cluster.commit().await;
        let ([.., silent, waiting], simulation) = (cluster.machines(), cluster.simulation()) else { unreachable!() };
        // Just before the next barrier. Cut a whole interval earlier, it may have its verdict before the checkpoint is slow.
        simulation.sleep(SECOND * 3 / 4).await;
        simulation.cut_one_way(silent, waiting);
        let straggler = next_straggler(cluster).await;
        assert!(straggler.epoch > first && straggler.worker.ends_with(waiting.name()), "{straggler}");
        assert!(matches!(&straggler.cause, Delay::Barrier(from) if from.ends_with(silent.name())), "{straggler}");
    });
}
