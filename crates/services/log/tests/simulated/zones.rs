//! A client that names its zone is served by a broker there, which relays its batches as columns.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::{FindCoordinatorRequest, MetadataRequest, ProduceRequest};
use weir_catalog::log::SpreadLeaders;
use weir_kafka::{BatchBuilder, Client, Compression, Connection, Consumer, ErrorCode, Producer, Sequence};
use weir_log::{LogLimits, LogPolicy, Settings, SimulatedBrokers};
use weir_runtime::Address;
use weir_simulator::{Machine, PlantedBug, Simulation, check_seeds};

use crate::moves::{MOVING, to_moving};
use crate::world::*;

/// Each machine is a zone.
fn client_in(world: &World, zone: &str) -> Client {
    world.client.clone().named(format!("meters,weir_zone={zone}"), |_, _| {})
}

pub async fn connect_in(world: &World, zone: &str) -> Connection {
    client_in(world, zone).connect(&world.simulation.machine(zone).address(SimulatedBrokers::PORT)).await.unwrap()
}

/// The leaders that `asked` names to a client in `zone`.
async fn shown(world: &World, asked: &Machine, zone: &str) -> BTreeSet<String> {
    let client = Client::new(&world.simulation.host(), vec![asked.address(SimulatedBrokers::PORT)]);
    let metadata = client.named(format!("weir_zone={zone}"), |_, _| {}).metadata(&[TOPIC]).await.unwrap();
    world.partitions.iter().map(|partition| metadata.leader(partition).unwrap().host.clone()).collect()
}

fn reading(number: i32) -> String {
    format!(r#"{{"meter":{},"at":1798761600,"milli_wh":{}}}"#, number * 7 % 1000, number % 100)
}

fn readings(count: i32, compression: Compression, sequence: Sequence) -> Bytes {
    let mut builder = BatchBuilder::default();
    (sequence.first..sequence.first + count).for_each(|it| builder.push(0, None, Some(reading(it).as_bytes())));
    builder.finish(compression, Some(sequence)).bytes().clone()
}

#[test]
fn all_brokers_show_the_zones_own_and_the_true_leaders_while_it_is_away() {
    check_seeds(0..3, async |simulation| {
        let world = World::start(&simulation, 4, |_| {}).await;
        let leaders = shown(&world, &world.cluster.machines[0], "nowhere").await;
        assert_eq!(leaders.len(), 2);
        let own = world.cluster.machines.iter().find(|it| !leaders.contains(it.name())).unwrap();
        let expect = async |wanted: BTreeSet<String>| {
            simulation.sleep(seconds(5)).await;
            for asked in world.cluster.machines.iter().filter(|it| it.name() != own.name()) {
                assert_eq!(shown(&world, asked, own.name()).await, wanted);
            }
        };
        expect([own.name().to_owned()].into()).await;
        own.process("log").pause();
        expect(leaders).await;
        own.process("log").resume();
        expect([own.name().to_owned()].into()).await;
    });
}

#[test]
fn batches_of_any_size_and_codec_arrive_whole_and_their_retries_add_nothing_by_either_way() {
    use Compression::{Gzip, Lz4, Snappy, Zstd};
    check_seeds(0..3, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut near, mut direct) =
            (connect_in(&world, &other_than_leader(&world).await).await, world.connect().await);
        let (mut next, mut sent) = (world.new_producer().await, Vec::new());
        for compression in [Compression::None, Lz4, Gzip, Snappy, Zstd] {
            for count in [1, 31, 32, 200, 30_000] {
                sent.push((produce(readings(count, compression, next)), i64::from(next.first)));
                next = next.after(count);
                let (request, offset) = sent.last().unwrap();
                assert_eq!(write(&mut near, request.clone()).await, Ok(*offset));
                assert_eq!(write(&mut direct, request.clone()).await, Ok(*offset));
            }
        }
        // The leader has forgotten most of these, so they are compared with the log.
        for (request, offset) in sent {
            assert_eq!(write(&mut near, request).await, Ok(offset));
        }
        assert_eq!(world.values().await, Vec::from_iter((0..next.first).map(reading)));
    });
}

