# D11: compaction and a new replica of Apache Kafka stopped the job

**How it showed.** "Kafka has lost records", though it had not.

**Cause.** Compaction had taken every batch of the leader epoch that was read last, so the new replica never heard of it. The reader took every diverging epoch for a loss.

**Fix.** If the broker says that the logs diverge only at or after the last batch, the reader asks again without the epoch. It goes on if the first batch lies wholly after its own and is of a later epoch, and the
[witness](A35-restore-of-kafka.md) agrees.

**Test.** `crates/kafka/src/consumer/leader_tests.rs`, `a_replica_that_never_heard_of_a_compacted_epoch_is_read_unless_an_older_leader_wrote_on`. Seen to fail with the fix taken out. The first reproduction now finds nothing.

**Cost.** An unclean election passes if compaction then takes every record of the older leader from the last batch's place on. It stopped the job before.
