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
