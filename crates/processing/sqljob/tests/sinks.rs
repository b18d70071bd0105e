//! A sink's topic has the rows of its view, whatever upgrades do to either.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::stories::keep_log_for;
use crate::trial::{Record, Trial, settings};
use crate::way_back::expire;

const VIEW: &str = "CREATE SOURCE events (id BIGINT NOT NULL) WITH (topic = 'events');
    CREATE MATERIALIZED VIEW halves AS SELECT id / 2 AS half FROM events";
const SINK: &str = "CREATE SINK copy FROM halves WITH (topic = 'out')";

fn event(id: u64) -> Record {
    (id.to_string(), Some(format!(r#"{{"id":{id}}}"#)))
}

async fn records(trial: &Trial) -> Vec<Record> {
    trial.settle().await;
    trial.cluster.simulation().sleep(Duration::from_secs(2)).await;
    trial.records("out").await
}

#[test]
fn a_sink_that_comes_back_gives_all_rows_though_no_checkpoint_was_without_it() {
    let story = async |simulation: Simulation| {
        let with_sink = format!("{VIEW}; {SINK}");
        let trial = Trial::start(&simulation, settings(), &with_sink).await;
        trial.send("events", (0..10).map(event)).await;
        trial.settle().await;
        trial.rescale(0);
        trial.upgrade(VIEW).await.unwrap();
        trial.upgrade_dropping(&with_sink, "earlier records of out").await.unwrap();
        trial.upgrade(&with_sink).await.unwrap();
        trial.rescale(3);
        assert_eq!(records(&trial).await.len(), 20, "a new topic would lack rows");
        trial.upgrade(&with_sink.replace("id / 2", "(id + id) / 4")).await.unwrap();
        assert_eq!(records(&trial).await.len(), 20);
    };
    check_seeds(0..2, story);
    PlantedBug::new("sink-trusts-a-removed-one", "a new topic would lack rows").assert_caught(0..1, story);
}

#[test]
fn a_view_and_its_sink_keep_the_same_rows_when_only_one_is_new_and_records_have_expired() {
    let story = async |simulation: Simulation| {
        let trial = Trial::start(&simulation, settings(), VIEW).await;
        trial.send("events", (0..9000).map(event)).await;
        expire(&trial).await;
        keep_log_for(&trial, 86_400_000).await;
        let added = format!("{VIEW}; {SINK}");
        let renamed = added.replace("AS half", "AS share");
        for (id, statements) in (9000..).zip([added, renamed.clone(), renamed.replace("halves", "shares")]) {
            trial.upgrade_as_0_3_0(&statements, "events").await.unwrap();
            trial.send("events", [event(id)]).await;
            trial.rescale(simulation.number(1..=5) as usize);
            let name = if statements.contains("shares") { "shares" } else { "halves" };
            let in_topic = BTreeMap::from_iter(records(&trial).await).into_values().flatten().count();
            assert_eq!([trial.view(name).await.unwrap().len(), in_topic], [id as usize + 1; 2], "rows are missing");
        }
        trial.judge().await;
    };
    check_seeds(0..3, story);
    PlantedBug::new("sink-has-its-own-past", "rows are missing").assert_caught(0..1, story);
}
