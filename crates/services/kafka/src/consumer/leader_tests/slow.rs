//! Stand-ins that take longer than any first limit.

use super::*;

#[test]
fn a_fetch_may_take_a_quarter_of_a_minute() {
    simulated(async |host, cluster| {
        cluster.fetch_time.set(Duration::from_secs(15));
        cluster.consumer(host, 0).next().await.unwrap();
    });
}

/// A job opens its reader anew after each error, and keeps what it knows of the brokers.
#[test]
fn every_answer_may_take_longer_than_the_silence_that_is_reported() {
    for seconds in [4, 20] {
        simulated_for(Duration::from_secs(600), async move |host, cluster| {
            cluster.description_time.set(Duration::from_secs(seconds));
            let kafka = OutsideKafka::at(cluster.addresses[0].clone());
            let kept = Client::outside(host, &kafka);
            loop {
                let client = Client::outside(host, &kafka).sharing_brokers_with(&kept);
                let (topic_ids, witness_group) = ([("topic".into(), ID)].into(), Some("witness".into()));
                let settings = ConsumerSettings { topic_ids, witness_group, ..Default::default() };
                if Consumer::new(&client, settings, vec![(TopicPartition::new("topic", 0), 0)]).next().await.is_ok() {
                    break;
                }
            }
        });
    }
}
