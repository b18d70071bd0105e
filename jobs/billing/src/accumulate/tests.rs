//! A total that would not fit its column stops the job. That takes billions of readings, so these import a full bill.

use std::time::Duration;

use weir::import::Import;
use weir::{Job, Settings};
use weir_engine::import::{build_share, publish};
use weir_testing::{TestCluster, run_with};

use super::{Bill, BillKey};
use crate::billing;
use crate::units::{Account, Charge, Usage};

/// 2027-01-01T00:00:00Z.
const NEW_YEAR: i64 = 1_798_761_600;
/// The column has 38 digits, which is less than 128 bits can hold.
const MOST_CHARGE: i128 = 10i128.pow(38) - 1;
const NINES: &str = "99999999999999999999999999.999999999999";

#[test]
fn too_many_readings_stop_the_job() {
    check(total(i64::MAX - 1, 0, 0), 1, "9223372036854775807 1 0.000000000001", "no longer fits");
}

#[test]
fn too_much_energy_stops_the_job_in_either_direction() {
    check(total(0, i64::MAX - 1, 0), 1, "1 9223372036854775807 0.000000000001", "no longer fits");
    check(total(0, i64::MIN + 1, 0), -1, "1 -9223372036854775808 -0.000000000001", "no longer fits");
}

#[test]
fn too_large_a_charge_stops_the_job_in_either_direction() {
    check(total(0, 0, MOST_CHARGE - 1), 1, &format!("1 1 {NINES}"), "38 digits");
    check(total(0, 0, 1 - MOST_CHARGE), -1, &format!("1 -1 -{NINES}"), "38 digits");
}

fn total(readings: i64, milli_wh: i64, amount: i128) -> Charge {
    Charge { usage: Usage { readings, milli_wh }, amount }
}

/// One reading of `milli_wh` brings `total` to `fullest`. Another must fail the job with `error`, and never be committed.
fn check(total: Charge, milli_wh: i64, fullest: &str, error: &'static str) {
    let row = format!("5 202701 {fullest} ");
    run_with(Settings { awaits_import: true, ..Settings::default() }, billing, async move |cluster| {
        import_bill(cluster, total).await;
        cluster.set_timestamp_ms(NEW_YEAR * 1000);
        let period = format!(r#""tariff":3,"from":{NEW_YEAR},"until":{}"#, NEW_YEAR + 900);
        cluster.send("contracts", "17", format!(r#"{{"meter":17,"account":5,{period}}}"#)).await;
        cluster.send("prices", "3", format!(r#"{{"price":1,{period}}}"#)).await;
        let reading = |at: i64| format!(r#"{{"meter":17,"at":{at},"milli_wh":{milli_wh}}}"#);

        cluster.send("readings", "17", reading(NEW_YEAR)).await;
        let bills = cluster.rows("bills").await;
        assert!(matches!(&bills[..], [bill] if bill.starts_with(&row)), "{bills:?}");

        cluster.expect_failures();
        cluster.send("readings", "17", reading(NEW_YEAR + 10)).await;
        let covering = cluster.simulation().host().timeout(Duration::from_secs(50), cluster.rows("bills")).await;
        assert!(covering.is_err(), "it was billed: {covering:?}");
        let recoveries = cluster.report().await.unwrap().recoveries;
        assert!(recoveries.iter().any(|recovery| recovery.cause.contains(error)), "{recoveries:?}");
    });
}

async fn import_bill(cluster: &TestCluster, total: Charge) {
    let fill = async |import: &Import| {
        import.state::<BillKey, Bill>("accumulate/bills")?.insert((Account(5), 202701), Bill { total, posted: None });
        Ok(())
    };
    let (share, _holds) = build_share(&cluster.tool(), &Job::new(billing), (0, 1), |_| (), fill).await.unwrap();
    publish(&cluster.tool(), [share]).await.unwrap();
}
