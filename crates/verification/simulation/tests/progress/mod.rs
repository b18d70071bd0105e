//! Whatever is wrong with one machine, every partition is billed within a minute, and a mended machine returns.

mod limping;
mod slow_links;
mod third_store;
mod verdicts;

use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use weir_catalog::extents::{Census, Confirmed};
use weir_catalog::health::{ListSuspects, Quarantine};
use weir_catalog::job::{CurrentCoordinator, LatestCheckpoint};
use weir_catalog::ledger::Head;
use weir_catalog::log::Survey;
use weir_catalog::sessions::{ListSessions, Role};
use weir_simulation::{Cluster, Hindrance, Port, Shape, Trial};
use weir_simulator::{DiskFaults, Limp, Machine, PlantedBug, Processor, Simulation, check_seeds};

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

async fn start(simulation: &Simulation, machines: usize, workers: usize, interval: Duration) -> Trial {
    start_as(simulation, Shape::usual(workers), machines, interval).await
}

async fn start_with_bucket(simulation: &Simulation) -> Trial {
    start_as(simulation, Shape { has_bucket: true, ..Shape::usual(5) }, 5, SECOND).await
}

async fn start_as(simulation: &Simulation, mut shape: Shape, machines: usize, interval: Duration) -> Trial {
    (shape.machines, shape.store) = (machines, weir_store::Settings::new(machines, shape.zones));
    (shape.job.interval, shape.job.partitions) = (interval, 5);
    let trial = Trial::start(simulation, shape).await;
    trial.expect_progress().await;
    trial
}

async fn leader(cluster: &Cluster) -> Machine {
    cluster.leading_voter().await.expect("a cluster that commits has a leader").machine()
}

async fn coordinator(simulation: &Simulation, cluster: &Cluster) -> Machine {
    simulation.machine(&cluster.query(CurrentCoordinator).await.unwrap().node.machine)
}

async fn leading_broker(simulation: &Simulation, cluster: &Cluster) -> Machine {
    let (layout, _) = cluster.query(Survey).await;
    let leader = simulation.pick(&layout.leaders()).expect("every partition has a leader");
    let sessions = cluster.query(ListSessions { role: Some(Role::Log) }).await;
    let session = sessions.iter().find(|it| layout.broker_of(it.id).is_some_and(|broker| broker.id == leader));
    simulation.machine(&session.expect("a leader has a session").node.machine)
}

async fn suspects(cluster: &Cluster) -> Vec<String> {
    cluster.query(ListSuspects).await.into_keys().collect()
}

async fn until_suspects(
    simulation: &Simulation,
    cluster: &Cluster,
    seconds: u32,
    are_wanted: impl Fn(&[String]) -> bool,
) {
    let watch = async {
        while !are_wanted(&suspects(cluster).await) {
            simulation.sleep(SECOND / 10).await;
        }
    };
    simulation.within(SECOND * seconds, "the suspects to change", watch).await;
}

/// Demands progress for long enough that a machine which was left out is tried again.
async fn expect_to_keep_up(simulation: &Simulation, trial: &Trial) {
    for _ in 0..5 {
        trial.expect_to_catch_up().await;
        simulation.sleep(SECOND * 8).await;
    }
}

/// Hinders any machine, the voters' leader's or the coordinator's. With two workers, most machines have none.
fn check(hindrance: Hindrance) {
    check_seeds(0..16, async move |simulation| {
        let (machines, workers) = simulation.pick(&[(5, 2), (5, 5), (5, 10), (7, 7)]);
        let trial = start(&simulation, machines, workers, SECOND * simulation.pick(&[1, 10])).await;
        let cluster = &trial.cluster;
        let coordinator = coordinator(&simulation, cluster).await;
        let any = simulation.pick(&cluster.machines);
        let victim = simulation.pick(&[any.clone(), any, leader(cluster).await, coordinator]);
        hindrance.impose(&simulation, cluster, &victim);
        expect_to_keep_up(&simulation, &trial).await;
        Hindrance::lift(&simulation, &victim);
        until_suspects(&simulation, cluster, 130, <[_]>::is_empty).await;
        trial.finish().await;
    });
}

#[test]
fn a_machine_reaches_no_other_store() {
    check(Hindrance::Firewall(Port::Store));
}

