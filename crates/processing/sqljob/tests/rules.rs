//! A record keeps the rules by which its source first judged it.

use weir_simulator::{Simulation, check_seeds};
use weir_sqljob::Order;

use crate::rejects::listed;
use crate::trial::{Trial, plan, settings};

const EVENTS: &str = "CREATE SOURCE events (n BIGINT) WITH (topic = 'events');
    CREATE MATERIALIZED VIEW total AS SELECT count(*) AS count FROM events";
const PLANS: &str = "CREATE SOURCE plans (customer BIGINT PRIMARY KEY) WITH (topic = 'plans');
    CREATE MATERIALIZED VIEW customers AS SELECT customer FROM plans";

/// A job with the former rules, whose next upgrade brings the current ones.
async fn former_job(simulation: &Simulation, statements: &str) -> Trial {
    let (statements, job) = plan(statements, &[]);
    let trial = Trial::running(simulation, settings(), statements, job, Some(Order::Arrival)).await;
    trial.order.set(None);
    trial
}

async fn send_envelopes(trial: &Trial, count: usize) {
    let envelope = || Some(r#"{"schema":null,"payload":{"n":1}}"#.to_owned());
    trial.send("events", (0..count).map(|key| (key.to_string(), envelope()))).await;
}

#[test]
fn a_new_view_agrees_with_kept_state_on_envelopes_from_before_and_after_the_current_rules() {
    check_seeds(0..2, async |simulation| {
        let trial = former_job(&simulation, EVENTS).await;
        send_envelopes(&trial, 10).await;
        assert_eq!(trial.view("total").await.unwrap(), ["10"]);
        trial.upgrade(EVENTS).await.unwrap();
        send_envelopes(&trial, 7).await;
        assert_eq!(listed(&trial).await, 7);

        trial.rescale(2);
        let again = "CREATE MATERIALIZED VIEW again AS SELECT count(*) AS count FROM events WHERE n IS NULL";
        trial.upgrade(&format!("{EVENTS}; {again}")).await.unwrap();
        for view in ["total", "again"] {
            assert_eq!(trial.view(view).await.unwrap(), ["10"]);
        }
        assert_eq!(listed(&trial).await, 7);

        // A changed source has no state to agree with. One that comes back has its rejects to agree with.
        for (statements, total) in [(&*EVENTS.replace("BIGINT", "INT"), "0"), (EVENTS, "10")] {
            trial.upgrade(statements).await.unwrap();
            assert_eq!(trial.view("total").await.unwrap(), [total]);
            assert_eq!(listed(&trial).await, 7 + 17);
        }
    });
}

#[test]
fn a_source_that_comes_back_to_a_recreated_topic_has_only_the_current_rules() {
    check_seeds(0..1, async |simulation| {
        let trial = former_job(&simulation, EVENTS).await;
        send_envelopes(&trial, 10).await;
        trial.settle().await;
        trial.upgrade(EVENTS).await.unwrap();
        trial.settle().await;
        trial.upgrade(PLANS).await.unwrap();
        trial.delete_topic("events").await;
        trial.upgrade_dropping(EVENTS, "former input of events").await.unwrap();
        trial.settle().await;
        send_envelopes(&trial, 7).await;
        assert_eq!(listed(&trial).await, 7);
    });
}

#[test]
fn the_text_null_deletes_under_the_current_rules_and_in_all_of_a_changed_source() {
    check_seeds(0..2, async |simulation| {
        let trial = former_job(&simulation, PLANS).await;
        let key = |customer| format!(r#"{{"customer":{customer}}}"#);
        let deletion = |customer| [(key(customer), Some("null".to_owned()))];
        trial.send("plans", (1..4).map(|it| (key(it), Some(key(it)))).chain(deletion(1))).await;
        trial.settle().await;
        trial.upgrade(PLANS).await.unwrap();
        trial.send("plans", deletion(2)).await;
        assert_eq!(trial.view("customers").await.unwrap(), ["1", "3"]);
        trial.upgrade(&PLANS.replace("KEY", "KEY, note TEXT")).await.unwrap();
        assert_eq!(trial.view("customers").await.unwrap(), ["3"]);
        assert_eq!(listed(&trial).await, 1);
    });
}
