//! Real processes under faults, judged by `weir chaos` and by the outside auditor.

use std::process::Command;
use std::time::Duration;

use weir_chaos::history::{Event, Fate, Read, Sent, Sight, Stretch, Totals};
use weir_chaos::{History, Kind, Promise, judge};
use weir_cluster::{Layout, LocalCluster, Role, Settings};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const PATIENCE: Duration = Duration::from_secs(120);

/// A run that must keep every promise.
fn chaos(options: &str) -> History {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new(WEIR);
    command.args(["chaos", "--meters", "3000", "--dir"]).arg(folder.path()).args(options.split(' '));
    let output = command.output().unwrap();
    if !output.status.success() {
        let [story, error] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
        panic!("{story}\n{error}\nKept {}", folder.keep().display());
    }
    History::load(&folder.path().join("history.jsonl")).unwrap()
}

#[test]
fn every_promise_holds_through_mixed_faults() {
    let kinds = "kill-process,kill-machine,kill-all,pause-process,pause-machine,zombie,crash-point,isolate,partition,\
                 one-way,partial-cut,slow-link,slow-disk,full-disk,empty-disk,old-disk,corrupt-disk,clock-jump";
    chaos(&format!("--seed 1 --faults 20 --only {kinds}"));
}

#[test]
fn a_consumer_of_the_jobs_topic_gets_each_change_once_and_in_order() {
    let job = std::path::Path::new(WEIR).with_file_name("examples/billing-announced");
    let kinds = "kill-process,kill-machine,kill-all,zombie,crash-point,partition,old-disk";
    let honest = chaos(&format!("--seed 6 --faults 8 --only {kinds} --job {}", job.display()));
    assert!(judge(&honest).findings[&Promise::OutputComesOnce].examined > 3000);

    let is_announcement = |it: &Event| matches!(it, Event::Announced { changes, .. } if !changes.is_empty());
    let first = honest.0.iter().position(is_announcement).unwrap();
    for (is_lost, comes_last) in [(true, false), (false, true), (true, true)] {
        let mut history = honest.clone();
        let event = if is_lost { history.0.remove(first) } else { history.0[first].clone() };
        history.0.extend(comes_last.then_some(event));
        assert_eq!(judge(&history).broken(), [Promise::OutputComesOnce]);
    }
}

#[test]
fn every_promise_holds_while_machines_limp() {
    let kinds = "narrow-link,lossy-link,narrow-disk,slow-processor";
    let verdict = judge(&chaos(&format!("--seed 5 --faults 4 --only {kinds}")));
    assert_eq!(verdict.faults.len(), 4);
}