#[test]
fn a_machine_and_the_others_do_not_reach_each_others_brokers() {
    check(Hindrance::Firewall(Port::Broker));
}

#[test]
fn two_machines_do_not_reach_each_others_brokers() {
    check(Hindrance::FirewallToOne(Port::Broker));
}

#[test]
fn a_machine_reaches_no_other_worker() {
    check(Hindrance::Firewall(Port::Worker));
}

#[test]
fn a_machine_reaches_no_other_voter() {
    check(Hindrance::Firewall(Port::Voter));
}

#[test]
fn a_machine_loses_large_packets() {
    check(Hindrance::WrongMtu);
}

#[test]
fn the_workers_of_a_machine_hang() {
    check(Hindrance::HungWorkers);
}

#[test]
fn most_workers_hang_but_all_on_one_machine() {
    check_seeds(0..2, async |simulation| {
        let trial = start(&simulation, 5, 6, SECOND).await;
        let machines = &trial.cluster.machines;
        machines[2..].iter().for_each(|machine| machine.process("worker0").stop());
        trial.expect_to_catch_up().await;
        Hindrance::HungWorkers.impose(&simulation, &trial.cluster, &machines[0]);
        expect_to_keep_up(&simulation, &trial).await;
        Hindrance::lift(&simulation, &machines[0]);
        machines.iter().for_each(Machine::start);
        trial.finish().await;
    });
}

#[test]
fn a_leading_broker_without_workers_reaches_no_other_store() {
    check_seeds(0..4, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        simulation.sleep(SECOND * 5).await;
        let victim = &leading_broker(&simulation, &trial.cluster).await;
        ["worker0", "coordinator"].iter().for_each(|name| victim.process(name).stop());
        trial.expect_progress().await;
        Hindrance::Firewall(Port::Store).impose(&simulation, &trial.cluster, victim);
        let catching_up = async {
            // By then some records wait at the victim.
            simulation.sleep(SECOND * 5).await;
            trial.expect_to_catch_up().await;
        };
        simulation.within(SECOND * 60, "commits to resume", catching_up).await;
        expect_to_keep_up(&simulation, &trial).await;
        assert!(simulation.times_reached("machine-is-left-out") > 0);
        Hindrance::lift(&simulation, victim);
        victim.start();
        trial.finish().await;
    });
}

/// They do if a worker of its machine gets stuck too, once it has something to write.
#[test]
fn a_stuck_broker_is_left_out_though_checkpoints_stop_a_little_later() {
    check_seeds(0..4, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let cluster = &trial.cluster;
        simulation.sleep(SECOND * 5).await;
        let victim = &leading_broker(&simulation, cluster).await;
        ["worker0", "coordinator", "ledger"].iter().for_each(|name| victim.process(name).stop());
        trial.expect_progress().await;
        // The other machines' writes may fail too, but they leave the victim's store long before they time out.
        let timeouts = || simulation.times_reached("store-call-timed-out");
        let before = timeouts();
        Hindrance::Firewall(Port::Store).impose(&simulation, cluster, victim);
        simulation.until(SECOND * 60, "a write to get stuck", || timeouts() > before).await;
        simulation.sleep(SECOND * 3).await;
        cluster.machines.iter().for_each(|machine| machine.process("coordinator").stop());
        until_suspects(&simulation, cluster, 10, |suspects| suspects == [victim.name()]).await;
    });
}

#[test]
fn the_voters_leader_is_cut_from_the_machines_without_voters() {
    check_seeds(0..6, async |simulation| {
        let trial = start(&simulation, 10, 10, SECOND).await;
        let (machines, victim) = (&trial.cluster.machines, leader(&trial.cluster).await);
        machines[..5].iter().for_each(|machine| machine.process("worker0").stop());
        trial.expect_progress().await;
        for other in &machines[5..] {
            simulation.cut_one_way(&victim, other);
            simulation.cut_one_way(other, &victim);
        }
        expect_to_keep_up(&simulation, &trial).await;
        assert_eq!(suspects(&trial.cluster).await, [victim.name()]);
        simulation.heal();
        machines.iter().for_each(Machine::start);
        trial.finish().await;
    });
}

