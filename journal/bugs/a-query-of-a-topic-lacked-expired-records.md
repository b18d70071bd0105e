# A query of a topic lacked expired records, and gave no error

**Found by** following the manual as a utility would. At a closed month, the query that explains a bill gave no rows, beside a bill of 192 readings.

**Cause.** `log.TOPIC` meant "what the log still holds". [Q2](Q2-topic-is-cut-short.md) caught only records that expire during a transaction. So any sum over a topic shrank in silence, even at a named epoch, which is promised never to change.

**Fix.** A partition is read from where it began, and not from where it now starts, so a scan fails with `72000` unless its conditions rule the expired records out. `_changes` has had that rule all along. `weir.expired_records = 'skip'` gives the former meaning, and the console's list of the newest records sets it.

| option, weighed by reasoning | verdict |
| --- | --- |
| Have the manual's query compare its count with the bill's | It mends one query, and no other |
| Fail only at an epoch that was chosen | The newest epoch's explanation would still lack readings |
| Let `weir.expired_changes` govern both | A follower that skips changes would skip records unasked |

## Bounds on `timestamp`

Offsets are exact. But a producer chooses timestamps, so the records that are left say nothing sure of those that are gone.

| option | verdict |
| --- | --- |
| No bound on `timestamp` counts | It refuses the manual's own way to read the last hour |
| It counts if the oldest record that is left is older | A guess. One late record at the start hides any number of expired ones. And an emptied partition has no such record, which was [V13](V13-a-bounded-query-of-a-topic-failed.md)'s open case |
| The highest timestamp of the index's entries that reach below the start | Sound, but a page may reach from there to the newest record, and the last hour would then be refused |
| A timestamp for each partition in each of retention's marks | Exact there, but it doubles the marks, and misses cuts by size and `DeleteRecords` |
| A staircase of each partition's highest timestamp so far, in 32 steps | Chosen (`catalog/src/log/peaks.rs`). When it is full, the two steps that are lowest together become one |

An answer is never too low, and too high by at most about a fifteenth of the time that is kept. It costs up to 32 pairs of numbers for each partition in the catalog, a pass over them for each append, and one more query of the catalog for each scan by time.

It errs towards refusing in two more ways. A cut inside one flush counts all of that flush's timestamps, so V13's own case now needs `skip`. And once a record with a timestamp far in the future has expired, no lower bound before that time is accepted for its partition, since that record would match.

| it meets | what happens |
| --- | --- |
| records from before cluster version 3 | Nothing has noted their timestamps, so the guess above stands in until the first later record expires. The first step covers all that the partition then held |
| a recreated topic, and a restore | A start stays 0 until one of the partition's own records goes, so a jump of offsets is no expiry |
| compaction | It moves no start. A compacted topic is what compaction has left |
| a sink's topic | Its commits note peaks as appends do |
| a named epoch | It reads the records that it covered, or fails |

**Tests.** `a_query_that_may_need_an_expired_record_fails_unless_it_asks_for_what_is_left`, the end of `a_closed_month_reads_unchanged_after_late_readings_merges_and_an_upgrade`, and that of `peaks.rs`.
