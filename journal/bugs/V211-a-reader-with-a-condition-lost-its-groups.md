# V211: a reader with a condition could not use its own groups

**Found by** an independent test of the fix of [V134](V134-going-back-planned-a-view-otherwise.md).

**How it showed.** A view read a plain view's groups `WHERE customer < 99`. Once records had expired, an upgrade that took a column from it was refused, and the advised `--drop` would have lost its past.

**Cause.** The condition lies below the groups, and so is part of their id. A stand-in for a plain view had all rows.

**Fix.** The planner notes the conditions that the *new* query puts on a plain view wherever it reads it (`planner/conditions.rs`). It also tries stand-ins with the first few of those, or the last few.
Each is right whatever the old view was, and is taken only if its nodes' ids exist. So nothing is stored, and no two conditions are compared.

**Cost.** Up to 16 more plans for each set of columns that the view's forerunner read.

**Open.** The fix cannot serve a condition that is rewritten, as from `< 99` to `< 50`: no stand-in made from the new query has the old ids. That takes the old condition, and a proof that the new one implies it. A wrong proof is a wrong total, so the upgrade is refused. `< 99 AND < 50` works.

**Tests** in `views/tests/views/sharing.rs`: `a_reader_with_a_condition_keeps_its_groups_…` and `a_reader_that_needs_other_rows_…`. `a_reader_whose_condition_is_tightened_keeps_its_groups` is expected to fail.

**In 0.4.0** the search for other readers' groups is [deleted](../a-views-past.md), and its tests with it. Readers share a plain view's groups, and their failures, only if it has an index. Then any condition can be changed without the log.
