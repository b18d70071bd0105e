# A35: a restore of Apache Kafka that was not noticed skipped records

**How it showed.** Kafka was put back from a backup and got new records. Compaction or retention then took the batch that the job would have compared, and 50 of 100 new readings were skipped.

**Cause.** A missing batch counted as proof. The partition alone cannot tell such a log from one that has only deleted what was read.

**Fix.** A witness that the backup takes back too (`kafka/src/consumer/witness.rs`). A reader commits the partition's end to a group of its own *before* it hands any new record on, so no checkpoint
has a record that is not witnessed. On every new connection it goes on only if the group has at least its offset, whether or not the last batch matches.
The group is not `kafka.group`, which the coordinator would overwrite before a reader had looked. Two things keep the witness true:

- Commits go only by connections that were open before the check and before the fetch. A restore ends those, so no commit about the old log reaches the new one.
- Kafka lets a late commit undo a later one, and that would look like a restore. So each goes to two groups in turn, either of which is enough, none is begun once its fetch's time limit has passed, and the second is left alone if a successor has been there.
  A group for each generation would be exact, but a job that fails every 5 s would fill the user's Kafka with them.

**Test.** `crates/testing/tests/sources/apache_kafka.rs`, `a_restore_is_noticed_though_all_that_was_read_is_gone`, was seen to fail with the witness not asked. Both first reproductions find nothing.
In `kafka/src/consumer/leader_tests/witness.rs`, these were seen to fail while the witness was written every 3 s and asked only for a missing batch:
`a_restore_is_noticed_though_the_reader_stopped_before_it_had_committed`, `a_restore_is_noticed_though_the_last_batch_was_written_again_in_its_place`,
`a_reader_commits_nothing_to_a_kafka_that_was_restored_while_its_fetch_was_on_the_way`, `a_late_commit_of_a_reader_that_was_replaced_is_not_taken_for_a_restore` and `a_reader_gives_nothing_and_says_so_while_its_commits_fail`.

**Cost.**

- Two more groups in the user's Kafka, and two more connections for each that a reader has to a broker. A reader that has caught up makes up to ten pairs of commits a second, and records wait up to 100 ms, two commits and one question longer.
- Nothing is read while a worker cannot commit to both groups. It says so after 15 s. A user who may not use them is refused at the start.
  So is a Kafka that has no groups, such as a lone broker with the default `offsets.topic.replication.factor` of 3. The first reproductions of A24, D11, D13 and D12's quota use just such a broker, and now need that set to 1.
- The groups stay in Kafka until somebody deletes them. If both were deleted, the job stops until the operator runs the command that the message names. So does a job that starts from an old savepoint, and, very rarely, one whose two groups were each set back by a late commit.

**Left.** A loss that spares the groups, and after which the last batch is gone or is written again byte for byte. No fix is possible. Take a partition of which offsets 0 to 2 were read. In one run, more records come and retention deletes
the first three. In the other, the topic alone is put back from an empty backup, gets six other records, and retention deletes the first three. The topic's id, its epochs, its start, every batch that is left and every group's offset can be
the same in both. The first run must go on, or any topic that was quiet for its retention would stop the job. `a_restore_is_noticed_though_it_spares_the_group` is expected to fail.

**Attack.** On the first fix: a user who may not use the group had no witness, and a reader that got no answer from its coordinator said nothing. Both were mended, and their tests were seen to fail first.

On the second fix, by somebody who did not write it. Both first reproductions find nothing. The tests are in `kafka/src/consumer/leader_tests/witness.rs`.

- **A reader that was held up for less than its fetch's limit set both groups back**, and a sound Kafka was called restored until the operator ran a command. It now asks the second group before it commits there,
  and fetches again if that is ahead. `a_reader_that_was_held_up_for_a_moment_does_not_set_both_groups_back` was seen to fail first. Twelve pauses of 2 s on real processes did not show it: the worker was not replaced in time.
- **A checkpoint at offset 0 needed the groups too.** `a_reader_that_has_given_nothing_needs_no_witness` was seen to fail first.
- **A machine that was cut off from a group's coordinator was never left out**, so its partitions were never read. The leader's greeting hid it for 7 s, the reader failed at 15 s, before its partition counted as starved,
  and the commits in between cleared its strikes. The greeting now counts only once the groups are reached (`a_partition_is_unanswered_if_its_reader_alone_is_cut_off_from_the_groups`), and a starved reader that fails is blamed
  (see [D2](D2-machine-reaches-no-broker.md)). Not tried on real processes.
- **A Kafka without groups stopped the job with no word of the cause.** The error now names the setting (`a_kafka_that_has_no_groups_is_not_read_and_the_error_names_the_setting`). To read it without a witness would bring the skips back.
- **Groups that have expired** stopped the job after an outage of a week, though commits should resume by themselves. That is mended below.
- The argument under **Left** holds. Only read: a second restore, to a backup of the log that the first one had replaced, brings groups back that may be ahead of the job, and so counts as a loss that spares them.
- The stand-ins' limit of simulated time had risen from 120 s to 600 s for all tests. It is 120 s again, but for the one new test whose answers take 20 s each.

## Groups that expired

**How it showed.** A job that was down for longer than `offsets.retention.minutes` stayed stopped, against P34.

**Cause.** Kafka forgot the witness groups, and a restore does the same. A last batch that matches cannot stand in for them, since it may have been written again.

**Fix.** They no longer expire. Up to version 4, a commit may name its own lifetime, so the witness uses that version and asks for a century.

**Test.** `a_job_goes_on_though_it_was_down_for_longer_than_kafka_keeps_offsets` in `kafka/src/consumer/leader_tests/witness.rs` was the expected failure. Its stand-in now forgets a group by its lifetime.
`a_job_goes_on_though_it_was_down_until_other_groups_expired` in `crates/testing/tests/sources/apache_kafka.rs` shows that Apache Kafka 4.2 keeps to it, also across a crash. Both were seen to fail without the lifetime. No other version of Kafka was tried.

**Cost.** Two groups stay behind when a cluster is given up. A future Kafka that drops version 4 of the commit could not be read.

**Attack.** Nothing was found. Both first reproductions find nothing. The test with Apache Kafka passes, and in it the groups' coordinator is killed and loads the lifetime from its disk, as a successor on another broker would.
Only read: version 4 is older than the topic ids that a reader needs anyway. A broker that takes it and ignores the lifetime stops the job after a long outage, as before, and skips nothing.
