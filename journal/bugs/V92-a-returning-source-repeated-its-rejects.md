# A source that came back listed its rejects twice

**Found by** an independent test of upgrades, as a lead. Seed 0 of [the chains of upgrades](../chains-of-upgrades.md) showed it too.

**How it showed.** Of 15 bad records, `rejects` had 25 rows.

**Cause.** A source that comes back reads its topic again, and nothing said that the very same statement had judged those records.

**Options.** One mark for a topic would hide what only a changed source rejects. Reading `rejects` itself would make the job depend on the ledger's files.

**Fix.** For each form of a source, topic and partition, the job keeps the last offset that it has listed. A topic that is made anew has other marks. A changed source still lists its own rejects, whose reasons may differ.

**Cost.** Rejects cross an exchange, and other records do not. Marks are never deleted. What was listed at cluster version 1 is covered only once that partition has had a later reject.

**Test.** `a_source_that_comes_back_lists_no_record_twice_and_all_of_a_topic_that_was_made_anew` in `sqljob/tests/rejects.rs`, seen to fail.
`checks/known/rejects-of-0-2-0-are-listed-again-when-a-source-comes-back.py` shows what is left of version 1, and is expected to fail.
