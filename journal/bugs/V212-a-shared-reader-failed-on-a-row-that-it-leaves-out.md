# V212: a reader of shared groups failed on a row that it leaves out

**Found by** an independent test of the fix of [V134](V134-going-back-planned-a-view-otherwise.md).

**How it showed.** Records had expired, so a reader with `WHERE customer > 0` was put on groups that have all customers. It failed on a division by `customer`.

**Cause.** The plain view's values were computed for all groups, and the condition came after.

**Fix.** On shared state, the condition is tested before the plain view's last values (`filter_early`). That gives the reader's own groups other ids, so it is taken only if all of the past then comes from state.

**Open.** That mends `sum(cents) / customer`, but not `sum(cents / customer)`. There the row fails before it has a group. The shared node counts the failure, with the values that the step was given, and every view above it has no answer.
The reader would need groups of its own that begin as a part of the old ones, and to know which failures to inherit. Conditions of joins are not tested early either.

**Tests** in `views/tests/views/sharing.rs`: `a_reader_of_shared_groups_computes_no_value_…`. `a_reader_of_shared_groups_does_not_fail_on_the_argument_…` is expected to fail.

**In 0.4.0** the search for other readers' groups is [deleted](../a-views-past.md), and its tests with it. Readers share a plain view's groups, and their failures, only if it has an index. Then any condition can be changed without the log.
