# The status showed a watermark that a recovery then took back

**How it showed.** The check of the promises saw `watermark_ms` go back after a checkpoint was given up (P88). The output was right.

**Cause.** The status had the workers' watermarks, which move at the barrier, before the checkpoint is complete.

**Fix.** It has that of the latest checkpoint, and workers no longer tell theirs.

**Test.** `the_status_shows_no_watermark_that_a_recovery_could_take_back` in `testing/tests/event_time/watermarks.rs`. It was seen to fail first.

**Cost.** The workers' protocol is `WEN7`.

**Attack.** The scenario `given-up`, with the seed that showed it, now holds P88 through eight recoveries. The change was also read, and nothing was found.
