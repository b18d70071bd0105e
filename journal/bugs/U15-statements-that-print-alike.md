# An upgrade kept the old query, since two statements printed alike

**Found by** an independent test of upgrades in SQL.

**How it showed.** A constant with one apostrophe was mended to have two. The upgrade succeeded, and the view ran the old query.

**Cause.** A view keeps its nodes if the hash of its printed statement is unchanged. sqlparser takes two quotes in a row for an escaped one, so two texts print the same. Quoted names do too.

**Options.** Hashing the tokens of every statement is simplest, but no hash in a plan of 0.2.0 would match again, and its views would depend on the planner never changing.
Checking only that the print reads back is not enough: the stored hash may be of the statement that did not.

**Fix.** The print is used only if it reads back as the same statement, and no text or name in it has a quote or a backslash. Any other statement is hashed as written.

**Other uses of printed SQL.** Found by a search for `to_string` in `views`, `dialect`, `parser` and `sql`. The rest print operators, types and names of functions, make messages, or compare a statement with a part of itself.
`binder/spelling.rs` uses prints only to refuse queries. `Program::identity` in `dialect/held.rs` tells kernels apart by DataFusion's print. It was not changed, and no collision was looked for there.

**Cost.** Each statement is parsed twice when a job is planned.

**Test.** `statements_that_print_alike_are_not_taken_for_the_same` in `views/tests/views/stored.rs`.

**An independent test of the fix** found that an unchanged view of 0.2.0 with a backslash or a doubled quote counted as changed, and so got [Q9](Q9-view-keyed-by-an-aggregate.md)'s new key. A view that is stored under its print is now the same if its plan is too: `a_view_that_is_stored_under_its_print_is_unchanged_if_it_computes_the_same`.
