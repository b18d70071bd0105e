# A cursor went on after a `FETCH` that had timed out

**Found by** an independent test of the ledger's SQL. An export that repeated a `FETCH` after its timeout ended well, and lacked up to 22,600 of 640,000 rows.

**Cause.** A cursor was marked as failed only if *it* gave an error. A timeout or a cancel ends the wait from outside, and so does a failure to convert rows to another format. The client drops the rows of the failed statement, and the cursor was past them.

**Fix.** The burden is turned round, so that no way to fail can be forgotten. Taking rows marks the cursor as in doubt, and only the statement's success takes the mark away. Any other statement that finds it gets `55000`, as in PostgreSQL.
A `FETCH` that failed before it took any row leaves the cursor usable, which loses nothing. It costs nothing.

**Test.** `a_cursor_gives_only_errors_once_a_failed_statement_has_taken_rows_from_it`: `FETCH` and `MOVE`, both protocols, held cursors and savepoints.
