//! A few machines have lost one whole zone, for good, and still reach all others. See `journal/scale.md`.

use std::time::Duration;

use weir_catalog::ledger::Head;
use weir_simulation::{Shape, Trial};
use weir_simulator::{Simulation, check_seeds};

const SECOND: Duration = Duration::from_secs(1);
const MACHINES: usize = 30;
const MANY_MACHINES: usize = 70;
const ZONES: usize = 5;

#[test]
fn machines_that_have_lost_a_zone_cost_one_generation_and_return_when_it_does() {
    check_seeds(0..6, async |simulation| {
        let trial = running(&simulation).await;
        let victims = 1 + simulation.seed() as usize % 3;
        let before = trial.cluster.report().await.unwrap().generation.0;
        cut_from_a_zone(&simulation, &trial, victims);
        // This outlasts two of the benches that used to end in a failed generation.
        let gap = longest_gap(&simulation, &trial, SECOND * 150).await;
        let after = trial.cluster.report().await.unwrap();
        let (generations, workers) = (after.generation.0 - before, after.workers.len());
        let outcome = format!("{victims} cut off: {generations} generations, {workers} workers, a gap of {gap:.1?}");
        println!("{outcome}");
        assert!(generations == 1 && workers == MACHINES - victims && gap < SECOND * 15, "{outcome}");
        trial.expect_to_catch_up().await;

        simulation.heal();
        simulation.sleep(SECOND * 20).await;
        assert_eq!(trial.cluster.report().await.unwrap().workers.len(), MACHINES);
        trial.finish().await;
    });
}

/// Each victim's prober would come upon the cut at a time of its own.
#[test]
fn machines_that_lose_a_zone_together_cost_one_generation() {
    check_seeds(0..12, async |simulation| {
        let trial = running(&simulation).await;
        let before = trial.cluster.report().await.unwrap().generation.0;
        cut_from_a_zone(&simulation, &trial, 3);
        simulation.sleep(SECOND * 10).await;
        let after = trial.cluster.report().await.unwrap();
        assert_eq!((after.generation.0 - before, after.workers.len()), (1, MACHINES - 3));
    });
}

/// Each machine pings only a few others here.
#[test]
fn so_they_do_in_a_large_cluster() {
    check_seeds(0..4, async |simulation| {
        let trial = running_as(&simulation, shape(MANY_MACHINES, MANY_MACHINES)).await;
        let before = trial.cluster.report().await.unwrap().generation.0;
        cut_from_a_zone(&simulation, &trial, 3);
        simulation.sleep(SECOND * 20).await;
        let after = trial.cluster.report().await.unwrap();
        assert_eq!((after.generation.0 - before, after.workers.len()), (1, MANY_MACHINES - 3));
    });
}

/// Most of the links between these machines' workers are not pinged until the job has waited for them.
#[test]
fn a_cut_between_two_workers_of_a_large_cluster_ends_in_a_verdict_that_lasts() {
    check_seeds(0..4, async |simulation| {
        let mut shape = shape(MANY_MACHINES, MACHINES);
        shape.job.most_direct_workers = Some(MACHINES);
        let trial = running_as(&simulation, shape).await;
        let [one, other] = [0, ZONES].map(|step| &trial.cluster.machines[20 + simulation.seed() as usize + step]);
        simulation.cut_one_way(one, other);
        simulation.cut_one_way(other, one);
        assert!(longest_gap(&simulation, &trial, SECOND * 20).await < SECOND * 15);
        let before = trial.cluster.report().await.unwrap();
        assert!(longest_gap(&simulation, &trial, SECOND * 70).await < SECOND * 2);
        let after = trial.cluster.report().await.unwrap();
        assert_eq!((after.generation, after.workers.len()), (before.generation, MACHINES - 1));
    });
}

async fn running(simulation: &Simulation) -> Trial {
    running_as(simulation, shape(MACHINES, MACHINES)).await
}

fn shape(machines: usize, workers: usize) -> Shape {
    let mut shape = Shape::usual(workers);
    (shape.machines, shape.store) = (machines, weir_store::Settings::new(machines, ZONES));
    (shape.job.interval, shape.job.partitions) = (SECOND, 5);
    shape
}

async fn running_as(simulation: &Simulation, shape: Shape) -> Trial {
    let trial = Trial::start(simulation, shape).await;
    trial.expect_progress().await;
    simulation.sleep(SECOND * 5).await;
    trial
}

/// The victims run only a worker and a store, so they have no office to lose.
fn cut_from_a_zone(simulation: &Simulation, trial: &Trial, victims: usize) {
    let lost = simulation.number(0..=ZONES as u64 - 1) as usize;
    let (zone, mut others): (Vec<_>, Vec<_>) =
        trial.cluster.machines.iter().enumerate().partition(|(index, _)| index % ZONES == lost);
    others.retain(|(index, _)| *index >= ZONES);
    simulation.shuffle(&mut others);
    for (_, victim) in &others[..victims] {
        for (_, other) in &zone {
            simulation.cut_one_way(victim, other);
            simulation.cut_one_way(other, victim);
        }
    }
}

async fn longest_gap(simulation: &Simulation, trial: &Trial, period: Duration) -> Duration {
    let (end, mut longest) = (simulation.elapsed() + period, Duration::ZERO);
    let (mut head, mut since) = (trial.cluster.query(Head).await, simulation.elapsed());
    while simulation.elapsed() < end {
        simulation.sleep(SECOND / 4).await;
        longest = longest.max(simulation.elapsed() - since);
        let latest = trial.cluster.query(Head).await;
        if latest != head {
            (head, since) = (latest, simulation.elapsed());
        }
    }
    longest
}
