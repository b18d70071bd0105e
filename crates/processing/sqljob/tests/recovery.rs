//! A job beyond its memory goes through a view's buckets in few round trips.

use std::time::Duration;

use weir::Settings;
use weir_simulator::check_seeds;

use crate::trial::{Trial, settings};

const ROWS: u128 = 30_000;
const JOB: &str = "CREATE SOURCE events (id TEXT NOT NULL) WITH (topic = 'events');
    CREATE MATERIALIZED VIEW ids AS SELECT id FROM events";

#[test]
fn a_quiet_job_with_distant_stores_commits_soon_after_a_crash() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, Settings { workers: 1, memory_budget: 8 << 20, ..settings() }, JOB).await;
        let noise = |number: u128| format!("{:032x}", (2 * number + 1).wrapping_pow(77));
        let event = |row| format!(r#"{{"id":"{}"}}"#, String::from_iter((8 * row..8 * row + 8).map(noise)));
        trial.send("events", (0..ROWS).map(|row| (row.to_string(), Some(event(row))))).await;
        trial.settle().await;
        // The worker would read from the store beside it.
        trial.cluster.machines()[0].process("store").stop();
        trial.cluster.machines().iter().for_each(|machine| machine.set_link_delay(Duration::from_millis(10)));
        simulation.sleep(Duration::from_secs(10)).await;

        let (epoch, began) = (trial.snapshot().await.epoch().0, simulation.elapsed());
        trial.cluster.machines()[0].process("worker-0").crash();
        trial.until("commits resume", async || trial.snapshot().await.epoch().0 > epoch + 2).await;
        let took = simulation.elapsed() - began;
        assert!(took < Duration::from_secs(12), "it took {took:?}");
        assert_eq!(trial.view("ids").await.unwrap().len(), ROWS as usize);
    });
}
