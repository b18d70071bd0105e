//! Plain use that must not be taken for a [late](crate::late) request.

use kafka_protocol::messages::*;
use weir_kafka::{Connection, ErrorCode};
use weir_simulator::{Machine, check_seeds, simulate};

use crate::groups::{GROUP, commit, delete};
use crate::late::{creating, deleting, make_again, retain, retaining, tool};
use crate::live_groups::answer;
use crate::topics::setting;
use crate::world::*;

const LIBRDKAFKA: &str = "confluent-kafka-python";

pub async fn open_as(world: &World, machine: &Machine, software: &'static str) -> Connection {
    let mut connection = world.connect_to(machine).await;
    connection.call_in(3, &ApiVersionsRequest::default().with_client_software_name(software.into())).await.unwrap();
    connection
}

async fn is_open(connection: &mut Connection) -> bool {
    connection.call(&MetadataRequest::default()).await.is_ok()
}

#[test]
fn a_connection_is_newer_than_all_that_any_broker_had_confirmed_when_it_opened() {
    check_seeds(0..3, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        for (ms, machine) in (1000..1020).zip(world.cluster.machines.iter().cycle()) {
            retain(&mut open_as(&world, machine, "any").await, &ms.to_string()).await;
        }
    });
}

#[test]
fn a_client_that_asks_only_once_has_no_outdated_connection_left_when_it_has_made_a_topic_again() {
    check_seeds(0..10, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let brokers = world.connect().await.call(&MetadataRequest::default()).await.unwrap().brokers;
        let machines = Vec::from_iter(brokers.iter().map(|broker| simulation.machine(&broker.host)));
        let controller = async || open_as(&world, &machines[0], LIBRDKAFKA).await;
        let (mut idle, mut spared) = (Vec::new(), vec![controller().await, controller().await]);
        for machine in &machines[1..] {
            idle.push(open_as(&world, machine, LIBRDKAFKA).await);
        }
        for software in [LIBRDKAFKA, "sarama", "apache-kafka-java"] {
            spared.push(open_as(&world, &machines[1], software).await);
        }
        spared[2].call(&fetch(0)).await.unwrap();
        make_again(&mut spared[0]).await;
        assert_eq!(futures::future::join_all(idle.iter_mut().map(is_open)).await, [false; 4]);
        simulation.sleep(seconds(5)).await;
        assert_eq!(futures::future::join_all(spared.iter_mut().map(is_open)).await, [true; 5]);
    });
}

// Expected to fail: see "What no system can promise" in docs/guarantees.md. The broker gets just what it would if the reset had been held up.
#[test]
#[should_panic(expected = "the tool is refused")]
fn a_tool_resets_a_group_although_a_consumer_that_is_no_member_has_committed_since_it_connected() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut tool = world.connect_to_coordinator(GROUP).await;
        assert_eq!(answer(&mut world.connect_to_coordinator(GROUP).await, &commit(5)).await, None);
        assert!(tool.call(&commit(0)).await.is_ok(), "the tool is refused");
    });
}

// Expected to fail: see "What no system can promise" in docs/guarantees.md. The broker gets just what it would if the change had been held up.
#[test]
#[should_panic(expected = "the tool is refused")]
fn a_tool_changes_a_setting_although_another_has_since_it_connected() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut old = tool(&world).await;
        retain(&mut tool(&world).await, "-1").await;
        assert!(old.call(&retaining("1000")).await.is_ok(), "the tool is refused");
    });
}

// Expected to fail: see "What no system can promise" in docs/guarantees.md. The broker gets just what it would if that were the later one.
#[test]
#[should_panic(expected = "the late setting has taken effect")]
fn a_late_setting_of_a_client_that_scatters_them_undoes_no_later_one_though_its_hanging_up_is_late_too() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let mut old = open_as(&world, &world.cluster.machines[0], "sarama").await;
        retain(&mut open_as(&world, &world.cluster.machines[1], "sarama").await, "-1").await;
        old.send(&retaining("1000")).await.unwrap();
        simulation.sleep(seconds(5)).await;
        drop(old);
        simulation.sleep(seconds(5)).await;
        assert!(setting(&world, "retention.ms").await == "-1", "the late setting has taken effect");
    });
}

#[test]
fn a_request_for_several_topics_that_closes_its_connection_has_changed_none() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (machine, mut old) = (world.leader().await, tool(&world).await);
        tool(&world).await.call(&deleting()).await.unwrap();
        let both = creating(TOPIC).with_topics([creating("another").topics, creating(TOPIC).topics].concat());
        assert!(old.call(&both).await.is_err());
        let answers = world.greet(&machine).await.unwrap().call(&both).await.unwrap().topics;
        assert_eq!([answers[0].error_code, answers[1].error_code], [0, 0]);
    });
}

#[test]
fn one_for_several_groups_says_which_it_has_deleted() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let (mut old, own) = (tool(&world).await, GroupId("own".into()));
        assert_eq!(answer(&mut old, &commit(1).with_group_id(own.clone())).await, None);
        assert_eq!(answer(&mut tool(&world).await, &commit(1)).await, None);
        let answers = old.call(&delete().with_groups_names(vec![own, GroupId(GROUP.into())])).await.unwrap().results;
        assert_eq!([answers[0].error_code, answers[1].error_code], [0, ErrorCode::CoordinatorLoadInProgress.code()]);
    });
}

#[test]
fn a_client_that_scatters_its_settings_may_undo_its_own_unless_it_has_hung_up() {
    for hangs_up in [false, true] {
        simulate(0, async move |simulation| {
            let world = World::start(&simulation, 1, |_| {}).await;
            let mut old = open_as(&world, &world.cluster.machines[0], "sarama").await;
            retain(&mut open_as(&world, &world.cluster.machines[1], "sarama").await, "-1").await;
            old.send(&retaining("1000")).await.unwrap();
            // After an outage, TCP sends the end of a connection a round trip after what was in front of it.
            simulation.sleep(seconds(1) / 4).await;
            let _kept = (!hangs_up).then_some(old);
            simulation.sleep(seconds(5)).await;
            assert_eq!(setting(&world, "retention.ms").await, if hangs_up { "-1" } else { "1000" });
        });
    }
}
