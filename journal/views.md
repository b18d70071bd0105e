# Views in SQL: a planner and operators, before the engine

**The problem.** A job should be one file of SQL, and each epoch of a view should be what PostgreSQL answers for the
input so far. The engine cannot host that yet: it has no batches of columns and no ordered state. So `crates/processing/views`
holds the part that needs no engine, and no command uses it.

## Few operators, because the binder has done the work

`dialect`'s binder already reduces `IN`, `NOT IN`, `EXISTS`, `ANY`, `ALL` and correlated subqueries to counts and left joins,
`DISTINCT`, `UNION`, `EXCEPT`, `INTERSECT` and `ROLLUP` to groups, and equality to keys whose bits compare rightly. All that is
compared with PostgreSQL for the ledger. Planning from its output leaves four operators with state:

| operator | its key | an entry |
| --- | --- | --- |
| latest record | the primary key | the row |
| join | the join's key | side and row: its copies, and for a padded side its matches |
| aggregate | the group | counts and sums; and for `min`, `max` and `DISTINCT`, call and value: its copies |
| rank, which is also `LIMIT` | the partition | sort key and row: its copies |

Each needs only an ordered map for each key: get, set, delete, and a scan of a prefix from either end (`entries.rs`). That is
the interface that keyed state has to offer. Rows are encoded by our own code, since Arrow's row format may change between releases.

The alternatives were not built. Semi- and anti-joins of their own would state the meaning of `NULL` in `NOT IN` a second time.
`dbsp` brings threads and files outside `Host`, and cannot restore onto another number of workers.

## Failures are rows with weights

A batch is evaluated whole. If a kernel fails, halving finds the rows at fault. Each is counted with its weight beside its operator, and goes no
further. A view with such a count anywhere below it has no answer. The change that corrects the row fails in the same way with the opposite weight, so nothing has to remember
what to undo. Sums have 256 bits, so that one can overflow its column, fail, and come back.

A view can fail where PostgreSQL answers: a plain view is computed once and whole, though its reader may need only some columns, and a subquery with two rows fails even if no row needs it.

## What is refused, and why

- Sums of floats. Their result depends on the order, and taking 1e20 from 1e20 + 1 leaves 0.
- `row_number` without a ceiling, `OFFSET`, and other window functions. One new row could change all the others.
- `now()` and `random()`; `string_agg`, percentiles and variances; sums and extremes of intervals.

## A wrong guess

We took it that counts for `EXISTS` and `NOT IN` cost what their changes do. They do not: when the subquery's count goes from 1 to 2, every outer row that is joined to it is taken back and
sent again. One new row cost 6,044 accesses to state with 1,000 outer rows. `planner/tested.rs` finds counts that are only compared with 0, and stops them at 1. The same epoch now takes under 100.

## How it is checked

`tests/views/drawn.rs` draws queries three levels deep, and eight epochs of inserts, updates and deletes, and compares each epoch with PostgreSQL 15. CI draws 500.
Seeds 0 to 149 gave 3,000 queries and 51,292 rows, with none different and 10 more refused. Four bugs that were planted by hand (a join that ignores copies, extremes that forget their runners-up, ties without a shared rank, a count stopped wrongly) each failed within those 500.

## Left for the engine

- The plan cannot be stored yet. Its expressions call closures that the binder makes, so `dialect` needs a way to find a kernel by its name and types.
- Reading JSON into columns, `NOT NULL`, `rejects`, `dedup_by` and `CREATE SINK`.
- An operator gets a whole epoch's changes at once. Joins and aggregates add up whatever the order, but the rank needs its input netted.
- A join holds all pairs of an epoch in memory, and scans all rows of a key. A scalar subquery that changes sends every row again.
- Nothing is tuned or timed. Each row is a `Vec<u8>` of its own.
