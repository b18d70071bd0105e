# A35: a restore of Apache Kafka that was not noticed skipped records

**How it showed.** Kafka was put back from a backup and got new records. Compaction or retention then took the batch that the job would have compared, and 50 of 100 new readings were skipped.

**Cause.** A missing batch counted as proof. The partition alone cannot tell such a log from one that has only deleted what was read.

**Fix.** A witness that the backup takes back too (`kafka/src/consumer/witness.rs`). Readers commit their offsets to a group of their own, and only over a log that is proven. Checkpoints keep what Kafka acknowledged.
When there is no batch to compare, a reader goes on only if the group has at least that. It is not `kafka.group`, which the coordinator would overwrite before a reader had looked.

**Test.** `crates/testing/tests/sources/apache_kafka.rs`, `a_restore_is_noticed_though_all_that_was_read_is_gone`. It was seen to fail with the witness not asked. Both first reproductions now find nothing.

**Cost.** One more group in the user's Kafka, and a commit for each busy reader every 3 s. If the group has expired or was deleted, and the last batch is gone too, the job stops until the operator runs the command
that the message names. A fingerprint's text has an optional second part; the old form is read as before.

**Left.** Records that were read in the last seconds before a stop are not witnessed yet. A loss that spares `__consumer_offsets` and whose last batch is then deleted leaves no trace anywhere. Nor is the witness asked if the last batch matches.

**Attack.** Two faults were mended, and their tests in `kafka/src/consumer/leader_tests/witness.rs` were seen to fail first.

- A user who may not use the group had no witness, and only a warning in a log. Now a reader asks as it starts, and a refusal stops the job with the right to grant. That is a new cost.
- A reader that needed the group, and got no answer from its coordinator, read nothing from that broker and said nothing. Now it says so after 15 s.

The three cases under "Left" were reproduced, and their tests in that file are expected to fail. No fix was tried: the first needs a commit before each fetch is handed over,
and the last would make every connection depend on the group. On a real broker, a restart with the last batch gone does not stop the job, a deleted group does, and committing the latest offset ends that stop.
