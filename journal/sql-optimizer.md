# What DataFusion may do to a plan

**The problem.** With names, types and functions our own, DataFusion was left only to move filters, and to join, group
and sort. We took that part to be safe, and kept a few of its logical rules and all of its physical ones.

**How we knew better.** We wrote some 450 queries by hand, and a grammar that nests joins, subqueries, groups, sets and
windows over two tables of nine and six rows (`crates/dialect/tests/postgres/`). Of the first 3,000 drawn queries, 40
panicked or differed from PostgreSQL. After each fix we ran more, and the next fault was rarer: the last ones showed
about once in 10,000. Each of these gave a wrong answer without an error, unless it says otherwise.

| query | what DataFusion 55 did | now |
| --- | --- | --- |
| `WHERE k >= 1 AND 1 < k`; `k = 1 AND 1 = k` | kept the weaker; found them contradictory | our own rule moves conditions |
| `HAVING false`; `WHERE k > 0` over a `ROLLUP` | moved it below the total, whose row then stayed | the same |
| `LEFT JOIN … ON x.s = y.s AND concat(x.s) <> 'a'` | called our function on an untyped `NULL`: a panic | the same |
| `ORDER BY id LIMIT 0` | a panic | no rows |
| `(… ORDER BY k OFFSET 3)` | dropped the sort | every `OFFSET` gets a `LIMIT` |
| `count(DISTINCT k) … WHERE k = 0`, of no rows | answered 1, from an estimate | the rule is left out |
| `ORDER BY 2, 1`, or a window, over groups | took the wrong column to be unique, and sorted by nothing after it | `optimizer/opaque.rs` |
| `min(n) OVER (ORDER BY id) … ORDER BY 1 DESC NULLS LAST` | took it to be sorted already | the same |
| `LEFT JOIN (SELECT 1 AS n …) … ORDER BY n` | took `n` to be constant, though the join pads it | the same |
| `(… LIMIT 1 OFFSET 1) ORDER BY …` | lost rows when it merged the two sorts | the same |
| `RANGE BETWEEN 1 PRECEDING AND 1 PRECEDING`, by `NULL` | did not wait for the other `NULL`s | refused |
| `(SELECT count(*) … HAVING …)`, of no row | an error about a column that cannot be `NULL` | `NULL` |

## Options

For conditions, we first hid the constants from DataFusion's rule, which mended the first row of the table only. Reading
the rule showed how much else it does. Ours is 160 lines, since every column of our plans has a name of its own, and it
never rewrites a condition.

For sorts, we could mend each false deduction as it showed, or let none be made. We began with the first: we hid what
filters know, then groups, then unions, then windows, and each time a longer run found another. After the last, 100,000
queries still found eight wrong answers. So we turned it round: a sort, window, group or join is told nothing about its
input but how it is partitioned. The price is a second sort where one would have done, as for a window and an `ORDER BY` on one
column. We have not measured it.

## What failed

- Giving every `OFFSET` a huge `LIMIT` made another rule allocate a table of that size, and panic. That is when we cut
  the physical rules from 21 to 9.
- Telling DataFusion that the `RANGE` needs later rows did not make it wait for them.

## The parser

`sqlparser` serves many databases. It drops the side in `trim(LEADING s, 'a')` and the precision in `interval (2) '…'`,
and reads `a IS DISTINCT FROM b AND c` with the `AND` first. `parse.rs` mends or refuses these, and a grammar of operators
without parentheses checks it. It still accepts a few things that PostgreSQL calls syntax errors, such as `int 1` and
`substr(s FROM 1)`, and gives them their plain meaning.

## Left as it is

Where SQL promises no order, PostgreSQL often has one: `UNION ALL` gives its first branch first. Weir does not. Where a
*value* would depend on such an order, as with `row_number() OVER ()` on a sorted subquery, the query is refused.
