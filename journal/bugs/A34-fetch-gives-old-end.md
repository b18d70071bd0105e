# A34: a fetch gave an old end of a partition

**How it showed.** During a drain the new leader acknowledged a record, and a later fetch at the former leader said that the partition ended before it.

**Cause.** A broker believed for a second that it still led, but a drain or a spread moves partitions at once.

**Fix.** The lease is gone. A fetch is answered only once the catalog has confirmed the layout in a question that began after the fetch came (`confirm_layout` in `log/src/broker.rs`).
All fetches that come meanwhile share the next question, and it runs while they wait for records.

**Test.** `nor_does_one_whose_partition_has_moved_only_just_now` in `log/tests/simulated/failover.rs`, seen to fail first. The first reproductions now say that it is gone.

**Cost.** A fetch takes at least one round trip to the voters, and waits through their elections. Each broker has one such question under way at most. The effect on throughput was not measured.

**Attack.** While the voters changed leader, `ListOffsets` at another broker showed a batch, and a later fetch at the partition's leader ended before it. A fetch now also waits for the offsets that were being
given out when it came, which costs it at most one more round of the voters. `a_fetch_gives_no_older_end_than_another_broker_has_listed` in `log/tests/simulated/failover.rs` was seen to fail first.

**Later.** [The reply to a flush now counts as that question](../fixed-cost.md), so a busy broker asks none.
