//! Zones with more stores than a reply waits for. The voters lose their last changes, and some stores do too.

use weir_catalog::counter::Increment;
use weir_simulator::{DiskFaults, check_seeds};

use super::old_disks::{LastMoment, count_once};
use super::*;

/// A cluster whose voters will all lose their last moment, and the machines of each zone. Both lists are shuffled.
async fn start(simulation: &Simulation, zones: usize, each: usize) -> (LastMoment, Vec<Vec<Machine>>) {
    let mut moment = LastMoment::in_zones(simulation, zones * each, zones).await;
    let zone = |first| Vec::from_iter(moment.cluster.machines.iter().skip(first).step_by(zones).cloned());
    let mut zones = Vec::from_iter((0..zones).map(zone));
    zones.iter_mut().for_each(|zone| simulation.shuffle(zone));
    simulation.shuffle(&mut zones);
    moment.will_lose("meta", 5);
    (moment, zones)
}

fn bookmark(machine: &Machine) -> Option<String> {
    let files = machine.process("store").disk().files();
    files.into_iter().map(|(name, _)| name).find(|name| weir_meta::is_bookmark(name))
}

/// Counts `times` times, and gives the machines whose bookmarks moved for most of those.
async fn find_jurors(cluster: &SimulatedCluster, times: u64) -> Vec<Machine> {
    let mut moves = vec![0; cluster.machines.len()];
    for _ in 0..times {
        let before = Vec::from_iter(cluster.machines.iter().map(bookmark));
        cluster.meta.execute(Increment).await;
        for (place, machine) in cluster.machines.iter().enumerate() {
            moves[place] += u64::from(bookmark(machine) != before[place]);
        }
    }
    let jurors = cluster.machines.iter().zip(moves).filter(|(_, moves)| 2 * moves > times);
    jurors.map(|(machine, _)| machine.clone()).collect()
}

fn is_among(machine: &Machine, others: &[Machine]) -> bool {
    others.iter().any(|other| other.name() == machine.name())
}

/// All stores go back, but for all except two in each of two zones. With three in a zone, that leaves a single one.
async fn lose_all_but_most_of_two_zones(simulation: Simulation) {
    let (mut moment, zones) = start(&simulation, simulation.pick(&[3, 5]), simulation.pick(&[3, 4, 6])).await;
    for (place, zone) in zones.iter().enumerate() {
        moment.will_lose_on("store", if place < 2 { &zone[..2] } else { zone });
    }
    moment.end_after(count_once).await;
}

#[test]
fn two_zones_remember_the_last_moment_if_no_more_than_two_stores_of_each_forget_it() {
    check_seeds(0..100, lose_all_but_most_of_two_zones);
}

#[test]
fn a_single_juror_would_not_do() {
    assert_caught("one-juror-speaks-for-a-zone", "an acknowledged command is gone", lose_all_but_most_of_two_zones);
}

#[test]
fn a_zone_whose_jurors_have_just_failed_still_remembers_the_last_moment() {
    check_seeds(0..60, async |simulation| {
        let (mut moment, zones) = start(&simulation, 5, simulation.pick(&[4, 7])).await;
        let jurors = find_jurors(&moment.cluster, 20).await;
        moment.will_lose("meta", 5);
        moment.will_lose_on("store", &[jurors.clone(), zones[2..].concat()].concat());
        let failing = zones[..2].concat().into_iter().filter(|machine| is_among(machine, &jurors));
        let stores = Vec::from_iter(failing.map(|machine| machine.process("store")));
        for store in &stores {
            match simulation.pick(&["stop", "pause", "stuck"]) {
                "stop" => store.stop(),
                "pause" => store.pause(),
                _ => store.disk().set_faults(DiskFaults { delay: 600 * MINUTE, ..DiskFaults::default() }),
            }
        }
        let count = async |meta: &Meta| {
            simulation.within(4 * SECOND, "a reply", count_once(meta)).await;
            stores.iter().for_each(|store| store.disk().set_faults(DiskFaults::default()));
            21
        };
        moment.end_after(count).await;
    });
}

/// One store in each of two zones keeps its disk, and neither is a juror. The power fails this long `after` the reply.
async fn lose_all_but_two_bystanders(simulation: Simulation, after: Duration) {
    let (mut moment, zones) = start(&simulation, 5, 5).await;
    let jurors = find_jurors(&moment.cluster, 20).await;
    simulation.sleep(simulation.duration(SECOND..2 * SECOND)).await;
    let bystander = |zone: &Vec<Machine>| zone.iter().find(|machine| !is_among(machine, &jurors)).cloned();
    let keepers = Vec::from_iter(zones[..2].iter().filter_map(bystander));
    moment.will_lose("meta", 5);
    moment.will_lose_on("store", &Vec::from_iter(zones.concat().into_iter().filter(|it| !is_among(it, &keepers))));
    let count = async |meta: &Meta| {
        count_once(meta).await;
        simulation.sleep(after).await;
        21
    };
    moment.end_after(count).await;
}

#[test]
fn any_stores_in_two_zones_remember_all_but_the_last_second() {
    check_seeds(0..40, async |simulation| lose_all_but_two_bystanders(simulation, SECOND).await);
}

// Expected to fail: this is what docs/guarantees.md gives up in zones of more than three stores.
#[test]
#[should_panic(expected = "an acknowledged command is gone")]
fn any_stores_in_two_large_zones_remember_the_last_moment() {
    check_seeds(0..3, async |simulation| lose_all_but_two_bystanders(simulation, Duration::ZERO).await);
}

#[test]
fn three_stores_of_a_zone_take_part_in_a_reply_and_others_take_over_from_them() {
    check_seeds(0..10, async |simulation| {
        let (LastMoment { cluster, .. }, zones) = start(&simulation, 5, 8).await;
        let jurors = find_jurors(&cluster, 40).await;
        assert!((12..=15).contains(&jurors.len()), "{} stores take part", jurors.len());
        jurors.iter().for_each(|machine| machine.process("store").pause());
        zones[0].iter().for_each(|machine| machine.process("store").pause());
        simulation.within(SECOND * 3 / 5, "a reply", count_once(&cluster.meta)).await;
        let successors = simulation.within(2 * SECOND, "40 replies", find_jurors(&cluster, 40)).await;
        assert_eq!(successors.len(), 12);
    });
}
