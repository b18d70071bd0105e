# One refused setting made a mirror delete what its source kept

**Found by** an independent test with MirrorMaker 2, at `2c403a07`.

**How it showed.** The source topic got `max.compaction.lag.ms`, and its retention was raised. MirrorMaker sends both in one change, which Weir refused whole. The mirror kept its short retention.

**Cause.** [The earlier fix](a-mirror-kept-its-old-retention.md) refused that setting, since Weir did not honour it, even for a topic that is not compacted.

**Fix.** Weir honours it. To take it only for topics that are not compacted would have left the same loss for `compact,delete`, and to ignore it would keep replaced values for longer than was asked. A compaction is now also due if the oldest new record may be that old, by retention's marks. Only a query changes, so it needs no cluster version.

**Cost.** The marks are a 128th of the cluster's retention apart, and the age errs upwards. So with a shorter lag than that, a partition is compacted whenever it has new records.

**What is left.** A tighter bound on timestamps, or a name that Weir does not know, still takes the rest of its change along. To apply the part that keeps more would break the promise that a refused change does nothing.

**Test.** `a_record_waits_for_its_compaction_no_longer_than_the_topic_allows` in `log/tests/simulated/rewriting.rs`.
