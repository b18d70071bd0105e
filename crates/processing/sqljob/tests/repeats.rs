//! All views count the same copy of an id, whenever they were added.

use std::time::Duration;

use weir_simulator::check_seeds;
use weir_views::Plan;

use crate::stories::keep_log_for;
use crate::trial::{PARTITIONS, Record, Trial, settings};

const FIRST: &str = "
    CREATE SOURCE events (id BIGINT NOT NULL, units BIGINT NOT NULL)
        WITH (topic = 'events', dedup_by = 'id', dedup_for = '1 minute');
    CREATE MATERIALIZED VIEW first AS SELECT sum(units), count(*) FROM events";
const LATER: &str = "CREATE MATERIALIZED VIEW later AS SELECT sum(units), count(*) FROM events WHERE id >= 0";

/// The ids 0 to 399. Copies with other units have other keys, and so lie in any partitions.
fn copies(units: u64) -> impl Iterator<Item = Record> {
    (0..400).map(move |id| (format!("{id} {units}"), Some(format!(r#"{{"id":{id},"units":{units}}}"#))))
}

#[test]
fn a_later_view_counts_the_copies_that_the_first_did_though_their_ids_are_long_forgotten() {
    check_seeds(0..2, async |simulation| {
        let trial = Trial::start(&simulation, settings(), FIRST).await;
        trial.send("events", copies(1)).await;
        trial.settle().await;
        trial.send("events", (1000..1003).flat_map(copies)).await;
        assert_eq!(trial.view("first").await.unwrap(), ["400|400"]);
        simulation.sleep(Duration::from_secs(700)).await;
        trial.send("events", copies(10).chain(copies(200))).await;
        trial.cluster.crash_a_machine();
        let first = trial.view("first").await.unwrap();
        assert!(first[0].ends_with("|800"), "{first:?}");

        trial.rescale(2);
        trial.upgrade(&format!("{FIRST}; {LATER}")).await.unwrap();
        assert_eq!(trial.view("later").await.unwrap(), first);
        assert_eq!(trial.view("first").await.unwrap(), first);
    });
}

#[test]
fn repeats_are_forgotten_when_their_records_have_expired() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), FIRST).await;
        let name = format!("repeats of node {:032x}", Plan::new(FIRST).unwrap().nodes[0].id);
        trial.send("events", copies(1).chain(copies(2))).await;
        for (age_ms, are_forgotten) in [(86_400_000, false), (1000, true)] {
            keep_log_for(&trial, age_ms).await;
            simulation.sleep(Duration::from_secs(320)).await;
            for partition in 0..PARTITIONS {
                let found = trial.cluster.look_up(&name, &partition.to_string(), None).await.unwrap();
                assert_eq!(found.states[0].entries.is_empty(), are_forgotten);
            }
        }
    });
}
