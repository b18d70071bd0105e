//! What the price leaves out, because no short run fills it: the job's history, and the ledger's tables that only grow.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use weir_clients::{Ledger, Target, block_on};
use weir_cluster::LedgerFiles;

use crate::Options;
use crate::price::{BUCKET_GB_MONTH, DISK_GB_MONTH, KEPT_DAYS, rent, request_dollars, traffic_dollars};
use crate::report::{Scale, rounded};
use crate::requests::Requests;

const READINGS_A_DAY: f64 = 8640.0;
const READINGS_AN_INTERVAL: f64 = 90.0;
const YEAR_DAYS: f64 = 365.0;
const DICTIONARY_LIFE: Duration = Duration::from_hours(24);

/// The sizes that these costs are worked out from.
#[derive(Default)]
pub(crate) struct Sizes {
    pub imported: Option<Imported>,
    /// One copy of the ledger's tables `intervals` and `rejects`, unless no interval has ended.
    pub ledger_bytes_per_reading: Option<f64>,
}

/// What the cluster kept once the history had been imported.
pub(crate) struct Imported {
    pub meters: usize,
    pub disk_bytes: u64,
    pub bucket_bytes: u64,
}

/// Dollars for a billion readings. What the run could not measure is null.
#[derive(Serialize)]
pub(crate) struct BesideThePrice {
    history_of_35_days: Option<HistoryCost>,
    /// For keeping their rows for a year, in the bucket or with every copy on a disk.
    year_of_ledger: Option<f64>,
    dictionaries: DictionaryCost,
}

/// For keeping the log's dictionaries of keys on the disks, and for sending them there.
#[derive(Debug, PartialEq, Serialize)]
struct DictionaryCost {
    /// The price takes them to serve only for as long as the run lasts.
    in_the_price: f64,
    /// If what the warm-up has stored serves for a day, as it would. Keys that came later count in full.
    over_a_day: f64,
}

impl DictionaryCost {
    fn of([all, early]: [f64; 2], copies: f64, run: Duration) -> DictionaryCost {
        let dollars = |bytes: f64| {
            rounded(rent(bytes * copies * DISK_GB_MONTH, KEPT_DAYS) + traffic_dollars(bytes * (copies - 1.0)))
        };
        let unused_share = 1.0 - run.div_duration_f64(DICTIONARY_LIFE).min(1.0);
        DictionaryCost { in_the_price: dollars(all), over_a_day: dollars(all - early.min(all) * unused_share) }
    }
}

#[derive(Serialize)]
struct HistoryCost {
    kept: f64,
    /// What workers read of it from the bucket, and all that they read from other zones. The run's price has that too.
    reads: f64,
    total: f64,
}

impl BesideThePrice {
    /// `crossing_reads` are the bytes for each reading that workers read from other zones. For `key_bytes`, see
    /// [`crate::settling::Settling::key_bytes`].
    pub fn of(
        options: &Options,
        sizes: &Sizes,
        scale: &Scale,
        requests: &Requests,
        crossing_reads: f64,
        key_bytes: [f64; 2],
    ) -> Self {
        let history = sizes.imported.as_ref().map(|Imported { meters, disk_bytes, bucket_bytes }| {
            let readings = *meters as f64 * f64::from(options.history_days) * READINGS_A_DAY;
            let monthly = (*disk_bytes as f64 * DISK_GB_MONTH + *bucket_bytes as f64 * BUCKET_GB_MONTH) / readings;
            let gets = request_dollars([("GET", requests.history_reads as f64)], scale.readings);
            let (kept, reads) = (rent(monthly, KEPT_DAYS), gets + traffic_dollars(crossing_reads));
            HistoryCost { kept: rounded(kept), reads: rounded(reads), total: rounded(kept + reads) }
        });
        let is_in_bucket = options.is_priced() && options.ledger_files != LedgerFiles::Stores;
        let gb_month = if is_in_bucket { BUCKET_GB_MONTH } else { options.copies() * DISK_GB_MONTH };
        let year = |bytes: f64| rounded(rent(bytes * gb_month, YEAR_DAYS));
        BesideThePrice {
            history_of_35_days: history,
            year_of_ledger: sizes.ledger_bytes_per_reading.map(year),
            dictionaries: DictionaryCost::of(key_bytes, options.copies(), options.traffic.duration()),
        }
    }
}

/// A run sees the end of an interval far sooner than real meters do, so its rows count at their usual rate.
pub(crate) fn measure_ledger(target: &Target, options: &Options, readings: u64) -> Result<Option<f64>> {
    let sql = "SELECT count(*), pg_relation_size('intervals'), pg_relation_size('rejects') FROM intervals";
    let read = |row: &weir_clients::Row| Ok([row.get::<f64>(0)?, row.get(1)?, row.get(2)?]);
    let answer = block_on(async |_| Ledger::new(target, 0).query(sql, read).await)?;
    let &[rows, intervals, rejects] = answer.first().context("the ledger does not tell its size")?;
    let readings_a_row = if options.traffic.quarter_hourly { 1.0 } else { READINGS_AN_INTERVAL };
    Ok((rows > 0.0).then(|| intervals / rows / readings_a_row + rejects / readings as f64))
}

#[test]
fn only_the_keys_of_the_warm_up_are_spread_over_a_day() {
    let cost = |bytes| DictionaryCost::of(bytes, 3.0, Duration::from_hours(6));
    assert_eq!(cost([1.0, 1.0]), DictionaryCost { in_the_price: 0.32, over_a_day: 0.08 });
    assert_eq!(cost([1.0, 0.0]), DictionaryCost { in_the_price: 0.32, over_a_day: 0.32 });
}
