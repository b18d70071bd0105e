# Drivers spelled their statements otherwise

**Found by** independent tests of the ledger and of the clients, with the real drivers.

| how it showed | cause | fix |
| --- | --- | --- |
| Once an upgrade had added a column, a connection of pgjdbc failed each `SELECT *` with `08P01`, for good | Its `Bind` has a format for each old column. The count was checked before the statement's shape, and the driver prepares again only after `0A000` | After an `08P01`, `open_portal` describes the statement and checks its shape first |
| In pgjdbc's simple mode, `weir.wait_for(?, ?, ?)` failed, and no query was a look-up | It writes a parameter as `('3'::int4)`, and `operand` took no parentheses | It takes them, and `CAST(… AS …)` too |
| With psql 18, `\d bills` and `\dx` failed | It calls `pg_partition_ancestors` for every table, and `pg_available_extensions()` | Both exist, and give no rows |

Describing every statement before it is bound would also have put the two checks in PostgreSQL's order. But that plans each query twice, so it is done only after the error.

**Cost.** A `Bind` with a wrong count is planned once more.

**Tests.** `what_was_prepared_before_reads_no_column_as_another` in `cli/tests/sql/upgrades.rs`, `values_in_parentheses_or_in_a_call_of_cast_take_the_short_path_too` in `lookups.rs`, and two queries that `catalog.rs` compares with PostgreSQL.
