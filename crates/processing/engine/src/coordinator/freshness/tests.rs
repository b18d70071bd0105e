use super::*;

const PERIOD: Duration = Duration::from_secs(5);

/// Two partitions of one source.
fn at(offsets: [i64; 2]) -> Offsets {
    [("in".to_owned(), (0..).zip(offsets).collect())].into()
}

/// Each partition has got a record every millisecond, from 0 until `until_ms`.
fn fed_until(until_ms: i64) -> Freshness {
    let mut freshness = Freshness::new(0);
    freshness.resume(&at([0, 0]));
    (5000..=until_ms).step_by(5000).for_each(|now| freshness.mark(now, at([now, now]), PERIOD));
    freshness
}

fn commit(freshness: &mut Freshness, barrier_ms: i64, offsets: [i64; 2]) {
    freshness.completing = at(offsets);
    freshness.commit(barrier_ms + 500, barrier_ms);
}

fn seconds(lag: Duration) -> u64 {
    lag.as_secs_f64().round() as u64
}

#[test]
fn a_job_that_keeps_up_lags_by_the_time_since_its_barrier() {
    let mut freshness = fed_until(10_000);
    commit(&mut freshness, 12_000, [11_990, 11_990]);
    assert_eq!(seconds(freshness.lag(13_000).now), 1);
    freshness.mark(15_000, at([15_000, 15_000]), PERIOD);
    assert_eq!(seconds(freshness.lag(20_000).now), 8);
}

#[test]
fn punctual_commits_do_not_hide_one_partition_that_falls_behind() {
    let mut freshness = fed_until(60_000);
    commit(&mut freshness, 60_000, [60_000, 22_000]);
    let lag = freshness.lag(61_000);
    assert_eq!((seconds(lag.now), lag.uncommitted_records), (39, 38_000));
    assert_eq!(freshness.oldest_unread(), Some((22_001, "in", 1)));
}

#[test]
fn lag_grows_while_nothing_commits_and_a_long_backlog_keeps_its_age() {
    let mut freshness = fed_until(3_600_000);
    assert!(freshness.marks.len() <= MOST_MARKS);
    assert_eq!(seconds(freshness.lag(3_600_000).now), 3600);
    commit(&mut freshness, 3_600_000, [600_000, 600_000]);
    assert_eq!(seconds(freshness.lag(3_600_000).now), 3000);
}

#[test]
fn an_idle_source_is_not_behind_but_a_silent_one_may_be() {
    let mut freshness = fed_until(0);
    freshness.mark(55_000, at([0, 0]), PERIOD);
    commit(&mut freshness, 58_000, [0, 0]);
    assert_eq!(seconds(freshness.lag(59_000).now), 1);
    commit(&mut freshness, 98_000, [0, 0]);
    assert_eq!(seconds(freshness.lag(99_000).now), 39);
}

#[test]
fn a_successor_knows_the_age_of_the_backlog_that_it_inherits() {
    let mut freshness = Freshness::new(100_000);
    freshness.resume(&at([20_000, 20_000]));
    freshness.recall(20_000);
    assert_eq!(seconds(freshness.lag(100_000).now), 80);
    freshness.mark(100_000, at([100_000, 100_000]), PERIOD);
    commit(&mut freshness, 102_000, [50_000, 50_000]);
    assert_eq!(seconds(freshness.lag(103_000).now), 53);
}

#[test]
fn it_keeps_that_age_through_commits_while_a_source_does_not_say_where_it_ends() {
    let mut freshness = Freshness::new(100_000);
    freshness.resume(&at([20_000, 20_000]));
    freshness.recall(20_000);
    commit(&mut freshness, 102_000, [100_000, 20_000]);
    assert_eq!(seconds(freshness.lag(103_000).now), 83);
}

#[test]
fn a_partition_that_the_job_does_not_know_counts_as_lag() {
    let mut freshness = fed_until(5000);
    for now in (10_000..=60_000).step_by(5000) {
        let mut ends = at([now, now]);
        ends.get_mut("in").unwrap().insert(2, 7);
        freshness.mark(now, ends, PERIOD);
        commit(&mut freshness, now, [now, now]);
    }
    let lag = freshness.lag(60_000);
    assert_eq!((seconds(lag.now), lag.uncommitted_records), (54, 7));
}

#[test]
fn a_time_from_the_future_is_handed_on_until_the_first_commit() {
    let mut freshness = Freshness::new(100_000);
    freshness.resume(&at([0, 0]));
    freshness.recall(4_000_000);
    assert_eq!((seconds(freshness.lag(103_000).now), freshness.handed_on_ms()), (3, 4_000_000));
    freshness.mark(103_000, at([0, 0]), PERIOD);
    commit(&mut freshness, 104_000, [0, 0]);
    assert_eq!(freshness.handed_on_ms(), 104_000);
}
