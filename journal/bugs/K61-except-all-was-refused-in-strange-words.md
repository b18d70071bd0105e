# `EXCEPT ALL` in a view was refused in words about `row_number()`

**Found by** [a test of jobs in SQL](../sql-jobs-attacked.md). This is one of the three parts of K61.

**How it showed.** "a view cannot have row_number() for all rows", for a query without that function. `INTERSECT ALL` did the same.

**Cause.** The binder numbers the copies of a row on each side, and the planner of views took that for the user's window.

**Fix.** That column has a name of its own, and the refusal names the two operators and a way round. Views still cannot have them. It costs nothing.

**Test.** Two cases of `what_cannot_be_kept_exactly_is_refused_with_its_line_and_a_way_round` in `views/tests/views/traps.rs`.
