# B6: types of parameters, DISTINCT ON, RANGE, and two readers of one WITH

**How it showed.** A parameter got another type than in PostgreSQL, a `bpchar` kept its spaces, `(SELECT DISTINCT ON …) ORDER BY` picked the
wrong row, a `RANGE` at the largest `bigint` took in NULLs, and two readers of one `string_agg` differed.

**Cause.** `WHERE` was bound before the select list. PostgreSQL merges the outer `ORDER BY` into the parentheses. On overflow
DataFusion goes to the partition's edge. Only aggregates of floats were taken to depend on order.

**Fix.** Clauses are bound in PostgreSQL's order, with windows last. A `RANGE` is measured in 128 bits. Rows are kept for all readers if
an aggregate joins texts, or takes values that can be equal and look different. The rest is refused.

**Test.** `a_parameter_gets_the_type_that_postgresql_gives_it` in `crates/cli/tests/sql/sessions.rs` and lines of `traps.sql` were seen to fail.
`two_readers_of_a_with_query_share_what_depends_on_order` was seen to fail with the check of `string_agg` taken out. The first reproductions now agree or are refused.

**Cost.** `(SELECT DISTINCT ON …) ORDER BY` is refused, and so is a parameter of type `bpchar`, `name` or `"char"` that PostgreSQL would cut.

**Attack.** A few `RANGE` frames at both ends of `bigint`, and `WITH` queries that are read twice, agreed with PostgreSQL 15. Of 4,000 drawn statements with parameters, none that both systems take
got another type or answer, but for `text` in place of `name` or `varchar`. 260 are taken only here, such as one that never uses `$1`, or leaves a parameter's type open.
