# A named epoch gained gaps when a topic grew

**Found by** an independent test of the fix for [R15](R15-a-named-epoch-gained-gaps.md).

**How it showed.** After a restore, `log_gaps` at a named epoch had one row for a topic. It had three once the topic had three partitions.

**Cause.** `Gaps::as_of` dated topics, but not partitions.

**Fix.** After a loss, the catalog notes the newest epoch at each growth. A deleted topic's rows keep those dates.

**Cost.** Two numbers in the catalog for each such growth. It needs cluster version 2.

**Test.** `a_named_epoch_keeps_its_gaps_while_topics_come_grow_and_go`, in `cli/tests/operate/numbers.rs`.
