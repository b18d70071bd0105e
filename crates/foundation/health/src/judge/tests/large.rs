//! Clusters in which a machine pings only a few others.

use super::*;

impl Cluster {
    fn peers_of(&self, machine: usize) -> BTreeSet<usize> {
        (0..self.probers.len()).filter(|it| self.peers[machine].probers.contains_key(&self.probers[*it])).collect()
    }

    fn suspects_after(&mut self, seconds: f64, world: World) -> Vec<usize> {
        self.run(seconds, world).into_iter().map(|(machine, _)| machine).collect()
    }
}

#[test]
fn in_a_small_cluster_all_are_peers() {
    let cluster = Cluster::new(Peers::MOST_FOR_ALL_PAIRS);
    assert!((0..cluster.probers.len()).all(|it| cluster.peers_of(it).len() == Peers::MOST_FOR_ALL_PAIRS - 1));
}

#[test]
fn a_machine_has_a_few_peers_in_every_zone_and_is_told_only_when_they_change() {
    for machines in [65, 400] {
        let cluster = Cluster::new(machines);
        for machine in 0..machines {
            let peers = cluster.peers_of(machine);
            assert!((10..=26).contains(&peers.len()) && !peers.contains(&machine), "{machine} has {peers:?}");
            assert!((0..5).all(|zone| peers.iter().filter(|it| *it % 5 == zone).count() >= 2));
            assert!(peers.iter().all(|peer| cluster.peers_of(*peer).contains(&machine)));
            assert_eq!(cluster.orders[machine].peers, None);
        }
    }
}

#[test]
fn a_verdict_or_a_new_machine_is_news_to_few() {
    let (mut cluster, larger) = (Cluster::new(400), Cluster::new(401));
    let differing = |one: &[Peers], other: &[Peers]| one.iter().zip(other).filter(|(one, other)| one != other).count();
    let (before, peers) = (cluster.peers.clone(), cluster.peers_of(2).len());
    assert!(differing(&before, &larger.peers) < 40);
    assert_eq!(cluster.run(3.0, SECOND_IS_SLOW), [(2, Ailment::Network)]);
    assert_eq!(differing(&before, &cluster.peers), peers + 1);
    assert_eq!(cluster.run(20.0, SOUND), []);
    assert_eq!(differing(&before, &cluster.peers), 0);
}

#[test]
fn a_slow_zone_goes_at_once_and_so_do_machines_that_have_lost_a_zone() {
    let zone = World { ping: &|from, to| slow_if((from % 5 == 1) != (to % 5 == 1)), ..SOUND };
    assert_eq!(Cluster::new(200).suspects_after(3.0, zone), Vec::from_iter((1..200).step_by(5)));
    for victims in [[7, 53, 109], [12, 13, 14], [20, 85, 190]] {
        let is_lost = |one: usize, other: usize| victims.contains(&one) && other % 5 == 1;
        let world = World { ping: &|from, to| slow_if(is_lost(from, to) || is_lost(to, from)), ..SOUND };
        assert_eq!(Cluster::new(200).suspects_after(3.0, world), victims);
    }
}

#[test]
fn a_cut_between_two_that_are_no_peers_is_found_once_the_job_waits_there_and_is_tried_until_it_heals() {
    let mut cluster = Cluster::new(100);
    let other = (3..100).find(|it| !cluster.peers_of(2).contains(it)).unwrap();
    let cut = World { ping: &|from, to| slow_if([from.min(to), from.max(to)] == [2, other]), ..SOUND };
    assert_eq!(cluster.run(10.0, cut), []);
    let report = Report { doubts: [["2".to_owned(), other.to_string()]].into(), ..Report::default() };
    cluster.judge.take_report(&cluster.catalog, cluster.probers[0], &report);
    assert_eq!(cluster.run(3.0, cut), [(other, Ailment::Cut)]);
    assert!((0..20).all(|_| cluster.run(5.0, cut) == [(other, Ailment::Cut)]));
    assert_eq!(cluster.run(15.0, SOUND), []);
    assert!(!cluster.peers_of(2).contains(&other));
}
