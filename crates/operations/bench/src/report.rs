//! What a benchmark prints.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use weir_clients::load::Acknowledged;
use weir_clients::verify::Verdict;
use weir_cluster::{Role, Usage};
use weir_engine::report::{CheckpointReport, RecoveryReport};
use weir_oracle::Topic;

use crate::Options;
use crate::bench::Record;
use crate::lag::{Spread, lags, timeline};
use crate::lasting::{BesideThePrice, Sizes};
use crate::price::{BUCKET_GB_MONTH, DISK_GB_MONTH, Price, request_dollars};
use crate::priced::{BucketFigures, LedgerObjects, Validity, Writes};
use crate::sent::{Purpose, Sent};
use crate::settling::Settling;

/// The result of a benchmark, to be printed as JSON. Unless a field says otherwise, it is of the measured time,
/// with the later recoding of its readings, and their move to the bucket.
#[derive(Serialize)]
pub struct Report {
    options: Options,
    measured_seconds: f64,
    /// Records of the topic `readings`, valid or not, that were billed. Without a job, those that were acknowledged.
    readings: u64,
    readings_per_second: u64,
    roles: BTreeMap<Role, Cost>,
    /// From when a batch's first record was due.
    acknowledgement_seconds: Spread,
    #[serde(skip_serializing_if = "Option::is_none")]
    fault_machine: Option<String>,
    #[serde(flatten)]
    job: Option<JobFigures>,
    sent_by_purpose: BTreeMap<Purpose, SentPerReading>,
    sent_to_stores: Writes,
    /// The part of all that was sent which came after the measured time.
    put_off: SentPerReading,
    /// Includes the traffic of all else on this computer.
    loopback_bytes_per_reading: f64,
    #[serde(flatten)]
    sent: SentPerReading,
    #[serde(flatten)]
    keeping: Keeping,
    /// Unless there is one. Worked out from the size of one copy, which is what a bucket would keep.
    #[serde(skip_serializing_if = "Option::is_none")]
    with_a_bucket: Option<Keeping>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) bucket: Option<BucketFigures>,
    beside_the_price: BesideThePrice,
    #[serde(skip_serializing_if = "Option::is_none")]
    priced_run: Option<Validity>,
    /// All of the cluster's processes together.
    #[serde(flatten)]
    total: Cost,
}

/// What the log keeps on the disks once it has recoded all of the run, and the price of everything.
#[derive(Serialize)]
struct Keeping {
    log_kept_bytes_per_reading: f64,
    dollars_per_billion_readings: Price,
}

/// By the cluster, its clients and its bucket.
#[derive(Clone, Copy, Default, Serialize)]
pub(crate) struct SentPerReading {
    pub sent_bytes_per_reading: f64,
    pub bytes_between_zones_per_reading: f64,
}

#[derive(Serialize)]
pub(crate) struct Cost {
    /// The highest sum of resident sizes at one time.
    pub memory_mib: u64,
    disk_read_bytes_per_reading: f64,
    disk_written_bytes_per_reading: f64,
    pub cores: f64,
    pub readings_per_cpu_second: u64,
}

#[derive(Serialize)]
struct JobFigures {
    checkpoints: Checkpoints,
    /// Of the whole run, and with the job's first start.
    recoveries: Vec<Recovery>,
    #[serde(skip_serializing_if = "Option::is_none")]
    lookups: Option<Reads>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tailed_rows: Option<Reads>,
    /// For each epoch of the whole run, the second at which it was seen and its worst lag.
    timeline: Vec<[f64; 2]>,
    verified: Verdict,
    verify_seconds: f64,
    /// Of the whole run.
    commit_gap_seconds: Spread,
    lag_seconds: Spread,
    /// Of the whole run. A standard run counts only if this is at most 20.
    worst_lag_seconds: f64,
}

/// The phases of [`CheckpointReport`].
#[derive(Serialize)]
pub(crate) struct Checkpoints {
    count: usize,
    alignment_seconds: Spread,
    pause_seconds: Spread,
    upload_seconds: Spread,
    decision_seconds: Spread,
    commit_seconds: Spread,
    total_seconds: Spread,
    mean_state_bytes: u64,
}

#[derive(Serialize)]
pub(crate) struct Recovery {
    cause: String,
    seconds: Option<f64>,
}

#[derive(Serialize)]
struct Reads {
    count: usize,
    seconds: Spread,
}

