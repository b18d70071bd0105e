use weir_catalog::health::{Ailment, Verdict};
use weir_catalog::job::{Epoch, ReleaseId};
use weir_engine::report::{
    BusyWorker, CheckpointReport, Delay, HotKey, JobReport, Load, RecoveryReport, Straggler, WorkerReport,
};

use super::*;
use crate::machine::DiskReading;
use crate::{MachineOverview, Role};

const SLOWED: &str = "worker 0 of m3";

fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Five machines with a worker each, a fifth busy.
fn sound() -> Overview {
    let machine = |number| MachineOverview {
        name: format!("m{number}"),
        roles: vec![Role::Meta, Role::Store, Role::Coordinator],
        workers: 1,
        is_up: true,
        disk: Some(DiskReading {
            used_bytes: 1 << 36,
            free_bytes: 1 << 36,
            sync_time: Some(milliseconds(4)),
            write_error: None,
        }),
        ..MachineOverview::default()
    };
    let (answer_time, quickest_answer, upload) = (milliseconds(2), milliseconds(1), milliseconds(300));
    let worker = |number| WorkerReport {
        name: format!("worker 0 of m{number}"),
        records_read: 0,
        backlog: Some(0),
        archives: Default::default(),
        load: Load { records_per_second: 1e5, busy: 0.2, answer_time, quickest_answer, upload, ..Load::default() },
    };
    Overview {
        at_ms: 1_000_000,
        lag: Some(Duration::from_secs(11)),
        promise: Duration::from_secs(20),
        has_quorum: true,
        has_job: true,
        missing_copies: Some(0),
        machines: (1..=5).map(machine).collect(),
        job: Some(JobReport { committed: Epoch(7), workers: (1..=5).map(worker).collect(), ..JobReport::default() }),
        ..Overview::default()
    }
}

#[track_caller]
fn check(change: impl FnOnce(&mut Overview), level: Level, suspect: Option<&str>, sentence: &str) {
    let mut overview = sound();
    change(&mut overview);
    let diagnosis = Diagnosis::of(&overview);
    assert_eq!((diagnosis.level, diagnosis.suspect.as_deref(), &*diagnosis.sentence), (level, suspect, sentence));
}

fn job(overview: &mut Overview) -> &mut JobReport {
    overview.job.as_mut().unwrap()
}

fn third(overview: &mut Overview) -> &mut Load {
    &mut job(overview).workers[2].load
}

/// Everybody is held back, and has a backlog.
fn late(overview: &mut Overview) -> &mut Overview {
    overview.lag = Some(Duration::from_secs(45));
    for worker in &mut job(overview).workers {
        (worker.backlog, worker.load.backpressure, worker.load.busy) = (Some(1 << 20), 0.9, 0.1);
    }
    overview
}

fn skew(overview: &mut Overview) {
    (third(overview).busy, third(overview).records_per_second) = (0.9, 5e5);
    let (key, operator, worker) = ("Meter(7)".into(), "aggregate".into(), SLOWED.into());
    job(overview).hot_keys.push(HotKey { key, operator, worker, share: 0.8, records_per_second: 4e5 });
}

fn fail(overview: &mut Overview, seconds_ago: i64) {
    let (began_at_ms, cause) = (overview.at_ms - seconds_ago * 1000, format!("lost {SLOWED}"));
    overview.recoveries.push_back(RecoveryReport {
        began_at_ms,
        cause,
        is_failure: true,
        failed_release: None,
        is_outside: false,
        is_planned: false,
        took: None,
    });
}

