use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{ListOffsetsRequest, MetadataRequest};
use weir_catalog::log::SpreadLeaders;
use weir_catalog::settings::{ChangeSettings, ReadSettings};
use weir_kafka::{Client, Consumer, ConsumerSettings, ErrorCode, Position, Producer, ProducerSettings, Sequence};
use weir_simulator::{PlantedBug, Simulation, check_seeds};

use crate::world::*;

fn numbered(producer: Sequence, number: i32) -> kafka_protocol::messages::ProduceRequest {
    produce(batch(&number.to_string(), 0, Some(Sequence { first: number, ..producer })))
}

#[test]
fn batches_resent_to_a_new_leader_get_their_first_offsets() {
    check_seeds(0..20, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (producer, first_leader) = (world.new_producer().await, world.leader().await);
        let mut connection = world.connect().await;
        assert_eq!(write(&mut connection, numbered(producer, 0)).await, Ok(0));
        // The broker dies with some of these committed, and none answered.
        simulation.at_crash_point("log-after-sequencing", |process| process.stop());
        for number in 1..=5 {
            connection.send(&numbered(producer, number)).await.unwrap();
        }
        simulation.sleep(seconds(3)).await;
        assert_ne!(world.leader().await.name(), first_leader.name());
        assert!(world.offset(Position::Latest).await > 1);

        let mut connection = world.connect().await;
        for number in 1..=5 {
            connection.send(&numbered(producer, number)).await.unwrap();
        }
        for number in 1..=5 {
            assert_eq!(fate(&mut connection).await, Ok(number));
        }
        assert_eq!(write(&mut connection, numbered(producer, 0)).await, Ok(0));
        world.expect_gap(&mut connection, numbered(producer, 7)).await;
        assert_eq!(world.values().await, ["0", "1", "2", "3", "4", "5"]);
    });
}

#[test]
fn a_flush_whose_extent_is_sealed_before_its_commit_is_written_again_and_counts_once() {
    let summary = check_seeds(0..20, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (producer, mut connection) = (world.new_producer().await, world.connect().await);
        let stores = Vec::from_iter(world.cluster.machines.iter().map(|machine| machine.process("store")));
        // The stores restart before the commit reaches the voters.
        simulation.at_crash_point("log-before-sequencing", move |broker| {
            broker.machine().set_link_delay(seconds(1));
            stores.iter().for_each(|store| store.crash());
        });
        _ = write(&mut connection, numbered(producer, 0)).await;
        world.cluster.machines.iter().for_each(|machine| machine.set_link_delay(seconds(0)));
        simulation.sleep(seconds(20)).await;
        assert_eq!(write(&mut world.connect().await, numbered(producer, 0)).await, Ok(0));
        assert_eq!(world.values().await, ["0"]);
    });
    assert!(summary.passed == 1 || summary.reached.contains_key("log-stages-again"));
}

#[test]
fn a_commit_that_times_out_is_a_retriable_error() {
    check_seeds(0..20, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (producer, mut connection) = (world.new_producer().await, world.connect().await);
        let voters = world.cluster.voters.processes().to_vec();
        simulation.at_crash_point("log-before-sequencing", move |_| voters.iter().for_each(|voter| voter.pause()));
        assert_eq!(write(&mut connection, numbered(producer, 0)).await, Err(ErrorCode::RequestTimedOut));

        world.cluster.voters.processes().iter().for_each(|voter| voter.resume());
        simulation.sleep(seconds(5)).await;
        assert_eq!(write(&mut world.connect().await, numbered(producer, 0)).await, Ok(0));
        assert_eq!(world.values().await, ["0"]);
    });
}