pub async fn other_than_leader(world: &World) -> String {
    let leader = world.leader().await;
    world.cluster.machines.iter().rfind(|it| it.name() != leader.name()).unwrap().name().to_owned()
}

#[test]
fn a_refusal_comes_from_the_clients_own_broker_with_its_reason() {
    check_seeds(0..2, async |simulation| {
        let limits = LogLimits { max_record_bytes: 100, ..LogLimits::default() };
        let world = World::start_with(&simulation, 1, LogPolicy::default(), limits, |_| {}).await;
        let (mut near, producer) =
            (connect_in(&world, &other_than_leader(&world).await).await, world.new_producer().await);
        let too_large = produce(batch(&"x".repeat(101), 0, None));
        assert_eq!(write(&mut near, too_large).await, Err(ErrorCode::MessageTooLarge));
        assert_eq!(simulation.times_reached("log-relays"), 0);

        let response = near.call(&produce(batch("", i64::MAX / 2, Some(producer)))).await.unwrap();
        let answer = &response.responses[0].partition_responses[0];
        assert_eq!((answer.error_code, answer.record_errors.len()), (ErrorCode::InvalidTimestamp.code(), 1));
        assert_eq!(write(&mut near, produce(batch("a", 0, Some(producer)))).await, Ok(0));
        world.expect_gap(&mut near, produce(batch("b", 0, Some(producer)))).await;
        assert_eq!(world.values().await, ["a"]);
    });
}

#[test]
fn a_parcel_that_is_not_signed_closes_its_connection() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let fields = [(22_357, Bytes::from_static(b"relay\0\0\0\0")), (22_358, Bytes::from_static(&[0; 16]))];
        let request = ProduceRequest::default().with_acks(-1).with_unknown_tagged_fields(fields.into());
        assert!(world.connect().await.call_in(9, &request).await.is_err());
    });
}

/// The producers are not idempotent, so nothing but the relay keeps their order.
async fn send_while_leaders_move(simulation: Simulation) {
    let policy = LogPolicy { calm_ms: simulation.pick(&[0, 100]), ..LogPolicy::default() };
    let world = World::start_with(&simulation, 10, policy, LogLimits::default(), |_| {}).await;
    let send = async |machine: &Machine| {
        let (mut connection, mut offsets) = (connect_in(&world, machine.name()).await, Vec::new());
        for number in 0..340 {
            if number >= 40 {
                offsets.push(fate(&mut connection).await.expect("a request failed"));
            }
            if number < 300 {
                connection.send(&to_moving(produce(batch("", 0, None)))).await.unwrap();
            }
            simulation.sleep(simulation.duration(Duration::ZERO..Duration::from_millis(20))).await;
        }
        assert!(offsets.is_sorted(), "a batch has overtaken another");
    };
    let spread = async {
        for _ in 0..6 {
            simulation.sleep(simulation.duration(Duration::ZERO..seconds(1))).await;
            world.cluster.meta.execute(SpreadLeaders).await;
        }
    };
    futures::join!(futures::future::join_all(world.cluster.machines.iter().map(send)), spread);
    assert_eq!(world.read(MOVING as usize, 0, Default::default()).await.unwrap().len(), 1500);
}

#[test]
fn no_request_fails_or_is_overtaken_while_leaders_move() {
    check_seeds(0..60, send_while_leaders_move);
    PlantedBug::new("log-relays-past-flusher", "has overtaken").assert_caught(0..200, send_while_leaders_move);
}

