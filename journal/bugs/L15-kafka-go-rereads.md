# L15: kafka-go read a compacted topic again and again

**Found by** an independent test of the log.

**How it showed.** Once compaction had removed a partition's last record, kafka-go 0.4.51 got the nine others thousands of times a second. The gap of a restore ends a partition in the same way.

**Cause.** A fetch in such a gap gets a batch without records. After a whole batch, kafka-go goes on from the last offset of a record that it has read in this answer. With none, that is 0.

**Options.**

- *Keep the last record, as Apache Kafka does.* That mends neither stored partitions nor restores, and keeps a deleted key for ever.
- *Send no batch.* Other consumers would never reach the end, and kafka-go takes an early answer without bytes for a broken connection.

**Fix.** For a client that greets and fetches in kafka-go's versions, the empty batch is followed by the mere header of another, as in an answer that was cut to size. kafka-go then keeps its offset.
Others do not get that, since sarama is thought to double its fetch size on each such answer.

**Cost.** kafka-go stays before the gap until a record follows, so it shows a lag, and fetches ten times a second.

**Test.** `a_consumer_that_outlives_a_restore_skips_nothing` in `log/tests/simulated/restores.rs` checks the answer's bytes. With the real client, the first script now gets each of the nine records once.