#[test]
fn a_broker_that_is_cut_off_sends_its_clients_away() {
    check_seeds(0..20, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (leader, mut connection) = (world.leader().await, world.connect().await);
        simulation.partition(std::slice::from_ref(&leader));
        let waiting = fetch(0).with_max_wait_ms(30_000).with_min_bytes(1);
        assert!(simulation.within(seconds(4), "the dismissal", connection.call(&waiting)).await.is_err());
        simulation.sleep(seconds(4)).await;
        assert_eq!(write(&mut world.connect().await, produce(batch("moved", 0, None))).await, Ok(0));

        simulation.heal();
        simulation.sleep(seconds(5)).await;
        assert_eq!(world.leader().await.name(), leader.name());
        assert_eq!(world.values().await, ["moved"]);
    });
}

#[test]
fn a_former_leader_never_says_that_nothing_is_new_once_its_successor_has_more() {
    check_seeds(0..20, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.isolation_limit = seconds(20)).await;
        let (former, mut stale) = (world.leader().await, world.connect().await);
        simulation.partition(&[former]);
        simulation.sleep(seconds(6)).await;
        assert_eq!(write(&mut world.connect().await, produce(batch("later", 0, None))).await, Ok(0));
        if let Ok(response) = stale.call(&fetch(0)).await {
            assert_ne!(response.responses[0].partitions[0].high_watermark, 0);
        }
    });
}

/// Unlike after a failure, no time passes here between one leader and the next.
#[test]
fn nor_does_one_whose_partition_has_moved_only_just_now() {
    check_seeds(0..20, async |simulation| {
        let world = World::start(&simulation, 10, |_| {}).await;
        let (former, mut stale) = (world.leader().await, world.connect().await);
        let (mut reading, mut writing) = (fetch(0), produce(batch("later", 0, None)));
        (reading.topics[0].partitions[0].partition, writing.topic_data[0].partition_data[0].index) = (4, 4);
        assert_eq!(stale.call(&reading).await.unwrap().responses[0].partitions[0].error_code, 0);
        simulation.partition(&[former]);
        world.cluster.meta.execute(SpreadLeaders).await;
        let mut is_acknowledged = false;
        for machine in &world.cluster.machines[1..] {
            if let Ok(answer) = world.connect_to(machine).await.call(&writing).await {
                is_acknowledged |= answer.responses[0].partition_responses[0].error_code == 0;
            }
        }
        if let (true, Ok(response)) = (is_acknowledged, stale.call(&reading).await) {
            assert_ne!(response.responses[0].partitions[0].high_watermark, 0);
        }
    });
}

/// A flush shows that its broker led, but only to the fetches that came before it.
async fn ask_a_former_leader_that_has_just_flushed(simulation: Simulation) {
    let world = World::start(&simulation, 1, |settings| settings.isolation_limit = seconds(20)).await;
    let (former, mut stale) = (world.leader().await, world.connect().await);
    assert_eq!(write(&mut stale, produce(batch("earlier", 0, None))).await, Ok(0));
    simulation.partition(&[former]);
    simulation.sleep(seconds(6)).await;
    assert_eq!(write(&mut world.connect().await, produce(batch("later", 0, None))).await, Ok(1));
    if let Ok(response) = stale.call(&fetch(0).with_max_wait_ms(1000).with_min_bytes(1 << 20)).await {
        assert!(response.responses[0].partitions[0].high_watermark != 1, "an old end was given");
    }
}

#[test]
fn nor_does_one_that_has_just_flushed() {
    check_seeds(0..10, ask_a_former_leader_that_has_just_flushed);
    PlantedBug::new("log-trusts-earlier-flush", "an old end was given")
        .assert_caught(0..1, ask_a_former_leader_that_has_just_flushed);
}

