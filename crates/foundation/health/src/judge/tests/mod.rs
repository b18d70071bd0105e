//! The judge and a real catalog, with probers that are only a function from a link to its delay.

mod large;
mod silence;

use weir_catalog::Query;
use weir_catalog::changes::{Outcome, Registration};
use weir_catalog::health::{Ailment, ListSuspects};
use weir_catalog::sessions::NodeId;
use weir_runtime::version::ClusterVersion;

use super::*;
use crate::{Peers, Ping};

const QUICK: Duration = Duration::from_millis(1);
const SLOW: Duration = Duration::from_millis(400);
const TRANSFER: Duration = Duration::from_millis(10);

struct Cluster {
    catalog: Catalog,
    judge: Judge,
    probers: Vec<SessionId>,
    orders: Vec<Orders>,
    peers: Vec<Peers>,
    ticks: u64,
    changes: u64,
}

/// What each machine's prober finds, given its number.
#[derive(Clone, Copy)]
struct World<'a> {
    ping: &'a dyn Fn(usize, usize) -> Duration,
    transfer: &'a dyn Fn(usize) -> Duration,
    disk: &'a dyn Fn(usize) -> Duration,
    bytes_per_second: &'a dyn Fn(usize) -> u64,
    stall: &'a dyn Fn(usize) -> Duration,
    is_heard: &'a dyn Fn(usize) -> bool,
    is_hurried: bool,
    /// Whether it tells of overdue peers that do not answer.
    testifies: &'a dyn Fn(usize) -> bool,
}

const SOUND: World = World {
    ping: &|_, _| QUICK,
    transfer: &|_| TRANSFER,
    disk: &|_| QUICK,
    bytes_per_second: &|_| 1 << 20,
    stall: &|_| Duration::ZERO,
    is_heard: &|_| true,
    is_hurried: false,
    testifies: &|_| false,
};

fn slow_if(is_slow: bool) -> Duration {
    if is_slow { SLOW } else { QUICK }
}

impl Cluster {
    fn new(machines: usize) -> Cluster {
        let catalog = Catalog::default();
        let (judge, orders) = (Judge::new(&catalog, "0"), vec![Orders::default(); machines]);
        let peers = vec![Peers::default(); machines];
        let mut cluster = Cluster { catalog, judge, probers: Vec::new(), orders, peers, ticks: 0, changes: 0 };
        for machine in 0..machines {
            let node = NodeId { machine: machine.to_string(), role: Role::Prober, index: 0, job: Default::default() };
            let registration = Registration {
                node,
                zone: (machine % 5).to_string(),
                address: Some(weir_runtime::Address::new(machine.to_string(), 1)),
                nonce: 0,
                replaces: None,
                build: Default::default(),
            };
            let Outcome::Registered(session) = cluster.apply(Change::Register(registration)) else { unreachable!() };
            cluster.probers.push(session);
        }
        assert_eq!(cluster.run(3.0, SOUND), []);
        cluster
    }

    fn apply(&mut self, change: Change) -> Outcome {
        self.changes += 1;
        let now_ms = (TICK * self.ticks as u32).as_millis();
        self.catalog.pass_time_to(now_ms as u64);
        self.catalog.apply(self.changes, now_ms as i64, change)
    }

    /// Gives the suspects at the end.
    fn run(&mut self, seconds: f64, world: World) -> Vec<(usize, Ailment)> {
        for _ in 0..ticks(Duration::from_secs_f64(seconds)) {
            self.ticks += 1;
            if self.ticks.is_multiple_of(2) {
                (0..self.probers.len()).filter(|&it| (world.is_heard)(it)).for_each(|it| self.report(it, world));
            }
            self.judge.tick(&self.catalog, TICK).into_iter().for_each(|change| _ = self.apply(change));
        }
        let suspects = ListSuspects.answer(&self.catalog).into_iter();
        let mut suspects = Vec::from_iter(suspects.map(|(name, it)| (name.parse().unwrap(), it.verdict.ailment)));
        suspects.sort_by_key(|(machine, _)| *machine);
        suspects
    }

