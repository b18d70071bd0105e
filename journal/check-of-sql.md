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

## Two more ways to another answer, closed afterwards

**A time zone named at the start of a connection was ignored.** With Java in Berlin, 4 of the 120 JDBC answers differed from PostgreSQL's.
JDBC always sends the computer's zone, so refusing the connection would shut most Java programs out. Honouring the zone would mean
handing it to every kernel of times, and comparing them all again in many zones. Instead, only the queries that depend on it are refused.

- The table of signatures decides. A kernel that takes or gives a `timestamptz` depends on the zone unless it is marked, so
  forgetting a mark costs an error and not an answer. Some marks look at the arguments: a constant with an offset, the field `epoch`, an interval without days.
- The finished plan cannot be searched for such calls, because those on constants are gone by then. They are noted while the query is bound.
- The zone is part of the request, and so of the cache's key.
- Binary parameters became text without an offset, and would have been refused. A `RANGE` of days depends on the zone without calling anything.
- `DateStyle`, `extra_float_digits` and their like were ignored in the same way. Drivers send only harmless values, so any other now refuses the connection.
  Also, `options` overrode a parameter of the same name, where PostgreSQL does the opposite.

**A query that called a `pg_` function followed DataFusion's rules,** so `SELECT 2.7::int, pg_backend_pid()` gave 2. Such a query, and any of the catalog,
is now held to a list of what drivers need. The first list broke two clients: pgjdbc calls `replace`, and the library itself writes `array_contains` for `= ANY` and `parse_ident` for `::regclass`.
Trying 38 expressions by hand then showed that `\b` in a pattern and a negative subscript differed too, and they are refused.

The tests in `crates/cli/tests/sql/sessions.rs` send the same settings and queries to the ledger and to PostgreSQL. All three failed before.

## What is left

- Queries of the catalog are still rewritten loosely, since `\d` needs that. [sql.md](../docs/sql.md) lists the known differences.
  Only planning them with the dialect would end them, and it has no arrays.
- Grouping 376,000 rows into as many groups, with six aggregates of which three keep their values, passed the limit of 1 GiB. The error is clear.

Not checked: faults during queries, secured clusters, jobs other than billing (so no stored `NULL`s or floats), and tables of millions of rows.
