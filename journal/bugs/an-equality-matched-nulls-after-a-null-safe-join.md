# An equality matched NULLs after a NULL-safe join

**Found by** an independent test that compared queries and views with PostgreSQL 15, at `2c403a07`.

**How it showed.** `LEFT JOIN … ON o.region IS NOT DISTINCT FROM f.region WHERE o.code = f.code` also gave the pairs whose codes were both `NULL`. So did `WHERE price = (SELECT max(price) … WHERE b.day <= a.day)`, which has no such operator in its text. Queries of the ledger and views were both wrong, with no error.

**Cause.** DataFusion's join has one flag for all of its keys, which says whether `NULL` matches `NULL`. The first query gets that flag from its `ON`, and the second from the binder, which joins a correlated subquery by the outer row's values. Our `PushConditions` then made the join an inner one and moved the `WHERE` into it. DataFusion's `ExtractEquijoinPredicate` made the equality one more key, without a look at the flag.

| considered | why not |
| --- | --- |
| Move no condition into such a join | A join on a region would pair all of that region's rows before the filter saw them |
| A flag for each key | DataFusion's hash join has none, and the stored operator of views has none |
| **Make it a key, and keep it in the condition too** | |

`EliminateCrossJoin` looked guilty of the same, since it gives one join's flag to all the joins that it flattens. It is not: the binder puts an inner join's `ON` in a filter above it, so no such join has keys when that rule runs. Two lines of `traps.sql` hold that in place.

**Fix.** `dialect/src/optimizer/equalities.rs` wraps DataFusion's rule. A join whose `NULL`s match keeps its whole condition.

**Cost.** Such a join compares those keys twice, and still pairs the rows whose keys are `NULL` before it drops them. Other joins have the same plan as before. A running view keeps its stored plan, and so the mistake, until its statement changes. [`weir upgrade` names it](../outdated-plans.md).

**Tests.** `an_equality_matches_no_nulls_though_another_key_of_its_join_does` in `views/tests/views/traps.rs`, and the section on this in `dialect/tests/postgres/traps.sql`.
