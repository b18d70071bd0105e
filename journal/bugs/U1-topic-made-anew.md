# U1: a source that returned to a new topic of its name skipped records

**Found by** an independent test of upgrades.

**How it showed.** An upgrade dropped a source. Its topic was deleted, made again, and took 150 records. After going back, the first 100 never counted, under "All is well". In SQL, new views caught up for ever.

**Cause.** The identity of a topic in Weir's log was the id of the whole log. That dated from when the log deleted no topic.

**Options.**

- Put the topic's first partition id, which is never given out twice, in the identity. Workers of 0.2.0 assert that the identity is the log's id, so a restart onto the new release, and the way back, would stop the job.
- Give topics ids in the Kafka protocol. Clients then fetch by id, and our own takes the log for Apache Kafka.
- Refuse to delete a topic that a job has ever read. Nobody could then be rid of one.
- A new field of the manifest. It would wait for cluster version 2, and so leave upgraded clusters with the bug.
- **Chosen:** that id is the source's *edition*. A checkpoint notes it among its identities, under a name of its own, as it does for sinks. It is compared when a source returns, in the upgrade's check and again in the recovery. While the job reads a topic, nobody can delete it.

A source that 0.2.0 last read has no note. It is another topic if it is shorter than what was read, and the same if no older partition was ever deleted. Otherwise nobody but the operator knows, who must give one of two drops.

**Cost.** One query when a source is added. No format changes.

**Tests.** `a_topic_that_was_made_anew_is_read_from_its_beginning_and_only_if_the_operator_says_so` in `crates/testing/tests/sources/returning.rs`, and
`the_operator_says_whether_a_source_is_the_same_if_an_earlier_release_has_not_noted_that` in `replaced.rs` beside it.