impl Report {
    pub(crate) fn new(
        options: &Options,
        record: &Record,
        settling: &Settling,
        sizes: &Sizes,
        verdict: Option<Verdict>,
        took: Duration,
    ) -> Result<Report> {
        let (first, last) = record.samples.first().zip(record.samples.last()).context("nothing was measured")?;
        let is_measured =
            |due: &Duration| options.backlog || (options.traffic.warmup()..options.traffic.duration()).contains(due);
        let timed = || record.batches.iter().filter_map(|(batch, at)| Some((batch, *batch.due.as_ref()?.start(), *at)));
        let measured = || timed().filter(|(_, due, _)| is_measured(due));
        let of_readings = timed().filter(|(batch, ..)| batch.partition.0 == Topic::Readings);
        let acknowledged =
            of_readings.filter(|(.., at)| (first.at..last.at).contains(at)).map(|(batch, ..)| size(batch));
        let scale = Scale { readings: record.billed.unwrap_or_else(|| acknowledged.sum()), time: last.at - first.at };
        let mut samples = record.samples.clone();
        settling.charge(&mut samples, scale.readings);
        let (uncharged, last) = (last, &samples[samples.len() - 1]);

        let sent_for = |is_wanted: &dyn Fn(Purpose) -> bool| scale.sent([&first.sent, &last.sent], is_wanted);
        let of_purpose = |purpose| sent_for(&|why| why == purpose);
        let (sent, kept, mut requests) = (sent_for(&|_| true), settling.kept(), last.requests.since(&first.requests));
        let total = scale.cost(&samples, |sample| sample.usage.values().copied().sum());
        let cpu_seconds = 1.0 / total.readings_per_cpu_second as f64;
        let keeping = |bytes, gb_month| Keeping {
            log_kept_bytes_per_reading: rounded(bytes),
            dollars_per_billion_readings: Price::of(
                cpu_seconds,
                bytes * gb_month,
                sent.bytes_between_zones_per_reading,
            ),
        };

        let mut really_kept = keeping(kept.on_disks, DISK_GB_MONTH);
        let ledger = LedgerObjects::of(options, &scale, &requests);
        if options.is_priced() {
            requests.add("later_sweeps", "LIST", ledger.lists_per_second * scale.time.as_secs_f64());
            let dollars = request_dollars(requests.by_kind(), scale.readings);
            really_kept.dollars_per_billion_readings =
                really_kept.dollars_per_billion_readings.with_bucket(kept.in_bucket + ledger.as_log_bytes(), dollars);
        }
        // A coordinator remembers only its latest checkpoints, and the first two may have been uploaded before the measured
        // time. Those count as the median, since a mean would multiply one that has all of the set-up.
        let earliest = first.epoch + if record.checkpoints.len() > 4 { 3 } else { 1 };
        let within = record.checkpoints.iter().filter(|(epoch, _)| (earliest..=last.epoch).contains(*epoch));
        let mut known = Vec::from_iter(within.map(|(_, report)| report.state_bytes));
        known.sort_unstable();
        let unknown = last.epoch - first.epoch - known.len() as u64;
        let snapshot_bytes = known.iter().sum::<u64>() + unknown * known.get(known.len() / 2).unwrap_or(&0);
        let snapshots = scale.per_reading(snapshot_bytes.saturating_sub(requests.workers_bytes)) * options.copies();
        let (log_writes, worker_writes) = (of_purpose(Purpose::LogWrites), of_purpose(Purpose::WorkerWrites));
        let crossing_reads = of_purpose(Purpose::WorkerReads).bytes_between_zones_per_reading;

        let job = verdict.map(|verified| {
            anyhow::Ok(JobFigures {
                checkpoints: Checkpoints::of(&record.checkpoints),
                recoveries: record.recoveries.values().map(Recovery::of).collect(),
                lookups: (options.lookups > 0).then(|| Reads::of(record.lookups.iter().map(|&time| (time, 1)))),
                tailed_rows: options.tail.then(|| Reads::of(record.tail.iter().copied())),
                timeline: (timeline(timed().map(|(batch, ..)| batch), &record.sightings)?.into_iter())
                    .map(|(at, lag)| [at, lag].map(|time| rounded(time.as_secs_f64())))
                    .collect(),
                verified,
                verify_seconds: rounded(took.as_secs_f64()),
                commit_gap_seconds: Spread::of(record.sightings.windows(2).map(|pair| pair[1].at - pair[0].at)),
                lag_seconds: lags(measured().map(|(batch, ..)| batch), &record.sightings)?,
                worst_lag_seconds: lags(timed().map(|(batch, ..)| batch), &record.sightings)?.max,
            })
        });
        let of_role = |role| scale.cost(&samples, |sample| sample.usage.get(&role).copied().unwrap_or_default());
        let waits = measured().map(|(batch, due, at)| (at.saturating_sub(due), size(batch)));
        let (job, acknowledgement_seconds) = (job.transpose()?, Spread::of_weighted(waits.collect()));
        let validity = Validity::of(job.as_ref().map(|job| job.worst_lag_seconds), acknowledgement_seconds.p99);
        Ok(Report {
            options: options.clone(),
            measured_seconds: rounded(scale.time.as_secs_f64()),
            readings: scale.readings,
            readings_per_second: scale.readings_per_second(),
            roles: last.usage.keys().map(|&role| (role, of_role(role))).collect(),
            acknowledgement_seconds,
            fault_machine: record.victim.clone(),
            job,
            loopback_bytes_per_reading: scale.per_reading(last.loopback_bytes.saturating_sub(first.loopback_bytes)),
            sent_by_purpose: last.sent.keys().map(|&purpose| (purpose, of_purpose(purpose))).collect(),
            sent_to_stores: Writes::of(log_writes, settling.recoding_writes(), worker_writes, snapshots),
            put_off: scale.sent([&uncharged.sent, &last.sent], |_| true),
            sent,
            keeping: really_kept,
            with_a_bucket: (!options.is_priced()).then(|| keeping(kept.one_copy, BUCKET_GB_MONTH)),
            bucket: options.is_priced().then(|| BucketFigures::of(&scale, &requests, kept.in_bucket, ledger)),
            beside_the_price: BesideThePrice::of(
                options,
                sizes,
                &scale,
                &requests,
                crossing_reads,
                settling.key_bytes(first),
            ),
            priced_run: options.is_priced().then_some(validity),
            total,
        })
    }
}