    fn report(&mut self, machine: usize, world: World) {
        let ping = |(peer, &to): (usize, &SessionId)| Ping { to, waited: (world.ping)(machine, peer) };
        let transfer = self.orders[machine].transfer.map(|it| (it, (world.transfer)(machine), (world.stall)(machine)));
        let Peers { digest, probers, .. } = &self.peers[machine];
        let is_small = self.probers.len() <= Peers::MOST_FOR_ALL_PAIRS;
        let is_pinged =
            |&(peer, session): &(usize, &SessionId)| peer != machine && (is_small || probers.contains_key(session));
        let unanswered = self.orders[machine].overdue.iter().copied().filter(|_| (world.testifies)(machine));
        let report = Report {
            unanswered: unanswered.collect(),
            peers: Some(*digest),
            network_bytes: (world.bytes_per_second)(machine) / 5,
            stall: (world.stall)(machine),
            disk_wait: Some((world.disk)(machine)),
            pings: self.probers.iter().enumerate().filter(is_pinged).map(ping).collect(),
            transfer,
            is_hurried: world.is_hurried,
            ..Report::default()
        };
        self.judge.heard(self.probers[machine], ConnectionId(machine as u64));
        self.orders[machine] = self.judge.take_report(&self.catalog, self.probers[machine], &report);
        self.orders[machine].peers.iter().for_each(|peers| self.peers[machine] = peers.clone());
    }
}

const SECOND_IS_SLOW: World = World { ping: &|from, to| slow_if(from == 2 || to == 2), ..SOUND };

#[test]
fn one_slow_machine_is_found_among_any_number_but_two() {
    for machines in [3, 5, 45] {
        let mut cluster = Cluster::new(machines);
        assert_eq!(cluster.run(1.2, SECOND_IS_SLOW), []);
        assert_eq!(cluster.run(1.0, SECOND_IS_SLOW), [(2, Ailment::Network)]);
        assert_eq!(cluster.run(60.0, SECOND_IS_SLOW), [(2, Ailment::Network)]);
    }
    assert_eq!(Cluster::new(2).run(60.0, World { ping: &|_, _| SLOW, ..SOUND }), []);
}

#[test]
fn nobody_is_slow_if_all_or_most_are() {
    assert_eq!(Cluster::new(5).run(60.0, World { ping: &|_, _| SLOW, disk: &|_| SLOW, ..SOUND }), []);
    assert_eq!(Cluster::new(5).run(60.0, World { ping: &|from, to| slow_if(from.max(to) >= 2), ..SOUND }), []);
}

#[test]
fn nobody_is_slow_for_being_the_unluckiest() {
    let draws = std::cell::Cell::new(1_u64);
    for (machines, one_in) in [(5, 12), (5, 30), (15, 40), (15, 100), (45, 300)] {
        let ping = |_, _| {
            draws.update(|draw| draw.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407));
            slow_if((draws.get() >> 33).is_multiple_of(one_in))
        };
        let mut cluster = Cluster::new(machines);
        assert!((0..120).all(|_| cluster.run(1.0, World { ping: &ping, ..SOUND }).is_empty()), "{machines}, {one_in}");
    }
}

/// As when their hosts withhold the processor now and then.
#[test]
fn a_job_that_is_behind_loses_no_machine_for_short_waits_among_prompt_ones() {
    let draws = std::cell::Cell::new(1_u64);
    let wait = |is_noisy: bool| {
        draws.update(|draw| draw.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407));
        let draw = draws.get() >> 33;
        if is_noisy && draw.is_multiple_of(4) { Duration::from_millis(34 + draw / 4 % 32) } else { QUICK }
    };
    let (ping, stall) = (|from, to| wait(from % 15 == 2 || to % 15 == 2), |machine| wait(machine % 15 == 2));
    for world in [World { ping: &ping, ..SOUND }, World { stall: &stall, ..SOUND }] {
        for machines in [5, 45] {
            let (mut cluster, hurried) = (Cluster::new(machines), World { is_hurried: true, ..world });
            (0..60).for_each(|_| assert_eq!(cluster.run(1.0, hurried), [], "a sound machine was blamed"));
        }
    }
}

