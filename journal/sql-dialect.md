# PostgreSQL's answer or an error

## The problem

The ledger spoke PostgreSQL's protocol and DataFusion's SQL. A review put the same queries to both, and 9% of those that
both answered differed. Casts to `bigint` cut off where PostgreSQL rounds, so a sum of cents was 46543 for 51370. Division
kept four places. `milli_wh / 1e3` panicked. Of 60 questions that an analyst might ask, 37 got PostgreSQL's text on the
test's ledger.

[sql.md](sql.md) had mended five such things, each where it was found. That does not end: DataFusion has several hundred
functions, its own casts, and an optimizer that rewrites expressions by its own rules.

## The options

| | for | against |
| --- | --- | --- |
| Mend each difference | little code | what nobody has compared is still answered |
| Check and rewrite DataFusion's plans | keeps its planner | by then `'5'` is text, `1` is a `bigint`, and the casts are chosen |
| Bind the syntax tree ourselves | nothing is admitted by default | names, grouping, windows and subqueries are ours to get right |

We took the third. The other two were not built. DataFusion still scans, joins, groups and sorts. Functions, operators,
casts and aggregates are rows of one table, and the tests draw their queries from the same table. A row for which no call
was answered fails the test, so refusing everything cannot pass.

A kernel is a Rust function of one row, and its Rust types are its SQL signature. So the two cannot disagree.

## A number's scale belongs to its value

In PostgreSQL, `1 / 3.0` has 20 places and `1e20 / 3` has none, and they can share a column. Arrow's decimals have one scale
for a column. A wide fixed scale would get the value right to 16 digits, but not the text, and not `round` of a quotient
on the edge. So a `numeric` is held in one of two ways:

- as a 128-bit integer, where the scale is known when planning: the ledger's columns, their sums, and products of those;
- otherwise as bytes that sort as the numbers do, with the scale at the end.

Then `1.0` and `1.00` are equal values with different bytes. So are `0` and `-0`, and `1 day` and `24 hours`. One mechanism
serves all three: DataFusion only ever compares a value's *key*. For integers, text, times and the ledger's decimals the key
is the value, so scans still skip by them.

All subqueries are one mechanism too: aggregates over the subquery's rows, joined to the outer rows. `EXISTS` is a count.
`IN` is three counts, since a `NULL` on either side makes it unknown. That reads the subquery three times.

## What the comparison found

We expected the arithmetic to be the hard part. The first run, of about 16,000 queries, found no wrong value in it. It found
calls that we answered and PostgreSQL refuses, because it has overloads for types that we lack: `trunc('3')` could be of a
network address. Twelve times as many draws found two differences:

- `width_bucket` just under the upper bound. PostgreSQL 15 rounds the quotient first, and so names the bucket beyond. We refuse those calls.
- `power` near a power of ten, where one more zero was printed. PostgreSQL picks the scale from an estimate of eight digits, and now so do we.

After that, three seeds gave 326,000 equal answers, 39,000 errors in both systems, 12,600 refusals, and no difference.
The refusals are values beyond our limits, such as years after 9999, and frames that end before they start.

Our wrong guess was that DataFusion's rules that only *move* work were safe. An old test of key look-ups failed on
`epoch BETWEEN 2 AND 3 AND 3 > epoch`: the rule that pushes filters down also merges comparisons, and kept epoch 3. That led to
comparing whole queries, which found more: see [sql-optimizer.md](sql-optimizer.md).

## What it costs

`cargo bench -p weir-cli --bench sql`, twice before and twice after, on a shared 32-core machine with a load of 30 to 60.
The crates that a query passes through were fully optimized, and the others were not.

| CPU | before | after |
| --- | --- | --- |
| a poll that misses the cache | 2.8, 3.0 ms | 2.6, 2.8 ms |
| one key | 5.8, 6.3 ms | 5.4, 5.0 ms |
| sums by epoch over 21 million changes | 2.3, 2.5 s | 2.4, 2.4 s |
| fingerprint of 2 million changed bills | 0.39, 0.28 s | 0.33, 0.32 s |

In both pairs of runs the large queries took twice as long by the clock, and we suspected lost parallelism. The plans had
none lost. With both clusters up and the sums asked in turn, seven times each, the medians were 1.26 s and 1.26 s: it was the load.

The general form of `numeric` is slower. `sum(round(charge / 31, 4))` over 3 million bills took 0.63 s, where cutting the
quotient off had taken 0.37 s. That is one run of each.

## What is left

- The catalog's queries still run on DataFusion's own planner. They cannot read the ledger's tables.
- The tests compare with PostgreSQL 15, which is the version that the server announces. They were not run against another.
- Where one system skips a failing part of a `CASE`, `AND` or `OR` and the other does not, the nested expressions' test lets it pass.

