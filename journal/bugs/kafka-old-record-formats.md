# Records of formats 0 and 1 in Apache Kafka stopped the job for good

**How it showed.** A segment with three messages of format 1 gave "record format 1 is not supported" at every recovery. Kafka serves such records as they were stored, to clients of any version.

**Fix.** The consumer turns each old message into batches of format 2 as it takes them from an answer (`kafka/src/batch/old_formats.rs`), so nothing after it knows of them. That covers gzip, snappy, lz4 with format 0's wrong header checksum, relative offsets, the
broker's timestamp, and the gaps of compaction. Weir's own log refuses the old formats as before. A second reader beside `Salvager` would have had to be known to the source and to fingerprints.

Old messages name no leader epoch, so they have no fingerprint, and only the witness groups guard them. A compressed message is expanded whole, since its offsets count back from its last: beyond 256 MiB it still stops the job.

**Tests.** The three in `kafka/src/consumer/tests/old_formats.rs` failed before. One reads from every offset in answers of many sizes, and one damages 20,000 messages.
