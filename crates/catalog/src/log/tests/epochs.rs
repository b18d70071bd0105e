//! Where a consumer is sent back to.

use super::*;
use crate::timelines::VoterRuns;

const YEAR_2027_MS: i64 = 1_798_761_600_000;

/// Appends ten records after the voters have come to `runs`, and gives their epoch.
fn restart(log: &mut Fixture, now_ms: i64, runs: [u64; 3]) -> LeaderEpoch {
    log.context.now_ms = now_ms;
    log.change(Change::BeginTimeline(VoterRuns(runs.into())));
    log.append(vec![batch(0)]);
    log.catalog.log.layout.leader_epoch
}

fn end_of(log: &Fixture, epoch: LeaderEpoch) -> i64 {
    EpochEnds(vec![(PartitionId(0), epoch)]).answer(&log.catalog)[0].1
}

#[test]
fn an_epoch_of_another_history_ends_with_the_one_before_it() {
    let mut log = Fixture::new(1);
    let first = restart(&mut log, YEAR_2027_MS, [1, 1, 1]);
    assert_eq!(restart(&mut log, YEAR_2027_MS + MINUTE_MS, [1, 1, 2]), first, "one voter can lose nothing");
    let second = restart(&mut log, YEAR_2027_MS + HOUR_MS, [1, 2, 3]);
    let asked = [first.0 - 1, first.0, first.0 + 1, second.0, second.0 + 1];
    assert_eq!(asked.map(|epoch| end_of(&log, LeaderEpoch(epoch))), [0, 20, 20, 30, 20]);
}

#[test]
fn epochs_grow_whatever_the_clock_says_and_a_forgotten_one_sends_nobody_back() {
    let (mut log, clocks) = (Fixture::new(1), [0, YEAR_2027_MS, -1, 3 * YEAR_2027_MS, YEAR_2027_MS]);
    let epochs = Vec::from_iter((0..100).map(|run| restart(&mut log, clocks[run % 5], [run as u64; 3])));
    assert!(epochs[0].0 > 0 && epochs.is_sorted_by(|earlier, later| earlier < later));
    assert!(epochs.iter().zip(1..).all(|(&epoch, batches)| end_of(&log, epoch) >= 10 * batches));
}
