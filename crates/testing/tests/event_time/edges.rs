//! Records that come just as the watermark stands on an edge, and times at the ends of the range.

use std::ops::RangeInclusive;
use std::time::Duration;

use weir::{Pipeline, Watermarks, Windows};
use weir_testing::{TestCluster, run_with};

use crate::event_time::{Event, advance, read, send, settings, write};

/// The earliest time that is not late from the start.
const EARLIEST: i64 = -(1 << 60);

fn watermarks() -> Watermarks {
    Watermarks::with_lateness(Duration::ZERO).idle_after(Duration::MAX)
}

fn counting(windows: Windows) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let (events, rejected) = read(pipeline, "events", watermarks());
        let counts = events.filter(|it| it.key >= 0).window("counts", windows, |it| (it.key, 1), |a, b| *a += b);
        let lines =
            counts.into_stream().map(|(_, (key, it, count))| format!("{key}: {count} in {:?}", it.start..it.end));
        write(pipeline, [lines, rejected]);
    }
}

/// Even keys are on the left, and each joins the odd key after it.
fn joining(within: RangeInclusive<i64>) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let (events, rejected) = read(pipeline, "events", watermarks());
        let (lefts, rights) = events.filter(|it| it.key >= 0).tee();
        let (lefts, rights) = (lefts.filter(|it| it.key % 2 == 0), rights.filter(|it| it.key % 2 == 1));
        let split = |event: Event| (event.key / 2, event.time);
        let pairs = lefts.interval_join("join", rights, within.clone(), split, split, |a, b| format!("{a} with {b}"));
        write(pipeline, [pairs.into_stream().map(|(_, (_, line))| line), rejected]);
    }
}

/// Sends pairs of key and time, and then moves the watermark.
async fn step(cluster: &TestCluster, events: &[(i64, i64)], watermark: i64) {
    send(cluster, "events", events.iter().map(|&(key, time)| (0, Event { id: time, time, key }))).await;
    advance(cluster, "events", watermark).await;
    cluster.commit().await;
}

#[test]
fn a_record_joins_open_sessions_and_never_one_that_has_fired() {
    run_with(settings(), counting(Windows::sessions(Duration::from_millis(100))), async |cluster| {
        step(cluster, &[(0, -100), (0, 99), (1, -99), (1, 99)], 0).await;
        step(cluster, &[(0, -1), (0, 0), (1, 0)], 1000).await;
        let lines = ["0: 1 in -100..0", "0: 2 in 0..199", "1: 3 in -99..199", "late -1"];
        assert_eq!(cluster.rows("lines").await, lines);
    });
}

#[test]
fn a_join_keeps_a_record_for_its_very_last_partner() {
    run_with(settings(), joining(-20..=30), async |cluster| {
        step(cluster, &[(0, -30), (0, -31), (3, -20), (3, -21)], 0).await;
        step(cluster, &[(1, 0), (1, 1), (2, 0), (2, 1)], 1000).await;
        assert_eq!(cluster.rows("lines").await, ["-30 with 0", "0 with -20"]);
    });
}

#[test]
fn the_earliest_time_and_the_widest_bounds_do_not_overflow() {
    run_with(settings(), joining(i64::MIN..=i64::MAX), async |cluster| {
        step(cluster, &[(0, EARLIEST), (3, EARLIEST)], 0).await;
        step(cluster, &[(1, 5), (2, 5)], 1000).await;
        assert_eq!(cluster.rows("lines").await, [format!("{EARLIEST} with 5"), format!("5 with {EARLIEST}")]);
    });
    let windows = Windows::sliding(Duration::from_millis(1 << 60), Duration::from_millis(1 << 59));
    run_with(settings(), counting(windows), async |cluster| {
        step(cluster, &[(0, EARLIEST), (0, -1)], 0).await;
        let lines = [format!("0: 1 in {}..{}", EARLIEST / 2 * 3, EARLIEST / 2), format!("0: 2 in {EARLIEST}..0")];
        assert_eq!(cluster.rows("lines").await, lines);
    });
}
