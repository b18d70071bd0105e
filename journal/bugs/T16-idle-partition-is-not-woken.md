# T16: records did not wake a partition after `weir idle`

**Found by** an independent test of the engine.

**How it showed.** A producer came back and sent its backlog in order. The watermark ran on ahead of it, so even records with times after its return were late.

**Cause.** A mark names the partition's highest time, which a late record does not change.

| option | why not |
| --- | --- |
| A mark names an offset | A partition with steady noise could [never be let go](cut-makes-records-late.md) |
| A late record raises the highest time | It would not help with one that is out of order or unreadable, nor with one that is in time and no higher |
| The worker takes the mark out of the catalog | That is not part of the checkpoint, and needs a new command |

**Fix.** A mark names the highest time plus a count of wakings, which checkpoints keep. Marks of 0.2.0 still fit, as the count begins at 0. Any record after a minute's silence wakes a partition, and the silence of a marked one is saved.
Amid noise, so does a record that counts, or that is late only because its partition was not waited for. A partition whose very first record is late is in use from then on: it went idle again after a minute.

**Cost.** A producer that is in order but far behind holds the watermark until it has caught up, whatever is marked.

**Tests.** In `testing/tests/event_time/idleness.rs`: `a_rejected_record_wakes_a_marked_partition_for_good_even_between_two_recoveries`, and the two after it.

## One that had had only late records

An independent test of the fix found that such a partition, once marked, slept through a backlog in order: it has no highest time to judge order by.
It now keeps the highest of its late times, and a record above that wakes it. Taking every late record for a producer, or an equal one, would let a stuck clock hold the watermark for ever.
It costs one more field in a partition's saved presence. The test is `a_marked_partition_that_has_had_only_late_records_is_woken_by_more_in_order`.
