# A24: one odd batch in Apache Kafka hid other producers' records

**How it showed.** After a long plain batch with wrong offset deltas, the job passed over the later batches of that fetch, under "All is well".

**Cause.** Apache Kafka does not check the deltas of a plain batch, and the reader took a record's own word for its offset.

**Fix.** The job reads through `Salvager` (`kafka/src/batch/salvage.rs`), which forces each offset above the one before, and low enough that the rest of the batch still fits.
That numbers a whole batch by place, and leaves a sound compacted one alone. So an offset in a checkpoint means the same at a replay.

**Test.** `offsets_rise_within_the_batch_whatever_its_records_say`, in that file. It was seen to fail with the former reader in its place. The first reproduction now finds nothing.

Compaction would change those numbers, so no checkpoint falls inside such a batch. At a barrier, a reader looks through the plain batch that it is in, and if that is misnumbered, the barrier waits for the rest of it (`Reader::owed`).
`no_checkpoint_falls_where_a_reader_owes_more_records` in `testing/tests/sources/owed.rs` was seen to fail with the engine not asking. `a_batch_with_wrong_offsets_is_not_cut` in `apache_kafka.rs` there tests the new call on a real broker.

**Cost.** Two comparisons for each record, and a pass over one plain batch for each source at a barrier. An odd batch delays a barrier by the time that its records take.

**Attack.** Only read, for a wrong count, a record that spans steps, and a checkpoint inside a batch. Nothing was found.

The barrier's wait was only read too, for a wait that cannot end, and for a batch that spans reads. Nothing was found. The first reproduction finds nothing once its broker [has groups](A35-restore-of-kafka.md). As it is, the job reads nothing, and it reports that as the bug.
