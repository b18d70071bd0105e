# V215: the reserve went after the way back was accepted

**Found by** an independent test of upgrades in SQL.

**How it showed.** A changed view failed, and records had expired. Its bad row was corrected, and before the next checkpoint the operator went back. That was accepted. Then no view committed until another upgrade, and the old totals were gone.

**Cause.** The upgrade's own last checkpoint gave the view an answer, and so retired the reserve on which the check had counted.

**Fix.** While the job has a reserve, one worker asks at each barrier whether an upgrade waits, and tells all. If so, the reserve stays.

**Cost.** One query in each epoch of such a job.

**Left open in 0.3.0.** That leaves an epoch that closes before the upgrade is in the catalog, and commits after its check has read the checkpoint. The job then stops until the newer file is given again. A moment later the way back would have been refused.
Closing it takes a catalog that refuses an upgrade whose checkpoint had another reserve. It knows only the generation, and no worker can end one without a recovery.

**Closed in 0.4.0.** From cluster version 3, each worker asks the catalog with `EndReserve` before the epoch that retires the reserve, and no longer at every barrier. The catalog says no while an upgrade waits.
Otherwise it notes that epoch. An upgrade now says which epoch it has checked. If the noted one has been completed since, the upgrade is checked again. If that is still under way, the new program takes over at once, which fences it.
Refusing in that case too would have locked out all upgrades of a job that cannot complete the epoch. Retiring only in a generation's first epoch needs no command, but would cost each upgrade a second recovery.
Before version 3, going back is refused unless the log has all that it would need without the reserve.

**Tests** in `sqljob/tests/way_back.rs`: `a_way_back_that_has_been_accepted_stays_…`. `a_way_back_is_refused_if_the_reserve_goes_during_its_check` was expected to fail, and now catches a planted bug.
`a_view_that_is_retired_with_the_last_checkpoint_…` relied on this very bug to retire its view. It now waits for that, and stops the workers before it upgrades. It still catches its planted bug.