#[test]
fn the_time_that_is_left_is_told_whether_or_not_output_is_late() {
    let filling = |it: &mut Overview| it.outlook.input_room_seconds = Some(6 * 3600);
    let sentence = "Output is on time, but input is filling the disks, which have room for about 6 h more.";
    check(filling, Level::Warning, None, sentence);
    let outrun = |it: &mut Overview| {
        filling(late(it));
        job(it).workers.iter_mut().for_each(|worker| worker.load.busy = 1.0);
        (it.outlook.lag_drift, it.outlook.on_time_seconds) = (Some(0.25), Some(0));
    };
    let sentence = "Output is late (45 s, promised 20 s) because there is more input than the workers can keep up with: \
                    they are 100% busy. At this rate input outruns the job, which falls behind by 15 s a minute, and \
                    input is filling the disks, which have room for about 6 h more.";
    check(outrun, Level::Critical, None, sentence);
    let sentence = "Producers are refused, because the rest of the disks is kept for the job.";
    check(|it| it.outlook.input_room_bytes = Some(0), Level::Critical, None, sentence);
}

#[test]
fn nobody_is_accused_while_all_is_well() {
    let well = "All is well: output is 11 s behind at most, of 20 s promised.";
    check(|_| {}, Level::Well, None, well);
    check(skew, Level::Well, None, well);
    check(|it| fail(it, 30), Level::Well, None, well);
    check(|it| it.problems.push("A checkpoint is slow: epoch 3 has waited".into()), Level::Well, None, well);
    let crowd = |it: &mut Overview| job(it).workers.iter_mut().for_each(|it| it.load.answer_time = milliseconds(400));
    check(crowd, Level::Well, None, well);
    let far =
        |it: &mut Overview| (third(it).answer_time, third(it).quickest_answer) = (milliseconds(72), milliseconds(70));
    check(far, Level::Well, None, well);
    let working_hard = |overview: &mut Overview| {
        skew(overview);
        third(overview).answer_time = milliseconds(60);
    };
    check(working_hard, Level::Well, None, well);
}

#[test]
fn a_slow_worker_is_named_and_not_its_victims() {
    let sentence = "Output is on time, but worker 0 of m3 is slow: it takes 600 ms to answer, and the others 2 ms.";
    check(|it| third(it).answer_time = milliseconds(600), Level::Warning, Some(SLOWED), sentence);
    check(|it| third(it).answer_time = milliseconds(70), Level::Warning, Some(SLOWED), &sentence.replace("600", "70"));
    let sentence = "Output is late (45 s, promised 20 s) because worker 0 of m3 is slow: it is busy 95% of the time \
                    and the others 10%, which its input does not explain.";
    check(|it| third(late(it)).busy = 0.95, Level::Critical, Some(SLOWED), sentence);
    let sentence = "Output is on time, but worker 0 of m3 is slow: it takes 8 s to save its part of a checkpoint, and \
                    the others 300 ms.";
    check(|it| third(it).upload = milliseconds(8000), Level::Warning, Some(SLOWED), sentence);
}

#[test]
fn skew_is_blamed_on_its_key_once_output_is_late() {
    let sentence = "Output is late (45 s, promised 20 s) because worker 0 of m3 cannot keep up: the key Meter(7) is \
                    80% of what its `aggregate` gets.";
    check(|it| skew(late(it)), Level::Critical, Some(SLOWED), sentence);
}

#[test]
fn a_slow_worker_that_happens_to_have_a_hot_key_is_called_slow() {
    let slowed = |overview: &mut Overview| {
        job(late(overview)).workers.iter_mut().for_each(|worker| worker.load.busy = 0.02);
        skew(overview);
        (third(overview).busy, third(overview).records_per_second) = (0.65, 1.3e5);
    };
    let sentence = "Output is late (45 s, promised 20 s) because worker 0 of m3 is slow: it is busy 65% of the time \
                    and the others 2%, which its input does not explain.";
    check(slowed, Level::Critical, Some(SLOWED), sentence);
}

#[test]
fn too_much_input_is_nobodys_fault() {
    let sentence = "Output is late (45 s, promised 20 s) because there is more input than the workers can keep up \
                    with: they are 90% busy.";
    check(|it| job(late(it)).workers.iter_mut().for_each(|it| it.load.busy = 0.9), Level::Critical, None, sentence);
}

#[test]
fn output_stays_late_between_two_late_commits() {
    let mut overview = sound();
    job(&mut overview).lag.peak = Duration::from_secs(25);
    assert_eq!(Diagnosis::of(&overview).level, Level::Critical);
}

