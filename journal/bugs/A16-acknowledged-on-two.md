# A16: a record was acknowledged on two machines of five

**How it showed.** With three of five stores paused, records were acknowledged, and were lost with the other two disks.

**Cause.** `Layout::fewest_copies` was two at every size.

**Fix.** With stores in four or more zones it is three. Losing one zone leaves that many.

**Test.** `catalog/src/extents/tests/survival.rs`: `with_four_zones_nothing_is_written_on_two_stores`, seen to fail with the fix taken out.
The simulator's check of copies now demands three of such clusters throughout the storm.

**Cost.** Such a cluster writes nothing while fewer than three zones have a store that is up and has room. Before, two sufficed.

**Left.** Three zones still write on two while one is away, since they would otherwise not survive its loss.

**Attack.** It had two side effects, both mended. Of four zones, a drained machine that was switched off still counted as the fourth, so losing one
more stopped all writes (`four_zones_of_which_one_is_drained_and_off_write_without_another`, seen to fail first). And three full stores of five
stopped all writes for good, though two were empty, since a difference under 1 GiB moves nothing (`full_disks_refuse_writes_lose_nothing_and_recover`
failed so at seed 3). That slack no longer holds while too few stores have room.

**A slow third store.** Three zones also write on two while the third is [a suspect that lags](D18-slow-disk-and-slow-worker.md). That loses nothing under the faults that they survive. The two copies are synced, and in different zones, so they outlast
a power cut and the loss of any one zone. The status reports the missing copies, so the cluster is not whole. To wait for that store would break P53.
`what_is_written_without_a_slow_third_store_is_reported_and_survives_the_loss_of_either_other` in `simulation/tests/progress.rs` passed with no change.
