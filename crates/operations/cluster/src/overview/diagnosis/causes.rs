//! What can be wrong with a cluster, other than its workers' speed.

use std::time::Duration;

use weir_catalog::health::Ailment;
use weir_engine::report::{Delay, RecoveryReport, Stoppage};

use super::{Finding, Overview, list, show};
use crate::status::{LEADER_UNHEARD, OUT_OF_REACH, UNASKED, printable};
use crate::{MachineOverview, Role};

/// For this long, a restart may be why the job is behind.
const RECENTLY_MS: i64 = 60_000;
/// Restarts this close together have one cause, which the one that was a failure names best.
pub(super) const INCIDENT_MS: i64 = 15_000;
const MOST_NAMED: usize = 5;
const LEAST_FREE_SHARE: f64 = 0.02;

const START_MACHINES: &str = "Start the machines that are down. No committed data is lost while they keep their disks.";
const MEND_JOB: &str = "It went back to its last checkpoint, and nothing is counted twice. But it cannot get \
    past the cause while that remains. If it is the job's code, mend that and run `weir upgrade`.";
const CHECK_SYSTEM: &str = "Nothing is lost or counted twice. Look at the source or the sink that the recoveries name.";
const CHECK_RECOVERIES: &str = "Look at the machine that the recoveries name, and drain it if it keeps dropping out.";
const CHECK_MEMORY: &str = "Nothing is lost or counted twice. If this lasts, see how the worker ended, in \
    the output of its `weir machine` (logs/machine.log, for `weir up`). Signal 6 or 9 may mean that its state has outgrown the memory: then add \
    memory. Adding machines and `weir rescale` spreads keyed state, but not a broadcast table, such as the prices, which \
    every worker keeps whole. If only one machine keeps dropping out, drain it.";
const FREE_SPACE: &str =
    "Free some space, shorten `retention`, or add a machine. Delete nothing in a machine's folder.";
const FREE_SPACE_AT_FIRST: &str = "Free some space, or add a machine. Delete nothing in a machine's folder. The log \
    keeps all input until the job has first committed.";

/// What keeps this report from the voters, and need not keep anybody else from them.
pub(super) fn unknown(overview: &Overview) -> Option<Finding> {
    let problem = |start| overview.problems.iter().find(|it| it.starts_with(start)).map(|it| uncapitalized(it));
    if let Some(clause) = problem(UNASKED) {
        return Finding::new(clause, "Copy this cluster's `credentials/operator` here, renewed if it has expired.");
    }
    if let Some(clause) = problem(OUT_OF_REACH) {
        let advice = "Start the machines that are down. No committed data is lost while they keep their disks. If they \
                      run, ask on one of them, and look at the network.";
        return Finding::new(clause, advice);
    }
    let advice = "An election takes a few seconds. If this lasts, ask from another machine, and look at the network.";
    Finding::new(problem(LEADER_UNHEARD).filter(|_| names(overview, is_full).is_empty())?, advice)
}

pub(super) fn closed(overview: &Overview) -> Option<Finding> {
    let closure = overview.problems.iter().find_map(|problem| problem.strip_prefix(crate::status::CLOSED))?;
    Finding::new(closure.split_once(". ")?.0.into(), "`weir status` says what to do. See docs/runbook.md.")
}

pub(super) fn no_quorum(overview: &Overview) -> Option<Finding> {
    (!overview.has_quorum).then_some(())?;
    let refusal = overview.problems.iter().find_map(|problem| problem.strip_prefix(crate::status::VOTERS_REFUSE));
    if let Some((reason, _)) = refusal.and_then(|refusal| refusal.split_once(". ")) {
        return Finding::new(reason.into(), "`weir status` says what to do. See \"Old disks\" in docs/guarantees.md.");
    }
    let away = names(overview, |machine| machine.roles.contains(&Role::Meta) && !machine.is_up);
    if !away.is_empty() {
        return Finding::new(format!("the voters have no quorum: {}", are_down(&away)), START_MACHINES);
    }
    if let Some(finding) = failed_disk(overview) {
        return Some(Finding { clause: format!("the voters have no quorum, and {}", finding.clause), ..finding });
    }
    let full = names(overview, is_full);
    if !full.is_empty() {
        return Finding::new(
            format!("the voters have no quorum: the disk is full on {}", list(&full)),
            free_space(overview),
        );
    }
    let advice = if 2 * overview.catching_up > names(overview, |it| it.roles.contains(&Role::Meta)).len() {
        "Most voters are starting, or have lost their disks. If this lasts, see \"A lost majority\" in docs/runbook.md."
    } else {
        "An election takes a few seconds. If this lasts, look at the network between the voters, and at logs/meta.log."
    };
    Finding::new("the voters have no quorum, though their machines are up".into(), advice)
}

