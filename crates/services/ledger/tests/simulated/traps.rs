//! Ways in which other systems lost or doubled output. The numbers in brackets are their bug reports.

use weir_ledger::{
    ColumnType, Epoch, EpochFilter, Generation, Progress, ReadError, Refusal, RowBuffer, Scan, TableSchema,
};
use weir_simulator::{Simulation, check_seeds};

use crate::simulated::cluster::{Client, Cluster, SECOND, check_job, describe, id, integers, job_rows};

async fn start(simulation: &Simulation) -> (Cluster, Client) {
    let cluster = Cluster::start(simulation, 3, Some(3)).await;
    let client = cluster.client(simulation).await;
    client.declare_job().await;
    (cluster, client)
}

fn check(story: impl AsyncFn(Simulation) + Clone + Sync + 'static) {
    check_seeds(0..4, story);
}

/// Iceberg 14425, KAFKA-17754.
#[test]
fn late_commits_and_aborts_change_nothing() {
    check(async |simulation| {
        let (_, client) = start(&simulation).await;
        let first = client.prepare(1, 1, 0, 3).await;
        client.commit(&first).await;
        let second = client.prepare(1, 2, 1, 3).await;
        client.commit(&first).await;
        client.ledger.abort(&first.transactions).await.unwrap();
        assert_eq!(client.ledger.list_prepared().await, second.transactions);
        client.commit(&second).await;
        client.commit(&first).await;
        check_job(&client.reader.snapshot().await, &[first, second]).await;
    });
}

/// Iceberg 14090, FLINK-25920.
#[test]
fn an_epoch_short_of_one_transaction_stays_invisible_and_cannot_be_aborted() {
    check(async |simulation| {
        let (_, client) = start(&simulation).await;
        let epoch = client.prepare(1, 1, 0, 120).await;
        let (last, others) = epoch.transactions.split_last().unwrap();
        assert_eq!(client.ledger.commit(&epoch, others).await, Ok(Progress::Pending));
        check_job(&client.reader.snapshot().await, &[]).await;
        assert_eq!(client.ledger.list_prepared().await, [*last]);
        assert_eq!(client.ledger.abort(&[*last]).await, Err(Refusal::Decided(*last)));
        assert_eq!(client.ledger.commit(&epoch, &[*last]).await, Ok(Progress::Visible));
        check_job(&client.reader.snapshot().await, &[epoch]).await;
    });
}

#[test]
fn a_whole_epoch_waits_for_the_one_before() {
    check(later_epoch_first);
}

pub async fn later_epoch_first(simulation: Simulation) {
    let (_, client) = start(&simulation).await;
    let decided = [client.prepare(1, 1, 0, 2).await, client.prepare(1, 2, 1, 2).await];
    let progress = client.ledger.commit(&decided[1], &decided[1].transactions).await;
    check_job(&client.reader.snapshot().await, &decided).await;
    assert_eq!(progress, Ok(Progress::Pending));
    client.commit(&decided[0]).await;
    assert_eq!(client.ledger.head().await, Epoch(2));
    check_job(&client.reader.snapshot().await, &decided).await;
}

/// Flink's Kafka sink logs this and carries on.
#[test]
fn more_can_be_committed_only_of_an_epoch_that_was_described() {
    check(async |simulation| {
        let (_, client) = start(&simulation).await;
        let (epoch, rival) = (client.prepare(1, 1, 0, 3).await, client.prepare(2, 1, 0, 1).await);
        let more = async |transactions| client.ledger.commit_more(Epoch(1), transactions).await;
        assert!(matches!(more(&epoch.transactions).await, Err(Refusal::Conflict { .. })));
        assert_eq!(client.ledger.commit(&epoch, &epoch.transactions[..1]).await, Ok(Progress::Pending));
        assert!(matches!(more(&rival.transactions).await, Err(Refusal::Conflict { .. })));
        assert_eq!(more(&epoch.transactions[2..]).await, Ok(Progress::Pending));
        assert_eq!(client.ledger.head().await, Epoch(0));
        for _ in 0..2 {
            assert_eq!(more(&epoch.transactions[1..2]).await, Ok(Progress::Visible));
        }
        check_job(&client.reader.snapshot().await, std::slice::from_ref(&epoch)).await;
    });
}

