//! A partition is idle by how long it has had no record, whatever the job has been through. An outage does not count.

use std::time::Duration;

use weir_simulator::{PlantedBug, Simulation, check_seeds};

use super::{closed_windows, key_in, pass, send_to, sums, timed_source, with};
use crate::rejects::listed;
use crate::trial::{Trial, settings};

fn job(idle_after: &str) -> String {
    with(&timed_source("events", ""), &format!("idle_after = '{idle_after}'")) + &closed_windows("closed", "events")
}

/// No generation lasts for `idle_after`.
async fn recover_again_and_again(simulation: Simulation) {
    let trial = Trial::start(&simulation, settings(), &job("100 seconds")).await;
    send_to(&trial, 0, &[(1, 5), (2, 15)]).await;
    for round in 0..6 {
        trial.rescale(4 + round % 2);
        pass(&trial, 25).await;
    }
    assert_eq!(sums(&trial, "closed").await, ["1"], "no window closes");
    simulation.crash_at("worker-after-snapshot");
    pass(&trial, 2).await;
    send_to(&trial, 0, &[(0, 25)]).await;
    pass(&trial, 20).await;
    assert_eq!(sums(&trial, "closed").await, ["1", "2"], "no window closes");
}

#[test]
fn a_recovery_does_not_start_the_wait_anew() {
    check_seeds(0..3, recover_again_and_again);
    PlantedBug::new("quiet-is-forgotten", "no window closes").assert_caught(0..1, recover_again_and_again);
}

#[test]
fn after_a_long_stop_the_producers_of_idle_partitions_get_time_to_come_back() {
    check_seeds(0..2, async |simulation| {
        let trial = Trial::start(&simulation, settings(), &job("30 seconds")).await;
        send_to(&trial, 0, &[(1, 5)]).await;
        pass(&trial, 60).await;
        trial.cluster.machines().iter().for_each(|machine| machine.stop());
        pass(&trial, 300).await;
        trial.cluster.machines().iter().for_each(|machine| machine.start());
        send_to(&trial, 0, &[(0, 300)]).await;
        trial.settle().await;
        pass(&trial, 5).await;
        send_to(&trial, 1, &[(1000, 6), (0, 300)]).await;
        assert_eq!(listed(&trial).await, 0);
        pass(&trial, 60).await;
        assert_eq!(sums(&trial, "closed").await, ["1001"]);
    });
}

/// One producer writes to all partitions, and sends nothing while it waits for one. Its backlog for that comes first.
async fn hold_a_producer_up_at_one_partition(simulation: Simulation) {
    let trial = Trial::start(&simulation, settings(), &job("20 seconds")).await;
    for partition in 0..3 {
        send_to(&trial, partition, &[(1, 5)]).await;
    }
    trial.settle().await;
    let leader = trial.cluster.log().metadata(&["events"]).await.unwrap().leaders["events"][0].clone().unwrap();
    let (machines, port) = (trial.cluster.machines(), leader.port);
    let host = machines.iter().find(|it| it.address(port) == leader).unwrap();
    machines.iter().for_each(|machine| simulation.block_port(machine, host, port));
    pass(&trial, 22).await;
    simulation.heal();
    send_to(&trial, 0, &[(0, 25)]).await;
    trial.settle().await;
    for partition in 1..3 {
        send_to(&trial, partition, &[(1000, 6)]).await;
    }
    assert_eq!(listed(&trial).await, 0, "an outage has made records late");
}

#[test]
fn the_outage_of_one_partition_starts_the_waits_of_all_anew() {
    check_seeds(0..2, hold_a_producer_up_at_one_partition);
    PlantedBug::new("outage-concerns-only-its-partition", "an outage has made records late")
        .assert_caught(0..2, hold_a_producer_up_at_one_partition);
}

#[test]
fn the_old_windows_go_on_closing_while_a_new_source_reads_its_past() {
    check_seeds(0..1, async |simulation| {
        let trial = Trial::start(&simulation, settings(), &job("2 seconds")).await;
        trial.send("events", (0..60_000).map(|_| (key_in(0), Some(r#"{"n":0,"t":0}"#.into())))).await;
        trial.settle().await;
        let slowed = simulation.clone();
        simulation
            .on_fact(move |read: &weir_sqljob::HistoryRead| slowed.keep_busy(Duration::from_millis(read.0 as u64)));
        let second = "CREATE SOURCE second (n INT) WITH (topic = 'events');
            CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM second";
        trial.upgrade(&(job("2 seconds") + second)).await.unwrap();
        send_to(&trial, 0, &[(1, 5), (0, 15)]).await;
        trial.until("the window closes", async || sums(&trial, "closed").await == ["1"]).await;
        let total = crate::trial::view(&trial.snapshot().await, "total").await;
        assert!(total.is_err_and(|it| it.message.contains("catching up")), "it has waited for the backfill");
    });
}