#[test]
fn a_fetch_that_waits_through_a_flush_needs_no_other_word_from_the_voters() {
    check_seeds(0..10, async |simulation| {
        let world = World::start(&simulation, 1, |settings| settings.isolation_limit = seconds(20)).await;
        let (mut reading, mut writing) = (world.connect().await, world.connect().await);
        let waiting = fetch(0).with_max_wait_ms(8000).with_min_bytes(1 << 20);
        let (response, ()) = futures::join!(reading.call(&waiting), async {
            simulation.sleep(seconds(1)).await;
            assert_eq!(write(&mut writing, produce(batch("new", 0, None))).await, Ok(0));
            world.cluster.voters.processes().iter().for_each(|voter| voter.pause());
        });
        assert_eq!(response.unwrap().responses[0].partitions[0].high_watermark, 1);
    });
}

/// The leader may hear of its own batch later than another broker does.
#[test]
fn a_fetch_gives_no_older_end_than_another_broker_has_listed() {
    check_seeds(0..10, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let topic = ListOffsetsTopic::default().with_name(topic_name(TOPIC));
        let topic = topic.with_partitions(vec![ListOffsetsPartition::default().with_timestamp(-1)]);
        let list = ListOffsetsRequest::default().with_topics(vec![topic]);
        for round in 0..40 {
            let (mut writing, mut reading) = (world.connect().await, world.connect().await);
            let mut listing = world.connect_to(&simulation.pick(&world.cluster.machines)).await;
            _ = writing.send(&produce(batch("new", 0, None))).await;
            simulation.sleep(std::time::Duration::from_micros(500 * round)).await;
            let voter = simulation.pick(&world.cluster.machines).process("meta");
            voter.stop();
            for _ in 0..20 {
                let Ok(listed) = listing.call(&list).await else { break };
                let Ok(fetched) = reading.call(&fetch(0)).await else { break };
                let (listed, fetched) = (&listed.topics[0].partitions[0], &fetched.responses[0].partitions[0]);
                assert!(fetched.error_code != 0 || fetched.high_watermark >= listed.offset, "the end went back");
            }
            voter.start();
            simulation.sleep(seconds(5)).await;
        }
    });
}

/// A former leader that knows nothing of later records is asked for one.
async fn ask_a_former_leader(simulation: Simulation) {
    let world = World::start(&simulation, 1, |settings| settings.isolation_limit = seconds(20)).await;
    let (former, mut stale) = (world.leader().await, world.connect().await);
    simulation.partition(&[former]);
    simulation.sleep(seconds(6)).await;
    assert_eq!(write(&mut world.connect().await, produce(batch("later", 0, None))).await, Ok(0));
    if let Ok(response) = stale.call(&fetch(1)).await {
        assert_ne!(
            response.responses[0].partitions[0].error_code,
            ErrorCode::OffsetOutOfRange.code(),
            "a good offset was refused"
        );
    }
}

#[test]
fn a_former_leader_never_says_that_a_good_offset_is_out_of_range() {
    check_seeds(0..10, ask_a_former_leader);
    PlantedBug::new("log-trusts-stale-view", "a good offset was refused").assert_caught(0..1, ask_a_former_leader);
}

#[test]
fn a_record_gets_through_soon_after_any_machine_falls_silent() {
    check_seeds(0..50, async |simulation| {
        let world = World::start(&simulation, 10, |_| {}).await;
        let producer = Producer::new(&world.client, ProducerSettings::default(), &[TOPIC], |_| {}).await.unwrap();
        let assignment = world.partitions.iter().map(|partition| (partition.clone(), 0)).collect();
        let mut consumer = Consumer::new(&world.client, ConsumerSettings::default(), assignment);
        let mut round_trip = async || {
            for partition in 0..10 {
                producer.send_to(producer.topic(TOPIC).unwrap(), partition, 0, None, None, 0).await;
            }
            let mut batches = 0;
            while batches < 10 {
                batches += consumer.next().await.unwrap().batches.len();
            }
            producer.flush().await.unwrap();
        };
        round_trip().await;
        simulation.pick(&world.cluster.machines).cut_power();
        simulation.within(seconds(10), "a record for each partition", round_trip()).await;
    });
}