/// No leader could hear them, so none makes way.
#[test]
fn machines_that_reach_no_voter_cost_no_leader() {
    check_seeds(0..2, async |simulation| {
        let trial = start(&simulation, 7, 7, SECOND).await;
        let (voters, others) = trial.cluster.machines.split_at(5);
        for other in others {
            voters.iter().for_each(|voter| simulation.block_port(other, voter, Cluster::VOTER_PORT));
        }
        simulation.sleep(SECOND * 30).await;
        assert_eq!(suspects(&trial.cluster).await, ["m6", "m7"]);
        simulation.heal();
        trial.finish().await;
    });
}

/// Gives `machine` a verdict, and mends it.
async fn sicken_briefly(simulation: &Simulation, cluster: &Cluster, machine: &Machine) {
    machine.set_link_delay(SECOND / 5);
    until_suspects(simulation, cluster, 20, |suspects| suspects.iter().any(|it| it == machine.name())).await;
    machine.set_link_delay(Duration::ZERO);
}

#[test]
fn machines_that_were_ill_in_turn_shield_no_slow_zone() {
    check_seeds(0..12, async |simulation| {
        // With six machines, the first and the last share a zone.
        let count = 5 + simulation.seed() as usize % 2;
        let trial = start(&simulation, count, count, SECOND).await;
        let cluster = &trial.cluster;
        for machine in &cluster.machines[1..if count == 5 { 4 } else { 2 }] {
            sicken_briefly(&simulation, cluster, machine).await;
        }
        let zone = Vec::from_iter(cluster.machines.iter().step_by(5));
        zone.iter().for_each(|machine| machine.set_link_delay(SECOND / 5));
        until_suspects(&simulation, cluster, 50, |suspects| suspects.iter().eq(zone.iter().map(|it| it.name()))).await;
        trial.expect_to_catch_up().await;
        zone.iter().for_each(|machine| machine.set_link_delay(Duration::ZERO));
        trial.finish().await;
    });
}

/// The two that are left cannot show a new leader what trial traffic should take.
#[test]
fn mended_suspects_return_though_one_of_the_last_two_loses_large_packets() {
    check_seeds(0..6, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let cluster = &trial.cluster;
        for machine in &cluster.machines[1..4] {
            sicken_briefly(&simulation, cluster, machine).await;
        }
        Hindrance::WrongMtu.impose(&simulation, cluster, &cluster.machines[4]);
        cluster.leading_voter().await.inspect(|voter| voter.crash());
        until_suspects(&simulation, cluster, 50, |suspects| suspects == ["m5"]).await;
        trial.expect_to_catch_up().await;
    });
}

#[test]
fn a_mended_suspect_returns_though_all_links_lose_some_packets() {
    check_seeds(0..10, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let cluster = &trial.cluster;
        sicken_briefly(&simulation, cluster, &cluster.machines[3]).await;
        cluster.machines.iter().for_each(|machine| machine.set_limp(Limp { packet_loss: 0.01, ..Limp::default() }));
        until_suspects(&simulation, cluster, 60, |suspects| suspects.iter().all(|it| it != "m4")).await;
        cluster.machines.iter().for_each(|machine| machine.set_limp(Limp::default()));
        trial.finish().await;
    });
}

/// A voter that was elected as a suspect was spared for a minute, even after it had been cleared and convicted again.
#[test]
fn a_leader_that_was_elected_as_a_suspect_makes_way_at_its_next_verdict() {
    check_seeds(0..4, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let cluster = &trial.cluster;
        let first = leader(cluster).await;
        let (victim, others) = match cluster.machines.iter().position(|it| it.name() == first.name()) {
            Some(0) => (&cluster.machines[4], &cluster.machines[..4]),
            _ => (&cluster.machines[0], &cluster.machines[1..]),
        };
        sicken_briefly(&simulation, cluster, victim).await;
        // Two voters miss a change, and two others pause. So only the suspect can be elected.
        let behind = Vec::from_iter(others.iter().filter(|it| it.name() != first.name()).map(|it| it.process("meta")));
        behind[..2].iter().for_each(|voter| simulation.block_port(&first, &voter.machine(), Cluster::VOTER_PORT));
        weir_meta::Meta::join(&simulation.host(), cluster.tool()).await.leave().await;
        simulation.sleep(SECOND * 3 / 5).await;
        [&behind[2], &first.process("meta")].iter().for_each(|voter| voter.pause());
        until_suspects(&simulation, cluster, 60, |_| true).await;
        assert_eq!(leader(cluster).await.name(), victim.name());
        simulation.heal();
        cluster.machines.iter().for_each(Machine::resume);
        until_suspects(&simulation, cluster, 45, <[_]>::is_empty).await;

        sicken_briefly(&simulation, cluster, victim).await;
        simulation.sleep(SECOND * 5).await;
        assert_ne!(leader(cluster).await.name(), victim.name());
        trial.finish().await;
    });
}