#[test]
fn a_disk_is_blamed_before_the_worker_that_waits_for_it() {
    let slow = |overview: &mut Overview| {
        third(overview).upload = milliseconds(8000);
        let (waited, usual, harmless) = (milliseconds(900), milliseconds(4), milliseconds(100));
        overview.machines[1].verdict = Some(Verdict { ailment: Ailment::Disk, waited, usual, harmless, worker: None });
    };
    let sentence = "Output is on time, but m2 has a slow disk: a write took 900 ms, where 4 ms is usual.";
    check(slow, Level::Warning, Some("m2"), sentence);
    let sentence = "Output is late (45 s, promised 20 s) because the disk is full on m4.";
    check(|it| late(it).machines[3].is_full = true, Level::Critical, Some("m4"), sentence);
}

#[test]
fn a_verdict_is_named_before_the_failures_that_led_to_it() {
    let cut = |overview: &mut Overview| {
        [20, 15, 10].into_iter().for_each(|seconds_ago| fail(overview, seconds_ago));
        job(overview).workers.remove(2);
        let (waited, usual, harmless) = Default::default();
        overview.machines[2].verdict = Some(Verdict { ailment: Ailment::Cut, waited, usual, harmless, worker: None });
    };
    let sentence = "Output is on time, but m3 does not reach some of the other machines, and the job runs on 4 of its 5 \
                    workers.";
    check(cut, Level::Warning, Some("m3"), sentence);
}

#[test]
fn a_slow_worker_is_still_named_once_its_machine_is_a_suspect() {
    let judged = |overview: &mut Overview| {
        let (waited, usual, harmless) = (milliseconds(748), milliseconds(1), milliseconds(100));
        let verdict = Verdict { ailment: Ailment::Processor, waited, usual, harmless, worker: Some(0) };
        overview.machines[2].verdict = Some(verdict);
    };
    let sentence = "Output is on time, but worker 0 of m3 is slow: it was kept from running for 748 ms.";
    check(judged, Level::Warning, Some("m3"), sentence);
    let left_out = |overview: &mut Overview| {
        judged(overview);
        job(overview).workers.remove(2);
    };
    check(left_out, Level::Warning, Some("m3"), &sentence.replace("ms.", "ms, and the job runs without it."));
}

#[test]
fn a_suspect_that_may_be_mended_hides_no_other_machine() {
    let (waited, usual, harmless) = (milliseconds(900), milliseconds(4), milliseconds(100));
    let verdict = |ailment| Some(Verdict { ailment, waited, usual, harmless, worker: None });
    let three_are_ill = |overview: &mut Overview| {
        overview.machines[1].verdict = verdict(Ailment::Disk);
        overview.machines[2].verdict = verdict(Ailment::Cut);
        overview.machines[4].is_up = false;
    };
    let sentence = "Output is on time, but m5 is down; m2 has a slow disk: a write took 900 ms, where 4 ms is usual; m3 \
                    does not reach some of the other machines.";
    check(three_are_ill, Level::Warning, Some("m5"), sentence);
}

#[test]
fn an_earlier_fault_hides_no_machine_that_is_ill_now() {
    let later_faults = |overview: &mut Overview| {
        [50, 40, 30].into_iter().for_each(|ago| fail(overview, ago));
        overview.machines[2].problems.push("Machine m3 fell silent.".into());
        overview.machines[3].problems.push("On m4, store is not in touch with the voters.".into());
        overview.machines[4].is_up = false;
    };
    let sentence = "Output is on time, but the job has failed 3 times in a minute, most recently: lost worker 0 of m3. \
                    Look at m4 and m5 too.";
    check(later_faults, Level::Warning, None, sentence);
}

#[test]
fn a_folder_that_is_gone_is_no_full_disk() {
    let sentence = "Output is on time, but the folder of m4 is gone, or cannot be read.";
    check(|it| (it.full_stores, it.machines[3].disk) = (1, None), Level::Warning, Some("m4"), sentence);
}

