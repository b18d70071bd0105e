# U9: a loss in Apache Kafka went unnoticed while a view caught up

**Found by** an independent test of the connectors.

**How it showed.** Kafka was restored from a backup during a replay. The job never stopped, and an older view skipped the 1,000 new records that had used offsets.

**Cause.** A replay threw away the fingerprint and testimony of the checkpoint's offset, and kept those of its own position.

**Options.**

- Keep both proofs, and check the first on arrival. By then the new view's state has records of the wrong log, which stay if the right one is brought back.
- A second reader that waits at the checkpoint's offset. It stops looking once its buffer is full, and its connections are not the ones that the records come by.
- **Chosen:** one proof, always of the furthest batch ever read. The consumer is told that offset, and checks the proof on each new connection before it fetches at its cursor. A log that has that batch has all before it.

The position is a fact beside the proof (`Kept`), and no change of one touches the other. Both still share one text in the manifest. A field of its own would wait for cluster version 2, and need the old form too until then,
since workers of both releases run one job in SQL during a restart. A checkpoint of 0.2.0 in mid-replay has the proof of its position, which serves until the replay passes it.

**Cost.** During a replay, one more fetch for each new connection. No format changes.

**Tests.** `a_view_that_catches_up_does_not_hide_that_kafka_has_other_records_at_the_jobs_offsets` in `crates/operations/cli/tests/kafka_losses.rs`, and `crates/services/kafka/src/consumer/leader_tests/rereading.rs`.
