# A stray `END` cut a query short, and two names were wrong

**How it showed.** A tester of the clients found all three with `psql`.
`SELECT count(*) end FROM bills` gave 1, and one `END` too many dropped the conditions behind it. On a secured cluster `current_user` was `weir` for every login.
And a column `(SELECT * FROM …)` was called `?column?`, so that `ORDER BY` could take another column of the name that PostgreSQL gives it.

**Cause.** The parser's library stops without an error at an `END` where it expects a `;`, and nobody checked that it had read all. The user was a constant.
A column's name is found from the text, before `*` is expanded.

**Fix.** `weir_parser::parse_tokens` fails unless the whole text was read. The login is part of a query's request, and so of its cached answer's key. Such a column is refused unless it has a name.

**Test.** `a_stray_end_cuts_no_query_short` and `a_column_is_given_no_other_name_than_in_postgresql` in `cli/tests/sql/exactness.rs`, and
`the_current_user_is_the_one_who_has_logged_in` in `cli/tests/operate/doors/postgres.rs`. The fuzz target of the parser now compares with the library only where that reads all, and demands an error elsewhere.

**Cost.** `end` as a column's name needs `AS`, and so does `(SELECT * …)`. Different users no longer share cached answers.

**Attack.** The fix holds. On real processes, each of the first cases is now right or refused. About 70 more queries with a stray `END` or an unnamed column were compared with PostgreSQL 15, and none was cut short or misnamed.
Two users who took turns on a secured cluster each got their own name, also from a prepared statement.
Three older wrong answers turned up. `generate_series(1, $1)` was of `bigint` if `$1` had no declared type, which changed `sum(g) / 4`.
A key of `ROLLUP` such as `id / coalesce(3, 12)` was not taken for `id / 3`, as it is in PostgreSQL, so subtotals differed. And a bare `current_role` read a column of that name.

**Mended.** An open bound of a series has the type of the others, and `current_role` is refused. So is a key of `ROLLUP` that overlaps another, if it or an expression
on its columns has a choice or a condition that constants decide. The last three tests in `exactness.rs` show them.

**Attack on the mends.** The first cases are now right or refused. Of 9,330 series with constants and parameters, none differed from PostgreSQL 15 where both answered; the ledger answers seven that PostgreSQL refuses.
But PostgreSQL simplifies more than constants before it looks for keys. Inside a key of `ROLLUP` that overlaps another, it takes `id IN (7)` for `id = 7`, `NOT id <= 3` for `id > 3`, and `nullif(id, NULL)` for `id`.
The ledger does not, so subtotals differ if a query uses both spellings.

**Mended again.** Such a key may have no condition inside it at all, and neither it nor an expression of its type may compute with `NULL`. PostgreSQL also inlines functions, as in `round(x)` for `round(x, 0)`.
So beside a key that is computed from another, no other value of its type may be computed from its columns, unless one of the two is a part of the other. `nor_by_anything_else_that_postgresql_rewrites` shows these.

**Mended again.** Such a key may have no condition inside it at all, and neither it nor an expression of its type may compute with `NULL`. `nor_by_a_condition_that_postgresql_rewrites_or_a_null` shows it.

**Attack on that mend.** The first cases are refused. But of 803 queries with two spellings of a key, 28 still had other subtotals than in PostgreSQL 15, which also puts the bodies of its SQL functions in their place.
It takes `round(x)` for `round(x, 0)` and `1 + d` for `d + 1`, and does the like with `trunc`, `lpad`, `rpad`, `log`, `date_part` and intervals. The rule for `NULL` also misses `coalesce(id, NULL)` and `id IN (NULL)`.
Each takes a computed key that overlaps another, and both spellings in one query.

**Open.** A tester found that this last rule also refuses sound queries, such as `WHERE id % 2 = 1` with `ROLLUP (id / 100, id)`. And it misses a second spelling of a key that lies *within* another key.
`nor_by_the_spelling_of_another_key_within_it` is expected to fail. To leave `WHERE` and aggregates out of the rule, and to refuse that too, was not tried.
