//! Changes of shape: in a storm, and in a calm, where they must cost no recovery and no time.

use std::time::Duration;

use weir_catalog::log::Survey;
use weir_catalog::plan::Change;
use weir_simulation::{
    Administrator, Operator, Shape, Trial, story_with_changes, story_with_growth, story_with_little_memory,
    story_with_next_release,
};
use weir_simulator::{Machine, PlantedBug, Process, check_seeds};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn seeds_that_change_the_shape_in_a_storm_pass() {
    let summary = check_seeds(0..200, story_with_changes);
    for case in ["planned-switch", "coordinator-hands-over", "store-changes-duty", "machine-restarts-in-turn"] {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn seeds_in_which_the_cluster_grows_pass() {
    let summary = check_seeds(0..100, story_with_growth);
    for case in ["machine-is-added", "copy-moved", "planned-switch"] {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn seeds_that_go_to_the_next_release_and_back_pass() {
    let summary = check_seeds(0..100, story_with_next_release);
    let steps = [
        "machine-goes-forward",
        "machine-goes-back",
        "raise-is-refused",
        "older-build-is-refused",
        "older-voter-stops",
    ];
    for case in steps.into_iter().chain(["newer-command-is-applied", "newer-message-is-heard", "newer-file-is-written"])
    {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn those_seeds_notice_a_newer_file_that_is_written_before_the_raise() {
    PlantedBug::new("newer-file-is-written-early", "has format 255").assert_caught(0..100, story_with_next_release);
}

#[test]
fn seeds_in_which_nearly_all_state_spills_pass() {
    let summary = check_seeds(0..200, story_with_little_memory);
    for case in [
        "page-is-split",
        "page-is-evicted",
        "page-comes-back",
        "record-waits-for-its-page",
        "waiting-records-fill-memory",
        "output-is-parked",
        "planned-switch",
    ] {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn those_seeds_notice_spilled_state_that_is_overlooked() {
    for bug in [
        "eviction-does-not-save-changes",
        "eviction-forgets-what-changed",
        "queue-is-served-backwards",
        "snapshot-leaves-queued-records-behind",
        "sweep-skips-stored-pages",
    ] {
        PlantedBug::new(bug, "wrote wrong rows").assert_caught(0..200, story_with_little_memory);
    }
}

#[test]
fn seeds_that_once_stalled_pass() {
    let coordinator_kept_the_job = [6_100_041, 6_103_798, 6_104_156];
    let machines_did_not_hear_the_plan = [21_002_599, 23_104_860, 23_303_946];
    let empty_extent_held_up_a_drain = [15_002_978];
    for seed in [&coordinator_kept_the_job[..], &machines_did_not_hear_the_plan, &empty_extent_held_up_a_drain].concat()
    {
        check_seeds(seed..seed + 1, story_with_changes);
    }
}

#[test]
fn in_a_calm_a_change_waits_for_no_barrier_and_is_no_recovery() {
    check_seeds(0..4, async |simulation| {
        let mut shape = Shape { is_changeable: true, ..Shape::usual(8) };
        shape.job.interval = SECOND * 40;
        let trial = Trial::start(&simulation, shape).await;
        let operator = Operator::new(&simulation, &trial.cluster);
        trial.expect_progress().await;
        let before = operator.expect_done().await;
        let since_ms = before.checkpoints.back().unwrap().committed_at_ms;

        let drain = |name: &str| Change::Drain(name.into());
        for change in [Change::Rescale(20), Change::Rescale(5), drain("m1"), drain("m2"), Change::Undrain("m2".into())]
        {
            let began = simulation.elapsed();
            operator.ask(change.clone()).await.unwrap();
            let report = operator.expect_done().await;
            assert!(simulation.elapsed() - began < SECOND * 10, "{change} took {:?}", simulation.elapsed() - began);
            assert_eq!(report.recoveries.back().unwrap().cause, change.to_string());
            assert!(
                report.recoveries.iter().all(|it| it.is_planned || it.began_at_ms < since_ms),
                "{change}: {:?}",
                report.recoveries
            );
        }
        let (log, _) = trial.cluster.query(Survey).await;
        let drained = log.brokers.iter().find(|broker| broker.address.host == "m1").unwrap();
        assert!(!log.leaders().contains(&Some(drained.id)));

        operator.ask(Change::Restart).await.unwrap();
        let report = operator.expect_done().await;
        assert!(
            report.recoveries.iter().all(|it| it.is_planned || it.began_at_ms < since_ms),
            "{:?}",
            report.recoveries
        );
        assert!(trial.cluster.machines.iter().all(|machine| machine.process("store").starts() == 2));

        Administrator::new(&simulation, &trial.cluster).set(|settings| settings.interval = SECOND).await.unwrap();
        simulation.sleep(SECOND * 6).await;
        assert!(operator.expect_done().await.committed.0 >= report.committed.0 + 5);
        trial.finish().await;
    });
}

#[test]
fn the_job_goes_on_when_every_broker_that_it_was_told_of_is_gone() {
    check_seeds(0..4, async |simulation| {
        let trial = Trial::start(&simulation, Shape { known_brokers: 2, ..Shape::usual(5) }).await;
        trial.expect_progress().await;
        let (replaced, others) = trial.cluster.machines.split_at(2);
        replaced.iter().for_each(Machine::cut_power);
        // A new run of a process has forgotten the brokers that it had heard of.
        let is_of_job = |process: &Process| ["worker", "coordinator"].iter().any(|it| process.name().starts_with(it));
        others.iter().flat_map(Machine::processes).filter(is_of_job).for_each(|process| process.crash());
        simulation.sleep(SECOND).await;
        trial.expect_progress().await;
        replaced.iter().for_each(Machine::start);
        trial.finish().await;
    });
}
