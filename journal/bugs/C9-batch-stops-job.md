# C9: one batch that Apache Kafka accepts stopped the job

**How it showed.** Zeros after a gzip stream or an lz4 frame, two snappy streams in a row, or one record of 1.1 GB failed the job at every replay.

**Cause.** The job read Apache Kafka by the rules of Weir's own log, and any fault in a batch was the job's failure.

**Fix.** `Salvager` gives exactly as many records as a batch claims. It ignores what follows the last, and reads joined snappy streams. A record that is malformed, or longer than
64 MiB, is passed over as it expands, and reaches the job with neither key nor value. Weir's own log is as strict as before.

**Test.** `all_is_read_that_the_consumer_of_apache_kafka_reads` and `a_record_that_is_too_long_or_unreadable_is_marked_and_hides_no_other`, in `kafka/src/batch/salvage.rs`.
Both were seen to fail with the former reader in its place. The four first reproductions now find nothing.

**Cost.** A compressed record of 64 MiB to 1 GiB was read before, and is now empty. Billing rejects it.

**Attack.** A record with neither key nor value looks like a deletion, which a job may rightly ignore, so it could be skipped in silence. It now has the value `weir::log::UNREADABLE`,
which is neither UTF-8, JSON nor Protocol Buffers, and goes where the job's other bad records go. The second test now expects that.
It was not run against the former value. The codecs were only read.
