//! Upgrades that add and drop a sink. It gets each epoch of the programs that have it, and is left with nothing pending.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use async_trait::async_trait;
use futures::future::LocalBoxFuture;
use weir::ledger::Ledger;
use weir::{Commit, Epoch, Generation, Pipeline, Sink, Transaction};
use weir_catalog::job::JobRelease;
use weir_catalog::ledger::ListPrepared;
use weir_simulator::{Process, check_seeds};
use weir_testing::{TestCluster, run};

use crate::upgrades::job::{Counted, NUMBERS, counts, expect_rounds, note, send_round, settle, version};
use crate::upgrades::refusals::{Narrow, refuse};

const SECOND: Duration = Duration::from_secs(1);
const LEDGER: &[&str] = &["table counts", "sink ledger"];

fn without_ledger(pipeline: &Pipeline) {
    drop(counts(pipeline));
}

/// Which rounds the ledger has. Each must be whole.
async fn rounds(cluster: &TestCluster) -> Vec<u64> {
    let count = |row: &String| row.split(' ').nth(1).unwrap().parse().unwrap();
    let mut counts: Vec<u64> = cluster.rows("counts").await.iter().map(count).collect();
    counts.sort();
    let rounds = counts.chunk_by(|one, other| one == other);
    rounds.inspect(|round| assert_eq!(round.len() as u64, NUMBERS)).map(|round| round[0]).collect()
}

async fn count_a_round(cluster: &TestCluster) {
    settle(cluster).await;
    send_round(cluster).await;
    settle(cluster).await;
}

#[test]
fn the_ledger_can_be_added_dropped_and_added_again() {
    run(without_ledger, async |cluster| {
        count_a_round(cluster).await;
        cluster.upgrade(version(0), &[]).await.unwrap();
        count_a_round(cluster).await;
        assert_eq!(rounds(cluster).await, [2]);

        refuse(cluster, without_ledger, "--drop 'sink ledger'").await;
        cluster.upgrade(without_ledger, LEDGER).await.unwrap();
        count_a_round(cluster).await;
        cluster.upgrade(version(0), &[]).await.unwrap();
        count_a_round(cluster).await;
        cluster.crash_a_machine();
        count_a_round(cluster).await;
        assert_eq!(rounds(cluster).await, [2, 4, 5]);
    });
}

#[test]
fn a_dropped_sink_first_gets_what_was_decided_and_keeps_nothing_pending() {
    for point in ["coordinator-before-decision", "coordinator-after-decision"] {
        check_seeds(0..4, async move |simulation| {
            let cluster = &TestCluster::on(simulation.clone(), version(0)).await;
            count_a_round(cluster).await;
            let all = cluster.machines().iter().flat_map(|machine| machine.processes());
            let coordinators: Vec<_> = all.filter(|process| process.name().starts_with("coordinator")).collect();
            let victims = coordinators.clone();
            simulation.at_crash_point(point, move |_| victims.iter().for_each(Process::stop));
            simulation.until(60 * SECOND, "the outage", || !coordinators[0].is_running()).await;
            let decided = cluster.look_up("count", "0", None).await.unwrap().epoch;

            cluster.upgrade(without_ledger, LEDGER).await.unwrap();
            settle(cluster).await;
            coordinators.iter().for_each(Process::start);
            count_a_round(cluster).await;
            assert!(cluster.report().await.unwrap().committed > decided);
            assert_eq!(cluster.epoch().await, decided);
            assert_eq!(cluster.tool().meta.query(ListPrepared).await, []);
        });
    }
}

/// The workers pre-commit to the new sink, and the coordinator dies each time that it would decide.
#[test]
fn going_back_clears_a_sink_that_never_got_an_epoch() {
    run(without_ledger, async |cluster| {
        count_a_round(cluster).await;
        let (simulation, meta) = (cluster.simulation().clone(), cluster.tool().meta);
        let old = cluster.report().await.unwrap().committed;
        cluster.upgrade(version(0), &[]).await.unwrap();
        while meta.query(JobRelease).await.next.is_some() {
            simulation.sleep(SECOND / 100).await;
        }
        let is_undone = Rc::new(Cell::new(false));
        let is_over = is_undone.clone();
        simulation.on_crash_point(move |name, process| {
            if name == "coordinator-before-decision" && !is_over.get() {
                process.crash();
            }
        });
        settle(cluster).await;
        while meta.query(ListPrepared).await.is_empty() {
            simulation.sleep(SECOND / 100).await;
        }
        cluster.upgrade(without_ledger, &[]).await.unwrap();
        is_undone.set(true);
        count_a_round(cluster).await;
        assert!(cluster.report().await.unwrap().committed > old);
        assert_eq!(meta.query(ListPrepared).await, []);
        assert_eq!(cluster.epoch().await, Epoch(0));

        cluster.upgrade(version(0), &[]).await.unwrap();
        count_a_round(cluster).await;
        assert_eq!(rounds(cluster).await, [3]);
    });
}

#[test]
fn going_back_clears_such_a_sink_though_it_is_down_for_a_while() {
    go_back_during_an_outage(1);
}

#[test]
fn going_back_clears_such_a_sink_though_a_second_program_has_never_reached_it() {
    go_back_during_an_outage(2);
}

/// To Weir, a program whose sink is broken for good looks the same.
#[test]
fn going_back_leaves_its_transactions_behind_only_when_it_is_told_to() {
    go_back_when_told_to(false);
}

/// Then there is no error for the status to show.
#[test]
fn so_it_does_if_that_sink_never_answers() {
    go_back_when_told_to(true);
}

