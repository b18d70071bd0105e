//! Clocks that are wrong: a machine's, which must change nothing, and a producer's.

use std::time::Duration;

use weir::Watermarks;
use weir_testing::{TestCluster, run_with};

use crate::event_time::watermarks::{counting, counting_by, send_times};
use crate::event_time::{SECOND, advance, rescale, settings};

const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;

/// Sends what a producer whose clock says `time` would.
async fn send_at(cluster: &TestCluster, time: i64) {
    cluster.set_timestamp_ms(time);
    send_times(cluster, &[(0, time)]).await;
}

/// Moves all of Weir's clocks. No watermark passes them.
fn jump_clocks(cluster: &TestCluster, by_ms: i64) {
    cluster.machines().iter().for_each(|machine| machine.jump_clock(by_ms));
}

fn start_of(cluster: &TestCluster) -> i64 {
    cluster.simulation().host().wall_clock_ms() / 1000 * 1000
}

#[test]
fn the_machines_clocks_change_no_result() {
    for error_ms in [-2 * HOUR_MS, 0, 2 * YEAR_MS] {
        run_with(settings(), counting(Duration::MAX), async move |cluster| {
            let start = start_of(cluster);
            jump_clocks(cluster, error_ms);
            send_at(cluster, start).await;
            send_times(cluster, &[(0, start + YEAR_MS)]).await;
            cluster.simulation().sleep(SECOND).await;
            advance(cluster, "events", start + 1000).await;
            if error_ms < 0 {
                // Clocks that are slow hold the watermark back until they are set.
                assert_eq!(cluster.rows("lines").await, [format!("future {}", start + YEAR_MS)]);
                jump_clocks(cluster, -error_ms);
                advance(cluster, "events", start + 1000).await;
            }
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
        let (evening, morning) = (start_of(cluster) - 13 * HOUR_MS, start_of(cluster) - HOUR_MS);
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

/// Sends a record for each of the first `seconds`, as they pass, and expects each window but the last to have its own.
async fn expect_punctual_records_to_count(cluster: &TestCluster, start: i64, seconds: i64, before: &[String]) {
    let times = (0..seconds).map(|second| start + 1000 * second);
    for time in times.clone() {
        send_at(cluster, time).await;
        cluster.simulation().sleep(SECOND).await;
    }
    cluster.simulation().sleep(30 * SECOND).await;
    let expected: Vec<_> = times.take(seconds as usize - 1).map(|time| format!("1 from {time}")).collect();
    assert_eq!(cluster.rows("lines").await, [before, &expected].concat());
}

#[test]
fn the_jobs_very_first_record_may_be_from_the_far_future() {
    run_with(settings(), counting(10 * SECOND), async |cluster| {
        let start = start_of(cluster);
        send_at(cluster, start + YEAR_MS).await;
        cluster.simulation().sleep(30 * SECOND).await;
        cluster.crash_a_machine();
        cluster.simulation().sleep(60 * SECOND).await;
        expect_punctual_records_to_count(cluster, start, 3, &[]).await;
    });
}

#[test]
fn so_may_the_only_record_of_another_partition() {
    run_with(settings(), counting(10 * SECOND), async |cluster| {
        let start = start_of(cluster);
        cluster.set_timestamp_ms(start + YEAR_MS);
        send_times(cluster, &[(1, start + YEAR_MS)]).await;
        expect_punctual_records_to_count(cluster, start, 3, &[]).await;
        cluster.set_timestamp_ms(start + YEAR_MS);
        send_times(cluster, &[(1, start + YEAR_MS + 1)]).await;
        cluster.simulation().sleep(30 * SECOND).await;
        assert_eq!(cluster.report().await.unwrap().watermark_ms, Some(start + 2000));
    });
}

#[test]
fn a_first_record_from_a_clock_that_was_never_set_does_not_hold_the_job_for_weeks() {
    run_with(settings(), counting(10 * SECOND), async |cluster| {
        send_at(cluster, 1000).await;
        expect_punctual_records_to_count(cluster, start_of(cluster), 20, &["1 from 1000".to_owned()]).await;
    });
}

#[test]
fn nor_does_it_make_the_other_partitions_wait_that_long() {
    run_with(settings(), counting(Duration::MAX), async |cluster| {
        let start = start_of(cluster);
        send_times(cluster, &[(0, 1000), (1, start), (2, start), (3, start)]).await;
        cluster.commit().await;
        let end = start + 2 * HOUR_MS;
        for time in (start..=end).step_by(600_000) {
            cluster.set_timestamp_ms(time);
            advance(cluster, "events", time).await;
            jump_clocks(cluster, 600_000);
        }
        assert_eq!(cluster.rows("lines").await, ["1 from 1000".to_owned(), format!("3 from {start}")]);
    });
}

/// A punctual producer's records all count, though another writes `strays` among them: each a partition, and how far
/// ahead its time and its timestamp are. They come `after` so many of the punctual ones.
fn expect_strays_to_move_nothing(after: i64, strays: Vec<(u32, i64, i64)>) {
    run_with(settings(), counting(10 * SECOND), async move |cluster| {
        let start = start_of(cluster);
        let punctual = |seconds: std::ops::Range<i64>| seconds.map(|second| start + 1000 * second);
        for time in punctual(0..after) {
            send_at(cluster, time).await;
            cluster.simulation().sleep(SECOND).await;
        }
        for (partition, time, timestamp) in strays {
            cluster.set_timestamp_ms(start + timestamp);
            send_times(cluster, &[(partition, start + time)]).await;
        }
        cluster.simulation().sleep(30 * SECOND).await;
        let now = (start_of(cluster) - start) / 1000;
        for time in punctual(now..now + 3) {
            send_at(cluster, time).await;
            cluster.simulation().sleep(SECOND).await;
        }
        cluster.simulation().sleep(30 * SECOND).await;
        let lines = cluster.rows("lines").await;
        assert!(punctual(now..now + 2).all(|time| lines.contains(&format!("1 from {time}"))), "{lines:?}");
    });
}

#[test]
fn a_wrong_timestamp_vouches_for_nothing() {
    expect_strays_to_move_nothing(15, vec![(0, 15_000, YEAR_MS), (0, YEAR_MS, YEAR_MS)]);
}

#[test]
fn leaps_that_bear_each_other_out_are_not_followed_past_the_time_of_day() {
    let from_one_clock = |times: Vec<i64>| times.into_iter().map(|time| (0, time, time)).collect();
    expect_strays_to_move_nothing(15, from_one_clock(vec![YEAR_MS, YEAR_MS + 24 * HOUR_MS]));
    expect_strays_to_move_nothing(15, from_one_clock((0..100).map(|second| 3 * HOUR_MS + 1000 * second).collect()));
    expect_strays_to_move_nothing(15, from_one_clock((1..100).map(|step| step * (HOUR_MS - 10_000)).collect()));
}

#[test]
fn two_of_the_jobs_first_records_may_be_from_the_future() {
    for ahead in [3 * HOUR_MS, YEAR_MS] {
        expect_strays_to_move_nothing(0, vec![(0, ahead, ahead), (0, ahead + 1000, ahead + 1000)]);
        expect_strays_to_move_nothing(0, vec![(0, ahead, ahead), (1, ahead, ahead)]);
    }
}

#[test]
fn so_may_any_number_of_them() {
    expect_strays_to_move_nothing(0, (0..100).map(|second| YEAR_MS + 1000 * second).map(|it| (0, it, it)).collect());
}

#[test]
fn machines_that_are_a_year_behind_all_records_only_delay_results_until_they_are_set() {
    run_with(settings(), counting(10 * SECOND), async |cluster| {
        let start = start_of(cluster) + YEAR_MS;
        let times = |seconds: std::ops::Range<i64>| seconds.map(|second| start + 1000 * second);
        for time in times(0..20) {
            send_at(cluster, time).await;
            cluster.simulation().sleep(SECOND).await;
        }
        cluster.commit().await;
        jump_clocks(cluster, YEAR_MS);
        let before: Vec<_> = times(0..20).map(|time| format!("1 from {time}")).collect();
        expect_punctual_records_to_count(cluster, start + 20_000, 2, &before).await;
    });
}

#[test]
fn a_clock_that_is_just_over_the_limit_ahead_does_not_take_the_watermark_to_that_limit() {
    run_with(settings(), counting(10 * SECOND), async |cluster| {
        for ahead in [0, HOUR_MS + 20_000] {
            for _ in 0..60 {
                send_at(cluster, start_of(cluster) + ahead).await;
                cluster.simulation().sleep(SECOND).await;
            }
        }
        send_at(cluster, start_of(cluster)).await;
        expect_none_late(cluster).await;
    });
}

async fn expect_none_late(cluster: &TestCluster) {
    let late = cluster.rows("lines").await.iter().filter(|line| line.starts_with("late")).count();
    assert!(late == 0, "{late} punctual records were late");
}

#[test]
fn one_slow_clock_does_not_make_a_busy_partition_idle() {
    let watermarks = Watermarks::with_lateness(Duration::ZERO).idle_after(5 * SECOND).most_ahead(10 * SECOND);
    for slow in 0..5 {
        run_with(settings(), counting_by(watermarks), async move |cluster| {
            cluster.machines()[slow].jump_clock(-HOUR_MS);
            let start = start_of(cluster);
            for second in 0..60 {
                if second == 50 {
                    cluster.machines()[slow].jump_clock(HOUR_MS);
                }
                let time = start + 1000 * second;
                send_times(cluster, &[(0, time), (1, time - 3000), (2, time), (3, time)]).await;
                cluster.simulation().sleep(SECOND).await;
            }
            expect_none_late(cluster).await;
            // The report has what the workers said at their last poll, so it may lag by that much. It must not overshoot.
            let (simulation, due) = (cluster.simulation(), Some(start + 56_000));
            let reported = async {
                loop {
                    match cluster.report().await.unwrap().watermark_ms {
                        watermark if watermark >= due => return watermark,
                        _ => simulation.sleep(SECOND / 100).await,
                    }
                }
            };
            assert_eq!(simulation.within(SECOND / 2, "the next poll", reported).await, due);
        });
    }
}

#[test]
fn times_that_were_far_ahead_when_they_were_appended_are_not_believed_once_they_have_passed() {
    for (punctual, have_timestamps) in [(0, true), (2, true), (2, false)] {
        run_with(settings(), counting(10 * SECOND), async move |cluster| {
            cluster.commit().await;
            rescale(cluster, 0);
            let start = start_of(cluster);
            for time in [0, 1000].into_iter().take(punctual).chain([3 * HOUR_MS, 3 * HOUR_MS + 60_000]) {
                cluster.set_timestamp_ms(if have_timestamps { start + time } else { -1 });
                send_times(cluster, &[(0, start + time)]).await;
            }
            // The job comes back a day later, or its workers' clocks say so.
            jump_clocks(cluster, 24 * HOUR_MS);
            rescale(cluster, 5);
            cluster.commit().await;
            cluster.simulation().sleep(30 * SECOND).await;
            send_at(cluster, start + 62_000).await;
            expect_none_late(cluster).await;

            // Those records still count, when their time has truly come.
            jump_clocks(cluster, 600_000);
            for time in [24 * HOUR_MS, 24 * HOUR_MS + 600_000] {
                send_at(cluster, start + time).await;
            }
            cluster.simulation().sleep(30 * SECOND).await;
            assert!(cluster.rows("lines").await.contains(&format!("1 from {}", start + 3 * HOUR_MS)));
        });
    }
}

#[test]
fn one_right_clock_shows_a_producers_to_be_wrong_though_the_other_is_slow() {
    // The records are appended by the one clock, and read by the other.
    for [broker, worker] in [[-24 * HOUR_MS, 0], [0, -24 * HOUR_MS]] {
        run_with(settings(), counting(10 * SECOND), async move |cluster| {
            let jump = |by| jump_clocks(cluster, by);
            jump(48 * HOUR_MS);
            let start = start_of(cluster) + 48 * HOUR_MS;
            for time in [start, start + 1000] {
                send_at(cluster, time).await;
            }
            cluster.commit().await;
            rescale(cluster, 0);
            jump(broker);
            for second in 0..20 {
                send_at(cluster, start + 3 * HOUR_MS + 1000 * second).await;
            }
            jump(worker - broker);
            rescale(cluster, 5);
            cluster.commit().await;
            cluster.simulation().sleep(30 * SECOND).await;
            send_at(cluster, start + 2000).await;
            expect_none_late(cluster).await;
        });
    }
}

#[test]
fn punctual_records_after_a_silence_do_not_bear_out_leaps_that_lie_ahead_of_them() {
    run_with(settings(), counting(10 * SECOND), async |cluster| {
        let start = start_of(cluster);
        for time in [0, 1000, 3 * HOUR_MS, 3 * HOUR_MS + 60_000] {
            send_at(cluster, start + time).await;
        }
        cluster.commit().await;
        let silence = 2 * HOUR_MS + 600_000;
        jump_clocks(cluster, silence);
        for time in [0, 20_000, 40_000] {
            send_at(cluster, start + silence + time).await;
            cluster.simulation().sleep(20 * SECOND).await;
        }
        expect_none_late(cluster).await;
    });
}

/// The punctual records take `delay_ms` to reach the log.
#[test]
fn records_that_are_less_than_an_hour_ahead_make_no_punctual_one_late() {
    for (partitions, delay_ms, lead_ms) in
        [(1, 0, 3_000_000), (4, 0, 3_000_000), (4, 600_000, 3_000_000), (4, 0, 30_000)]
    {
        run_with(settings(), counting(10 * SECOND), async move |cluster| {
            for second in 0..80 {
                let time = start_of(cluster) + if second == 20 { lead_ms } else { -delay_ms };
                cluster.set_timestamp_ms(time);
                send_times(cluster, &Vec::from_iter((0..partitions).map(|partition| (partition, time)))).await;
                cluster.simulation().sleep(SECOND).await;
            }
            expect_none_late(cluster).await;
            assert!(cluster.report().await.unwrap().watermark_ms > Some(start_of(cluster) - delay_ms - 5000));
        });
    }
}

#[test]
fn if_all_records_are_a_little_ahead_the_watermark_follows_the_logs_time() {
    run_with(settings(), counting(10 * SECOND), async |cluster| {
        for _ in 0..30 {
            send_at(cluster, start_of(cluster) + 600_000).await;
            cluster.simulation().sleep(SECOND).await;
        }
        let (watermark, now) = (cluster.report().await.unwrap().watermark_ms.unwrap(), start_of(cluster));
        assert!((now - 5000..now + 1000).contains(&watermark), "it is {} ms ahead", watermark - now);
    });
}

/// Nothing tells these records from history with a gap of three hours. The one that is late is rejected, and not lost.
#[test]
fn times_that_had_passed_when_they_were_appended_are_believed() {
    run_with(settings(), counting(10 * SECOND), async |cluster| {
        let then = start_of(cluster) - 24 * HOUR_MS;
        for time in [0, 1000, 3 * HOUR_MS, 3 * HOUR_MS + 60_000] {
            send_at(cluster, then + time).await;
        }
        cluster.simulation().sleep(30 * SECOND).await;
        send_at(cluster, then + 62_000).await;
        assert!(cluster.rows("lines").await.contains(&format!("late {}", then + 62_000)));
    });
}
