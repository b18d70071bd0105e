# A source that came back listed its rejects twice

**Found by** an independent test of upgrades, as a lead. Seed 0 of [the chains of upgrades](../chains-of-upgrades.md) showed it too.

**How it showed.** Of 15 bad records, `rejects` had 25 rows.

**Cause.** A source that comes back reads its topic again, and nothing said that the very same statement had judged those records.

**Options.** One mark for a topic would hide what only a changed source rejects. Reading `rejects` itself would make the job depend on the ledger's files.

**Fix.** For each form of a source, topic and partition, the job keeps the last offset that it has listed. A topic that is made anew has other marks. A changed source still lists its own rejects, whose reasons may differ.

**Cost.** Rejects cross an exchange, and other records do not. Marks are never deleted.

**Test.** `a_source_that_comes_back_lists_no_record_twice_and_all_of_a_topic_that_was_made_anew` in `sqljob/tests/rejects.rs`, seen to fail.

## What was listed at cluster version 1

Version 1 keeps no marks, so its rejects were covered only once their partition had had a later one. After a change and a change back, 100 rejects of 0.2.0 were listed again.

The missing fact was how far a source has *judged*, and not where its last reject was. A source that the checkpoint knows has listed all rejects before its reader's position, whichever release read them. So each generation now notes that position as a second mark (`sqljob/src/progress.rs`).
It is a second one because another worker raises the first, and the last writer of a mark wins. A source in reserve notes nothing, since it lists nothing.

A source that was changed or removed while the cluster was still at version 1 has left no trace of its statement. If it comes back, nothing can tell it from a changed source, and like one it lists its own rejects.

**Test.** `a_source_that_comes_back_does_not_list_again_what_it_has_listed_at_cluster_version_1` in `sqljob/tests/rejects.rs`.
