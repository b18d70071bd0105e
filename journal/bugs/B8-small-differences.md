# B8: the small differences from PostgreSQL

**How it showed.** Each has a row below.

**Cause.** Several, and unrelated.

**Fix.**

| what showed | now |
| --- | --- |
| Preparing a statement picked the transaction's epoch | it is described with a view that is not held |
| A nested subquery, or one under a shared `LIMIT` or in `ON`, ruled out no expired epoch | `prepare` runs them innermost first, for kept rows too |
| A subquery that a `CASE` did not choose failed the query | its error is raised only if a row needs the value |
| An error among the rows of an `IN`, an `EXISTS` or a correlated subquery was raised though a `CASE` did not choose it | it is computed only for the rows that choose it, and not at all if none does (`binder/choice.rs`) |
| A `timestamptz` was written with `+00` in any zone | it is written in the place that the client names |
| An endless recursion under a filter and a `LIMIT` never ended | filters pass rows on at once |
| A recursive reference in a subquery gave `XX000` | refused |
| `random()` was drawn once for several rows or calls | refused |
| `IN` took an aggregate or an outer column for a column of the query | as in PostgreSQL |
| A bad or unknown setting, or another encoding, was ignored at the start | the connection is refused |
| `SHOW` hid an equivalent value; `TZ` gave `UTC` in `GMT` | shown; refused |
| `int 1`, `substr(s FROM 1)`, `1::int array`, `$1 IS NULL`, another database's table, a subquery without an alias | refused |
| A text with a zero byte was sent | `22021`, which names `convert_to` |

**Test.** In `crates/cli/tests/sql`: `preparing_a_statement_picks_no_epoch`, `no_setting_is_ignored_in_silence`,
`a_text_with_a_zero_byte_is_sent_only_as_bytes`, three more conditions in `epochs.rs`; and lines of `traps.sql`. Each was seen to fail, the
endless recursion by a timeout on a cluster of `3655775`. Also `a_moment_is_written_in_the_place_that_the_client_names`, and
`a_case_skips_the_rows_of_a_subquery_that_it_does_not_choose` in `crates/dialect/tests/postgres/queries.rs`, which was an expected failure.

**Cost.** The refusals above. One text with a zero byte fails every query that selects it as text. A subquery under a `CASE` now runs while the
query is planned, so one that reads no table has the 5 s of planning.
If such a subquery has rows and could fail, the outer rows are read once more to find those that choose it. A `LIMIT`, or a condition of an enclosing query, does not
narrow that reading, so it can meet expired changes (`72000`). One `CASE` with a dozen such `IN`s took 3.5 s to plan, on a busy computer.
Choosing such a subquery by `random()` is refused. A subquery in `FROM` needs an alias, as in PostgreSQL 15.

**Not a bug.** An endless recursion under a join, a group or a sort runs until its timeout, its memory or the hour's limit ends it with an error. It gives no other answer.
PostgreSQL does the same under a group or a sort, and under a join it depends on the plan, as its manual warns. Nobody can tell an endless recursion from a long one,
so a limit on the rounds would only refuse right answers.

**Attack.** About 35 queries with failing, empty and nested subqueries in conditions and choices lost no error and gave no wrong value.
But docs/sql.md had weakened its promise about `CASE` to fit what is left. The promise is back, and kept. No driver at its defaults is refused when it connects. A client that names `lc_time`, `role` or `temp_buffers` now is.

**Second attack.** Broken, and mended. A subquery that may give any of several rows, as with `LIMIT` and no `ORDER BY`, was run twice and gave two.

| what showed | now |
| --- | --- |
| `CASE WHEN account = (SELECT … LIMIT 1) THEN (a correlated subquery)` gave `NULL`: the rows that choose were found with one account, and the `CASE` took another. The fix above had caused it | a subquery of one value that may vary is run once, and kept |
| `(a correlated subquery over a LIMIT) > ANY (…)` gave `NULL`, and `IN` false, since each of their counts ran it again | such rows are kept too |
| `CASE WHEN c THEN (a correlated subquery) IN (…)` was refused. The fix above had caused it | answered |

The tests are `a_subquery_that_picks_any_row_picks_only_one` in `crates/cli/tests/sql/exactness.rs`, and `a_case_that_chooses_a_subquery_has_its_value_…` and one more line of
`a_case_skips_…` in `queries.rs`. All were seen to fail. The cost is that the kept rows are in memory, and are computed while the query is planned.
About 9,000 drawn nestings of choices and subqueries found nothing more. In 210 zones, every `timestamptz` was written as the right moment.

The refusal of a subquery without an alias stands. The old docs/sql.md named the answer only as a difference from PostgreSQL 15, whose answer or an error is what is promised.
Correlated `IN`s that are nested three deep can pass the 5 s of planning, and get `54001`. They did before too.

**Third attack,** on those mends. About 50 questions that have one answer whichever row or order is picked were each asked 25 times of a real cluster. Two siblings showed, and are mended.

| what showed | now |
| --- | --- |
| `(a correlated string_agg) > ANY (…)` gave `NULL`, and `IN` false, and so did such a subquery on the right. Its rows were kept, but each count joined them again, in another order. A sum of floats can differ in the same way | if a nested aggregate depends on order, both counts are taken in one pass |
| With `ROLLUP`, the total of `sum(random() …)` was not the sum of its subtotals, since each grouping set drew again | the aggregates' arguments are computed once, before the sets |

`an_aggregate_that_may_take_its_rows_in_any_order_takes_them_in_only_one` and `a_total_of_drawn_numbers_is_the_sum_of_its_subtotals` are in `exactness.rs`.
Their fixture cannot write the old formats, but their queries were seen to be wrong on a cluster of `6ce34e4`. About 2,700 drawn queries of both kinds then agreed with PostgreSQL 15, but for eight that reached a division by zero only here.
The cost is that the one pass pairs each outer row with each row of the subquery, even for `IN`. Failing and endless subqueries that are now kept, under choices that skip them, agreed with PostgreSQL 15.

**Fourth attack.** About 70 queries by hand, and drawn nestings of `IN`, `ANY` and `ALL` around such aggregates, were compared with PostgreSQL 15. No value was wrong.
`SELECT t … GROUP BY t::timestamptz(6)` is answered, with the right groups, where PostgreSQL demands the cast in both places. docs/sql.md now says so.
