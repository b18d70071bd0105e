# An independent check of the ledger's SQL

The dialect's own tests compare it with PostgreSQL on small tables in memory. This check went over the wire, to a billing cluster of
three machines with 85 epochs: 17,000 bills, 376,000 changes of bills, 61,000 intervals and 48,000 rejects. PostgreSQL 15 held a copy of the
same rows. Column names, types and the bytes of every value were compared.

## What held

| what | result |
| --- | --- |
| an analyst's 60 queries | 60 the same, where 41 were before the dialect. PostgreSQL timed out on one, so it got that one as a join |
| the seven known wrong answers (casts, division, `to_char`, `AT TIME ZONE`, floats, `SIMILAR TO`, `/ 1e3`), and `ln(0.0)` | as PostgreSQL |
| 276 queries by hand: look-ups with casts, lists and impossible constants, limits, large groups, joins, sorts and windows | 245 the same, 8 errors in both, 20 refused, 3 different (see below). No panic |
| 1,560 uses of text and binary parameters, with psycopg | no different value. `$1 IS NULL` is answered, where PostgreSQL asks for a type |
| 120 with JDBC, each repeated until it was prepared on the server | all the same, in UTC |
| 49 queries that need expired changes, among them `(epoch, account) > (5, 0)` and an epoch from `WITH` | all `72000`. The cache did not carry an answer from `skip` to `error` |
| 99 cases of other people's clients | 52 pass. All 46 that passed before are among them |
| the outside auditor, 30 s without faults | every promise passes |

A sum, a grouping and a look-up took 14, 23 and 4 ms, in a build at `opt-level = 1` on a busy computer. A full release build from before the dialect took 12, 16 and 3.

## What did not

- **`\d bills` could show the columns of another table.** It passed in the first run of the clients, and showed `intervals` in the second.
  The library numbers tables in the order of a hash map, and since queries run in backends, each backend had its own numbers. `psql` asks for the
  number with one query and for the columns with the next. Now tables are numbered in the order of their names.
  An upgrade that adds a table between those two queries can still shift them.
- **Queries reached the catalog's planner without reading the catalog.** `WITH pg_rates AS …` was enough, and then `2.7::int` was 2.
  So was any query that the dialect's parser refused, if `pg_` was anywhere in its text. With a column named `mpg_count`, a correlated
  `count(*)` of `bills` came out as `NULL`. Now names from `WITH` do not count, and a statement that does not parse must have a word that is the catalog's, and none that is a ledger table's.
- **`(a, b) IN (SELECT …)` compared every row with every other,** to learn whether the answer was false or unknown. It was right, but took 13 s for 376,000 rows
  against 17,000, and grew with their product. Only a row with a `NULL` can make it unknown, so now only those are paired.

## What is left

- A time zone named at the start of a connection is ignored. With Java in Berlin, 4 of the 120 JDBC answers differed from PostgreSQL's, all by converting
  between times with and without a zone. JDBC always sends the computer's zone, so refusing it would shut most Java programs out. [sql.md](../docs/sql.md) now says so.
  The cure is a session time zone in the dialect.
- A query that reads no ledger table and calls a `pg_` function follows DataFusion's rules, as documented. That was the third different answer.
- Grouping 376,000 rows into as many groups, with six aggregates of which three keep their values, passed the limit of 1 GiB. The error is clear.

Not checked: faults during queries, secured clusters, jobs other than billing (so no stored `NULL`s or floats), and tables of millions of rows.
