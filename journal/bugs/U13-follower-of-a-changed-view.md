# A reader of `_changes` missed what an upgrade did to the view

**Found by** independent tests of the manual and of upgrades in SQL.

**How it showed.** An upgrade cleared a customer's overdraft, and the follower of `overdrawn_changes` got neither a deletion nor an error. When two columns swapped names, it got nothing, and rows of past epochs read differently.

**Causes.** A changed view gets a new table, whose changes begin with its rows. Nothing said that there had been another. And a view kept its table whatever its columns were called.

| option | verdict |
| --- | --- |
| Write deletions of the old rows to the new table | The old key may not be a column any more |
| The ledger finds the change in the directory's own history | That expires, and would be read for each epoch |
| The job keeps the epoch in which each name got another table or other columns | Chosen |
| A new table whenever a column is renamed | A mere renaming would be refused once records have expired |

**Fix.** That epoch is in the directory of views (`sqljob/src/lineage.rs`). A query that leaves out the first epoch, but may want one up to the change, fails with `72000`. A view gets a new table if a name moves to another column.

**Cost.** A small state, and so cluster version 2. A bound that comes from a join was not seen until [V142](V142-a-follower-with-a-join-was-not-told.md). Names that swap over two upgrades give the error, but keep the table.

**Test.** `a_reader_of_changes_is_told_when_an_upgrade_has_changed_their_view` in `cli/tests/sql_jobs.rs`.
