//! Hundreds of workers, on a network where each message costs 0.3 ms of a core. See `journal/scale.md`.
//!
//! `WEIR_WORKERS=1000 WEIR_RATE=100 cargo test --release -p weir-testing --test testing survey -- --nocapture`
//! prints the counts at any size.

mod cluster;
mod growth;
mod job;
mod windows;

use std::time::Duration;

use self::cluster::Cluster;
use weir::Settings;
use weir_simulator::{Machine, Traffic, simulate};

/// Enough for every worker to write both kinds of state, and rows, in every epoch.
const LIGHT_LOAD: i64 = 2;

/// Impatient workers search for another leader, and their searching keeps the leader from answering.
#[test]
fn a_crowd_of_workers_costs_the_leader_no_election_and_the_job_no_generation() {
    simulate(0, async |simulation| {
        let cluster = Cluster::start(&simulation, 250, LIGHT_LOAD).await;
        for _ in 0..3 {
            assert_eq!(cluster.next_commit(250).await.recoveries.len(), 1);
        }
        assert_eq!(cluster.leader().await.1, 1, "there was an election");
    });
}

#[test]
fn a_lost_zone_costs_one_generation_though_workers_beat_rarely() {
    simulate(0, async |simulation| {
        // Beats and polls are those of a thousand workers, so the verdict must come before a barrier shows the loss.
        let cluster = Cluster::start_part(&simulation, 80, Settings { workers: 1000, ..Settings::default() }, 0).await;
        cluster.next_commit(80).await;
        simulation.sleep(Duration::from_millis(8500)).await;
        simulation.partition(&cluster.zone());
        let report = cluster.next_commit(64).await;
        assert_eq!(report.recoveries.len(), 2, "{:#?}", report.recoveries);
        assert!(
            report.recoveries[1].cause.contains("silent or slow"),
            "a backstop came first: {:#?}",
            report.recoveries
        );
    });
}

#[test]
fn survey() {
    let variable = |name, default| std::env::var(name).map_or(default, |value| value.parse().expect("a number"));
    let (all, rate): (usize, _) = (variable("WEIR_WORKERS", 120), variable("WEIR_RATE", LIGHT_LOAD as usize));
    simulate(0, async move |simulation| {
        let cluster = Cluster::start(&simulation, all, rate as i64).await;
        for step in ["start", "second epoch", "third epoch"] {
            describe(&cluster, step, all).await;
        }
        let (leader, _) = cluster.leader().await;
        leader.cut_power();
        describe(&cluster, "leader lost", all).await;
        leader.start();
        cluster.coordinator.crash();
        describe(&cluster, "coordinator lost", all).await;
        let zone = cluster.zone();
        simulation.partition(&zone);
        describe(&cluster, "zone lost", all - cluster.workers_on(&zone)).await;
        simulation.heal();
        describe(&cluster, "zone back", all).await;
        cluster.base.machines.iter().chain([&cluster.coordinator]).for_each(Machine::crash);
        describe(&cluster, "all killed", all).await;
        let victims = &cluster.workers()[..3];
        for (victim, other) in victims.iter().flat_map(|victim| zone.iter().map(move |other| (victim, other))) {
            simulation.cut_one_way(victim, other);
            simulation.cut_one_way(other, victim);
        }
        describe(&cluster, "three machines lose a zone", all - cluster.workers_on(victims)).await;
    });
}

/// Waits for the next commit by `workers`, and prints what it took.
async fn describe(cluster: &Cluster, step: &str, workers: usize) {
    let (began, before) = (cluster.simulation.elapsed(), cluster.traffic());
    let report = cluster.next_commit(workers).await;
    let waited: Duration = cluster.simulation.elapsed() - began;
    let [voters, coordinator, machines] = cluster.traffic_since(before);
    let total = report.checkpoints.back().expect("there was a commit").total;
    let show = |Traffic { messages, bytes, connections }, among: usize| {
        let among = among as u64;
        format!("{} messages {} kB {} connections", messages / among, bytes / among / 1000, connections / among)
    };
    println!(
        "{step}: after {waited:.1?}, {}, barrier to visible {total:.2?} | voters {} | coordinator {} | a worker {}",
        report.generation,
        show(voters, 1),
        show(coordinator, 1),
        show(machines, workers)
    );
}
