# V185: the voters' second restart in one outage of the bucket held producers for 17 s

**Found by** an independent test of [R7's fix](R7-images-of-disks-passed-for-the-original.md).

**Cause.** A process reported the bucket as away once, and then only waited for its answer. After the next restart nobody spoke for it, so the catalog waited its full 15 s. A database had the same.

**Fix.** While it waits, the process watches whether the system is awaited again, and then reports again after 3 s (`meta/src/outside.rs`).

**Cost.** A new query, `IsSystemAwaited`, which is watched only during such an outage.

**Test.** `each_restart_of_the_voters_in_one_outage_of_the_bucket_holds_producers_only_briefly` in `simulation/tests/traps/rollbacks.rs`. Without the fix the second restart took 16.5 s.

`nothing_moves_to_a_bucket_that_knows_more_than_the_voters` had lost its case of the very next object with R7's fix. That is back, as `nor_does_it_if_that_is_only_the_very_next_object`.
