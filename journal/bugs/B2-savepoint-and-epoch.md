# B2: after ROLLBACK TO, a reader read by settings that were undone

**How it showed.** After `ROLLBACK TO` a savepoint, expired changes were skipped in silence, or another epoch was read than `SHOW` gave.

**Cause.** The transaction held a view with both settings built in. `SET` checked them against it, and `ROLLBACK TO` did not.

**Fix.** `Session` holds only the snapshot, and `Session::preview` makes every view from the settings of that moment. If
`weir.epoch` no longer is what chose the snapshot, the query fails with `25001`. `ROLLBACK TO` also closes the portals that were
opened since the savepoint, as in PostgreSQL.

**Test.** `crates/cli/tests/sql/transactions.rs`: `a_rollback_to_a_savepoint_leaves_no_reader_on_another_epoch`, and two tests that
compare drawn sequences with a real PostgreSQL, in both protocols. All were seen to fail. The first reproductions now give errors.

**Cost.** None. `weir.expired_changes` may now change within a transaction.
