# L7: an idempotent producer died when one of its topics was made again

**Found by** an independent test of the log.

**How it showed.** librdkafka's next record for that topic got `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal for all its topics. On Apache Kafka it goes on.

**Cause.** The producer counts on from the deleted topic. The new partition took its batch for one whose forerunner was late.

**Options.** Apache Kafka takes any first number. That reorders a new producer's records if its first batch is only late. `UNKNOWN_PRODUCER_ID` makes the client begin a new epoch in all partitions,
which [can double records](new-epoch-doubles-records.md), and librdkafka dies of it if the batch is a retry.

**Fix.** In a topic that was made again, a stream may begin with a batch that has come three times while no earlier one has (`sequencer/carryover.rs`). Until then the client gets the retriable error that it got before.
Clients repeat their batches in order, so a late first batch comes before the third try of the second. Other topics are as strict as they were.

**Cost.** It needs cluster version 2. Two retries for each partition. If a first batch is turned away three times before the sequencer while the second is not, the second is stored first, and the first gets "out of order".
A topic also counts as made again if a deletion of its name found none, or once [the table of deletions](L1-late-deletion.md) has overflowed.

**Test.** `a_producer_carries_on_in_order_in_a_topic_that_was_made_again` in `log/tests/simulated/late.rs`.
