use weir_catalog::plan::Revision;

use super::*;

/// The plan wants one worker on each of `machines`.
fn plan(machines: &[&str]) -> Event {
    let places = machines.iter().map(|machine| ((*machine).to_owned(), 1)).chain([("m0".to_owned(), 0)]).collect();
    Event::Planned(Assignment { revision: Revision(1), is_pending: true, places, ..Assignment::default() })
}

/// As in a rolling restart.
fn hand_over() -> Event {
    Event::Planned(Assignment { revision: Revision(1), should_hand_over: true, ..Assignment::default() })
}

/// Lets time pass, with an event in each second as polls would give, and says in which the change was made, if it was.
fn enacted_in(job: &mut Harness, mut seconds: std::ops::Range<u64>) -> Option<u64> {
    seconds.find(|&second| {
        job.now = Moment::after_start(Duration::from_secs(second));
        job.handle(Event::Timer).contains(&"hand over".to_owned())
    })
}

fn asked_to_change_while_restoring() -> Harness {
    let mut job = Harness::restoring(1);
    assert_eq!([job.wait(SECOND), job.handle(hand_over())], [NOTHING; 2]);
    job
}

#[test]
fn a_change_of_workers_waits_for_the_new_ones_and_then_for_a_commit() {
    let mut job = Harness::running(2);
    assert_eq!([job.handle(plan(&["m1", "m2"])), job.wait(SECOND)], [NOTHING; 2]);
    assert_eq!(job.join(2), ["inject 2 to 0 1"]);
    assert_eq!(job.commit(), ["completed 2 to 0 1", "stop 0 1", "recover", "enact"]);
    assert_eq!(job.recover(), ["deploy 2 to 1 2"]);
    assert!(job.last_recovery().is_planned);
}

#[test]
fn a_change_that_leaves_the_workers_as_they_are_costs_no_generation() {
    let mut job = Harness::running(2);
    let places = [("m0".to_owned(), 1), ("m1".to_owned(), 1)].into();
    assert_eq!(job.handle(Event::Planned(Assignment { is_pending: true, places, ..Assignment::default() })), ["enact"]);
}

#[test]
fn a_coordinator_that_has_handed_over_does_nothing_more() {
    let mut job = Harness::running(2);
    assert_eq!(job.handle(hand_over()), ["inject 2 to 0 1"]);
    assert_eq!(job.commit(), ["completed 2 to 0 1", "stop 0 1", "hand over"]);
    assert_eq!([job.leave(0), job.suspect(&[1]), job.wait(10 * INTERVAL)], [NOTHING; 3]);
}

#[test]
fn a_change_waits_for_a_long_restore_and_then_for_its_checkpoint() {
    let job = &mut asked_to_change_while_restoring();
    assert_eq!(enacted_in(job, 1..120), None);
    job.now += SECOND;
    assert_eq!(job.hear(0, Progress::Running), ["inject 1 to 0"]);
    assert_eq!(enacted_in(job, 121..200), Some(149));
}

#[test]
fn a_change_does_not_wait_for_ever_for_a_restore_that_it_may_be_meant_to_cure() {
    assert_eq!(enacted_in(&mut asked_to_change_while_restoring(), 1..1000), Some(601));
}

#[test]
fn taking_over_counts_as_a_failure_unless_the_job_is_new_or_was_handed_over() {
    let is_failure = |claimed, handed_over_at| {
        let assignment = Assignment { handed_over_at, ..Assignment::default() };
        let coordinator =
            Coordinator::new(Moment::default(), 0, Settings::default(), BTreeSet::new(), claimed, assignment);
        coordinator.report.recoveries[0].is_failure
    };
    assert!(!is_failure(Generation(1), None));
    assert!(!is_failure(Generation(5), Some(Generation(4))));
    assert!(is_failure(Generation(5), None));
    assert!(is_failure(Generation(7), Some(Generation(4))));
}