#[test]
fn what_stops_the_job_is_said_plainly() {
    let lose_majority = |overview: &mut Overview| {
        overview.has_quorum = false;
        overview.machines[..3].iter_mut().for_each(|machine| machine.is_up = false);
    };
    let sentence = "Nothing can be written or read, because the voters have no quorum: m1, m2 and m3 are down.";
    check(lose_majority, Level::Critical, None, sentence);
    let refuse = |overview: &mut Overview| {
        overview.has_quorum = false;
        overview.problems.push(format!("{}the voters went back. Stop them.", crate::status::VOTERS_REFUSE));
    };
    check(refuse, Level::Critical, None, "Nothing can be written or read, because the voters went back.");
    let sentence = "Output is late (45 s, promised 20 s) because no coordinator leads the job.";
    check(|it| late(it).job = None, Level::Critical, None, sentence);
    let sentence = "The job has not started, because it waits for its first state to be imported.";
    check(|it| (it.awaits_import, it.job, it.lag) = (true, None, None), Level::Warning, None, sentence);
    let sentence = "Output is on time, but the job has failed 3 times in a minute, most recently: lost worker 0 of m3.";
    check(|it| [50, 30, 10].into_iter().for_each(|ago| fail(it, ago)), Level::Warning, None, sentence);
}

/// A worker that has no memory left is killed, and cannot say so itself.
#[test]
fn a_job_that_keeps_losing_workers_is_told_to_look_at_their_memory() {
    let (mut stopped, mut limping) = (sound(), sound());
    job(late(&mut stopped)).problem = Some(format!("lost {SLOWED}: the peer closed the connection"));
    [50, 30, 10].into_iter().for_each(|ago| fail(&mut limping, ago));
    for advice in [stopped, limping].map(|overview| Diagnosis::of(&overview).advice.unwrap()) {
        assert!(advice.contains("memory") && advice.contains("logs/machine.log"), "{advice}");
    }
}

#[test]
fn nobody_is_told_to_start_machines_while_all_are_up() {
    let mut overview = Overview { unavailable_files: 1, ..sound() };
    assert!(Diagnosis::of(&overview).advice.unwrap().contains("put back the disk"));
    overview.machines[0].is_up = false;
    assert!(Diagnosis::of(&overview).advice.unwrap().starts_with("Start the machines"));
}

#[test]
fn a_lost_machine_is_a_warning_and_its_recovery_explains_lateness() {
    check(|it| it.machines[4].is_up = false, Level::Warning, Some("m5"), "Output is on time, but m5 is down.");
    let sentence = "Output is late (45 s, promised 20 s) because the job is catching up after it began again 30 s \
                    ago: lost worker 0 of m3.";
    check(|it| fail(late(it), 30), Level::Critical, None, sentence);
}

#[test]
fn a_job_whose_checkpoint_is_stuck_is_not_said_to_be_catching_up() {
    let stuck = |overview: &mut Overview| {
        fail(late(overview), 30);
        let waited = Duration::from_secs(25);
        job(overview).straggler =
            Some(Straggler { epoch: Epoch(8), waited, worker: SLOWED.into(), cause: Delay::Upload });
    };
    let sentence = "Output is late (45 s, promised 20 s) because a checkpoint is stuck: epoch 8 has waited 25.0s for \
                    worker 0 of m3, which is writing its snapshot and pre-committing its output.";
    check(stuck, Level::Critical, None, sentence);
}

#[test]
fn a_failure_that_is_over_is_not_blamed_for_later_lateness() {
    let caught_up = |overview: &mut Overview| {
        fail(late(overview), 55);
        let commit = |ago_ms| {
            let at_ms = overview.at_ms - ago_ms;
            CheckpointReport { committed_at_ms: at_ms, covers_ms: at_ms - 500, ..CheckpointReport::default() }
        };
        overview.job.as_mut().unwrap().checkpoints = [52_000, 50_000, 48_000].map(commit).into();
    };
    let restarted_again = |overview: &mut Overview| {
        [55, 5].into_iter().for_each(|ago| fail(late(overview), ago));
        let last = overview.recoveries.iter_mut().max_by_key(|recovery| recovery.began_at_ms).unwrap();
        (last.is_failure, last.cause) = (false, "a new coordinator has taken over".into());
    };
    let sentence = "Output is late (45 s, promised 20 s) because 0 records wait to be committed, and no one worker or \
                    machine stands out.";
    check(caught_up, Level::Critical, None, sentence);
    let sentence = "Output is late (45 s, promised 20 s) because the job is catching up after it began again 5 s \
                    ago: a new coordinator has taken over.";
    check(restarted_again, Level::Critical, None, sentence);
}

