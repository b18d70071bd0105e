//! The question that a barrier waits for.

use super::*;

/// Each new connection begins with a description too.
#[test]
fn asking_for_a_topics_bounds_again_takes_two_descriptions_by_each_broker_and_no_new_connection() {
    simulated(async |host, cluster| {
        let client = Client::outside(host, &OutsideKafka::at(cluster.addresses[0].clone())).only_of_cluster("own");
        let end = async || client.bounds("topic").await.unwrap()[0].end;
        assert_eq!(end().await, 3);
        cluster.descriptions.set(0);
        assert_eq!((end().await, cluster.descriptions.get()), (3, 4));

        cluster.restarts.set(1);
        cluster.depose_unnoticed();
        assert_eq!(end().await, 6);
    });
}
