//! `dedup_for` goes by time that has really passed.

use std::time::Duration;

use weir_simulator::simulate;

use crate::trial::{Trial, settings};

const COUNTS: &str = "
    CREATE SOURCE events (id BIGINT NOT NULL) WITH (topic = 'events', dedup_by = 'id', dedup_for = '2 minutes');
    CREATE MATERIALIZED VIEW counts AS SELECT count(*) FROM events";

#[test]
fn an_id_counts_again_after_its_horizon_and_not_after_a_jump_of_the_clocks() {
    simulate(0, async |simulation| {
        let trial = Trial::start(&simulation, settings(), COUNTS).await;
        for (jump_days, seconds, count) in [(0, 0, "1"), (365, 3, "1"), (-365, 3, "1"), (0, 140, "2")] {
            trial.cluster.machines().iter().for_each(|machine| machine.jump_clock(jump_days * 86_400_000));
            simulation.sleep(Duration::from_secs(seconds)).await;
            trial.send("events", [("1".to_owned(), Some(r#"{"id":1}"#.to_owned()))]).await;
            assert_eq!(trial.view("counts").await.unwrap(), [count]);
        }
    });
}
