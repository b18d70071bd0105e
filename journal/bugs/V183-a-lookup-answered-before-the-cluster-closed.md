# `weir lookup` answered before a rolled-back cluster closed

**Found by** an independent test of the fix for [R7](R7-images-of-disks-passed-for-the-original.md#whole-computers).

**How it showed.** It gave epoch 15, and after the rollback epoch 6.

**Cause.** It asks whether the cluster is closed. Only brokers' queries waited until the bucket and the database had been heard.

**Fix.** The leader also holds `ReadClosure` for whoever has a session: lookups, exports and backups. The status has none, and goes on.

**Cost.** After a cold start those wait as producers do.

**Test.** `no_process_is_told_that_they_are_open_before_the_bucket_has_been_asked`, in the simulation's `traps::rollbacks`.
