//! Clients that keep running while the whole cluster is put back from a backup.

use weir_kafka::{Batch, ErrorCode, Sequence};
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

#[test]
fn a_consumer_that_outlives_a_restore_skips_nothing() {
    check_seeds(0..5, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        let machines = &world.cluster.machines;
        world.cluster.meta.clone().leave().await;
        let backup = Vec::from_iter(machines.iter().map(Machine::image));
        let append = async |value| write(&mut world.connect().await, produce(batch(value, 0, None))).await.unwrap();
        let read_to = append("lost").await + 1;

        machines.iter().for_each(Machine::cut_power);
        machines.iter().zip(&backup).for_each(|(machine, image)| machine.restore(image));
        accept_loss(machines);
        simulation.sleep(seconds(20)).await;
        let first_batch = async || {
            let answer = world.connect().await.call(&fetch(read_to)).await.unwrap();
            let mut records = answer.responses[0].partitions[0].records.clone().unwrap();
            Batch::split_from(&mut records).unwrap().expect("a fetch in a gap gets a batch")
        };
        let over_gap = first_batch().await;

        // kafka-go greets and fetches in these versions. It keeps its offset only if the answer ends within a batch.
        let mut kafka_go = world.connect().await;
        kafka_go.call_in(0, &kafka_protocol::messages::ApiVersionsRequest::default()).await.unwrap();
        let answer = kafka_go.call_in(10, &fetch(read_to)).await.unwrap();
        let mut records = answer.responses[0].partitions[0].records.clone().unwrap();
        assert_eq!(Batch::split_from(&mut records).unwrap().unwrap().bytes(), over_gap.bytes());
        assert_eq!(records.len(), 61, "kafka-go goes back to the start");
        assert!(Batch::split_from(&mut records).unwrap().is_none());

        let first_new = append("new").await;
        append("newer").await;
        assert!(first_new >= read_to, "new records are skipped");
        assert_eq!((over_gap.record_count(), over_gap.next_offset()), (0, first_new));
        assert_eq!(first_batch().await.base_offset(), first_new);
    });
}

// Expected to fail: a limit in docs/guarantees.md. Without the operator's word, this looks like a cluster that was moved.
#[test]
#[should_panic(expected = "new records are skipped")]
fn a_consumer_that_outlives_a_restore_of_which_nobody_tells_skips_nothing() {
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

#[test]
fn a_producer_that_outlives_an_incarnation_is_not_doubled_and_hears_of_what_was_lost() {
    check_seeds(0..5, async |simulation| {
        let world = World::start(&simulation, 1, |_| {}).await;
        world.cluster.meta.clone().leave().await;
        let machines = &world.cluster.machines;
        let send =
            async |value, sequence| write(&mut world.connect().await, produce(batch(value, 0, Some(sequence)))).await;
        let producer = world.new_producer().await;
        assert_eq!(send("kept", producer).await, Ok(0));
        let backup = Vec::from_iter(machines.iter().map(Machine::image));
        assert_eq!(send("lost", producer.after(1)).await, Ok(1));
        machines.iter().for_each(Machine::cut_power);
        machines.iter().zip(&backup).for_each(|(machine, image)| machine.restore(image));
        accept_loss(machines);
        simulation.sleep(seconds(20)).await;

        assert_eq!(send("kept", producer).await, Ok(0));
        // For five tries and five seconds, a broker asks for the batches that came before it.
        for _ in 0..5 {
            assert_eq!(send("next", producer.after(2)).await, Err(ErrorCode::NotEnoughReplicas));
            simulation.sleep(seconds(2)).await;
        }
        assert_eq!(send("next", producer.after(2)).await, Err(ErrorCode::OutOfOrderSequenceNumber));
        let again = send("lost", producer.after(1)).await;
        assert!(again.is_ok_and(|offset| offset > 1), "{again:?}");
        assert_eq!(send("lost", producer.after(1)).await, again);
    });
}

#[test]
fn a_partition_whose_sequence_numbers_are_lost_waits_until_the_loss_is_accepted() {
    check_seeds(0..6, async |simulation| {
        // They lie in a note, or else in a run.
        let merge_interval = seconds([600, 1][simulation.seed() as usize % 2]);
        let adjust = |it: &mut weir_log::Settings| (it.inline_streams, it.merge_interval) = (0, merge_interval);
        let world = World::start(&simulation, 1, adjust).await;
        world.cluster.meta.clone().leave().await;
        let machines = &world.cluster.machines;
        let send = async |sequence| write(&mut world.connect().await, produce(batch("", 0, sequence))).await;
        let restart = async |change: &dyn Fn(&Machine)| {
            machines.iter().for_each(Machine::cut_power);
            machines.iter().for_each(change);
            simulation.sleep(seconds(20)).await;
        };
        let survivor = world.new_producer().await;
        assert_eq!(send(Some(survivor)).await, Ok(0));
        // What an earlier loss has spared is not given up with it.
        restart(&|machine| accept_loss(std::slice::from_ref(machine))).await;
        assert!(send(Some(survivor.after(1))).await.is_ok());
        simulation.sleep(seconds(3)).await;

        restart(&|machine| {
            machine.process("store").disk().wipe();
            machine.start();
        })
        .await;
        assert_eq!(send(Some(survivor)).await, Err(ErrorCode::RequestTimedOut), "it might be stored twice");
        simulation.sleep(seconds(10)).await;

        restart(&|machine| accept_loss(std::slice::from_ref(machine))).await;
        let newcomer = world.new_producer().await;
        let offset = send(Some(newcomer)).await.expect("the partition is shut for good");
        world.expect_gap(&mut world.connect().await, produce(batch("", 0, Some(survivor.after(2))))).await;
        assert_eq!(send(Some(Sequence { epoch: 1, ..survivor })).await, Ok(offset + 1));
        restart(&Machine::start).await;
        assert_eq!(send(Some(newcomer)).await, Ok(offset));
        assert_eq!(send(None).await, Ok(offset + 2));
    });
}

/// Starts machines whose stores are no newer than their voters, as after `weir reincarnate`.
pub fn accept_loss(machines: &[Machine]) {
    for machine in machines {
        ["meta", "store"].into_iter().for_each(|role| machine.process(role).disk().plant("accept-loss"));
        machine.start();
    }
}
