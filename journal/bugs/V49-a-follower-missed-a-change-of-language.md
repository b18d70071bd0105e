# A follower was not told when SQL and Rust changed places

**Found by** an independent test of clients and connectors.

**How it showed.** A Rust job's table took a view's name, or the reverse. A reader of `stock_changes` got neither deletions nor `72000`.

**Cause.** Only the state of a job in SQL knew when a name had changed hands, and only among views.

**Options.** A list of former names would be exact, but a job in Rust would have to hand it on, in a new format.

**Fix.** A job in Rust empties the directory of views once, and no longer in each generation. That row's epoch is then the break for all tables. A job in SQL marks a view that hides a table, and all views after a job in Rust (`sqljob/src/lineage.rs`).

**Cost.** A reader from before the change gets `72000` even if its own name did not change hands. After a job in SQL, one worker reads a row of the ledger in each generation. The marks on views need cluster version 2.

**Test.** `a_reader_of_changes_is_told_when_a_view_and_a_table_change_places` in `cli/tests/sql_jobs.rs`.
