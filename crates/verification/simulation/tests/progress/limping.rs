//! A process that is stopped most of the time holds nobody up.

use super::*;

/// Stops the process of that `name` nearly all the time, on the machine where that does most harm. Its machine is sound.
fn check_limping(name: &'static str, is_convicted: bool) {
    check_limping_in_runs_of(MILLISECOND, name, is_convicted);
}

fn check_limping_in_runs_of(run: Duration, name: &'static str, is_convicted: bool) {
    static CONVICTED_VOTERS: AtomicU32 = AtomicU32::new(0);
    let summary = check_seeds(0..if name == "meta" { 16 } else { 4 }, async move |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        let cluster = &trial.cluster;
        simulation.sleep(SECOND * 5).await;
        let victim = match name {
            "meta" => leader(cluster).await,
            "coordinator" => coordinator(&simulation, cluster).await,
            _ => leading_broker(&simulation, cluster).await,
        };
        let (process, host) = (victim.process(name), simulation.host());
        let stopped = MILLISECOND * [300, 300, 250, 700][simulation.seed() as usize % 4];
        let limping = simulation.host().spawn(async move {
            loop {
                process.pause();
                host.sleep(stopped).await;
                process.resume();
                host.sleep(run).await;
            }
        });
        if is_convicted {
            // An election may depose the voters' leader before any verdict, and a follower holds nobody up.
            let is_deposed = async || {
                name == "meta" && cluster.leading_voter().await.is_some_and(|it| it.machine().name() != victim.name())
            };
            let conviction = async {
                while let found = suspects(cluster).await
                    && !(found == [victim.name()] || found.is_empty() && is_deposed().await)
                {
                    simulation.sleep(SECOND / 10).await;
                }
            };
            simulation.within(SECOND * 30, "the suspects to change", conviction).await;
            if name == "meta" && suspects(cluster).await == [victim.name()] {
                CONVICTED_VOTERS.fetch_add(1, Relaxed);
            }
        }
        expect_to_keep_up(&simulation, &trial).await;
        match name {
            "meta" => assert_ne!(leader(cluster).await.name(), victim.name()),
            "coordinator" => assert_ne!(coordinator(&simulation, cluster).await.name(), victim.name()),
            _ => assert_eq!(suspects(cluster).await, Vec::from_iter(is_convicted.then(|| victim.name()))),
        }
        drop(limping);
        simulation.sleep(SECOND).await;
        victim.resume();
        until_suspects(&simulation, cluster, 60, <[_]>::is_empty).await;
        trial.finish().await;
    });
    assert!(
        name != "meta" || summary.passed == 1 || CONVICTED_VOTERS.load(Relaxed) >= 4,
        "too few seeds had a verdict"
    );
}

#[test]
fn a_limping_broker_is_done_without() {
    check_limping("log", true);
}

#[test]
fn a_limping_store_is_done_without() {
    check_limping("store", true);
}

#[test]
fn a_limping_worker_is_done_without() {
    check_limping("worker0", true);
}

/// A short nap that begins as a stop ends is over before the next.
#[test]
fn so_is_a_worker_or_a_broker_that_runs_a_little_longer_between_its_stops() {
    check_limping_in_runs_of(MILLISECOND * 25, "worker0", true);
    check_limping_in_runs_of(MILLISECOND * 25, "log", true);
}

#[test]
fn a_limping_coordinator_is_replaced() {
    check_limping("coordinator", true);
}

#[test]
fn a_limping_leader_of_the_voters_is_replaced() {
    check_limping("meta", true);
}

/// No commit waits for one.
#[test]
fn a_limping_ledger_node_costs_no_machine() {
    check_limping("ledger", false);
}

/// In these rhythms, the rounds of some probers begin just before every stop, and those of others never do.
#[test]
fn nobody_is_a_suspect_while_all_are_stopped_in_one_rhythm() {
    check_seeds(0..12, async |simulation| {
        let trial = start(&simulation, 5, 5, SECOND).await;
        simulation.sleep(SECOND * 5).await;
        let (stopped, runs) = [(200, 50), (220, 30), (150, 100), (300, 25)][simulation.seed() as usize % 4];
        let processor = Some(Processor::DutyCycle { stopped: MILLISECOND * stopped, runs: MILLISECOND * runs });
        trial.cluster.machines.iter().for_each(|machine| machine.set_limp(Limp { processor, ..Limp::default() }));
        for _ in 0..40 {
            simulation.sleep(SECOND).await;
            assert_eq!(suspects(&trial.cluster).await, [""; 0]);
        }
    });
}
