# V213: an unchanged view of 0.2.0 lost its past

**Found by** an independent test of upgrades in SQL.

**How it showed.** A view read a plain view whose text has `'Joe''s'`. Once records had expired, the very same file was refused. A `--drop` for another view took it from 1,010 rows to 10. The way back to such a view was refused too.

**Cause.** Such a statement now has another hash than under 0.2.0. The old one was found only in a stored plan, which leaves out a plain view whose last step is merged into its reader. So the reader counted as changed.

**Fix.** The planner works out 0.2.0's hash of every relation, from 0.2.0's hashes of what that reads. As before, a match counts only if the nodes are the same too. It costs nothing.

**Test.** `so_is_its_reader_though_the_stored_plan_leaves_the_view_out` in `views/src/planner/mod.rs`.
