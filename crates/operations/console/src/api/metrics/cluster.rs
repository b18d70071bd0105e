//! The cluster and its job, as the console shows them.

use weir_catalog::ledger::Waiting;
use weir_cluster::Overview;
use weir_cluster::added_jobs::JobStatus;
use weir_engine::report::{CheckpointReport, JobReport, StageReport, Stoppage};

use super::Sheet;

pub(super) fn describe(sheet: &mut Sheet, overview: &Overview, waiting: Option<Waiting>) {
    storage(sheet, overview);
    if !overview.has_job {
        return;
    }
    commits(sheet, overview, waiting);
    added_jobs(sheet, &overview.jobs);
    if let Some(job) = &overview.job {
        flow(sheet, job);
        job.checkpoints.back().into_iter().for_each(|latest| checkpoint(sheet, latest));
    }
}

fn storage(sheet: &mut Sheet, overview: &Overview) {
    let Overview { has_quorum, missing_copies, unavailable_files, full_stores, catching_up, .. } = *overview;
    sheet.metric("weir_quorum", "Whether this machine reaches a quorum.").set(f64::from(has_quorum));
    sheet.metric("weir_voters_catching_up", "Voters that may not vote yet, or do not answer.").set(catching_up as f64);
    sheet.metric("weir_missing_copies", "Files with too few copies.").set(missing_copies.map(|count| count as f64));
    let unavailable = has_quorum.then_some(unavailable_files as f64);
    sheet.metric("weir_unavailable_files", "Files with no copy on a running machine.").set(unavailable);
    sheet.metric("weir_full_stores", "Stores that are out of space.").set(has_quorum.then_some(full_stores as f64));
    let is_failing = has_quorum.then_some(f64::from(overview.is_bucket_failing));
    sheet.metric("weir_bucket_failing", "Whether the cluster's bucket fails, or has lost objects.").set(is_failing);
    let bytes = overview.outlook.input_room_bytes.map(|bytes| bytes as f64);
    let seconds = bytes.map(|_| overview.outlook.input_room_seconds.map_or(f64::INFINITY, |seconds| seconds as f64));
    sheet.metric("weir_input_room_bytes", "By how much the log may grow until producers are refused.").set(bytes);
    sheet.metric("weir_input_room_seconds", "For how long that lasts at the present growth.").set(seconds);
    let age = overview.backup_ms.map(|backup_ms| (overview.at_ms as f64 - backup_ms as f64) / 1000.0);
    sheet.metric("weir_backup_age_seconds", "How far the newest backup is behind.").set(age);
    let machines = overview.machines.iter().map(|it| (&it.name, f64::from(it.is_up && it.problems.is_empty())));
    sheet.metric("weir_machine_healthy", "Whether all of a machine's processes do their work.").by("machine", machines);
}

fn commits(sheet: &mut Sheet, overview: &Overview, waiting: Option<Waiting>) {
    let (lag, promise) = (overview.lag.map(|lag| lag.as_secs_f64()), overview.promise.as_secs_f64());
    sheet.metric("weir_lag_seconds", "How far the output is behind the input.").set(lag);
    sheet.metric("weir_lag_promise_seconds", "Two checkpoint intervals.").set(promise);
    let drift = overview.job.as_ref().map(|_| overview.outlook.lag_drift.unwrap_or(0.0));
    sheet.metric("weir_lag_drift_ratio", "The seconds by which the job falls behind in a second.").set(drift);
    let catch_up = overview.outlook.catch_up_seconds.map(|seconds| seconds as f64);
    sheet.metric("weir_catch_up_seconds", "How long the job needs to catch up, while it gains.").set(catch_up);
    sheet.metric("weir_epoch", "The newest epoch that readers see.").set(overview.epoch.map(|epoch| epoch as f64));
    sheet.metric("weir_coordinator", "Whether one leads the job.").set(f64::from(overview.job.is_some()));

    let (count, age) = waiting.map(|it| (it.transactions as f64, it.longest.as_secs_f64())).unzip();
    sheet.metric("weir_precommitted_transactions", "Durable in the ledger, and not visible yet.").set(count);
    sheet.metric("weir_precommitted_age_seconds", "How long the oldest of those has waited.").set(age);

    let latest = overview.recoveries.iter().rev().find_map(|recovery| recovery.took).map(|took| took.as_secs_f64());
    sheet.metric("weir_recovery_seconds", "How long the latest finished recovery took.").set(latest);
}

