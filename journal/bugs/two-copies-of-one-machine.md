# The simulator demanded two copies of a cluster that had stayed at one machine

**How it showed.** Seeds 42002777 and 42002828 of the story `growth` failed on `71e7b02`, with "too few copies: 1, where 2 could be had".

**Cause.** The check was wrong. In both, a second machine was added to a cluster of one, and drained before its store had joined. [It then never counts](E3-drained-before-it-joined.md).
The check counted it all the same, while another demands that a drained store has no copies.

**Fix.** It leaves out a newcomer that the plan has drained, if that has never had a copy. Of all others it demands what it did.

**Review.** Somebody else agreed that the check was wrong. They asked for a test that a machine which has joined cannot be drained so: `a_second_machine_that_has_joined_cannot_be_drained_though_it_has_no_copy_yet`.

**A real bug beside it.** In the first seed the drained machine got the *only* copy of new files, while the other's store was failing. It may be switched off at any time, so a cluster of one now waits for its own store instead.
`nor_does_it_get_the_only_copy_while_a_cluster_of_one_has_no_room` was seen to fail first. Both tests are in `catalog/src/extents/tests/survival.rs`. Nobody else has attacked this fix on real processes.
