use weir_oracle::Topic;

use super::*;

const PARTITION: (Topic, i32) = (Topic::Readings, 3);

fn seen(seconds: u64, next_offset: i64) -> Sighting {
    Sighting { at: Duration::from_secs(seconds), covered: [(PARTITION, next_offset)].into() }
}

/// Offset `n` is due at second `n`.
fn batch() -> Acknowledged {
    Acknowledged { partition: PARTITION, offsets: 0..10, due: Some(Duration::ZERO..=Duration::from_secs(9)) }
}

#[test]
fn a_record_waits_for_the_first_epoch_that_covers_it() {
    let lags = lags([batch()].iter(), &[seen(1, 0), seen(10, 8), seen(20, 8), seen(30, 10), seen(40, 10)]).unwrap();
    assert_eq!(lags, Spread { p50: 6.0, p99: 22.0, max: 22.0 });
}

#[test]
fn the_timeline_has_the_worst_lag_of_each_epoch_with_new_records() {
    let timeline = timeline([batch()].iter(), &[seen(1, 0), seen(10, 8), seen(20, 8), seen(30, 10)]).unwrap();
    assert_eq!(
        timeline.iter().map(|(at, lag)| (at.as_secs(), lag.as_secs())).collect::<Vec<_>>(),
        [(10, 10), (30, 22)]
    );
}

#[test]
fn a_record_that_is_never_covered_is_an_error() {
    assert!(lags([batch()].iter(), &[seen(10, 9)]).is_err());
}
