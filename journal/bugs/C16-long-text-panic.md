# C16: a long text panicked its query's process

**How it showed.** `SELECT repeat('x', 30000000) FROM bills` gave `54000`, but left a panic in the node's log.

**Cause.** DataFusion copies a constant for each row of a batch, and Arrow panics beyond 2 GiB. Only functions of columns checked that.

**Fix.** A long constant that is a result goes through a call, and every call that gives one value for all rows checks that the copies fit.

**Test.** `a_long_text_in_many_rows_is_refused_without_a_panic` in `crates/cli/tests/sql/bad_input.rs`, which was seen to fail. The first
reproduction now gives `54000` and no panic.

**Cost.** None.

**Left.** A join can still repeat a long text beyond 2 GiB inside Arrow. If that panics, it ends only that query's process, and the client gets `54000`.

**Attack.** An aggregate of a long constant, and a subquery that gives one, still gave the `54000` of a caught panic, as a join does. Nothing else is harmed.
`a_long_text_that_a_join_repeats_is_refused_without_a_panic` in `bad_input.rs` is expected to fail.
