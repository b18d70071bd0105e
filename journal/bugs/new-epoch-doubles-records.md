# A refusal made an idempotent producer store other records twice

**How it showed.** A tester of the clients had librdkafka 2.16 send `a`, `b` and a record over `max_record_kib` while the stores were paused for 4 s. The log held `a b a b`, and the producer was told of one copy each.
Java's client 4.1 does the same. So does librdkafka with Apache Kafka 4.2.

**Cause.** `a` and `b` got `REQUEST_TIMED_OUT`, and were stored later. The third got `MESSAGE_TOO_LARGE` before they had been sent again. On that a client raises its epoch by itself, and numbers what it still holds from 0.
By their sources, and by librdkafka's `debug=eos`, they do so as follows.

| on | librdkafka numbers afresh | Java numbers afresh |
| --- | --- | --- |
| any final error | all partitions; with `enable.gapless.guarantee` it stops instead | that partition |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` behind a batch that is to be sent again, which takes no bad record | all partitions, even with that setting | nothing |
| a record's own timeout | all partitions | that partition, once nothing is in flight or the log reports a gap |

**Fix.** After a connection's idempotent producer has got any retriable error, its final errors and gaps are answered with the retriable `NOT_ENOUGH_REPLICAS` (`log/src/doubt.rs`). That lasts for five requests, which is as many as can
have been under way, so the same partition is safe by no clock. It also lasts for 5 s, in which the broker's other partitions are sent again. What is stored has not changed, so nothing can be dropped.
`UNKNOWN_PRODUCER_ID` is not put off, because librdkafka survives it only on a first try.

**Tests.** `a_refusal_waits_until_the_batch_before_it_is_settled` and `a_gap_is_not_reported_to_requests_that_were_under_way_however_late_they_come` in `log/tests/simulated/new_epochs.rs`, both seen to fail first.
The first reproduction now stores each record once. So it does with Java, and with the large record in another partition of that broker. Two minutes of random pauses and kills doubled 3 of 6,677 records before, and none of 6,640 after.

**Cost.** After trouble on its connection, a refusal comes up to five retries or about 6 s late, and its partition waits for that producer meanwhile. A producer that allows fewer retries reports `NOT_ENOUGH_REPLICAS`, whose message names the real error.

**Left.** librdkafka still stores a batch twice if it is in doubt when one of the producer's records times out, or is refused on another connection or just ahead of it. That was reproduced with a refusal by another broker.
`a_batch_that_is_sent_again_in_a_new_epoch_is_stored_once` is expected to fail. [Two settings](../../docs/log.md#set-these-in-your-producers) keep librdkafka from it. These were considered for the broker:

- *Recognise the copy by its bytes.* A producer that got its answer, and then sends an equal record with the same timestamp in a new epoch, sends the very same batches (`an_equal_record_in_a_new_epoch_is_a_new_record`).
  The two differ only in whether an answer arrived, which no broker can know. To drop the copy would lose that acknowledged record, and to refuse it would stop a sound producer.
- *Another error code.* librdkafka has three reactions. It retries until the record times out, and then raises its epoch; or it raises it at once; or it stops for good, which its user can choose already.
- *Ask the catalog, or wait for a flush, before refusing.* The catalog knows what is stored, but not what the client has heard. Any answer of any broker may be lost just as the refusal arrives, and a timeout needs no refusal at all.

**Attack.** The first reproduction now stores each record once. But the two settings are not enough: with both, and only small records, a paused broker made librdkafka 2.16 store records twice.
When a partition's leader moves, the client may send a later batch to the new leader before it repeats the one that the old leader turned away. That connection has had no retriable error, so it is told of the gap.
The client then begins a new epoch for all partitions, and sends again what the paused broker had stored. One such case was traced. With 40 producers, and the voters stopped for 0.2 s before each pause,
three runs of 130 s doubled 9, 21 and 10 of 814,000 records. A minute without faults doubled none. Java's client was not tried.

**Mended: gaps.** A batch behind a gap is now put off on any connection, until its partition has had no other answer there for five tries and 5 s. So a client that has really given a batch up hears of it that much later.
`a_gap_that_the_client_will_fill_is_not_reported_on_a_connection_that_has_had_no_trouble` failed before. The tester's case doubled 9 to 21 records in each run, and now none of 1.5 million in two, with no new epoch.
Two tests that expected the error at once now insist first.
That mend first counted the tries of each batch. Its tester found that a producer with few retries then never heard of its gap, and could not write to that partition again.
`a_producer_that_never_sends_a_batch_twice_hears_of_its_gap_too` failed before.


**Attack on that mend.** The first case is gone. In two runs with 34 pauses, librdkafka began no new epoch, and none of 1.6 million records was doubled. Java's client 4.1 sent 235,000 of them, and lost none.
But the mend has a new bug: **a producer with few retries never hears of a gap.** Neither client raises its epoch when a batch runs out of retries. Each later batch then runs out within its own 5 s, and the next begins the count again.
After the stores had been paused for 20 s, librdkafka with 3 or 5 retries stored nothing in the 35 s that were watched, in both runs. Nor did Java's client with 3, in one of the two. Before the mend all had recovered within 5 s.
Producers with the default retries, or with only a short timeout, recover. The count should be kept for the producer and its partition, and not for one batch.
On real processes every such producer now writes again within 6 s, and the case of the paused broker still doubles nothing.

**Mended: a new connection for each batch.** A tester then found that such a producer still never heard of its gap if its connection closed between its records. Tries are now counted in the broker, for each producer,
epoch and partition. `so_does_one_that_has_a_new_connection_for_each_batch` failed before. librdkafka with two retries and `connections.max.idle.ms=1000` stored none of eight later records, and now all but the first two.

A count that outlasts connections could be reached too soon, so requests that were under way together are now one try (`requests_that_a_paused_broker_finds_are_one_try`). Each user has room for 16,384 gaps on a broker. Further ones wait,
and a full table is emptied at most once a minute. So a lack of room only delays the news, where it used to give it at once. Forty librdkafka producers wrote 345,000 records through 11 pauses of a broker and two kills of three voters. None was doubled or lost.

## A wrong checksum

`CORRUPT_MESSAGE` counts as retriable, and so was not put off. librdkafka 2.16 does send the batch again, but 2.0.2 takes it as final. With the stores paused, and a proxy that changed one byte of the third batch, it stored `a b a b`.
It is now put off like a refusal, and the same run stores each record once, the third too. When it is told, it still begins a time of doubt, since other clients retry.
The test is `a_wrong_checksum_is_put_off_like_a_refusal_and_leaves_doubt_like_a_retry`.

**Attack on the count of gaps, and on wrong checksums.** After a pause of the stores for 20 s, librdkafka producers with 1, 2 or 5 retries all wrote again within 15 s, also with a new connection for each record. So did Java with 2.
Forty librdkafka and four Java producers wrote 378,479 records through 24 pauses and kills, with none lost or doubled. After a wrong checksum, librdkafka 2.0 had stored `a b a b`, and now stores each record once.
