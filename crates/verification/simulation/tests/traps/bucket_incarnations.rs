//! A new incarnation in the bucket that has the log of a former one, which then runs again.

use std::rc::Rc;

use bytes::Bytes;
use weir_catalog::extents::TakeOverObjects;
use weir_kafka::{Client, Consumer, Producer, TopicPartition};
use weir_meta::Meta;
use weir_simulation::{Cluster, Shape};
use weir_simulator::{Machine, MachineImage, PlantedBug, Simulation, check_seeds};
use weir_store::{Bucket, Store};

use super::{MINUTE, SECOND};

const TOPIC: &str = "pulses";

#[test]
fn a_reincarnated_copy_and_its_original_delete_none_of_each_others_log_until_one_takes_over() {
    check_seeds(0..6, story);
    PlantedBug::new("incarnation-sweeps-the-former", "the original's log is gone").assert_caught(0..3, story);
    PlantedBug::new("incarnation-leaves-no-flag", "the original goes on deleting").assert_caught(0..3, story);
}

async fn story(simulation: Simulation) {
    let mut shape = Shape::usual(2).offloading_log();
    // So the job never runs. What judges its epochs knows of only one history.
    shape.job.awaits_import = true;
    let cluster = Cluster::start(&simulation, shape, &Rc::default()).await;
    let (machines, client) = (&cluster.machines, Client::new(&simulation.host(), cluster.brokers()));
    let stop = || Vec::from_iter(machines.iter().inspect(|machine| machine.cut_power()).map(Machine::image));
    let restore = |images: &[MachineImage]| machines.iter().zip(images).for_each(|(it, image)| it.restore(image));
    let start = async || {
        machines.iter().for_each(Machine::start);
        simulation.sleep(SECOND * 30).await;
    };
    start().await;
    client.create_topic(TOPIC, 1).await.unwrap();
    let send_to_bucket = async || {
        let before = cluster.bucket.ids();
        let producer = Producer::new(&client, Default::default(), &[TOPIC], |_| {}).await.unwrap();
        producer.send(producer.topic(TOPIC).unwrap(), 0, None, Some(b"pulse"), 0).await;
        producer.flush().await.unwrap();
        simulation.sleep(SECOND * 30).await;
        cluster.bucket.ids().into_iter().rfind(|object| !before.contains(object)).expect("the record has moved")
    };
    let shared = send_to_bucket().await;
    let copy = stop();
    start().await;
    let newer = send_to_bucket().await;
    let original = stop();
    let are_there = || [shared, newer].map(|object| cluster.bucket.ids().contains(&object));

    restore(&copy);
    for machine in machines {
        ["meta", "store"].into_iter().for_each(|role| machine.process(role).disk().plant("accept-loss"));
    }
    start().await;
    assert!(sweeps(&simulation, &cluster, false).await);
    assert_eq!(are_there(), [true, true], "the original's log is gone");
    let copy = stop();

    restore(&original);
    start().await;
    let mut consumer = Consumer::new(&client, Default::default(), vec![(TopicPartition::new(TOPIC, 0), 0)]);
    let reading = async { while consumer.next().await.unwrap().next_offset < 2 {} };
    simulation.within(MINUTE, "the original's records", reading).await;
    drop(consumer);
    leave_dead_object(&simulation, &cluster).await;
    assert!(!sweeps(&simulation, &cluster, false).await, "the original goes on deleting");
    stop();

    restore(&copy);
    start().await;
    assert!(sweeps(&simulation, &cluster, true).await);
    assert_eq!(are_there(), [true, false]);
}

async fn join(simulation: &Simulation, cluster: &Cluster) -> (Meta, Bucket) {
    let (host, objects) = (simulation.host(), Rc::new(cluster.bucket.clone()));
    let meta = Meta::join(&host, cluster.tool()).await;
    (meta.clone(), Bucket::new(host.clone(), meta.clone(), Store::new(host, meta), objects))
}

pub(super) async fn leave_dead_object(simulation: &Simulation, cluster: &Cluster) {
    let (meta, bucket) = join(simulation, cluster).await;
    bucket.write_parts(&[Bytes::from_static(b"dead")]).await;
    meta.leave().await;
}

/// Whether a sweep gets to its end.
pub(super) async fn sweeps(simulation: &Simulation, cluster: &Cluster, takes_over: bool) -> bool {
    let (meta, bucket) = join(simulation, cluster).await;
    if takes_over {
        meta.execute(TakeOverObjects).await;
    }
    let has_ended = simulation.host().timeout(MINUTE, bucket.sweep()).await.is_ok();
    meta.leave().await;
    has_ended
}
