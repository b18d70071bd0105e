# B7: queries of the catalog gave wrong answers, and `\d` could show another table (A38)

[sql-clients.md](../sql-clients.md) has since replaced the small catalog and its idioms.

**How it showed.** 21 kinds of wrong answer, and parentheses got round each earlier refusal. An upgrade that added a table renumbered the others
between psql's two queries.

**Cause.** These queries had DataFusion's planner, behind a library that rewrote them loosely. It numbered tables in order.

**Fix.** The second planner is gone. `engine/catalog/` offers 14 plain tables and eight functions, and the dialect binds them like any
other. A few idioms of psql and pgjdbc are restated, and five statements of `\d` that never have rows are known by their text.
A table's number is a hash of its name.

**Test.** `a_query_of_the_catalog_computes_as_postgresql_does` and `the_catalog_describes_a_table_as_postgresql_does` in
`crates/cli/tests/sql/sessions.rs` were seen to fail. `a_table_keeps_its_number_when_others_come` in `engine/tests.rs` was not run on the old
code. The first reproductions now agree or are refused.

**Cost.** The library's other tables and functions, many of them empty or placeholders, are now errors: `pg_settings`, `pg_index`,
`pg_constraint`, `pg_roles`, `pg_backend_pid` and `quote_ident` among them. So are arrays as values.

**What was left.** An `oid` was held as an `integer`, so a negative number beside it did not wrap, and `oid + 1` was answered. It is now a type of its own
(`dialect/src/integer.rs`), so the drawn tests compare it with PostgreSQL as they do every type. A `"char"` or a `name` stays one through choices, windows and subqueries.
A number that two tables' names would get goes to neither, so that `\d` in the middle of an upgrade finds no table, and not another. The tests are
`a_negative_number_beside_an_oid_wraps`, which was an expected failure, four more lines of `a_query_of_the_catalog_computes_as_postgresql_does`, which was seen to fail with them, and
`a_new_table_whose_name_has_the_same_hash_does_not_take_over_a_number` in `engine/tests.rs`, which was not run on the old code.
As in PostgreSQL, the number of a table that is gone can be given to another.

**Attack.** About 45 queries aimed at `idioms.rs` changed no meaning. `oid > -1` and `relkind = 'rabbit'` gave wrong answers, since PostgreSQL wraps and cuts such
constants. They are now refused, and are in `a_query_of_the_catalog_computes_as_postgresql_does`. The fault was seen with the old program, but those lines were not run on it.
A negative number that met an `oid` in a `UNION`, or that was not a constant, still stayed negative: see above.
`pg_attribute` lists no system columns, since the ledger has none. Of 63 cases of other people's clients, all 34 that passed before still pass.
`\di`, `\dx`, `information_schema.views` and `pg_backend_pid()` gave an empty or made-up answer before, and are now errors.

**Second attack.** About 15 queries with an `oid` agreed with PostgreSQL 15. Of about 40 with a `"char"` or a `name`, four were wrong, since PostgreSQL cuts a text to one byte or 63:
in a recursive query (both types), in a column of `USING`, and in a comparison of a `name` with a constant. Now the text is cut, or the query is refused. Four more lines of
`a_query_of_the_catalog_computes_as_postgresql_does`, which was seen to fail with them. Colliding numbers were only read.

**Third attack.** About 80 more ways to set a long text beside a `name` or a `"char"` were answered rightly or refused. But a `"char"` of `'1'` was cast to the integer 1, where PostgreSQL gives 49. Other casts of one,
and `||`, were answered where PostgreSQL has an error. All of these are now refused, but for a cast to text. Three more lines of the same test, whose queries were seen to differ on a cluster of `6ce34e4`.
