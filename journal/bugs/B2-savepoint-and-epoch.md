# B2: after ROLLBACK TO, a reader read by settings that were undone

**How it showed.** After `ROLLBACK TO` a savepoint, expired changes were skipped in silence, or another epoch was read than `SHOW` gave.

**Cause.** The transaction held a view with both settings built in. `SET` checked them against it, and `ROLLBACK TO` did not.

**Fix.** `Session` holds only the snapshot, and `Session::preview` makes every view from the settings of that moment. If
`weir.epoch` no longer is what chose the snapshot, the query fails with `25001`. `ROLLBACK TO` also closes the portals that were
opened since the savepoint, as in PostgreSQL.

**Test.** `crates/cli/tests/sql/transactions.rs`: `a_rollback_to_a_savepoint_leaves_no_reader_on_another_epoch`, and two tests that
compare drawn sequences with a real PostgreSQL, in both protocols. All were seen to fail. The first reproductions now give errors.

**Cost.** None. `weir.expired_changes` may now change within a transaction.

**Attack.** 500 drawn sequences of Bind, Execute, `SET`, savepoints and errors on named portals, against PostgreSQL 15. One value differed:
`SHOW` gave the setting as of its Bind, and not its Execute. That is mended, with `show_gives_the_value_that_holds_when_its_portal_runs` in
`transactions.rs`. The fault was seen with the old program, but that test was not run on it, whose formats its fixture cannot write. Also, a portal that gives no rows is closed once it has run, so its name
is free earlier than in PostgreSQL, and running it again gives another error code. That changes no value.
