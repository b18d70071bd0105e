//! Snapshots and copies of the catalog that take many pieces, with faults between them.

use std::time::Duration;

use weir_catalog::counter::{Count, Increment};
use weir_catalog::extents::{AllocateObject, Census};
use weir_catalog::{Catalog, Query};
use weir_meta::{Meta, SimulatedVoters};
use weir_simulator::{Machine, NetworkFaults, Simulation, check_seeds};

const MINUTE: Duration = Duration::from_secs(60);

/// Voters whose catalog has so many objects.
async fn start(simulation: &Simulation, objects: usize) -> (Vec<Machine>, SimulatedVoters, Meta) {
    let machines: Vec<_> = (0..5).map(|slot| simulation.machine(&format!("m{slot}"))).collect();
    let voters = SimulatedVoters::start(simulation, &machines).await;
    let meta = Meta::join(&simulation.host(), voters.tool()).await;
    for _ in 0..objects {
        meta.execute(AllocateObject(simulation.host().random())).await;
    }
    (machines, voters, meta)
}

#[test]
fn an_empty_voter_catches_up_under_load_though_its_power_keeps_failing_between_pieces() {
    let summary = check_seeds(0..40, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 1000).await;
        let wiped = simulation.pick(&machines);
        wiped.wipe();
        wiped.start();
        for count in 1..=300 {
            if count % 30 == 1 {
                simulation.at_crash_point(
                    simulation.pick(&["voter-between-pieces", "meta-within-snapshot"]),
                    |voter| {
                        voter.machine().cut_power();
                        voter.machine().start();
                    },
                );
            }
            assert_eq!(meta.execute(Increment).await, count);
            simulation.sleep(Duration::from_millis(10)).await;
        }
        // Only as the leader does it show what it has got.
        for _ in 0..20 {
            let leader = &machines[simulation.within(MINUTE, "becoming whole", voters.whole()).await];
            assert_eq!((meta.query(Count).await, meta.query(Census).await.extents), (300, 1000));
            if leader.name() == wiped.name() {
                return;
            }
            leader.crash();
        }
    });
    assert!(summary.passed == 1 || summary.reached.contains_key("voter-fetches-more-pieces"));
}

#[test]
fn a_copy_is_of_one_moment_during_its_call_whichever_leaders_fail() {
    check_seeds(0..40, async |simulation| {
        let (machines, _voters, meta) = start(&simulation, 1).await;
        simulation.set_network_faults(NetworkFaults::each(0.01));
        let writing = async {
            loop {
                meta.execute(Increment).await;
                meta.execute(AllocateObject(0)).await;
                if simulation.chance(0.05) {
                    simulation.pick(&machines).crash();
                }
            }
        };
        let copying = async {
            for _ in 0..30 {
                let before = meta.query(Count).await;
                let copy = Catalog::from_pieces(&meta.copy_catalog().await).unwrap();
                let (count, objects) = (Count.answer(&copy), Census.answer(&copy).extents);
                assert!((before..=meta.query(Count).await).contains(&count) && (count..=count + 1).contains(&objects));
            }
        };
        tokio::select! {
            biased;
            () = simulation.within(10 * MINUTE, "the copies", copying) => {}
            () = writing => {}
        }
    });
}
