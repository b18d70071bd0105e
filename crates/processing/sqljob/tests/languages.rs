//! A job in SQL takes over again from the one in Rust that followed it.

use std::time::Duration;

use weir::ask::Changes;
use weir::ledger::Ledger;
use weir_ledger::Scan;
use weir_simulator::{Simulation, check_seeds};
use weir_sqljob::SqlJob;

use crate::trial::{Record, Trial, lay_out, settings};

const IDS: &str = "CREATE SOURCE events (id BIGINT NOT NULL) WITH (topic = 'events');
    CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM events";

fn event(id: u64) -> Record {
    (id.to_string(), Some(format!(r#"{{"id":{id}}}"#)))
}

/// Ten records come before a job in Rust takes over, which reads `topic`, and ten after.
async fn leave_sql(simulation: &Simulation, statements: &str, topic: &'static str) -> Trial {
    let trial = Trial::start(simulation, settings(), statements).await;
    trial.send("events", (0..10).map(event)).await;
    trial.settle().await;
    let in_rust = move |pipeline: &weir::Pipeline| {
        drop(weir::log::read(pipeline, topic, |_| ()));
        Ledger::new(pipeline);
    };
    trial.cluster.upgrade(in_rust, &[Changes::ANY_PART]).await.unwrap();
    simulation.sleep(Duration::from_secs(30)).await;
    trial.send("events", (10..20).map(event)).await;
    simulation.sleep(Duration::from_secs(30)).await;
    trial
}

async fn come_back(trial: &Trial, dropped: &str) -> Result<(), String> {
    let job =
        SqlJob::plan(&trial.jobs.borrow()[0].0, None, 2).unwrap().dropping(None, &[dropped.into()].into()).unwrap();
    trial.cluster.upgrade(lay_out(job, None), &["others", dropped]).await.map_err(|error| format!("{error:#}"))?;
    trial.cluster.simulation().sleep(Duration::from_secs(30)).await;
    Ok(())
}

#[test]
fn a_job_in_sql_comes_back_with_all_records_whether_or_not_the_one_in_rust_has_read_its_topic() {
    for topic in ["others", "events"] {
        check_seeds(0..1, async move |simulation| {
            let trial = leave_sql(&simulation, IDS, topic).await;
            come_back(&trial, "nothing").await.unwrap();
            trial.send("events", [event(20)]).await;
            assert_eq!(trial.view("total").await.unwrap(), ["210"]);
        });
    }
}

#[test]
fn a_job_in_sql_comes_back_and_lists_only_the_rejects_that_it_has_not_listed() {
    for topic in ["others", "events"] {
        check_seeds(0..1, async move |simulation| {
            let trial = leave_sql(&simulation, &IDS.replace("id BIGINT", "id BIGINT, missing INT"), topic).await;
            come_back(&trial, "nothing").await.unwrap();
            trial.send("events", [event(20)]).await;
            trial.settle().await;
            assert_eq!(trial.snapshot().await.rows(&Scan::of("rejects")).await.unwrap().len(), 21);
        });
    }
}

#[test]
fn a_sink_does_not_come_back_unasked_to_a_topic_with_rows_that_it_has_forgotten() {
    check_seeds(0..1, async |simulation| {
        let statements = format!("{IDS}; CREATE SINK totals FROM total WITH (topic = 'totals')");
        let trial = leave_sql(&simulation, &statements, "others").await;
        let refusal = come_back(&trial, "nothing").await.unwrap_err();
        assert!(refusal.contains("--drop 'earlier records of totals'"), "{refusal}");
        trial.delete_topic("totals").await;
        come_back(&trial, "earlier records of totals").await.unwrap();
        assert_eq!(trial.records("totals").await, [("{}".into(), Some(r#"{"sum":190}"#.into()))]);
    });
}
