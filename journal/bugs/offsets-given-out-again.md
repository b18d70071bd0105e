# A consumer that outlived a restore skipped records in silence

**How it showed.** [A tester](bytes-of-another-history.md) put a cold backup back while a consumer that assigns its own partitions kept running. It skipped 50 of the 80 new records, and committed that offset.
Java's client 4.1 and librdkafka 2.16 both do so, even with `auto.offset.reset` set to fail. A reader of `bills_changes` that kept its epoch missed a change.

**Cause.** A restore, or an accepted loss, takes the counters back with everything else. So offsets and epochs are given out again. Kafka's clients notice that by leader epochs, and the log has none.

**Tried, and undone.** Each restart of several voters began a leader epoch, numbered by the wall clock, and the brokers served `OffsetForLeaderEpoch`. Java, librdkafka 2.16 and franz-go then got all 80 records.
sarama, aiokafka, kafka-python and librdkafka 2.0 still skipped 50. But a tester who attacked it found that it did more harm than good:

- With no fault at all, producers and consumers of librdkafka 2.4 to 2.6 no longer followed a partition that moved. They take a new leader only with a higher epoch. Raising it at each move might have mended that.
- After a restore, a librdkafka consumer that was behind dropped what it had fetched ahead, and so skipped 16 of 20 records that the backup *had*. That is the client's doing, and no broker can mend it.

So consumers would have had to be stopped for a restore all the same.

**Weighed, and not built.** Numbers could skip ahead by the clock at each restart. But offsets would get gaps after every power cut, which the job and `weir verify` count as records. A reader of `_changes` would miss nothing, but the job
would post again what that reader had from the lost epochs, so it would count that twice, as silently as before. Nor can a query that names a lost epoch be refused: `epoch > 812` is a sound question whether or not 812 was ever committed.

**Tests.** Both are expected to fail: `a_consumer_that_outlives_a_restore_skips_nothing` in `log/tests/simulated/restores.rs`, and `a_reader_that_keeps_only_an_epoch_misses_nothing_after_a_restore` in `ledger/tests/simulated/restores.rs`.
A reader of the ledger can [check for itself](../../docs/ledger.md#which-epoch-you-see), by `committed_at`.

**Attack on the undoing.** librdkafka 2.4 to 2.6 follow moves again, and consumers that are behind get all the records of the backup.

## Since then

Epochs and offsets now jump when the operator begins an [incarnation](../incarnations.md), and only then. So a power cut leaves no gap, and a query that names a lost epoch can be refused.
