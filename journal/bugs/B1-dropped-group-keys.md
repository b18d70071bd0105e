# B1: a key of GROUP BY was dropped after a join

**How it showed.** A grouped subquery was joined, grouped and grouped again. Three monthly totals came as one row.

**Cause.** DataFusion's `OptimizeProjections` drops keys that it takes to follow from other keys, and it takes a key that was
unique before a join to be unique after it. It derives that again whenever it rebuilds a node, so the fact cannot be hidden.

**Fix.** That rule is replaced with `optimizer/columns.rs`, which goes by names and keeps every key. The other rules:

| rule | what it deduces | now |
| --- | --- | --- |
| `ExtractEquijoinPredicate`, `EliminateCrossJoin` | which equalities are keys. Both could mix `=` with `IS NOT DISTINCT FROM` in one join, but not in the binder's plans, in one pass | read, kept |
| `EliminateLimit`, `PushDownLimit` | only from constant limits | read, kept |
| `JoinSelection`, `CombinePartialFinalAggregate` | estimates choose a method, and never a row | read, kept |
| `LimitPushdown` | drops a limit if statistics say that there are no rows | read, dropped |
| `ProjectionPushdown` | rewrites the columns of joins, filters and sorts | not read, dropped |
| `EnsureRequirements` | that rows are sorted or shuffled already | too large to vouch for, and needed. `Opaque` now hides partitioning too, so a join, group or window always shuffles |
| `OutputRequirements`, `EnsureCooperative`, `SanityCheckPlan` | nothing about rows | not read again, kept |

Without `LimitPushdown`, a filter would gather a full batch below a `LIMIT`, so filters now pass rows on at once.

**Test.** `drawn_groupings_of_groupings_get_the_same_answer` (15 of 400 were wrong before) and five lines of `traps.sql`, in
`crates/dialect/tests/postgres`. Both were seen to fail. The first reproduction now gives PostgreSQL's answers.

**Cost.** A second shuffle where a group follows a join on the same key, and joins that carry their keys one step further. Not measured.

**Without the optional rules.** `drawn_queries_get_the_same_answer_without_the_optional_rules` runs the same 1,400 draws with only the six rules that a plan
cannot run without, and compares them with PostgreSQL too. A rule that is added later counts as optional there.

**Attack.** About 40 queries by hand against PostgreSQL 15, aimed at `columns.rs`: no column wanted of a union, window, limit, outer join,
kept `WITH` or recursion. All agreed, and so did 2,500 drawn nestings of groups, joins, sets, limits, windows and subqueries. The three physical rules that were not read again were not read this time either.

**Second attack.** The list of needed rules is checked against the sessions' own, so none can drop out unseen. About 9,000 drawn nestings of choices and subqueries, under groups, windows
and joins, agreed with PostgreSQL 15 on a real cluster. The physical rules were not read.