#[test]
fn a_job_that_is_behind_loses_a_machine_whose_waits_are_short_but_never_prompt() {
    let wait = |is_slow| if is_slow { Duration::from_millis(45) } else { QUICK };
    let (ping, stall) = (|from, to| wait(from == 2 || to == 2), |machine| wait(machine == 2));
    let (far, starved) = (World { ping: &ping, ..SOUND }, World { stall: &stall, ..SOUND });
    for (world, ailment) in [(far, Ailment::Network), (starved, Ailment::Processor)] {
        let mut cluster = Cluster::new(5);
        assert_eq!(cluster.run(10.0, world), []);
        assert_eq!(cluster.run(2.2, World { is_hurried: true, ..world }), [(2, ailment)]);
    }
}

/// A known bug: the judge knows how long the stops are, but not how little runs between them.
#[test]
#[should_panic(expected = "it is missed")]
fn a_job_that_is_behind_loses_a_machine_that_is_starved_in_very_short_stops() {
    let stall = |machine| if machine == 2 { Duration::from_millis(25) } else { Duration::ZERO };
    assert_eq!(Cluster::new(5).run(30.0, World { stall: &stall, is_hurried: true, ..SOUND }).len(), 1, "it is missed");
}

#[test]
fn among_slow_machines_one_can_still_be_far_slower() {
    let mut cluster = Cluster::new(5);
    cluster.run(10.0, World { ping: &|_, _| SLOW / 2, ..SOUND });
    let ping = |from, to| if from == 2 || to == 2 { SLOW * 5 } else { SLOW / 2 };
    assert_eq!(cluster.run(10.0, World { ping: &ping, ..SOUND }), [(2, Ailment::Network)]);
}

#[test]
fn a_slow_zone_goes_at_once_and_a_cut_costs_the_fewest_machines() {
    let zone = World { ping: &|from, to| slow_if((from % 5 == 1) != (to % 5 == 1)), ..SOUND };
    assert_eq!(Vec::from_iter(Cluster::new(15).run(2.2, zone).iter().map(|it| it.0)), [1, 6, 11]);
    let from_two = World { ping: &|from, to| slow_if(from.min(to) == 1 && from.max(to) >= 3), ..SOUND };
    assert_eq!(Cluster::new(5).run(30.0, from_two), [(1, Ailment::Cut)]);
    let from_leader = World { ping: &|from, to| slow_if(from + to == 1), ..SOUND };
    assert_eq!(Cluster::new(5).run(30.0, from_leader), [(1, Ailment::Cut)]);
}

#[test]
fn hiccups_are_forgiven_and_frequent_ones_are_not() {
    let after_hiccups = |apart| {
        let mut cluster = Cluster::new(5);
        (0..20).any(|_| !cluster.run(0.2, SECOND_IS_SLOW).is_empty() || !cluster.run(apart, SOUND).is_empty())
    };
    assert_eq!([4.0, 0.6].map(after_hiccups), [false, true]);
}

#[test]
fn a_machine_that_carries_all_that_any_could_is_busy_and_not_slow() {
    let carrying = |megabytes: u64| {
        let bytes_per_second = |machine| if machine == 2 { megabytes << 20 } else { 1 << 20 };
        Cluster::new(5).run(30.0, World { bytes_per_second: &bytes_per_second, ..SECOND_IS_SLOW })
    };
    assert_eq!(carrying(150), []);
    assert_eq!(carrying(20), [(2, Ailment::Network)]);
    // Half of the others carry as much, and are prompt.
    let alike = World { bytes_per_second: &|machine| if machine <= 2 { 150 << 20 } else { 0 }, ..SECOND_IS_SLOW };
    assert_eq!(Cluster::new(5).run(3.0, alike), [(2, Ailment::Network)]);
    // One that is prompt and carries as much may just have been lucky.
    let beside = |megabytes: u64| {
        let bytes_per_second = |machine: usize| [0, megabytes, 150, 0, 0][machine] << 20;
        Cluster::new(5).run(3.0, World { bytes_per_second: &bytes_per_second, ..SECOND_IS_SLOW })
    };
    assert_eq!([150, 250].map(beside), [vec![], vec![(2, Ailment::Network)]]);
}

