# D15: a drained machine that was off kept the cluster from starting

**How it showed.** A drained machine was switched off. After a restart with one serving zone away, the voters waited for the stores for ever.

**Cause.** Its store counted among those that must vouch for the catalog, so two zones were away.

**Fix.** A store that is draining and has no copies left is not waited for. If it is there and knows better, it still stops the cluster.

**Test.** `a_store_that_was_drained_is_not_waited_for_after_a_restart` in `catalog/src/extents/tests/plan.rs`. It was seen to fail with the fix taken out. The first reproduction now says `gone`.

**Cost.** A drained machine is no longer one of the two zones whose disks rule out an old answer.

**Attack.** Only read, apart from taking the fix out. Such a machine also counted as [a fourth zone](A16-acknowledged-on-two.md), which is mended.
