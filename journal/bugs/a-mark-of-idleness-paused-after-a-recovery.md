# A mark of `weir idle` paused after a recovery

**Found by** an earlier check that left no record of how. It stood in the known issues.

**How it showed.** After each recovery, a partition that had had records and was marked held the watermark for another minute, though the manual says that the mark survives.

**Cause.** The checkpoint kept the mark, but it counted only while this generation had seen the partition stand still for a minute. That condition is for taking a new mark from the catalog.

**Options.** Saving for how long the partition has stood would change a stored format, and the mark already proves it.

**Fix.** A mark from the checkpoint counts at once. The partition must still be read to its end, and any record that would have woken it before does so now.

**Cost.** A producer that returns to a marked partition just after a recovery no longer has that minute. It never had it without a recovery.

**Test.** `a_marked_partition_that_has_had_records_holds_nothing_up_after_a_recovery`, which also runs with the old condition planted.
