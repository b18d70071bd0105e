# A17: two records from a wrong clock made all later records late

**How it showed.** Two records from a clock a year ahead moved the watermark a year, for good. There were three ways: a wrong timestamp vouched for the next
record; two leaps a day apart bore each other out; and two of a job's first records agreed.

**Cause.** `engine/src/time/progress.rs` judged records only by other records. Those of one wrong clock always agree, so no count of them is enough.

**Fix.** The time of day is now a witness that can only hold the watermark back. A record more than `most_ahead` past it is a leap, and is not followed
until that time has come. Nothing is rejected by it. A timestamp that leaps vouches for nothing, also in the past. A worker whose clock is set back
goes by when the cluster was founded. If the job is ahead of the clock already, the clock may be what is wrong, and
ten leaps that span `idle_after` outweigh it.

**Test.** In `testing/tests/event_time/clocks.rs`: `a_wrong_timestamp_vouches_for_nothing`, `leaps_that_bear_each_other_out_are_not_followed_past_the_time_of_day`
and `two_of_the_jobs_first_records_may_be_from_the_future`. All failed before. Both first reproductions pass. `time_goes_on_after_a_long_silence_and_no_record_is_lost`
had its morning twelve hours in the future; it now has its evening twelve hours in the past.

**Cost.** A worker whose clock is more than `most_ahead` slow can delay results, by as much. A job's own test cannot run its records' times from
before the simulated time of day to hours past it without sleeping. The catalog keeps its first stamp (journal 4, `WME5`).

**Attack.** Three more ways were found on the simulator, and mended. Their tests are in `clocks.rs`, and each failed before.

- The fix had made results depend on a clock. On a worker whose clock was slow, a busy partition fell idle, and the others made its records late. Leaps that the
  records bear out now keep a partition active (`one_slow_clock_does_not_make_a_busy_partition_idle`).
- A producer just over `most_ahead` ahead took the watermark that far past the time of day. Such leaps are now followed only to the time of day itself
  (`a_clock_that_is_just_over_the_limit_ahead_does_not_take_the_watermark_to_that_limit`).
- A new job's first ten records no longer outweigh the time of day (`so_may_any_number_of_them`).

That costs availability. Machines that have all been far behind since the founding give no results until they are set, and lose none: the test that expected results
at once now expects that. A wrong clock that has a partition to itself, for as long as a leap takes, holds the watermark until it stops.

## Wrong times that have passed by when they are read

**How it showed.** A job that was down for longer than a producer's clock was ahead believed that producer, and so did a worker whose clock was as wrong.

**Cause.** The only witness was the worker's clock at the time of reading. The log kept no time of its own.

**Fix.** If a batch's timestamps are missing, or ahead of the broker's clock, the broker puts its own time in the header's field for the highest timestamp (`log/src/flusher.rs`). The records
keep theirs (P21), and clients go by those. The job takes the earlier of that time and the worker's as the time of day. The log cannot refuse such records: `billing.md` accepts them.

**Test.** `times_that_were_far_ahead_when_they_were_appended_are_not_believed_once_they_have_passed` in `clocks.rs`. It fails with the fix switched off.

**Cost.** A second checksum for each such batch, whose header no longer says what Apache Kafka's would. A broker whose clock is more than `most_ahead` slow can delay results, as a worker's can.
No version is raised, since an older batch only lacks the mark. `Record` and `Arrival` each have a new field.

**Left, with no fix possible.** Take two runs. In one, a producer whose clock is three hours ahead writes for a minute, and then a punctual one goes on. In the other, nothing happens
for three hours, a punctual producer writes for a minute, and then a straggler comes. The records are the same, and the first run needs the watermark to wait where the second needs it to move.
Only a clock that saw the records before their time can part the two. There is none if they reach the log after it, or if the broker's clock and the worker's are as wrong.
Apache Kafka keeps no such time unless its topic has `LogAppendTime`. Waiting in both runs would stop all windows after any silence, for good.
`a_clock_that_was_far_ahead_makes_no_record_late_though_its_times_have_passed_when_they_are_read` shows this, and is expected to fail.

A record less than `most_ahead` ahead is believed, as that setting says.
No frozen promise is broken: each record is counted once or rejected once, and it takes at least two to make others late (P88).

**Attack.** Two more ways were found on the simulator, and mended in `time/progress.rs`. Their tests are in `clocks.rs`, and both failed before.

- The earlier of the two clocks always held. But a clock that the job is far ahead of gives way to ten leaps. So one slow clock, the broker's or the worker's, let a wrong
  producer through though the other was right. For the broker's, the fix had caused that. Now the other clock holds then (`one_right_clock_shows_a_producers_to_be_wrong_though_the_other_is_slow`).
- With all of Weir's clocks right, a producer wrote three hours ahead, and punctual records came after a silence of two. They were leaps too, bore out the wrong ones, and were late for
  the next hour. Now a record bears out nothing beyond its own time (`punctual_records_after_a_silence_do_not_bear_out_leaps_that_lie_ahead_of_them`).
  If the leaps after a silence are out of order, the watermark can so be one record later than it was.

A copy of those rules then met 300,000 random mixes of punctual and fast producers, read at once or much later, and never ran ahead of the true time.
Java's client and librdkafka read changed batches in all five codecs with their checksums on, and got each record's own timestamp and the right offsets by time.
Retention and retried batches do not look at that field (only read). The argument that no fix exists for the rest stands.
