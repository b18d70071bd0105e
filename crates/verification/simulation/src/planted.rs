//! Bugs that are planted on purpose, to show that the simulation would catch their like.

use weir_simulator::PlantedBug;

/// The [planted](weir_runtime::faults::planted) bugs that the first thousand seeds of [`story`](crate::story) catch.
///
/// Other planted bugs need orders of events that are rarer, and are caught by scripts in their own crates.
pub const PLANTED_BUGS: &[PlantedBug] = &[
    PlantedBug::new("voter-skips-catch-up", "has gone backwards"),
    PlantedBug::new("voter-counts-old-incarnation", "out of range [last_index"),
    PlantedBug::new("meta-skips-sync", "has gone backwards"),
    PlantedBug::new("store-skips-sync", "are synced"),
    PlantedBug::new("store-skips-name-sync", "are synced"),
    PlantedBug::new("catalog-keeps-two-copies", "with too few copies"),
    PlantedBug::new("stale-file-sets-copies", "with too few copies"),
    PlantedBug::new("writer-leaves-third-copy-unsynced", "3 copies, but only 2 are synced"),
    PlantedBug::new("store-skips-inventory", "seems whole, but"),
    PlantedBug::new("reader-skips-checksum", "cannot be decoded"),
    PlantedBug::new("catalog-trusts-restarted-store", "every copy and voter to be whole"),
    PlantedBug::new("log-acknowledges-early", "but lost"),
    PlantedBug::new("log-skips-deduplication", "is in two places"),
    PlantedBug::new("log-allows-sequence-gap", "follows record"),
    PlantedBug::new("log-ignores-holds", "OffsetOutOfRange"),
    PlantedBug::new("log-leaves-added-partition-unheld", "does not hold offset 0"),
    PlantedBug::new("source-offset-off-by-one", "wrote wrong rows"),
    PlantedBug::new("worker-reads-past-barrier", "wrote wrong rows"),
    PlantedBug::new("combiner-keeps-sums-past-barrier", "wrote wrong rows"),
    PlantedBug::new("snapshot-leaves-parked-records-behind", "wrote wrong rows"),
    PlantedBug::new("archive-put-skips-pins", "wrote wrong rows"),
    PlantedBug::new("checkpoint-references-no-state", "has been deleted"),
    PlantedBug::new("manifest-leaves-out-a-transaction", "is still prepared after"),
    PlantedBug::new("coordinator-commits-before-deciding", "cannot pre-commit"),
    PlantedBug::new("recovery-aborts-decided-transactions", "the ledger lacks"),
    PlantedBug::new("ledger-shows-partial-epoch", "wrote wrong rows"),
    PlantedBug::new("ledger-serves-cached-head", "after another saw"),
    PlantedBug::new("ledger-ignores-pins", "has been deleted"),
    PlantedBug::new("stale-file-founds-again", "that nobody asked for"),
    PlantedBug::new("upgrade-forgets-watermark", "the watermark"),
    PlantedBug::new("upgrade-abandons-dropped-sink", "was dropped with"),
    PlantedBug::new("added-sink-hears-of-no-gap", "must refuse an epoch that is decided"),
    PlantedBug::new("dropped-source-keeps-its-hold", "the whole log to expire"),
    PlantedBug::new("future-follows-workers-clock", "has the wrong fate"),
    PlantedBug::new("rejects-keep-partition-active", "the last windows to close"),
    PlantedBug::new("log-skips-runs", "is in two places"),
    PlantedBug::new("log-frees-before-recoding", "lost or unreadable"),
];
