//! The parts of a report that say where the price comes from, and whether it counts.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use weir_cluster::{LedgerFiles, Settings};
use weir_store::SWEEP_REST_PER_PAGE;

use crate::Options;
use crate::price::KEPT_DAYS;
use crate::report::{Scale, SentPerReading, rounded};
use crate::requests::Requests;

const WORST_LAG_SECONDS: f64 = 2.0;
const ACKNOWLEDGEMENT_SECONDS: f64 = 0.3;

/// Whether the price of a run counts. One with a wrong bill has no report at all.
#[derive(Debug, PartialEq, Serialize)]
pub(crate) struct Validity {
    counts: bool,
    why_not: Vec<String>,
}

impl Validity {
    /// There is no lag without a job.
    pub fn of(worst_lag_seconds: Option<f64>, acknowledgement_p99_seconds: f64) -> Validity {
        let over = |what, seconds: f64, limit| {
            (seconds > limit).then(|| format!("{what} {seconds} s, which is over {limit} s"))
        };
        let why_not = [
            match worst_lag_seconds {
                Some(seconds) => over("the worst lag was", seconds, WORST_LAG_SECONDS),
                None => Some("nothing was billed".to_owned()),
            },
            over("acknowledgements at p99 took", acknowledgement_p99_seconds, ACKNOWLEDGEMENT_SECONDS),
        ];
        let why_not = Vec::from_iter(why_not.into_iter().flatten());
        Validity { counts: why_not.is_empty(), why_not }
    }
}

/// What a run has asked of its bucket.
#[derive(Serialize)]
pub(crate) struct BucketFigures {
    /// By role and kind. These are what is priced.
    requests: BTreeMap<String, BTreeMap<String, f64>>,
    requests_per_million_readings: BTreeMap<String, f64>,
    log_kept_bytes_per_reading: f64,
    ledger: LedgerObjects,
    pub whole_run: Option<WholeRun>,
}

/// What the ledger's objects take once the cluster has run for over a day, which no run does.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct LedgerObjects {
    /// With the state that shares an object with rows.
    written_bytes_per_reading: f64,
    /// For as long as their changes are kept, for the day after their last use, and until a sweep comes.
    kept_days: f64,
    /// By the sweeps, which list them all. These are priced beside the run's own.
    pub lists_per_second: f64,
}

impl LedgerObjects {
    pub fn of(options: &Options, scale: &Scale, requests: &Requests) -> LedgerObjects {
        /// An object's day of grace ends on the hour.
        const GRACE: Duration = Duration::from_mins(24 * 60 + 30);
        let has_rows = options.ledger_files == LedgerFiles::All;
        let puts = |role| requests.of(role).filter(|(kind, _)| *kind == "PUT").map(|(_, count)| count).sum::<f64>();
        let objects = puts("ledger") + if has_rows { puts("worker") } else { 0.0 };
        let bytes = requests.merged_bytes + if has_rows { requests.workers_bytes } else { 0 };
        let needed = Settings::default().kept_changes + GRACE;
        // A sweep lists 1,000 objects a request. It comes every six checkpoints, or after its rest.
        let pages = objects * needed.div_duration_f64(scale.time) / 1000.0;
        let period = (6 * options.interval).max(SWEEP_REST_PER_PAGE.mul_f64(pages));
        let kept = needed + period / 2;
        LedgerObjects {
            written_bytes_per_reading: scale.per_reading(bytes),
            kept_days: rounded(kept.as_secs_f64() / 86_400.0),
            lists_per_second: rounded(pages / period.as_secs_f64()),
        }
    }

    /// The bytes of each reading that would cost as much if they were kept as long as the log.
    pub fn as_log_bytes(&self) -> f64 {
        self.written_bytes_per_reading * self.kept_days / KEPT_DAYS
    }
}

/// From the cluster's start to the end of the check of the bills, to compare with the bucket's own figures.
#[derive(Serialize)]
pub(crate) struct WholeRun {
    requests: BTreeMap<String, u64>,
    /// By the bucket's listing, with snapshots and history.
    kept_bytes: u64,
}

impl BucketFigures {
    pub fn of(scale: &Scale, priced: &Requests, kept_bytes: f64, ledger: LedgerObjects) -> BucketFigures {
        let mut requests = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((role, kind), &count) in priced.counts.iter().filter(|(_, count)| **count != 0.0) {
            requests.entry(role.clone()).or_default().insert(kind.clone(), rounded(count));
        }
        let per_million = |(kind, count): (&str, f64)| (kind.to_owned(), rounded(count * 1e6 / scale.readings as f64));
        BucketFigures {
            requests,
            requests_per_million_readings: priced.by_kind().into_iter().map(per_million).collect(),
            log_kept_bytes_per_reading: rounded(kept_bytes),
            ledger,
            whole_run: None,
        }
    }
}

impl WholeRun {
    pub fn of(all: &Requests, kept_bytes: u64) -> WholeRun {
        let requests = all.by_kind().into_iter().map(|(kind, count)| (kind.to_owned(), count as u64));
        WholeRun { requests: requests.collect(), kept_bytes }
    }
}

/// Two purposes that each share their connections. The second of each pair is what the first leaves.
#[derive(Serialize)]
pub(crate) struct Writes {
    /// At the rate of the recoding after the run.
    recoded_log: SentPerReading,
    log_flushes: SentPerReading,
    /// By the size that the checkpoints report, less what has gone to the bucket.
    snapshots: SentPerReading,
    ledger_rows: SentPerReading,
}

impl Writes {
    /// All are for one reading. `recoded` is in all and between zones, and `snapshots` has all copies on the stores.
    pub fn of(log: SentPerReading, recoded: [f64; 2], workers: SentPerReading, snapshots: f64) -> Writes {
        let share = (snapshots / workers.sent_bytes_per_reading).clamp(0.0, 1.0);
        let share = if share.is_finite() { share } else { 0.0 };
        let [recoded_log, log_flushes] = split(log, recoded);
        let of_snapshots =
            [workers.sent_bytes_per_reading, workers.bytes_between_zones_per_reading].map(|it| it * share);
        let [snapshots, ledger_rows] = split(workers, of_snapshots);
        Writes { recoded_log, log_flushes, snapshots, ledger_rows }
    }
}

fn split(whole: SentPerReading, [bytes, crossing]: [f64; 2]) -> [SentPerReading; 2] {
    let rest = [whole.sent_bytes_per_reading - bytes, whole.bytes_between_zones_per_reading - crossing];
    [[bytes, crossing], rest].map(|[bytes, crossing]| SentPerReading {
        sent_bytes_per_reading: rounded(bytes),
        bytes_between_zones_per_reading: rounded(crossing),
    })
}

#[test]
fn a_run_counts_only_within_both_limits_and_with_bills() {
    let runs = [(Some(2.0), 0.3), (Some(2.001), 0.3), (Some(2.0), 0.301), (None, 0.1)];
    assert_eq!(runs.map(|(lag, wait)| Validity::of(lag, wait).counts), [true, false, false, false]);
    assert_eq!(Validity::of(Some(2.5), 0.1).why_not, ["the worst lag was 2.5 s, which is over 2 s"]);
}