fn added_jobs(sheet: &mut Sheet, jobs: &[JobStatus]) {
    let stopped = jobs.iter().filter(|job| !job.is_running()).count();
    sheet.metric("weir_jobs_not_running", "How many added jobs do not commit.").set(stopped as f64);
    // Prometheus gives the label `job` a meaning of its own.
    let mut each = |name, help, value: fn(&JobStatus) -> Option<f64>| {
        sheet.metric(name, help).by("name", jobs.iter().filter_map(|job| Some((&job.name, value(job)?))));
    };
    each("weir_job_running", "Whether an added job commits.", |it| Some(it.is_running().into()));
    each("weir_job_epoch", "Its newest epoch.", |it| Some(it.epoch as f64));
    each("weir_job_lag_seconds", "How far its output is behind its input.", |it| it.lag_seconds);
    each("weir_job_used_bytes", "What counts against its budget.", |it| Some(it.usage.total() as f64));
    each("weir_job_budget_bytes", "What it may keep on the disks.", |it| Some((it.disk_mib << 20) as f64));
}

fn flow(sheet: &mut Sheet, job: &JobReport) {
    sheet.metric("weir_generation", "Grows with each recovery or change of the job.").set(job.generation.0 as f64);
    sheet.metric("weir_workers", "The workers that run the job.").set(job.workers.len() as f64);
    sheet.metric("weir_lag_peak_seconds", "The lag just before the latest commit.").set(job.lag.peak.as_secs_f64());
    let failing = job.stopped_views.iter().filter(|view| matches!(view.cause, Stoppage::Failed(_))).count();
    sheet.metric("weir_failing_views", "Views that have no answer, because a row fails.").set(failing as f64);
    let uncommitted = job.lag.uncommitted_records as f64;
    sheet.metric("weir_uncommitted_records", "In the sources, and not committed.").set(uncommitted);
    let watermark = job.watermark_ms.map(|time_ms| time_ms as f64 / 1000.0);
    sheet.metric("weir_watermark_timestamp_seconds", "How far event time has come.").set(watermark);

    let rates = sheet.metric("weir_records_per_second", "What enters each part of the job.");
    for part in &job.graph.parts {
        let kind = format!("{:?}", part.kind).to_lowercase();
        rates.add(&[("kind", &kind), ("part", &part.name)], part.records_per_second);
    }
    let by_stage = |share: fn(&StageReport) -> f32| {
        job.graph.stages.iter().enumerate().map(move |(index, stage)| (index.to_string(), f64::from(share(stage))))
    };
    let (busiest, held_back) = (by_stage(|it| it.busiest), by_stage(|it| it.backpressure));
    sheet.metric("weir_busiest_ratio", "The largest share of a worker's time in a stage.").by("stage", busiest);
    sheet.metric("weir_backpressure_ratio", "The share of time that a stage is held back.").by("stage", held_back);

    let counted = sheet.metric("weir_counted_records_total", "What the job has counted and committed, like rejects.");
    for (name, labels) in &job.counts.0 {
        labels.iter().for_each(|(label, count)| counted.add(&[("name", name), ("label", label)], *count as f64));
    }
}

fn checkpoint(sheet: &mut Sheet, latest: &CheckpointReport) {
    let CheckpointReport { alignment, pause, upload, decision, commit, total, state_bytes, .. } = *latest;
    sheet.metric("weir_checkpoint_seconds", "The latest checkpoint, from barrier to readers.").set(total.as_secs_f64());
    let phases =
        [("alignment", alignment), ("pause", pause), ("upload", upload), ("decision", decision), ("commit", commit)];
    let phases = phases.map(|(phase, time)| (phase, time.as_secs_f64()));
    sheet.metric("weir_checkpoint_phase_seconds", "Its phases, on the slowest worker in each.").by("phase", phases);
    sheet.metric("weir_checkpoint_bytes", "What its snapshots wrote, before replication.").set(state_bytes as f64);
}