#[test]
fn nobody_is_left_out_while_all_disks_are_stuck_or_slow() {
    check_seeds(0..40, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let set_delay = |delay| {
            let stores = trial.cluster.machines.iter().map(|machine| machine.process("store"));
            stores.for_each(|store| store.disk().set_faults(DiskFaults { delay, ..DiskFaults::default() }));
        };
        set_delay(SECOND * simulation.pick(&[2, 8, 100]));
        simulation.sleep(SECOND * 100).await;
        assert_eq!(simulation.times_reached("machine-is-left-out"), 0, "a machine was left out");
        set_delay(Duration::ZERO);
        trial.finish().await;
    });
}

#[test]
fn both_machines_of_a_zone_reach_no_other_store() {
    check_seeds(0..4, async |simulation| {
        let trial = start(&simulation, 6, 6, SECOND).await;
        simulation.sleep(SECOND * 5).await;
        for machine in trial.cluster.machines.iter().step_by(5) {
            Hindrance::Firewall(Port::Store).impose(&simulation, &trial.cluster, machine);
        }
        expect_to_keep_up(&simulation, &trial).await;
    });
}

/// Puts a firewall between the stores of a zone without the coordinator and the rest, on one machine after the other.
/// Demands a commit in every minute, and says whether a machine was taken back with none since it was left out.
async fn wall_off_zone(simulation: &Simulation, cluster: &Cluster, skipped: usize) -> bool {
    let own = coordinator(simulation, cluster).await;
    let zones = (0..5).map(|first| Vec::from_iter(cluster.machines.iter().skip(first).step_by(5)));
    let zone = zones.filter(|zone| zone.iter().all(|it| it.name() != own.name())).cycle().nth(skipped).unwrap();
    let wall_off = async {
        for machine in &zone {
            for other in cluster.machines.iter().filter(|other| zone.iter().all(|it| it.name() != other.name())) {
                simulation.block_port(machine, other, Cluster::STORE_PORT);
                simulation.block_port(other, machine, Cluster::STORE_PORT);
            }
            simulation.sleep(SECOND * 6).await;
        }
    };
    let watch = async {
        let (began, mut out, mut latest) = (simulation.elapsed(), Vec::new(), cluster.query(LatestCheckpoint).await);
        let (mut committed_at, mut out_at_commit, mut has_returned) = (began, Vec::new(), false);
        while committed_at - began < SECOND * 30 {
            simulation.sleep(SECOND / 10).await;
            let earlier = std::mem::replace(&mut out, suspects(cluster).await);
            assert!(simulation.elapsed() - committed_at < SECOND * 60, "nothing was committed for a minute");
            if std::mem::replace(&mut latest, cluster.query(LatestCheckpoint).await) == latest {
                has_returned |= earlier.iter().any(|it| !out.contains(it) && !out_at_commit.contains(it));
            } else {
                (committed_at, out_at_commit) = (simulation.elapsed(), out.clone());
            }
        }
        has_returned
    };
    futures::join!(wall_off, watch).1
}

/// A zone's machines still reach each other's stores, so the second gets its state back a piece now and then. And
/// the workers of the first zone have learnt to wait long for a store, so one of them may finish late the next time.
#[test]
fn a_firewall_around_the_stores_of_one_zone_and_then_another_stops_commits_for_under_a_minute() {
    check_seeds(0..14, async |simulation| {
        let trial = start(&simulation, 10, 20, SECOND * 2).await;
        let cluster = &trial.cluster;
        simulation.sleep(SECOND * 20).await;
        let mut has_returned = false;
        for turn in 0..2 {
            has_returned |= wall_off_zone(&simulation, cluster, simulation.seed() as usize + turn).await;
            simulation.heal();
            while cluster.report().await.is_none_or(|report| report.workers.len() < 20) {
                simulation.sleep(SECOND).await;
            }
        }
        assert!(!has_returned, "a machine was taken back while the job waited for its neighbour");
        trial.finish().await;
    });
}

