//! Ways in which a test passes for the wrong reason.

use weir_engine::QueueBound;
use weir_simulator::{Machine, check_seeds, try_simulate};

use super::*;

#[test]
fn a_missing_sync_passes_every_kill_and_fails_a_power_cut() {
    let without_syncs = |fault: fn(&Machine)| {
        async move |simulation: Simulation| {
            simulation.plant("store-skips-sync");
            let trial = running(&simulation, Shape::usual(5)).await;
            trial.cluster.machines.iter().for_each(fault);
            trial.cluster.machines.iter().for_each(Machine::start);
            conclude(trial).await;
        }
    };
    check_seeds(0..4, without_syncs(Machine::crash));
    // By chance, an ordinary power cut may leave one whole copy of every file, and then nothing is lost.
    let worst_power_cut = |machine: &Machine| {
        machine.process("store").disk().drop_unsynced_bytes();
        machine.cut_power();
    };
    check_seeds(0..4, async move |simulation| {
        let trial = running(&simulation, Shape::usual(5)).await;
        trial.cluster.machines.iter().for_each(worst_power_cut);
        trial.cluster.machines.iter().for_each(Machine::start);
        conclude(trial).await;
    });
    assert!((0..4).all(|seed| try_simulate(seed, without_syncs(worst_power_cut)).is_err()));
}

#[test]
fn a_run_that_commits_nothing_fails() {
    let stalled = try_simulate(0, async |simulation| {
        let trial = Trial::start(&simulation, Shape::usual(5)).await;
        processes(&trial, "worker").iter().for_each(Process::stop);
        simulation.sleep(10 * SECOND).await;
        trial.finish().await;
    });
    assert!(stalled.err().is_some_and(|failure| failure.to_string().contains("an epoch that covers the whole log")));
}

/// Bufstream lost writes in healthy clusters.
#[test]
fn a_healthy_cluster_with_every_limit_tiny_is_right_and_never_rolls_back() {
    check_seeds(0..20, async |simulation| {
        let mut shape = Shape::restless();
        (shape.job.queue_bound, shape.job.batch_records) = (Some(QueueBound::Bytes(1)), 1);
        (shape.log.flush_bytes, shape.log.tail_bytes, shape.log.extents.roll_bytes) = (500, 0, 1);
        (shape.socket_buffer_bytes, shape.voter_log_bytes) = (100, 2 << 10);
        let trial = running(&simulation, shape).await;
        let generations = simulation.times_reached("coordinator-after-new-generation");
        simulation.sleep(10 * SECOND).await;
        trial.finish().await;
        assert_eq!(simulation.times_reached("coordinator-after-new-generation"), generations);
    });
}
