# U2: a changed view read a compacted topic again, and its totals fell

**Found by** an independent test of the connectors.

**How it showed.** A job in SQL had counted 1,001 payments from Apache Kafka, which compacted them later. An upgrade added a column. It was accepted, and the view then had 11.

**Cause.** The check took a topic for whole if it began at offset 0, which compaction leaves alone. Readers passed every gap.

**Options.**

- Refuse by `cleanup.policy`. The setting may have been changed back, the job may lack the right to ask, and a compacted topic whose keys never repeat has lost nothing.
- Read the whole topic in the check. It has a minute, and Kafka can compact just afterwards.
- Count records, and compare with the first reading. No checkpoint of 0.2.0 has that count, and the answer would come only at the end.
- **Chosen:** the reader proves it. A broker gives every offset to a record or a marker, and serves aborted ones too. So an offset that is in no batch, or that a batch lacks, has been removed, and the reader fails there.
  The upgrade's check also reads on trial, so that it is usually the upgrade that is refused: for ten seconds if the topic is or may be set to be compacted, and otherwise for one.

`--drop 'compacted records of TOPIC'` accepts the loss. It is not the name for expired records, since an operator who gives up the oldest week has not given up records from every week.
A source with a primary key gets no exception: its records' keys need not be that key.

**Cost.** Two comparisons for each batch read. An upgrade that reads a topic again takes up to 2 s longer, or 20 s if the topic is compacted.

**Left.** A gap beyond the trial, or one that opens during the replay, stops the job when the changed view's old state is gone already. That is U5.

**Tests.** `neither_a_new_view_nor_a_job_that_was_down_passes_compacted_records_unless_told_to_each_time` in `crates/operations/cli/tests/kafka_losses.rs`. The conformance suite on Apache Kafka now insists on every offset, among aborted transactions.