pub(super) fn unavailable_files(overview: &Overview) -> Option<Finding> {
    let count = Some(overview.unavailable_files).filter(|count| *count > 0)?;
    let advice = match names(overview, |machine| !machine.is_up || !machine.problems.is_empty())[..] {
        [] => {
            "Every machine is up. If this lasts, put back the disk of one that had a copy: the stores' logs say more."
        }
        _ => START_MACHINES,
    };
    Finding::new(format!("{} no copy on a running machine", files_have(count)), advice)
}

pub(super) fn awaited_import(overview: &Overview) -> Option<Finding> {
    overview.awaits_import.then_some(())?;
    let advice = "Run `weir import`, unless that is running. The log keeps all input until then.";
    Finding::new("it waits for its first state to be imported".into(), advice)
}

pub(super) fn full_disk(overview: &Overview) -> Option<Finding> {
    match &names(overview, is_full)[..] {
        [] if overview.full_stores == 0 => None,
        // A store that cannot measure its room says that it has none.
        [] => match &names(overview, |machine| machine.is_up && machine.disk.is_none())[..] {
            [] => {
                let clause = format!("{} of the stores lack room, or their folders", overview.full_stores);
                Finding::new(clause, free_space(overview))
            }
            lost => {
                let advice = "Put the folder back, or restart the machine. With an empty folder it catches up.";
                Finding::blaming(lost[0], format!("the folder of {} is gone, or cannot be read", list(lost)), advice)
            }
        },
        full => Finding::blaming(full[0], format!("the disk is full on {}", list(full)), free_space(overview)),
    }
}

pub(super) fn failed_disk(overview: &Overview) -> Option<Finding> {
    let (name, error) = overview.machines.iter().find_map(|it| Some((&it.name, it.disk?.failure()?)))?;
    let advice =
        "Stop that machine, and start it again with a sound disk, even an empty one. Touch no other zone meanwhile.";
    Finding::blaming(name, format!("the disk of {name} fails: {error}"), advice)
}

pub(super) fn no_room_for_input(overview: &Overview) -> Option<Finding> {
    overview.outlook.refuses_input().then_some(())?;
    let advice = "They go on by themselves once there is room. If the job is behind, its catching up frees some. \
                  Otherwise free some space, shorten `retention`, or add a machine.";
    full_disk(overview).or_else(|| Finding::new("the rest of the disks is kept for the job".into(), advice))
}

pub(super) fn running_out_of_room(overview: &Overview) -> Option<Finding> {
    Finding::new(overview.outlook.of_disks()?, free_space(overview))
}

pub(super) fn falling_behind(overview: &Overview) -> Option<Finding> {
    let advice = "If this lasts, add workers, unless the console shows that one is far busier than the others.";
    Finding::new(overview.outlook.of_falling_behind()?, advice)
}

pub(super) fn unsound_program(overview: &Overview) -> Option<Finding> {
    let problem = overview.problems.iter().find(|problem| problem.starts_with(crate::status::UNSOUND_PROGRAM))?;
    Finding::new(uncapitalized(problem), "Nothing is lost or counted twice. See docs/changing.md.")
}

pub(super) fn filling_disk(overview: &Overview) -> Option<Finding> {
    let filling = names(overview, |machine| {
        machine.disk.is_some_and(|disk| disk.free_bytes as f64 <= LEAST_FREE_SHARE * disk.used_bytes as f64)
    });
    Finding::blaming(filling.first()?, format!("the disk is nearly full on {}", list(&filling)), free_space(overview))
}

