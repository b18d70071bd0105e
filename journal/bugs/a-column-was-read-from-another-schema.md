# A column of one schema was read from another

**Found by** an independent test of added jobs, at `2c403a07`.

**How it showed.** `… FROM public.totals WHERE NOT EXISTS (SELECT 1 FROM trial.totals WHERE units = public.totals.units)` gave 0 rows where PostgreSQL gives 7. And `trial.totals.units`, as ORMs write it, did not exist at all.

**Cause.** The binder kept only the last part of a table's name. It accepted five fixed schemas before a table's name in a column, and then ignored them. That was harmless while each name was in one schema. Added jobs gave every schema the same names.

**Fix.** The catalog now says in which schema it has found a relation, also by the search path, and each item of `FROM` keeps that. One function finds a table for a column and for `table.*`, by PostgreSQL's rules: a name with a schema matches only a relation of that schema without an alias.
Two tables of one name can now stand in one `FROM`, and their bare name is then ambiguous. The list of five schemas is gone.

**Cost.** A query that named a wrong schema, such as `pg_catalog.bills.account`, now fails as it does in PostgreSQL.

**Tests.** `cli/tests/operate/doors/schemas.rs`, and five more lines of `dialect/tests/postgres/traps.sql`, which PostgreSQL judges.
