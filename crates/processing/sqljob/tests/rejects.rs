//! A record that does not fit its source is one row of `rejects`, whichever way that source comes back.

use std::time::Duration;

use weir_ledger::Scan;
use weir_simulator::check_seeds;
use weir_sqljob::Order;

use crate::trial::{Trial, plan, settings};

const TOTAL: &str = "CREATE SOURCE events (n BIGINT) WITH (topic = 'events');
    CREATE MATERIALIZED VIEW total AS SELECT count(*) / 1 AS count FROM events";
const OTHERS: &str = "CREATE SOURCE others (n BIGINT) WITH (topic = 'others')";

async fn send(trial: &Trial, count: usize, number: &str) {
    trial.send("events", (0..count).map(|key| (key.to_string(), Some(format!(r#"{{"n":{number}}}"#))))).await;
}

pub async fn listed(trial: &Trial) -> usize {
    trial.settle().await;
    trial.snapshot().await.rows(&Scan::of("rejects")).await.unwrap().len()
}

#[test]
fn going_back_lists_what_only_the_old_source_rejects_though_no_way_back_is_kept() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        trial.keeps_reserves.set(true);
        send(&trial, 10, "1").await;
        trial.upgrade(&TOTAL.replace("BIGINT", "NUMERIC(10, 2)").replace("/ 1", "/ 0")).await.unwrap();
        trial.view("total").await.unwrap_err();
        send(&trial, 1000, "1.5").await;
        assert_eq!(listed(&trial).await, 0);
        trial.upgrade_dropping(TOTAL, "way back").await.unwrap();
        assert_eq!(trial.view("total").await.unwrap(), ["10"]);
        assert_eq!(listed(&trial).await, 1000);
    });
}

#[test]
fn a_source_that_comes_back_lists_no_record_twice_and_all_of_a_topic_that_was_made_anew() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), TOTAL).await;
        send(&trial, 10, "1.5").await;
        assert_eq!(listed(&trial).await, 10);
        trial.upgrade(OTHERS).await.unwrap();
        simulation.sleep(Duration::from_secs(30)).await;
        send(&trial, 5, "1.5").await;
        trial.rescale(2);
        trial.upgrade(TOTAL).await.unwrap();
        assert_eq!(listed(&trial).await, 15);

        trial.upgrade(OTHERS).await.unwrap();
        trial.delete_topic("events").await;
        trial.upgrade_dropping(TOTAL, "former input of events").await.unwrap();
        trial.settle().await;
        send(&trial, 7, "1.5").await;
        assert_eq!(listed(&trial).await, 22);
    });
}

#[test]
fn a_source_that_comes_back_does_not_list_again_what_it_has_listed_at_cluster_version_1() {
    check_seeds(0..2, async |simulation| {
        let (statements, job) = plan(TOTAL, &[]);
        let trial = Trial::running(&simulation, settings(), statements, job, Some(Order::Arrival)).await;
        send(&trial, 10, "1.5").await;
        assert_eq!(listed(&trial).await, 10);
        trial.order.set(None);
        for (statements, rejects) in [(TOTAL, 10), (&TOTAL.replace("BIGINT", "INT"), 20), (TOTAL, 20)] {
            trial.upgrade(statements).await.unwrap();
            assert_eq!(listed(&trial).await, rejects);
        }
    });
}
