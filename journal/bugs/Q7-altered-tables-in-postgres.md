# A partitioned table in PostgreSQL lost most of its rows

**Found by** an independent test of the outside systems, under "All is well". It also suspected `UNLOGGED`, `SET NOT NULL` and triggers on `epochs`.

**Cause.** The merge deletes by `ctid`, which names a row in each partition. More widely, the rehearsal knew a few harmful changes, and only of the job's tables. Of 23 that we then tried, it noticed one.

**Options.** We first refused every partitioned table. But one without a key had always worked, and is what an administrator would partition.
So `_changes` may have partitions, each of which is checked. The merge goes by `tableoid` too, and a recovery replaces that of 0.2.0 where it must.

**Fix.** `shapes.sql` says what each table must be: logged, without inheritance, without rules, row security or triggers before each row, with the columns that it was made with, and read by its view. The rehearsal looks for constraints on every table that publishing touches.
Indexes, defaults, further columns and a trigger after each epoch stay allowed.

Checking before the decision is not enough. An `ALTER TABLE` waits for the prepared transactions, and so gets its lock just before publishing. So publishing checks again before it commits, while it holds the locks.

**Cost.** Two more reads of the system catalogs in each epoch.

**Tests.** `crates/testing/tests/sinks/postgres/altered.rs`. The two of harmful changes failed before.
Five older tests slowed or failed publishing by a constraint or trigger on `epochs` that is now refused. They do the same with a trigger after the row.

**Left.** A trigger after each row that edits Weir's tables is found only by the background check. An index or a generated column whose expression fails holds up a decided epoch until it is dropped.

**The check stopped two sound jobs,** as an independent test of it found: one whose server has `quote_all_identifiers`, and one whose administrator had used the name of a dropped table for a view.
The test is `a_former_tables_name_is_free_and_the_server_may_quote_all_names`. It also saw a column that was added to a `_changes` table stop the job with "row field count is 8, expected 9".
Naming the columns in the `COPY` would not do, since each row's digest covers the new column too, and the background check would stop the job instead. So that change is refused by name. The test of harmful changes failed before.
