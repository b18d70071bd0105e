use weir_health::timeouts::{RETURNING, RETURNING_SUSPECTS, SETTLING};

use super::*;

/// Of four workers, 2 and 3 are suspects, and the others have just committed epoch 2.
fn without_a_zone() -> Harness {
    let mut job = Harness::running(4);
    assert_eq!(job.suspect(&[2]), ["stop 0 1 2 3", "recover"]);
    assert_eq!([job.recover(), job.wait(SETTLING / 2), job.suspect(&[2, 3])], [NOTHING; 3]);
    assert_eq!(job.after(SETTLING), ["deploy 1 to 0 1"]);
    assert_eq!(job.commit_first_epoch(), ["completed 2 to 0 1"]);
    job
}

#[test]
fn suspects_are_left_at_once_and_for_as_long_as_their_verdicts_stand() {
    let mut job = without_a_zone();
    assert!(job.last_recovery().is_failure && job.last_recovery().cause.contains("m2: its machine is silent or slow"));
    for _ in 0..100 {
        assert_eq!([job.leave(2), job.join(2)], [NOTHING; 2]);
        job.after(INTERVAL);
        assert_eq!(job.commit().len(), 1);
    }
}

#[test]
fn a_suspect_that_comes_and_goes_does_not_delay_the_next_generation() {
    let mut job = Harness::running(4);
    job.suspect(&[2, 3]);
    assert_eq!([job.recover(), job.wait(SETTLING / 2), job.leave(2), job.join(2)], [NOTHING; 4]);
    assert_eq!(job.after(SETTLING / 2), ["deploy 1 to 0 1"]);
}

#[test]
fn a_new_coordinator_calls_its_workers_while_it_waits_for_more_verdicts() {
    let mut job = Harness::new(3);
    assert_eq!([job.suspect(&[2]), job.recover(), job.join(2), job.wait(SETTLING / 2)], [NOTHING; 4]);
    assert_eq!([job.join(0), job.join(1)], [NOTHING; 2]);
    assert_eq!(job.after(SETTLING / 2), ["deploy 0 to 0 1"]);
}

#[test]
fn no_more_verdicts_are_waited_for_after_those_of_silence() {
    let mut job = Harness::new(3);
    assert_eq!([job.suspect(&[2]), job.recover(), job.join(0)], [NOTHING; 3]);
    assert_eq!(job.join(1), ["deploy 0 to 0 1"]);
    let mut job = Harness::running(3);
    assert_eq!([job.suspect(&[2]), job.leave(2), job.recover()].concat(), ["stop 0 1 2", "recover"]);
    assert_eq!(job.after(50 * MILLISECOND), ["deploy 1 to 0 1"]);
}

#[test]
fn machines_that_return_together_cost_one_switch_just_after_a_commit() {
    let mut job = without_a_zone();
    assert_eq!([job.suspect(&[3]), job.wait(RETURNING - MILLISECOND)], [NOTHING; 2]);
    assert_eq!(job.commit_now(), ["completed 3 to 0 1"]);
    assert_eq!([job.suspect(&[]), job.wait(RETURNING - MILLISECOND)], [NOTHING; 2]);
    assert_eq!(job.commit_now(), ["completed 4 to 0 1"], "the last may yet fail again");
    assert_eq!(job.wait(MILLISECOND), NOTHING);
    assert_eq!(job.commit_now(), ["completed 5 to 0 1", "stop 0 1", "recover"]);
    assert_eq!(job.recover(), ["deploy 5 to 0 1 2 3"]);
    assert!(job.last_recovery().is_planned && !job.last_recovery().is_failure);
}

#[test]
fn a_machine_that_returns_alone_does_not_wait_long_for_the_other() {
    let mut job = without_a_zone();
    assert_eq!([job.leave(3), job.suspect(&[3]), job.wait(RETURNING)], [NOTHING; 3]);
    assert_eq!(job.commit_now(), ["completed 3 to 0 1", "stop 0 1", "recover"]);
    assert_eq!(job.recover(), ["deploy 3 to 0 1 2"]);
}

#[test]
fn it_waits_longer_for_one_that_is_on_trial_but_not_for_ever() {
    let mut job = without_a_zone();
    assert_eq!([job.suspect(&[3]), job.wait(RETURNING_SUSPECTS - MILLISECOND)].concat(), ["inject 3 to 0 1"]);
    assert_eq!([job.commit(), job.wait(MILLISECOND)].concat(), ["completed 3 to 0 1"]);
    assert_eq!(job.commit_now(), ["completed 4 to 0 1", "stop 0 1", "recover"]);
    assert_eq!(job.recover(), ["deploy 4 to 0 1 2"]);
}

