use weir_oracle::Topic;

use super::*;
use crate::lag::{lags, timeline};

const PARTITION: (Topic, i32) = (Topic::Readings, 3);

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn seen(at: u64, next_offset: i64) -> Sighting {
    Sighting { at: seconds(at), covered: [(PARTITION, next_offset)].into() }
}

/// Ten records. Offset `n` is due at second `n`.
fn batch(first: u64) -> Acknowledged {
    let offsets = first as i64..first as i64 + 10;
    Acknowledged { partition: PARTITION, offsets, due: Some(seconds(first)..=seconds(first + 9)) }
}

#[test]
fn the_tally_agrees_with_the_benchmark_even_if_a_batch_is_acknowledged_after_its_epoch() {
    let mut tally = Tally::new(seconds(0)..seconds(30), &Offsets::new());
    tally.acknowledge(batch(0), seconds(9)).unwrap();
    tally.see(1, seen(10, 8)).unwrap();
    tally.see(2, seen(25, 20)).unwrap();
    tally.acknowledge(batch(20), seconds(29)).unwrap();
    tally.see(3, seen(40, 20)).unwrap();
    assert!(!tally.is_settled());
    assert_eq!((tally.oldest_waiting(), tally.progressed_at), (Some(seconds(20)), seconds(25)));
    tally.see(4, seen(90, 30)).unwrap();
    tally.acknowledge(batch(10), seconds(95)).unwrap();
    assert!(tally.is_settled());

    let batches = [batch(0), batch(10), batch(20)];
    assert_eq!(tally.lags.spread(), lags(batches.iter(), &tally.sightings).unwrap());
    assert_eq!(tally.timeline, timeline(batches.iter(), &tally.sightings).unwrap());
    assert_eq!((tally.lags.spread().max, tally.acknowledgements.spread().max), (70.0, 85.0));
}

#[test]
fn the_warm_up_is_in_the_timeline_but_is_not_measured() {
    let mut tally = Tally::new(seconds(10)..seconds(20), &Offsets::new());
    [0, 10].into_iter().try_for_each(|first| tally.acknowledge(batch(first), seconds(first + 9))).unwrap();
    tally.see(1, seen(21, 20)).unwrap();
    assert_eq!((tally.readings, tally.measured_readings, tally.lags.spread().max), (20, 10, 11.0));
    assert_eq!(tally.timeline[&seconds(21)], seconds(21));
}

#[test]
fn samples_are_taken_at_both_ends_of_the_measured_time() {
    let times = series::schedule(seconds(2), seconds(12)).map(|time| time.as_secs());
    assert_eq!(times.take(7).collect::<Vec<_>>(), [0, 2, 5, 10, 12, 15, 20]);
}