/// A verdict outlasts its cause until the machine has passed its trial. So all suspects are named, after the machines that
/// are certainly ill.
pub(super) fn slow_machine(overview: &Overview) -> Option<Finding> {
    let mut verdicts = overview.machines.iter().filter_map(|machine| machine.verdict);
    let advice = verdicts.find_map(|verdict| match verdict.ailment {
        Ailment::Silent => None,
        Ailment::Disk => Some("Look at that disk, and at what else uses it. If it is failing, drain the machine."),
        Ailment::Processor => {
            Some("Look at what else runs there, and at its limits. It returns by itself once it keeps up.")
        }
        Ailment::Stalls => {
            Some("See what the recoveries say, and look for a firewall. It is tried again, less and less often.")
        }
        Ailment::Network | Ailment::Cut => {
            Some("Look at its links, and at what else uses them. It returns by itself once it keeps up.")
        }
    })?;
    let mut ill = Vec::from_iter(overview.machines.iter().filter(|it| !it.is_up || it.verdict.is_some()));
    ill.sort_by_key(|it| (it.is_up, it.verdict.is_some_and(|verdict| verdict.ailment != Ailment::Silent)));
    let describe = |machine: &&MachineOverview| match machine.verdict.filter(|_| machine.is_up) {
        Some(verdict) if let Some(worker) = starved_worker(machine) => {
            format!("{worker} is slow: it was kept from running for {}", show(verdict.waited))
        }
        Some(verdict) => format!("{} {verdict}", machine.name),
        None => are_down(&[&machine.name]),
    };
    let mut clause = Vec::from_iter(ill.iter().take(MOST_NAMED).map(describe)).join("; ");
    if ill.len() > MOST_NAMED {
        clause += &format!("; {} more are down or suspects", ill.len() - MOST_NAMED);
    }
    let planned = planned_workers(overview);
    if let Some(running) = overview.job.as_ref().map(|job| &job.workers).filter(|it| it.len() < planned) {
        let worker = starved_worker(ill[0]).filter(|_| ill.len() == 1 && running.len() + 1 == planned);
        clause += &match worker {
            Some(name) if running.iter().all(|it| it.name != name) => ", and the job runs without it".to_owned(),
            _ => format!(", and the job runs on {} of its {planned} workers", running.len()),
        };
    }
    Finding::blaming(&ill[0].name, clause, if ill[0].is_up { advice } else { START_MACHINES })
}

/// The one worker whose waits have made `machine` a suspect. Its own figures go once the job has left it.
fn starved_worker(machine: &MachineOverview) -> Option<String> {
    Some(format!("worker {} of {}", machine.verdict.filter(|_| machine.is_up)?.worker?, machine.name))
}

pub(super) fn planned_workers(overview: &Overview) -> usize {
    overview.machines.iter().map(|machine| usize::from(machine.workers)).sum()
}

pub(super) fn no_coordinator(overview: &Overview) -> Option<Finding> {
    (overview.has_job && overview.job.is_none()).then_some(())?;
    let is_candidate = |machine: &MachineOverview| machine.roles.contains(&Role::Coordinator);
    if names(overview, |machine| is_candidate(machine) && machine.is_up).is_empty() {
        let clause = format!("no coordinator leads the job: {}", are_down(&names(overview, is_candidate)));
        return Finding::new(clause, START_MACHINES);
    }
    let advice = "Another takes over within seconds. If none does, see logs/coordinator.log on their machines.";
    Finding::new("no coordinator leads the job".into(), advice)
}

pub(super) fn failing_job(overview: &Overview) -> Option<Finding> {
    let job = overview.job.as_ref()?;
    if let Some(problem) = &job.bucket_problem {
        let advice = "New data goes to the stores meanwhile. The job waits only if it has to read from the bucket.";
        return Finding::new(format!("the bucket fails: {problem}"), advice);
    }
    if let Some(problem) = &job.problem {
        let advice = "It goes back to its last checkpoint and tries again by itself, and nothing is counted twice. If \
                      this lasts, remove the cause.";
        return Finding::new(format!("the job has not committed since it failed: {problem}"), advise(problem, advice));
    }
    job.workers.is_empty().then_some(())?;
    Finding::new("the job is waiting for workers".into(), "If this lasts, see the workers' logs on their machines.")
}