/// The first holds up a checkpoint, and the coordinator's own machine the next try.
#[test]
fn a_coordinator_that_finds_its_own_machine_second_leaves_both_out() {
    check_seeds(0..3, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let (cluster, own) = (&trial.cluster, coordinator(&simulation, &trial.cluster).await);
        let first = cluster.machines.iter().find(|it| it.name() != own.name()).unwrap();
        simulation.sleep(SECOND * 5).await;
        let hinder = |machine| Hindrance::Firewall(Port::Store).impose(&simulation, cluster, machine);
        hinder(first);
        until_suspects(&simulation, cluster, 30, |suspects| suspects == [first.name()]).await;
        hinder(&own);
        until_suspects(&simulation, cluster, 30, |suspects| suspects.len() == 2).await;
        trial.expect_to_catch_up().await;
    });
}

#[test]
fn the_second_machine_of_a_zone_is_found_as_soon_as_the_first() {
    check_two_machines_of_a_zone(true);
}

/// A worker without keys writes nothing, so its machine may hold nobody up.
#[test]
fn with_little_input_it_is_found_if_it_holds_the_job_up() {
    check_two_machines_of_a_zone(false);
}

fn check_two_machines_of_a_zone(is_busy: bool) {
    static QUIET_PAIRS_FOUND: AtomicU32 = AtomicU32::new(0);
    let summary = check_seeds(0..5, async move |simulation| {
        let trial = start(&simulation, 10, 10, SECOND).await;
        let (cluster, own) = (&trial.cluster, coordinator(&simulation, &trial.cluster).await);
        let first = (cluster.machines.iter().position(|it| it.name() == own.name()).unwrap() + 1) % 5;
        if is_busy {
            trial.input.quicken();
        }
        simulation.sleep(SECOND * 5).await;
        let zone = Vec::from_iter(cluster.machines.iter().skip(first).step_by(5));
        let mut found = 0;
        for (count, machine) in (1..).zip(&zone) {
            Hindrance::Firewall(Port::Store).impose(&simulation, cluster, machine);
            // The job may go on committing for some seconds, and nobody is blamed for that.
            let (mut head, mut since) = (cluster.query(Head).await, simulation.elapsed());
            let watch = async {
                loop {
                    let suspects = suspects(cluster).await;
                    assert!(suspects.iter().all(|name| zone.iter().any(|it| it.name() == name)), "{suspects:?}");
                    if suspects.len() > found && suspects.iter().any(|name| name == machine.name()) {
                        found = suspects.len();
                        break;
                    }
                    let newest = cluster.query(Head).await;
                    if newest != head {
                        (head, since) = (newest, simulation.elapsed());
                    }
                    assert!(simulation.elapsed() - since < SECOND * 18, "machine {count} holds the job up");
                    simulation.sleep(SECOND / 10).await;
                }
            };
            if simulation.host().timeout(SECOND * 60, watch).await.is_err() {
                assert!(!is_busy, "machine {count} is not found");
            }
        }
        QUIET_PAIRS_FOUND.fetch_add((!is_busy && found == 2).into(), Relaxed);
        trial.expect_to_catch_up().await;
    });
    assert!(is_busy || summary.passed == 1 || QUIET_PAIRS_FOUND.load(Relaxed) > 0, "no seed has found both");
}

/// As on an overloaded computer.
#[test]
fn a_worker_that_reaches_no_store_is_found_though_it_is_often_busy_for_a_moment() {
    check_seeds(0..3, async |simulation| hinder_an_often_busy_worker(simulation, Port::Store).await);
}

#[test]
fn so_is_one_that_reaches_no_broker() {
    let story = async |simulation| hinder_an_often_busy_worker(simulation, Port::Broker).await;
    check_seeds(0..3, story);
    PlantedBug::new("busy-reader-waits-anew", "the machine is never found").assert_caught(0..3, story);
}

