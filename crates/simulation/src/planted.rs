//! Bugs that are planted on purpose, to show that the simulation would catch their like.

use weir_simulator::{Campaign, Failure, Simulation};

use crate::story;

/// The [planted](weir_runtime::faults::planted) bugs that the first thousand seeds of [`story`] catch.
///
/// Other planted bugs need orders of events that are rarer, and are caught by scripts in their own crates.
pub const PLANTED_BUGS: &[&str] = &[
    "voter-skips-catch-up",
    "voter-counts-old-incarnation",
    "meta-skips-sync",
    "store-skips-sync",
    "store-skips-name-sync",
    "store-skips-inventory",
    "reader-skips-checksum",
    "catalog-trusts-restarted-store",
    "log-acknowledges-early",
    "log-skips-deduplication",
    "log-allows-sequence-gap",
    "log-ignores-holds",
    "source-offset-off-by-one",
    "worker-reads-past-barrier",
    "combiner-keeps-sums-past-barrier",
    "snapshot-leaves-parked-records-behind",
    "archive-put-skips-pins",
    "checkpoint-references-no-state",
    "manifest-leaves-out-a-transaction",
    "coordinator-commits-before-deciding",
    "recovery-aborts-decided-transactions",
    "ledger-skips-fence",
    "ledger-shows-partial-epoch",
    "ledger-serves-cached-head",
    "ledger-ignores-pins",
    "stale-file-founds-again",
    "upgrade-forgets-watermark",
    "upgrade-abandons-dropped-sink",
    "added-sink-hears-of-no-gap",
    "dropped-source-keeps-its-hold",
    "future-follows-workers-clock",
    "rejects-keep-partition-active",
    "log-shuts-out-forgotten-producer",
];

/// The first of `seeds` seeds that fails with `bug` planted.
pub fn hunt(bug: &str, seeds: u64) -> Option<Failure> {
    let bug = bug.to_owned();
    let flawed = async move |simulation: Simulation| {
        simulation.plant(&bug);
        story(simulation).await;
    };
    Campaign::new(0..seeds).run(flawed).failures.into_iter().next()
}
