# One record failed a view that PostgreSQL answers

**Found by** an independent test of jobs in SQL, and earlier as K22. A `-0.0`, a text in a row that no reader wanted, or a second row of a subquery that no `CASE` chose, failed a view. Without a primary key, that was for good.

**Causes.**

1. A subquery that is not tied by equalities is joined to the distinct outer values. DataFusion takes -0 for 0 there, so the binder refused -0.
2. A plain view was planned by itself, and computed whole. Even in a subquery, a condition on a computed column came after all other computed columns.
3. The operator that gives a subquery's value failed by itself, whoever read it.

**Fix.**

1. A zero's text is a second key, from which the float is restored. That uses only kernels of 0.2.0.
2. A plain view that could fail is put in its reader's place (`planner/lazy.rs`). The rule `ComputeLate` moves computed columns above filters and joins, and into the branches that use them.
3. The subquery gives its count and its raw columns. The row that chooses it checks the count, and computes the value.

**Options.**

- Pushing conditions down through computed columns, as PostgreSQL does, computes them for *more* rows: below a `NOT EXISTS` that leaves out bad records, for one. Moving values up never does.
- Letting the stored kernel pass -0 would mend running views. But a row that had failed before the upgrade would not fail when it is taken back, so its view would never recover.
- Expanding every plain view would cost the state that its readers share. It would also break the promise that a new view gets its past from groups that the job has.

So each view is first planned as in 0.2.0. That plan identifies it, and an unchanged view keeps its stored nodes. It also runs [on top of existing state](V134-going-back-planned-a-view-otherwise.md), if the new plan would need old records.

**Cost.** No format changes. A job is planned twice. Readers that need different parts of a plain view each keep their own state. A join holds the inputs of a postponed value, which may be wider. A subquery's value is computed for each row that chooses it.

**Left.** A running view keeps its old plan until its statement is reworded. An error in the conditions or the aggregates' arguments of a subquery that no row chooses still fails the view (`checks/known/unchosen-subquerys-condition-fails-a-view.py`). So does a subquery that is compared in a `WHERE` with no rows.
Conditions with calls are tested in the order written, where PostgreSQL takes the cheapest first. Only 64 plain views are expanded in one statement.

**A failed attempt at that.** The subquery's input can be joined with "some row chooses it". Written out by hand for the script's query, that answers 7, and divides by zero once a row chooses it, as PostgreSQL does.
But `weir explain` shows the price: a subquery that kept one row now keeps every record of its source, on one worker. Every such view would pay that, so it was not built into the planner.
The other way, a failure that travels as a value, needs kernels that workers of 0.2.0 lack.

**Tests.** `crates/processing/views/tests/views/unneeded.rs`, and "A subquery tells an outer -0 from 0" in `traps.sql`.
