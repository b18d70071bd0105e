# A drill from the same snapshot closed a sound cluster

**Found by** an independent test of the fix for [R7](R7-images-of-disks-passed-for-the-original.md#whole-computers), which caused it.

**How it showed.** A cluster and a drill were reincarnated from one snapshot. The cluster restarted while the drill's objects were in its bucket, and stayed closed as rolled back.

**Cause.** `Trace::among` took all objects within half a stride for the cluster's own lost future. Two incarnations from one snapshot are only as far apart as the time between them.

| option | outcome |
| --- | --- |
| A narrower limit | Rejected. A reservation leaves as few as 62,500 objects, and a lost future can be longer and have swept all before its end |
| The incarnation in an id's 24 random bits | Rejected. It would work with any program, but those bits keep two copies from overwriting each other's objects |
| A lasting note of each incarnation in the bucket | Rejected. A sweep of 0.2.0 would spare it, but would not list it for the operator to delete either. One that is left behind would hide a real rollback |
| **Each flag says where its incarnation's objects begin** | Built |

**Fix.** A flag's text has the incarnation's `Tenancy`. A cluster that starts reads the flags that are newer than its catalog, and leaves out what lies beyond the start of another.
A sweep now keeps a former incarnation's flag for as long as its objects. Otherwise a second drill would delete the only word on the first one's.

**Cost.** After a jump, one query for each sweep that deletes. At a cold start, a GET for each newer flag, and a sound cluster that is alone has none. It needs cluster version 2.

**Test.** `drills_from_the_same_snapshot_neither_close_a_sound_cluster_nor_hide_its_rollback`, in the simulation's `traps::rollbacks`.

**Left.** The fix fails if the drill's job has the program of 0.2.0. Its coordinator's first sweep replaces the broker's flag with one that says nothing. `checks/known/drill-from-the-same-snapshot-closes-a-sound-cluster.py` shows that.
From reading, the same holds if a drill writes an object and no flag. A broker writes that as soon as it starts, so an interval before the first checkpoint.