#[test]
fn every_promise_holds_through_crashes_while_the_log_is_recoded_and_moved_to_a_bucket() {
    let (server, file) = (weir_servers::s3::S3Server::start(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, server.section()).unwrap();
    let history = chaos(&format!("--seed 6 --faults 6 --only settling-log --connections {}", file.path().display()));
    let has_struck =
        |place| history.0.iter().any(|it| matches!(it, Event::Fault { story, .. } if story.contains(place)));
    assert!(has_struck("-rewrite") && has_struck("offload-"));
}

#[test]
fn an_isolated_ledger_node_gives_errors_and_no_old_answers() {
    // It also shows that the cuts are real: nothing else here could make a statement fail.
    let history = chaos("--seed 2 --faults 6 --only isolate");
    let is_held_up = |read: &Read| read.answer.is_err() || read.ended - read.began > 1_000_000;
    assert!(history.0.iter().any(|event| matches!(event, Event::Read(read) if is_held_up(read))));
}

#[test]
fn a_process_that_wakes_after_it_was_replaced_does_no_harm() {
    let verdict = judge(&chaos("--seed 3 --faults 4 --only zombie"));
    assert!(verdict.faults[&Kind::Zombie] >= 4);
}

#[test]
fn the_judge_finds_each_lie_in_a_doctored_history() {
    let honest = chaos("--seed 4 --faults 2 --only kill-process");
    let check = |promise: Promise, doctor: &dyn Fn(&mut Vec<Event>)| {
        let mut history = honest.clone();
        doctor(&mut history.0);
        let verdict = judge(&history);
        assert!(!verdict.findings[&promise].breaches.is_empty(), "{promise:?} passed:\n{verdict}");
    };

    // A record is lost and its neighbour doubled, so that every count stays right.
    check(Promise::AcknowledgedRecordsStay, &|events| {
        let records = &mut final_log(events).records;
        records[0] = records[1];
    });
    check(Promise::NothingIsAdded, &|events| {
        let copy = final_log(events).clone();
        events.push(Event::FinalLog(copy));
    });
    check(Promise::NothingIsAdded, &|events| last_send(events).fate = Fate::Refused("doctored".into()));
    check(Promise::ProducersKeepOrder, &|events| last_send(events).sequence = 0);
    check(Promise::ConsumersSeeOneLog, &|events| {
        let seen = final_log(events).clone();
        events.push(Event::Tailed(Stretch { offset: seen.offset + 1, ..seen }));
    });
    check(Promise::EpochsMatchTheOracle, &|events| {
        events.push(Event::Compared { epochs: 1, differences: Some("doctored".into()) });
    });
    check(Promise::EpochsAreWhole, &|events| last_totals(events).accounted -= 1);
    check(Promise::EpochsComeInOrder, &|events| last_sight(events).epoch = 1);
    check(Promise::EpochsNeverChange, &|events| last_totals(events).charge = "0.000000000001".into());
    check(Promise::EpochsNeverChange, &|events| last_totals(events).committed_at.push('0'));
    check(Promise::EpochsNeverChange, &|events| {
        let seen = last_sight(events).epoch;
        events.retain(|event| !matches!(event, Event::FinalEpoch(epoch) if epoch.epoch == seen));
    });
    check(Promise::CommitsResume, &|events| {
        for event in events {
            if let Event::Read(read) = event {
                read.ended += 61_000_000;
            }
        }
    });
    check(Promise::NothingIsLeftOver, &|events| events.push(Event::Leftovers(vec!["doctored".into()])));

    // A run in which nothing happened has broken no rule, and must not pass for that.
    assert_eq!(judge(&History::default()).broken().len(), judge(&honest).findings.len());
}

fn final_log(events: &mut [Event]) -> &mut Stretch {
    let stretches = events.iter_mut().filter_map(|event| if let Event::FinalLog(it) = event { Some(it) } else { None });
    stretches.max_by_key(|stretch| stretch.records.len()).unwrap()
}

fn last_send(events: &mut [Event]) -> &mut Sent {
    let sends = events.iter_mut().filter_map(|event| if let Event::Sent(sent) = event { Some(sent) } else { None });
    sends.rev().find(|sent| sent.partition.starts_with("readings")).unwrap()
}

/// The last one that read every table.
fn last_sight(events: &mut [Event]) -> &mut Sight {
    let reads = events.iter_mut().filter_map(|event| if let Event::Read(read) = event { Some(read) } else { None });
    reads.rev().filter_map(|read| read.answer.as_mut().ok()).find(|sight| sight.totals.is_some()).unwrap()
}

fn last_totals(events: &mut [Event]) -> &mut Totals {
    last_sight(events).totals.as_mut().unwrap()
}

#[test]
fn the_outside_auditor_passes_while_a_worker_the_coordinator_and_a_machine_are_killed() {
    let settings = Settings { interval: Duration::from_secs(2), partitions: 5, ..Settings::default() };
    let cluster = LocalCluster::temporary(WEIR, &Layout { settings, ..Layout::default() }).unwrap();
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
    // Both build themselves on first use, which must not eat into the time of the faults.
    let workload = "checks/workloads/run kelvane --meters 5000 --seconds 50 --seed 1";
    let build = format!("checks/audit/audit jar && {workload} >/dev/null");
    assert!(Command::new("sh").args(["-c", &build]).current_dir(root).status().unwrap().success());

    let list = |addresses: Vec<_>| addresses.iter().map(ToString::to_string).collect::<Vec<_>>().join(",");
    let mut audit = Command::new(format!("{root}/checks/audit/audit"));
    audit.current_dir(root).args(["run", "--kafka", &list(cluster.kafka()), "--ledger", &list(cluster.ledger())]);
    audit.args("--max-gap 60 --max-lag 90 --producer-config request.timeout.ms=3000".split(' '));
    let mut audit = audit.args(["--workload", workload, "--history"]).arg(cluster.dir().join("audit")).spawn().unwrap();

    let readings_committed = || {
        let target = weir_clients::Target {
            kafka: cluster.kafka(),
            ledger: cluster.ledger(),
            patience: PATIENCE,
            access: Default::default(),
        };
        let sql = "SELECT coalesce(sum(readings), 0) FROM bills";
        let sums = weir_clients::block_on(async |_| {
            weir_clients::Ledger::new(&target, 0).query(sql, |row| row.get::<i64>(0)).await
        });
        sums.unwrap().into_iter().sum::<i64>()
    };
    // Each fault strikes once bills have grown again, and so under load.
    let await_billing = || {
        let before = readings_committed();
        let is_billing = |status: &weir_cluster::Status| status.problems.is_empty() && readings_committed() > before;
        cluster.wait_until("billing", PATIENCE, is_billing).unwrap()
    };
    await_billing();
    cluster.process("m2", Role::Worker).unwrap().kill();
    let leader = await_billing().leader(Role::Coordinator).unwrap().machine.clone();
    cluster.process(&leader, Role::Coordinator).unwrap().kill();
    cluster.kill(&await_billing().leader(Role::Meta).unwrap().machine).unwrap();

    assert!(audit.wait().unwrap().success());
}
