//! A machine that has lost only some of the others, or has slow links or disks, must not hold up the job or any partition.
//!
//! It may still reach the voters' leader, and so look healthy. `weir chaos` found these stalls on real processes.

use std::time::Duration;

use weir_catalog::job::CurrentCoordinator;
use weir_catalog::ledger::Head;
use weir_kafka::{Client, Producer, TopicPartition};
use weir_simulation::{Cluster, Shape, Trial};
use weir_simulator::{DiskFaults, Machine, PlantedBug, Simulation, check_seeds};

const SECOND: Duration = Duration::from_secs(1);

/// Does `harm` to the first of the machines, which in half of the seeds leads the voters.
fn check(harm: fn(&Simulation, &[Machine])) {
    check_seeds(0..100, async move |simulation| {
        let mut shape = Shape::usual(simulation.pick(&[2, 5, 10, 20]));
        (shape.job.interval, shape.job.partitions) = (SECOND * simulation.pick(&[1, 10]), 5);
        let trial = Trial::start(&simulation, shape).await;
        trial.expect_progress().await;

        let mut machines = trial.cluster.machines.clone();
        simulation.shuffle(&mut machines);
        if let Some(leader) = trial.cluster.leading_voter().await.filter(|_| simulation.chance(0.5)) {
            machines.sort_by_key(|machine| machine.name() != leader.machine().name());
        }
        harm(&simulation, &machines);
        trial.expect_to_catch_up().await;
        for _ in 0..3 {
            simulation.sleep(SECOND * 10).await;
            trial.expect_to_catch_up().await;
        }
        simulation.heal();
        machines[0].set_link_delay(Duration::ZERO);
        machines[0].set_disk_faults(DiskFaults::default());
        trial.finish().await;
    });
}

/// Cuts the first machine off from the others, one way or both.
fn cut(simulation: &Simulation, machines: &[Machine]) {
    let (is_cut_outward, is_cut_inward) = simulation.pick(&[(true, true), (true, false), (false, true)]);
    for other in &machines[1..] {
        is_cut_outward.then(|| simulation.cut_one_way(&machines[0], other));
        is_cut_inward.then(|| simulation.cut_one_way(other, &machines[0]));
    }
}

#[test]
fn a_machine_has_slow_disks() {
    check(|simulation, machines| {
        let delay = simulation.duration(SECOND / 20..SECOND * simulation.pick(&[1, 5]));
        machines[0].set_disk_faults(DiskFaults { delay, ..DiskFaults::default() });
    });
}

#[test]
fn a_machine_has_slow_links() {
    check(|simulation, machines| machines[0].set_link_delay(simulation.duration(SECOND / 20..SECOND)));
}

#[test]
fn a_machine_loses_one_other() {
    check(|simulation, machines| cut(simulation, &machines[..=1]));
}

#[test]
fn a_machine_loses_two_others() {
    check(|simulation, machines| cut(simulation, &machines[..=2]));
}

#[test]
fn a_machine_loses_all_others_but_one() {
    check(|simulation, machines| cut(simulation, &machines[..=3]));
}

/// The two that lose the leader cannot reach the catalog, but still answer a coordinator elsewhere. Their sessions end
/// only after a minute, so this demands commits from the moment of the cut.
#[test]
fn the_voters_leader_loses_two_others() {
    check_seeds(0..100, async |simulation| {
        let mut shape = Shape::usual(simulation.pick(&[5, 10]));
        (shape.job.interval, shape.job.partitions) = (SECOND * simulation.pick(&[1, 10]), 5);
        let trial = Trial::start(&simulation, shape).await;
        trial.expect_progress().await;

        let leader = trial.cluster.leading_voter().await.expect("a cluster that commits has a leader").machine();
        let mut machines = trial.cluster.machines.clone();
        simulation.shuffle(&mut machines);
        machines.sort_by_key(|machine| machine.name() != leader.name());
        cut(&simulation, &machines[..=2]);
        for _ in 0..4 {
            trial.expect_to_catch_up().await;
            simulation.sleep(SECOND * 10).await;
        }
        simulation.heal();
        trial.finish().await;
    });
}

/// The voters are connected to each other already, so that machine's can be elected.
async fn an_election_beside_a_machine_that_takes_no_new_connections(simulation: Simulation) {
    let trial = running(&simulation).await;
    let leader = trial.cluster.leading_voter().await.expect("a cluster that commits has a leader");
    let mut machines = trial.cluster.machines.clone();
    simulation.shuffle(&mut machines);
    machines.sort_by_key(|machine| machine.name() == leader.machine().name());
    machines[1..].iter().for_each(|other| simulation.drop_new_connections(other, &machines[0]));
    leader.stop();
    simulation.sleep(SECOND * 3).await;
    leader.machine().start();
    trial.expect_to_catch_up().await;
    simulation.heal();
    trial.finish().await;
}

#[test]
fn a_new_leader_that_takes_no_new_connections_makes_way() {
    let story = an_election_beside_a_machine_that_takes_no_new_connections;
    check_seeds(0..30, story);
    PlantedBug::new("leader-out-of-reach-stays", "waited").assert_caught(0..30, story);
}

