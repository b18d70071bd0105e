# A removed user's running query went on

**Found by** an independent test under stress. A `COPY` gave 50 MB after its user was removed, with a record that was written later.

**Cause.** Rights were checked only when a message or a statement began.

**Fix.** All that a connection gets from the node comes through `Link::wait`, which now checks after each result. While a connection waits, for a query, a message or a slow reader, it looks twice a second. So idle connections end too, as P76 says.

**Cost.** A timer for each connection of a user who has logged in.

**Test.** `a_removed_user_loses_the_statement_that_it_is_running`.
