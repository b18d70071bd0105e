//! When a machine is silent in under a second.

use super::*;

const SECOND_IS_GONE: World = World { is_heard: &|machine| machine != 2, testifies: &|_| true, ..SOUND };

/// Gives the ticks until there are suspects, and those.
fn first_verdicts(cluster: &mut Cluster, world: World) -> (usize, Vec<(usize, Ailment)>) {
    (1..100).map(|ticks| (ticks, cluster.run(0.1, world))).find(|(_, suspects)| !suspects.is_empty()).unwrap()
}

#[test]
fn it_takes_two_peers_that_get_no_answer() {
    let mut cluster = Cluster::new(5);
    assert_eq!(first_verdicts(&mut cluster, SECOND_IS_GONE), (6, vec![(2, Ailment::Silent)]));
    assert!(!cluster.catalog.sessions.is_up(cluster.probers[2]));
    assert_eq!(first_verdicts(&mut Cluster::new(5), World { testifies: &|it| it == 1, ..SECOND_IS_GONE }).0, 10);
}

#[test]
fn a_machine_that_has_lately_been_starved_gets_the_whole_second() {
    for (seconds_since, ticks) in [(5.0, 10), (16.0, 6)] {
        let mut cluster = Cluster::new(5);
        cluster.run(0.2, World { stall: &|machine| slow_if(machine == 2) / 2, ..SOUND });
        assert_eq!(cluster.run(seconds_since, SOUND), []);
        assert_eq!(first_verdicts(&mut cluster, SECOND_IS_GONE).0, ticks);
    }
}

#[test]
fn what_peers_said_of_an_earlier_silence_does_not_count() {
    let mut cluster = Cluster::new(5);
    assert_eq!(cluster.run(0.2, SOUND), []);
    let report = Report { unanswered: vec![cluster.probers[2]], ..Report::default() };
    (0..2).for_each(|it| _ = cluster.judge.take_report(&cluster.catalog, cluster.probers[it], &report));
    assert_eq!(first_verdicts(&mut cluster, World { testifies: &|_| false, ..SECOND_IS_GONE }).0, 10);
}

#[test]
fn machines_whose_last_reports_were_apart_get_their_verdicts_together() {
    for testifies in [SECOND_IS_GONE.testifies, SOUND.testifies] {
        let mut cluster = Cluster::new(10);
        assert_eq!(cluster.run(0.2, World { testifies, ..SECOND_IS_GONE }), []);
        let zone = World { is_heard: &|machine| machine % 5 != 2, testifies, ..SOUND };
        assert_eq!(first_verdicts(&mut cluster, zone).1, [(2, Ailment::Silent), (7, Ailment::Silent)]);
    }
}
