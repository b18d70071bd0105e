//! Links are slow or long.

use super::*;

#[test]
fn nobody_is_left_out_while_all_links_are_very_slow() {
    check_seeds(0..8, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        simulation.sleep(SECOND * 5).await;
        trial.cluster.machines.iter().for_each(|machine| machine.set_link_delay(SECOND / 10));
        simulation.sleep(SECOND * 130).await;
        trial.expect_to_keep_up_with_the_log().await;
        assert!(simulation.times_reached("machine-is-left-out") == 0, "a machine was left out");
    });
}

/// Weir's own producer gives a slow broker more time. Others are told to allow ten round trips between the machines.
#[test]
fn producers_with_a_fixed_timeout_of_ten_round_trips_keep_up_while_all_links_are_very_slow() {
    check_producers_on_very_slow_links(Some(SECOND * 4));
}

#[test]
fn weirs_own_producers_keep_up_while_all_links_are_very_slow() {
    check_producers_on_very_slow_links(None);
}

fn check_producers_on_very_slow_links(fixed_request_timeout: Option<Duration>) {
    check_seeds(0..8, async move |simulation| {
        let shape = Shape { fixed_request_timeout, ..Shape::usual(5) };
        let trial = start_as(&simulation, shape, 5, SECOND).await;
        simulation.sleep(SECOND * 5).await;
        trial.cluster.machines.iter().for_each(|machine| machine.set_link_delay(SECOND / 10));
        simulation.sleep(SECOND * 130).await;
        trial.expect_to_keep_up_with_the_log().await;
        assert!(simulation.times_reached("machine-is-left-out") == 0, "a machine was left out");
    });
}

#[test]
fn nobody_is_left_out_while_a_round_trip_takes_most_of_a_second() {
    check_seeds(0..24, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        simulation.sleep(SECOND * 5).await;
        trial.cluster.machines.iter().for_each(|machine| machine.set_link_delay(SECOND / 5));
        simulation.sleep(SECOND * 130).await;
        assert!(simulation.times_reached("machine-is-left-out") == 0, "a machine was left out");
    });
}

#[test]
fn a_leader_is_elected_though_a_round_trip_takes_a_second() {
    check_seeds(0..12, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let (cluster, first) = (&trial.cluster, leader(&trial.cluster).await);
        let delay = MILLISECOND * [200, 250, 300][simulation.seed() as usize % 3];
        cluster.machines.iter().for_each(|machine| machine.set_link_delay(delay));
        first.process("meta").stop();
        if simulation.seed() % 2 == 0 {
            // Their connections must then be made anew.
            cluster.machines.iter().for_each(|machine| machine.process("meta").stop());
            cluster.machines.iter().filter(|it| it.name() != first.name()).for_each(Machine::start);
        }
        let voters = weir_meta::Voters::new(&simulation.host(), cluster.tool().cluster, &cluster.tool().voters);
        let leading_term = async || loop {
            match voters.status(SECOND * 4).await.into_iter().flatten().find(|it| it.is_leader) {
                Some(leader) => return leader.term,
                None => simulation.sleep(SECOND).await,
            }
        };
        let term = simulation.within(SECOND * 40, "a leader", leading_term()).await;
        simulation.sleep(SECOND * 20).await;
        assert_eq!(simulation.within(SECOND * 10, "a leader", leading_term()).await, term, "it was deposed");
        until_suspects(&simulation, cluster, 60, <[_]>::is_empty).await;
    });
}

/// It was elected because no other could be. But the others have caught up since.
#[test]
fn a_far_leader_that_was_elected_as_a_suspect_soon_tries_again_to_make_way() {
    check_seeds(0..6, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let (cluster, first) = (&trial.cluster, leader(&trial.cluster).await);
        let others = Vec::from_iter(cluster.machines.iter().filter(|it| it.name() != first.name()));
        let (victim, behind) = (others[0], &others[1..]);
        sicken_briefly(&simulation, cluster, victim).await;
        // Two voters miss a change, and two others pause. So only the suspect can be elected.
        behind[..2].iter().for_each(|machine| simulation.block_port(&first, machine, Cluster::VOTER_PORT));
        weir_meta::Meta::join(&simulation.host(), cluster.tool()).await.leave().await;
        simulation.sleep(SECOND * 3 / 5).await;
        [behind[2], &first].iter().for_each(|machine| machine.process("meta").pause());
        until_suspects(&simulation, cluster, 60, |_| true).await;
        assert_eq!(leader(cluster).await.name(), victim.name());
        victim.set_link_delay(MILLISECOND * 232);
        simulation.heal();
        cluster.machines.iter().for_each(Machine::resume);
        simulation.sleep(SECOND * 30).await;
        assert!(cluster.leading_voter().await.is_some_and(|it| it.machine().name() != victim.name()), "it still leads");
        trial.expect_to_catch_up().await;
    });
}
