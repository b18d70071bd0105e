# A1: records in a new partition expired before the job held it

**How it showed.** A topic grew, and the job did not notice for as long as the retention. The new partition's records were deleted unread, and the job stopped for good.

**Cause.** The job's hold covered only partitions for which a coordinator had committed an offset.

**Fix.** The job holds topics. Retention takes a partition that has no offset in `hold:job` as held from its start, if the hold has any other partition of that topic
(`catalog/src/log/job_hold.rs`). So the command that adds a partition also holds it. Writing offsets of 0 in that command would have missed a growth
between the job's counting the partitions and its first commit. The coordinator no longer commits for new partitions.

**Test.** `a_partition_is_held_from_when_it_is_added_though_no_coordinator_knows_of_it` in `testing/tests/retention.rs`, seen to fail first. The whole-system seeds now grow
the topics during the storm, and under a short retention while all coordinators are paused. They catch the planted `log-leaves-added-partition-unheld`. The first reproductions now say that it is gone.

**Cost.** None.

**Left.** Other holds still cover just the offsets that they have committed, as promised. Their owners may mean to read only some partitions. [That lost records too](V8-hold-misses-a-partition.md).

**Attack.** Only read: a growth before the first hold, during an upgrade, and beside the spare marks of D17. Nothing was found. The catalog's fixture now holds every partition, as the job does, and its assertions are unchanged.
The simulator's reader takes an unlisted partition for uncovered, and still fails if an epoch drops one.