fn fail_in_its_code(overview: &mut Overview, seconds_ago: i64) {
    fail(overview, seconds_ago);
    let last = overview.recoveries.back_mut().unwrap();
    (last.cause, last.failed_release) = ("operator `charge` failed".into(), Some(ReleaseId(0)));
}

fn level_after(change: impl FnOnce(&mut Overview)) -> Level {
    let mut overview = sound();
    change(&mut overview);
    Diagnosis::of(&overview).level
}

#[test]
fn a_job_whose_code_has_failed_is_not_well_until_it_has_outlasted_that_or_is_upgraded() {
    let sentence = "Output is on time, but the job failed 59 s ago, and may again: operator `charge` failed.";
    check(|it| fail_in_its_code(it, 59), Level::Warning, None, sentence);
    let after = |ago: &[i64]| level_after(|it| ago.iter().for_each(|&ago| fail_in_its_code(it, ago)));
    assert_eq!(
        [after(&[700]), after(&[7100, 3500]), after(&[11_000, 7400])],
        [Level::Well, Level::Warning, Level::Well]
    );
    let upgraded = |overview: &mut Overview| {
        fail_in_its_code(overview, 59);
        job(overview).release = ReleaseId(1);
    };
    assert_eq!(level_after(upgraded), Level::Well);
}

#[test]
fn no_machine_is_to_be_drained_for_a_failure_of_the_code_or_of_an_outside_system() {
    let advises_draining = |fail: fn(&mut Overview, i64), seconds_ago: [i64; 3]| {
        let mut overview = sound();
        seconds_ago.into_iter().for_each(|ago| fail(&mut overview, ago));
        let diagnosis = Diagnosis::of(&overview);
        assert_eq!(diagnosis.level, Level::Warning);
        format!("{diagnosis:?}").contains("drain")
    };
    for seconds_ago in [[50, 30, 10], [840, 540, 240]] {
        let failures = [fail, fail_in_its_code, fail_in_its_sink];
        assert_eq!(failures.map(|fail| advises_draining(fail, seconds_ago)), [true, false, false]);
    }
}

fn fail_in_its_sink(overview: &mut Overview, seconds_ago: i64) {
    fail(overview, seconds_ago);
    let last = overview.recoveries.back_mut().unwrap();
    (last.cause, last.is_outside) = ("cannot commit to the sink".into(), true);
}

#[test]
fn a_job_that_loses_a_worker_every_few_minutes_is_not_well_in_between() {
    let sentence = "Output is on time, but the job has failed 3 times in 14 min, most recently: lost worker 0 of m3.";
    check(|it| [840, 540, 240].into_iter().for_each(|ago| fail(it, ago)), Level::Warning, None, sentence);
    let after = |ago: &[i64]| level_after(|it| ago.iter().for_each(|&ago| fail(it, ago)));
    assert_eq!([after(&[1300, 1000, 700]), after(&[104, 102, 100]), after(&[90_000, 9000, 100])], [Level::Well; 3]);
}

#[test]
fn a_job_that_runs_without_some_of_its_workers_is_not_well() {
    let sentence = "Output is on time, but the job runs on 4 of its 5 workers, without those of m3.";
    check(|it| _ = job(it).workers.remove(2), Level::Warning, Some("m3"), sentence);
}

#[test]
fn what_is_not_known_is_not_well() {
    let unknowns: [fn(&mut Overview); 5] = [
        |it| it.lag = None,
        |it| it.missing_copies = None,
        |it| it.machines[1].disk = None,
        |it| job(it).committed = Epoch(0),
        |it| job(it).workers[2].backlog = None,
    ];
    assert_eq!(unknowns.map(level_after), [Level::Warning; 5]);
}