/// Like librdkafka, the client puts one partition in a request, and can send no sixth until the first is answered.
async fn fill_windows_beside_a_steady_load(simulation: Simulation) {
    let (policy, adjust) =
        (LogPolicy { calm_ms: 600_000, ..LogPolicy::default() }, |it: &mut Settings| it.flush_interval = seconds(1));
    let world = World::start_with(&simulation, 10, policy, LogLimits::default(), adjust).await;
    world.cluster.meta.execute(SpreadLeaders).await;
    let zone = world.cluster.machines[simulation.pick(&[0, 1, 2, 3, 4])].name();
    let (mut steady, mut connection) = (connect_in(&world, zone).await, connect_in(&world, zone).await);
    let to = |partition| {
        let mut request = produce(batch("", 0, None));
        request.topic_data[0].partition_data[0].index = partition;
        request
    };
    // A quiet broker would flush at once anyway.
    let load = async {
        for partition in (0..10).cycle() {
            steady.send(&to(partition).with_acks(0)).await.unwrap();
            simulation.sleep(Duration::from_millis(2)).await;
        }
    };
    let windows = async {
        for _ in 0..10 {
            simulation.sleep(simulation.duration(seconds(1)..seconds(2))).await;
            let sending = async {
                for number in 0..10 {
                    if number >= 5 {
                        fate(&mut connection).await.unwrap();
                    }
                    simulation.sleep(simulation.pick(&[Duration::ZERO, Duration::from_millis(20)])).await;
                    connection.send(&to(number)).await.unwrap();
                }
            };
            simulation.within(Duration::from_millis(600), "the answers to a full window", sending).await;
            for _ in 0..5 {
                fate(&mut connection).await.unwrap();
            }
        }
    };
    futures::future::select(Box::pin(load), Box::pin(windows)).await;
}

#[test]
fn a_client_that_can_send_no_more_waits_for_no_leaders_beat() {
    check_seeds(0..5, fill_windows_beside_a_steady_load);
    PlantedBug::new("log-hastens-only-the-last-request", "the answers to a full window")
        .assert_caught(0..2, fill_windows_beside_a_steady_load);
}

#[test]
fn a_client_goes_elsewhere_while_its_broker_cannot_reach_a_leader_and_comes_back() {
    check_seeds(0..5, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (zone, leader) = (other_than_leader(&world).await, world.leader().await);
        let producer = Producer::new(&client_in(&world, &zone), Default::default(), &[TOPIC], |_| {}).await.unwrap();
        let send = async |value: &str| {
            producer.send(producer.topic(TOPIC).unwrap(), 0, None, Some(value.as_bytes()), 0).await;
            simulation.within(seconds(20), "an acknowledgement", producer.flush()).await.unwrap();
        };
        send("a").await;
        simulation.cut_one_way(&simulation.machine(&zone), &leader);
        send("b").await;
        assert_eq!(shown(&world, &leader, &zone).await, [leader.name().to_owned()].into());
        simulation.heal();
        simulation.sleep(seconds(70)).await;
        send("c").await;
        let relays = simulation.times_reached("log-relays");
        send("d").await;
        assert!(simulation.times_reached("log-relays") > relays);
        assert_eq!(world.values().await, ["a", "b", "c", "d"]);
    });
}

#[test]
fn a_consumer_that_names_its_zone_reads_there() {
    check_seeds(0..2, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let client = client_in(&world, &other_than_leader(&world).await);
        let mut consumer = Consumer::new(&client, Default::default(), vec![(world.partitions[0].clone(), 0)]);
        assert_eq!(write(&mut world.connect().await, produce(batch("a", 0, None))).await, Ok(0));
        simulation
            .within(seconds(2), "the record", async { while consumer.next().await.unwrap().next_offset < 1 {} })
            .await;
    });
}

#[test]
fn all_but_weirs_own_clients_get_the_advertised_addresses_also_while_a_broker_restarts() {
    check_seeds(0..3, async |simulation| {
        let advertise = |it: &mut Settings| it.advertised = Some(Address::new(format!("proxy-{}", it.listen.host), 1));
        let world = World::start(&simulation, 1, advertise).await;
        let asked = world.cluster.machines[0].address(SimulatedBrokers::PORT);
        let mut stranger = world.client.clone().named("other".into(), |_, _| {}).connect(&asked).await.unwrap();
        world.brokers.processes()[1].crash();
        for _ in 0..500 {
            let brokers = stranger.call(&MetadataRequest::default()).await.unwrap().brokers;
            assert!(brokers.len() >= 4 && brokers.iter().all(|it| it.host.starts_with("proxy-") && it.port == 1));
            simulation.sleep(Duration::from_millis(10)).await;
        }
        let coordinator = stranger.call(&FindCoordinatorRequest::default().with_key("group".into())).await.unwrap();
        assert!(coordinator.host.starts_with("proxy-"));
        assert!(world.client.metadata(&[]).await.unwrap().brokers.iter().all(|it| it.port == SimulatedBrokers::PORT));
    });
}
