# L7: an idempotent producer dies when one of its topics was made again

**Found by** an independent test of the log.

**How it showed.** librdkafka's next record for that topic got `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal for all its topics. On Apache Kafka it goes on.

**Cause.** The producer counts on from the deleted topic. The new partition took its batch for one whose forerunner was late.

**Options.** Apache Kafka takes any first number. That reorders a new producer's records if its first batch is only late. `UNKNOWN_PRODUCER_ID` makes the client begin a new epoch in all partitions,
which [can double records](new-epoch-doubles-records.md), and librdkafka dies of it if the batch is a retry.

**A fix that was undone** (`f407ab77`). In a topic that was made again, a stream could begin with a batch that had come three times while no earlier one had.
An independent test of that found a loss. If a new producer's first batch is *refused*, its second is stored after three tries, and librdkafka then reports the first as delivered too.
That is worse than a producer that stops and says so. **The bug is open.** Untried: keep the deleted topic's last sequence numbers, so that only a stream which really was there may go on.

**Test.** `a_producer_carries_on_in_order_in_a_topic_that_was_made_again` in `log/tests/simulated/late.rs` is expected to fail.