/// The job goes on committing, so its lag does not show this.
pub(super) fn failed_views(overview: &Overview) -> Option<Finding> {
    let failed = overview.job.as_ref()?.stopped_views.iter().filter_map(|view| match &view.cause {
        Stoppage::Failed(error) => Some((view.name.as_str(), error)),
        _ => None,
    });
    let (names, errors): (Vec<_>, Vec<_>) = failed.unzip();
    let error = printable(errors.first()?);
    let clause = match names[..] {
        [only] => format!("the view {only} fails: {error}"),
        _ => format!("the views {} fail, the first with: {error}", list(&names)),
    };
    let advice = "Send a record that corrects the row, or change the query and run `weir upgrade`. The sinks then get \
                  the difference. See docs/sql-jobs.md.";
    Finding::new(clause, advice)
}

pub(super) fn repeated_failures(overview: &Overview) -> Option<Finding> {
    let failures: Vec<_> = recent_recoveries(overview).filter(|recovery| recovery.is_failure).collect();
    let last = failures.last().filter(|_| failures.len() >= 3)?;
    let clause = format!("the job has failed {} times in a minute, most recently: {}", failures.len(), last.cause);
    Finding::new(clause, advise(&last.cause, remedy(last)))
}

/// Where to look if `failure` keeps coming back.
pub(super) fn remedy(failure: &RecoveryReport) -> &'static str {
    match failure {
        RecoveryReport { failed_release: Some(_), .. } => MEND_JOB,
        RecoveryReport { is_outside: true, .. } => CHECK_SYSTEM,
        _ => CHECK_RECOVERIES,
    }
}

