//! Which part of a run is measured, and how many readings were billed in it.
//!
//! Readings are billed an epoch at a time, so the measured time goes from one commit to another. A cluster that falls
//! behind gets no credit for readings that were only sent.

use std::ops::RangeInclusive;
use std::time::Duration;

use weir_clients::Offsets;
use weir_oracle::Topic;

/// The two of the `commits` that best stand for `wanted`. They are in order, and begin with the start of the run.
///
/// Each is the last by its time. But if the next was overdue at the end, the wait for it is measured too.
pub(crate) fn measured_time(
    commits: &[Duration],
    wanted: RangeInclusive<Duration>,
    interval: Duration,
) -> RangeInclusive<Duration> {
    // A commit that is due at one of the ends may come a little after it.
    let slack = interval / 10;
    let last_by = |time: &Duration| commits.partition_point(|&at| at <= *time + slack).saturating_sub(1);
    let (first, last) = (last_by(wanted.start()), last_by(wanted.end()));
    let needs_next = last == first || commits[last] + interval + slack < *wanted.end();
    commits[first]..=commits[(last + usize::from(needs_next)).min(commits.len() - 1)]
}

/// How many readings lie before `offsets`.
pub(crate) fn readings_in(offsets: &Offsets) -> u64 {
    offsets.iter().filter(|((topic, _), _)| *topic == Topic::Readings).map(|(_, &offset)| offset as u64).sum()
}

#[test]
fn the_measured_time_is_whole_epochs_and_hides_no_stall() {
    let measure = |commits: &[f64]| {
        let commits = Vec::from_iter(commits.iter().copied().map(Duration::from_secs_f64));
        let time = measured_time(&commits, Duration::from_secs(10)..=Duration::from_secs(40), Duration::from_secs(10));
        (time.start().as_secs_f64(), time.end().as_secs_f64())
    };
    assert_eq!(measure(&[0.0, 10.25, 20.5, 30.0, 40.5, 50.0]), (10.25, 40.5));
    assert_eq!(measure(&[0.0, 5.0, 15.0, 25.0, 35.0, 45.0]), (5.0, 35.0));
    assert_eq!(measure(&[0.0, 10.0, 20.0, 64.0, 74.0]), (10.0, 64.0));
    assert_eq!(measure(&[0.0, 90.0]), (0.0, 90.0));
}
