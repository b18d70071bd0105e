# B8: the small differences from PostgreSQL

**How it showed.** Each has a row below.

**Cause.** Several, and unrelated.

**Fix.**

| what showed | now |
| --- | --- |
| Preparing a statement picked the transaction's epoch | it is described with a view that is not held |
| A nested subquery, or one under a shared `LIMIT` or in `ON`, ruled out no expired epoch | `prepare` runs them innermost first, for kept rows too |
| A subquery that a `CASE` did not choose failed the query | its error is raised only if a row needs the value |
| An endless recursion under a filter and a `LIMIT` never ended | filters pass rows on at once |
| A recursive reference in a subquery gave `XX000` | refused |
| `random()` was drawn once for several rows or calls | refused |
| `IN` took an aggregate or an outer column for a column of the query | as in PostgreSQL |
| A bad or unknown setting, or another encoding, was ignored at the start | the connection is refused |
| `SHOW` hid an equivalent value; `TZ` gave `UTC` in `GMT` | shown; refused |
| `int 1`, `substr(s FROM 1)`, `1::int array`, `$1 IS NULL`, another database's table | refused |
| A text with a zero byte was sent | `22021`, which names `convert_to` |

**Test.** In `crates/cli/tests/sql`: `preparing_a_statement_picks_no_epoch`, `no_setting_is_ignored_in_silence`,
`a_text_with_a_zero_byte_is_sent_only_as_bytes`, three more conditions in `epochs.rs`; and lines of `traps.sql`. Each was seen to fail, but for
the endless recursion, which would not end.

**Cost.** The refusals above. One text with a zero byte fails every query that selects it as text. A subquery under a `CASE` now runs while the
query is planned, so one that reads no table has the 5 s of planning.

**Left.** Two first reproductions still differ, in spelling only: a `timestamptz` is written with `+00` in any zone, and a subquery needs no alias, as
the documents promise. An error among the rows of an `IN`, `EXISTS` or correlated subquery is raised even if a `CASE` does not choose it.
An endless recursion under a join or a group runs until it is cancelled.

**Attack.** About 35 queries with failing, empty and nested subqueries in conditions and choices lost no error and gave no wrong value.
But docs/sql.md had weakened its promise about `CASE` to fit what is left. It now calls that a known issue, and
`a_case_skips_the_rows_of_a_subquery_that_it_does_not_choose` in `crates/dialect/tests/postgres/queries.rs` is expected to fail. No fix was tried: it would have to
join the choice's condition to the subquery's. No driver at its defaults is refused when it connects. A client that names `lc_time`, `role` or `temp_buffers` now is.
