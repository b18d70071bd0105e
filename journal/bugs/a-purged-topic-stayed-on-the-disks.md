# A purged topic stayed on the disks, and entered new backups

**Found by** an independent test of the log, at `2c403a07`. A minute after `weir topic purge` had said "gone for good", all 20 sampled records were on the stores, and in a first backup.

**Cause.** A purge only cut the topic's index. Its bytes lay in extents that all topics share, which go when the cluster's retention has passed.

| option, by reasoning | verdict |
| --- | --- |
| Overwrite its spans in place | Extents are checksummed and never change, objects cannot be changed, and repairs and backups rely on that |
| Rewrite only the extents that have its bytes | Nothing lists those without reading the index's pages, and each other partition can be rewritten only from its start on |
| A key for each topic, which a purge destroys | A new format for every piece, and no help for what is stored already |
| **Have every other partition copy its records to segments** | The rewriter does just that for a topic with a long retention, through faults |

**Fix.** From cluster version 4, `PurgeTopic` begins an *erasure* (`catalog/src/log/erasure.rs`). It goes by retention's marks: once all partitions have copied their records before a mark, the extents before it are let go, as if it had expired. So it needs room for one part at a time.

The purge's own moment is not the end. A broker goes on writing to an open extent, and each coded flush renews its dictionary's extents. So the erasure ends only when the log has no extent that was allocated before the purge, and it drops dictionaries that lie in one.

**Only an operator's purge does this.** A topic whose day is over, or that goes for want of room, does not: each deleted test topic would rewrite a week's log.

**Cost.** One copy of the whole log, which was not measured at scale. Segments take about ten times as much of the voters' memory as shared extents, until they expire, and the next backup copies them all.

**What is left.** Another topic in the trash holds the erasure up for its day. And a topic that is given up for room frees little, unless it had files of its own.

**Test.** `a_purged_topic_leaves_the_disks_and_takes_no_other_record_along` in `log/tests/simulated/recoding.rs` searches the disks for the bytes, while brokers crash and freeze.
