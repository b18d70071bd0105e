# Attempts to break the fixes that made the defaults safe

One attempt on each of the rows 2 to 7 and 12 of the list of the first release's bugs, by somebody who did not write the fixes. Three faults were found and mended, each with a test that failed first.

The cluster for most of it was founded by `b3f16ceb` with `jobs/stock`, stopped, and started with the new release. The clients were Java's 4.1 and librdkafka.

| row | tried | found |
| --- | --- | --- |
| 2, [default producers](default-producer-counted-twice.md) | librdkafka at its defaults, on the upgraded cluster, before and after the job was rebuilt. Java with `enable.idempotence=false`, and with `acks=1`, which turns idempotence off without a word | Nothing was acknowledged. Before the job's start librdkafka retries until its timeout. After it all get `INVALID_RECORD`, Java shows the message, and the status counts them |
| 3, [ids](repeats-need-ids.md) | An id that is used again 100 hours later, with a horizon of 24, while the first use waits behind a backlog in another partition | **A record was lost.** See below |
| 4, [wrong clocks](one-wrong-clock-ends-billing.md) | Four records from next year among 6,000 of Java's, and three among 3,000 of librdkafka's, on four partitions with several requests under way. Then Java's consumer, which checks checksums, and 64 calls of `offsetsForTimes` | The log held exactly what was acknowledged, and Java's records were in order. Java failed 12 punctual records with the four (36 in another run), and librdkafka 22 (51): those of the same batches, each with an error. Timestamps and searches were right, so the append time in the header misleads nobody |
| 5, [one record moves the watermark](one-record-moves-the-watermark.md) | Five kinds of stray records in the simulator, followed by punctual ones at once and not an hour later. By reading: records that `b3f16ceb` stored | Nothing. An old batch's highest timestamp stands in for its append time. That can only hold the watermark back further than `b3f16ceb` did |
| 6, [idle partitions](cut-makes-records-late.md) | Nexmark's q11 waits 70 s for its producer, which then reaches half of the partitions 25 s before the others. Then one partition stops, and `weir idle` | **608 of 2,000 records were late.** See below. The status named the stopped partition, `weir idle` refused a wrong partition and a wrong source, and after the right one the watermark's lag fell from 90 s to 13 s |
| 7, [growth](growing-a-topic-reorders.md) | Java's `createPartitions` on the upgraded cluster. By reading: every caller of `grow_topic` | Refused with its message, and counted. There is no other way to grow |
| 12, [groups](live-group-is-reset.md) | Java's admin client resets and deletes a group, with a member and after it has left. A consumer subscribes with the group `hold:job` | The first two are refused and then taken. **The consumer shut the job out of its own hold.** See below |

## What was mended

**`dedup_by` dropped a record that was appended long before the one that it had kept.** It tested `appended - kept <= horizon`, which is true of any negative difference. Partitions are read at their own paces, so
the result depended on which came first. Now the distance counts, in either direction. That alone would let a repeat of the earlier record through, since an id had room for one time. So it now has all the times that
have not expired. The list is empty unless an id is used again, and costs 8 bytes more for each id. Test: `an_id_that_is_used_again_after_the_horizon_counts_again_though_that_is_read_first`.

**Unused partitions were idle before the first record came.** Their minute ran from the job's start, and a job is nearly always started before its producers. So the first partition that got records took the watermark away
from all others, with no fault at all: a backfill that loads one partition after another does that. The minute now runs from the job's first record. A job that sets `idle_after` keeps what it asked for.
Test: `unused_partitions_have_their_minute_from_the_jobs_first_record_however_long_it_has_waited_for_that`.

**A consumer in the group `hold:job` made the job an intruder there.** Its commits were refused, so retention would have waited for as long as that consumer ran. Epochs went on. The fix of row 12 brought this in. Members now count for nothing in that
one group. Test: `a_consumer_that_joins_the_jobs_hold_does_not_keep_the_job_from_moving_it`.

## A stall that was not the log's

Two seeds of `seeds_with_a_bucket_pass` ended with `INVALID_TIMESTAMP` for every record. The first guess was that the voters' clocks had gone back. But no clock jumps in seed 98, and the refusals begin after 102 s. A simulated meter's clock
moves by up to three days with each reading, so a busy one gets through the 20 years by which the workload lies back. The log was right to refuse it. The simulator's billing job now tolerates future timestamps, and the workload is as it was.
Other changes had moved the seeds by then, and none of the first 250 stalled any more, so the cause rests on that one replay.

## The tests that the fixes changed

- `expect_strays_to_move_nothing` in `clocks.rs` let an hour pass before its punctual records, and so would have passed a watermark that was 59 minutes ahead. They now come at once. The other changes there move clocks and keep their assertions, or assert the new promise.
- Billing's tests only set the clocks as well as the timestamps.
- `a_job_with_a_type_that_would_not_come_back_is_refused` needs its `.into_stream()`. A `key_by` that leads nowhere no longer lays an exchange, so it encodes nothing and has nothing to be refused for.
- A member can no longer delete its group. The test of former owners now uses the other way to be in a group without owning it, which is to have no room for one, and asserts the refusal too.
- The upgrade story's events are 1,000 days old, so no storm tests a watermark that waits for the log's time. Only the scripted tests of `clocks.rs` do.

## Left

- A partition whose first record comes over a minute after the job's first is not waited for. Nothing tells it from an unused one.
- Copies of one id at hours 0, 23 and 25 in *different* partitions count once or twice, by which is read first.
- On Apache Kafka without `LogAppendTime`, ids are kept for ever. That costs memory and loses nothing, unless an id is used again.
- By reading, and not reproduced: a broker that starts with a wrong clock goes by it until most voters answer within a second, and it asks every 30 s. If that clock is far ahead, the broker takes future timestamps meanwhile, and its append times make `dedup_by` forget ids.
- If most voters' clocks are over an hour slow, punctual records are refused. A time that never goes back would cure that, and make one jump ahead permanent.
