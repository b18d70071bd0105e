# W1: a bucket that was away for 3 s let rolled-back computers reuse offsets

**Found by** a review of the design of 0.3.0.

**How it showed.** After a cold start, the cluster opened once the bucket or database had been silent for 3 s. Computers that were rolled back then acknowledged records at used offsets, until the answer came and closed the cluster.
A bucket that starts along with the computers is easily that late.

| option | |
| --- | --- |
| Wait for ever | A bucket that is away would stop the log, which promises to work without it |
| One fencing record, advanced by compare-and-swap | It needs conditional writes, and leaves clusters with neither system worse off. Not built |
| **Wait 40 s** | It leaves 20 s of the minute in which commits must resume |

**Fix.** The three waits are now one constant, `SYSTEM_TIMEOUT`: that of the process which asks (3 s before), of the voters if nobody asks (15 s), and of a broker that comes later (3 s).
The voters' wait is part of the replicated state, so it changes only at cluster version 3.
A broker that starts no longer waits at all if the system has already been asked in vain, or every restart during an outage would cost its partitions 40 s. The status says both that the cluster waits, and that it has opened without an answer.

**Cost.** If most voters restart during an outage of the bucket, producers wait 40 s, each time. That includes a rolling restart in which most voters restart under one leader.

**Tests.** `they_give_out_no_offset_if_the_bucket_is_back_within_its_timeout` has outages of 4, 17 and 35 s. Two older tests had limits that were made from the 3 s, and now have the same slack above 40 s.

**What the first fix missed.** An independent test upgraded a cluster of 0.3.0 as the manual says, so the job kept its program. That still reported the bucket as away after 3 s, and an offset was acknowledged twice after 4.9 s.
At version 3 the catalog now ignores that word from an older build. The wait had lived in the processes, one of which Weir does not upgrade.

**Left.** An outage of over 40 s, and clusters with neither system. Both stand in the guarantees.

## A lead: btrfs and the time of birth

A voter's folder is told from a copy by times of birth, and btrfs was remembered to lose those in a power cut.

A small program made the same calls as `id_of_folder` (create, sync, rename, sync the folder) on btrfs, in an emulated machine that was then switched off without a sync. The next boot replayed the tree log.
With Linux 6.1.170 and 6.1.197, the folder and both notes kept their times to the nanosecond.

The memory is right for older kernels, though. A patch to `fill_inode_item` in `fs/btrfs/tree-log.c` adds the time of birth to what is logged, and it was carried back to the stable series. No kernel without it was at hand.
On one of those the folder's id would change, and with most voters so the cluster would close as a copy. That refuses, and loses nothing: `weir reincarnate` opens it. So it is no loss, and the runbook names the kernel.
Going by inode and generation on btrfs would avoid it, but would change every stored id, and was not tried.
