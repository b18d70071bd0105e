# E3: a machine that was drained before it joined left files short of copies

**How it showed.** A machine was added, drained, and only then started. It counted as a further zone, got copies, and could not be removed.

**Cause.** The drain was allowed because its store did not count. It counted as soon as it joined.

**Fix.** An added store counts only once it has joined and served.

**Test.** `catalog/src/extents/tests/survival.rs`: `a_machine_that_was_drained_before_it_joined_is_not_counted_on`, seen to fail with the fix taken out.
The reproduction adds a third zone to two, which is now refused (`a_cluster_grows_only_as_far_as_its_voters_protect_it`).

**Cost.** The voter's journal is version 4.

**Attack.** Only read.
