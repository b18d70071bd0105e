# D21: a query waited for a paused backend

**How it showed.** A query that was given a backend which `SIGSTOP` had paused waited until its own timeout.

**Cause.** The pool asked only whether a spare was alive, and the watchdog only what a query had used.

**Fix.** A paused spare is thrown away. A query whose backend stays paused for 2 s gets an error that says so. That time is counted in the
watchdog's own looks, so a pause of the whole machine fails no query.

**Test.** `no_query_waits_for_a_paused_backend` in `crates/cli/tests/sql/limits.rs`, which was seen to fail with the old program.

**Cost.** One more read of `/proc` for each query, and for each look at it.

**Attack.** A backend that was paused for good failed its query after 2 s, and was ended. A pause of 1 s, and one of the node and its backend for 4 s, failed no query.
