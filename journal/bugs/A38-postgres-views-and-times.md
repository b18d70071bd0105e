# A38: `DELETE` worked through PostgreSQL's views, and distinct times became one key

**How it showed.** Both were only read, and the tests reproduced them. The views could be written to. Of three keys with times before 4714 BC, one row was kept.

**Cause.** PostgreSQL passes writes through a view of one table. And all such times are written as `-infinity`.

**Fix.** Each view names a second, empty table, which the planner drops. A table with a time in its key has a hidden column with the times that did not fit, which is part of the key.

**Test.** `crates/testing/tests/sinks/postgres/views.rs`, `nothing_can_be_written_through_a_view` and `keys_stay_distinct_though_their_times_are_before_the_calendar`. Seen to fail first.

**Cost.** One byte for each row of such a table.

**Left.** Readers still see `-infinity`, as docs/postgres.md says. No fix is possible: a view has the ledger's column types, and no `timestamptz` is such a time. Refusing the row would stop the job for good
on one record. No row is lost, and it still sorts before every time that PostgreSQL has.

**Attack.** Keys with the earliest and the latest time were written, deleted and dumped in the test under [A36](A36-edited-copy.md). The views were only read. Nothing was found.