#[test]
fn a_suspect_returns_only_by_carrying_traffic_and_later_after_each_relapse() {
    let mut cluster = Cluster::new(5);
    let capped = World { transfer: &|machine| if machine == 2 { SLOW } else { TRANSFER }, ..SOUND };
    for trial in [16.0, 40.0, 40.0] {
        assert_eq!(cluster.run(3.0, SECOND_IS_SLOW).len(), 1);
        assert_eq!(cluster.run(300.0, capped).len(), 1, "with nothing to carry, its pings are prompt");
        assert_eq!(cluster.run(trial - 0.5, SOUND).len(), 1);
        assert_eq!(cluster.run(5.0, SOUND), []);
    }
}

#[test]
fn a_ping_is_late_from_a_quarter_of_what_a_piece_takes_sound_machines() {
    // They carry nothing, or the slow one would be excused as busy on such narrow links.
    let idle = World { bytes_per_second: &|_| 0, ..SECOND_IS_SLOW };
    let suspects = |times| Cluster::new(5).run(60.0, World { transfer: &|_| SLOW * times, ..idle });
    assert_eq!([3, 5].map(suspects), [vec![(2, Ailment::Network)], vec![]]);
}

#[test]
fn a_slow_disk_concerns_only_the_store() {
    let mut cluster = Cluster::new(5);
    assert_eq!(cluster.run(3.0, World { disk: &|machine| slow_if(machine == 3), ..SOUND }), [(3, Ailment::Disk)]);
    assert!(cluster.catalog.sessions.iter().all(|prober| prober.is_fit()));
    assert_eq!(cluster.run(21.0, SOUND), []);
}

#[test]
fn a_silent_machine_goes_within_a_second_and_soon_returns() {
    let mut cluster = Cluster::new(5);
    let silent = World { is_heard: &|machine| machine != 2, ..SECOND_IS_SLOW };
    assert_eq!(cluster.run(0.7, silent), []);
    assert_eq!(cluster.run(0.4, silent), [(2, Ailment::Silent)]);
    assert!(!cluster.catalog.sessions.is_up(cluster.probers[2]));
    assert_eq!(cluster.run(30.0, silent).len(), 1);
    assert_eq!(cluster.run(3.0, SOUND), []);
    assert!(cluster.catalog.sessions.is_fit(cluster.probers[2]));
}

#[test]
fn a_leader_that_hears_nobody_blames_nobody() {
    assert_eq!(Cluster::new(5).run(30.0, World { is_heard: &|machine| machine == 0, ..SOUND }), []);
}

#[test]
fn a_wait_that_could_befall_any_machine_is_not_late() {
    // All links are narrow, and one happens to have a queue.
    assert_eq!(Cluster::new(5).run(60.0, World { transfer: &|_| SLOW * 5, ..SECOND_IS_SLOW }), []);
    assert_eq!(Cluster::new(5).run(60.0, World { stall: &|_| SLOW, ..SECOND_IS_SLOW }), []);
}

#[test]
fn where_all_are_heard_fitfully_none_is_silent_for_a_longer_gap() {
    let mut cluster = Cluster::new(5);
    for _ in 0..3 {
        cluster.run(0.8, World { is_heard: &|_| false, ..SOUND });
        cluster.run(0.2, SOUND);
    }
    let silent = World { is_heard: &|machine| machine != 2, ..SOUND };
    assert_eq!(cluster.run(1.8, silent), []);
    assert!(cluster.catalog.sessions.is_up(cluster.probers[2]));
    assert_eq!(cluster.run(2.0, silent), [(2, Ailment::Silent)]);
}

