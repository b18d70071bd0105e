# U3: a returning source skipped what had been compacted

**Found by** an independent test of the engine.

**How it showed.** The topic of a dropped source was compacted. When the source came back, 10 of 1,000 unread payments counted, and nothing said so.

**Cause.** Only each partition's oldest offset was compared with where the job had stopped.

**Options.**

- Ask the catalog how far it has compacted. That does nothing for Apache Kafka, and refuses where only records that were read have gone.
- Insist on every record only until a returning source has caught up. An import of a savepoint, a restore, a failed upgrade and a plain outage are the same wait, and each would have needed its own case.
- **Chosen:** a reader [never passes a gap](U2-view-rereads-compacted-topic.md), except before *excused* offsets, which the checkpoint notes. Those are where the partitions ended when the source began, or when `--drop 'compacted records of NAME'` was given.
  In Weir's log, the jumps of a restore are told from compaction by `ListGaps`.

**Cost.** A job that is down for longer than `min.compaction.lag.ms` of Apache Kafka, against the manual's advice, now stops where it used to skip. A checkpoint of 0.2.0 has no excuse, so a job that it left partway through a compacted topic needs the drop once.
Adding a source asks where it ends. No format changes.

**Tests.** `a_source_comes_back_past_compacted_records_only_if_the_operator_says_so` in `crates/testing/tests/sources/returning.rs`. Two beside it show what must still be accepted. The test of U2 has the outage.
