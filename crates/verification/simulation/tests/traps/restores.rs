//! A restored cluster uses the number that its restore has recorded, so the next restore goes on above it.

use std::rc::Rc;
use std::time::Duration;

use weir_backup::{Heir, Place, Register};
use weir_catalog::incarnations::ListGaps;
use weir_simulation::{Cluster, Shape, SimulatedBucket, Vault};
use weir_simulator::{Machine, PlantedBug, Simulation, check_seeds};

use super::{MINUTE, SECOND};

/// Restores one backup twice. The first restored cluster suffers `mishap` as it starts.
async fn restore_twice(simulation: &Simulation, mishap: impl AsyncFnOnce(&Cluster)) {
    let mut shape = Shape::usual(2);
    // So the job never runs. What judges its epochs knows of only one history.
    shape.job.awaits_import = true;
    let cluster = Rc::new(Cluster::start(simulation, shape, &Rc::default()).await);
    simulation.sleep(SECOND * 10).await;
    let vault = Vault::in_bucket(simulation, &cluster, Some(SimulatedBucket::new(simulation)));
    vault.copy().await;
    let restore = async || {
        vault.wipe_cluster().await;
        // A drill is left the least room, so the least excess shows.
        vault.restore_for(Heir { is_drill: true, ..Heir::default() }, false).await;
        cluster.forget_history();
    };
    let first_epoch = async || {
        cluster.machines.iter().for_each(Machine::start);
        simulation.sleep(SECOND * 10).await;
        let gaps = simulation.within(MINUTE, "the gaps", cluster.query(ListGaps)).await;
        gaps.epochs.last().expect("the cluster serves without a jump").next
    };
    restore().await;
    mishap(&cluster).await;
    let earlier = first_epoch().await;
    restore().await;
    let later = first_epoch().await;
    assert!(later > earlier, "a restore goes on from {later}, below the {earlier} of an earlier one");
}

#[test]
fn voters_clocks_that_are_ahead_take_no_number_that_is_not_on_record() {
    let story = async |simulation: Simulation| {
        let jump_by = |cluster: &Cluster, by_ms| cluster.machines.iter().for_each(|it| it.jump_clock(by_ms));
        let ahead_ms = simulation.pick(&[3_600_000, 86_400_000, 400 * 86_400_000]);
        restore_twice(&simulation, async |cluster| {
            jump_by(cluster, ahead_ms);
            cluster.machines.iter().for_each(Machine::start);
            simulation.sleep(SECOND * 10).await;
            jump_by(cluster, -ahead_ms);
        })
        .await;
    };
    check_seeds(0..6, story);
    PlantedBug::new("leaders-clock-raises-the-incarnation", "of an earlier one").assert_caught(0..2, story);
}

#[test]
fn power_cuts_around_the_jump_cause_no_second_one() {
    let story = async |simulation: Simulation| {
        restore_twice(&simulation, async |cluster| {
            // Each run is a little longer, so one ends between the jump and the removal of the operator's word.
            let has_word = |machine: &Machine| machine.process("meta").disk().contents("accept-loss").is_some();
            let mut run = Duration::ZERO;
            while cluster.machines[..cluster.shape.voters()].iter().all(has_word) {
                run += simulation.duration(Duration::ZERO..SECOND / 100);
                cluster.machines.iter().for_each(Machine::start);
                simulation.sleep(run).await;
                cluster.machines.iter().for_each(Machine::cut_power);
            }
        })
        .await;
    };
    check_seeds(0..20, story);
    PlantedBug::new("spent-word-jumps-again", "of an earlier one").assert_caught(0..20, story);
}

#[test]
fn commands_that_reserve_at_the_same_time_leave_each_other_room() {
    check_seeds(0..20, async |simulation| {
        let (host, catalog) = (simulation.host(), weir_catalog::Catalog::default());
        let register = Register(vec![Place::bucket(&host, Rc::new(SimulatedBucket::new(&simulation)))]);
        let reserve = async |delay_ms| {
            simulation.sleep(Duration::from_millis(delay_ms)).await;
            register.reserve(&host, &catalog, false).await.number
        };
        let mut numbers = futures::future::join_all([1, 2, 3].map(reserve)).await;
        numbers.sort();
        assert!(numbers.windows(2).all(|pair| pair[1] - pair[0] >= 1_000_000_000), "{numbers:?}");
    });
}

#[test]
fn copies_of_a_folder_that_start_at_the_same_time_leave_each_other_room() {
    check_seeds(0..20, async |simulation| {
        let (host, catalog) = (simulation.host(), weir_catalog::Catalog::default());
        let register = Register(vec![Place::bucket(&host, Rc::new(SimulatedBucket::new(&simulation)))]);
        let word = register.reserve(&host, &catalog, false).await;
        let renew = async |delay_ms| {
            simulation.sleep(Duration::from_millis(delay_ms)).await;
            register.renew(&host, word, 0).await.number
        };
        // Two of them begin in the same millisecond.
        let mut numbers = futures::future::join_all([1, 1, 2].map(renew)).await;
        numbers.sort();
        assert!(word.number < numbers[0], "{word:?} {numbers:?}");
        assert!(numbers.windows(2).all(|pair| pair[1] - pair[0] >= 1_000_000_000), "{numbers:?}");
    });
}
