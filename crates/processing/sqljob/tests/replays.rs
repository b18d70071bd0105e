//! What a checkpoint keeps of a replay, when something else than that replay takes it up.

use std::time::Duration;

use weir::ask::Changes;
use weir::ledger::Ledger;
use weir_simulator::check_seeds;

use crate::judge::covered;
use crate::trial::{Record, Trial, settings, view};

const TOTAL: &str = "CREATE SOURCE events (id BIGINT NOT NULL) WITH (topic = 'events');
    CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM events";
const COUNTS: &str = "CREATE MATERIALIZED VIEW counts AS SELECT count(*), max(id) FROM events";

fn event(id: u64) -> Record {
    (id.to_string(), Some(format!(r#"{{"id":{id}}}"#)))
}

#[test]
fn a_replay_keeps_its_place_when_a_fingerprint_is_dropped() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.send("events", (0..90_000).map(event)).await;
        trial.settle().await;
        let slowed = simulation.clone();
        simulation
            .on_fact(move |read: &weir_sqljob::HistoryRead| slowed.keep_busy(Duration::from_millis(read.0 as u64)));
        let end = trial.sent.borrow()[&("events".to_owned(), 0)].len();
        let dropped = format!("fingerprint of events, partition 0, offset {end}");
        trial.upgrade_dropping(&format!("{TOTAL}; {COUNTS}"), &dropped).await.unwrap();
        let is_behind =
            async || view(&trial.snapshot().await, "counts").await.is_err_and(|it| it.state.code() == "55000");
        trial.until("the view catches up", is_behind).await;
        let first = trial.snapshot().await.epoch();
        trial.until("it has come some way", async || trial.snapshot().await.epoch() > first).await;

        let (_, job) = trial.jobs.borrow().last().unwrap().clone();
        trial.cluster.upgrade(move |pipeline| job.lay_out(pipeline), &[&dropped]).await.unwrap();
        assert!(is_behind().await);
        assert_eq!(trial.view("counts").await.unwrap(), ["90000|89999"]);
    });
}

#[test]
fn a_job_in_rust_goes_on_where_one_in_sql_has_stopped() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.send("events", (0..10).map(event)).await;
        trial.settle().await;
        let in_rust = |pipeline: &weir::Pipeline| {
            drop(weir::log::read(pipeline, "events", |record| assert_eq!(record.key.unwrap().len(), 2)));
            Ledger::new(pipeline);
        };
        trial.cluster.upgrade(in_rust, &[Changes::ANY_PART]).await.unwrap();
        simulation.sleep(Duration::from_secs(30)).await;
        trial.send("events", (10..20).map(event)).await;
        trial.until("all is read", async || covered(&trial.snapshot().await).await.values().sum::<usize>() == 20).await;
        trial.cluster.commit().await;
    });
}
