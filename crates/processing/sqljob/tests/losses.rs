//! A job whose records expire before it has read them.

use std::time::Duration;

use weir_kafka::TopicPartition;
use weir_ledger::{Epoch, Scan};
use weir_simulator::check_seeds;

use crate::starts::{event, expire_all, send};
use crate::trial::{PARTITIONS, Trial, settings, view};

const TOTAL: &str = "CREATE SOURCE events (id BIGINT NOT NULL) WITH (topic = 'events');
    CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events;";

/// Without the job's hold, the log expires as Apache Kafka's does. Ten more records follow those `ids`.
async fn lose(trial: &Trial, ids: std::ops::Range<u64>) {
    let simulation = trial.cluster.simulation();
    trial.rescale(0);
    simulation.sleep(Duration::from_secs(10)).await;
    let lifted = Vec::from_iter((0..PARTITIONS as i32).map(|number| (TopicPartition::new("events", number), -1)));
    trial.cluster.log().commit_offsets("hold:job", &lifted).await.unwrap();
    trial.send("events", ids.clone().map(event)).await;
    expire_all(trial).await;
    trial.send("events", (ids.end..ids.end + 10).map(event)).await;
    trial.rescale(3);
    let has_stopped =
        async || trial.cluster.report().await.and_then(|it| it.problem).is_some_and(|it| it.contains("skip-lost"));
    trial.until("the job stops", has_stopped).await;
}

#[test]
fn a_command_that_was_interrupted_excuses_no_later_loss() {
    check_seeds(0..2, async |simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.cluster.expect_failures();
        send(&trial, 0..100).await;
        trial.rescale(0);
        simulation.sleep(Duration::from_secs(10)).await;
        trial.cluster.abandon_skip_lost("events").await;
        lose(&trial, 100..150).await;
        simulation.sleep(Duration::from_secs(60)).await;
        let newest = trial.snapshot().await;
        assert_eq!(view(&newest, "total").await.unwrap(), ["100"]);
        assert!(newest.rows(&Scan::of("log_gaps")).await.unwrap().is_empty());
    });
}

#[test]
fn it_skips_them_only_when_told_and_each_epoch_lists_just_those_that_it_lacks() {
    check_seeds(0..3, async |simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.cluster.expect_failures();
        send(&trial, 0..100).await;
        assert!(trial.cluster.skip_lost("events").await.is_empty());
        for (ids, total) in [(100..150, "110"), (160..210, "120")] {
            lose(&trial, ids).await;
            simulation.crash_at(simulation.pick(&["worker-after-snapshot", "coordinator-after-aborts"]));
            let skipped = trial.cluster.skip_lost("events").await;
            assert_eq!(skipped.values().map(|it| it.end - it.start).sum::<i64>(), 50);
            assert_eq!(trial.view("total").await.unwrap(), [total]);
        }
        let newest = trial.snapshot().await;
        for snapshot in (1..=newest.epoch().0).map(|epoch| newest.as_of(Epoch(epoch)).unwrap()) {
            let length = |row: &Vec<weir_ledger::Value>| match row[2..4] {
                [weir_ledger::Value::Integer(first), weir_ledger::Value::Integer(next)] => (next - first) as usize,
                _ => panic!("{row:?}"),
            };
            let lost: usize = snapshot.rows(&Scan::of("log_gaps")).await.unwrap().iter().map(length).sum();
            let covered: usize = crate::judge::covered(&snapshot).await.values().sum();
            assert_eq!(view(&snapshot, "total").await.unwrap(), [(covered - lost).to_string()]);
        }
        let refusal =
            trial.upgrade(&format!("{TOTAL} CREATE MATERIALIZED VIEW most AS SELECT max(id) FROM events")).await;
        assert!(refusal.unwrap_err().contains("have expired"));
    });
}