#[test]
fn clients_follow_a_new_leader_without_waiting_for_their_own_timeouts() {
    check_seeds(0..10, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let settings = ProducerSettings { request_timeout: seconds(60), ..ProducerSettings::default() };
        let producer = Producer::new(&world.client, settings, &[TOPIC], |_| {}).await.unwrap();
        let settings = ConsumerSettings { patience: seconds(60), ..ConsumerSettings::default() };
        let mut consumer = Consumer::new(&world.client, settings, vec![(world.partitions[0].clone(), 0)]);
        let mut round_trip = async || {
            producer.send_to(producer.topic(TOPIC).unwrap(), 0, 0, None, None, 0).await;
            while consumer.next().await.unwrap().batches.is_empty() {}
        };
        round_trip().await;
        world.leader().await.pause();
        simulation.within(seconds(4), "the next record", round_trip()).await;
    });
}

#[test]
fn a_new_client_loses_no_timeout_to_brokers_that_are_silent() {
    check_seeds(0..3, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        world.cluster.machines[..2].iter().for_each(|machine| machine.pause());
        simulation.sleep(seconds(5)).await;
        for _ in 0..20 {
            let client = Client::new(&simulation.host(), world.brokers.addresses());
            simulation.within(seconds(1) / 2, "the leaders", client.metadata(&[TOPIC])).await.unwrap();
        }
    });
}

/// The voters tell no broker the layout meanwhile, since no store can witness it.
#[test]
fn brokers_that_start_while_the_stores_are_away_refuse_writes_and_keep_no_client_waiting() {
    check_seeds(0..4, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut connection = world.connect().await;
        assert_eq!(write(&mut connection, produce(batch("before", 0, None))).await, Ok(0));
        world.set_stores_paused(true);
        _ = simulation.host().timeout(seconds(5), world.client.create_topic("unwitnessed", 1)).await;
        world.brokers.processes().iter().for_each(|broker| broker.crash());
        simulation.sleep(seconds(10)).await;

        for machine in &world.cluster.machines {
            let ask = async { write(&mut world.connect_to(machine).await, produce(batch("refused", 0, None))).await };
            assert_eq!(simulation.within(seconds(10), "an answer", ask).await, Err(ErrorCode::NotEnoughReplicas));
        }
        let told = simulation.host().timeout(seconds(30), world.client.metadata(&[TOPIC])).await;
        assert!(told.is_err(), "a broker that knows no layout told of one");

        world.set_stores_paused(false);
        simulation.sleep(seconds(30)).await;
        assert_eq!(write(&mut world.connect().await, produce(batch("after", 0, None))).await, Ok(1));
        assert_eq!(world.values().await, ["before", "after"]);
    });
}

#[test]
fn a_stored_batchs_retry_is_acknowledged_though_the_limit_has_been_lowered() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let producer = Producer::new(&world.client, ProducerSettings::default(), &[TOPIC], |_| {}).await.unwrap();
        let brokers = world.brokers.processes().to_vec();
        simulation.at_crash_point("log-after-sequencing", move |_| brokers.iter().for_each(|broker| broker.stop()));
        producer.send(producer.topic(TOPIC).unwrap(), 0, None, Some(&[b'x'; 9000]), 0).await;
        simulation.sleep(seconds(3)).await;

        let from = world.cluster.query(ReadSettings).await.unwrap();
        let mut to = from.clone();
        to.log_limits.max_record_bytes = 8000;
        world
            .cluster
            .meta
            .execute(ChangeSettings { from, to, fits: None, copied: None, copied_object: None, leaves_log: false })
            .await
            .unwrap();
        world.brokers.processes().iter().for_each(|broker| broker.start());
        let outcome = producer.flush().await;
        assert_eq!(world.values().await.len(), 1);
        assert_eq!(outcome, Ok(()));

        for sequence in [Some(world.new_producer().await), None] {
            let request = produce(batch(&"x".repeat(9000), 0, sequence));
            assert_eq!(write(&mut world.connect().await, request).await, Err(ErrorCode::MessageTooLarge));
        }
        assert_eq!(world.values().await.len(), 1);
    });
}