async fn hinder_an_often_busy_worker(simulation: Simulation, port: Port) {
    let trial = start(&simulation, 5, 5, SECOND).await;
    let (cluster, own) = (&trial.cluster, coordinator(&simulation, &trial.cluster).await);
    let victim = cluster.machines.iter().find(|it| it.name() != own.name()).unwrap();
    let host = victim.processes().iter().find(|it| it.name().starts_with("worker")).unwrap().host();
    trial.input.quicken();
    // Its broker would give the machine away.
    victim.process("log").stop();
    simulation.sleep(SECOND * 5).await;
    Hindrance::Firewall(port).impose(&simulation, cluster, victim);
    let began = simulation.elapsed();
    while !suspects(cluster).await.iter().any(|it| it == victim.name()) {
        assert!(simulation.elapsed() - began < SECOND * 45, "the machine is never found");
        let busy = simulation.clone();
        let _moment = host.spawn(async move { busy.keep_busy(SECOND) });
        simulation.sleep(SECOND * 8).await;
    }
    trial.expect_to_catch_up().await;
}

/// Each is hindered just as the one before it has been found, so no commit comes between.
#[test]
fn the_machines_of_a_zone_get_stuck_one_after_another() {
    check_seeds(0..5, async |simulation| {
        let trial = start(&simulation, 20, 20, SECOND).await;
        let cluster = &trial.cluster;
        simulation.sleep(SECOND * 5).await;
        let mut zone = Vec::from_iter(cluster.machines.iter().skip(simulation.seed() as usize % 5).step_by(5));
        simulation.shuffle(&mut zone);
        let in_turn = async {
            for machine in zone {
                Hindrance::Firewall(Port::Store).impose(&simulation, cluster, machine);
                while !suspects(cluster).await.iter().any(|it| it == machine.name()) {
                    simulation.sleep(SECOND / 20).await;
                }
            }
            std::future::pending::<()>().await
        };
        let keeping_up = async {
            simulation.sleep(SECOND / 2).await;
            expect_to_keep_up(&simulation, &trial).await;
        };
        futures::future::select(pin!(in_turn), pin!(keeping_up)).await;
    });
}

/// It misses its beats, and then gives a few. Its machine is sound, and commits come between its losses.
#[test]
fn a_worker_that_keeps_being_taken_for_dead_stays_out_until_it_is_mended() {
    check_seeds(0..4, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let cluster = &trial.cluster;
        simulation.sleep(SECOND * 5).await;
        let (worker, before) = (simulation.pick(&cluster.machines).process("worker0"), cluster.report().await.unwrap());
        for _ in 0..15 {
            worker.pause();
            simulation.sleep(SECOND * 4).await;
            worker.resume();
            simulation.sleep(simulation.duration(SECOND * 2..SECOND * 6)).await;
        }
        let generations = cluster.report().await.unwrap().generation.0 - before.generation.0;
        assert!(generations <= 3, "it cost {generations} generations");
        simulation.sleep(SECOND * 30).await;
        assert_eq!(cluster.report().await.unwrap().workers.len(), 5);
        trial.finish().await;
    });
}

/// Trial traffic takes the others long, so a ping that waits as long as the victim's could befall any of them.
#[test]
fn a_machine_that_is_mostly_stopped_is_found_though_all_are_short_of_processor_time() {
    check_seeds(0..8, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let cluster = &trial.cluster;
        let limit = |machine: &Machine, processor| machine.set_limp(Limp { processor, ..Limp::default() });
        let victim = simulation.pick(&[simulation.pick(&cluster.machines), leader(cluster).await]);
        let stops =
            |stopped, runs| Some(Processor::DutyCycle { stopped: MILLISECOND * stopped, runs: MILLISECOND * runs });
        cluster.machines.iter().for_each(|machine| limit(machine, stops(40, 4)));
        simulation.sleep(SECOND * 20).await;
        assert!(suspects(cluster).await.is_empty());
        limit(&victim, stops(simulation.pick(&[200, 260]), 4));
        until_suspects(&simulation, cluster, 10, |suspects| suspects == [victim.name()]).await;
        for _ in 0..60 {
            simulation.sleep(SECOND).await;
            assert_eq!(suspects(cluster).await, [victim.name()]);
        }
        limit(&victim, stops(40, 4));
        until_suspects(&simulation, cluster, 60, <[_]>::is_empty).await;
    });
}

