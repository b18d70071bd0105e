# T14: an import forgot that a partition had had records

**Found by** an independent test of the connectors.

**How it showed.** A job moved by savepoint, and read on in the same topic of Apache Kafka. A producer that was cut off for 80 s meanwhile had all its 90 later bids rejected.

**Cause.** The watermarks of a source exported nothing, since another cluster's partitions might be other ones. But an import keeps the offsets of a source with the same identity.

**Fix.** Each partition is an entry of the export, with its progress and any mark of `weir idle`. An import takes them exactly where it takes the offsets.
An export of 0.2.0 has none, so there a partition with an offset above 0 counts as in use.

**Cost.** After the import of such an old export, a partition that only ever had unreadable records needs `weir idle`.

**Left.** A new input starts afresh, since nothing says that its partitions get the same keys. That includes every move between two of Weir's own logs.

**Test.** `an_import_that_reads_on_in_the_same_source_knows_how_far_each_partition_had_come` in `testing/tests/event_time/idleness.rs`.
