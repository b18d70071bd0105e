//! Deciding a checkpoint, committing it, and recovering, with coordinators that die, freeze or cannot be heard.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use weir_catalog::job::{CurrentCoordinator, JobState};
use weir_catalog::ledger::Head;
use weir_ledger::Epoch;
use weir_simulator::{Machine, PlantedBug, check_seeds};

use super::*;

const RECOVERY_STEPS: [&str; 8] = [
    "coordinator-after-new-generation",
    "ledger-before-fence",
    "coordinator-after-fence",
    "ledger-before-commit",
    "sink-between-commits",
    "ledger-after-commit",
    "coordinator-after-finishing-commits",
    "coordinator-after-aborts",
];

async fn decided(trial: &Trial) -> Epoch {
    trial.cluster.query(JobState).await.latest.map_or(Epoch(0), |latest| latest.epoch)
}

/// The coordinator's machine, once the voters' leader is on another, so that cutting it off stops no command.
async fn coordinator_apart_from_leader(simulation: &Simulation, trial: &Trial) -> Machine {
    loop {
        let coordinator = trial.cluster.query(CurrentCoordinator).await;
        if let Some((coordinator, leader)) = coordinator.zip(trial.cluster.leading_voter().await) {
            if leader.machine().name() != coordinator.node.machine {
                return simulation.machine(&coordinator.node.machine);
            }
            leader.crash();
        }
        simulation.sleep(5 * SECOND).await;
    }
}

/// RisingWave 27084.
#[test]
fn leftovers_are_aborted_though_cleaning_up_fails_fifteen_times() {
    check_seeds(0..4, async |simulation| {
        let trial = running(&simulation, Shape::restless()).await;
        for _ in 0..5 {
            strike(&simulation, "coordinator-before-decision", Process::crash).await;
            for _ in 0..3 {
                strike(&simulation, "ledger-before-abort", Process::crash).await;
            }
            strike(&simulation, "sink-between-commits", Process::crash).await;
        }
        conclude(trial).await;
    });
}

/// FLINK-22494, Iceberg 2328.
#[test]
fn a_decision_whose_reply_is_lost_stands() {
    check_seeds(0..6, async |simulation| {
        let trial = running(&simulation, Shape::usual(5)).await;
        let deaf = coordinator_apart_from_leader(&simulation, &trial).await;
        let (world, machines) = (simulation.clone(), trial.cluster.machines.clone());
        let deafen = move |_: &Process| machines.iter().for_each(|other| world.cut_one_way(other, &deaf));
        strike(&simulation, "coordinator-before-decision", deafen).await;
        let replies = simulation.times_reached("coordinator-after-decision");
        simulation.sleep(SECOND / 4).await;
        let (epoch, head) = (decided(&trial).await, trial.cluster.query(Head).await);
        assert_eq!((epoch, simulation.times_reached("coordinator-after-decision")), (head.next(), replies));

        trial.expect_progress().await;
        simulation.heal();
        conclude(trial).await;
    });
}

/// Iceberg 3717.
#[test]
fn a_decision_that_arrives_in_the_midst_of_its_successors_recovery_is_refused() {
    // A decision that is wrongly taken does no harm if its coordinator lives to commit it.
    let with_crash = async |simulation| late_decision(simulation, true).await;
    let without_crash = async |simulation| late_decision(simulation, false).await;
    for summary in [check_seeds(0..6, without_crash), check_seeds(0..6, with_crash)] {
        assert!(summary.reached.contains_key("stale-decision-is-refused"));
    }
    PlantedBug::new("decision-skips-fence", "it was aborted").assert_caught(0..6, with_crash);
}

async fn late_decision(simulation: Simulation, does_decider_die: bool) {
    let trial = running(&simulation, Shape::usual(5)).await;
    let late = coordinator_apart_from_leader(&simulation, &trial).await;
    let world = simulation.clone();
    strike(&simulation, "coordinator-before-decision", move |_| world.partition(&[late])).await;
    let successor = strike(&simulation, "coordinator-after-fence", Process::pause).await;
    if does_decider_die {
        simulation.crash_at("coordinator-after-decision");
    }
    simulation.heal();
    simulation.sleep(SECOND).await;
    successor.resume();
    conclude(trial).await;
}