/// It goes on with the next epoch meanwhile, and its archives with writing to the bucket.
#[test]
fn a_worker_whose_output_is_stuck_is_not_excused_by_its_other_writes() {
    check_seeds(0..16, async |simulation| {
        let mut shape = Shape { has_bucket: true, ..Shape::usual(2) };
        (shape.job.memory_budget, shape.job.batch_records) = (4 << 10, 3);
        let trial = start_as(&simulation, shape, 5, SECOND).await;
        let (cluster, victim) = (&trial.cluster, &trial.cluster.machines[1]);
        simulation.sleep(SECOND * 10).await;
        // A coordinator beside it could get stuck first. That one gives way, and its successor waits for the worker anew.
        while coordinator(&simulation, cluster).await.name() == victim.name() {
            victim.process("coordinator").stop();
            simulation.sleep(SECOND * 5).await;
            victim.process("coordinator").start();
        }
        Hindrance::Firewall(Port::Store).impose(&simulation, cluster, victim);
        expect_left_out(&simulation, &trial, victim, SECOND * 20).await;
    });
}

async fn expect_left_out(simulation: &Simulation, trial: &Trial, victim: &Machine, limit: Duration) {
    let cluster = &trial.cluster;
    // The victim may have no output for a while. An epoch that commits meanwhile was not stuck when it began.
    let (imposed_at, mut epoch) = (simulation.elapsed(), cluster.query(LatestCheckpoint).await);
    let mut stuck_since = imposed_at;
    while suspects(cluster).await != [victim.name()] {
        let (now, latest) = (simulation.elapsed(), cluster.query(LatestCheckpoint).await);
        if std::mem::replace(&mut epoch, latest) != epoch {
            stuck_since = imposed_at.max(now - SECOND);
        }
        assert!(now < stuck_since + limit, "it has held the job up for {limit:?}");
        assert!(now < imposed_at + SECOND * 60, "it was never left out");
        simulation.sleep(SECOND / 10).await;
    }
    trial.expect_progress().await;
}

/// If the coordinator is stuck first, it gives way, and its successor needs another ten seconds.
#[test]
fn a_worker_that_is_stuck_beside_the_coordinator_is_left_out_too() {
    check_seeds(0..8, async |simulation| {
        let mut shape = Shape { has_bucket: true, ..Shape::usual(2) };
        (shape.job.memory_budget, shape.job.batch_records) = (4 << 10, 3);
        let trial = start_as(&simulation, shape, 5, SECOND).await;
        let (cluster, victim) = (&trial.cluster, &trial.cluster.machines[1]);
        simulation.sleep(SECOND * 10).await;
        while coordinator(&simulation, cluster).await.name() != victim.name() {
            let others = || cluster.machines.iter().filter(|it| it.name() != victim.name());
            others().for_each(|machine| machine.process("coordinator").stop());
            simulation.sleep(SECOND * 5).await;
            others().for_each(|machine| machine.process("coordinator").start());
        }
        Hindrance::Firewall(Port::Store).impose(&simulation, cluster, victim);
        expect_left_out(&simulation, &trial, victim, SECOND * 30).await;
    });
}

/// A worker that spills also waits for the stores between checkpoints.
#[test]
fn the_coordinators_machine_is_hindered_while_nearly_all_state_spills() {
    check_seeds(0..8, async |simulation| {
        let mut shape = Shape::draw_for(&simulation, 5, 5);
        (shape.job.memory_budget, shape.has_bucket) = (simulation.pick(&[4 << 10, 16 << 10]), simulation.chance(0.25));
        simulation.plant("tables-have-little-room");
        let trial = Trial::start(&simulation, shape).await;
        trial.expect_progress().await;
        simulation.sleep(simulation.duration(SECOND * 5..SECOND * 15)).await;
        let hindrance = [Hindrance::Firewall(Port::Store), Hindrance::WrongMtu][simulation.seed() as usize % 2];
        hindrance.impose(&simulation, &trial.cluster, &coordinator(&simulation, &trial.cluster).await);
        for _ in 0..3 {
            trial.expect_progress().await;
            simulation.sleep(SECOND * 12).await;
        }
    });
}

