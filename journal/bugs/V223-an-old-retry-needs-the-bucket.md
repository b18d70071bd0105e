# V223: a retry of records that have moved waits for the bucket (open)

**Found by** reading ([K91](leads-on-brokers.md)). The simulator now shows it.

**How it shows.** A producer has written eight batches, which have moved to the bucket. In an outage, its retry of the last and a new batch are answered. Its retry of the first is answered only once the bucket is back.

**Cause.** The stores have a checksum of each producer's last five batches. An older number is looked up in the log (`log/src/repeats.rs`).

**No fix exists** without something of every batch on the stores for ever, which is what the bucket is to spare them. sarama gives new records old numbers, so a retry and a new batch differ only in whether the log has those records.

| answer without looking | what it does |
| --- | --- |
| a duplicate | [loses](new-records-called-duplicates.md) the new records |
| out of order | doubles a true retry, since Java's client sends it again in a new epoch |
| a retriable error | only costs time, and is what it gets |

**Test.** `a_retry_of_records_that_have_moved_is_answered_without_the_bucket` in `simulation/tests/traps/offload.rs` is expected to fail.
