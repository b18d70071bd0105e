use weir_health::timeouts::{FIRST_SETTLING, SETTLING};

use super::*;
use crate::coordinator::machine::epochs::barrier_period;
use crate::report::CheckpointReport;

#[test]
fn a_generation_starts_once_it_has_recovered_and_all_workers_are_there() {
    let mut job = Harness::new(2);
    assert_eq!([job.recover(), job.wait(INTERVAL), job.join(1)], [NOTHING; 3]);
    assert_eq!(job.join(0), ["deploy 0 to 0 1"]);
}

#[test]
fn missing_workers_are_waited_for_briefly_and_for_longer_at_the_first_start() {
    for (claimed, wait) in [(Generation(1), FIRST_SETTLING), (Generation(2), SETTLING)] {
        let mut job = Harness::new(2);
        let settings = job.coordinator.settings.clone();
        job.coordinator = Coordinator::new(job.now, 0, settings, BTreeSet::new(), claimed, Assignment::default());
        assert_eq!([job.recover(), job.join(1)].concat(), ["recover"]);
        assert_eq!(job.after(wait), ["deploy 0 to 1"]);
    }
}

#[test]
fn an_epoch_is_complete_only_when_every_worker_has_prepared_it() {
    let mut job = Harness::running(3);
    assert_eq!(job.after(INTERVAL), ["inject 2 to 0 1 2"]);
    for worker in [2, 0, 2] {
        assert_eq!(job.hear(worker, prepared(Epoch(2))), NOTHING);
    }
    assert_eq!(job.wait(100 * INTERVAL), NOTHING, "a barrier is never given up, or overtaken");
    assert_eq!(job.hear(1, prepared(Epoch(2))), ["complete 2"]);
    assert_eq!(job.finish_commit(), ["completed 2 to 0 1 2"]);
}

#[test]
fn barriers_keep_their_interval_but_an_epoch_always_gets_time_to_read() {
    let mut job = Harness::running(1);
    job.after(INTERVAL);
    for (checkpoint_takes, pause) in [(3 * SECOND, 7 * SECOND), (30 * SECOND, SECOND)] {
        job.wait(checkpoint_takes);
        job.commit();
        assert_eq!(job.after(pause).len(), 1);
    }
}

#[test]
fn the_first_barrier_comes_when_all_have_caught_up_or_after_half_an_interval() {
    let mut job = Harness::restoring(2);
    assert_eq!([job.hear(0, Progress::Running), job.hear(0, Progress::CaughtUp), job.wait(INTERVAL)], [NOTHING; 3]);
    assert_eq!(job.hear(1, Progress::Running), NOTHING);
    assert_eq!(job.after(INTERVAL / 2), ["inject 1 to 0 1"]);

    let mut job = Harness::restoring(2);
    job.hear_all(|| Progress::Running);
    assert_eq!(job.hear_all(|| Progress::CaughtUp), ["inject 1 to 0 1"]);
}

#[test]
fn at_a_short_interval_the_second_barrier_comes_after_half_of_it() {
    let mut job = Harness::restoring(1);
    job.coordinator.settings.interval = SECOND;
    job.commit_first_epoch();
    assert_eq!(job.after(SECOND / 2), ["inject 2 to 0"]);
    job.commit();
    assert_eq!(job.after(SECOND), ["inject 3 to 0"]);
}

#[test]
fn full_memory_brings_the_barrier_forward_and_curtails_timers_once() {
    let mut job = Harness::running(2);
    assert_eq!(job.hear(0, Progress::Crowded(Epoch(2))), ["inject 2 to 0 1"]);
    assert_eq!(job.hear_all(|| Progress::Flooded(Epoch(2))), ["curtail 2 to 0 1"]);
    assert_eq!(job.hear(1, Progress::Crowded(Epoch(3))), NOTHING);
    assert_eq!(job.commit(), ["completed 2 to 0 1", "inject 3 to 0 1"]);
}

#[test]
fn notices_of_another_generation_or_epoch_or_of_a_stranger_change_nothing() {
    let mut job = Harness::running(1);
    job.join(7);
    job.after(INTERVAL);
    let (present, former) = (job.generation, Generation(job.generation.0 - 1));
    let failed = || Progress::Failed(crate::protocol::Failure::Other("late news".to_owned()));
    for (worker, generation, progress) in [
        (0, former, prepared(Epoch(2))),
        (0, former, failed()),
        (0, present, prepared(Epoch(1))),
        (0, present, Progress::Flooded(Epoch(1))),
        (0, present, Progress::Running),
        (7, present, prepared(Epoch(2))),
        (7, present, failed()),
    ] {
        assert_eq!(job.handle(Event::Heard(SessionId(worker), Notice::About(generation, progress))), NOTHING);
    }
    assert_eq!(job.leave(7), NOTHING);
    assert_eq!(job.commit(), ["completed 2 to 0"]);
}

