//! Every meter closes its interval at the same moment, and all of them pay into two accounts.

use std::time::Duration;

use weir::Settings;
use weir_billing::billing;
use weir_testing::{TestCluster, run_with};

/// 2027-01-01T00:00:00Z.
const NEW_YEAR: i64 = 1_798_761_600;
const METERS: i64 = 5000;

async fn send_readings(cluster: &TestCluster, interval: i64) {
    let at = NEW_YEAR + 900 * interval;
    let reading = |meter: i64| (meter.to_string(), format!(r#"{{"meter":{meter},"at":{at},"milli_wh":1}}"#));
    cluster.set_time_ms(at * 1000);
    cluster.send_all("readings", (0..METERS).map(reading)).await;
}

async fn expect_closed(cluster: &TestCluster, intervals: i64) {
    assert_eq!(cluster.rows("intervals").await.len() as i64, METERS * intervals);
    let (bills, readings) = (cluster.rows("bills").await, METERS / 2 * (intervals + 1));
    assert!((0..2).all(|account| bills[account].starts_with(&format!("{account} 202701 {readings} "))), "{bills:?}");
}

#[test]
fn all_intervals_close_at_once_and_again_after_an_hours_backlog_without_a_rollback() {
    let interval = Duration::from_secs(2);
    let settings = Settings { workers: 5, interval, memory_budget: 64 << 10, ..Settings::default() };
    run_with(settings, billing, async move |cluster| {
        let period = format!(r#""from":{NEW_YEAR},"until":{}"#, NEW_YEAR + 86_400);
        let contract = |meter: i64| format!(r#"{{"meter":{meter},{period},"account":{},"tariff":3}}"#, meter % 2);
        cluster.send_all("contracts", (0..METERS).map(|meter| (meter.to_string(), contract(meter)))).await;
        cluster.send("prices", "3", format!(r#"{{"tariff":3,{period},"price":1}}"#)).await;
        send_readings(cluster, 0).await;
        cluster.commit().await;
        send_readings(cluster, 1).await;
        expect_closed(cluster, 1).await;
        assert_eq!(cluster.report().await.unwrap().recoveries.len(), 1);

        let processes = cluster.machines().iter().flat_map(|machine| machine.processes());
        let workers: Vec<_> = processes.filter(|process| process.name().starts_with("worker")).collect();
        workers.iter().for_each(|worker| worker.stop());
        for interval in 2..6 {
            send_readings(cluster, interval).await;
        }
        cluster.simulation().sleep(interval).await;
        let recoveries = cluster.report().await.unwrap().recoveries.len();
        workers.iter().for_each(|worker| worker.start());
        expect_closed(cluster, 5).await;
        assert_eq!(cluster.report().await.unwrap().recoveries.len(), recoveries);
    });
}
