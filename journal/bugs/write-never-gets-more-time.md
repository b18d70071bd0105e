# With all disks very slow, a write could fail for over a minute

**How it showed.** Seed 3 of `a_checkpoint_whose_files_were_collected_is_refused`, after a change of timing. Every disk took 3 s for each step, and the manifest was never written.

**Cause.** A store that times out gets twice as long, unless the other two copies were made, since it can then be spared. But those had only just been in time.
Each try found another store to spare, and so no limit stayed long enough.

**Fix.** A store is spared only if the others took less than half of the limit (`store/client/open_extent.rs`).

**Test.** `a_store_that_times_out_just_after_the_others_have_answered_gets_more_time` in `store/tests/stories/slow_stores.rs`. It failed in 14 of 40 seeds before, and passes 80.

**Cost.** Where all stores take seconds, a dead one may be tried once more before the judge's verdict.

**Attack.** The change was read, and nothing was found. The new test passes, and fails with the fix taken out. Slow disks were not tried on real processes. Runs that paused all stores for 3 to 8 s lost nothing.
