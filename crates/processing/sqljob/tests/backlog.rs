//! A view of a source that an upgrade adds has all that the topic had by then, or no answer.

use std::time::Duration;

use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::trial::{PARTITIONS, Trial, settings, view};

const PAYMENTS: &str = "CREATE SOURCE payments (invoice BIGINT) WITH (topic = 'payments');";

fn unpaid(more_sources: &str, is_paid: &str) -> String {
    format!(
        "CREATE SOURCE invoices (id BIGINT PRIMARY KEY) WITH (topic = 'invoices'); {more_sources}
        CREATE MATERIALIZED VIEW unpaid AS SELECT id FROM invoices WHERE NOT {is_paid};
        CREATE SINK reminders FROM unpaid WITH (topic = 'reminders')"
    )
}

#[test]
fn a_view_of_a_new_or_returning_source_waits_for_its_backlog_through_a_rescale() {
    let story = async |simulation: Simulation| {
        let trial = Trial::start(&simulation, settings(), &unpaid("", "id >= 0")).await;
        trial.keeps_reserves.set(true);
        trial.cluster.log().create_topic("payments", PARTITIONS as i32).await.unwrap();
        let mut unread = Vec::new();
        for ids in [0..20, 20..40] {
            let records = |field| ids.clone().map(move |id| (id.to_string(), Some(format!(r#"{{"{field}":{id}}}"#))));
            trial.send("invoices", records("id")).await;
            trial.settle().await;
            trial.sent.borrow_mut().extend(unread);
            trial.send("payments", records("invoice")).await;

            trial.rescale(0);
            trial.upgrade(&unpaid(PAYMENTS, "EXISTS (SELECT FROM payments WHERE invoice = id)")).await.unwrap();
            simulation.sleep(Duration::from_secs(20)).await;
            let brokers = || trial.cluster.machines().iter().map(|machine| machine.process("log"));
            brokers().for_each(|broker| broker.pause());
            for workers in [5, 2] {
                trial.rescale(workers);
                let epoch = trial.snapshot().await.epoch().0;
                trial.until("epochs pass", async || trial.snapshot().await.epoch().0 > epoch + 2).await;
                let answer = view(&trial.snapshot().await, "unpaid").await;
                assert!(answer.as_ref().is_err_and(|it| it.state.code() == "55000"), "it shows a part: {answer:?}");
            }
            brokers().for_each(|broker| broker.resume());
            assert_eq!(trial.view("unpaid").await, Ok(Vec::new()));

            unread = trial.sent.borrow_mut().extract_if(.., |(topic, _), _| topic == "payments").collect();
            trial.upgrade(&unpaid("", "id >= 0")).await.unwrap();
            trial.settle().await;
        }
        assert_eq!(trial.records("reminders").await, []);
    };
    check_seeds(0..2, story);
    PlantedBug::new("view-is-shown-before-its-backlog", "it shows a part").assert_caught(0..1, story);
}
