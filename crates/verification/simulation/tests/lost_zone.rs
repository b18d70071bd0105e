//! A few machines have lost one whole zone, for good, and still reach all others. See `journal/scale.md`.

use std::time::Duration;

use weir_catalog::ledger::Head;
use weir_simulation::{Shape, Trial};
use weir_simulator::{Simulation, check_seeds};

const SECOND: Duration = Duration::from_secs(1);
const MACHINES: usize = 30;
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

async fn running(simulation: &Simulation) -> Trial {
    let mut shape = Shape::usual(MACHINES);
    (shape.machines, shape.store) = (MACHINES, weir_store::Settings::new(MACHINES, ZONES));
    (shape.job.interval, shape.job.partitions) = (SECOND, 5);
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
