# A dump ended well with a part of a stream

**Found by** a review of the design. `pg_dump` exited with 0 and said nothing, though it lacked expired changes and records, of which a query is told.

**Cause.** The catalog called `_changes` and `log.TOPIC` tables, so a dump asked for all their rows, which a long-lived cluster never has. [Two](Q14-pg-dump.md) [fixes](V141-pg-dump-failed-under-retention.md) guessed which clients were dumps, and gave those what was left.

**Fix.** The catalog lists them as views, whose rows no dump takes. The recognition of `pg_dump`, its comments and its warning are deleted. A client that asks for all rows gets them or an error, whoever it is.

| listed as | verdict, by reasoning |
| --- | --- |
| tables, and the dump fails | No cluster that is older than two hours could be dumped |
| foreign tables | The dump would begin with `CREATE FOREIGN DATA WRAPPER`, which only a superuser can load. Tools that ask for tables and views would miss them |
| materialized views without data | They fail when read, as they should. But `information_schema` does not list such views |
| views that are empty | Where the dump is loaded, a count would be 0, which is a wrong answer again |
| views that fail | Chosen. Their definition casts a sentence to `boolean`, so PostgreSQL's error says where the rows are |

The PostgreSQL sink shows `_changes` as views too.

**Cost.** `\dt`, `pg_tables` and JDBC's type `TABLE` no longer list them, and they have no key in the catalog.

**Two old leads,** that dumps of some views do not load.

- A view `sizes_pkey` beside a view `sizes` had the name of that view's index. Two long names could share one too. Indexes are now numbered as PostgreSQL does it: `sizes_pkey1`.
- A column `xmin` is refused by PostgreSQL's `CREATE TABLE`. The dump is whole, and loading it fails with an error that names the column. The catalog cannot call the column anything else, and refusing such views would break jobs that are never dumped, so the manual says it.

**Tests.** `a_dump_is_whole_or_fails`, which was an expected failure, `a_plain_dump_has_no_rows_that_expire_and_its_views_of_them_fail_in_postgresql`, and `a_dump_of_views_with_a_null_group_and_deep_json_loads_into_postgresql`.
