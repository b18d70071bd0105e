//! Votes move to other machines: in a storm, in a calm, and just as another voter is lost.

use std::time::Duration;

use weir_catalog::plan::{Change, ReadPlan, Refusal};
use weir_simulation::{Operator, Shape, Trial, story_with_moving_votes};
use weir_simulator::{PlantedBug, Simulation, check_seeds};

#[test]
fn seeds_in_which_votes_move_pass() {
    let summary = check_seeds(0..100, story_with_moving_votes);
    let ways = ["journal-is-handed-over", "vote-leaves-a-lost-machine", "move-would-endanger-the-quorum"];
    for case in ways.into_iter().chain(["vote-has-moved", "removed-voter-comes-back"]) {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn those_seeds_notice_a_move_that_is_not_followed_or_is_forgotten() {
    for bug in ["nobody-follows-a-vote", "predecessor-forgets-handover"] {
        PlantedBug::new(bug, "in vain").assert_caught(0..100, story_with_moving_votes);
    }
}

/// The first machine has been drained, and the last shares its zone.
async fn drained(simulation: &Simulation, zones: usize) -> (Trial, Operator) {
    let (machines, store) = (zones + 1, weir_store::Settings::new(zones + 1, zones));
    let shape = Shape { machines, zones, store, is_changeable: true, has_moving_votes: true, ..Shape::usual(3) };
    let trial = Trial::start(simulation, shape).await;
    let operator = Operator::new(simulation, &trial.cluster);
    trial.expect_progress().await;
    operator.ask(Change::Drain("m1".into())).await.unwrap();
    operator.expect_done().await;
    (trial, operator)
}

#[test]
fn in_a_calm_a_move_takes_seconds_and_is_no_recovery() {
    check_seeds(0..10, async |simulation| {
        let (trial, operator) = drained(&simulation, simulation.pick(&[3, 5])).await;
        let failures = async || operator.expect_done().await.recoveries.iter().filter(|it| !it.is_planned).count();
        let (before, began) = (failures().await, simulation.elapsed());
        operator.ask(operator.removal_of(&trial.cluster.machines[0]).await).await.unwrap();
        operator.expect_done().await;
        assert!(simulation.elapsed() - began < Duration::from_secs(5), "it took {:?}", simulation.elapsed() - began);
        trial.expect_progress().await;
        assert_eq!(failures().await, before);
        trial.finish().await;
    });
}

async fn lose_a_disk_as_a_vote_moves(simulation: Simulation) {
    let (trial, operator) = drained(&simulation, 3).await;
    let [leaving, victim, _, successor] = &trial.cluster.machines[..] else { unreachable!() };
    successor.process("meta").pause();
    let removal = operator.removal_of(leaving).await;
    operator.ask(removal).await.unwrap();
    victim.wipe();
    trial.cluster.machines.iter().filter(|_| simulation.chance(0.5)).for_each(|machine| machine.cut_power());
    successor.resume();
    trial.cluster.machines.iter().for_each(|machine| machine.start());
    trial.expect_progress().await;
    operator.expect_done().await;
    trial.finish().await;
}

#[test]
fn one_of_three_voters_may_lose_its_disk_while_another_moves() {
    check_seeds(0..10, lose_a_disk_as_a_vote_moves);
    PlantedBug::new("successor-starts-empty", "in vain").assert_caught(0..10, lose_a_disk_as_a_vote_moves);
}

async fn try_a_move_while_a_voter_is_down(simulation: Simulation) {
    let (trial, operator) = drained(&simulation, 3).await;
    let (voter, plan) = (trial.cluster.machines[1].process("meta"), trial.cluster.query(ReadPlan).await);
    voter.stop();
    let asking = async { operator.ask(operator.removal_of(&trial.cluster.machines[0]).await).await };
    let outcome = simulation.host().timeout(Duration::from_secs(20), asking).await;
    simulation.sleep(Duration::from_secs(2)).await;
    trial.expect_progress().await;
    assert_eq!(outcome.ok(), Some(Err(Refusal::QuorumAtRisk { machine: "m1".into(), away: "m2".into() })));
    assert_eq!(trial.cluster.query(ReadPlan).await.wanted, plan.wanted);
    voter.start();
    trial.finish().await;
}

#[test]
fn a_move_that_would_cost_the_quorum_is_refused() {
    check_seeds(0..4, try_a_move_while_a_voter_is_down);
    PlantedBug::new("vote-moves-without-a-quorum", "in vain").assert_caught(0..4, try_a_move_while_a_voter_is_down);
}
