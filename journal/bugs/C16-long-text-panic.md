# C16: a long text panicked its query's process

**How it showed.** `SELECT repeat('x', 30000000) FROM bills` gave `54000`, but left a panic in the node's log.

**Cause.** DataFusion copies a constant for each row of a batch, and Arrow panics beyond 2 GiB. Only functions of columns checked that.

**Fix.** A long constant that is a result goes through a call, and every call that gives one value for all rows checks that the copies fit.

**Test.** `a_long_text_in_many_rows_is_refused_without_a_panic` in `crates/cli/tests/sql/bad_input.rs`, which was seen to fail. The first
reproduction now gives `54000` and no panic.

**Cost.** None.

**Attack.** A join, an aggregate of a long constant, and a subquery that gives one, still gave `54000` with a panic in the log.

**The rest.** DataFusion repeats a value in joins, windows, groups and subqueries, and no size of batch bounds all of these. Refusing long texts there would refuse
queries that work, and wider offsets would change nothing for the client, since such a query passes its 1 GiB of memory first. So Arrow's panic is taken for what it is,
its report of a limit: the query gets `54000`, its backend is replaced as after a want of memory, and nothing is logged (`sql/src/backend/child.rs`). The task still unwinds.
Before, that line could also keep a real panic out of the log for a minute. `a_long_text_that_a_join_repeats_is_refused_and_not_logged_as_a_bug` was an expected failure.

**Second attack.** Seven ways to repeat a long text gave an answer or an error, and logged no panic. A hash join gives Arrow's own error, as `22000`. Only a panic whose
message has "offset overflow" is left out of the log, and its backend is replaced, so it hides no later one. A panic that quoted those words from a client's own text would be left out too.
