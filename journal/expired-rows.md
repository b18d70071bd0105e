# Which queries need rows below a floor

## The problem

A floor deletes old rows, and a query that needs them must get the error `72000`. An independent test of the ledger at `2c403a07` wrote one bound in eight ways, and seven gave a short total with no error: in a `FILTER`, in a `CASE`, above a window, above an outer join, in an `IN` list of another type, under `NOT`, and with `IS NOT DISTINCT FROM`.
The manual admitted three more: a bound from a join, on an expression, and on one side of an `OR`.

The old rule looked for a *named time below the floor*, among the conditions that DataFusion happened to hand to the scan. So whatever it did not understand passed. An earlier fix had already added one special case, for bounds of another type.

## The options

| option | why not |
| --- | --- |
| Teach the scan's ranges more shapes | A `FILTER` or a `CASE` never reaches the scan, and each new shape that is missed is silent again |
| Collect every constant that the column is compared with, anywhere | It cannot tell `start >= old AND start >= recent` from the same with `OR`, and misses joins and expressions |
| Try the condition on sample times below the floor | That is a guess. `start = 12345` needs just that sample |
| Refuse every query that mentions the column, unless the scan has a plain bound | It refuses the seven forms above when their time is recent, and they are right then |
| **Follow the expired rows up the plan, and demand a proof that they are dropped** | |

## The design

`sql/source/expired_rows/` is the session's planner, so it sees each plan that is run, after the optimizer and with its subqueries' values in place. For each scan of a table with a floor it follows one imaginary row, of which only one thing is known: its time is below the floor.

Each value of that row is unrelated to the time, a given expression, rising with the time up to a known bound, a truth value, or derived in some unknown way. A truth value carries the condition under which it *could* be true, and that under which it could be false. A filter whose condition could never be true drops the row.
If the row has met a condition on its time and reaches the top, the query is refused. Anything unknown is "could be true", so a gap in the analysis costs an error and never a row.

- **Joins.** The other side's columns count as given. What remains of the condition, such as `floor - 1 >= since`, is run against that side with `LIMIT 1`. That reads the other side a second time, but only for a query whose bound comes from there.
- **Groups.** An aggregate is safe if its `FILTER` drops the row, or its argument is then `NULL`, or 0 in a sum.
- **Windows and limits.** Once the row has had a say in other rows, dropping it later proves nothing. A rank by descending time is the exception, since the expired rows come last.
- **Look-ups** judge nothing. One whose range reaches below the floor goes to a backend, and so to this planner.

## What it costs

An upper bound alone, such as `start < X`, used to read what was left, and is now refused: its total is short. So is a right query whose bound hides in a function that does not keep the order, or comes after a running total. Each needs one more condition. We did not measure the planner's time. It walks the plan once more, and evaluates constants only for tables with a floor.

## Wrong guesses

The first version refused `(meter, day) IN (SELECT meter, max(day) …)`. A row's `IN` also counts the pairs whose comparison `IS NOT FALSE`, and "could be true" says nothing of `NULL`. A bare comparison is `NULL` just where its bound is, which is enough for that.

A second independent test then found five kinds of query within ten minutes, two of them made worse by this design:

- A subquery that is run for each outer row has a session of its own, which lacked the planner. We had also taken the ledger's own check of ranges away from scans, so a plain `day >= old` in a `LATERAL` was no longer refused.
- "No row of the other side matches" proved nothing where that side has expired rows too. A join of two such tables by their time dropped the rows, with the old bound that they had already met. Such a join now counts as no test at all.
- `max(day)` was taken for the time itself, though its group also has later rows whose sum is short. So was a partition by the month. And rows that are missing from an outer join leave a row of `NULL`s, which a condition must drop as well.
- A tested value that only reached the result, and no filter, was let through.
- Right queries were refused: `current_date - day <= 3`, `ELSE 0.0`, and aggregates beyond the first five.

## What is left

A join of the column with the same column of a table that has a floor too passes if the query names no time, and reads what is left. So do `EXCEPT` and `INTERSECT`, which compare by grouping, the total of a `ROLLUP`, and a condition on a time that has come out of a `LATERAL` subquery.
A bound out of `unnest`, `ARRAY(…)` or `coalesce` is not followed, and so is refused.

Bounds on `epoch` still have their own analysis in `conditions.rs`. There the same test found that a table without a key, such as `rejects`, was not told of a restore if its bound was a float or under `NOT`. `Relation::lists_changes` now says which tables are, for the ledger and for the planner alike.
A bound on `epoch` that comes from a join is still not told of a restore.

## The test

`cli/tests/sql/expired_rows.rs` puts 16 lower bounds and 6 other conditions into 12 queries, for a `date` and for Unix seconds, and adds bounds from joins and on functions. Each must equal the same query at an epoch before the floor if its time is recent, and must fail if not.
