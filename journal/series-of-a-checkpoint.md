# What a checkpoint waits for

## The problem

A checkpoint had about 8 syncs and 13 round trips in series, and each was the slowest of several. On 50 machines at 4 million readings a second, the coordinator also took 1.65 epochs a second where 1 was asked for, with a lag of 1.55 s at p99.

## Witnesses

A reply of the catalog waited until the stores had bookmarked every earlier change that was more than a step of a write. So a `Prepare` waited for whichever flush of the log had come just before it.
Nothing rests on that wait, and it was already skipped whenever the stores were slow. Steps are now answered at once.

The decision waited for its own bookmarks, and then the commit waited for its own. If all sinks commit in the catalog, the commit lies behind the decision in the same log, and its witnesses cover both.
So the coordinator is told of such a decision at once. Anybody else who asks still waits for the witnesses, and so does a job with an outside sink. Completing and committing are still two commands, and the second is sent only once the first is synced on most voters.

Five machines and workers on one computer, 200,000 meters, an interval of 250 ms, and one run of each build at the same time, at a load of about 100. Medians in ms, before and after:

| | upload | decision | commit | whole checkpoint |
| --- | --- | --- | --- | --- |
| syncs of 10 ms | 39, 39 | 43, 31 | 28, 34 | 120, 113 |
| syncs of 20 ms | 74, 68 | 76, 54 | 59, 69 | 268, 226 |
| round trips of 10 ms | 55, 46 | 56, 42 | 43, 45 | 197, 177 |
| round trips of 20 ms | 94, 76 | 100, 73 | 75, 77 | 347, 294 |

By the slope of the three phases, 12.4 round trips became 9.3, and 9.9 syncs 8.7. The syncs include queueing behind the log's. The "after" build also has the shared write of [epochs-in-a-bucket](epochs-in-a-bucket.md), and three witnesses in each zone.

**Not built:** sending the workers' `Prepare` inside the decision. It would save about two more syncs and round trips. But a sealed extent is now mended by its writer, who still has the bytes, and would then cost a recovery.
Writing the manifest beside the `Prepare` commands would save one of each, and needs the places of bytes that may yet be written again.

## Fewer epochs

The time between barriers left room for 1.5 times the longest of the last 16 delays from a record's arrival to its commit. Arrivals are estimated from marks that are half an interval apart, so the longest was mostly the estimate's error.
It now leaves 1.25 times the slowest checkpoint, which is measured, and the median of what had waited before the barrier.

| in the runs above | epochs a second | lag at p99, where 500 ms is promised |
| --- | --- | --- |
| free syncs and links | 4.0, 4.0 | 363, 359 |
| syncs of 10 ms | 7.9, 5.1 | 367, 443 |
| round trips of 10 ms | 6.4, 4.9 | 590, 573 |

## Background writes yield

A merge sent 4 MB to each of three stores at a time, and synced after 16 MB. Merges of the ledger and of archives, recoding and compaction now send one piece of 1 MB at a time, and sync each.
In the simulator, with links and disks of 250 MB/s, the slowest small write beside such a writer took 19 ms, where it took 49. The large writer got half as far, at 50 MB/s. That was not measured on real disks.

Repair already keeps its queue short by measuring it (`store/server/pace.rs`). What closing an interval writes belongs to an epoch, which waits for it, so it does not yield.
