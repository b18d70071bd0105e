//! What must be shown before a cluster is called well.
//!
//! Finding nothing wrong is not enough: output can be punctual between two failures, and a figure can be missing. So
//! each check here asks for one piece of evidence, and its finding says what is lacking.

use weir_catalog::job::Epoch;
use weir_engine::report::{JobReport, Stoppage};

use super::causes::{INCIDENT_MS, names, planned_workers, remedy, since};
use super::{Check, Finding, Overview, list};

pub(super) const REQUIRED: &[Check] = &[
    code_has_held,
    failures_have_ceased,
    all_workers_run,
    output_is_measured,
    views_have_answers,
    input_is_heard,
    storage_is_known,
];

/// For this long at least, a job that has failed by its own fault must run before it is trusted again.
const PROBATION_MS: i64 = 600_000;
/// Failures further apart than these are not taken for a pattern.
const LONGEST_GAP_OF_CODE_MS: i64 = 86_400_000;
const LONGEST_GAP_OF_MACHINES_MS: i64 = 3_600_000;

/// A recovery replays the same input through the same code, and may commit many epochs before it gets to the same place.
fn code_has_held(overview: &Overview) -> Option<Finding> {
    let release = overview.job.as_ref()?.release;
    let mut failures = overview.recoveries.iter().rev().filter(|recovery| recovery.failed_release == Some(release));
    let last = failures.next()?;
    let gap_ms = failures.next().map(|before| last.began_at_ms - before.began_at_ms);
    let probation_ms = PROBATION_MS.max(2 * gap_ms.filter(|gap_ms| *gap_ms <= LONGEST_GAP_OF_CODE_MS).unwrap_or(0));
    (overview.at_ms - last.began_at_ms < probation_ms).then_some(())?;
    Finding::new(format!("the job failed {} ago, and may again: {}", since(overview, last), last.cause), remedy(last))
}

/// After three incidents, the job must outlast twice the longer time between them.
fn failures_have_ceased(overview: &Overview) -> Option<Finding> {
    let failures = overview.recoveries.iter().rev().filter(|it| it.is_failure && it.failed_release.is_none());
    let mut incidents = Vec::from_iter(failures);
    incidents.dedup_by(|earlier, later| later.began_at_ms - earlier.began_at_ms <= INCIDENT_MS);
    let [last, middle, first, ..] = incidents[..] else { return None };
    let gap_ms = (last.began_at_ms - middle.began_at_ms).max(middle.began_at_ms - first.began_at_ms);
    (gap_ms <= LONGEST_GAP_OF_MACHINES_MS && overview.at_ms - last.began_at_ms < 2 * gap_ms).then_some(())?;
    let clause = format!("the job has failed 3 times in {}, most recently: {}", since(overview, first), last.cause);
    Finding::new(clause, remedy(last))
}

fn all_workers_run(overview: &Overview) -> Option<Finding> {
    let JobReport { workers, .. } = overview.job.as_ref()?;
    let short = names(overview, |machine| {
        let own = workers.iter().filter(|worker| worker.name.ends_with(&format!(" of {}", machine.name)));
        own.count() < machine.workers.into()
    });
    let planned = planned_workers(overview);
    let clause =
        format!("the job runs on {} of its {planned} workers, without those of {}", workers.len(), list(&short));
    let advice = "Workers join after the next commit. If this lasts, some machines cannot reach each other: look at the \
                  network, and at the job's recoveries.";
    Finding::blaming(short.first()?, clause, advice)
}

fn output_is_measured(overview: &Overview) -> Option<Finding> {
    let has_committed = overview.job.as_ref().is_some_and(|job| job.committed > Epoch(0));
    (overview.has_job && !(has_committed && overview.lag.is_some())).then_some(())?;
    Finding::new("the job has yet to commit".into(), "If this lasts, see logs/coordinator.log.")
}

fn views_have_answers(overview: &Overview) -> Option<Finding> {
    overview.job.as_ref()?.stopped_views.iter().find(|view| view.cause == Stoppage::Unknown)?;
    Finding::new(
        "it is not known whether the views have answers".into(),
        "The new coordinator's first checkpoint tells.",
    )
}

/// The coordinator's lag does not show a worker that hears nothing of a quiet partition, and so holds event time up.
fn input_is_heard(overview: &Overview) -> Option<Finding> {
    let name = &overview.job.as_ref()?.workers.iter().find(|worker| worker.backlog.is_none())?.name;
    let advice = "That is normal while it starts. If it lasts, look at the links from its machine to all the brokers.";
    Finding::blaming(name, format!("{name} cannot tell whether input waits for it"), advice)
}

fn storage_is_known(overview: &Overview) -> Option<Finding> {
    let advice = "Ask again. If this lasts, look at the machines' consoles, and at their logs.";
    match &names(overview, |machine| machine.disk.is_none())[..] {
        [] if overview.missing_copies.is_some() => None,
        [] => Finding::new("it is not known whether all files have their copies".into(), advice),
        silent => Finding::blaming(silent[0], format!("nothing is known of the disk of {}", list(silent)), advice),
    }
}
