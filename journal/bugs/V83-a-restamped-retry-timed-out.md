# V83: a retry with a new timestamp timed out for ever once its record was gone

**Found by** an independent test of the log.

**How it showed.** After retention or compaction had taken a batch, its retry got `REQUEST_TIMED_OUT` at each try, if the client had stamped it anew. kafkajs does.

**Cause.** A stream keeps the CRC of its last five batches, which covers the timestamps. With another CRC the records are compared with the log, which no longer had them.

**Wrong guess:** that this needs a second checksum of every batch. Records carry only distances from the header's timestamp, and kafkajs gives all one time. So only the header differs.

**Fix.** If a batch's first and highest timestamps are equal, its stream keeps a CRC of what follows them (`Batch::timeless_checksum`). The comparison with the log ignored timestamps already.

**Cost.** One more CRC over such a batch, which was not measured. It needs cluster version 2. A retry is also compared by its whole CRC, which is what version 1 noted. At first it was not, so one from before the version was raised timed out once its records had gone.

**Left.** A retry that is over five batches old, or whose records have other distances in time, still has nothing to be compared with. To acknowledge it could lose a record, and to refuse it could double one.

**Test.** `an_old_number_whose_records_were_compacted_is_acknowledged_only_if_its_checksum_shows_a_retry` in `log/tests/simulated/repeats.rs`, seen to fail. It replaces one that expected the timeout, and now also sends other records under each number.
