//! A topic that was brought back over a later one of its name has a jump in its offsets, and has lost nothing.

use weir_catalog::log::{CreateTopic, DeleteTopic, Survey, UndeleteTopic};
use weir_simulator::check_seeds;

use crate::trial::{PARTITIONS, Trial, settings, view};

#[test]
fn a_new_source_has_the_records_on_both_sides_of_the_jump() {
    check_seeds(0..2, async |simulation| {
        let job = "CREATE SOURCE other (n INT) WITH (topic = 'other')";
        let trial = Trial::start(&simulation, settings(), job).await;
        let send = async |numbers: std::ops::Range<u64>| {
            trial.send("events", numbers.map(|n| (n.to_string(), Some(format!(r#"{{"n":{n}}}"#))))).await;
        };
        let meta = trial.cluster.tool().meta;
        let topic =
            CreateTopic { name: "events".into(), partitions: PARTITIONS, is_trial: false, config: Default::default() };
        let fill_and_delete = async |numbers| {
            meta.execute(topic.clone()).await.unwrap();
            let first = meta.query(Survey).await.0.topics["events"].ids().next().unwrap();
            send(numbers).await;
            meta.execute(DeleteTopic { first }).await.unwrap();
            simulation.sleep(std::time::Duration::from_secs(30)).await;
            first
        };
        let first = fill_and_delete(0..10).await;
        fill_and_delete(100..200).await;
        meta.execute(UndeleteTopic(first)).await.unwrap();
        simulation.sleep(std::time::Duration::from_secs(30)).await;
        send(10..20).await;
        let more = "CREATE SOURCE events (n INT) WITH (topic = 'events', start_offsets = '0:0');
            CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(n) FROM events";
        trial.upgrade(&format!("{job}; {more}")).await.unwrap();
        let is_whole = async || view(&trial.snapshot().await, "total").await == Ok(vec!["20|190".into()]);
        trial.until("the view has all records", is_whole).await;
    });
}