/// Iceberg 14425, and SlateDB's collector that reopened a fence.
#[test]
fn a_coordinator_that_froze_at_any_step_wakes_harmlessly_at_any_later_one() {
    const CHECKPOINT_STEPS: [&str; 4] = [
        "coordinator-before-manifest",
        "coordinator-before-decision",
        "coordinator-after-decision",
        "sink-between-commits",
    ];
    const WAKINGS: [&str; 3] = ["coordinator-after-fence", "coordinator-before-decision", "sink-between-commits"];
    let steps = [&CHECKPOINT_STEPS[..], &RECOVERY_STEPS, &["ledger-before-abort"]].concat();
    check_seeds(0..(steps.len() * WAKINGS.len() * 2) as u64, async move |simulation| {
        let seed = simulation.seed() as usize;
        let (step, waking, is_long) = (seed % steps.len(), seed / steps.len() / 2, seed / steps.len() % 2 == 1);
        let trial = running(&simulation, Shape::restless()).await;
        if step >= CHECKPOINT_STEPS.len() {
            strike(&simulation, "coordinator-before-decision", Process::crash).await;
        }
        let frozen = strike(&simulation, steps[step], Process::pause).await;
        if is_long {
            trial.expect_progress().await;
            simulation.at_crash_point("coordinator-after-commit", Process::crash);
        }
        strike(&simulation, WAKINGS[waking], move |_| frozen.resume()).await;
        conclude(trial).await;
    });
}

/// It sleeps through its successor's whole reign, so it never sees anybody else in charge.
#[test]
fn a_coordinator_that_wakes_after_its_successor_died_takes_the_job_back() {
    check_seeds(0..6, async |simulation| {
        let trial = running(&simulation, Shape::restless()).await;
        let mut candidates = processes(&trial, "coordinator");
        let mut frozen = Vec::new();
        while candidates.len() > 1 {
            let leader = strike(&simulation, "coordinator-after-commit", Process::pause).await;
            candidates.retain(|candidate| candidate.to_string() != leader.to_string());
            frozen.push(leader);
        }
        strike(&simulation, "coordinator-after-commit", Process::stop).await;
        simulation.sleep(3 * SECOND).await;
        frozen.iter().for_each(Process::resume);
        conclude(trial).await;
    });
}

/// FLINK-29509, Iceberg 16008.
#[test]
fn an_epoch_is_committed_once_by_a_job_of_another_size() {
    check_seeds(0..2, async |simulation| {
        let trial = running(&simulation, Shape::usual(200)).await;
        let point = ["coordinator-after-decision", "ledger-after-commit"][simulation.seed() as usize];
        for size in [120, 7, 200] {
            let workers = processes(&trial, "worker");
            let resize = move |coordinator: &Process| {
                workers[size..].iter().for_each(Process::stop);
                workers[..size].iter().for_each(Process::start);
                coordinator.crash();
            };
            strike(&simulation, point, resize).await;
            trial.expect_progress().await;
        }
        conclude(trial).await;
    });
}

/// RisingWave 26492.
#[test]
fn empty_epochs_go_on_after_a_crash_between_their_decision_and_their_commit() {
    check_seeds(0..4, async |simulation| {
        let trial = running(&simulation, Shape::restless()).await;
        trial.input.stop();
        simulation.sleep(20 * SECOND).await;
        let machines = trial.cluster.machines.clone();
        strike(&simulation, "coordinator-after-decision", move |_| machines.iter().for_each(Machine::cut_power)).await;
        trial.cluster.machines.iter().for_each(Machine::start);
        let epoch = decided(&trial).await;
        simulation.until(MINUTE, "more epochs", || trial.output.newest() > epoch.next()).await;
        trial.finish().await;
    });
}

/// FLINK-7783, FLINK-8487.
#[test]
fn coordinators_that_keep_dying_wait_for_a_checkpoint_that_cannot_be_read_for_a_while() {
    check_seeds(0..4, async |simulation| {
        let trial = running(&simulation, Shape::restless()).await;
        let stores = processes(&trial, "store");
        let hide = move |coordinator: &Process| {
            stores.iter().for_each(Process::stop);
            coordinator.crash();
        };
        strike(&simulation, "coordinator-after-decision", hide).await;
        let (epoch, head) = (decided(&trial).await, trial.cluster.query(Head).await);
        for _ in 0..5 {
            simulation.sleep(20 * SECOND).await;
            processes(&trial, "coordinator").iter().for_each(Process::crash);
        }
        assert_eq!((decided(&trial).await, trial.cluster.query(Head).await), (epoch, head));
        trial.cluster.machines.iter().for_each(Machine::start);
        conclude(trial).await;
    });
}