#[test]
fn committing_what_was_aborted_or_never_prepared_is_refused() {
    check(async |simulation| {
        let (_, client) = start(&simulation).await;
        let epoch = client.prepare(1, 1, 0, 2).await;
        let (aborted, unknown) = (id(1, 1, 1), id(1, 1, 7));
        client.ledger.abort(&[aborted, unknown]).await.unwrap();
        assert_eq!(client.ledger.commit(&epoch, &epoch.transactions).await, Err(Refusal::NotPrepared(aborted)));
        assert_eq!(client.ledger.commit(&describe(1, 0, &[unknown]), &[]).await, Err(Refusal::NotPrepared(unknown)));
        for late in [aborted, unknown] {
            assert_eq!(client.ledger.prepare(late, &job_rows(late)).await, Err(Refusal::IdUsed(late)));
        }
        assert_eq!(client.ledger.head().await, Epoch(0));
    });
}

/// Iceberg 10892: a job restarted from an old checkpoint.
#[test]
fn history_cannot_fork() {
    check(async |simulation| {
        let (_, client) = start(&simulation).await;
        let (first, rival) = (client.prepare(1, 2, 0, 2).await, client.prepare(2, 2, 0, 2).await);
        let (skipped, forked) = (client.prepare(2, 1, 0, 2).await, client.prepare(2, 3, 0, 2).await);
        for committed in [&first.transactions[..1], &first.transactions[1..]] {
            client.ledger.commit(&first, committed).await.unwrap();
            for other in [&rival, &skipped, &forked] {
                let outcome = client.ledger.commit(other, &other.transactions).await;
                assert!(matches!(outcome, Err(Refusal::Conflict { .. })), "{outcome:?}");
            }
        }
        check_job(&client.reader.snapshot().await, &[first]).await;
    });
}

/// RisingWave 26492, FLINK-31363.
#[test]
fn empty_transactions_are_kept_like_any_other() {
    check(async |simulation| {
        let (cluster, client) = start(&simulation).await;
        let empty = id(1, 1, 0);
        client.ledger.prepare(empty, &[]).await.unwrap();
        cluster.machines.iter().for_each(|machine| machine.cut_power());
        cluster.machines.iter().for_each(|machine| machine.start());
        assert_eq!(client.ledger.list_prepared().await, [empty]);
        client.commit(&describe(1, 0, &[empty])).await;
        client.commit(&describe(2, 1, &[])).await;
        assert_eq!(integers(&client.reader.snapshot().await, "epochs", &[0]).await, [[1], [2]]);
    });
}

/// FLINK-29509, Iceberg 16008.
#[test]
fn unpublished_epochs_survive_rescaling() {
    check(async |simulation| {
        let (_, client) = start(&simulation).await;
        let mut decided = Vec::new();
        for (generation, writers) in (1..).zip([120, 7, 200]) {
            client.ledger.fence(Generation(generation)).await.unwrap();
            decided.push(client.prepare(generation, generation, generation - 1, writers).await);
        }
        for epoch in &decided {
            client.commit(epoch).await;
            check_job(&client.reader.snapshot().await, &decided).await;
        }
    });
}

#[test]
fn a_writer_that_wakes_after_recovery_is_fenced() {
    check(frozen_writer);
}

pub async fn frozen_writer(simulation: Simulation) {
    let (cluster, client) = start(&simulation).await;
    let frozen = simulation.machine("writers").client("frozen");
    let (host, joining, late) = (frozen.host(), cluster.clone(), id(1, 1, 0));
    simulation.at_crash_point("ledger-before-prepare", |process| process.machine().set_link_delay(10 * SECOND));
    let preparing =
        frozen.host().spawn(async move { joining.client_on(host).await.ledger.prepare(late, &job_rows(late)).await });
    simulation.until(10 * SECOND, "the writer", || simulation.times_reached("ledger-before-prepare") > 0).await;
    client.ledger.fence(Generation(2)).await.unwrap();
    assert_eq!(client.ledger.list_prepared().await, []);
    frozen.machine().set_link_delay(Default::default());

    let fenced = Refusal::Fenced { generation: Generation(1), fence: Generation(2) };
    assert_eq!(preparing.await, Err(fenced.clone()), "an old generation got through");
    assert_eq!(client.ledger.fence(Generation(1)).await, Err(fenced));
    frozen.stop();
    simulation.sleep(300 * SECOND).await;
    assert_eq!(client.meta.query(weir_catalog::extents::Census).await.extents, 0, "its bytes were not collected");
}

