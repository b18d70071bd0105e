# Two leads on producers

Both were seen once, by checks whose records were not kept. So the runs below show a cause that fits, and cannot prove that it was the one.
All are of `checks/clients/resets.py`, with 12 librdkafka producers and 1,200 records a second, on three machines. A job in SQL counted the records, and its count and its offsets matched the log in every run.

## Fifty doubles under plain resets

A proxy reset some or all connections, lost answers before a reset, delivered requests up to 3 s after one, and refused new connections for up to 0.5 s.

| build | librdkafka | faults | seconds | acknowledged | new epochs | doubled |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 2.17 | 717 of all kinds | 420 | 486,485 | 0 | 0 |
| 0.3.0 | 2.16, reconnecting within 0.3 s | 1,394 of all kinds | 300 | 334,659 | 0 | 0 |
| 0.3.0 | 2.16 | 1,459 bare resets | 300 | 337,447 | 0 | 0 |
| 0.3.0 | 2.17, **`message.timeout.ms=10000`** | 418 of all kinds | 150 | 159,949 | 152 | **363** |
| with [the refusal](L8-new-epochs.md#the-fix-refuse-it) | the same | 411 | 150 | 149,375 | 368 | 0 |
| with the refusal | 2.17 | 367 of all kinds | 150 | 174,812 | 0 | 0 |

**So resets alone double nothing, until a record times out.** They can cause that by themselves: librdkafka doubles its wait before it connects again, up to 10 s by default. All 152 epochs were logged as timeouts.
It is the known bug by another road, and the refusal mends it. So does a `message.timeout.ms` that outlasts the trouble.

The old guess was that a broker keeps its count of a gap's tries while another fills the gap. That needs gaps, and the proxy counted none in the last run: after a reset librdkafka starts again from its oldest unanswered batch.
By the code, it also needs six changes of leader with no other answer from that broker in between. It is left as it is.

Another guess came from the client's source. Since 2.10 it drops all its brokers when all are down, and fails their requests with `_DESTROY_BROKER`. But it retries those, and resets of all connections at once began no epoch.

## An epoch covered an offset with no noted acknowledgement

librdkafka acknowledges some records without an offset. If a batch ends in doubt, and the next batch of its partition succeeds, the first must be stored too. So the client reports it as delivered and never sends it again (`rd_kafka_dr_implicit_ack`). No answer has told it the offset.

Weir gives that pair of answers whenever a flush outlasts one request's timeout but not the next one's. The first gets `REQUEST_TIMED_OUT`, and both are stored. A checker that notes acknowledgements by their offsets then has a hole in its record.

| faults, on 0.3.0 | acknowledged | without an offset | that the client logged as implicit | lost, doubled or misplaced |
| --- | --- | --- | --- | --- |
| 12 pauses of the stores, for 2.5 to 4 s | 102,393 | 113 | 113 | 0 |
| 7 of `weir restart`, 9 kills of a broker, 13 such pauses, 18 resets | 276,310 | 101 | 101 | 0 |
| the first three runs above | 1,158,591 | 0 | 0 | 0 |

Each of those records was in the log once, and the job counted it once. So this is no loss, and nothing was changed. It also fits the two acknowledgements without an offset that a trial of HAProxy had seen while brokers were paused.
Workers of two releases were not run again: they read offsets, and have no part in giving or acknowledging them. A checker must take its input from the log, or match records by their content.