#[test]
fn an_operator_that_does_not_return_is_named() {
    let stuck = |overview: &mut Overview| {
        let (name, operator) = (SLOWED.to_owned(), Some("charge".to_owned()));
        job(late(overview)).busy.push(BusyWorker { name, operator, duration: Duration::from_secs(40) });
    };
    let sentence =
        "Output is late (45 s, promised 20 s) because worker 0 of m3 has been in one call of `charge` for 40 s.";
    check(stuck, Level::Critical, Some(SLOWED), sentence);
}

#[test]
fn input_that_no_worker_is_given_is_blamed_on_an_open_transaction() {
    let held_back = |overview: &mut Overview| {
        overview.lag = Some(Duration::from_secs(45));
        let checkpoint = CheckpointReport { committed_at_ms: overview.at_ms - 5000, ..CheckpointReport::default() };
        job(overview).checkpoints.push_back(checkpoint);
        job(overview).lag.uncommitted_records = 101;
    };
    let sentence = "Output is late (45 s, promised 20 s) because 101 records wait in the input, though every worker \
                    has read all that it may.";
    check(held_back, Level::Critical, None, sentence);
}

#[test]
fn advice_names_nothing_that_cannot_apply() {
    let advice = |change: fn(&mut Overview)| {
        let mut overview = sound();
        change(&mut overview);
        Diagnosis::of(&overview).advice.unwrap()
    };
    assert!(advice(|it| (it.full_stores, it.epoch) = (1, Some(7))).contains("`retention`"));
    assert!(!advice(|it| (it.full_stores, it.epoch) = (1, Some(0))).contains("`retention`"));

    fn flood(overview: &mut Overview) -> &mut Overview {
        let checkpoint = CheckpointReport { committed_at_ms: overview.at_ms, ..CheckpointReport::default() };
        job(overview).checkpoints.push_back(checkpoint);
        (job(overview).lag.uncommitted_records, overview.lag) = (1000, Some(Duration::from_secs(45)));
        overview
    }
    assert!(advice(|it| _ = flood(it)).contains("Kafka transaction"));
    assert!(!advice(|it| flood(it).has_own_log = true).contains("Kafka transaction"));
}

#[test]
fn a_job_that_is_beyond_its_budget_says_so() {
    let spill = |overview: &mut Overview| {
        let archives = &mut job(overview).workers[2].archives;
        (archives.spilled_bytes, archives.reread_bytes) = (1 << 30, 200 << 20);
    };
    let clause = "the job's state has outgrown `worker_memory_mib` on worker 0 of m3: 1024 MiB are not in memory, and \
                  the last epoch read 200 MiB back from the stores.";
    check(spill, Level::Warning, None, &format!("Output is on time, but {clause}"));
    check(
        |it| spill(late(it)),
        Level::Critical,
        None,
        &format!("Output is late (45 s, promised 20 s) because {clause}"),
    );
}

#[test]
fn output_is_not_called_on_time_between_clocks_being_set_back_and_the_next_commit() {
    let config = crate::Config::spread(&["a".into()], 0, Default::default(), Default::default()).unwrap();
    let sentence = |covers_ms, commits| {
        let job = JobReport { checkpoints: vec![CheckpointReport::default(); commits].into(), ..JobReport::default() };
        let diary = weir_catalog::job::Diary { covers_ms: Some(covers_ms), ..Default::default() };
        let status = crate::Status { job: Some(job), diary, ..Default::default() };
        let is_lag_in_doubt = Overview::new(&config, &status, 1_000_000).is_lag_in_doubt;
        Diagnosis::of(&Overview { is_lag_in_doubt, ..sound() }).sentence
    };
    assert!(sentence(5_000_000, 0).starts_with("It is not known whether output is on time"));
    assert!(sentence(5_000_000, 1).starts_with("All is well"));
    assert!(sentence(1_000_500, 0).starts_with("All is well"));
}
