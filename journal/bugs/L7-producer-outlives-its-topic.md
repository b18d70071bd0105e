# L7: an idempotent producer dies when one of its topics was made again

**Found by** an independent test of the log.

**How it showed.** librdkafka's next record for that topic got `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal for all its topics. On Apache Kafka it goes on.

**Cause.** The producer counts on from the deleted topic. The new partition took its batch for one whose forerunner was late.

**Options.** Apache Kafka takes any first number. That reorders a new producer's records if its first batch is only late. `UNKNOWN_PRODUCER_ID` makes the client begin a new epoch in all partitions,
which [can double records](new-epoch-doubles-records.md), and librdkafka dies of it if the batch is a retry.

**A fix that was undone** (`f407ab77`). In a topic that was made again, a stream could begin with a batch that had come three times while no earlier one had.
An independent test of that found a loss. If a new producer's first batch is *refused*, its second is stored after three tries, and librdkafka then reports the first as delivered too.
That is worse than a producer that stops and says so.

**Fix.** The catalog keeps the sequence numbers of the last 16 deleted topics of each name, and the first broker goes on merging them, so that they free the deleted records' extents. The new topic still starts with none.
A stream may begin above 0 only if two things hold (`log/src/api/carryover.rs`).

- A deleted topic of that name stored all its earlier numbers. So what librdkafka takes for delivered was delivered.
- The client has been put off five times, and that stream has had no other answer meanwhile. A refusal resets this count, which the undone fix missed. It guards against a client that counts from 0 again, and whose second batch matches by chance.
  librdkafka was expected to do so once it has seen its topic missing. In one try it counted on.

To copy the streams into the new partitions was rejected: their offsets mean nothing there, and the tables judge by offsets what they may drop from memory.

**Cost.** The first record takes five retries, which is about 2.5 s for librdkafka. A producer that allows fewer fails a record or two first. A deleted topic leaves 15 to 50 bytes for each producer and partition.
It needs cluster version 2, for a field of the catalog and the query `FormerPartitions`. At version 1 the bug remains.

**Tests.** In `log/tests/simulated/late.rs`, `a_producer_carries_on_in_order_in_a_topic_that_was_made_again` was an expected failure, and passes. Beside it are `many_producers_carry_on_long_after_their_topic_was_made_again_twice`, which also relays,
and `no_batch_passes_a_late_or_refused_one_in_a_topic_that_was_made_again`. With librdkafka, the first script now passes, and so do all four forms of the one that found the loss.

**P114 holds all the same,** though the manual had dropped its word on sequence numbers. Those that are kept belong to the deleted topic, and can only let a batch in.
`the_new_topic_has_none_of_the_former_ones_sequence_numbers` in `outliving.rs` sends what the deleted topic would have taken for a retry, a used number and an old epoch. All three are stored, as they were before that test.