/// Epoch 2 is being completed, and the barrier of epoch 3 has just been injected.
fn overlapping() -> Harness {
    let mut job = Harness::running(2);
    job.coordinator.can_overlap = true;
    job.after(INTERVAL);
    assert_eq!(job.prepare_all(), ["complete 2"]);
    assert_eq!(job.handle(Event::CheckpointWanted), ["inject 3 to 0 1"]);
    job
}

#[test]
fn a_barrier_waits_for_the_commit_before_it_unless_all_sinks_can_overlap() {
    let mut job = Harness::running(2);
    job.after(INTERVAL);
    job.prepare_all();
    assert_eq!([job.handle(Event::CheckpointWanted), job.wait(SECOND)], [NOTHING; 2]);
    assert_eq!(job.finish_commit(), ["completed 2 to 0 1", "inject 3 to 0 1"]);
}

#[test]
fn no_barrier_overlaps_a_commit_that_is_stuck() {
    let mut job = overlapping();
    job.finish_commit();
    assert_eq!([job.prepare_all(), job.wait(3 * INTERVAL)].concat(), ["complete 3"]);
    assert_eq!(job.finish_commit(), ["completed 3 to 0 1", "inject 4 to 0 1"]);
}

#[test]
fn two_checkpoints_overlap_at_most_and_are_completed_in_order() {
    let mut job = overlapping();
    assert_eq!([job.hear_all(|| prepared(Epoch(3))), job.handle(Event::CheckpointWanted)], [NOTHING; 2]);
    assert_eq!(job.finish_commit(), ["completed 2 to 0 1", "complete 3", "inject 4 to 0 1"]);
    assert_eq!(job.finish_commit(), ["completed 3 to 0 1"]);
    assert_eq!(job.commit(), ["completed 4 to 0 1"]);
}

#[test]
fn a_failure_saves_the_earlier_of_two_checkpoints_and_gives_up_the_later() {
    let mut job = overlapping();
    assert_eq!([job.hear_all(|| prepared(Epoch(3))), job.leave(1)], [NOTHING; 2]);
    assert_eq!(job.finish_commit(), ["completed 2 to 0 1", "stop 0 1", "recover"]);
}

#[test]
fn barriers_come_sooner_only_where_that_keeps_lag_within_two_intervals() {
    let period_after = |times_ms: &[(u32, i64)]| {
        let report = |&(took_ms, waited_ms): &(u32, i64)| CheckpointReport {
            total: took_ms * MILLISECOND,
            committed_at_ms: i64::from(took_ms) + waited_ms,
            ..Default::default()
        };
        barrier_period(250 * MILLISECOND, &times_ms.iter().map(report).collect()).as_millis()
    };
    let period = |took_ms: &[u32]| period_after(&Vec::from_iter(took_ms.iter().map(|&took_ms| (took_ms, 0))));
    assert_eq!([period(&[]), period(&[100]), period(&[160, 20]), period(&[400])], [250, 250, 200, 125]);
    assert_eq!([period(&[400, 5000]), period(&[5000, 160])], [250, 200], "a backlog needs no more checkpoints");
    assert_eq!(period_after(&[(40, 0), (40, 200), (40, 0)]), 250, "nor does one estimate that is off");
    assert_eq!(period_after(&[(40, 150), (40, 150), (40, 0)]), 200, "but input that is always read late does");
}

#[test]
fn no_checkpoint_is_brought_forward_to_follow_that_of_a_savepoint() {
    let mut job = Harness::running(2);
    job.after(INTERVAL);
    let wish = crate::coordinator::machine::Wish { request: 1, ends: Default::default() };
    assert_eq!(job.handle(Event::SavepointWanted(Some(wish))), NOTHING);
    assert_eq!(job.commit(), ["completed 2 to 0 1", "inject 3 to 0 1"]);
    assert_eq!(job.commit(), ["completed 3 to 0 1"]);
    assert_eq!(job.wait(INTERVAL / 4), NOTHING);
}
