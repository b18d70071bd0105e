# E7: lag passed two intervals in a new partition, and at the shortest intervals

**How it showed.** At an interval of 1 s, records in a new partition took up to 4.8 s. At an interval of 10 ms, most records were late.

**Cause.** The coordinator looked for new partitions every 5 s. And a checkpoint takes several syncs, which 20 ms do not hold.

**Fix.** It looks twice in an interval, and at least every 5 s. An `interval` under 100 ms is refused, by a message that names the limit.

**Test.** `records_in_a_new_partition_are_committed_within_two_intervals` in `testing/tests/retention.rs`, seen to fail first. The first reproduction for new partitions now says that it is gone. The refusal is a case in `cluster/src/config/tests.rs`.

**Cost.** Intervals from 10 to 99 ms are refused. Short ones cost more requests for metadata.

**Left.** A new partition is taken up by a recovery. Where restoring the state takes longer than an interval, all records are late that once.

**Attack.** Only read. No test, script or document uses an interval that is now refused.