/// A worker that runs out of memory ends without a word, so its loss is all that the coordinator can report.
fn advise(cause: &str, otherwise: &'static str) -> &'static str {
    if cause.starts_with("lost worker ") && !cause.ends_with("silent or slow") { CHECK_MEMORY } else { otherwise }
}

pub(super) fn recent_recovery(overview: &Overview) -> Option<Finding> {
    let latest_ms = recent_recoveries(overview).map(|recovery| recovery.began_at_ms).max()?;
    // One that waits so long for a write is not catching up.
    let straggler = overview.job.as_ref().and_then(|job| job.straggler.as_ref());
    let is_stuck = straggler.is_some_and(|it| matches!(it.cause, Delay::Upload) && it.waited > overview.promise);
    (!is_stuck && !has_caught_up_since(overview, latest_ms)).then_some(())?;
    let incident = recent_recoveries(overview).filter(|recovery| latest_ms - recovery.began_at_ms <= INCIDENT_MS);
    let last = incident.max_by_key(|recovery| (recovery.is_failure, recovery.began_at_ms))?;
    let ago = since(overview, last);
    let clause = format!("the job is catching up after it began again {ago} ago: {}", last.cause);
    Finding::new(clause, "There is nothing to do if the lag is falling.")
}

pub(super) fn silent_sources(overview: &Overview) -> Option<Finding> {
    let silence = Some(overview.job.as_ref()?.lag.sources_silent_for).filter(|silence| *silence > overview.promise)?;
    let clause = format!("the job's input has not answered for {}", show(silence));
    Finding::new(clause, "Look at the brokers of the log, and at the links to them.")
}

/// Epochs commit and no worker has anything to read, yet the input has more.
pub(super) fn withheld_input(overview: &Overview) -> Option<Finding> {
    let job = overview.job.as_ref()?;
    let is_committing = overview.at_ms - job.checkpoints.back()?.committed_at_ms <= overview.promise.as_millis() as i64;
    let is_idle = job.workers.iter().all(|worker| worker.backlog == Some(0));
    let records = Some(job.lag.uncommitted_records).filter(|records| *records > 0)?;
    // Weir's own log has no transactions. There, such records have only just arrived.
    (!overview.has_own_log && is_committing && is_idle && overview.lag > Some(overview.promise)).then_some(())?;
    let advice = "If this lasts, an open Kafka transaction may hold back all that follows it. Find its producer with \
                  Kafka's tool kafka-transactions.sh, and have it commit or abort.";
    Finding::new(format!("{records} records wait in the input, though every worker has read all that it may"), advice)
}

pub(super) fn slow_checkpoint(overview: &Overview) -> Option<Finding> {
    let (job, too_long) = (overview.job.as_ref()?, overview.promise / 4);
    let advice = "Look at the checkpoints' phases. Saving and deciding wait for disks, and committing for the sink.";
    if let Some(straggler) = job.straggler.as_ref().filter(|straggler| straggler.waited > overview.promise) {
        return Finding::new(format!("a checkpoint is stuck: {straggler}"), advice);
    }
    let last = job.checkpoints.back().filter(|last| last.total > too_long)?;
    let phases = [
        (last.alignment, "aligning"),
        (last.upload, "saving"),
        (last.decision, "deciding"),
        (last.commit, "committing"),
    ];
    let (took, phase) = phases.into_iter().max()?;
    Finding::new(
        format!("checkpoints are slow: the last took {}, {} of it {phase}", show(last.total), show(took)),
        advice,
    )
}

pub(super) fn ailing_machines(overview: &Overview) -> Option<Finding> {
    let down = names(overview, |machine| !machine.is_up);
    if let Some(first) = down.first() {
        return Finding::blaming(
            first,
            are_down(&down),
            "Start it again, or replace it. Its copies are made anew elsewhere.",
        );
    }
    let (machine, problem) = overview.machines.iter().find_map(|it| Some((&it.name, it.problems.first()?)))?;
    Finding::blaming(machine, uncapitalized(problem), "See that process's log, in the machine's folder under logs/.")
}

pub(super) fn missing_copies(overview: &Overview) -> Option<Finding> {
    let advice = "This mends itself. Take no machine away until it has.";
    match (overview.missing_copies?, overview.catching_up) {
        (0, 0) => None,
        (0, voters) => Finding::new(format!("{voters} of the voters may not vote yet"), advice),
        (count, _) => Finding::new(format!("{} too few copies", files_have(count)), advice),
    }
}

/// A checkpoint that takes a second or two is no cause for concern, and its straggler may be anybody.
pub(super) fn other_problem(overview: &Overview) -> Option<Finding> {
    let problem = overview.problems.iter().find(|problem| !problem.starts_with(crate::status::SLOW_CHECKPOINT))?;
    Finding::new(uncapitalized(problem), "`weir status` lists all that is amiss.")
}

/// What is left when nothing stands out.
pub(super) fn backlog(overview: &Overview) -> Finding {
    let records = overview.job.as_ref().map_or(0, |job| job.lag.uncommitted_records);
    Finding {
        clause: format!("{records} records wait to be committed, and no one worker or machine stands out"),
        advice: "If the lag does not fall, look at the graph for the last stage that is held back: the next is slow. \
                 If none is held back, look at the sink.",
        suspect: None,
    }
}

pub(super) fn since(overview: &Overview, recovery: &RecoveryReport) -> String {
    show(Duration::from_secs(overview.at_ms.abs_diff(recovery.began_at_ms).div_ceil(1000)))
}

fn recent_recoveries(overview: &Overview) -> impl Iterator<Item = &RecoveryReport> {
    overview.recoveries.iter().filter(|recovery| overview.at_ms - recovery.began_at_ms < RECENTLY_MS)
}

/// One fresh commit is not enough, since the lag that it ended is still being reported.
fn has_caught_up_since(overview: &Overview, since_ms: i64) -> bool {
    let half_promise_ms = overview.promise.as_millis() as i64 / 2;
    let later = overview.job.iter().flat_map(|job| &job.checkpoints).filter(|it| it.committed_at_ms > since_ms);
    later.filter(|it| it.committed_at_ms - it.covers_ms <= half_promise_ms).count() >= 3
}

pub(super) fn names(overview: &Overview, is_meant: impl Fn(&MachineOverview) -> bool) -> Vec<&str> {
    overview.machines.iter().filter(|machine| is_meant(machine)).map(|machine| machine.name.as_str()).collect()
}

fn free_space(overview: &Overview) -> &'static str {
    if overview.has_job && overview.epoch == Some(0) { FREE_SPACE_AT_FIRST } else { FREE_SPACE }
}

fn is_full(machine: &MachineOverview) -> bool {
    machine.is_full
}

fn are_down(names: &[&str]) -> String {
    format!("{} {} down", list(names), if names.len() == 1 { "is" } else { "are" })
}

fn files_have(count: u64) -> String {
    if count == 1 { "1 file has".into() } else { format!("{count} files have") }
}

fn uncapitalized(sentence: &str) -> String {
    let mut letters = sentence.chars();
    letters.next().into_iter().flat_map(char::to_lowercase).chain(letters).collect()
}