#[test]
fn an_acknowledged_record_outlives_the_broker_that_took_it() {
    let story = async |simulation: Simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let leader = world.leader().await;
        assert_eq!(write(&mut world.connect().await, produce(batch("kept", 0, None))).await, Ok(0));
        leader.cut_power();
        simulation.sleep(seconds(10)).await;
        assert_eq!(world.offset(Position::Latest).await, 1, "an acknowledged record was lost");
    };
    check_seeds(0..10, story);
    PlantedBug::new("log-acknowledges-early", "was lost").assert_caught(0..10, story);
}

/// librdkafka forgets every broker that an answer leaves out. If that leaves none, it never connects again.
#[test]
fn a_broker_that_wakes_from_a_pause_names_no_brokers_until_it_is_among_them() {
    check_seeds(0..20, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (waking, others) = world.brokers.processes().split_first().unwrap();
        // First no broker is up. Then only one is, which has died unnoticed.
        for (paused, dying) in [(others, None), (&others[1..], others.first())] {
            paused.iter().chain([waking]).for_each(|broker| broker.pause());
            simulation.sleep(seconds(4)).await;
            dying.iter().for_each(|broker| broker.stop());
            waking.resume();
            let ask = async {
                loop {
                    let mut connection = world.connect_to(&waking.machine()).await;
                    if let Ok(answer) = connection.call(&MetadataRequest::default()).await {
                        return Vec::from_iter(answer.brokers.iter().map(|broker| broker.host.to_string()));
                    }
                }
            };
            let named = simulation.within(seconds(2), "an answer", ask).await;
            assert!(named.iter().any(|host| host == waking.machine().name()), "it named only {named:?}");
            paused.iter().for_each(|broker| broker.resume());
            simulation.sleep(seconds(5)).await;
        }
    });
}

#[test]
fn a_broker_that_reaches_no_other_store_loses_its_partitions_though_no_job_runs() {
    check_seeds(0..6, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let producer = Producer::new(&world.client, ProducerSettings::default(), &[TOPIC], |_| {}).await.unwrap();
        let victim = world.leader().await;
        for other in world.cluster.machines.iter().filter(|it| it.name() != victim.name()) {
            simulation.block_port(&victim, other, weir_store::SimulatedCluster::PORT);
        }
        producer.send(producer.topic(TOPIC).unwrap(), 0, None, Some(b"1"), 0).await;
        simulation.within(seconds(30), "another broker to take the record", producer.flush()).await.unwrap();
        assert_eq!(world.values().await, ["1"]);
    });
}

#[test]
fn so_does_one_that_too_few_voters_tell_the_time() {
    check_seeds(0..6, async |simulation| {
        let world = World::start(&simulation, 2, |_| {}).await;
        let metadata = world.client.metadata(&[TOPIC]).await.unwrap();
        let chair = &world.cluster.machines[world.cluster.voters.whole().await];
        let leader_of = |number: usize| simulation.machine(&metadata.leader(&world.partitions[number]).unwrap().host);
        let number = usize::from(leader_of(0).name() == chair.name());
        let victim = leader_of(number);
        for address in &world.cluster.meta.identity().voters {
            if ![victim.name(), chair.name()].contains(&address.host.as_str()) {
                simulation.block_port(&victim, &simulation.machine(&address.host), address.port);
            }
        }
        victim.process("log").crash();
        simulation.sleep(seconds(10)).await;
        let producer = Producer::new(&world.client, ProducerSettings::default(), &[TOPIC], |_| {}).await.unwrap();
        producer.send_to(producer.topic(TOPIC).unwrap(), number as i32, 0, None, Some(b"1"), 0).await;
        simulation.within(seconds(40), "another broker to take the record", producer.flush()).await.unwrap();
    });
}
