//! Clients that keep running while the whole cluster is put back from a backup.

use weir_kafka::{ErrorCode, Sequence};
use weir_simulator::{Machine, check_seeds};

use crate::world::*;

#[test]
fn a_producer_that_outlives_a_restore_shares_its_id_with_no_other_and_carries_on() {
    check_seeds(0..5, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        // The story's own session would know of what is lost, and stop the cluster.
        world.cluster.meta.clone().leave().await;
        let machines = world.cluster.machines.clone();
        let backup = Vec::from_iter(machines.iter().map(Machine::image));

        let send =
            async |value, sequence| write(&mut world.connect().await, produce(batch(value, 0, Some(sequence)))).await;
        let survivor = world.new_producer().await;
        assert_eq!(send("given up", survivor).await, Ok(0));
        machines.iter().for_each(Machine::cut_power);
        machines.iter().zip(&backup).for_each(|(machine, image)| machine.restore(image));
        machines.iter().for_each(Machine::start);
        simulation.sleep(seconds(20)).await;

        let newcomer = world.new_producer().await;
        assert_eq!(send("newcomer", newcomer).await, Ok(0));
        assert_eq!(send("newcomer", newcomer.after(1)).await, Ok(1));
        assert_eq!(send("survivor", survivor.after(1)).await, Err(ErrorCode::UnknownProducerId));
        assert_eq!(send("survivor", Sequence { epoch: 1, ..survivor }).await, Ok(2));
        assert_eq!(world.values().await, ["newcomer", "newcomer", "survivor"]);
    });
}

// Expected to fail: a known issue. Its fetch is the same as that of a consumer which has read the new records.
#[test]
#[should_panic(expected = "new records are skipped")]
fn a_consumer_that_outlives_a_restore_skips_nothing() {
    check_seeds(0..1, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let machines = &world.cluster.machines;
        world.cluster.meta.clone().leave().await;
        let backup = Vec::from_iter(machines.iter().map(Machine::image));
        let append = async |value| write(&mut world.connect().await, produce(batch(value, 0, None))).await.unwrap();
        let read_to = append("lost").await + 1;

        machines.iter().for_each(Machine::cut_power);
        machines.iter().zip(&backup).for_each(|(machine, image)| machine.restore(image));
        machines.iter().for_each(Machine::start);
        simulation.sleep(seconds(20)).await;
        let first_new = append("new").await;
        append("newer").await;
        let answer = world.connect().await.call(&fetch(read_to)).await.unwrap();
        assert!(first_new >= read_to || answer.responses[0].partitions[0].error_code != 0, "new records are skipped");
    });
}