#[test]
fn the_verdict_names_a_worker_that_is_starved_alone() {
    let named = |version, stall_of_prober| {
        let mut cluster = Cluster::new(5);
        cluster.catalog.plan.version = version;
        let node = NodeId { machine: "2".into(), role: Role::Worker, index: 7, job: Default::default() };
        let (zone, build) = ("2".into(), weir_runtime::version::Versions::SOURCE);
        let registration = Registration { node, zone, address: None, nonce: 0, replaces: None, build };
        let Outcome::Registered(worker) = cluster.apply(Change::Register(registration)) else { unreachable!() };
        let stall = |machine| if machine == 2 { stall_of_prober } else { Duration::ZERO };
        for _ in 0..10 {
            cluster.judge.heard(worker, ConnectionId(99));
            cluster.judge.take_report(&cluster.catalog, worker, &Report { stall: SLOW, ..Report::default() });
            cluster.run(0.4, World { stall: &stall, ..SOUND });
        }
        let verdict = cluster.catalog.health.suspect("2").expect("it is a suspect").verdict;
        assert_eq!(verdict.ailment, Ailment::Processor);
        verdict.worker
    };
    assert_eq!(named(ClusterVersion::FOURTH, QUICK), Some(7));
    assert_eq!(named(ClusterVersion::FOURTH, SLOW), None);
    assert_eq!(named(ClusterVersion::THIRD, QUICK), None);
}

#[test]
fn the_verdict_says_what_is_slow() {
    let stall = |machine| slow_if(machine == 2);
    let starved = World { stall: &stall, disk: &stall, ..SECOND_IS_SLOW };
    assert_eq!(Cluster::new(5).run(3.0, starved), [(2, Ailment::Processor)]);

    // Some of a lossy machine's links are lucky.
    let draws = std::cell::Cell::new(0);
    let ping = |from, to| {
        draws.update(|draw| draw + usize::from(from == 2));
        slow_if(from == 2 && to < 10 && draws.get().is_multiple_of(5))
    };
    assert_eq!(Cluster::new(15).run(5.0, World { ping: &ping, ..SOUND }), [(2, Ailment::Network)]);

    let mut cluster = Cluster::new(5);
    assert_eq!(cluster.run(2.0, World { is_heard: &|machine| machine != 2, ..starved }), [(2, Ailment::Silent)]);
    assert_eq!(cluster.run(5.0, starved), [(2, Ailment::Processor)]);
}

#[test]
fn a_slow_machine_is_found_while_others_return_from_silence() {
    for returning in [&[1, 3][..], &[1, 3, 4]] {
        let mut cluster = Cluster::new(5);
        for count in 1..=returning.len() {
            cluster.run(1.5, World { is_heard: &|machine| !returning[..count].contains(&machine), ..SOUND });
        }
        assert_eq!(cluster.run(30.0, SECOND_IS_SLOW), [(2, Ailment::Network)]);
    }
}

#[test]
fn mended_suspects_do_not_shield_a_slow_machine() {
    let mut cluster = Cluster::new(5);
    assert_eq!(cluster.run(3.0, World { ping: &|from, to| slow_if(from.max(to) >= 3), ..SOUND }).len(), 2);
    assert!(cluster.run(3.0, SECOND_IS_SLOW).contains(&(2, Ailment::Network)));
    assert_eq!(cluster.run(30.0, SECOND_IS_SLOW), [(2, Ailment::Network)]);
}

