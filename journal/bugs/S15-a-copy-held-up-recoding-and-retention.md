# One topic's copy held up all recoding and retention

**Found by** reading (K38). It showed while the bucket was away, or for as long as a large copy took.

**Cause.** There were three. A partition that needs segments reached the goal of recoding only by copying, so all its older records came first. One loop did all copies before it recoded again.
And other topics were cut only when a mark's extents could go.

**Fix.** A partition with older recoded records is recoded like any other, and its copy follows. A plain copy takes a break after three intervals, and slow partitions come last, in turn.
From cluster version 2, other topics' records expire without waiting for the copy. Their room still waits, since they share its extents.

**Rejected.** Two loops side by side: each recoding would void the step of a copy of that partition, and small topics would still queue behind the large one.

**Left.** A compaction took no break, which was [mended later](V84-a-compaction-held-up-recoding.md). In an outage, each round waits up to two minutes for the bucket.

**Tests.** `a_copy_that_waits_for_the_bucket_holds_up_no_recoding`, which catches the old behaviour as the planted bug `log-waits-for-old-copies`. The expiry is in the tests of [S5](S5-shorter-retention-filled-the-disks.md).
