//! What a billion readings cost, at a cloud's list prices.

use serde::Serialize;

use crate::report::rounded;

const MONTH_DAYS: f64 = 30.0;
const KEPT_DAYS: f64 = 35.0;
const DOLLARS_A_CORE_MONTH: f64 = 35.0;
/// Dollars for keeping a GB for a month.
pub(crate) const DISK_GB_MONTH: f64 = 0.08;
pub(crate) const BUCKET_GB_MONTH: f64 = 0.023;
const DOLLARS_A_GB_BETWEEN_ZONES: f64 = 0.02;

/// Dollars for a billion readings.
#[derive(Debug, PartialEq, Serialize)]
pub(crate) struct Price {
    cpu: f64,
    /// For 35 days of log.
    disk: f64,
    traffic: f64,
    total: f64,
}

impl Price {
    /// From what one reading takes, and the rent for the log of a billion. A byte for each reading is a GB for a billion.
    pub fn of(cpu_seconds: f64, monthly_rent: f64, bytes_between_zones: f64) -> Price {
        let cpu = cpu_seconds * 1e9 / (MONTH_DAYS * 86_400.0) * DOLLARS_A_CORE_MONTH;
        let disk = monthly_rent * KEPT_DAYS / MONTH_DAYS;
        let traffic = bytes_between_zones * DOLLARS_A_GB_BETWEEN_ZONES;
        let [cpu, disk, traffic, total] = [cpu, disk, traffic, cpu + disk + traffic].map(rounded);
        Price { cpu, disk, traffic, total }
    }
}

#[test]
fn the_first_release_cost_about_seventeen_dollars() {
    assert_eq!(
        Price::of(1.86e-6, 110.0 * DISK_GB_MONTH, 333.0),
        Price { cpu: 0.025, disk: 10.267, traffic: 6.66, total: 16.952 }
    );
}
