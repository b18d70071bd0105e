# A35: a restore of Apache Kafka that was not noticed skipped records

**How it showed.** Kafka was put back from a backup and got new records. Compaction or retention then took the batch that the job would have compared, and 50 of 100 new readings were skipped.

**Cause.** A missing batch counted as proof. The partition alone cannot tell such a log from one that has only deleted what was read.

**Fix.** A witness that the backup takes back too (`kafka/src/consumer/witness.rs`). A reader commits the partition's end to a group of its own *before* it hands any new record on, so no checkpoint
has a record that is not witnessed. On every new connection it goes on only if the group has at least its offset, whether or not the last batch matches.
The group is not `kafka.group`, which the coordinator would overwrite before a reader had looked. Two things keep the witness true:

- Commits go only by connections that were open before the check and before the fetch. A restore ends those, so no commit about the old log reaches the new one.
- Kafka lets a late commit undo a later one, and that would look like a restore. So each goes to two groups in turn, either of which is enough, and none is begun once its fetch's time limit has passed.
  A group for each generation would be exact, but a job that fails every 5 s would fill the user's Kafka with them.

**Test.** `crates/testing/tests/sources/apache_kafka.rs`, `a_restore_is_noticed_though_all_that_was_read_is_gone`, was seen to fail with the witness not asked. Both first reproductions find nothing.
In `kafka/src/consumer/leader_tests/witness.rs`, these were seen to fail while the witness was written every 3 s and asked only for a missing batch:
`a_restore_is_noticed_though_the_reader_stopped_before_it_had_committed`, `a_restore_is_noticed_though_the_last_batch_was_written_again_in_its_place`,
`a_reader_commits_nothing_to_a_kafka_that_was_restored_while_its_fetch_was_on_the_way`, `a_late_commit_of_a_reader_that_was_replaced_is_not_taken_for_a_restore` and `a_reader_gives_nothing_and_says_so_while_its_commits_fail`.

**Cost.**

- Two more groups in the user's Kafka, and two more connections for each that a reader has to a broker. A reader that has caught up makes up to ten pairs of commits a second, and records wait up to 100 ms and two commits longer.
- Nothing is read while a worker cannot commit to both groups. It says so after 15 s. A user who may not use them is refused at the start.
- If both groups have expired or were deleted, the job stops until the operator runs the command that the message names. So does a job that starts from an old savepoint, and, very rarely, one whose two groups were each set back by a late commit.

**Left.** A loss that spares the groups, and after which the last batch is gone or is written again byte for byte. No fix is possible. Take a partition of which offsets 0 to 2 were read. In one run, more records come and retention deletes
the first three. In the other, the topic alone is put back from an empty backup, gets six other records, and retention deletes the first three. The topic's id, its epochs, its start, every batch that is left and every group's offset can be
the same in both. The first run must go on, or any topic that was quiet for its retention would stop the job. `a_restore_is_noticed_though_it_spares_the_group` is expected to fail.

**Attack.** On the first fix: a user who may not use the group had no witness, and a reader that got no answer from its coordinator said nothing. Both were mended, and their tests were seen to fail first.
