//! Workers grow with partitions, so what one of them costs the voters must not.

use weir_kafka::{Client, Consumer, ConsumerSettings, Position, TopicPartition};
use weir_log::SimulatedBrokers;
use weir_simulator::{Machine, simulate};
use weir_store::SimulatedCluster;

use crate::world::{TOPIC, seconds};

const CONSUMERS: u64 = 100;

#[test]
fn a_consumer_of_one_partition_costs_the_voters_the_same_however_many_there_are() {
    let [few, some, many] = [128, 512, 2048].map(bytes_at_voters);
    println!("a consumer's start costs the voters {few}, {some} and {many} bytes");
    assert!(some.max(many) < few * 5 / 4);
}

/// For each consumer that finds its leader and its offset, and fetches.
fn bytes_at_voters(partitions: i32) -> u64 {
    simulate(0, async move |simulation| {
        let cluster = SimulatedCluster::start(&simulation, 3).await;
        let machines = ["b1", "b2", "b3"].map(|name| simulation.machine(name));
        let brokers = SimulatedBrokers::start(&simulation, &cluster.voters, &machines, |_| {});
        let client = Client::new(&simulation.host(), brokers.addresses());
        client.create_topic(TOPIC, partitions).await.unwrap();
        simulation.sleep(seconds(3)).await;

        let bytes = || cluster.machines.iter().map(Machine::traffic).map(|traffic| traffic.bytes).sum::<u64>();
        let before = bytes();
        for number in 0..CONSUMERS {
            let own = [TopicPartition::new(TOPIC, number as i32)];
            let offset = client.list_offsets(&own, Position::Latest).await.unwrap()[0];
            let _consumer = Consumer::new(&client, ConsumerSettings::default(), vec![(own[0].clone(), offset)]);
            simulation.sleep(seconds(1) / 20).await;
        }
        (bytes() - before) / CONSUMERS
    })
    .value
}
