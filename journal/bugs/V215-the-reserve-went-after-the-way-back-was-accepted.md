# V215: the reserve went after the way back was accepted (partly open)

**Found by** an independent test of upgrades in SQL.

**How it showed.** A changed view failed, and records had expired. Its bad row was corrected, and before the next checkpoint the operator went back. That was accepted. Then no view committed until another upgrade, and the old totals were gone.

**Cause.** The upgrade's own last checkpoint gave the view an answer, and so retired the reserve on which the check had counted.

**Fix.** While the job has a reserve, one worker asks at each barrier whether an upgrade waits, and tells all. If so, the reserve stays.

**Cost.** One query in each epoch of such a job.

**Open.** That leaves an epoch that closes before the upgrade is in the catalog, and commits after its check has read the checkpoint. The job then stops until the newer file is given again. A moment later the way back would have been refused.
Closing it takes a catalog that refuses an upgrade whose checkpoint had another reserve. It knows only the generation, and no worker can end one without a recovery.

**Tests** in `sqljob/tests/way_back.rs`: `a_way_back_that_has_been_accepted_stays_…`. `a_way_back_is_refused_if_the_reserve_goes_during_its_check` is expected to fail.
`a_view_that_is_retired_with_the_last_checkpoint_…` relied on this very bug to retire its view. It now waits for that, and stops the workers before it upgrades. It still catches its planted bug.
