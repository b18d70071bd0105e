# A job within its budget was stopped

**Found by** independent tests of added jobs and of full disks, at `2c403a07`, in five ways. A stop lifts the job's hold on the log, so each could cost it accepted input.

| how it showed | cause |
| --- | --- |
| One machine of three was down for 25 s, and an idle job stopped for good | Giving up on a store takes a third off the room for input. The job stopped at the first tick at which it kept more than that room |
| Another program filled the disks for 10 s, and a job of under 1 MiB stopped for good | The same. With no room left, that is so for every job |
| A job that held 39 MiB back was charged 77 | Its own expired records were added to all that had been written behind its hold, which includes them |
| A job was stopped for 58 MiB while the stores had 2 | The log was added up by offsets, wherever it lay |
| One job failed, and another was stopped | The log is cut across all topics at once, so the failing job kept the other's expired output, and its writer was charged |

Reading the code showed three more. Committed output counted both as records and as the worker's open file. Thinning the marks dropped the oldest, so what a hung job held stopped growing. And a compacted sink grew against its writer while another job's reading kept it from being compacted.

## What is held

| considered | why not |
| --- | --- |
| Keep the bytes written between two marks, and subtract the job's own | It still charges for records in the bucket, and for a topic that is kept for ever, whose flushes no hold keeps. Recoding is missed too |
| Add up all partitions' indexes between the marks | A topic with a shorter retention has left its index, and still fills the shared extents |
| Take the oldest extent on the stores for the edge of the bucket | Dictionaries and producers' sequences never move, so the edge would stand still |
| **Add up the extents that lifting the hold would free** | |

That is a fact and no estimate. An extent that is still being written does not count, and retention could not free it either. Topics with their own retention, and output, are still measured by their indexes, without the entries whose extents have moved.

## When to stop

The old rule let a job have at most half of the free room, which is right for one that grows. So it stays as the condition, and the job now stops only if that helps: it has grown by an eighth of the room since the condition began, or holds more than the room back. Either must be over 1 MiB, since empty checkpoints grow too. Any other reason must last for three ticks, unless the compacted topics that the job reads are by themselves over its budget, which no wait can change. Growth needed as many at first, until a test's job wrote 253 MiB in that time, which small disks may not have.

We thought of stopping a growing job with its hold left on, so that it could lose nothing. That needs a second kind of stop, and a second rule for lifting the hold later. With the default retention a job that was on time has a week in any case. So the catalog notes the offsets that the job held, and resumes it once there has been room for 10 s, unless retention or compaction has passed one of them. Resuming it regardless would put its hold back, for a job that can only fail.

All of this is from cluster version 4, since voters of version 3 must agree on each tick.

## What an independent test of this fix found

- A job that had committed all of its input did not resume. We had taken its hold for its position, but that follows the commits by up to 5 s, so records that it had read passed for lost when they expired. The catalog now keeps the offsets of an added job's newest epoch, and goes by those. A job without tables has only its hold.
- A resumed job was promised its topics whole until its first checkpoint, and so was charged for all that a slower job held. It now holds, and pays, from where its hold was. Changing only the charge would have let a job that never commits again keep the whole log for nothing.

**Cost.** A job runs 4 s longer beyond its budget. Once room is short, it can take an eighth of what is left, and what it writes in one more tick of 2 s. A tick looks at up to 65,536 of the log's extents for each job whose hold is behind an expired mark, and at none for the others.

**What is left.** Output and topics with their own retention count by their size before recoding, which can be up to three times what they take. A topic that an added job has asked to keep for ever counts against no budget.

**Tests.** `catalog/src/jobs/tests/budget.rs`.
