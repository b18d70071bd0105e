//! How soon a verdict comes, and what it costs the job.

use super::*;

/// The job's generation, how many workers it has, and how often it has gone back to a checkpoint after a failure.
async fn standing(cluster: &Cluster) -> (u64, usize, usize) {
    let report = cluster.report().await.expect("the job has a coordinator");
    (report.generation.0, report.workers.len(), report.recoveries.iter().filter(|it| it.is_failure).count())
}

/// Makes the links of the coordinator's machine, or of another, just slow enough for a verdict.
async fn cost_of_a_far_machine(simulation: &Simulation, interval: Duration) -> (u64, usize, usize) {
    let trial = start(simulation, 5, 5, interval).await;
    simulation.sleep(SECOND * 5).await;
    let (cluster, own) = (&trial.cluster, coordinator(simulation, &trial.cluster).await);
    let victim = cluster.machines.iter().find(|it| (it.name() == own.name()) == simulation.seed().is_multiple_of(2));
    let (victim, before) = (victim.unwrap(), standing(cluster).await);
    victim.set_link_delay(MILLISECOND * 60);
    simulation.sleep(SECOND * 40).await;
    assert_eq!(suspects(cluster).await, [victim.name()]);
    let after = standing(cluster).await;
    victim.set_link_delay(Duration::ZERO);
    trial.finish().await;
    (after.0 - before.0, after.1, after.2 - before.2)
}

#[test]
fn a_slow_machine_keeps_its_workers_while_output_is_on_time() {
    check_seeds(0..6, async |simulation| assert_eq!(cost_of_a_far_machine(&simulation, SECOND * 10).await, (0, 5, 0)));
}

#[test]
fn it_loses_them_without_a_recovery_if_lag_is_at_risk() {
    check_seeds(0..6, async |simulation| {
        let (_, workers, failures) = cost_of_a_far_machine(&simulation, SECOND).await;
        assert_eq!((workers, failures), (4, 0));
    });
}

#[test]
fn a_machine_that_falls_silent_in_a_steady_cluster_is_found_in_under_a_second() {
    check_seeds(0..10, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        simulation.sleep(SECOND * 20).await;
        let leader = leader(&trial.cluster).await;
        let victim = trial.cluster.machines.iter().find(|it| it.name() != leader.name()).unwrap();
        victim.pause();
        simulation.sleep(MILLISECOND * 850).await;
        assert_eq!(suspects(&trial.cluster).await, [victim.name()]);
        victim.resume();
        trial.finish().await;
    });
}

/// As on a computer with too few cores, where each machine stands still now and then, and one for longer.
#[test]
fn a_pause_of_under_a_second_costs_nothing_where_processes_are_starved() {
    check_seeds(0..10, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        simulation.sleep(SECOND * 20).await;
        let (cluster, before) = (&trial.cluster, standing(&trial.cluster).await);
        let pause = async |machine: &Machine, milliseconds: u32| {
            machine.pause();
            simulation.sleep(MILLISECOND * milliseconds).await;
            machine.resume();
            simulation.sleep(SECOND * 2).await;
        };
        for _ in 0..4 {
            for machine in &cluster.machines {
                pause(machine, 380).await;
            }
            pause(&simulation.pick(&cluster.machines), 700).await;
        }
        assert_eq!(standing(cluster).await, before);
        trial.finish().await;
    });
}
