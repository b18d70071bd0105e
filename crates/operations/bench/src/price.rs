//! What a billion readings cost, at a cloud's list prices.

use serde::Serialize;

use crate::report::rounded;

const MONTH_DAYS: f64 = 30.0;
pub(crate) const KEPT_DAYS: f64 = 35.0;
const DOLLARS_A_CORE_MONTH: f64 = 35.0;
/// Dollars for keeping a GB for a month.
pub(crate) const DISK_GB_MONTH: f64 = 0.08;
pub(crate) const BUCKET_GB_MONTH: f64 = 0.023;
const DOLLARS_A_GB_BETWEEN_ZONES: f64 = 0.02;
const DOLLARS_A_THOUSAND_PUTS: f64 = 0.005;
const DOLLARS_A_THOUSAND_GETS: f64 = 0.0004;

/// Dollars for a billion readings.
#[derive(Debug, PartialEq, Serialize)]
pub(crate) struct Price {
    cpu: f64,
    /// For 35 days of log.
    disk: f64,
    traffic: f64,
    /// Likewise for 35 days of log, and for the ledger's objects.
    #[serde(skip_serializing_if = "Option::is_none")]
    bucket: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    requests: Option<f64>,
    total: f64,
}

impl Price {
    /// From what one reading takes, and the rent for the log of a billion. A byte for each reading is a GB for a billion.
    pub fn of(cpu_seconds: f64, monthly_rent: f64, bytes_between_zones: f64) -> Price {
        let cpu = cpu_seconds * 1e9 / (MONTH_DAYS * 86_400.0) * DOLLARS_A_CORE_MONTH;
        let (disk, traffic) = (rent(monthly_rent, KEPT_DAYS), traffic_dollars(bytes_between_zones));
        let [cpu, disk, traffic, total] = [cpu, disk, traffic, cpu + disk + traffic].map(rounded);
        Price { cpu, disk, traffic, bucket: None, requests: None, total }
    }

    /// Adds a bucket that keeps so many bytes of each reading, and the dollars for its `requests`.
    pub fn with_bucket(self, kept_bytes: f64, requests: f64) -> Price {
        let [bucket, requests] = [rent(kept_bytes * BUCKET_GB_MONTH, KEPT_DAYS), requests].map(rounded);
        Price { bucket: Some(bucket), requests: Some(requests), total: rounded(self.total + bucket + requests), ..self }
    }
}

pub(crate) fn rent(monthly: f64, days: f64) -> f64 {
    monthly * days / MONTH_DAYS
}

pub(crate) fn traffic_dollars(bytes_between_zones: f64) -> f64 {
    bytes_between_zones * DOLLARS_A_GB_BETWEEN_ZONES
}

/// For a billion readings, if so many `readings` took so many requests of each kind.
pub(crate) fn request_dollars<'a>(requests: impl IntoIterator<Item = (&'a str, f64)>, readings: u64) -> f64 {
    let a_thousand = |kind| match kind {
        "DELETE" => 0.0,
        "GET" | "HEAD" => DOLLARS_A_THOUSAND_GETS,
        _ => DOLLARS_A_THOUSAND_PUTS,
    };
    requests.into_iter().map(|(kind, count)| a_thousand(kind) * count / 1000.0).sum::<f64>() * 1e9 / readings as f64
}

#[test]
fn a_bucket_adds_its_rent_and_its_requests() {
    let requests = request_dollars([("PUT", 10.0), ("LIST", 2.0), ("GET", 25.0), ("DELETE", 1.0)], 400_000);
    assert_eq!(
        Price::of(0.0, 0.0, 50.0).with_bucket(4.0, requests),
        Price { cpu: 0.0, disk: 0.0, traffic: 1.0, bucket: Some(0.107), requests: Some(0.175), total: 1.282 }
    );
}

#[test]
fn the_first_release_cost_about_seventeen_dollars() {
    assert_eq!(
        Price::of(1.86e-6, 110.0 * DISK_GB_MONTH, 333.0),
        Price { cpu: 0.025, disk: 10.267, traffic: 6.66, bucket: None, requests: None, total: 16.952 }
    );
}
