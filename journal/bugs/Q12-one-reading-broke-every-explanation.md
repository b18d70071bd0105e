# One reading broke the query that explains a bill

**Found by** an independent test of the manual. One accepted reading with `\u0000` in an ignored field failed the query for every account.

**Cause.** The query cast each record to `jsonb`, which refuses that escape, as PostgreSQL's does. It also refuses `1e999999` and deep nesting.

**Fix.** The query casts to `json`, which keeps the text. `->` and `->>` no longer refuse an object for keys other than the one asked for. A `jsonb` that took zero bytes was rejected: it would not load into PostgreSQL.

**Cost.** None.

**Test.** `the_manuals_query_explains_a_bill_whatever_other_fields_its_readings_have`, which reads the query from the manual.
