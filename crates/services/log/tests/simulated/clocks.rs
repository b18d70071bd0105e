//! The log's time, when the voters that answer do not agree on it.

use std::time::Duration;

use weir_kafka::{Batch, ErrorCode};
use weir_simulator::{Machine, Simulation, check_seeds};

use crate::world::*;

const DAY_MS: i64 = 86_400_000;
const YEAR_MS: i64 = 365 * DAY_MS;
const RETRY: Result<(), ErrorCode> = Err(ErrorCode::NotEnoughReplicas);

/// Three machines. The first leads the partition.
async fn three_machines(simulation: &Simulation) -> (World, [Machine; 3]) {
    let world = World::start_on(simulation, 3, 1, Default::default(), |_| {}).await;
    let (leader, mut machines) = (world.leader().await, world.cluster.machines.clone());
    machines.sort_by_key(|machine| machine.name() != leader.name());
    (world, std::array::from_fn(|index| machines[index].clone()))
}

/// Sends a record that is `ahead_ms` ahead of the true time. If that is taken, it must have the true append time.
async fn send(world: &World, leader: &Machine, ahead_ms: i64) -> Result<(), ErrorCode> {
    assert_eq!(world.leader().await.name(), leader.name());
    let (mut connection, now_ms) = (world.connect_to(leader).await, || world.simulation.host().wall_clock_ms());
    let before = now_ms();
    let offset = write(&mut connection, produce(batch("a reading", before + ahead_ms, None))).await?;
    let mut fetched = connection.call(&fetch(offset)).await.unwrap();
    let mut records = fetched.responses.remove(0).partitions.remove(0).records.unwrap();
    let appended = Batch::split_from(&mut records).unwrap().unwrap().max_timestamp();
    assert!((before - 5000..=now_ms() + 500).contains(&appended), "{} ms off", appended - before);
    Ok(())
}

async fn restart_brokers(world: &World, machines: &[&Machine]) {
    for broker in machines.iter().map(|machine| machine.process("log")) {
        broker.stop();
        broker.start();
    }
    world.simulation.sleep(seconds(60)).await;
}

#[test]
fn one_wrong_clock_changes_nothing_while_another_voter_is_down() {
    for error_ms in [-DAY_MS, YEAR_MS] {
        check_seeds(0..3, async move |simulation| {
            let (world, [leader, other, down]) = three_machines(&simulation).await;
            if simulation.chance(0.7) { &leader } else { &other }.jump_clock(error_ms);
            down.stop();
            restart_brokers(&world, &[&leader]).await;
            assert_eq!(send(&world, &leader, YEAR_MS).await, Err(ErrorCode::InvalidTimestamp));
            assert_eq!(send(&world, &leader, 0).await, Ok(()));
        });
    }
}

#[test]
fn punctual_records_go_on_though_no_broker_remembers_the_time() {
    for (error_ms, early) in [(-DAY_MS, Err(ErrorCode::InvalidTimestamp)), (YEAR_MS, RETRY)] {
        check_seeds(0..2, async move |simulation| {
            let (world, [leader, other, down]) = three_machines(&simulation).await;
            leader.jump_clock(error_ms);
            down.stop();
            restart_brokers(&world, &[&leader, &other]).await;
            assert_eq!(send(&world, &leader, YEAR_MS).await, early);
            assert_eq!(send(&world, &leader, 0).await, Ok(()));
        });
    }
}

#[test]
fn a_record_waits_for_the_third_voter_if_the_cluster_may_have_stood_still_for_as_long_as_two_clocks_differ() {
    check_seeds(0..2, async |simulation| {
        let (world, [leader, other, late]) = three_machines(&simulation).await;
        world.cluster.machines.iter().for_each(Machine::stop);
        // A day passes, but for one clock that has no battery.
        [&other, &late].iter().for_each(|machine| machine.jump_clock(DAY_MS));
        for machine in &world.cluster.machines {
            machine.start();
            machine.process("log").stop();
        }
        world.cluster.whole().await;
        late.stop();
        restart_brokers(&world, &[&leader, &other]).await;
        let punctual = produce(batch("a reading", simulation.host().wall_clock_ms() + DAY_MS, None));
        assert_eq!(write(&mut world.connect().await, punctual.clone()).await.map(drop), RETRY);
        late.start();
        simulation.sleep(seconds(10)).await;
        assert_eq!(write(&mut world.connect().await, punctual).await, Ok(0));
    });
}

#[test]
fn a_broker_does_not_go_by_its_own_clock_while_the_voters_are_slow() {
    check_seeds(0..2, async |simulation| {
        let (world, [leader, ..]) = three_machines(&simulation).await;
        leader.jump_clock(YEAR_MS);
        world.cluster.machines.iter().for_each(|machine| machine.process("log").stop());
        leader.set_link_delay(Duration::from_millis(600));
        leader.process("log").start();
        simulation.sleep(seconds(20)).await;
        leader.set_link_delay(Duration::ZERO);
        simulation.sleep(seconds(5)).await;
        let early = produce(batch("a reading", simulation.host().wall_clock_ms() + YEAR_MS, None));
        assert_eq!(write(&mut world.connect_to(&leader).await, early).await, Err(ErrorCode::InvalidTimestamp));
        assert_eq!(send(&world, &leader, 0).await, Ok(()));
    });
}
