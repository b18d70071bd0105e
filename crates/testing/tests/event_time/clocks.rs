//! Clocks that are wrong: a machine's, which must change nothing, and a producer's.

use std::time::Duration;

use weir_testing::{TestCluster, run_with};

use crate::watermarks::{counting, send_times};
use crate::{SECOND, advance, settings};

const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;

/// Sends what a producer whose clock says `time` would.
async fn send_at(cluster: &TestCluster, time: i64) {
    cluster.set_timestamp_ms(time);
    send_times(cluster, &[(0, time)]).await;
}

fn start_of(cluster: &TestCluster) -> i64 {
    cluster.simulation().host().wall_clock_ms() / 1000 * 1000
}

#[test]
fn the_machines_clocks_change_no_result() {
    for error_ms in [-2 * HOUR_MS, 0, 2 * YEAR_MS] {
        run_with(settings(), counting(Duration::MAX), async move |cluster| {
            let start = start_of(cluster);
            cluster.machines().iter().for_each(|machine| machine.jump_clock(error_ms));
            send_at(cluster, start).await;
            send_times(cluster, &[(0, start + YEAR_MS)]).await;
            advance(cluster, "events", start + 1000).await;
            let expected = [format!("1 from {start}"), format!("future {}", start + YEAR_MS)];
            assert_eq!(cluster.rows("lines").await, expected, "with clocks that are off by {error_ms} ms");
        });
    }
}

#[test]
fn a_producer_whose_clock_is_far_ahead_makes_no_other_record_late() {
    run_with(settings(), counting(10 * SECOND), async |cluster| {
        let start = start_of(cluster);
        for time in (0..30).map(|second| start + 1000 * second) {
            send_at(cluster, time).await;
            send_at(cluster, time + YEAR_MS).await;
            send_at(cluster, time + YEAR_MS + 1).await;
            cluster.simulation().sleep(SECOND).await;
        }
        cluster.crash_a_machine();
        cluster.simulation().sleep(60 * SECOND).await;
        send_at(cluster, start + 30_000).await;
        let expected: Vec<_> = (0..30).map(|second| format!("1 from {}", start + 1000 * second)).collect();
        assert_eq!(cluster.rows("lines").await, expected);
    });
}

#[test]
fn time_goes_on_after_a_long_silence_and_no_record_is_lost() {
    run_with(settings(), counting(10 * SECOND), async |cluster| {
        let (evening, morning) = (start_of(cluster), start_of(cluster) + 12 * HOUR_MS);
        for time in [evening, morning, morning + 5000] {
            send_at(cluster, time).await;
        }
        cluster.commit().await;
        cluster.crash_a_machine();
        send_at(cluster, morning + 45_000).await;
        cluster.simulation().sleep(40 * SECOND).await;
        let expected = [evening, morning, morning + 5000].map(|time| format!("1 from {time}"));
        assert_eq!(cluster.rows("lines").await, expected);
    });
}

#[test]
fn a_burst_from_a_clock_that_is_years_ahead_or_counts_microseconds_moves_nothing() {
    run_with(settings(), counting(10 * SECOND), async |cluster| {
        let start = start_of(cluster);
        send_at(cluster, start).await;
        for time in [start + 70 * YEAR_MS, start + 70 * YEAR_MS + HOUR_MS, 1000 * start, 1000 * (start + 1000)] {
            send_at(cluster, time).await;
        }
        cluster.simulation().sleep(60 * SECOND).await;
        send_at(cluster, start + 1000).await;
        let rejected = [start, start + 1000].map(|time| format!("future {}", 1000 * time));
        assert_eq!(cluster.rows("lines").await, [&[format!("1 from {start}")], &rejected[..]].concat());
    });
}