/// What costs are divided by.
pub(crate) struct Scale {
    pub readings: u64,
    pub time: Duration,
}

impl Scale {
    /// `samples` go from the start of the measured time to its end.
    pub fn cost<S>(&self, samples: &[S], usage: impl Fn(&S) -> Usage) -> Cost {
        /// What Linux counts CPU time in. A role that used less must not seem infinitely fast.
        const CLOCK_TICK_SECONDS: f64 = 0.01;
        let usages: Vec<_> = samples.iter().map(usage).collect();
        let used = usages[usages.len() - 1].since(usages[0]);
        Cost {
            memory_mib: usages.iter().map(|usage| usage.memory_bytes >> 20).max().unwrap_or(0),
            disk_read_bytes_per_reading: self.per_reading(used.disk_read_bytes),
            disk_written_bytes_per_reading: self.per_reading(used.disk_written_bytes),
            cores: rounded(used.cpu_seconds / self.time.as_secs_f64()),
            readings_per_cpu_second: (self.readings as f64 / used.cpu_seconds.max(CLOCK_TICK_SECONDS)) as u64,
        }
    }

    /// `totals` are those at the start of the measured time and at its end.
    pub fn sent(&self, totals: [&BTreeMap<Purpose, Sent>; 2], is_wanted: impl Fn(Purpose) -> bool) -> SentPerReading {
        let per_reading = |part: fn(&Sent) -> f64| {
            let [before, after] =
                totals.map(|it| it.iter().filter(|(why, _)| is_wanted(**why)).map(|(_, it)| part(it)).sum::<f64>());
            self.per_reading((after - before) as u64)
        };
        SentPerReading {
            sent_bytes_per_reading: per_reading(|sent| sent.bytes),
            bytes_between_zones_per_reading: per_reading(|sent| sent.between_zones),
        }
    }

    pub fn readings_per_second(&self) -> u64 {
        (self.readings as f64 / self.time.as_secs_f64()) as u64
    }

    pub fn per_reading(&self, bytes: u64) -> f64 {
        rounded(bytes as f64 / self.readings as f64)
    }
}

impl Checkpoints {
    pub fn of(reports: &BTreeMap<u64, CheckpointReport>) -> Checkpoints {
        let phase = |time: fn(&CheckpointReport) -> Duration| Spread::of(reports.values().map(time));
        let state_bytes: u64 = reports.values().map(|report| report.state_bytes).sum();
        Checkpoints {
            count: reports.len(),
            alignment_seconds: phase(|report| report.alignment),
            pause_seconds: phase(|report| report.pause),
            upload_seconds: phase(|report| report.upload),
            decision_seconds: phase(|report| report.decision),
            commit_seconds: phase(|report| report.commit),
            total_seconds: phase(|report| report.total),
            mean_state_bytes: state_bytes / reports.len().max(1) as u64,
        }
    }
}

impl Recovery {
    pub fn of(report: &RecoveryReport) -> Recovery {
        Recovery { cause: report.cause.clone(), seconds: report.took.map(|took| rounded(took.as_secs_f64())) }
    }
}

impl Reads {
    fn of(reads: impl Iterator<Item = (Duration, usize)> + Clone) -> Reads {
        Reads { count: reads.clone().map(|(_, count)| count).sum(), seconds: Spread::of(reads.map(|(time, _)| time)) }
    }
}

pub(crate) fn size(batch: &Acknowledged) -> u64 {
    batch.offsets.end.abs_diff(batch.offsets.start)
}

pub(crate) fn rounded(number: f64) -> f64 {
    (number * 1000.0).round() / 1000.0
}
