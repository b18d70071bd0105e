//! What is amiss with the job's input, in words: what the log refuses, and what holds the watermark back.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::log::{Hazard, Refusals};
use weir_engine::report::Holdup;

/// A refusal is a problem for this long. After that it is only counted.
const RECENT_MS: u64 = 600_000;
/// A partition that is no further behind the others is just as quiet as they are.
const FAR_BEHIND: Duration = Duration::from_secs(60);
const MOST_NAMED_PARTITIONS: usize = 8;

pub(super) fn recent_refusals(all: &[Refusals]) -> impl Iterator<Item = String> {
    all.iter().filter(|refusals| refusals.last_ago_ms < RECENT_MS).map(|refusals| {
        let advice = match refusals.hazard {
            Hazard::Repeats => "Set enable.idempotence=true in every producer",
            Hazard::Reordering => "See \"Adding partitions\" in docs/log.md",
            Hazard::FutureTimestamps => "Set the producers' clocks, or else those of the voters' machines",
        };
        format!("The log has refused {}, the last {} s ago. {advice}.", describe(refusals), refusals.last_ago_ms / 1000)
    })
}

/// Like "3 batches for `readings` from producers that are not idempotent".
pub(super) fn describe(Refusals { topic, hazard, count, .. }: &Refusals) -> String {
    let (batches, requests) = if *count == 1 { ("batch", "request") } else { ("batches", "requests") };
    match hazard {
        Hazard::Repeats => format!("{count} {batches} for `{topic}` from producers that are not idempotent"),
        Hazard::Reordering => format!("{count} {requests} to add partitions to `{topic}`"),
        Hazard::FutureTimestamps => format!("{count} {batches} for `{topic}` with timestamps over an hour ahead"),
    }
}

pub(super) fn held_watermark(holdups: &[Holdup]) -> impl Iterator<Item = String> {
    let mut by_source = BTreeMap::<&str, Vec<&Holdup>>::new();
    for holdup in holdups.iter().filter(|holdup| holdup.behind >= FAR_BEHIND) {
        by_source.entry(&holdup.source).or_default().push(holdup);
    }
    by_source.into_iter().map(|(source, holdups)| {
        let seconds = holdups.iter().map(|holdup| holdup.standing_for.as_secs()).min().unwrap_or(0);
        let named = holdups.iter().take(MOST_NAMED_PARTITIONS).map(|holdup| holdup.partition.to_string());
        let numbers = Vec::from_iter(named).join(" ");
        let which = match holdups.len() {
            1 => format!("partition {numbers}"),
            ..=MOST_NAMED_PARTITIONS => format!("partitions {numbers}"),
            count => format!("{count} partitions ({numbers} and more)"),
        };
        format!(
            "The watermark waits for {which} of `{source}`, where event time has stood still for {seconds} s, so no \
             window closes. Look for a producer that is down or cut off. To go on without, run `weir idle {source}`, \
             or have the job call `Watermarks::idle_after`: records that come there afterwards may then be late."
        )
    })
}
