# One record that was 50 minutes ahead made punctual ones late

**How it showed.** With default watermarks and right clocks in Weir, one bid that was 50 minutes ahead made the following punctual bids of its partition late, once the others were idle. So did one such bid in each busy partition.

**Cause.** Only a step of over `most_ahead`, an hour, was doubted. The log noted its own time only in batches whose timestamps were ahead, and the job allowed an hour on top of that.

**Fix.** The log notes in every batch when it appended it, and a record moves its partition no further than that (`engine/src/time/progress.rs`).
This replaced the *horizon*, the choice between the broker's clock and the worker's, and the ten leaps that outweighed both.

| option | result |
| --- | --- |
| Cut each record's time down to its append time | Not enough. If punctual records take ten minutes to arrive, one wrong record still takes the watermark ten minutes past them |
| A record that is ahead of its append time moves nothing | A producer whose clock is two seconds fast would stop the watermark for good |
| **Both:** it moves nothing, unless the partition has had only such records for a minute. Then it moves it to its append time | chosen |
| The append time in the index, or in a record header | The index does not reach a reader over Kafka's protocol, and a header would change the records. The field for the highest timestamp was in use for this already |

Batches of 0.1.0 have their highest timestamp in that field, or the broker's time if that was earlier. It is taken for their append time, which can only hold the watermark back.

**Tests.** `records_that_are_less_than_an_hour_ahead_make_no_punctual_one_late` and `if_all_records_are_a_little_ahead_the_watermark_follows_the_logs_time` in `testing/tests/event_time/clocks.rs`.

**Left, as a limit.** Wrong times that had passed before they reached the log ([A17](A17-wrong-clock.md)) are the same bytes as history with a gap. Its expected failure is now
`times_that_had_passed_when_they_were_appended_are_believed`, which shows that the late record is rejected and not lost.
