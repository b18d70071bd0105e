# T14: an import forgot that a partition had had records

**Found by** an independent test of the connectors.

**How it showed.** A job moved by savepoint, and read on in the same topic of Apache Kafka. A producer that was cut off for 80 s meanwhile had all its 90 later bids rejected.

**Cause.** The watermarks of a source exported nothing, since another cluster's partitions might be other ones. But an import keeps the offsets of a source with the same identity.

**Fix.** Each partition is an entry of the export, with its progress and any mark of `weir idle`. An import takes them exactly where it takes the offsets.
An export of 0.2.0 has none, so there a partition with an offset above 0 counts as in use.

**Cost.** After the import of such an old export, a partition that only ever had unreadable records needs `weir idle`.

**Test.** `an_import_that_reads_on_in_the_same_source_knows_how_far_each_partition_had_come` in `testing/tests/event_time/idleness.rs`.

## A move to another log

A new input started afresh, since nothing seemed to say that its partitions get the same keys. So after each move between two of Weir's logs, a producer that came over a minute after the others had its records rejected.

But with as many partitions as before, a producer sends each key to the same number. The import now marks those as in use that had had records, unless `weir idle` had let them go. Their times are not taken over.

**Cost.** The import opens each new timed source, which makes its topic a little earlier. A partition that gets no more records needs `weir idle`, as it would have without the move.

**Left.** With another number of partitions, any of them may be unused, and those must go idle by themselves. That is [T17's limit](T17-first-record-is-held-up.md#why-the-rest-has-no-fix).
`a_producer_is_waited_for_after_a_move_to_a_topic_with_another_number_of_partitions` is expected to fail.

**Test.** `a_job_that_moves_to_another_log_waits_for_the_partitions_that_had_records_and_for_no_others`.
