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

**Attack on the last rule.** It also refused sound queries, such as `WHERE id % 2 = 1` with `ROLLUP (id / 100, id)`. And it missed a second spelling of a key that lies *within* another key.

**Mended at the cause.** Each rule had named some of PostgreSQL's rewritings, and there were always more. But none of them changes a value. So one rule has replaced the three: beside a key that overlaps another,
any other value or key of its type and columns must *differ from it in some made-up row* (`binder/samples.rs`), or the query is refused. `WHERE` and the arguments of aggregates are left out.

Drawn queries then showed that PostgreSQL 15 can also *lose* a key, even a lone one, by merging it with what is around it. With `ROLLUP (id > 3)`, it gives `NOT id > 3` the value of some row in the total.
The same goes for a key that constants decide, and for a cast that changes nothing, as `s::varchar`. Those are refused within another expression.

**Test.** `nor_by_the_spelling_of_another_key_within_it`, ten lines of `traps.sql` that must be answered, and `dialect/tests/postgres/keys.rs`, which draws keys and values in many spellings. Both of the latter were seen to fail first.
In 60,000 draws no subtotal differed. Over half of them are refused, as they are meant to be.

**Attack on that.** Of about 21,000 drawn queries that PostgreSQL 15 answers, none was answered wrongly. 111 that had been wrong were refused, and so were 1,456 that had been right, though the draws favour odd spellings.
By hand, the tester found plain reports among those refused, and two older wrong answers.

| what | cause | now |
| --- | --- | --- |
| The year and the quarter of `to_date(month::text, 'YYYYMM')` were refused | The only large made-up number was a January | More numbers and dates. Answered |
| So was `CASE WHEN grouping(…) = 3 THEN 0 ELSE month / 100 END` | The constant never met a large `month` | Shuffled rows as well. Answered |
| `coalesce(month / 100, $1)` failed once it was prepared | A statement is described with `NULL` for each parameter | It is checked when it runs, with their values. Answered |
| `coalesce(l.id, r.id)` was wrong beside the key `id` of `FULL JOIN … USING (id)` | PostgreSQL takes one for the other | Compared as PostgreSQL sees them. Refused |
| `HAVING CASE WHEN true THEN key END` was wrong for a key with `BETWEEN` | PostgreSQL drops the `CASE`, and then takes the key apart | Such a choice counts as the key. Refused |

**Test.** Nine more lines of `traps.sql`, eight more queries in `keys.rs`, and `a_rollup_is_judged_by_the_values_of_its_parameters` in `exactness.rs`.

**Cost.** Two values that differ in none of the made-up rows are taken for the same, and refused, even if they differ in real ones. The expressions' own constants are among the made-up values, to make that rare.

Another tester found that the large made-up numbers were taken for lengths by `lpad`, so that planning ran out of memory. The search now ends at the first proof (`a_key_of_rollup_is_not_worked_out_for_huge_lengths`).

**Left.** As with a plain `GROUP BY`, the two may disagree on whether a column is covered by a key that is spelled otherwise. Then one of them gives `42803`, and the other the answer.
