# An image of the disks swept what its original needed

**Found by** reading, when [the log moved to the bucket](../log-in-a-bucket.md), and by a simulated story that had been marked as expected to fail.

**How it showed.** An image of all disks cannot be told from its original while the bucket has nothing newer. It ran, replaced its checkpoint, and deleted the old one, which the original still needed. And an image that was taken during an upload gave that upload up, and deleted the object. The original had finished the move meanwhile, and dropped its copies on the stores.

**Cause.** Only the ledger's objects had a day of grace.

| considered | why not |
| --- | --- |
| A day of grace for every object | The state is rewritten all the time, so the bucket would hold a day of it. Records would also outlast their retention by a day |
| Fence the other cluster with a conditional write | Not every server has one, and the first to write would win, which may be the image |
| Keep every object that is older than the last start of most voters | Each such start would put retention and purging off by a day |
| **After such a start, keep the state's objects and those being written for a day** | Every image begins with one, and a cluster that runs on pays nothing |

**Fix.** From cluster version 4, the timeline that follows a start of most voters enters those objects in the ledger's table of grace. No format gains a field. A reincarnation does not do this, since it keeps all shared objects until `weir take-over`.

**Cost.** Up to one more copy of the state in the bucket, for a day after each start of the whole cluster.

**What is left.** The image still deletes objects of the log that it recodes, compacts or lets expire, and everything else after a day.

A clone of running machines, with their memory, begins with no start, and is not helped. The older story, whose copy runs on like that, is still expected to fail.

**Tests.** One in `catalog/src/extents/grace.rs`, and `a_cluster_that_stood_still_goes_on_after_an_image_of_its_disks_has_swept` in `simulation/tests/traps/bucket_copies.rs`.
`a_job_recovers_and_sweeps_beside_listings_that_take_minutes` restarts every machine, and demanded that all dead objects go. It now demands that of all objects that may be deleted, as the end of every other story does.
The real-process test of a bucket in `cli/tests/s3.rs` demanded the same after a restart. It now makes that demand of all objects before the restart, and again of all that are written after it.
