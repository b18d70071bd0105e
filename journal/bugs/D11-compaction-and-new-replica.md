# D11: compaction and a new replica of Apache Kafka stopped the job

**How it showed.** "Kafka has lost records", though it had not.

**Cause.** Compaction had taken every batch of the leader epoch that was read last, so the new replica never heard of it. The reader took every diverging epoch for a loss.

**Fix.** If the broker says that the logs diverge only at or after the last batch, the reader asks again without the epoch. It goes on if the first batch lies wholly after its own and is of a later epoch, and the
[witness](A35-restore-of-kafka.md) agrees.

**Test.** `crates/kafka/src/consumer/leader_tests.rs`, `a_replica_that_never_heard_of_a_compacted_epoch_is_read_unless_an_older_leader_wrote_on`. Seen to fail with the fix taken out. The first reproduction now finds nothing.

**Cost.** An unclean election passes if compaction then takes every record of the older leader from the last batch's place on. It stopped the job before.

**Attack.** That cost was a silent skip, and is gone. The fix had looked only at the place of the last batch, so the older leader's records just before it were passed over.
A fingerprint now also says which epoch came before its own, and where that ended (an optional last part of its text). The reader goes on only if the replica's last epoch is that one, and it has nothing from there up to the last batch's end.
`an_unclean_election_is_noticed_though_compaction_has_taken_the_place_of_the_last_batch` was seen to fail first. A real broker that was given such a log stops the job, and the first reproduction still finds nothing.

**Several epochs.** The job still stopped if compaction had taken the last two epochs whole. A fingerprint now says where each of the last 64 ended, and the reader goes back to the end of the last one that the replica knows.
`a_replica_that_never_heard_of_two_compacted_epochs_is_read` failed before. It costs about 15 bytes in a checkpoint for each partition and epoch. The checkpoint has format 8.

**Left.** The job still stops, though nothing is lost, if retention has also passed the beginning of the epochs that the replica lacks. No fix is possible: after an unclean election, the older leader's records would have lain just there.
With those deleted, the replica answers the same in both runs, and in one of them going on would skip records. `a_replica_that_never_heard_of_a_compacted_epoch_is_read_though_retention_has_passed_its_beginning` is expected to fail.
It also stops if more than 64 epochs in a row are compacted away.

**Attack on that.** Only read, and the argument holds. The first reproduction finds nothing once its broker [has groups](A35-restore-of-kafka.md).

## A command to go on

Only an operator can know that there was no unclean election. `weir upgrade --drop 'fingerprint of TOPIC, partition P, offset N'` says so, and the refusal prints that command. The coordinator leaves that one fingerprint out as it resumes.
It is the mechanism by which expired records are already given up, so the catalog records it and needs no new command. A release keeps its drops, so a name without the offset would have excused every later loss too.

`an_operator_can_drop_one_fingerprint_and_that_only_at_the_offset_that_was_named` and `a_replica_that_never_heard_of_a_compacted_epoch_whose_beginning_has_expired_is_read_without_the_fingerprint` failed before. The second replaces the expected failure.
