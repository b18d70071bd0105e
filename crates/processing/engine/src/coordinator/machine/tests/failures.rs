use weir_health::timeouts::{SETTLING, STILL_BUSY};

use super::*;
use crate::protocol::{Failure, WorkerIndex};
use crate::report::BusyWorker;

const STOP: [&str; 2] = ["stop 0 1 2", "recover"];

fn bug() -> Progress {
    Progress::Failed(Failure::Operator { operator: "count".to_owned(), cause: "a bug".to_owned() })
}

#[test]
fn workers_that_go_together_cost_one_generation() {
    let mut job = Harness::running(3);
    assert_eq!(job.leave(0), STOP);
    assert_eq!([job.recover(), job.wait(SETTLING - MILLISECOND), job.leave(2)], [NOTHING; 3]);
    assert_eq!(job.after(SETTLING), ["deploy 1 to 1"]);
    assert!(job.last_recovery().is_failure && job.last_recovery().cause.starts_with("lost worker 0 of m0"));
}

#[test]
fn a_failure_during_a_commit_waits_for_it_and_so_saves_the_epoch() {
    let mut job = Harness::running(3);
    job.after(INTERVAL);
    job.prepare_all();
    assert_eq!([job.leave(0), job.hear_all(|| Progress::PeerSilent(WorkerIndex(0))), job.wait(SECOND)], [NOTHING; 3]);
    assert_eq!(job.finish_commit(), ["completed 2 to 0 1 2", STOP[0], STOP[1]]);
    assert_eq!([job.recover(), job.wait(SETTLING)].concat(), ["deploy 2 to 1 2"]);
    assert!(job.last_recovery().cause.starts_with("lost worker 0 of m0"), "the first cause counts");
}

#[test]
fn a_job_that_keeps_failing_is_tried_less_often_until_it_commits() {
    let mut job = Harness::running(3);
    for (worker, pause_ms) in (0..3).cycle().zip([500, 1000, 2000, 4000, 5000, 5000]) {
        assert_eq!([job.hear(worker, bug()), job.recover()].concat(), STOP);
        assert_eq!(job.after(MILLISECOND * pause_ms), ["deploy 1 to 0 1 2"]);
    }
    assert!(job.last_recovery().failed_release.is_some() && job.coordinator.patience() == 5);
    job.commit_first_epoch();
    assert!(job.coordinator.report.problem.is_none() && job.coordinator.patience() == 1);
}

#[test]
fn a_job_that_fails_wherever_it_runs_is_tried_without_few_machines_and_then_with_all() {
    let mut job = Harness::running(3);
    for (worker, next) in [(1, "0 1 2"), (1, "0 1 2"), (1, "0 2"), (2, "0 2"), (2, "0 2"), (2, "0 1 2")] {
        job.hear(worker, bug());
        assert_eq!([job.recover(), job.wait(5 * SECOND)].concat(), [format!("deploy 1 to {next}")]);
    }
}

#[test]
fn a_coordinator_gives_way_if_all_workers_are_beside_it_and_stuck_while_others_can_write() {
    let mut job = Harness::running(1);
    job.coordinator = job.coordinator.on("m0", 0);
    job.after(INTERVAL);
    let wait = |job: &mut Harness, seconds| -> Vec<String> {
        let answer = |_| {
            let mut activity = Box::<crate::protocol::Activity>::default();
            (activity.headway.waits_for_storage, job.now) = (true, job.now + SECOND);
            job.handle(Event::Heard(SessionId(0), Notice::Pong(Some(activity))))
        };
        (0..seconds).flat_map(answer).collect()
    };
    assert_eq!(wait(&mut job, 7), ["probe"]);
    job.handle(Event::Probed(false));
    assert_eq!(wait(&mut job, 20), ["probe"]);
    job.handle(Event::Probed(true));
    assert_eq!([wait(&mut job, 4), wait(&mut job, 1)], [vec![], vec!["give way"]]);
}

#[test]
fn commits_resume_soon_however_long_the_interval_and_the_backlog() {
    let mut job = Harness::restoring(3);
    job.coordinator.settings.interval = 600 * SECOND;
    assert_eq!(job.hear_all(|| Progress::Running), NOTHING);
    assert_eq!(job.after(10 * SECOND), ["inject 1 to 0 1 2"]);
}

#[test]
fn an_outside_system_that_refuses_is_asked_again_after_a_pause() {
    let mut job = Harness::running(3);
    job.after(INTERVAL);
    job.prepare_all();
    assert_eq!(job.handle(Event::Obstructed("no commit".to_owned())), STOP);
    assert_eq!(job.handle(Event::Obstructed("no recovery".to_owned())), ["recover after 1s"]);
    assert!(job.last_recovery().is_outside);
}

#[test]
fn new_partitions_restart_the_job_at_once_and_are_no_failure() {
    let mut job = Harness::running(3);
    assert_eq!(job.handle(Event::InputGrew("readings".to_owned())), STOP);
    assert_eq!(job.recover(), ["deploy 1 to 0 1 2"]);
    assert!(!job.last_recovery().is_failure);
}

#[test]
fn the_machine_that_two_failed_links_have_in_common_is_left_out_unless_a_commit_came_between() {
    let mut job = Harness::running(3);
    for _ in 0..2 {
        assert_eq!(job.hear(0, Progress::Failed(Failure::PeerLost(WorkerIndex(2), "reset".to_owned()))), STOP);
        assert_eq!(job.recover(), NOTHING);
        job.wait(SECOND);
        assert_eq!(job.hear(1, Progress::PeerSilent(WorkerIndex(2))), ["leave out m2", STOP[0], STOP[1]]);
        assert_eq!(job.recover(), NOTHING);
        job.wait(20 * SECOND);
        job.commit_first_epoch();
    }
}

#[test]
fn a_peer_that_is_silent_because_it_is_busy_is_waited_for() {
    let mut job = Harness::running(3);
    let busy = BusyWorker { name: "m2".to_owned(), operator: None, duration: SECOND };
    job.coordinator.busy.note(job.now, SessionId(2), busy, Duration::ZERO);
    assert_eq!([job.wait(STILL_BUSY), job.hear(0, Progress::PeerSilent(WorkerIndex(2)))], [NOTHING; 2]);
    job.wait(MILLISECOND);
    assert_eq!(job.hear(0, Progress::PeerSilent(WorkerIndex(2))), STOP);
}

#[test]
fn a_silent_peer_that_misses_the_polls_too_is_left_to_those() {
    let mut job = Harness::running(3);
    let answer = || Event::Heard(SessionId(2), Notice::Pong(None));
    assert_eq!([job.handle(answer()), job.wait(3 * SECOND)], [NOTHING; 2]);
    assert_eq!(job.hear(0, Progress::PeerSilent(WorkerIndex(2))), NOTHING);
    assert_eq!(job.handle(answer()), NOTHING);
    assert_eq!(job.hear(0, Progress::PeerSilent(WorkerIndex(2))), STOP);
}
