# V226: releasing one partition of a hold released the whole topic

**Found by** an independent test of [V8's fix](V8-hold-misses-a-partition.md).

**How it showed.** A hold had committed only in partition 0. That offset was deleted, as the manual says, and the 100 unread records of partition 2 expired.

**Cause.** A hold left a topic once it had no offset there, so a partition that never had one counted as released.

**Fix.** Such a partition counts only if the request names it (`leave_if_released` in `catalog/src/log/groups.rs`).

**Cost.** Deleting just the offsets that a hold has may leave the rest of the topic held. That costs disk, where the other mistake cost records.

**Test.** `releasing_the_only_partition_with_an_offset_releases_no_other` in `log/tests/simulated/holds.rs`. Two tests there had released their topic by naming one partition of two, which is this bug. They now name both.