#[test]
fn suspects_run_the_job_only_while_there_is_nobody_else() {
    let mut job = Harness::running(2);
    assert_eq!([job.suspect(&[0, 1]), job.wait(RETURNING)], [NOTHING; 2]);
    assert_eq!(job.commit_now(), ["completed 2 to 0 1"]);
    assert_eq!([job.leave(1), job.recover(), job.wait(SETTLING)].concat(), ["stop 0 1", "recover", "deploy 2 to 0"]);
    assert_eq!([job.join(5), job.recover(), job.wait(SETTLING)].concat(), ["stop 0", "recover", "deploy 2 to 5"]);
}

/// Takes the next epoch to its commit, which comes so long after its barrier.
fn commit_after(job: &mut Harness, time: Duration) -> Vec<String> {
    assert_eq!([job.handle(Event::CheckpointWanted).len(), job.wait(time).len()], [1, 0]);
    job.coordinator.mark(job.now, Default::default(), INTERVAL);
    job.commit()
}

#[test]
fn a_slow_machine_costs_nothing_while_lag_is_not_at_risk() {
    let mut job = Harness::running(3);
    assert_eq!(job.find_slow(&[2], true), NOTHING);
    (0..100).for_each(|_| assert_eq!(commit_after(&mut job, SECOND).len(), 1));
    assert_eq!(job.find_slow(&[], false), NOTHING);
    (0..10).for_each(|_| assert_eq!(commit_after(&mut job, 3 * SECOND).len(), 1));
}

#[test]
fn a_slow_machine_is_left_just_after_a_commit_once_lag_is_at_risk() {
    let mut job = Harness::running(3);
    assert_eq!(job.find_slow(&[2], false), NOTHING);
    assert_eq!(commit_after(&mut job, 3 * SECOND), ["completed 2 to 0 1 2", "stop 0 1 2", "recover"]);
    assert_eq!(job.recover(), ["deploy 2 to 0 1"]);
    assert!(job.last_recovery().is_planned && job.last_recovery().cause == "m2 is slow");
}

#[test]
fn a_slow_coordinator_hands_over_then() {
    let mut job = Harness::running(3);
    assert_eq!(job.find_slow(&[2], true), NOTHING);
    assert_eq!(commit_after(&mut job, 3 * SECOND), ["completed 2 to 0 1 2", "stop 0 1 2", "hand over"]);
}

#[test]
fn a_slow_machine_costs_a_recovery_if_no_commit_comes() {
    let mut job = Harness::running(3);
    assert_eq!([job.find_slow(&[2], false), job.wait(INTERVAL)].concat(), ["inject 2 to 0 1 2"]);
    assert_eq!(job.after(3 * SECOND), ["stop 0 1 2", "recover"]);
    assert!(job.last_recovery().is_failure);

    let mut job = Harness::restoring(3);
    assert_eq!(job.find_slow(&[2], false), NOTHING);
    assert_eq!(job.after(INTERVAL + 6 * SECOND), ["stop 0 1 2", "recover"], "a first commit is given longer");
}

#[test]
fn a_slow_machine_keeps_no_other_from_returning() {
    let mut job = without_a_zone();
    assert_eq!(job.find_slow(&[1], false), NOTHING);
    for _ in 1..RETURNING_SUSPECTS.as_secs() {
        assert_eq!(commit_after(&mut job, SECOND).len(), 1);
    }
    assert_eq!(commit_after(&mut job, SECOND)[1..], ["stop 0 1", "recover"]);
    assert!(job.recover()[0].ends_with("to 0 2 3"));
}

#[test]
fn no_worker_returns_and_nobody_is_hurried_while_a_generation_catches_up() {
    let mut job = Harness::running(4);
    assert_eq!([job.suspect(&[3]), job.recover()].concat(), ["stop 0 1 2 3", "recover"]);
    assert_eq!(job.wait(2 * SECOND), ["deploy 1 to 0 1 2"]);
    assert_eq!(job.suspect(&[]), NOTHING);
    assert_eq!(
        [job.hear_all(|| Progress::Running), job.hear_all(|| Progress::CaughtUp)].concat(),
        ["inject 2 to 0 1 2"]
    );
    assert_eq!([job.wait(RETURNING), job.commit()].concat(), ["completed 2 to 0 1 2"]);
    assert_eq!([job.wait(3 * SECOND), job.commit_now()].concat(), ["completed 3 to 0 1 2"]);
    assert!(job.coordinator.freshness.is_falling_behind() && !job.coordinator.is_in_a_hurry(job.now));
    assert_eq!(commit_after(&mut job, 3 * SECOND), ["completed 4 to 0 1 2"]);
    assert_eq!(commit_after(&mut job, SECOND), ["completed 5 to 0 1 2", "stop 0 1 2", "recover"]);
}