fn go_back_when_told_to(is_silent: bool) {
    run(without_ledger, async move |cluster| {
        let sink = add_a_sink_that_collapses(cluster, 2).await;
        sink.is_silent.set(is_silent);
        cluster.upgrade(without_ledger, &[]).await.unwrap();
        cluster.simulation().sleep(30 * SECOND).await;
        let stalled = cluster.report().await.unwrap();
        let problem = stalled.problem.unwrap_or_default();
        assert!(is_silent || problem.contains("--drop 'transactions of collapsing'"), "{problem}");

        cluster.upgrade(without_ledger, &["transactions of collapsing"]).await.unwrap();
        count_a_round(cluster).await;
        assert!(cluster.report().await.unwrap().committed > stalled.committed && sink.has_pending.get());
    });
}

fn go_back_during_an_outage(programs: usize) {
    run(without_ledger, async move |cluster| {
        let sink = add_a_sink_that_collapses(cluster, programs).await;
        cluster.upgrade(without_ledger, &[]).await.unwrap();
        cluster.simulation().sleep(30 * SECOND).await;
        sink.is_down.set(false);
        count_a_round(cluster).await;
        assert!(!sink.has_pending.get(), "a transaction is left");
    });
}

/// So many `programs` in turn have a sink that goes down in its first epoch.
async fn add_a_sink_that_collapses(cluster: &TestCluster, programs: usize) -> Rc<Collapsing> {
    cluster.expect_failures();
    let sink = Rc::new(Collapsing::default());
    let added = sink.clone();
    let with_sink = move |pipeline: &Pipeline| {
        without_ledger(pipeline);
        pipeline.sink("collapsing", added.clone());
    };
    for _ in 0..programs {
        cluster.upgrade(with_sink.clone(), &[]).await.unwrap();
        cluster.simulation().until(60 * SECOND, "a pre-commit", || sink.is_down.get()).await;
    }
    sink
}

/// Goes down as it takes a transaction.
#[derive(Default)]
struct Collapsing {
    is_down: Cell<bool>,
    is_silent: Cell<bool>,
    has_pending: Cell<bool>,
    /// Its answers when it is asked for its last epoch, from the back.
    last_epochs: std::cell::RefCell<Vec<weir::Epoch>>,
}

#[async_trait(?Send)]
impl Sink for Collapsing {
    fn pre_commit(&self, _: Transaction) -> LocalBoxFuture<'static, Result<()>> {
        self.has_pending.set(true);
        self.is_down.set(true);
        Box::pin(async { bail!("the connection was lost") })
    }

    fn buffered_bytes(&self) -> u64 {
        0
    }

    async fn last_epoch(&self) -> Result<Option<weir::Epoch>> {
        Ok(self.last_epochs.borrow_mut().pop())
    }

    async fn fence(&self, _: Generation) -> Result<()> {
        if self.is_silent.get() {
            std::future::pending::<()>().await;
        }
        ensure!(!self.is_down.get(), "connection refused");
        Ok(())
    }

    async fn commit(&self, _: Commit<'_>) -> Result<()> {
        unreachable!("no pre-commit has succeeded")
    }

    async fn abort_before(&self, _: Generation) -> Result<()> {
        self.has_pending.set(false);
        Ok(())
    }
}

#[test]
fn a_sink_that_has_an_epoch_which_the_job_never_gave_it_is_refused_before_an_upgrade_and_after_it() {
    run(without_ledger, async move |cluster| {
        cluster.expect_failures();
        count_a_round(cluster).await;
        let sink = Rc::new(Collapsing::default());
        sink.last_epochs.replace(vec![weir::Epoch(1); 1000]);
        let added = sink.clone();
        let with_sink = move |pipeline: &Pipeline| {
            without_ledger(pipeline);
            pipeline.sink("collapsing", added.clone());
        };
        let refusal = format!("{:#}", cluster.upgrade(with_sink.clone(), &[]).await.unwrap_err());
        assert!(refusal.contains("is newer than this cluster"), "{refusal}");

        sink.last_epochs.borrow_mut().push(weir::Epoch(0));
        cluster.upgrade(with_sink, &[]).await.unwrap();
        settle(cluster).await;
        assert!(cluster.report().await.unwrap().problem.unwrap().contains("is newer than this cluster"));
        assert!(!sink.has_pending.get());
    });
}

#[test]
fn a_program_that_drops_the_ledger_and_never_works_loses_nothing() {
    let broken = |pipeline: &Pipeline| drop(note::<u8, i64>(counts(pipeline).map_values(|_| panic!("a bug")), "new"));
    run(version(0), async move |cluster| {
        cluster.expect_failures();
        count_a_round(cluster).await;
        let all = cluster.machines().iter().flat_map(|machine| machine.processes());
        let workers: Vec<_> = all.filter(|process| process.name().starts_with("worker")).collect();
        workers.iter().for_each(Process::stop);
        send_round(cluster).await;
        cluster.upgrade(broken, LEDGER).await.unwrap();
        settle(cluster).await;
        workers.iter().for_each(Process::start);
        settle(cluster).await;
        assert!(cluster.report().await.unwrap().problem.unwrap().contains("a bug"));
        cluster.upgrade(version(0), &[]).await.unwrap();
        expect_rounds(cluster, 2).await;
    });
}

#[test]
fn a_program_that_gives_one_table_two_shapes_is_refused() {
    let twice = |pipeline: &Pipeline| {
        let (ledger, (wide, narrow)) = (Ledger::new(pipeline), counts(pipeline).into_stream().tee());
        wide.map(|(number, count)| Counted(number, count, [0; 2])).write_to(ledger.table());
        narrow.map(|_| Narrow).write_to(ledger.table());
    };
    run(without_ledger, async move |cluster| {
        count_a_round(cluster).await;
        let refusal = format!("{:#}", cluster.upgrade(twice, &[]).await.unwrap_err());
        assert!(refusal.contains("`table counts` twice"), "{refusal}");
    });
}
