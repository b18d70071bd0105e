# V220: a commit of any negative offset was taken for a deletion

**Found by** an independent test of the log.

**How it showed.** kafkajs's `resetOffsets({earliest: true})` joins the group and commits -2. That released a hold, and retention destroyed its 60 unread records.
An ordinary group read -1 back, which kafkajs resolves to the end, so its consumer got 0 of 100 records. Apache Kafka gives -2 back.

**Cause.** The catalog kept only the sign.

**Fix.** Only -1 deletes an offset. Other negative ones are stored and given back, and a hold with one keeps all of that partition.
A *member's* -1, which is kafkajs's reset to the end, had released a hold too. It now leaves the partition without an offset, so all of it is kept until the next commit.

| rejected | why |
| --- | --- |
| store the partition's start for -2 | retention may pass that before the consumer starts, which then goes by `auto.offset.reset` |
| let no commit of -1 release anything | from a client that is no member, it is the usual way to clear an offset, and 0.2.0 took it so |

**Cost.** It needs cluster version 2.

**Tests.** `a_reset_by_a_negative_offset_releases_nothing_and_is_read_back` and `a_hold_at_the_earliest_offset_of_an_empty_partition_keeps_nothing_else` in `log/tests/simulated/holds.rs`. Both scripts of the finder pass.
