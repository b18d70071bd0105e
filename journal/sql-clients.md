# Any PostgreSQL client, and not only those whose queries we had seen

## The problem

[B7](bugs/B7-catalog-queries.md) made the catalog's queries right by making the catalog small: 14 tables, 8 functions, and five
statements of `psql` that were known by their text. SQLAlchemy could not connect, and `pg_dump`, `\copy`, cursors and `SET TIME ZONE` failed.

We logged what the clients of `checks/clients` send to a real PostgreSQL: about 150 different statements. Few need many rows. They need a lot of
SQL: arrays with lower bounds of 0, `ARRAY(SELECT …)`, `unnest` in the select list, `LIMIT` in a correlated subquery, a recursive query
with a join inside a correlated subquery (asyncpg), a record's field (pgjdbc), `regclass`, and `json_build_object` (SQLAlchemy).

## The options

| | for | against |
| --- | --- | --- |
| Know more statements by their text | quick for the cases at hand | the next client, or the next version of one, fails |
| `datafusion-pg-catalog` | a library | it was removed in B7 for 21 kinds of wrong answer |
| A second, row-by-row interpreter for the catalog | simple semantics | two meanings of SQL again, and users get none of the features |
| Teach the one dialect those features | `LATERAL`, arrays and JSON work on the ledger's tables too | the most code |

We took the last. The others were not built.

**Arrays and JSON are held as their text,** in a struct whose one field is named after the type. Arrow's lists cannot hold a lower
bound, which `indkey` needs, and every kernel would have been generic in the element. As text, each function is a plain kernel on strings.
Where the element's type matters (casts, `ANY`, order), the ordinary expression for one element is compiled and run on all elements of a batch.
The price is parsing on every use. That has not been measured against lists.

**`regclass` is an `oid` with a declaration,** as `name` is a `text` with one. So comparing and joining need nothing new. Only a cast to text asks the catalog.

**A subquery that cannot be a join is run for each outer row.** It is bound once, with a placeholder for each outer column, and a function fills
those in and runs the plan. So `LATERAL (… WHERE meter = b.account … LIMIT 1)` is a look-up by key for each row, as in PostgreSQL.
The binder tries joins first, and on `0A000` binds the whole query again the slow way. Deciding for each subquery would be better for mixed queries,
but several refusals show only long after their subquery has been bound. A planner that must see every table, as that of views must, leaves `may_hide_plans` off.

**Time zones.** The kernels still know only UTC. In another zone a call is wrapped: moments go in as what the zone's clocks show, and come out
the other way. Adding an interval, truncating, reading and writing have kernels of their own. The old test of which calls depend on the zone now picks the calls to wrap.

**The catalog's columns and built-in rows come from PostgreSQL,** through `postgres.sql`. Typing 1,100 columns by hand would have got some wrong.

**Telling a syntax error from what we lack.** `sqlparser` knows only part of the grammar. `pg_query` is PostgreSQL's own parser, but building it needs
libclang. `squawk-parser` is pure Rust with two small dependencies, and is asked only after `sqlparser` has failed. It is not exact: it rejects
`CREATE VIEW … WITH CHECK OPTION` after a bare `SELECT 1`. It showed that one of our own tests was wrong: `SELECT count(*) end FROM …` is valid in PostgreSQL 15.

## What happened

The first build passed 62 of the 63 cases. pandas asks whether its whole query is the name of a table, and we refused a constant of over 63 bytes beside a `name`.

Then came clients whose queries we had not looked at, on that same build:

| worked | failed, and why |
| --- | --- |
| Superset 6.1 (connecting, SQL Lab, datasets, charts), Django's `inspectdb`, peewee's `pwiz`, TypeORM, Knex, pg8000, `pg_dump` 17 | |
| most of some 60 of `psql`'s commands | `\dO` and `\dOS` (`pg_char_to_encoding`, now added); `\dAo` and `\sf`, which are still refused |
| | Sequelize: `SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE`, and then `pg_statio_all_tables` (both added) |
| 10 of pgcli's 12 queries | the type `trigger` (added), and `regexp_split_to_table` |
| SQLAlchemy's reflection with psycopg 2 | with psycopg 3: `CAST($1 AS regclass)` made the parameter an `oid` (now text) |

So a catalog that is only data and functions did carry over to new clients, and what failed was small. The drawn comparison with PostgreSQL found one more fault:
`'1' @> '1'` was answered as `jsonb`, where PostgreSQL finds the operator ambiguous.

Some 55 more queries, written against the code, found one wrong answer. In Berlin, `age` of two moments in the repeated hour of October is `-1 mons +30 days 23:20:00`
in PostgreSQL, which takes the sign from the moments and the fields from the clocks. We gave `-00:40:00`, and now refuse.
