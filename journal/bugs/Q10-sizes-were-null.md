# The sizes of tables were `NULL`

**Found by** an independent test of SQL clients. `pg_relation_size('bills')` gave `NULL`, which in PostgreSQL means that there is no such table.

**Cause.** The functions were placeholders.

**Fix.** They ask the snapshot, which adds up the lengths of the table's files. That reads the indexes of files, so it is done only when a function is called, and is not sent along with every query. Indexes have the size 0.

**Cost.** None for other queries.

**Left.** A topic's size is `NULL`, and is no part of the database's. A file that a table still shares with its `_changes` counts for both.

**Test.** `sizes_are_numbers_where_postgresql_has_them`.