/// Coordinators that gave way in turn would commit nothing. An epoch takes two minutes.
#[test]
fn the_job_creeps_on_while_all_disks_are_very_slow() {
    check_seeds(0..2, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        simulation.sleep(SECOND * 5).await;
        for machine in &trial.cluster.machines {
            machine.process("store").disk().set_faults(DiskFaults { delay: SECOND * 8, ..DiskFaults::default() });
        }
        simulation.sleep(SECOND).await;
        let before = trial.cluster.query(LatestCheckpoint).await;
        simulation.sleep(SECOND * 180).await;
        assert!(trial.cluster.query(LatestCheckpoint).await != before, "nothing was committed");
    });
}

#[test]
fn the_lag_is_right_while_the_coordinator_alone_cannot_reach_a_broker() {
    let story = async |simulation: Simulation| {
        let trial = start(&simulation, 5, 1, SECOND).await;
        let cluster = &trial.cluster;
        let broker = leading_broker(&simulation, cluster).await;
        let asker = &cluster.machines[4];
        for other in &cluster.machines[..4] {
            other.process("coordinator").stop();
        }
        simulation.sleep(SECOND * 20).await;
        assert_eq!(coordinator(&simulation, cluster).await.name(), asker.name());
        simulation.block_port(asker, &broker, Cluster::KAFKA_PORT);
        for _ in 0..4 {
            simulation.sleep(SECOND * 10).await;
            let lag = cluster.report().await.unwrap().lag.now;
            assert!(lag < SECOND * 5, "the lag is said to be {lag:?}");
        }
    };
    check_seeds(0..3, story);
    PlantedBug::new("only-brokers-say-where-input-ends", "is said to be").assert_caught(0..3, story);
}

#[test]
fn a_bucket_that_refuses_deletes_excuses_no_machine() {
    check_seeds(0..4, async |simulation| {
        let trial = start_with_bucket(&simulation).await;
        let cluster = &trial.cluster;
        cluster.bucket.set_refuses_deletes(true);
        simulation.sleep(SECOND * 30).await;
        assert!(cluster.report().await.unwrap().bucket_problem.is_some());
        let victim = &cluster.machines[simulation.seed() as usize];
        Hindrance::Firewall(Port::Store).impose(&simulation, cluster, victim);
        expect_to_keep_up(&simulation, &trial).await;
    });
}

#[test]
fn a_machine_does_not_reach_the_bucket() {
    check_seeds(0..8, async |simulation| {
        let trial = start_with_bucket(&simulation).await;
        let cluster = &trial.cluster;
        let victim = simulation.pick(&[simulation.pick(&cluster.machines), coordinator(&simulation, cluster).await]);
        if simulation.chance(0.5) {
            victim.process("worker0").stop();
        }
        simulation.sleep(SECOND * 5).await;
        cluster.bucket.cut_off(Some(&victim));
        expect_to_keep_up(&simulation, &trial).await;
        cluster.bucket.cut_off(None);
        victim.start();
        trial.finish().await;
    });
}

/// Some workers may just have finished their part, or the coordinator may be writing its own.
#[test]
fn an_outage_of_the_bucket_costs_no_recovery_whenever_it_begins() {
    check_seeds(0..24, async |simulation| {
        let trial = start_with_bucket(&simulation).await;
        let cluster = &trial.cluster;
        simulation.sleep(SECOND * 10).await;
        let (generation, known) = (cluster.report().await.unwrap().generation, cluster.bucket.ids());
        let count_new = || cluster.bucket.ids().iter().filter(|it| !known.contains(it)).count() as u64;
        while count_new() < simulation.seed() % 12 {
            simulation.sleep(SECOND / 1000).await;
        }
        cluster.bucket.set_away(true);
        simulation.sleep(SECOND * 40).await;
        cluster.bucket.set_away(false);
        trial.expect_to_catch_up().await;
        assert_eq!(cluster.report().await.unwrap().generation, generation);
    });
}

/// Small requests still get through, and no ping shows it.
#[test]
fn a_coordinator_without_workers_loses_large_packets_to_the_stores() {
    check_seeds(0..4, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let (cluster, victim) = (&trial.cluster, coordinator(&simulation, &trial.cluster).await);
        ["worker0", "log"].iter().for_each(|name| victim.process(name).stop());
        simulation.sleep(SECOND * 5).await;
        for other in cluster.machines.iter().filter(|other| other.name() != victim.name()) {
            simulation.lose_large_packets_at(&victim, other, Cluster::STORE_PORT);
        }
        expect_to_keep_up(&simulation, &trial).await;
    });
}
