# A consumer that outlived a restore skipped records in silence

**How it showed.** [A tester](bytes-of-another-history.md) put a cold backup back while a consumer that assigns its own partitions kept running. It skipped 50 of the 80 new records, and committed that offset.
Java's client 4.1 and librdkafka 2.16 both do so, even with `auto.offset.reset` set to fail. A reader of `bills_changes` that kept its epoch missed a change.

**Cause.** A restore, or an accepted loss, takes the counters back with everything else. So offsets and epochs are given out again. Kafka's clients notice that by leader epochs, and the log had none.

**Fix, for the log.** Whatever loses history takes a restart of at least two voters, or of the only one. Each such restart now begins a leader epoch, and the catalog notes where all partitions ended (`catalog/src/log/epochs.rs`).
Only the wall clock outlasts a restore, so an epoch is the time in seconds, or one more than the last if that is higher. A fetch that names another epoch is refused. The client then asks where its own ended
(`OffsetForLeaderEpoch`), and goes back to there, or fails if it was told never to reset. A committed offset keeps its epoch, so whoever starts from it does the same.

A batch is served with the epoch in which it is *read*. That tells of which history it is, and needs nothing stored with it. It must never be lower than the one in which the batch was appended, or a sound consumer
would be sent back. So every answer of the catalog that shows a broker new records also gives the epoch.

**Tests.** `a_consumer_that_outlives_a_restore_goes_back_to_the_first_new_record`, `so_does_one_that_starts_from_what_that_one_committed` and `restarts_that_lose_nothing_send_no_consumer_back` in
`log/tests/simulated/restores.rs`, and the edges in `catalog/src/log/tests/epochs.rs`. A test of prices demanded that batches have no leader epoch, and now demands the right one.

On real processes Java and librdkafka now get all 80 records, each once, or report the truncation if resets are off. With a restart and no restore they get each record once.
So they did with 345,000 records while brokers were paused, and three of five voters were killed twice.
franz-go goes back too. sarama, aiokafka, kafkajs, kafka-python and librdkafka 2.0 read through a restart as before.

**Cost.** The formats of the voter's journal and of a machine's folder are now 7, and older ones are refused untouched. The catalog keeps an offset for each partition and each of the last 32 epochs.
After such a restart each consumer makes two more requests, and Java's one more whenever a partition moves. If a restored cluster's clock is earlier than the lost history's last epoch, clients take its news for stale, and may have to be restarted.

## Left

- **A consumer that knows only an offset.** Its fetch is the same as that of one which has read the new records. That is a program that keeps or commits offsets without their epochs, or a client without this check.
  librdkafka 2.0, sarama 1.62, aiokafka 0.15 and the iterator of kafka-python 3.0 still skipped 50 of 80.
  `a_consumer_that_keeps_only_an_offset_skips_nothing_after_a_restore` is expected to fail.
- **A reader of the ledger that knows only an epoch,** for the same reason. `a_reader_that_keeps_only_an_epoch_misses_nothing_after_a_restore` in `ledger/tests/simulated/restores.rs` is expected to fail.
  It can [check for itself](../../docs/ledger.md#which-epoch-you-see), by `committed_at`.
- From reasoning only: if the clock was ever far ahead when an epoch began, later ones count on by one, and two histories may share one. And a consumer of a history that branched off *before* the kept one's epoch ended is sent back too little.
  That takes an accepted loss that keeps the older of two histories which both ran, or a second restore that undoes the first.

To skip numbers by the clock at each restart was weighed, and not built. Offsets would get gaps after every power cut, which the job and `weir verify` count as records. A reader of `_changes` would miss nothing, but the job
would post again what that reader had from the lost epochs, so it would count that twice, as silently as before. Nor can a query that names a lost epoch be refused: `epoch > 812` is a sound question whether or not 812 was ever committed.