#[test]
fn three_mended_suspects_do_not_shield_a_fourth_and_one_does_not_shield_a_zone() {
    for (machines, mended, zone) in [(5, &[1, 2, 3][..], &[4][..]), (5, &[1, 2, 3], &[0]), (6, &[3], &[0, 5])] {
        let mut cluster = Cluster::new(machines);
        for &ill in mended {
            let suspects = cluster.run(3.0, World { ping: &|from, to| slow_if(from == ill || to == ill), ..SOUND });
            assert!(suspects.iter().any(|it| it.0 == ill));
        }
        let slow = World { ping: &|from, to| slow_if(zone.contains(&from) != zone.contains(&to)), ..SOUND };
        let suspects = cluster.run(8.0, slow);
        assert!(zone.iter().all(|ill| suspects.iter().any(|it| it.0 == *ill)), "{suspects:?}");
        assert_eq!(Vec::from_iter(cluster.run(20.0, slow).iter().map(|it| it.0)), zone);
    }
}

#[test]
fn a_suspect_returns_if_it_is_late_no_more_often_than_the_sound() {
    let draws = std::cell::Cell::new(1_u64);
    let by_chance = |one_in| {
        draws.update(|draw| draw.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407));
        slow_if((draws.get() >> 33).is_multiple_of(one_in))
    };
    let noisy = World { ping: &|_, _| by_chance(12), transfer: &|_| TRANSFER.max(by_chance(8)), ..SOUND };
    let mut cluster = Cluster::new(5);
    assert_eq!(cluster.run(3.0, SECOND_IS_SLOW).len(), 1);
    assert_eq!(cluster.run(40.0, noisy), []);
}

#[test]
fn a_narrow_machine_that_was_only_silent_returns() {
    let narrow = World { transfer: &|machine| if machine == 2 { SLOW } else { TRANSFER }, ..SOUND };
    let mut cluster = Cluster::new(5);
    for trial in [20.0, 45.0] {
        assert_eq!(cluster.run(3.0, World { is_heard: &|machine| machine != 2, ..narrow }), [(2, Ailment::Silent)]);
        assert_eq!(cluster.run(trial, narrow), []);
    }
}

/// How a machine fares that was slow twice and is then as good as any. Gives the seconds until it is back, up to 100.
fn seconds_to_return(machines: usize, world: World) -> usize {
    let mut cluster = Cluster::new(machines);
    for (seconds, world, suspects) in [(3.0, SECOND_IS_SLOW, 1), (20.0, SOUND, 0), (3.0, SECOND_IS_SLOW, 1)] {
        assert_eq!(cluster.run(seconds, world).len(), suspects);
    }
    (0..100).take_while(|_| !cluster.run(1.0, world).is_empty()).count()
}

/// On busy cores a piece is slow whenever it meets a stall, on any machine.
#[test]
fn a_mended_suspect_is_back_within_a_minute_though_many_pieces_are_slow_for_all() {
    let draws = std::cell::Cell::new(1_u64);
    for (percent, machines) in [20, 35, 50, 65].into_iter().flat_map(|percent| (5..10).map(move |it| (percent, it))) {
        let by_chance = |_| {
            draws.update(|draw| draw.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407));
            if (draws.get() >> 33) % 100 < percent { SLOW * 2 } else { TRANSFER }
        };
        let seconds = seconds_to_return(machines, World { transfer: &by_chance, ..SOUND });
        assert!(seconds < 60, "{seconds} s among {machines} machines, with {percent}% of the pieces slow");
    }
}

#[test]
fn a_suspect_does_not_return_for_some_quick_pieces_or_for_an_unlucky_witness() {
    let pieces = std::cell::Cell::new(0);
    let mostly_slow = |machine| {
        pieces.update(|count| count + usize::from(machine == 2));
        TRANSFER.max(slow_if(machine == 2 && !pieces.get().is_multiple_of(4)))
    };
    assert_eq!(seconds_to_return(5, World { transfer: &mostly_slow, ..SOUND }), 100);
    assert_eq!(seconds_to_return(5, World { transfer: &|it| TRANSFER.max(slow_if(it == 1 || it == 2)), ..SOUND }), 100);
}
