//! Consumers of a topic that is deleted, and brought back.

use weir_catalog::log::{PartitionId, UndeleteTopic};
use weir_kafka::Batch;
use weir_simulator::simulate;

use crate::groups::{GROUP, commit, committed};
use crate::late::{deleting, tool};
use crate::live_groups::answer;
use crate::recreated::make_again_with;
use crate::topics::fill;
use crate::world::*;

/// On a connection that is newer than any earlier change.
pub async fn delete(world: &World) {
    assert_eq!(tool(world).await.call(&deleting()).await.unwrap().responses[0].error_code, 0);
}

pub async fn bring_back_the_first(world: &World) {
    world.cluster.meta.execute(UndeleteTopic(PartitionId(0))).await.unwrap();
    world.simulation.sleep(seconds(1)).await;
}

#[test]
fn a_consumer_that_starts_while_its_topic_is_deleted_is_told_an_offset_that_skips_nothing() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let set = async |offset| answer(&mut world.connect_to_coordinator(GROUP).await, &commit(offset)).await;
        fill(&world, &["old"; 6]).await;
        assert_eq!(set(4).await, None);
        delete(&world).await;
        assert_eq!(committed(&world).await, Some(4));

        world.client.create_topic(TOPIC, 1).await.unwrap();
        fill(&world, &["new"; 3]).await;
        assert_eq!((committed(&world).await, set(8).await), (None, None));
        delete(&world).await;
        // Either offset could make it skip records, so it is kept waiting until one of the two is back.
        let (told, ()) = futures::join!(committed(&world), async {
            simulation.sleep(seconds(3)).await;
            world.cluster.meta.execute(UndeleteTopic(PartitionId(1))).await.unwrap();
        });
        assert_eq!(told, Some(8));
    });
}

/// librdkafka takes a position with a lower epoch for an older one, and never commits it.
#[test]
fn the_leader_epoch_of_batches_does_not_go_back_with_the_topic() {
    simulate(0, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let epoch_at = async |offset| {
            let data =
                world.connect().await.call(&fetch(offset)).await.unwrap().responses.remove(0).partitions.remove(0);
            let batch = Batch::all_in(data.records.unwrap()).next().unwrap();
            i32::from_be_bytes(batch.bytes()[12..16].try_into().unwrap())
        };
        make_again_with(&world, 3).await;
        let before = epoch_at(0).await;
        delete(&world).await;
        bring_back_the_first(&world).await;
        fill(&world, &["later"]).await;
        assert!(epoch_at(3).await >= before);
    });
}
