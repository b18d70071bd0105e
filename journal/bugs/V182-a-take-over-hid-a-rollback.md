# A rollback to before a take-over stayed open

**Found by** an independent test of the fix for [R7](R7-images-of-disks-passed-for-the-original.md#whole-computers).

**How it showed.** Whole computers were rolled back, closed and reincarnated, and `weir take-over` was run. After a second rollback to the same snapshot, an offset was acknowledged twice.

**Cause.** A later incarnation's objects close nothing, since it may be a rehearsal. This one had swept all other signs.

**Fix.** A sweep uploads a flag before it deletes, and [that now says](V181-a-drill-closed-a-sound-cluster.md) whether its incarnation has taken over. The objects of one that has do close the cluster.

**Cost.** An original that is started after a take-over is closed, where only its job was refused. It needs cluster version 2.

**Test.** `a_later_incarnation_that_has_taken_over_and_swept_their_lost_future_closes_them`, in the simulation's `traps::rollbacks`.

**Left.** The fix fails if the job has the program of 0.2.0, whose coordinator writes the flags and says nothing in them. `checks/known/second-rollback-to-one-snapshot-reuses-offsets.py` shows that.
Not tried: a note under a name that 0.2.0 does not sweep, which the catalog would have to await before it lets anything be deleted.

**Closed by a refusal.** Cluster version 3 shuts out programs of 0.2.0: the raise is refused while one leads the job, `weir upgrade` refuses one afterwards, and it gets no session.
That also ends what was left of [V181](V181-a-drill-closed-a-sound-cluster.md). Both scripts needed such a program, and are gone. The test is `a_program_of_the_first_version_neither_lets_the_third_begin_nor_joins_it`.