#[test]
fn a_transaction_survives_the_loss_of_a_machine_between_its_write_and_its_prepare() {
    let summary = check_seeds(0..8, async |simulation| {
        let cluster = Cluster::start(&simulation, 5, None).await;
        let writer = simulation.machine("writers").client("writer");
        let (host, joining) = (writer.host(), cluster.clone());
        simulation.at_crash_point("ledger-before-prepare", |process| process.machine().set_link_delay(20 * SECOND));
        let preparing = writer.host().spawn(async move {
            let client = joining.client_on(host).await;
            client.declare_job().await;
            client.prepare(1, 1, 0, 1).await
        });
        simulation.until(10 * SECOND, "the writer", || simulation.times_reached("ledger-before-prepare") > 0).await;
        let lost = simulation.pick(&cluster.machines);
        lost.wipe();
        lost.start();
        simulation.sleep(15 * SECOND).await;
        writer.machine().set_link_delay(Default::default());

        let (epoch, client) = (preparing.await, cluster.client(&simulation).await);
        client.commit(&epoch).await;
        check_job(&client.reader.snapshot().await, &[epoch]).await;
    });
    assert!(summary.reached.contains_key("ledger-prepare-rewritten"), "no seed lost a store of the writer's");
}

#[test]
fn a_reader_that_is_cut_off_gives_no_answer() {
    check(async |simulation| {
        let (cluster, client) = start(&simulation).await;
        let mut decided = Vec::new();
        for (epoch, machine) in (1..).zip(&cluster.machines) {
            let cut_off = cluster.client_on(machine.client("reader").host()).await;
            cut_off.reader.snapshot().await;
            simulation.isolate(machine);
            decided.push(client.prepare(1, epoch, epoch - 1, 1).await);
            client.commit(&decided[decided.len() - 1]).await;
            assert!(simulation.host().timeout(10 * SECOND, cut_off.reader.snapshot()).await.is_err());
            simulation.heal();
            assert_eq!(cut_off.reader.snapshot().await.epoch(), Epoch(epoch));
            simulation.sleep(10 * SECOND).await;
        }
    });
}

#[test]
fn rows_of_another_schema_are_refused() {
    check(async |simulation| {
        let (_, client) = start(&simulation).await;
        let prepare = async |name: &str| {
            let mut buffer = RowBuffer::new(TableSchema::new(name).column("writer", ColumnType::Text));
            buffer.upsert().text("one").finish().unwrap();
            (client.ledger.prepare(id(1, 1, 0), &[buffer.clone()]).await, buffer)
        };
        let (outcome, buffer) = prepare("history").await;
        assert_eq!(outcome, Err(Refusal::WrongSchema("history".into())));
        assert_eq!(client.ledger.declare(buffer.schema()).await, outcome);
        assert_eq!(prepare("unknown").await.0, Err(Refusal::NoSuchTable("unknown".into())));
        assert!(matches!(prepare("epochs").await.0, Err(Refusal::InvalidSchema { .. })));
        assert_eq!(client.ledger.list_prepared().await, []);
    });
}

#[test]
fn an_expired_epoch_is_an_error_and_never_an_empty_answer() {
    check(async |simulation| {
        let (_, client) = start(&simulation).await;
        for epoch in 1..=5 {
            client.commit(&client.prepare(1, epoch * 2, epoch * 2 - 2, 1).await).await;
        }
        let snapshot = client.reader.snapshot().await;
        assert!(matches!(snapshot.as_of(Epoch(4)), Err(ReadError::Expired { oldest_kept: Epoch(6), .. })));
        assert!(matches!(snapshot.as_of(Epoch(7)), Err(ReadError::NoSuchEpoch(_))));
        assert!(matches!(snapshot.as_of(Epoch(11)), Err(ReadError::NoSuchEpoch(_))));
        for (from, through) in [(Some(4), Some(4)), (Some(4), None), (None, Some(4)), (None, Some(8)), (None, None)] {
            let epochs = EpochFilter { from: from.map(Epoch), through: through.map(Epoch) };
            let rows = snapshot.rows(&Scan { epochs, ..Scan::of("latest_changes") }).await;
            assert!(matches!(rows, Err(ReadError::Expired { .. })), "{rows:?}");
        }
        let epochs = EpochFilter { from: Some(Epoch(5)), through: None };
        let kept = snapshot.rows(&Scan { epochs, projection: Some(vec![2]), ..Scan::of("latest_changes") }).await;
        assert_eq!(kept.unwrap(), [6, 8, 10].map(|epoch| [weir_ledger::Value::Integer(epoch)]));
    });
}