#[test]
fn a_broker_that_can_open_no_connection_has_its_machine_left_out() {
    let story = async |simulation: Simulation| {
        let mut shape = Shape::usual(1);
        (shape.job.interval, shape.job.partitions) = (SECOND, 5);
        let trial = Trial::start(&simulation, shape).await;
        trial.expect_progress().await;
        let (cluster, client) = (&trial.cluster, Client::new(&simulation.host(), trial.cluster.brokers()));
        trial.input.stop();
        // Brokers let go of the stores when they are idle.
        simulation.sleep(SECOND * 150).await;
        client.create_topic("pulses", 2).await.unwrap();
        let metadata = client.metadata(&["pulses"]).await.unwrap();
        let partition = simulation.pick(&[0, 1]);
        let victim = simulation.machine(&metadata.leader(&TopicPartition::new("pulses", partition)).unwrap().host);
        let others = cluster.machines.iter().filter(|it| it.name() != victim.name());
        others.for_each(|other| simulation.drop_new_connections(&victim, other));

        let producer = Producer::new(&client, Default::default(), &["pulses"], |_| {}).await.unwrap();
        for key in 0..20u8 {
            producer.send(producer.topic("pulses").unwrap(), 0, Some(&[key]), Some(b"pulse"), 0).await;
        }
        simulation.within(SECOND * 40, "the acknowledgements", producer.flush()).await.unwrap();
    };
    check_seeds(0..6, story);
    PlantedBug::new("stuck-broker-only-asks-others", "the acknowledgements").assert_caught(0..6, story);
}

/// Does `harm` for five minutes, given the coordinator's machine and then those that lead nothing.
///
/// Gives how often commits stalled, how many generations began, and how many workers ran at the end.
async fn cost_of(simulation: &Simulation, harm: Harm) -> (u32, u64, usize) {
    cost_in(simulation, running(simulation).await, harm).await
}

type Harm = fn(&Simulation, &Machine, &[Machine]);

async fn running(simulation: &Simulation) -> Trial {
    let mut shape = Shape::usual(5);
    shape.job.interval = SECOND;
    let trial = Trial::start(simulation, shape).await;
    trial.expect_progress().await;
    trial
}

async fn cost_in(simulation: &Simulation, trial: Trial, harm: Harm) -> (u32, u64, usize) {
    let leader = trial.cluster.leading_voter().await.expect("a cluster that commits has a leader").machine();
    let coordinator = trial.cluster.query(CurrentCoordinator).await.expect("it has a coordinator too").node.machine;
    let mut machines = trial.cluster.machines.clone();
    machines.retain(|machine| machine.name() != leader.name() && machine.name() != coordinator);
    let first = trial.cluster.report().await.unwrap().generation.0;
    harm(simulation, &simulation.machine(&coordinator), &machines);
    let mut stalls = 0;
    let (mut before, mut was_stalled) = (trial.cluster.query(Head).await, false);
    for _ in 0..100 {
        simulation.sleep(SECOND * 3).await;
        let head = trial.cluster.query(Head).await;
        stalls += u32::from(head == before && !was_stalled);
        (was_stalled, before) = (head == before, head);
    }
    assert!(!was_stalled, "commits have not resumed");
    let report = trial.cluster.report().await.unwrap();
    simulation.heal();
    trial.cluster.machines.iter().for_each(Machine::start);
    trial.finish().await;
    (stalls, report.generation.0 - first, report.workers.len())
}

/// The link is tried without the job, so one machine is left out once, and nothing more happens while the cut lasts.
#[test]
fn a_cut_that_lasts_costs_one_generation() {
    check_seeds(0..5, async |simulation| {
        let cost = cost_of(&simulation, |simulation, _, machines| cut(simulation, &machines[..=1])).await;
        assert!(matches!(cost, (0..=1, 1, 4)), "{cost:?}");
    });
}

/// Each attempt to take the machine back holds up commits, so attempts must grow rare.
#[test]
fn a_cut_between_workers_that_lets_pings_pass_is_retried_less_and_less() {
    check_seeds(0..3, async |simulation| {
        let cost = cost_of(&simulation, |simulation, _, machines| {
            simulation.block_port(&machines[0], &machines[1], Cluster::FIRST_WORKER_PORT);
        });
        let cost = cost.await;
        assert!(matches!(cost, (1..=4, _, 4)), "{cost:?}");
    });
}

fn hide_a_worker(simulation: &Simulation, coordinator: &Machine, machines: &[Machine]) {
    simulation.block_port(coordinator, &machines[0], Cluster::FIRST_WORKER_PORT);
}

#[test]
fn a_worker_that_only_the_coordinator_cannot_reach_is_left_out_once() {
    check_seeds(0..3, async |simulation| {
        let trial = running(&simulation).await;
        let own = trial.cluster.query(CurrentCoordinator).await.unwrap().node.machine;
        simulation.machine(&own).process("worker0").stop();
        simulation.sleep(SECOND * 10).await;
        assert_eq!(cost_in(&simulation, trial, hide_a_worker).await, (1, 1, 3));
    });
}

/// The worker beside the coordinator may complain first.
#[test]
fn one_that_a_worker_cannot_reach_either_is_left_out_once() {
    check_seeds(0..3, async |simulation| assert_eq!(cost_of(&simulation, hide_a_worker).await, (1, 1, 4)));
}
