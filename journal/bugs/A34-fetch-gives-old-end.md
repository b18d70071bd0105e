# A34: a fetch gave an old end of a partition

**How it showed.** During a drain the new leader acknowledged a record, and a later fetch at the former leader said that the partition ended before it.

**Cause.** A broker believed for a second that it still led, but a drain or a spread moves partitions at once.

**Fix.** The lease is gone. A fetch is answered only once the catalog has confirmed the layout in a question that began after the fetch came (`confirm_layout` in `log/src/broker.rs`).
All fetches that come meanwhile share the next question, and it runs while they wait for records.

**Test.** `nor_does_one_whose_partition_has_moved_only_just_now` in `log/tests/simulated/failover.rs`, seen to fail first. The first reproductions now say that it is gone.

**Cost.** A fetch takes at least one round trip to the voters, and waits through their elections. Each broker has one such question under way at most. The effect on throughput was not measured.

**Left.** The end in a fetch may lack a batch that the same broker has had sequenced, and has yet to acknowledge. `ListOffsets` at another broker may show that batch a moment sooner.