/// Only two seeds in a thousand hold a pre-commit up for so long.
#[test]
fn a_pre_commit_that_arrives_after_the_next_recovery_is_refused() {
    async fn hold_up_a_pre_commit(simulation: &Simulation) -> Trial {
        let trial = running(simulation, Shape::usual(5)).await;
        let world = simulation.clone();
        simulation.at_crash_point("ledger-before-prepare", move |worker| world.isolate(&worker.machine()));
        let before = simulation.times_reached("ledger-before-prepare");
        simulation
            .until(SECOND * 20, "a pre-commit", || simulation.times_reached("ledger-before-prepare") > before)
            .await;
        trial
    }
    check_seeds(0..6, async |simulation| {
        let trial = hold_up_a_pre_commit(&simulation).await;
        simulation.sleep(simulation.duration(SECOND * 2..SECOND * 15)).await;
        simulation.heal();
        conclude(trial).await;
    });
    // By then its epoch is committed, which is reason enough to refuse it. Until that, there is only the fence.
    let story = async |simulation: Simulation| {
        let (trial, world) = (hold_up_a_pre_commit(&simulation).await, simulation.clone());
        strike(&simulation, "coordinator-after-aborts", move |_| world.heal()).await;
        conclude(trial).await;
    };
    check_seeds(0..6, story);
    PlantedBug::new("ledger-skips-fence", "is still prepared after").assert_caught(0..200, story);
}

#[test]
fn a_manifest_whose_extent_is_sealed_before_the_decision_is_written_again() {
    check_seeds(0..4, async |simulation| {
        let trial = running(&simulation, Shape::restless()).await;
        let provoke = async {
            while simulation.times_reached("manifest-is-rewritten") == 0 {
                let coordinator = strike(&simulation, "coordinator-before-decision", Process::pause).await;
                processes(&trial, "store").iter().for_each(Process::stop);
                processes(&trial, "store").iter().for_each(Process::start);
                simulation.sleep(SECOND / 2).await;
                coordinator.resume();
                simulation.sleep(SECOND).await;
            }
        };
        simulation.within(MINUTE, "a decision to find its manifest cut off", provoke).await;
        strike(&simulation, "coordinator-after-decision", Process::crash).await;
        conclude(trial).await;
    });
}

/// The voters lose their last moment, in which a worker pre-committed. Only the coordinator lives on, and decides.
///
/// Says whether the cluster went on. If a process that lives on knows of that moment, the voters rightly halt.
async fn decide_after_a_pre_commit_is_lost(simulation: Simulation) -> bool {
    let trial = running(&simulation, Shape::usual(1)).await;
    let of_roles = |roles: &[&str]| Vec::from_iter(roles.iter().flat_map(|role| processes(&trial, role)));
    let worker = strike(&simulation, "ledger-before-prepare", Process::pause).await;
    // Their commands would be witnessed, and the pre-commit with them.
    of_roles(&["log", "ledger"]).iter().for_each(Process::stop);
    simulation.sleep(SECOND / 5).await;
    let images = Vec::from_iter(of_roles(&["meta"]).into_iter().map(|voter| (voter.disk().image(), voter)));
    let others = of_roles(&["meta", "store", "worker", "prober", "log", "ledger"]);
    let (frozen, coordinators) = (others.clone(), of_roles(&["coordinator"]));
    worker.resume();
    let freeze = move |_: &Process| frozen.iter().chain(&coordinators).for_each(Process::pause);
    let coordinator = strike(&simulation, "coordinator-before-decision", freeze).await;
    let is_standby = |it: &Process| it.machine().name() != coordinator.machine().name();
    let others = Vec::from_iter(others.into_iter().chain(of_roles(&["coordinator"]).into_iter().filter(is_standby)));
    others.iter().for_each(Process::stop);
    images.iter().for_each(|(image, voter)| voter.disk().restore(image));
    trial.cluster.may_halt.set(true);
    of_roles(&["meta", "store"]).iter().for_each(Process::start);
    let decisions = simulation.times_reached("coordinator-after-decision");
    coordinator.resume();
    simulation.sleep(10 * SECOND).await;
    others.iter().for_each(Process::start);
    if simulation.times_reached("meta-finds-itself-rewound") > 0 {
        simulation.sleep(20 * SECOND).await;
        assert_eq!(simulation.times_reached("coordinator-after-decision"), decisions, "a decision was accepted");
        return false;
    }

    let epoch = decided(&trial).await;
    simulation.sleep(20 * SECOND).await;
    assert!(trial.cluster.query(Head).await >= epoch, "{epoch} was decided, and cannot be committed");
    assert!(simulation.times_reached("decision-rests-on-lost-changes") > 0);
    conclude(trial).await;
    true
}

#[test]
fn no_checkpoint_is_decided_whose_pre_commit_old_disks_have_lost() {
    static WENT_ON: AtomicU32 = AtomicU32::new(0);
    let summary = check_seeds(0..8, async |simulation| {
        WENT_ON.fetch_add(decide_after_a_pre_commit_is_lost(simulation).await.into(), Relaxed);
    });
    assert!(summary.passed == 1 || WENT_ON.load(Relaxed) >= 6, "too many seeds have halted");
}

#[test]
fn a_decision_that_trusts_old_disks_is_caught() {
    PlantedBug::new("decision-trusts-lost-changes", "cannot be committed")
        .assert_caught(0..4, async |simulation| _ = decide_after_a_pre_commit_is_lost(simulation).await);
}
